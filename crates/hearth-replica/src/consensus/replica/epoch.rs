//! Keeping the logs of different epochs apart, and a replica's part in a recovery.
//!
//! Raft takes it that whatever one replica has committed, every later leader has. A recovery breaks
//! that. So a replica takes a term of a later epoch only if it holds nothing, or if the recovery has
//! found its committed items in the log that goes on. Any other copy is set aside.

use hearth_store::ShardId;

use super::Replica;
use crate::catalog::Placement;
use crate::consensus::host::Host;
use crate::consensus::packet::Body;
use crate::consensus::recovery::{Extent, Holding};
use crate::consensus::term::{epoch_of, first_of};

impl Replica {
    /// The epoch in which this replica's log was last recovered.
    pub(in crate::consensus) fn epoch(&self) -> u64 {
        epoch_of(self.raft.term)
    }

    /// Whether this replica is in step with the catalog. The node signs what it serves under the
    /// catalog's epoch, so the log must be neither one that a recovery has ended, nor a later one.
    pub(super) fn is_in_epoch(&self, host: &Host) -> bool {
        self.fits_catalog(host, self.epoch())
    }

    fn fits_catalog(&self, host: &Host, epoch: u64) -> bool {
        let catalog = &host.catalog;
        self.shard == ShardId::CATALOG
            || (catalog.recovered_in(self.shard)..=catalog.epoch()).contains(&epoch)
    }

    /// Whether `body` may be acted on.
    pub(super) fn admits(&mut self, host: &Host, body: &Body) -> bool {
        let Some(epoch) = body.term().map(epoch_of) else {
            return true;
        };
        if epoch > self.epoch() && (self.log().last() > 0 || self.fetch.is_some()) {
            if matches!(body, Body::Notice(_)) {
                tracing::warn!(shard = %self.shard, "this copy is from before a recovery");
                self.broken = true;
            }
            return false;
        }
        epoch >= self.epoch() && self.fits_catalog(host, epoch)
    }

    /// Neither leads nor follows, while it is out of step with the catalog.
    pub(super) fn keep_to_epoch(&mut self, host: &mut Host) {
        if self.leader().is_some() && !self.is_in_epoch(host) {
            self.step_down();
            self.settle(host);
        }
    }

    fn extent(&self) -> Extent {
        Extent::of(self.log(), self.raft.raft_log.committed)
    }

    pub(in crate::consensus) fn holding(&self) -> Holding {
        Holding {
            id: self.id(),
            term: self.raft.term,
            extent: self.extent(),
            members: self.possible_members().cloned().collect(),
        }
    }

    /// Whether it has all that it had committed when its extent was `before`.
    pub(in crate::consensus) fn is_still(&self, before: &Extent) -> bool {
        self.fetch.is_none() && self.extent().holds(before)
    }

    /// Leaves the old majority for good. It joins `epoch` if the shard goes on from this copy, or
    /// from a `best` one that has all that this has committed.
    pub(in crate::consensus) fn enter_epoch(
        &mut self,
        host: &mut Host,
        epoch: u64,
        best: Option<&Extent>,
    ) {
        if self.fetch.is_none() && best.is_none_or(|best| best.holds(&self.extent())) {
            self.raft.become_follower(first_of(epoch), 0);
        }
        self.renew(host, true);
    }

    pub(in crate::consensus) fn has_items_of(&self, epoch: u64) -> bool {
        epoch_of(self.raft.raft_log.last_term()) >= epoch
    }

    /// Leads as the only voter, once its log is synced, and says whether it does.
    pub(in crate::consensus) fn lead_alone(
        &mut self,
        host: &mut Host,
        epoch: u64,
        placement: Placement,
    ) -> bool {
        let may_lead = self.epoch() == epoch && host.writer.is_synced(self.write_job);
        if may_lead {
            tracing::warn!(shard = %self.shard, epoch, "going on from this node's copy");
            self.vote(self.raft.term + 1, self.id());
            self.members.is_formed = false;
            self.impose(host, vec![self.id()], placement);
        }
        may_lead
    }
}
