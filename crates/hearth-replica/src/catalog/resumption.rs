//! What a recovery changes in the catalog.
//!
//! The catalog and each shard go on from different disks, so either may have missed what the other
//! knows. A recovery first settles the nodes and placements. Then it asks the shards for their
//! groups, and no group is founded in between, or one could be given a second shard.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::GroupId;
use hearth_store::ShardId;
use serde::{Deserialize, Serialize};

use super::{Catalog, Duty, NodeId, NodeInfo, Placement};

/// The start of a new epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    pub(crate) epoch: u64,
    /// The shards whose logs go on from one copy. Every other copy of them is out of date.
    pub(crate) shards: BTreeSet<ShardId>,
    /// The placements that the catalog had missed, or that name a node which is gone.
    pub(crate) placements: BTreeMap<ShardId, Placement>,
    /// The nodes that are running, and whose joining the catalog had missed.
    pub(crate) joined: BTreeMap<NodeId, NodeInfo>,
    /// The nodes that are known to have been removed.
    pub(crate) removed: BTreeSet<NodeId>,
}

impl Catalog {
    /// The last epoch in which `shard` was recovered, or 0. A log of an earlier one is out of date.
    pub fn recovered_in(&self, shard: ShardId) -> u64 {
        self.recovered.get(&shard).copied().unwrap_or(0)
    }

    /// Whether the bodies that were cached for `shard` in `epoch` still count, since no recovery can have
    /// lost a retraction of theirs.
    pub fn keeps_bodies(&self, shard: ShardId, epoch: u64) -> bool {
        self.whole_since(shard) <= epoch
    }

    /// The epoch since whose start `shard` cannot have lost an entry.
    pub fn whole_since(&self, shard: ShardId) -> u64 {
        match &self.sparing {
            Some((since, emptied)) => *emptied.get(&shard).unwrap_or(since),
            None => self.epoch,
        }
    }

    /// Whether a recovery has yet to learn the shards' groups.
    pub fn is_regrouping(&self) -> bool {
        self.is_regrouping
    }

    /// Whether any group was given to `shard`.
    pub(crate) fn has_groups_in(&self, shard: ShardId) -> bool {
        (self.group_counts.get(usize::from(shard.0))).is_some_and(|count| *count > 0)
    }

    /// This catalog without its groups and orders, which can be large.
    pub(crate) fn outline(&self) -> Self {
        Self {
            epoch: self.epoch,
            policy: self.policy,
            nodes: self.nodes.clone(),
            duties: self.duties.clone(),
            placements: self.placements.clone(),
            halted: self.halted.clone(),
            group_counts: self.group_counts.clone(),
            recovered: self.recovered.clone(),
            folders: self.folders.clone(),
            ..Self::default()
        }
    }

    pub(super) fn resume(&mut self, resumption: Resumption) {
        let epoch = resumption.epoch;
        (self.epoch, self.halted, self.is_regrouping) = (epoch, BTreeSet::new(), true);
        self.stopped.clear();
        self.revision += 1;
        (self.recovered).extend(resumption.shards.iter().map(|shard| (*shard, epoch)));
        for (node, info) in resumption.joined {
            if *self.duties.entry(node).or_default() != Duty::Removed {
                self.nodes.entry(node).or_insert(info);
            }
        }
        for node in resumption.removed {
            self.duties.insert(node, Duty::Removed);
            self.nodes.remove(&node);
        }
        // This empties every cache, so there is nothing left to lend.
        self.sparing = None;
        self.lenders.clear();
        for (shard, mut new) in resumption.placements {
            if let Some(old) = self.placements.get_mut(&shard).filter(|old| **old != new) {
                new.version = new.version.max(old.version + 1);
                *old = new;
            }
        }
    }

    pub(super) fn resume_sparing(&mut self, resumption: Resumption, damaged: &BTreeSet<ShardId>) {
        let (since, mut emptied) = self.sparing.take().unwrap_or((self.epoch, BTreeMap::new()));
        emptied.extend(damaged.iter().map(|shard| (*shard, resumption.epoch)));
        let mut lenders = self.lenders.clone();
        lenders.retain(|shard, _| !damaged.contains(shard));
        self.resume(resumption);
        for (shard, nodes) in &mut lenders {
            nodes.retain(|it| self.nodes.contains_key(it) && !self.holders(*shard).contains(it));
        }
        lenders.retain(|_, nodes| !nodes.is_empty());
        (self.sparing, self.lenders) = (Some((since, emptied)), lenders);
    }

    /// Whether `group` is not listed, and could be in `shard`.
    pub(super) fn lacks_group(&self, shard: ShardId, group: &GroupId) -> bool {
        usize::from(shard.0) < self.group_counts.len()
            && !self.groups.contains_key(group)
            && !group.is_channel()
    }

    #[expect(clippy::indexing_slicing, reason = "the shard was checked first")]
    pub(super) fn list_groups(&mut self, shard: ShardId, groups: Vec<GroupId>) {
        for group in groups {
            if self.lacks_group(shard, &group) {
                self.groups.insert(group, shard);
                self.group_counts[usize::from(shard.0)] += 1;
            }
        }
    }
}
