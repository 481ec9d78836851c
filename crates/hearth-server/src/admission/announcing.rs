//! Holding back the answer to a revocation until the other nodes have it.
//!
//! It holds in every group, and those are served by nodes that may not apply it, or even hear its
//! group's leader.

use std::sync::Arc;

use hearth_core::Answer;
use hearth_core::wire::Outcome;
use hearth_core::wire::call::Proof;
use tokio::task::JoinHandle;

use super::ticket::{Courier, Ticket};
use crate::node::{Node, Revoked, orders};

/// A run with what its sender is to be told.
pub(super) type Decided = (Ticket, Outcome, Option<Box<Proof>>);

/// The answers that wait, with the tasks that they wait for. They stay in their senders' budgets.
#[derive(Default)]
pub(super) struct Announcements(Vec<(JoinHandle<()>, Vec<Decided>)>);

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
        for (ticket, outcome, proof) in over.flat_map(|it| it.1) {
            courier.answer_with(ticket, outcome, proof);
        }
    }
}

fn revoked_by(ticket: &Ticket, outcome: &Outcome) -> impl Iterator<Item = Revoked> {
    let is_saved = move |place: usize| matches!(outcome, Outcome::Answers(all) if matches!(all.get(place), Some(Answer::Saved(_))));
    let saved = ticket.revokes.iter().filter(move |it| is_saved(it.0));
    saved.map(|it| it.1)
}
