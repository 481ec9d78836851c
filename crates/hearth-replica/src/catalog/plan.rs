//! The plan for a new cluster, and the placement that follows from it.

use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;
use serde::{Deserialize, Serialize};

use super::{NodeId, NodeInfo, Placement};

/// The usual number of data shards in a small cluster.
pub const DEFAULT_SHARDS: u16 = 64;
/// The most data shards that a cluster can have.
pub const MAX_SHARDS: u16 = 1024;
/// The most nodes that one node should share shards with.
pub const NEIGHBOURS: usize = 10;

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

/// The zones without which one of these shards has no majority.
pub(super) fn vital_zones<'a, 'b>(
    nodes: &'a BTreeMap<NodeId, NodeInfo>,
    placements: impl Iterator<Item = &'b Placement>,
) -> BTreeSet<&'a str> {
    let vital = |placement: &Placement| {
        let zones = || (placement.nodes.iter()).filter_map(|it| Some(nodes.get(it)?.zone.as_str()));
        zones().find(|zone| 2 * zones().filter(|it| it == zone).count() > placement.nodes.len())
    };
    placements.filter_map(vital).collect()
}

impl Plan {
    /// The usual number of shards for so many nodes. Ten times as many nodes could each lead one.
    pub fn usual_shards(nodes: usize) -> u16 {
        let shards = nodes.saturating_mul(10);
        shards.clamp(DEFAULT_SHARDS.into(), MAX_SHARDS.into()) as u16
    }

    /// The zones that hold a majority of some shard's replicas.
    pub fn vital_zones(&self) -> BTreeSet<&str> {
        vital_zones(&self.nodes, self.placements().values())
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

    /// Into how many cells the nodes are divided. Each shard begins within one, so a node has few
    /// neighbours. They are as small as they can be with the replicas still spread over the zones.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub fn cells(&self) -> usize {
        if self.nodes.len() <= NEIGHBOURS + 1 {
            return 1;
        }
        let crowding = |cells| -> usize {
            let zone = |node: NodeId| &self.nodes[&node].zone;
            let pairs = |nodes: &[NodeId]| -> usize {
                let beside = |a| nodes.iter().filter(|b| zone(**b) == zone(a)).count();
                nodes.iter().copied().map(beside).sum()
            };
            self.deal(cells).values().map(|it| pairs(&it.nodes)).sum()
        };
        let (least, mut counts) = (crowding(1), 2..=self.nodes.len() / self.replicas);
        counts.rfind(|cells| crowding(*cells) <= least).unwrap_or(1)
    }

    pub(crate) fn placements(&self) -> BTreeMap<ShardId, Placement> {
        self.deal(self.cells())
    }

    /// Deals out the shards. Nodes lead in turn. Each further replica goes, within its leader's cell,
    /// to the zone that has fewest of this shard's, and there to the node that holds fewest shards.
    /// Logs are replayed through this, so what it gives must never change.
    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        reason = "the places come from the same list, and a cell has enough nodes"
    )]
    pub(super) fn deal(&self, cells: usize) -> BTreeMap<ShardId, Placement> {
        let ids: Vec<NodeId> = self.nodes.keys().copied().collect();
        let zones = Vec::from_iter(self.nodes.values().map(|it| &it.zone));
        let mut by_zone = Vec::from_iter(0..ids.len());
        by_zone.sort_by_key(|at| zones[*at]);
        let mut cell_of = vec![0; ids.len()];
        (by_zone.into_iter().zip(0..)).for_each(|(at, rank)| cell_of[at] = rank % cells);

        let leads = |at| (at..usize::from(self.shards)).step_by(ids.len()).count();
        let mut held: Vec<_> = (0..ids.len()).map(leads).collect();
        let mut placements = BTreeMap::new();
        let shards = (0..self.shards).map(ShardId).chain([ShardId::CATALOG]);
        for (turn, shard) in shards.enumerate() {
            let leader = turn % ids.len();
            let mut cell = Vec::from_iter(0..ids.len());
            cell.retain(|at| cell_of[*at] == cell_of[leader]);
            // Ties go to a node that shifts each round, so that the shards of a dead leader
            // do not all pass to one successor.
            let first = (cell.partition_point(|at| *at < leader) + turn / ids.len()) % cell.len();
            cell.rotate_left(first);
            let mut chosen = vec![leader];
            while chosen.len() < self.replicas {
                let cost = |at: &usize| {
                    let in_zone = chosen.iter().filter(|other| zones[**other] == zones[*at]);
                    (in_zone.count(), held[*at])
                };
                let free = cell.iter().copied().filter(|at| !chosen.contains(at));
                let at = free.min_by_key(cost).expect("a cell has enough nodes");
                held[at] += 1;
                chosen.push(at);
            }
            let nodes = chosen.into_iter().map(|at| ids[at]).collect();
            placements.insert(shard, Placement { version: 0, nodes });
        }
        placements
    }
}
