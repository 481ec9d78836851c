//! The plan for a new cluster, and the placement that follows from it.

use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;
use serde::{Deserialize, Serialize};

use super::{NodeId, NodeInfo, Placement};

/// The usual number of data shards in a small cluster.
pub const DEFAULT_SHARDS: u16 = 64;
/// The most data shards that a cluster can have.
pub const MAX_SHARDS: u16 = 1024;

/// What a cluster is founded with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Every node.
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    /// How many nodes hold each shard: 1, 3 or 5.
    pub replicas: usize,
    /// How many data shards there are.
    pub shards: u16,
}

/// Why a cluster cannot be founded with a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The number of replicas is not one that is supported.
    #[error("a shard cannot have {0} replicas; choose 1, 3 or 5")]
    Replicas(usize),
    /// There are fewer nodes than replicas.
    #[error("{0} nodes cannot hold that many replicas; add nodes or choose fewer replicas")]
    Nodes(usize),
    /// The number of shards is out of range.
    #[error("a cluster cannot have {0} shards; choose 1 to {MAX_SHARDS}")]
    Shards(u16),
}

impl Plan {
    /// The usual number of shards for so many nodes. Ten times as many nodes could each lead one.
    pub fn usual_shards(nodes: usize) -> u16 {
        let shards = nodes.saturating_mul(10);
        shards.clamp(DEFAULT_SHARDS.into(), MAX_SHARDS.into()) as u16
    }

    /// The zones that hold a majority of some shard's replicas.
    pub fn vital_zones(&self) -> BTreeSet<&str> {
        let vital = |placement: Placement| {
            let zones = || placement.nodes.iter().map(|it| &self.nodes[it].zone[..]);
            zones().find(|zone| 2 * zones().filter(|it| it == zone).count() > self.replicas)
        };
        self.placements().into_values().filter_map(vital).collect()
    }

    /// Checks the plan's numbers.
    pub fn check(&self) -> Result<(), PlanError> {
        if !super::is_replicas(self.replicas) {
            Err(PlanError::Replicas(self.replicas))
        } else if self.nodes.len() < self.replicas {
            Err(PlanError::Nodes(self.nodes.len()))
        } else if !(1..=MAX_SHARDS).contains(&self.shards) {
            Err(PlanError::Shards(self.shards))
        } else {
            Ok(())
        }
    }

    /// Deals out the shards. Nodes lead in turn. Each further replica goes to the zone that has
    /// fewest of this shard's, and there to the node that holds fewest shards.
    pub(crate) fn placements(&self) -> BTreeMap<ShardId, Placement> {
        let ids: Vec<NodeId> = self.nodes.keys().copied().collect();
        let leads = |at| (at..usize::from(self.shards)).step_by(ids.len()).count();
        let mut held: Vec<_> = (0..ids.len()).map(leads).collect();
        let mut placements = BTreeMap::new();
        let shards = (0..self.shards).map(ShardId).chain([ShardId::CATALOG]);
        for (turn, shard) in shards.enumerate() {
            let mut nodes = vec![ids[turn % ids.len()]];
            while nodes.len() < self.replicas {
                let cost = |at: &usize| {
                    let zone = &self.nodes[&ids[*at]].zone;
                    let in_zone = nodes.iter().filter(|node| self.nodes[node].zone == *zone);
                    (in_zone.count(), held[*at])
                };
                // Ties go to a node that shifts each round, so that the shards of a dead leader
                // do not all pass to one successor.
                let first = turn + turn / ids.len();
                let free = (first..first + ids.len()).map(|at| at % ids.len());
                let free = free.filter(|at| !nodes.contains(&ids[*at]));
                let at = free
                    .min_by_key(cost)
                    .expect("a checked plan has enough nodes");
                held[at] += 1;
                nodes.push(ids[at]);
            }
            placements.insert(shard, Placement { version: 0, nodes });
        }
        placements
    }
}
