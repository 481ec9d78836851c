//! A submission that was let in, and the sender that awaits its answer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Waker;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use hearth_client::count;
use hearth_core::wire::call::{Paid, Proof};
use hearth_core::wire::{Answered, Outcome, Submission};
use hearth_core::{Answer, Did, EditId, GroupId, PublicKey, Retry, Wait};
use parking_lot::Mutex;

use super::announcing::Decided;
use super::attest::ToAttest;
use super::budget::Budget;
use super::pace::Pacer;
use super::shipping::{self, Shipped};
use super::strangers::Strangers;
use crate::node::Revoked;

/// How a run is served under overload. Each class has its own budget and allowance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    /// Retractions and moderation that a member is waiting on.
    Urgent,
    /// The same, queued while offline.
    UrgentBacklog,
    /// Other edits that a member is waiting on.
    Live,
    /// Other edits that were queued while offline.
    Backlog,
}

/// Whether anyone is waiting on a run. Each tempo has gates of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Tempo {
    Live,
    Backlog,
}

impl Tempo {
    /// Gates are numbered in pairs, and each sender has one pair.
    pub(super) fn of_gate(number: usize) -> Self {
        match number % 2 {
            0 => Self::Live,
            _ => Self::Backlog,
        }
    }
}

impl Class {
    pub(super) fn tempo(self) -> Tempo {
        match self {
            Self::Urgent | Self::Live => Tempo::Live,
            Self::UrgentBacklog | Self::Backlog => Tempo::Backlog,
        }
    }

    pub(super) fn is_urgent(self) -> bool {
        matches!(self, Self::Urgent | Self::UrgentBacklog)
    }
}

/// It is a storm when backlog waits this long for its turn.
const STORM_WAIT: Duration = Duration::from_millis(250);
/// The longest that a storm puts off an edit which waits for another.
const MAX_PUT_OFF: Duration = Duration::from_secs(6);

/// The least that a run which there is no room for is put off.
const BUSY_DELAY_MS: u32 = 500;

/// A connection is sent word of no more texts while that of this many waits for its socket.
const UNSENT_TEXTS: usize = 8192;

/// How many classes there are.
pub(super) const CLASSES: usize = 4;

/// An amount of submitted work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Size {
    pub(super) edits: usize,
    /// The memory that it takes.
    pub(super) bytes: usize,
}

impl std::ops::AddAssign for Size {
    fn add_assign(&mut self, other: Self) {
        self.edits += other.edits;
        self.bytes += other.bytes;
    }
}

impl std::ops::SubAssign for Size {
    fn sub_assign(&mut self, other: Self) {
        self.edits -= other.edits;
        self.bytes -= other.bytes;
    }
}

/// One connection, as the gates see it.
pub(super) struct Sender {
    pub(super) id: u64,
    pub(super) budget: Arc<Budget>,
    pub(super) mailbox: Mutex<Mailbox>,
    /// Whether the connection has closed.
    pub(super) gone: AtomicBool,
    /// Whether it has sent a bad signature. Its runs then share no batch with others'.
    pub(super) suspect: AtomicBool,
    /// How many more backlog edits may pass the lobby. Only its gates change this.
    pub(super) turn_edits: AtomicUsize,
    /// Whether it has been put ahead in the lobby for writing live.
    pub(super) attended: AtomicBool,
    /// Whether some of its backlog was told to wait for another edit since it was last in the lobby.
    pub(super) has_waited: AtomicBool,
    pub(super) doubts: Arc<crate::lookout::Doubts>,
    /// Each wait of its that is [watched](super::sleepers) holds a share of this.
    pub(super) waits: Arc<()>,
    /// The same for its queued retractions and moderation that are going at each tempo.
    ways: [Arc<()>; 2],
}

#[derive(Default)]
pub(super) struct Mailbox {
    /// Answers that are yet to be sent.
    pub(super) answers: Vec<Answered>,
    /// The `#paid` messages that are yet to be sent.
    pub(super) words: VecDeque<Paid>,
    /// How many texts those name.
    pub(super) paid_texts: usize,
    /// What is unanswered, in each class.
    pub(super) unanswered: [Size; CLASSES],
    /// The backlog edits among those that wait for a crowded group's pace.
    pub(super) aside_edits: usize,
    /// Whether the sender is to be sent `#answers` even if there are none. That tells it its credit,
    /// and that its runs wait for their turn.
    pub(super) is_note_due: bool,
    /// The edits that its backlog waits for and that have been decided, until it is told.
    pub(super) decided: Vec<EditId>,
    /// Wakes the connection's task.
    pub(super) waker: Option<Waker>,
}

impl Mailbox {
    /// A sender who gets no word asks for it.
    fn add_word(&mut self, paid: Paid) {
        let count: usize = paid.texts.iter().map(|it| it.edits.len()).sum();
        if self.paid_texts + count > UNSENT_TEXTS {
            return;
        }
        count!("texts_told_paid", count);
        self.paid_texts += count;
        match self.words.back_mut().filter(|it| it.epoch == paid.epoch) {
            Some(last) => last.texts.extend(paid.texts),
            None => self.words.push_back(paid),
        }
    }

    pub(super) fn take_word(&mut self) -> Option<Paid> {
        let paid = self.words.pop_front()?;
        self.paid_texts -= paid.texts.iter().map(|it| it.edits.len()).sum::<usize>();
        Some(paid)
    }
}

impl Sender {
    pub(super) fn new(id: u64, budget: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self {
            id,
            budget,
            mailbox: Default::default(),
            gone: false.into(),
            suspect: false.into(),
            turn_edits: 0.into(),
            attended: false.into(),
            has_waited: false.into(),
            doubts: Arc::default(),
            waits: Arc::default(),
            ways: Default::default(),
        })
    }

    /// How many backlog edits it may have unanswered now.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn credit(&self) -> u32 {
        let mailbox = self.mailbox.lock();
        let unanswered = mailbox.unanswered[Class::Backlog as usize].edits;
        let turn_edits = self.turn_edits.load(Ordering::Relaxed);
        (self.budget).credit_in_turn(unanswered, mailbox.aside_edits, turn_edits)
    }

    /// Whether any of its queued retractions and moderation is going at this tempo, and is unanswered. The two
    /// tempos pass each other, so no more of those may go at the other meanwhile.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn is_going_at(&self, tempo: Tempo) -> bool {
        Arc::strong_count(&self.ways[tempo as usize]) > 1
    }

    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn has_backlog(&self) -> bool {
        self.mailbox.lock().unanswered[Class::Backlog as usize].edits > 0
    }

    pub(super) fn is_gone(&self) -> bool {
        self.gone.load(Ordering::Relaxed)
    }
}

/// A submission that counts against its budgets until it is answered.
pub(super) struct Ticket {
    pub(super) sender: Arc<Sender>,
    pub(super) submission: Submission,
    /// The group that the run claims to be for.
    pub(super) group: GroupId,
    /// Whether it founds that group.
    pub(super) founds: bool,
    /// Whether it is live, and begins with a revision.
    pub(super) revises: bool,
    pub(super) class: Class,
    /// Whether it is part of a backlog so short that it goes before the long ones.
    pub(super) short: bool,
    /// Its share of the [way](Sender::is_going_at) that it has taken.
    pub(super) way: Option<Arc<()>>,
    pub(super) size: Size,
    pub(super) arrived: Instant,
    /// What it has taken of its group's pace.
    pub(super) paced: usize,
    /// Whether it counts among its sender's edits that are set aside.
    pub(super) is_aside: bool,
    /// Whether it was let in beyond its class's budget.
    pub(super) is_extra: bool,
    /// The newest epoch that its sender has dealt with, if they said.
    pub(super) epoch: Option<u32>,
    /// Its texts, until the replicas have been asked to sync them.
    pub(super) shipped: Option<Shipped>,
    /// The word that its sender wants, once they have.
    pub(super) paid: Option<Paid>,
    /// What its verdicts' proof will need, once its signatures are checked.
    pub(super) to_attest: Option<ToAttest>,
    /// Whose device signed it, once that is checked.
    pub(super) signer: Option<(Did, PublicKey)>,
    /// The devices that it would revoke, by their edits' places.
    pub(super) revokes: Vec<(usize, Revoked)>,
}

impl Ticket {
    /// It has left its pile, for good, and is to go at this tempo.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn go_at(&mut self, tempo: Tempo) {
        if self.class == Class::UrgentBacklog {
            self.way = Some(self.sender.ways[tempo as usize].clone());
        }
    }

    /// Whether it is part of a long backlog, which takes only what others leave.
    pub(super) fn can_wait(&self) -> bool {
        self.class == Class::Backlog && !self.short
    }

    /// Whether its sender has gone, and it is not worth keeping all the same. An urgent run is, unless
    /// it is extra: only the number of connections bounds those.
    pub(super) fn is_orphan(&self) -> bool {
        self.sender.is_gone() && (self.is_extra || !self.class.is_urgent())
    }
}

#[cfg(test)]
impl Ticket {
    /// A ticket with no run in it.
    pub(super) fn sample(sender: &Arc<Sender>, class: Class, group: u8, edits: usize) -> Self {
        Self {
            sender: sender.clone(),
            submission: Submission {
                token: 0,
                run: Default::default(),
                bodies: Vec::new(),
                backlog: class.tempo() == Tempo::Backlog,
                owes: false,
                grounds: None,
                conditions: None,
            },
            group: GroupId([group; 20]),
            founds: false,
            revises: false,
            class,
            short: false,
            way: None,
            size: Size { edits, bytes: 0 },
            arrived: Instant::now(),
            paced: 0,
            is_aside: false,
            is_extra: false,
            epoch: None,
            shipped: None,
            paid: None,
            to_attest: None,
            signer: None,
            revokes: Vec::new(),
        }
    }
}

/// Wakes each connection once, after all its answers of one batch are in its mailbox.
pub(super) struct Courier {
    pacer: Arc<Pacer>,
    wakers: Vec<Waker>,
    /// The answers that must wait until their runs' texts are on disk.
    pub(super) held: Vec<Decided>,
    /// The senders that have had a live edit told to wait for another, since the gate's last round.
    pub(super) kept_waiting: HashSet<u64>,
    /// How long backlog has lately waited for its turn, and when that was last seen.
    backlog_wait: (Duration, Instant),
    /// The senders whose backlog was told to wait, and for what.
    pub(super) sleepers: Vec<(Arc<Sender>, GroupId, EditId)>,
    pub(super) strangers: Strangers,
    /// How long the last live run waited for its verdicts.
    live_wait: Duration,
}

impl Courier {
    pub(super) fn new(pacer: Arc<Pacer>) -> Self {
        Self {
            pacer,
            wakers: Vec::new(),
            held: Vec::new(),
            kept_waiting: HashSet::default(),
            backlog_wait: (Duration::ZERO, Instant::now()),
            sleepers: Vec::new(),
            strangers: Strangers::default(),
            live_wait: Duration::ZERO,
        }
    }

    /// Notes that the turn of this ticket's sender has come. While piles ripen, it is told its credit at once, so
    /// that the rest of its backlog joins the same ones.
    pub(super) fn note_turn(&mut self, ticket: &Ticket, do_piles_ripen: bool, now: Instant) {
        if do_piles_ripen {
            let mut mailbox = ticket.sender.mailbox.lock();
            mailbox.is_note_due = true;
            self.wakers.extend(mailbox.waker.take());
        }
        let waited = now.saturating_duration_since(ticket.arrived);
        self.backlog_wait = ((self.backlog_wait.0 * 15 + waited) / 16, now);
    }

    /// How long backlog now waits for its turn, if that is long enough to call a storm.
    fn storm_wait(&self) -> Option<Duration> {
        let (wait, seen) = self.backlog_wait;
        (wait >= STORM_WAIT && seen.elapsed() < wait).then_some(wait)
    }

    /// Notes that a ticket will wait for its group's pace, which may take minutes. It uses no credit
    /// meanwhile, so that it holds up none of its sender's other groups.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn set_aside(&mut self, ticket: &mut Ticket) {
        ticket.is_aside = true;
        let mut mailbox = ticket.sender.mailbox.lock();
        mailbox.aside_edits += ticket.size.edits;
        if mailbox.unanswered[Class::Backlog as usize].edits == mailbox.aside_edits {
            mailbox.is_note_due = true;
            self.wakers.extend(mailbox.waker.take());
        }
    }

    /// The answer to a live run whose group has too much waiting. It says to come back when what
    /// waits now is likely to be through.
    pub(super) fn busy(&self) -> Outcome {
        let wait_ms = self.live_wait.min(MAX_PUT_OFF).as_millis() as u32;
        retry(Wait::Busy, wait_ms.max(BUSY_DELAY_MS))
    }

    pub(super) fn answer(&mut self, ticket: Ticket, outcome: Outcome) {
        self.answer_with(ticket, outcome, None);
    }

    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn answer_with(
        &mut self,
        mut ticket: Ticket,
        mut outcome: Outcome,
        proof: Option<Box<Proof>>,
    ) {
        if shipping::must_wait(&mut ticket, &outcome) {
            return self.held.push((ticket, outcome, proof));
        }
        let storm_wait = self.storm_wait().filter(|_| ticket.class == Class::Backlog);
        if ticket.class == Class::Backlog
            && let Outcome::Answers(answers) = &mut outcome
        {
            let awaited = answers.iter_mut().find_map(|it| waiting(it)?.edit);
            (self.sleepers).extend(awaited.map(|it| (ticket.sender.clone(), ticket.group, it)));
            for retry in answers.iter_mut().filter_map(waiting) {
                // What it waits for may be in the lobby, so it must not come back past that.
                ticket.sender.turn_edits.store(0, Ordering::Relaxed);
                ticket.sender.has_waited.store(true, Ordering::Relaxed);
                retry.delay_ms = storm_wait.map_or(retry.delay_ms, put_off_ms);
            }
        }
        if ticket.class.tempo() == Tempo::Live
            && let Outcome::Answers(answers) = &mut outcome
        {
            if answers.iter_mut().any(|it| waiting(it).is_some()) {
                self.kept_waiting.insert(ticket.sender.id);
            }
            self.live_wait = ticket.arrived.elapsed();
            crate::metrics::LIVE_WAIT.observe(self.live_wait.as_secs_f64());
        }
        self.strangers.note(&ticket, &outcome);
        let is_saved = |answer: &&Answer| matches!(answer, Answer::Saved(_));
        let saved = match &outcome {
            Outcome::Answers(answers) => answers.iter().filter(is_saved).count(),
            _ => 0,
        };
        if ticket.paced > 0 && saved < ticket.size.edits {
            let unused = ticket.paced - ticket.paced * saved / ticket.size.edits;
            self.pacer.refund(ticket.group, unused, Instant::now());
        }
        let (class, token) = (ticket.class, ticket.submission.token);
        let mut mailbox = ticket.sender.mailbox.lock();
        mailbox.aside_edits -= usize::from(ticket.is_aside) * ticket.size.edits;
        let aside_edits = mailbox.aside_edits;
        let unanswered = &mut mailbox.unanswered[class as usize];
        ticket.sender.budget.release(class, ticket.size, unanswered);
        // In a storm a sender goes on only once all its backlog is answered, so one message will do.
        let more_to_come = storm_wait.is_some() && unanswered.edits > aside_edits && !ticket.short;
        mailbox.answers.push(Answered {
            token,
            outcome,
            proof,
        });
        if let Some(paid) = ticket.paid.take() {
            mailbox.add_word(paid);
        }
        if !more_to_come {
            self.wakers.extend(mailbox.waker.take());
        }
    }

    pub(super) fn wake(&mut self) {
        self.wakers.drain(..).for_each(Waker::wake);
    }
}

/// In a storm, what a queued edit waits for is itself in a queue. Asking again before that has had
/// its turn would cost a signature and a trip through the log for nothing.
fn put_off_ms(storm_wait: Duration) -> u32 {
    let longest_ms = (storm_wait * 2).min(MAX_PUT_OFF).as_millis() as u32;
    rand::random_range(longest_ms / 2..=longest_ms)
}

/// The answer, if it says that the edit waits for another.
fn waiting(answer: &mut Answer) -> Option<&mut Retry> {
    match answer {
        Answer::Retry(retry) if retry.why == Wait::Waiting => Some(retry),
        _ => None,
    }
}

/// Tells the sender to try again after half to all of `delay_ms`, so that many do not return together.
pub(super) fn retry(why: Wait, delay_ms: u32) -> Outcome {
    Outcome::Retry(Retry {
        why,
        delay_ms: rand::random_range(delay_ms / 2..=delay_ms),
        edit: None,
    })
}

/// The answer to a run that there is no room for.
pub(super) fn busy() -> Outcome {
    retry(Wait::Busy, BUSY_DELAY_MS)
}

#[cfg(test)]
mod tests {
    use hearth_core::EditId;

    use super::*;

    const WAITING: Answer = Answer::Retry(Retry {
        why: Wait::Waiting,
        delay_ms: 50,
        edit: Some(EditId([1; 28])),
    });

    fn ticket(sender: &Arc<Sender>, class: Class) -> Ticket {
        let ticket = Ticket::sample(sender, class, 1, 1);
        let own = &mut sender.mailbox.lock().unanswered[class as usize];
        assert!(sender.budget.take(class, ticket.size, own));
        ticket
    }

    /// Tells two runs of `class` to wait. Gives the first one's delay, and whether each woke the sender.
    fn tell_two(backlog_wait: Duration, class: Class) -> (u32, [bool; 2]) {
        let (mut courier, sender) = (Courier::new(Arc::default()), Sender::new(1, Arc::default()));
        courier.backlog_wait = (backlog_wait, Instant::now());
        let woken = [ticket(&sender, class), ticket(&sender, class)].map(|ticket| {
            sender.mailbox.lock().waker = Some(Waker::noop().clone());
            courier.answer(ticket, Outcome::Answers(vec![WAITING]));
            sender.mailbox.lock().waker.is_none()
        });
        match &sender.mailbox.lock().answers[0].outcome {
            Outcome::Answers(answers) if let [Answer::Retry(retry)] = answers[..] => {
                (retry.delay_ms, woken)
            }
            other => panic!("not a retry: {other:?}"),
        }
    }

    #[test]
    fn backlog_that_waits_for_another_edit_ends_its_senders_turn() {
        let (mut courier, sender) = (Courier::new(Arc::default()), Sender::new(1, Arc::default()));
        sender.turn_edits.store(100, Ordering::Relaxed);
        for (answer, left) in [(Answer::Saved(1), 100), (WAITING, 0)] {
            courier.answer(
                ticket(&sender, Class::Backlog),
                Outcome::Answers(vec![answer]),
            );
            assert_eq!(sender.turn_edits.load(Ordering::Relaxed), left);
        }
    }

    #[test]
    fn a_retraction_outlasts_its_sender_only_within_the_budget() {
        let sender = Sender::new(1, Arc::default());
        let [within, mut extra] = [(); 2].map(|()| ticket(&sender, Class::Urgent));
        extra.is_extra = true;
        assert!(!extra.is_orphan());
        sender.gone.store(true, Ordering::Relaxed);
        assert!(extra.is_orphan() && !within.is_orphan());
    }

    #[test]
    fn only_backlog_in_a_storm_is_put_off_and_answered_in_one_message() {
        let storm = Duration::from_secs(3600);
        let (delay_ms, woken) = tell_two(storm, Class::Backlog);
        assert!((3000..=6000).contains(&delay_ms));
        assert_eq!(woken, [false, true]);
        assert_eq!(tell_two(storm, Class::Live), (50, [true, true]));
        assert_eq!(tell_two(Duration::ZERO, Class::Backlog), (50, [true, true]));
    }
}
