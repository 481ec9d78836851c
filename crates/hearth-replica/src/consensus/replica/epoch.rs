//! Keeping the logs of different epochs apart, and a replica's part in a recovery.
//!
//! Raft takes it that whatever one replica has committed, every later leader has. A recovery breaks
//! that. So a replica takes a term of a later epoch only if it holds nothing, or if the recovery has
//! found its committed items in the log that goes on. Any other copy is set aside.

use bytes::Bytes;
use hearth_store::ShardId;

use super::{Custody, Replica};
use crate::catalog::Placement;
use crate::consensus::host::Host;
use crate::consensus::log::kind;
use crate::consensus::packet::Body;
use crate::consensus::recovery::{Extent, Holding, Source};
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

    /// Whether `body` may be acted on. An empty replica takes any later term.
    pub(super) fn admits(&mut self, host: &mut Host, body: &Body) -> bool {
        let Some(term) = body.term() else {
            return true;
        };
        if epoch_of(term) > self.epoch() {
            let is_empty =
                self.log().last() == 0 && self.fetch.is_none() && self.custody == Custody::Whole;
            if is_empty && self.fits_catalog(host, epoch_of(term)) {
                self.raft.become_follower(first_of(epoch_of(term)), 0);
                self.settle(host);
            } else if matches!(body, Body::Notice(_)) && !is_empty && self.holding().is_some() {
                tracing::warn!(shard = %self.shard, "this copy is from before a recovery");
                // The new log begins with old memberships, in which this identity may have a vote.
                self.renew(host, true);
                self.set_aside(host);
            }
        }
        epoch_of(term) == self.epoch() && self.is_in_epoch(host)
    }

    /// Has state with no log count as of the epoch that it was flushed in.
    pub(in crate::consensus) fn date_checkpoint(&mut self, host: &mut Host) {
        let term = host.flushed_terms.get(&self.shard).copied().unwrap_or(0);
        let epoch = epoch_of(term);
        self.checkpoint_term = (term != first_of(epoch)).then_some(term);
        if matches!(self.custody, Custody::Checkpoint(_)) && epoch > self.epoch() {
            self.raft.become_follower(first_of(epoch), 0);
            self.settle(host);
        }
    }

    /// Neither leads nor follows, while it is out of step with the catalog.
    pub(super) fn keep_to_epoch(&mut self, host: &mut Host) {
        if self.leader().is_some() && !self.is_in_epoch(host) {
            self.step_down();
            self.settle(host);
        }
    }

    /// What it has for a recovery, unless it is on its way out.
    pub(in crate::consensus) fn holding(&self) -> Option<Holding> {
        let extent = match self.custody {
            Custody::Checkpoint(index) => Extent::of_checkpoint(self.epoch(), index),
            Custody::Packing(_) | Custody::Clearing | Custody::Dismissed => return None,
            _ => Extent::of(self.log(), self.raft.raft_log.committed),
        };
        Some(Holding {
            id: self.id(),
            former: self.former.to_vec(),
            term: self.raft.term,
            extent,
            checkpoint_term: (self.checkpoint_term)
                .filter(|_| matches!(self.custody, Custody::Checkpoint(_))),
            members: self.possible_members().cloned().collect(),
            has_state: self.has_state(),
            is_flawed: self.is_flawed,
            is_contradicted: self.custody == Custody::Contradicted || self.may_be_forked,
            lacks_entries_of: Default::default(),
        })
    }

    /// The commands past the commit index, which are always in memory, and those in memory that
    /// wait behind results that are not agreed.
    pub(in crate::consensus) fn uncommitted(&self) -> Vec<Bytes> {
        let log = self.log();
        let is_command = |at: &u64| log.stub(*at).is_some_and(|it| it.kind == kind::COMMAND);
        let last_due = match self.agreement.is_stuck {
            true => self.feed.given_index,
            false => self.raft.raft_log.committed,
        };
        let indexes = (last_due + 1..=log.last()).filter(is_command);
        indexes.filter_map(|at| log.content(at).cloned()).collect()
    }

    fn has_state(&self) -> bool {
        !self.lacks_state() && self.feed.flushed_index >= self.log().base().task_index
    }

    /// Whether it has all that it had committed when its extent was `before`.
    pub(in crate::consensus) fn is_still(&self, before: &Extent) -> bool {
        self.fetch.is_none() && self.holding().is_some_and(|now| now.extent.holds(before))
    }

    /// Leaves the old majority for good. It joins `epoch` if the shard goes on from this copy, or
    /// from one that has all that this has committed.
    pub(in crate::consensus) fn enter_epoch(
        &mut self,
        host: &mut Host,
        epoch: u64,
        source: &Source,
    ) {
        let is_part = |it: Holding| source.includes(host.node, &it);
        let has_log = matches!(self.custody, Custody::Whole | Custody::Stateless);
        if source.node == host.node
            || has_log && self.fetch.is_none() && self.holding().is_some_and(is_part)
        {
            // A checkpoint is of its own epoch, until it has a log of the new one.
            if !matches!(self.custody, Custody::Checkpoint(_)) {
                self.raft.become_follower(first_of(epoch), 0);
            }
            if self.custody == Custody::Contradicted {
                self.custody = match self.has_state() {
                    true => Custody::Whole,
                    false => Custody::Stateless,
                };
            }
        }
        self.may_be_forked &= source.node != host.node;
        self.agreement.tally.forget();
        self.early.forget_votes();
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
        if let Custody::Checkpoint(index) = self.custody {
            Self::erase_items(host, self.shard);
            self.abandon_reads(host);
            let is_flawed = self.is_flawed;
            *self = Self::found_on(host, self.shard, placement, (epoch, index));
            self.is_flawed = is_flawed;
        } else if self.epoch() == epoch && host.writer.is_synced(self.write_job) {
            self.vote(self.raft.term + 1, self.id());
            self.members.is_formed = false;
            self.impose(host, vec![self.id()], placement);
        } else {
            return false;
        }
        tracing::warn!(shard = %self.shard, epoch, "going on from this node's copy");
        true
    }
}
