//! Holding back "saved" until a majority has a run's texts on disk.
//!
//! A sender that is told "saved" may never send those texts again. So they stay with their ticket, and
//! the ticket in its sender's budget, until the replicas have synced them. Nearly always they have said so
//! by the time of the verdict, and nothing waits. If too few can, the sender is told to try those edits again, and is given their stored verdicts once it has worked.
//!
//! A sender who owes the texts is also sent a `#paid`, right behind the verdicts.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hearth_client::count;
use hearth_core::wire::Outcome;
use hearth_core::wire::call::{Paid, PaidTexts};
use hearth_core::{Answer, Class, OpenRun, Retry, Seq, Wait};
use hearth_replica::ShardId;
use tokio::time::timeout;

use super::Admission;
use super::announcing::Decided;
use super::ticket::Ticket;
use crate::bodies::{Cacheable, Quorum, Receipt};
use crate::node::proposal::Intake;

const RETRY_MS: u32 = 500;
/// The longest that texts hold up the answer to a retraction, or to moderation, in the same run.
pub(super) const URGENT_WAIT: Duration = Duration::from_secs(1);

/// The texts of a run that the replicas are to keep.
pub(super) struct Shipped {
    /// It has the shard's voters once its leader has named them.
    quorum: Quorum,
    texts: Vec<Cacheable>,
    /// What the replicas have said of them, once they are sent.
    receipt: Option<Arc<Receipt>>,
    pub(super) has_urgent_edit: bool,
    /// Whether its revisions are kept from being saved.
    is_bare: bool,
}

impl Shipped {
    pub(super) fn new(
        (shard, epoch): (ShardId, u32),
        run: &OpenRun,
        texts: Vec<Cacheable>,
    ) -> Option<Self> {
        (!texts.is_empty()).then(|| Self {
            quorum: Quorum {
                shard,
                epoch,
                voters: Vec::new(),
            },
            texts,
            receipt: None,
            is_bare: false,
            has_urgent_edit: (run.edits.iter()).any(|(_, it)| it.action.class() != Class::Ordinary),
        })
    }

    /// Their receipt, if any of them is of a revision that may be saved.
    pub(super) fn revisions_receipt(&self) -> Option<Arc<Receipt>> {
        (!self.is_bare && self.texts.iter().any(revises)).then(|| self.receipt.clone())?
    }

    /// For how much longer the replicas keep the texts of a run's revisions in `epoch`. Once that is over, or with
    /// no epoch, it marks them.
    pub(super) fn revisions_kept_for(ticket: &mut Ticket, epoch: Option<u32>) -> Option<Duration> {
        let receipt = ticket.shipped.as_ref()?.revisions_receipt()?;
        let kept_for = epoch.and_then(|it| receipt.kept_for(it));
        if kept_for.is_none() {
            Self::mark_revisions_bare(ticket);
        }
        kept_for
    }

    /// Lets a run go on whose texts are not synced, but keeps its revisions from being saved.
    pub(super) fn mark_revisions_bare(ticket: &mut Ticket) {
        let Some(shipped) = &mut ticket.shipped else {
            return;
        };
        shipped.is_bare = true;
        let places = Vec::from_iter(shipped.texts.iter().filter(|it| revises(it)).map(|it| it.0));
        if !places.is_empty() {
            (ticket.submission.conditions.get_or_insert_default().bare).extend(places);
        }
    }

    /// Gives the tickets of a round the receipts of their shards.
    pub(super) fn note_sent(
        round: &mut [(ShardId, Ticket)],
        receipts: &HashMap<ShardId, Arc<Receipt>>,
    ) {
        for shipped in round.iter_mut().filter_map(|it| it.1.shipped.as_mut()) {
            shipped.receipt = receipts.get(&shipped.quorum.shard).cloned();
        }
    }

    /// Notes a leader's word in the tickets of the batch that it has applied.
    pub(super) fn note(tickets: &mut [Ticket], intake: Option<Intake>) {
        let voters = intake.map(|it| it.voters).unwrap_or_default();
        for shipped in tickets.iter_mut().filter_map(|it| it.shipped.as_mut()) {
            shipped.quorum.voters.clone_from(&voters);
        }
    }
}

fn revises((_, shown, _): &Cacheable) -> bool {
    shown.version != shown.reference.uri.post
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

/// Whether an answer must wait, since the replicas may not have synced a text that it calls saved.
pub(super) fn must_wait(ticket: &mut Ticket, outcome: &Outcome) -> bool {
    let Some(mut shipped) = ticket.shipped.take() else {
        return false;
    };
    (shipped.texts).retain(|(place, ..)| saved_as(outcome, *place).is_some());
    let is_synced = |it: &Arc<Receipt>| it.is_synced_by(&shipped.quorum);
    if shipped.texts.is_empty() || shipped.receipt.as_ref().is_some_and(is_synced) {
        note_synced(ticket, &shipped);
    } else {
        ticket.shipped = Some(shipped);
    }
    ticket.shipped.is_some()
}

/// Has a sender who owes these texts told that they are safe.
fn note_synced(ticket: &mut Ticket, shipped: &Shipped) {
    let first = shipped.texts.first().filter(|_| ticket.submission.owes);
    ticket.paid = first.map(|(_, first, _)| Paid {
        epoch: shipped.quorum.epoch,
        texts: vec![PaidTexts {
            group: ticket.group,
            author: first.reference.uri.owner,
            edits: shipped.texts.iter().map(|it| it.1.version).collect(),
        }],
    });
}

impl Admission {
    /// Gets the texts of an answer that must wait onto disks, and then hands it back to its gate.
    #[expect(clippy::indexing_slicing, reason = "there is one for each gate")]
    pub(super) async fn secure(self: Arc<Self>, gate: usize, mut decided: Decided) {
        let (ticket, outcome, proof) = &mut decided;
        if let Some(shipped) = ticket.shipped.take() {
            count!("runs_waiting_for_texts");
            let mut why = Wait::Busy;
            let secured = async {
                if let Some(receipt) = &shipped.receipt {
                    match self.bodies.until_synced_by(receipt, &shipped.quorum).await {
                        Ok(()) => return true,
                        Err(Wait::Busy) => {}
                        Err(_) => why = Wait::Text,
                    }
                }
                let numbered = |(place, shown, body): &Cacheable| {
                    Some((saved_as(outcome, *place)?, *shown, body.clone()))
                };
                let texts = shipped.texts.iter().filter_map(numbered).collect();
                (self.bodies.secure(&shipped.quorum, ticket.group, texts)).await
            };
            let is_secured = match shipped.has_urgent_edit {
                true => timeout(URGENT_WAIT, secured).await == Ok(true),
                false => secured.await,
            };
            if is_secured {
                note_synced(ticket, &shipped);
            } else {
                put_off(outcome, &shipped.texts, why);
                *proof = None;
            }
        }
        self.inboxes[gate].add_released(decided);
    }
}

fn put_off(outcome: &mut Outcome, texts: &[Cacheable], why: Wait) {
    count!("texts_put_off", texts.len());
    if let Outcome::Answers(answers) = outcome {
        for (place, ..) in texts {
            if let Some(answer) = answers.get_mut(usize::from(*place)) {
                *answer = Answer::Retry(Retry {
                    why,
                    delay_ms: RETRY_MS,
                    edit: None,
                });
            }
        }
    }
}
