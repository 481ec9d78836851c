//! Looking at a cluster, without changing it.

use std::hash::Hasher;

use hearth_replica::consensus::Consensus;
use hearth_replica::{NodeId, ShardId};

use super::process::Process;
use super::{Cluster, Machine, Settings};
use crate::Summary;

impl<M: Machine> Cluster<M> {
    /// A running node's consensus, to look at.
    pub fn view(&self, id: NodeId) -> Option<&Consensus> {
        Some(&self.nodes[&id].process.as_ref()?.consensus)
    }

    /// A running node's machine, to look at.
    pub fn machine_of(&self, id: NodeId) -> Option<&M> {
        Some(&self.nodes[&id].process.as_ref()?.machine)
    }

    /// The last index that a node's machine has had of a shard.
    pub fn applied(&self, id: NodeId, shard: ShardId) -> u64 {
        self.oracle.cursor(id, shard)
    }

    /// Whether every node is running and ready, and all agree on the catalog.
    pub fn is_ready(&mut self) -> bool {
        let first = self.view(NodeId(1)).map(Consensus::catalog);
        let is_ready = |view: &Consensus| view.is_ready() && Some(view.catalog()) == first;
        self.nodes
            .keys()
            .all(|id| self.view(*id).is_some_and(is_ready))
    }

    /// Whether it is ready, nothing is unanswered, and each shard is on just the nodes that should
    /// have it, which have applied everything that any node ever did.
    pub fn has_converged(&mut self) -> bool {
        let has_all = |this: &Self, id: NodeId, view: &Consensus| {
            let held = view.status();
            this.shards().all(|shard| {
                match view.catalog().placements()[&shard].nodes.contains(&id) {
                    true => this.applied(id, shard) == this.oracle.head(shard),
                    false => !held.contains_key(&shard) && this.applied(id, shard) == 0,
                }
            })
        };
        self.is_ready()
            && !self.oracle.has_open_requests()
            && self
                .nodes
                .keys()
                .all(|id| self.view(*id).is_some_and(|v| has_all(self, *id, v)))
    }

    /// The time since the start.
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// The cluster's shape when it was founded.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Every data shard.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<M> {
        (0..self.settings.shards).map(ShardId)
    }

    /// Every node.
    pub fn ids(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().collect()
    }

    /// The nodes that have a process, frozen or not.
    pub fn running(&self) -> Vec<NodeId> {
        self.nodes
            .keys()
            .copied()
            .filter(|id| self.is_running(*id))
            .collect()
    }

    pub(super) fn is_running(&self, id: NodeId) -> bool {
        self.nodes[&id].process.is_some()
    }

    /// Whether a node is running and not frozen.
    pub fn is_awake(&self, id: NodeId) -> bool {
        self.is_running(id) && self.now_ms >= self.nodes[&id].paused_until_ms
    }

    /// How often a node has been started.
    pub fn life(&self, id: NodeId) -> u64 {
        self.nodes[&id].life
    }

    /// The time on a node's own clock.
    pub fn clock_ms(&self, id: NodeId) -> u64 {
        self.now_ms + self.nodes[&id].clock_ahead_ms
    }

    /// Whether `from` could ask `to` something now, and get an answer.
    pub fn reaches(&self, from: NodeId, to: NodeId) -> bool {
        let cuts = &self.network.cuts;
        from == to
            || self.is_awake(to) && !cuts.contains(&(from, to)) && !cuts.contains(&(to, from))
    }

    /// What has happened so far, in figures.
    pub fn summary(&self) -> Summary {
        Summary {
            digest: self.digest.finish(),
            simulated_ms: self.now_ms,
            packets: self.packets,
            jobs: self.jobs,
            commands: self.oracle.commands(),
            snapshots: self.oracle.snapshots,
            rewinds: self.oracle.rewinds,
        }
    }

    /// The state of every replica, for a failure's message.
    pub(super) fn describe(&self) -> String {
        let mut text = String::new();
        for (id, node) in &self.nodes {
            let Some(Process { consensus, .. }) = &node.process else {
                continue;
            };
            for (shard, status) in consensus.status() {
                let (route, applied) = (consensus.route(shard), self.oracle.cursor(*id, shard));
                text += &format!(
                    "node {id}, shard {shard}: applied {applied}, {route:?}, {status:?}\n"
                );
            }
        }
        text
    }
}
