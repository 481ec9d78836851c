//! Choosing what each shard goes on from, and where it is to live.

use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;
use serde::{Deserialize, Serialize};

use super::{Extent, Holding, Inventory};
use crate::NodeId;
use crate::catalog::{Catalog, Duty, NodeInfo, Placement, Resumption};
use crate::consensus::members::{Members, ReplicaId};
use crate::consensus::term::epoch_of;

/// The plan for one recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    pub(super) resumption: Resumption,
    /// The copy that each shard with no majority goes on from.
    pub(super) sources: BTreeMap<ShardId, Source>,
    /// The shards that have groups, and of which no node has a copy.
    pub lost: BTreeSet<ShardId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Source {
    pub(super) node: NodeId,
    pub(super) extent: Extent,
    pub(super) placement: Placement,
}

/// Why no recovery can be planned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// These nodes are away, and may hold more than those that are running.
    Away(BTreeSet<NodeId>),
    /// Too few nodes are running to make a majority of some shard.
    TooFew,
    /// The nodes' data folders are not all of one cluster.
    Mixed,
    /// No node has a copy of the catalog.
    NoCatalog,
}

/// The inventories of the running nodes.
struct Stock<'a>(BTreeMap<NodeId, &'a Inventory>);

impl Recovery {
    /// Plans `epoch` from the inventory of every running node. `removed` nodes count as empty, and
    /// so do those that the operator goes on `without`.
    pub fn plan(
        epoch: u32,
        inventories: &BTreeMap<NodeId, Inventory>,
        removed: &BTreeSet<NodeId>,
        without: &BTreeSet<NodeId>,
    ) -> Result<Self, Obstacle> {
        let catalogs = inventories.values().map(|it| &it.catalog);
        let listed = catalogs.flat_map(|catalog| catalog.with_duty(Duty::Removed));
        let removed = BTreeSet::from_iter(listed.chain(removed.iter().copied()));
        let running = inventories.iter().filter(|it| !removed.contains(it.0));
        let stock = Stock(running.map(|(node, it)| (*node, it)).collect());
        if BTreeSet::from_iter(stock.0.values().filter_map(|it| it.cluster)).len() > 1 {
            return Err(Obstacle::Mixed);
        }
        let mut away = BTreeSet::from_iter(stock.0.values().flat_map(|it| it.nodes()));
        away.retain(|it| {
            !(stock.0.contains_key(it) || removed.contains(it) || without.contains(it))
        });
        let plan = stock.plan(epoch.into(), removed);
        // Shards move, so any node may have the newest copy of one that has lost its majority.
        let is_whole = |plan: &Self| plan.sources.is_empty() && plan.lost.is_empty();
        match away.is_empty() || plan.as_ref().is_ok_and(is_whole) {
            true => plan,
            false => Err(Obstacle::Away(away)),
        }
    }

    /// The epoch that it begins.
    pub fn epoch(&self) -> u64 {
        self.resumption.epoch
    }

    /// The shards that go on from one copy, each with the node that has it.
    pub fn sources(&self) -> BTreeMap<ShardId, NodeId> {
        let sources = self.sources.iter();
        sources.map(|(shard, it)| (*shard, it.node)).collect()
    }

    /// The nodes that are known to have been removed.
    pub fn removed(&self) -> &BTreeSet<NodeId> {
        &self.resumption.removed
    }
}

impl Stock<'_> {
    fn plan(&self, epoch: u64, removed: BTreeSet<NodeId>) -> Result<Recovery, Obstacle> {
        let (keeper, _) = self.best(ShardId::CATALOG).ok_or(Obstacle::NoCatalog)?;
        let catalog = &self.0[&keeper].catalog;
        if !catalog.is_founded() {
            return Err(Obstacle::NoCatalog);
        }
        let unlisted = self.0.keys().filter(|node| catalog.duty(**node).is_none());
        let mut resumption = Resumption {
            epoch,
            joined: unlisted.map(|node| (*node, self.info(*node))).collect(),
            removed,
            ..Resumption::default()
        };
        let (mut sources, mut lost) = (BTreeMap::new(), BTreeSet::new());
        for (&shard, listed) in catalog.placements() {
            let best = self.best(shard);
            let is_sound = best.is_some_and(|(_, copy)| self.is_sound(shard, copy, catalog));
            let own = best.and_then(|(_, copy)| Some(&copy.members.last()?.placement));
            let own = own.filter(|own| own.version >= listed.version && !own.nodes.is_empty());
            let is_member = |node: &NodeId| {
                catalog.nodes().contains_key(node) && !resumption.removed.contains(node)
            };
            let may_stay = |node: &NodeId| self.0.contains_key(node) || is_sound && is_member(node);
            let placement = self.place(own.unwrap_or(listed), catalog, may_stay, is_member);
            if best.is_none() && catalog.has_groups_in(shard) {
                lost.insert(shard);
                // Its disks may come back, to the nodes that they were on.
                if listed.nodes.iter().all(is_member) {
                    continue;
                }
            } else if !is_sound {
                let running = || placement.nodes.iter().filter(|it| self.0.contains_key(it));
                let first = running().next();
                let first = first.filter(|_| running().count() * 2 > placement.nodes.len());
                let empty = (*first.ok_or(Obstacle::TooFew)?, Extent::empty());
                let (node, extent) = best.map_or(empty, |(node, it)| (node, it.extent.clone()));
                let placement = placement.clone();
                let source = Source {
                    node,
                    extent,
                    placement,
                };
                sources.insert(shard, source);
            }
            if placement != *listed {
                resumption.placements.insert(shard, placement);
            }
        }
        resumption.shards = sources.keys().copied().collect();
        Ok(Recovery {
            resumption,
            sources,
            lost,
        })
    }

    fn copies(&self, shard: ShardId) -> impl Iterator<Item = (NodeId, &Holding)> {
        let all = self.0.iter();
        all.filter_map(move |(node, it)| Some((*node, it.copies.get(&shard)?)))
    }

    /// The most advanced of the copies that hold all that any has committed. What it has beyond
    /// that may have been acknowledged too, by a leader that is gone.
    fn best(&self, shard: ShardId) -> Option<(NodeId, &Holding)> {
        let copies = || self.copies(shard).filter(|(_, it)| !it.extent.is_empty());
        let (_, surest) =
            copies().max_by_key(|(_, it)| (it.extent.committed(), it.extent.end()))?;
        let whole = copies().filter(|(_, it)| it.extent.holds(&surest.extent));
        whole.max_by_key(|(_, it)| (it.extent.end(), it.extent.committed()))
    }

    /// Whether the voters that the best copy names still have a majority. Nothing can have been
    /// committed without one of those, so the shard has lost nothing.
    fn is_sound(&self, shard: ShardId, best: &Holding, catalog: &Catalog) -> bool {
        let epochs = self.copies(shard).map(|(_, it)| epoch_of(it.term));
        let epoch = epochs.fold(catalog.recovered_in(shard), u64::max);
        let is_live = |id: ReplicaId| {
            (self.copies(shard)).any(|(_, it)| it.id == id && epoch_of(it.term) == epoch)
        };
        let has_majority = |members: &Members| members.has_majority(is_live);
        best.members.last().is_some_and(|it| it.is_formed) && best.members.iter().all(has_majority)
    }

    /// `old`, with running nodes in the place of those that may not stay. If there are too few of
    /// those, a member that is away keeps its place.
    fn place(
        &self,
        old: &Placement,
        catalog: &Catalog,
        may_stay: impl Fn(&NodeId) -> bool,
        is_member: impl Fn(&NodeId) -> bool,
    ) -> Placement {
        let (mut nodes, gone): (Vec<_>, Vec<_>) = old.nodes.iter().copied().partition(&may_stay);
        if gone.is_empty() {
            return old.clone();
        }
        let mut spare = Vec::from_iter(self.0.keys().copied());
        spare.sort_by_key(|node| catalog.duty(*node).unwrap_or_default() != Duty::Serving);
        let members = gone.into_iter().chain(catalog.nodes().keys().copied());
        for node in spare.into_iter().chain(members.filter(is_member)) {
            if nodes.len() < old.nodes.len() && !nodes.contains(&node) {
                nodes.push(node);
            }
        }
        // A shard has an odd number of replicas.
        nodes.truncate(nodes.len().saturating_sub(1) | 1);
        let version = old.version + 1;
        Placement { version, nodes }
    }

    /// Where a node is, by any catalog that lists it, or else by its own word.
    fn info(&self, node: NodeId) -> NodeInfo {
        let listed = self.0.values().find_map(|it| it.catalog.nodes().get(&node));
        listed.cloned().unwrap_or_else(|| NodeInfo {
            address: (self.0[&node].addresses.get(&node).cloned()).unwrap_or_default(),
            ..NodeInfo::default()
        })
    }
}
