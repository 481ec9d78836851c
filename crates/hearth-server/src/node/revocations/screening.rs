//! A shard's leader lets nothing into its log that an acknowledged order or revocation bars.
//!
//! The node that takes a run screens it by what it knows, and says what that was. Only the leader needs a
//! [lease](super::lease), so no node has to keep asking the replicas of shards that it does not hold. Nearly always
//! both know the same, and the leader opens no run.

use std::time::Duration;

use hearth_client::{count, now_ms};
use hearth_core::format::admitted::mark_revoked;
use hearth_core::{Action, Blob, Class, Hash, Run};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::node::proposal::Proposal;

/// What a proposal's sender went by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Screened {
    /// A short digest of the orders and revocations that it knew of.
    known: u64,
    /// For how long it had had the runs.
    age_ms: u64,
}

impl Node {
    #[expect(clippy::expect_used, reason = "8 of 32 bytes")]
    fn known(&self) -> u64 {
        let short = |it: Hash| u64::from_le_bytes(*it.0.first_chunk().expect("8 of 32 bytes"));
        (short(self.orders.digest()) ^ short(self.revocations.list.digest())) >> 1
    }

    /// The note for a proposal of this `age`. It must be made before the runs are screened.
    pub(crate) fn begin_screening(&self, age: Duration) -> Screened {
        Screened {
            known: self.known(),
            age_ms: age.as_millis() as u64,
        }
    }

    /// Whether a proposal of this `age` is worth sending to `leader`, as far as this node can tell.
    pub(crate) fn may_propose(&self, shard: ShardId, leader: NodeId, age: Duration) -> bool {
        leader != self.id() || self.has_all(shard, now_ms().saturating_sub(age.as_millis() as u64))
    }

    /// Screens a proposal as its shard's leader, and says whether it could. A revoked device's run is marked.
    /// One that a suspension bars is left empty, so its sender is told to retry. Off the main side of a split, where any
    /// key may have been revoked, so is each that does more than revoke, which takes the root key.
    pub(in crate::node) fn screen(&self, proposal: &mut Proposal) -> bool {
        let Screened { known, age_ms } = proposal.screened;
        let came_ms = now_ms().saturating_sub(age_ms);
        let is_apart = !self.is_on_main_side(came_ms);
        if !self.has_all(proposal.shard, came_ms) {
            return false;
        } else if known == self.known() && !is_apart {
            return true;
        }
        count!("runs_screened_again", proposal.runs.len());
        let catalog = self.catalog();
        for run in &mut proposal.runs {
            let Ok(open) = Run::open_admitted(run) else {
                continue;
            };
            let is_ordinary =
                (open.edits.iter()).any(|(_, it)| it.action.class() == Class::Ordinary);
            if is_ordinary && open.group.is_covered_by(&catalog.orders().suspended)
                || is_apart
                    && !(open.edits.iter())
                        .all(|(_, it)| matches!(it.action, Action::RevokeKey { .. }))
            {
                *run = Blob::default();
            } else if !open.is_revoked && self.revocations.has(&open.run.author, open.run.key) {
                *run = mark_revoked(run);
            }
        }
        true
    }
}
