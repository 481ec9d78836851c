//! The catalog: which nodes there are, which hold each shard, and which shard holds each group.
//!
//! It is the state of one small shard, which every node follows. A node's copy may lag, but a
//! group never changes shard, so what a copy says about a group stays true, and writes to existing
//! groups go on while the catalog has no majority.

mod plan;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use hearth_core::GroupId;
use hearth_store::ShardId;
pub use plan::{DEFAULT_SHARDS, MAX_SHARDS, Plan, PlanError};
use serde::{Deserialize, Serialize};

/// A node's number. It comes from the node's credentials, and so outlives its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Where a node is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The address that other nodes dial.
    pub address: String,
    /// Nodes that may fail together share a zone.
    pub zone: String,
}

/// The nodes that should hold a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Counts the changes to this shard's placement.
    pub version: u64,
    /// The nodes. The first should lead.
    pub nodes: Vec<NodeId>,
}

/// A change to the catalog. Making one twice is the same as making it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Fills the empty catalog.
    Found(Plan),
    /// Gives a group the shard that has fewest, unless it has one.
    AddGroup(GroupId),
    /// Adds a node, which holds no shard yet, or changes where one is.
    SetNode(NodeId, NodeInfo),
    /// Moves a shard to as many known nodes as hold it now. The version must be the next.
    Place(ShardId, Placement),
    /// Stops the writes of a group that has lost entries, if the epoch is still this one.
    HaltGroup(GroupId, u64),
    /// Raises the epoch to this number, and lets halted groups go on.
    StartEpoch(u64),
}

/// One node's copy of the catalog. It is empty until the node has heard of the cluster's founding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    epoch: u64,
    nodes: BTreeMap<NodeId, NodeInfo>,
    placements: BTreeMap<ShardId, Placement>,
    groups: BTreeMap<GroupId, ShardId>,
    halted: BTreeSet<GroupId>,
    /// How many groups each data shard has.
    group_counts: Vec<u64>,
}

impl Catalog {
    /// Whether this copy holds the founding.
    pub fn is_founded(&self) -> bool {
        self.epoch > 0
    }

    /// 1 at founding. It rises when the operator goes on after a loss.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Every node.
    pub fn nodes(&self) -> &BTreeMap<NodeId, NodeInfo> {
        &self.nodes
    }

    /// Where each shard should be, the catalog's own included.
    pub fn placements(&self) -> &BTreeMap<ShardId, Placement> {
        &self.placements
    }

    /// Every group's shard.
    pub fn groups(&self) -> &BTreeMap<GroupId, ShardId> {
        &self.groups
    }

    /// The groups that have lost entries in this epoch, and take no writes.
    pub fn halted(&self) -> &BTreeSet<GroupId> {
        &self.halted
    }

    /// The shard that holds `group`.
    pub fn shard_of(&self, group: &GroupId) -> Option<ShardId> {
        self.groups.get(group).copied()
    }

    /// Whether making `change` would alter this catalog.
    pub fn lacks(&self, change: &Change) -> bool {
        match change {
            Change::Found(plan) => !self.is_founded() && plan.check().is_ok(),
            _ if !self.is_founded() => false,
            Change::AddGroup(group) => !self.groups.contains_key(group),
            Change::SetNode(node, info) => self.nodes.get(node) != Some(info),
            Change::Place(shard, new) => self.placements.get(shard).is_some_and(|old| {
                let is_named = |node: &&NodeId| new.nodes.contains(node);
                new.version == old.version + 1
                    && new.nodes.len() == old.nodes.len()
                    && new.nodes.len() == self.nodes.keys().filter(is_named).count()
            }),
            Change::HaltGroup(group, epoch) => *epoch == self.epoch && !self.halted.contains(group),
            Change::StartEpoch(epoch) => *epoch > self.epoch,
        }
    }

    /// Makes a change. One that is made already, or is not valid, does nothing.
    pub fn apply(&mut self, change: Change) {
        if !self.lacks(&change) {
            return;
        }
        match change {
            Change::Found(plan) => {
                self.epoch = 1;
                self.placements = plan.placements();
                self.group_counts = vec![0; plan.shards.into()];
                self.nodes = plan.nodes;
            }
            Change::AddGroup(group) => {
                let counts = self.group_counts.iter_mut().zip(0..);
                if let Some((count, shard)) = counts.min_by_key(|(count, _)| **count) {
                    *count += 1;
                    self.groups.insert(group, ShardId(shard));
                }
            }
            Change::SetNode(node, info) => drop(self.nodes.insert(node, info)),
            Change::Place(shard, placement) => drop(self.placements.insert(shard, placement)),
            Change::HaltGroup(group, _) => drop(self.halted.insert(group)),
            Change::StartEpoch(epoch) => (self.epoch, self.halted) = (epoch, BTreeSet::new()),
        }
    }
}
