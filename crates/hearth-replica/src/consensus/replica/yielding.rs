//! Giving way to a copy that differs from this one only by the groups that either has stopped.
//!
//! Neither is wrong, but their marks will never be the same again, so one must take the other's state. The
//! one that has all its groups is chosen, or else the leader's. The other keeps its own until the snapshot
//! is here, and goes on from that if the chosen one fails first.

use super::{Custody, Replica};
use crate::NodeId;
use crate::consensus::host::Host;
use crate::consensus::packet::{Ailment, Fitness};

impl Replica {
    /// Whether `peer` has a state, and leads or could. Only leaders are asked for snapshots.
    fn could_give_state(&self, host: &Host, peer: NodeId) -> bool {
        host.is_present(peer)
            && host.ailment(peer, self.shard) <= Some(Ailment::Flawed)
            && (self.leader() == Some(peer)
                || host.peers.fitness(peer, host.now_ms) > Fitness::Unfit)
    }

    /// Stops to await a snapshot if another copy is to be chosen, and says whether it did.
    pub(super) fn yield_if_due(&mut self, host: &mut Host) -> bool {
        let tally = &self.agreement.tally;
        let is_rival = |it: &NodeId| self.agreement.is_stuck && tally.has_parted_from(*it);
        let chosen = (tally.fuller_peers())
            .chain(self.leader().filter(is_rival))
            .find(|it| self.could_give_state(host, *it));
        let Some(peer) = chosen else { return false };
        tracing::warn!(
            shard = %self.shard, %peer,
            "since a group was stopped, this copy differs from another node's, and gives way to it"
        );
        self.on_damaged(host);
        self.agreement.yields_to = Some(peer);
        self.void_votes();
        true
    }

    /// Goes on from its own state, if the copy that it gave way to can no longer be had.
    pub(super) fn beat_yielding(&mut self, host: &Host) {
        if let Some(peer) = self.agreement.yields_to
            && self.lacks_state()
            && self.fetch.is_none()
            && !self.could_give_state(host, peer)
        {
            tracing::warn!(shard = %self.shard, %peer, "the copy that this one gave way to is gone; going on without it");
            (self.custody, self.agreement.yields_to) = (Custody::Whole, None);
            self.agreement.tally.forget_peer(peer);
            (self.agreement.tally.is_void, self.must_save) = (false, true);
        }
    }
}
