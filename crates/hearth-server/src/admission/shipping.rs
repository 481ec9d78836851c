//! Holding back "saved" until the replicas have a run's texts.
//!
//! A sender that is told "saved" may never send those texts again. So they stay with their ticket, and
//! the ticket in its sender's budget, until they are known to have arrived or have been handed over. If
//! no replica can be given them, the sender is told to try again, and is then given the stored verdicts.

use std::sync::Arc;

use hearth_core::wire::Outcome;
use hearth_core::{Answer, Run, Seq, Wait};
use hearth_replica::{NodeId, ShardId};
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::oneshot::{self};

use super::Admission;
use super::announcing::Decided;
use super::ticket::{Courier, Ticket, retry};
use crate::bodies::Shipment;
use crate::node::proposal::Intake;

const UNDELIVERED_RETRY_MS: u32 = 500;

/// What has become of a run's texts.
pub(super) struct Shipped {
    shard: ShardId,
    /// The version of the placement, if they went ahead of the run to a majority of its nodes.
    ahead: Option<u64>,
    /// The leader that has applied the run, and what it says of that command's texts.
    applied: Option<(NodeId, Option<Arc<Intake>>)>,
}

impl Shipped {
    pub(super) fn new(shard: ShardId, ahead: Option<u64>) -> Self {
        let applied = None;
        Self {
            shard,
            ahead,
            applied,
        }
    }

    /// Notes a leader's word in the tickets of the batch that it has applied.
    pub(super) fn note(tickets: &mut [Ticket], leader: NodeId, intake: Option<Intake>) {
        let intake = intake.map(Arc::new);
        for shipped in tickets.iter_mut().filter_map(|it| it.shipped.as_mut()) {
            shipped.applied = Some((leader, intake.clone()));
        }
    }
}

/// The number of the edit at `place` in a run, if it is saved.
pub(super) fn saved_as(outcome: &Outcome, place: u8) -> Option<Seq> {
    match outcome {
        Outcome::Answers(all) if let Answer::Saved(seq) = all.get(usize::from(place))? => {
            Some(*seq)
        }
        _ => None,
    }
}

/// Whether an answer must wait, since the replicas may lack a text that it calls saved.
pub(super) fn must_wait(ticket: &Ticket, outcome: &Outcome) -> bool {
    let Some(Shipped {
        ahead,
        applied: Some((_, intake)),
        ..
    }) = &ticket.shipped
    else {
        return false;
    };
    let intake = intake
        .as_ref()
        .filter(|it| Some(it.placement.version) == *ahead);
    let cacheable = ticket.submission.bodies.iter().filter(|it| !it.uncached);
    let mut saved = cacheable.filter_map(|it| saved_as(outcome, it.edit));
    saved.any(|seq| !intake.is_some_and(|it| it.has(ticket.group, seq)))
}

pub(super) struct Shipper<'a> {
    admission: &'a Admission,
    /// The answers that wait, each for word of whether any replica has its texts.
    waiting: Vec<(Decided, oneshot::Receiver<bool>)>,
}

impl<'a> Shipper<'a> {
    pub(super) fn new(admission: &'a Admission) -> Self {
        let waiting = Vec::new();
        Self { admission, waiting }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Begins to hand over the texts of the answers that `courier` has held back, and to watch those
    /// of the answers that it has given.
    pub(super) fn hand_over(&mut self, courier: &mut Courier) {
        if !courier.debts.is_empty() {
            self.admission.debts.add(courier.debts.drain(..));
        }
        for (mut ticket, outcome, proof) in std::mem::take(&mut courier.held) {
            let Some(Shipped {
                shard,
                applied: Some((leader, intake)),
                ..
            }) = ticket.shipped.take()
            else {
                unreachable!("only the answer to a run that was shipped and applied is held");
            };
            let (bodies, run) = (self.admission.bodies.clone(), ticket.submission.run.clone());
            let placed = intake.map(|it| it.placement.nodes.clone());
            let placed = placed.unwrap_or_else(|| self.admission.node.replicas(shard));
            let (origin, mut saved) = (
                bodies.origin(shard, ticket.group),
                ticket.submission.bodies.clone(),
            );
            saved.retain(|it| saved_as(&outcome, it.edit).is_some());
            let last = saved
                .iter()
                .filter_map(|it| saved_as(&outcome, it.edit))
                .max();
            let (sender, is_over) = oneshot::channel();
            tokio::spawn(async move {
                let run = Run::open_admitted(&run).expect("the leader has opened it");
                let last = last.expect("only an answer with a saved text is held");
                let texts =
                    Vec::from_iter(saved.iter().filter_map(|it| Shipment::cacheable(&run, it)));
                let to = (leader, &placed[..]);
                let has_arrived =
                    texts.is_empty() || bodies.hand_over(origin, last, &texts, to).await;
                sender.send(has_arrived).ok()
            });
            self.waiting.push(((ticket, outcome, proof), is_over));
        }
    }

    /// Gives the answers whose wait is over.
    pub(super) fn release(&mut self, courier: &mut Courier) {
        for ((ticket, outcome, proof), mut is_over) in std::mem::take(&mut self.waiting) {
            match is_over.try_recv() {
                Ok(true) => courier.answer_with(ticket, outcome, proof),
                Err(TryRecvError::Empty) => self.waiting.push(((ticket, outcome, proof), is_over)),
                _ => courier.answer(ticket, retry(Wait::NoMajority, UNDELIVERED_RETRY_MS)),
            }
        }
    }
}
