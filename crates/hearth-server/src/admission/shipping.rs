//! Holding back "saved" until a majority has a run's texts on disk.
//!
//! A sender that is told "saved" may never send those texts again. So they stay with their ticket, and
//! the ticket in its sender's budget, until the replicas have synced them. If too few can, the sender is
//! told to try those edits again, and is given their stored verdicts once it has worked.
//!
//! A sender who owes the texts is also sent a `#paid`, right behind the verdicts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_client::count;
use hearth_core::wire::Outcome;
use hearth_core::wire::call::{Paid, PaidTexts};
use hearth_core::{Answer, Class, OpenRun, Retry, Seq, Wait};
use hearth_replica::{NodeId, ShardId};
use tokio::time::timeout;

use super::Admission;
use super::announcing::Decided;
use super::ticket::Ticket;
use crate::bodies::{Cacheable, Quorum, STAGED_FOR};
use crate::node::proposal::Intake;

const UNSYNCED: Answer = Answer::Retry(Retry {
    why: Wait::Text,
    delay_ms: 500,
    edit: None,
});
/// The longest that texts hold up the answer to a retraction, or to moderation, in the same run.
pub(super) const URGENT_WAIT: Duration = Duration::from_secs(1);

/// The texts of a run that the replicas are to keep.
pub(super) struct Shipped {
    shard: ShardId,
    epoch: u32,
    texts: Vec<Cacheable>,
    /// A time before any replica had them.
    sent: Instant,
    pub(super) has_urgent_edit: bool,
    /// The shard's voters, once its leader has named them.
    voters: Vec<NodeId>,
}

impl Shipped {
    pub(super) fn new(
        (shard, epoch): (ShardId, u32),
        run: &OpenRun,
        texts: Vec<Cacheable>,
    ) -> Option<Self> {
        (!texts.is_empty()).then(|| Self {
            shard,
            epoch,
            texts,
            sent: Instant::now(),
            has_urgent_edit: (run.edits.iter()).any(|(_, it)| it.action.class() != Class::Ordinary),
            voters: Vec::new(),
        })
    }

    pub(super) fn has_revision(&self) -> bool {
        (self.texts.iter()).any(|(_, shown, _)| shown.version != shown.reference.uri.post)
    }

    /// Notes a leader's word in the tickets of the batch that it has applied.
    pub(super) fn note(tickets: &mut [Ticket], intake: Option<Intake>) {
        let voters = intake.map(|it| it.voters).unwrap_or_default();
        for shipped in tickets.iter_mut().filter_map(|it| it.shipped.as_mut()) {
            shipped.voters.clone_from(&voters);
        }
    }
}

/// The number of the edit at `place` in a run, if it is saved.
fn saved_as(outcome: &Outcome, place: u8) -> Option<Seq> {
    match outcome {
        Outcome::Answers(all) if let Answer::Saved(seq) = all.get(usize::from(place))? => {
            Some(*seq)
        }
        _ => None,
    }
}

/// Whether the replicas may let go of the text of a revision in the run, which must then not be proposed.
pub(super) fn has_lapsed(ticket: &Ticket) -> bool {
    let waits = |it: &&Shipped| it.has_revision() && !it.has_urgent_edit;
    (ticket.shipped.as_ref().filter(waits)).is_some_and(|it| it.sent.elapsed() >= STAGED_FOR)
}

/// Whether an answer must wait, since the replicas may not have synced a text that it calls saved.
pub(super) fn must_wait(ticket: &Ticket, outcome: &Outcome) -> bool {
    let mut texts = ticket.shipped.iter().flat_map(|it| &it.texts);
    texts.any(|(place, ..)| saved_as(outcome, *place).is_some())
}

impl Admission {
    /// Gets the texts of an answer that must wait onto disks, and then hands it back to its gate.
    #[expect(clippy::indexing_slicing, reason = "there is one for each gate")]
    pub(super) async fn secure(self: Arc<Self>, gate: usize, mut decided: Decided) {
        let (ticket, outcome, proof) = &mut decided;
        if let Some(mut shipped) = ticket.shipped.take() {
            let (shard, epoch, group) = (shipped.shard, shipped.epoch, ticket.group);
            let quorum = Quorum {
                shard,
                epoch,
                voters: shipped.voters,
            };
            let mut texts = Vec::new();
            shipped.texts.retain(|(place, shown, body)| {
                let seq = saved_as(outcome, *place);
                texts.extend(seq.map(|seq| (seq, *shown, body.clone())));
                seq.is_some()
            });
            let secured = self.bodies.secure(&quorum, group, texts);
            let is_secured = match shipped.has_urgent_edit {
                true => timeout(URGENT_WAIT, secured).await == Ok(true),
                false => secured.await,
            };
            if !is_secured {
                put_off(outcome, &shipped.texts);
                *proof = None;
            } else if ticket.submission.owes {
                ticket.paid = shipped.texts.first().map(|(_, first, _)| {
                    let texts = vec![PaidTexts {
                        group,
                        author: first.reference.uri.owner,
                        edits: shipped.texts.iter().map(|it| it.1.version).collect(),
                    }];
                    Paid { epoch, texts }
                });
            }
        }
        self.inboxes[gate].add_released(decided);
    }
}

fn put_off(outcome: &mut Outcome, texts: &[Cacheable]) {
    count!("texts_put_off", texts.len());
    if let Outcome::Answers(answers) = outcome {
        for (place, ..) in texts {
            if let Some(answer) = answers.get_mut(usize::from(*place)) {
                *answer = UNSYNCED;
            }
        }
    }
}
