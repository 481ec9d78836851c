//! The part of a connection that takes submissions and sends their answers.
//!
//! It reads only a run's outline, which is enough to queue or refuse it. The rest of the decoding,
//! the hashes and the signatures wait until the run's turn comes.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use hearth_core::limits::SHORT_BACKLOG_EDITS;
use hearth_core::wire::{
    Answered, Answers, AttachedBody, Beat, ClientMessage, Decided, Outcome, ServerMessage,
    Submission, Submit,
};
use hearth_core::{Action, Blob, Conditions, Edit, EditId, GroupId, Invalid, Run};

use super::Admission;
use super::inbox::Inbox;
use super::ticket::{Class, Sender, Size, Ticket, busy};
use crate::api::{Outgoing, Part};

/// The connection is not read while this much of answers waits for a client that does not take them.
const UNSENT_BYTES: usize = 4 << 20;
/// About what a run's answer takes, apart from those of its edits.
const ANSWER_BYTES: usize = 256;
/// The most runs that one message answers.
const MESSAGE_ANSWERS: usize = 4096;
/// Backlog that comes after a pause this long is a new one.
const BACKLOG_PAUSE: Duration = Duration::from_secs(10);
/// A ping this long after the last run or answer is from a sender who wonders where its answers are.
const WONDERING: Duration = Duration::from_millis(50);

/// A sender that is busy with other things never pings, and is told unasked this often. After a minute without
/// that word it would take its oldest runs for lost, even if its others are being answered.
const REMINDER: Duration = Duration::from_secs(15);

/// One connection's way in for edits.
pub struct Submitter {
    admission: Arc<Admission>,
    sender: Arc<Sender>,
    /// How many edits the present backlog has had, and when the last came.
    backlog: (usize, Instant),
    /// When it last took runs or sent answers.
    active: Instant,
    /// When it last made sure that the sender knows that its runs wait.
    reminded: Instant,
    advice: Advice,
}

/// Whether the sender is told to move to a node with a [smaller crowd](super::spread). It is told once.
#[derive(PartialEq, Eq)]
enum Advice {
    None,
    Unsent,
    /// It has been told, or is not worth telling.
    Over,
}

impl Submitter {
    pub(super) fn new(admission: Arc<Admission>, id: u64) -> Self {
        let sender = Sender::new(id, admission.budget.clone());
        admission.hush.add(&sender);
        Self {
            sender,
            admission,
            backlog: (0, Instant::now()),
            active: Instant::now(),
            reminded: Instant::now(),
            advice: Advice::None,
        }
    }

    /// The groups whose runs are put off, for what this connection has shown of them.
    pub(crate) fn doubts(&self) -> Arc<crate::lookout::Doubts> {
        self.sender.doubts.clone()
    }

    /// Submits runs, and waits for all their answers.
    pub(crate) async fn submit_and_wait(mut self, submit: Submit) -> Answers {
        let (count, mut runs) = (submit.runs.len(), Vec::new());
        self.submit(submit);
        while runs.len() < count {
            runs.extend(poll_fn(|cx| self.poll_answers(cx)).await);
        }
        let credit = self.admission.budget.credit();
        Answers { runs, credit }
    }

    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    fn submit(&mut self, Submit { runs, epoch }: Submit) {
        let (mut tickets, mut refusals) = (Vec::with_capacity(runs.len()), Vec::new());
        let now = Instant::now();
        for submission in runs {
            let token = submission.token;
            match self.ticket_for(submission, epoch, now) {
                Ok(ticket) => tickets.push(ticket),
                Err(invalid) => refusals.push((token, Outcome::Refused(invalid.into()))),
            }
        }

        let mut mailbox = self.sender.mailbox.lock();
        tickets.retain_mut(|ticket| {
            let own = &mut mailbox.unanswered[ticket.class as usize];
            let fits = self.sender.budget.take(ticket.class, ticket.size, own);
            ticket.is_extra = self.sender.budget.is_overdrawn(ticket.class);
            if !fits {
                refusals.push((ticket.submission.token, busy()));
            }
            fits
        });
        let refusals = refusals.into_iter();
        mailbox
            .answers
            .extend(refusals.map(|(token, outcome)| Answered {
                token,
                outcome,
                proof: None,
            }));
        drop(mailbox);

        self.mark_short(&mut tickets);
        self.active = now;
        self.inbox().add_tickets(tickets);
    }

    /// Its live gate's.
    #[expect(clippy::indexing_slicing, reason = "there is one for each gate")]
    fn inbox(&self) -> &Inbox {
        let inboxes = &self.admission.inboxes;
        &inboxes[2 * self.sender.id as usize % inboxes.len()]
    }

    /// Tells a sender whose runs only wait for their turn that this is so, or it would look for
    /// another node, and send them again there.
    fn reassure(&mut self, is_pinged: bool) {
        let wonders = is_pinged && self.active.elapsed() > WONDERING;
        if !wonders && self.reminded.elapsed() <= REMINDER {
            return;
        }
        self.reminded = Instant::now();
        let mut mailbox = self.sender.mailbox.lock();
        mailbox.is_note_due |= mailbox.unanswered.iter().any(|size| size.edits > 0)
            && !self.admission.node.is_cut_off();
    }

    /// Only a sender whose backlog waits for a turn is told, since it loses least by moving.
    fn advise(&mut self) {
        if self.advice == Advice::None
            && self.sender.turn_edits.load(Ordering::Relaxed) == 0
            && self.sender.has_backlog()
            && self.admission.surplus.take_one()
        {
            self.advice = Advice::Unsent;
        }
    }

    fn ticket_for(
        &self,
        submission: Submission,
        epoch: Option<u32>,
        arrived: Instant,
    ) -> Result<Ticket, Invalid> {
        let outline = Outline::of(&submission.run)?;
        let bodies = submission.bodies.iter();
        let body_bytes: usize = bodies
            .map(|body| size_of::<AttachedBody>() + body.bytes.len())
            .sum();
        let grounds_bytes = submission.grounds.as_ref().map_or(0, |it| it.size_bytes());
        let conditions = submission.conditions.as_deref();
        conditions.map_or(Ok(()), |it| it.validate(outline.edits))?;
        let extra_bytes = grounds_bytes + conditions.map_or(0, Conditions::size_bytes);
        Ok(Ticket {
            sender: self.sender.clone(),
            group: outline.group,
            founds: outline.founds,
            revises: outline.revises && !submission.backlog,
            class: match (outline.urgent, submission.backlog) {
                (true, false) => Class::Urgent,
                (true, true) => Class::UrgentBacklog,
                (false, false) => Class::Live,
                (false, true) => Class::Backlog,
            },
            short: false,
            way: None,
            size: Size {
                edits: outline.edits,
                bytes: size_of::<Ticket>() + submission.run.len() + body_bytes + extra_bytes,
            },
            arrived,
            paced: 0,
            is_aside: false,
            is_extra: false,
            epoch,
            shipped: None,
            paid: None,
            to_attest: None,
            signer: None,
            revokes: Vec::new(),
            submission,
        })
    }

    /// Only the start of a backlog can be short, so short runs never overtake their sender's own.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    fn mark_short(&mut self, tickets: &mut [Ticket]) {
        let is_backlog = |ticket: &&mut Ticket| ticket.class == Class::Backlog;
        let backlog = tickets.iter_mut().filter(is_backlog);
        let edits: usize = backlog.map(|ticket| ticket.size.edits).sum();
        if edits == 0 {
            return;
        }
        let (earlier_edits, then) = self.backlog;
        let unanswered = self.sender.mailbox.lock().unanswered[Class::Backlog as usize];
        let is_new = then.elapsed() > BACKLOG_PAUSE && unanswered.edits <= edits;
        self.backlog = (
            edits + if is_new { 0 } else { earlier_edits },
            Instant::now(),
        );
        if self.backlog.0 <= SHORT_BACKLOG_EDITS {
            let backlog = tickets.iter_mut().filter(is_backlog);
            backlog.for_each(|ticket| ticket.short = true);
        }
    }

    fn poll_answers(&self, cx: &mut Context) -> Poll<Vec<Answered>> {
        let mut mailbox = self.sender.mailbox.lock();
        match mailbox.answers.len() {
            0 if std::mem::take(&mut mailbox.is_note_due) => Poll::Ready(Vec::new()),
            0 => {
                // The connection may have moved to another task.
                mailbox.waker = Some(cx.waker().clone());
                Poll::Pending
            }
            1..=MESSAGE_ANSWERS => Poll::Ready(std::mem::take(&mut mailbox.answers)),
            _ => Poll::Ready(mailbox.answers.drain(..MESSAGE_ANSWERS).collect()),
        }
    }
}

impl Part for Submitter {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        self.advise();
        self.reassure(matches!(message, ClientMessage::Ping(_)));
        let ClientMessage::Submit(submit) = message else {
            return Some(message);
        };
        self.submit(submit);
        None
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        if self.advice == Advice::Unsent {
            self.advice = Advice::Over;
            return Poll::Ready(ServerMessage::Slow(Beat { token: 0 }).encode().into());
        }
        let Poll::Ready(runs) = self.poll_answers(cx) else {
            let edits = std::mem::take(&mut self.sender.mailbox.lock().decided);
            if !edits.is_empty() {
                return Poll::Ready(ServerMessage::Decided(Decided { edits }).encode().into());
            }
            // So no word passes the verdicts that it follows.
            let word = self.sender.mailbox.lock().take_word();
            let word = word.map(|it| ServerMessage::Paid(it).encode());
            return word.map_or(Poll::Pending, |it| Poll::Ready(it.into()));
        };
        self.active = Instant::now();
        // Its turn is behind it, and what it has left is little. It asks often, so it would use up the advice.
        if self.sender.has_waited.load(Ordering::Relaxed) {
            self.advice = Advice::Over;
        }
        let credit = (self.admission.node.credit.strain).credit(self.sender.credit());
        let answers = ServerMessage::Answers(Answers { runs, credit });
        Poll::Ready(answers.encode().into())
    }

    fn is_full(&self) -> bool {
        self.held_bytes() >= UNSENT_BYTES
    }

    fn held_bytes(&self) -> usize {
        let size_bytes = |answered: &Answered| match &answered.outcome {
            // A proof is counted as being as long as the answers that it proves.
            Outcome::Answers(answers) if answered.proof.is_some() => {
                2 * (ANSWER_BYTES + size_of_val(&answers[..]))
            }
            Outcome::Answers(answers) => ANSWER_BYTES + size_of_val(&answers[..]),
            _ => ANSWER_BYTES,
        };
        let mailbox = self.sender.mailbox.lock();
        let word_bytes = mailbox.paid_texts * size_of::<EditId>();
        mailbox.answers.iter().map(size_bytes).sum::<usize>() + word_bytes
    }
}

impl Drop for Submitter {
    fn drop(&mut self) {
        self.sender.gone.store(true, Ordering::Relaxed);
        self.admission.hush.remove(&self.sender);
    }
}

/// What it takes to queue a run.
struct Outline {
    group: GroupId,
    founds: bool,
    edits: usize,
    /// Whether every edit is a withdrawal or moderation.
    urgent: bool,
    /// Whether the first is a revision.
    revises: bool,
}

/// The group that a run is for, or founds.
pub(crate) fn group_of(run: &Blob) -> Option<GroupId> {
    Outline::of(run).ok().map(|outline| outline.group)
}

/// The same, how many edits it has, and whether all are withdrawals or moderation.
pub(crate) fn outline_of(run: &Blob) -> Option<(GroupId, usize, bool)> {
    Outline::of(run)
        .ok()
        .map(|it| (it.group, it.edits, it.urgent))
}

impl Outline {
    fn of(run: &Blob) -> Result<Self, Invalid> {
        let is_urgent =
            |it: Option<Action>| it.is_some_and(|it| it.class() != hearth_core::Class::Ordinary);
        let Run { group, edits, .. } = Run::decode(&run.0)?;
        if let Some(group) = group.filter(|_| !edits.is_empty()) {
            let mut actions = edits.iter().map(|it| Some(Edit::decode(it).ok()?.action));
            let first = actions.next().flatten();
            return Ok(Self {
                group,
                founds: false,
                edits: edits.len(),
                revises: matches!(first, Some(Action::Revise { .. })),
                urgent: is_urgent(first) && actions.all(is_urgent),
            });
        }
        // It is either a founding, whose group is its hash, or malformed, and this says how.
        let open = Run::open_shared(&run.0)?;
        Ok(Self {
            group: open.group,
            founds: open.run.group.is_none(),
            edits: open.edits.len(),
            urgent: false,
            revises: false,
        })
    }
}
