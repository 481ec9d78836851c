//! The one check before a replica's log or state leaves its place.
//!
//! No node can tell by itself that its copy is not the last or the best. So a fault never removes
//! anything. It changes the replica's [`Custody`], and only a leader's notice can then end the copy:
//!
//! - It is *erased* only when a leader of its epoch says that a sound majority has all that it had
//!   committed, and it is no longer wanted here or the snapshot that it needs fits only without it.
//! - One that cannot be continued is *set aside* whole, under a sound leader that has as much, or
//!   under any leader of a later epoch.
//! - State that is missing or damaged is replaced only by a whole snapshot. The log beside it has
//!   forgotten nothing, so the replica goes on voting and acknowledging meanwhile.
//! - A committed log that is contradicted within an epoch is kept, and the shard halts on every node.
//!   Where Raft compares no items, the leader is [asked](super::lineage) whether it is.

use std::ops::RangeInclusive;

use hearth_store::wal::{self, Items, Unreadable};

use super::lineage::Kinship;
use super::{Replica, Saved};
use crate::NodeId;
use crate::consensus::host::Host;
use crate::consensus::log::Log;
use crate::consensus::members::ReplicaId;
use crate::consensus::packet::{Ailment, Notice, Standing};
use crate::consensus::term::{epoch_of, first_of};
use crate::consensus::writer::encode;
use crate::consensus::{Event, Failure, Task};

/// How a replica's log and the machine's state stand to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Custody {
    /// They fit.
    Whole,
    /// The log is intact, and the state is missing, damaged or behind it.
    Stateless,
    /// The state was flushed at this index, which the log does not reach, or has another item at.
    Checkpoint(u64),
    /// A leader's log differs from what is committed here.
    Contradicted,
    /// The log's items are being read from this index on, to be set aside with the state.
    Packing(u64),
    /// The machine is setting both aside.
    Clearing,
    /// The replica is to be removed, and its state erased.
    Dismissed,
}

/// How much more space the disk would have, once the state was erased and its snapshot whole.
#[derive(Clone, Copy)]
pub(super) enum Spare {
    Unknown,
    Asked,
    Bytes(u64),
}

impl Replica {
    /// A replica with a new identity and no log, which keeps the state that was flushed at `index`.
    pub(in crate::consensus) fn keeping(
        host: &mut Host,
        shard: crate::ShardId,
        index: u64,
    ) -> Self {
        let mut replica = Self::blank(host, shard);
        replica.custody = Custody::Checkpoint(index);
        replica.date_checkpoint(host);
        replica
    }

    /// Notes that the disk is old. If it could lead alone, as it did before the cluster grew, it may
    /// have done so in this run or an earlier one, and in the terms that the real log did. Raft could
    /// then not tell their items apart. Call it before [`Replica::renew`], which saves this.
    pub(in crate::consensus) fn suspect_fork(&mut self, host: &Host) {
        self.may_be_forked |= self.members.rests_on(host.node);
    }

    /// Checks that the log has the very checkpoint that the state was flushed at. A log that was away
    /// while the state went on may have another item there, which was never committed.
    pub(in crate::consensus) fn check_origin(&mut self, host: &mut Host) {
        let (index, log) = (self.feed.flushed_index, self.log());
        let term = host.flushed_terms.get(&self.shard).copied().unwrap_or(0);
        let is_known = term != first_of(epoch_of(term)) && index > log.base().index;
        if self.custody == Custody::Whole && is_known && log.term_at(index) != Some(term) {
            tracing::error!(shard = %self.shard, "the state is from another log; keeping both until a leader has as much");
            self.custody = Custody::Checkpoint(index);
            self.renew(host, true);
        }
    }

    /// Whether the log's newest membership rests on this node.
    pub(in crate::consensus) fn is_alone(&self, host: &Host) -> bool {
        let newest = self.log().memberships().next_back();
        newest.is_some_and(|(_, members)| members.rests_on(host.node))
    }

    /// Whether there is nobody to rebuild from. An old disk cannot tell.
    pub(super) fn is_only_copy(&self, host: &Host) -> bool {
        self.members.rests_on(host.node) && !self.may_be_forked
    }

    /// Fails if the log and the state that were found do not fit, and there is nobody to rebuild from.
    pub(in crate::consensus) fn check_start(&self, host: &Host) -> Result<(), Failure> {
        let is_broken = matches!(self.custody, Custody::Stateless | Custody::Checkpoint(_));
        match is_broken && self.is_alone(host) && !self.may_be_forked {
            true => Err(Failure::OnlyCopy(self.shard)),
            false => Ok(()),
        }
    }

    /// Whether the log is intact, and the state is missing or damaged.
    pub(in crate::consensus) fn lacks_state(&self) -> bool {
        self.custody == Custody::Stateless
    }

    pub(in crate::consensus) fn is_dismissed(&self) -> bool {
        self.custody == Custody::Dismissed
    }

    /// Whether this replica follows, votes and leads.
    pub(super) fn takes_part(&self, host: &Host) -> bool {
        matches!(self.custody, Custody::Whole | Custody::Stateless)
            && !self.is_halted(host)
            && self.is_in_epoch(host)
    }

    /// Whether a committed log of this epoch was contradicted, here or on a peer.
    pub(in crate::consensus) fn is_halted(&self, host: &Host) -> bool {
        let halts = |peer: &NodeId| {
            matches!(host.ailment(*peer, self.shard), Some(Ailment::Contradicted { term })
                if epoch_of(term) >= epoch_of(self.raft.term))
        };
        self.custody == Custody::Contradicted || host.peers.ailing.iter().any(halts)
    }

    /// What peers must know of this copy.
    pub(in crate::consensus) fn ailment(&self) -> Option<Ailment> {
        match self.custody {
            Custody::Whole if self.feed.is_stalled => Some(Ailment::Stalled),
            Custody::Whole => self.is_flawed.then_some(Ailment::Flawed),
            Custody::Contradicted => Some(Ailment::Contradicted {
                term: self.raft.term,
            }),
            _ => Some(Ailment::Stateless),
        }
    }

    /// Whether this leader hears from a member, and knows of nothing wrong with its copy.
    pub(super) fn is_sound(&self, host: &Host, id: ReplicaId) -> bool {
        let ailment = match id == self.id() {
            true => self.ailment(),
            false => host.ailment(id.node(), self.shard),
        };
        ailment.is_none() && host.is_present(id.node()) && !self.is_given_up(id)
    }

    /// The highest committed index that a majority holds, in copies with no known damage.
    pub(super) fn soundly_held_index(&self, host: &Host) -> u64 {
        let held = |id| match self.is_sound(host, id) {
            true => self.matched(id),
            false => 0,
        };
        let is_held = |index: &u64| self.members.has_majority(|id| held(id) >= *index);
        let highest = self.members.all_voters().map(held).filter(is_held).max();
        highest.unwrap_or(0).min(self.raft.raft_log.committed)
    }

    /// Decides what a leader's notice means for this copy, and says whether to follow that leader.
    /// One of a later epoch gets here only if the copy is [empty](Replica::admits).
    pub(super) fn judge_copy(&mut self, host: &mut Host, notice: &Notice) -> bool {
        if notice.term < self.raft.term {
            return self.takes_part(host);
        }
        let committed = self.raft.raft_log.committed;
        match self.custody {
            Custody::Whole | Custody::Stateless if self.may_be_forked => {
                if host.ailment(notice.leader.node(), self.shard).is_none() {
                    self.set_aside(host);
                }
                return false;
            }
            Custody::Checkpoint(index) => {
                let is_sound = host.ailment(notice.leader.node(), self.shard).is_none();
                if is_sound && notice.last >= index {
                    self.set_aside(host);
                }
            }
            // A leader has all that was committed before its term.
            Custody::Whole | Custody::Stateless
                if notice.term > self.raft.term && notice.last < committed =>
            {
                self.on_contradicted(host)
            }
            Custody::Whole | Custody::Stateless => {
                // A notice that is older than the log may be from before the replica was added.
                let last = (self.raft.raft_log.last_term(), self.log().last());
                if matches!(notice.standing, Standing::Stranger { held }
                    if held >= committed.max(1) && (notice.term, held) >= last)
                    // Every node follows the catalog, even before its leader knows of the node.
                    && self.shard != crate::ShardId::CATALOG
                {
                    self.leave(host, notice);
                }
            }
            _ => {}
        }
        self.takes_part(host)
    }

    /// Ends a copy that is no longer wanted here. It is erased only if the leader's log is known to
    /// go on from it.
    fn leave(&mut self, host: &mut Host, notice: &Notice) {
        match self.kinship(host, notice.leader.node(), notice.term) {
            Some(Kinship::Proven) => self.custody = Custody::Dismissed,
            Some(Kinship::Unknown) => {
                self.renew(host, true);
                self.set_aside(host);
            }
            None => {}
        }
    }

    pub(super) fn on_contradicted(&mut self, host: &mut Host) {
        tracing::error!(
            shard = %self.shard,
            "the leader's log contradicts what this node had committed, so saved edits were lost; \
             this copy is kept, and the shard stops until `hearth cluster recover`"
        );
        self.stand_by(host, Custody::Contradicted);
        self.save(host);
    }

    /// Gives up the lead, and the leader, of a shard that has halted.
    pub(super) fn watch_halt(&mut self, host: &Host) {
        if self.leader().is_some() && self.is_halted(host) {
            tracing::error!(
                shard = %self.shard,
                "a node has committed edits that the leader lacks; \
                 the shard stops until `hearth cluster recover`"
            );
            self.step_down();
        }
    }

    /// Acts on the machine's word that it cannot go on with its state. A node cannot go on without the
    /// only copy of the catalog, but its other shards can without that of another.
    pub(super) fn on_damaged(&mut self, host: &mut Host) {
        self.agreement.yields_to = None;
        if self.shard == crate::ShardId::CATALOG && self.is_only_copy(host) {
            let failure = Failure::OnlyCopy(self.shard);
            host.output.events.push(Event::Failed(failure));
        } else if self.custody == Custody::Whole && self.is_only_copy(host) {
            // With no leader the shard gets no new groups, and can be given up.
            self.stand_by(host, Custody::Stateless);
        } else if self.custody == Custody::Whole {
            self.stop_serving(host, Custody::Stateless);
        }
    }

    /// Acts on an item that the write-ahead log has lost. Once the machine has had it, a checkpoint
    /// will stand for it, and a follower that lacks it gets a snapshot. If the machine has yet to
    /// have it, this replica needs such a snapshot itself.
    pub(in crate::consensus) fn on_unreadable(&mut self, host: &mut Host, item: Unreadable) {
        if item.index > self.unreadable_index {
            tracing::error!(shard = %self.shard, "the write-ahead log is damaged ({}); a checkpoint will stand for that part", item.what);
            self.unreadable_index = item.index;
        }
        let is_needed =
            item.index > self.feed.given_index && item.index < self.log().first_cached();
        match self.custody {
            Custody::Whole if is_needed && self.is_only_copy(host) => {
                let failure = Failure::Log(wal::Error::Damaged(item.what));
                host.output.events.push(Event::Failed(failure));
            }
            Custody::Whole if is_needed => self.stop_serving(host, Custody::Stateless),
            Custody::Packing(first_index) if first_index <= item.index => {
                self.custody = Custody::Packing(item.index + 1);
                self.load(host, item.index + 1, usize::MAX);
            }
            _ => {}
        }
    }

    /// The flushed indexes of the states that this log can go on from.
    pub(super) fn continuable(&self) -> RangeInclusive<u64> {
        let past_damage = self.log().position(self.unreadable_index);
        past_damage.as_ref().unwrap_or(self.log().base()).task_index..=self.effective_index()
    }

    pub(super) fn drop_unreadable(&mut self, host: &mut Host) {
        if self.unreadable_index > self.log().base().index {
            self.compact(host, self.unreadable_index);
        }
    }

    /// Asks what would come of erasing a state that a sound majority has left behind, if its
    /// snapshot does not fit beside it. The catalog is kept, since without it the node could not pass
    /// on requests for any group.
    pub(super) fn make_room(&mut self, host: &mut Host) {
        if self.shard == crate::ShardId::CATALOG
            || self.ailment().is_some()
            || !host.is_disk_full()
            || self.feed.flushed_index == 0
        {
            return;
        }
        match std::mem::replace(&mut self.spare, Spare::Asked) {
            Spare::Unknown => host.output.tasks.push((self.shard, Task::Weigh)),
            Spare::Asked => {}
            Spare::Bytes(gain_bytes) => {
                self.spare = Spare::Unknown;
                if host.would_have_room(gain_bytes) {
                    tracing::warn!(shard = %self.shard, "erasing an old state to make room for its snapshot");
                    self.stop_serving(host, Custody::Stateless);
                    host.output.tasks.push((self.shard, Task::MakeRoom));
                }
            }
        }
    }

    pub(super) fn stop_serving(&mut self, host: &mut Host, custody: Custody) {
        (self.custody, self.caught_up) = (custody, false);
        self.abandon_proposals(host, 0);
        self.abandon_reads(host);
        self.end_exports(host, |_| true);
        self.feed.on_applied(host, u64::MAX);
    }

    fn stand_by(&mut self, host: &mut Host, custody: Custody) {
        self.step_down();
        self.raft.msgs.clear();
        self.fetch = None;
        self.stop_serving(host, custody);
        self.settle(host);
    }

    /// Has the state and the items after it kept for the operator, and then starts again with an
    /// empty log. The identity and its vote stay, so all that it acknowledged must be of an earlier
    /// epoch.
    pub(in crate::consensus) fn set_aside(&mut self, host: &mut Host) {
        if !matches!(self.custody, Custody::Packing(_) | Custody::Clearing) {
            let first_index = self.feed.flushed_index.max(self.log().base().index) + 1;
            self.stand_by(host, Custody::Packing(first_index));
            self.load(host, first_index, usize::MAX);
        }
    }

    /// Passes on the items that [`Replica::set_aside`] asked for, if these are they.
    pub(super) fn pack(&mut self, host: &mut Host, items: &Items) {
        let end = items.first_index + items.items.len() as u64;
        if self.custody == Custody::Packing(items.first_index) && end > self.log().last() {
            self.custody = Custody::Clearing;
            let log = match items.items.is_empty() {
                true => bytes::Bytes::new(),
                false => encode(&(items.first_index, &items.items)),
            };
            host.output.tasks.push((self.shard, Task::SetAside { log }));
        }
    }

    /// Empties the log, now that the machine has set the copy aside.
    pub(super) fn on_cleared(&mut self, host: &mut Host) {
        if self.custody == Custody::Clearing {
            let mut saved = Saved::blank(self.id());
            (saved.term, saved.vote) = (self.raft.term, self.raft.vote);
            Self::erase_items(host, self.shard);
            // The catalog takes reads in any custody, and their askers wait for an answer.
            self.abandon_reads(host);
            *self = Self::new(host, self.shard, &saved, Log::default(), 0);
            self.save(host);
            self.vote_job = self.write_job;
        }
    }
}
