//! Holding back the answer to a revocation until the other nodes have it.
//!
//! It holds in every group, and those are served by nodes that may not apply it, or even hear its
//! group's leader.

use std::sync::Arc;

use futures_util::FutureExt;
use hearth_core::wire::Outcome;
use hearth_core::wire::call::Proof;
use hearth_core::{Answer, Reason, Wait};
use tokio::task::{JoinHandle, unconstrained};

use super::ticket::{Courier, Ticket, retry};
use crate::node::{Node, Revoked, orders};

/// How soon a revocation that too few nodes have confirmed is to be sent again.
const RETRY_DELAY_MS: u32 = 1_000;

/// A run with what its sender is to be told.
pub(super) type Decided = (Ticket, Outcome, Option<Box<Proof>>);

/// The answers that wait, with the tasks that they wait for. They stay in their senders' budgets.
#[derive(Default)]
pub(super) struct Announcements(Vec<(JoinHandle<bool>, Vec<Decided>)>);

impl Announcements {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Answers the runs of a batch, but for those that have revoked a device.
    pub(super) fn answer(
        &mut self,
        node: &Arc<Node>,
        runs: impl Iterator<Item = Decided>,
        courier: &mut Courier,
    ) {
        let (mut devices, mut waiting) = (Vec::new(), Vec::new());
        for (ticket, outcome, proof) in runs {
            let before = devices.len();
            devices.extend(revoked_by(&ticket, &outcome));
            match devices.len() > before {
                true => waiting.push((ticket, outcome, proof)),
                false => courier.answer_with(ticket, outcome, proof),
            }
        }
        if !waiting.is_empty() {
            let task = tokio::spawn(orders::spread_revoked(node.clone(), devices));
            self.0.push((task, waiting));
        }
    }

    /// Gives the answers whose wait is over.
    pub(super) fn release(&mut self, courier: &mut Courier) {
        let over = self.0.extract_if(.., |(task, _)| task.is_finished());
        for (task, runs) in over {
            let holds = matches!(unconstrained(task).now_or_never(), Some(Ok(true)));
            for (ticket, outcome, proof) in runs {
                match holds {
                    true => courier.answer_with(ticket, outcome, proof),
                    false => courier.answer(ticket, retry(Wait::NoMajority, RETRY_DELAY_MS)),
                }
            }
        }
    }
}

/// The devices whose revocations `outcome` shows to be in the log, by this run or by an earlier one.
fn revoked_by(ticket: &Ticket, outcome: &Outcome) -> impl Iterator<Item = Revoked> {
    let answers = match outcome {
        Outcome::Answers(all) => &all[..],
        _ => &[],
    };
    let is_logged = move |place: usize| match answers.get(place) {
        Some(Answer::Saved(_)) => true,
        Some(Answer::Rejected(why)) => why.reason == Reason::NoChange && why.cause.is_some(),
        _ => false,
    };
    let logged = ticket.revokes.iter().filter(move |it| is_logged(it.0));
    logged.map(|it| it.1)
}
