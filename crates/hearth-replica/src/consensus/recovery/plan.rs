//! Choosing what each shard goes on from, and where it is to live.

use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;
use serde::{Deserialize, Serialize};

use super::fork::Fork;
use super::stock::Stock;
use super::{Extent, Holding, Inventory};
use crate::NodeId;
use crate::catalog::{
    Catalog, Change, DEFAULT_SHARDS, Duty, NodeInfo, Placement, Plan, Resumption,
};
use crate::consensus::term::epoch_of;

/// The plan for one recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    /// What the catalog is founded with again, if no copy of it is left.
    pub(super) founding: Option<Plan>,
    pub(super) resumption: Resumption,
    /// The copy that each shard with no majority goes on from.
    pub(super) sources: BTreeMap<ShardId, Source>,
    /// The shards of which no node has a copy, and that have groups or no safe place to begin again.
    pub lost: BTreeSet<ShardId>,
    /// The shards that go on from one copy only because a majority of their disks has rebooted.
    pub rebooted: BTreeSet<ShardId>,
    /// Whether all but the [damaged](Self::damaged) shards keep their bodies. The driver decides that.
    pub spares_bodies: bool,
    /// The epoch that it ends.
    pub ended_epoch: u64,
    /// Each shard's best copy.
    best: BTreeMap<ShardId, Extent>,
    /// The epoch in which each was last recovered. A copy from before has another history.
    recovered_in: BTreeMap<ShardId, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::consensus) struct Source {
    pub(in crate::consensus) node: NodeId,
    pub(super) extent: Extent,
    /// Whether the shard may have had two logs in one epoch, which can share their terms.
    is_forked: bool,
    /// The nodes whose copies are known to be of another history.
    rivals: BTreeSet<NodeId>,
    pub(super) placement: Placement,
}

impl Source {
    /// Whether the `copy` on `node` is a part of this one, and so can go on with it.
    pub(in crate::consensus) fn includes(&self, node: NodeId, copy: &Holding) -> bool {
        let is_twin = !copy.is_contradicted && copy.extent.end() == self.extent.end();
        self.extent.holds(&copy.extent)
            && !self.rivals.contains(&node)
            && (is_twin || !self.is_forked)
    }
}

/// Why no recovery can be planned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// These nodes are away, and may hold more than those that are running.
    Away(BTreeSet<NodeId>),
    /// These shards have two histories.
    Forked(Vec<Fork>),
    /// Too few nodes are running to make a majority of some shard.
    TooFew,
    /// The nodes' data folders are not all of one cluster.
    Mixed,
    /// No node has a copy of anything.
    Empty,
}

impl Recovery {
    /// Plans `epoch` from the inventory of every running node. `removed` nodes count as empty, and
    /// so do those that the operator goes on `without`, if they are away or on one side of a fork.
    /// Any number up to `last_node` may be that of a node, though none that runs has heard of it.
    pub fn plan(
        epoch: u32,
        inventories: &BTreeMap<NodeId, Inventory>,
        removed: &BTreeSet<NodeId>,
        without: &BTreeSet<NodeId>,
        last_node: NodeId,
    ) -> Result<Self, Obstacle> {
        let catalogs = inventories.values().map(|it| &it.catalog);
        let listed = catalogs.flat_map(|catalog| catalog.with_duty(Duty::Removed));
        let removed = BTreeSet::from_iter(listed.chain(removed.iter().copied()));
        let running = inventories.iter().filter(|it| !removed.contains(it.0));
        let running = running.map(|(node, it)| (*node, it)).collect();
        let stock = Stock { running, without };
        if BTreeSet::from_iter(stock.running.values().filter_map(|it| it.cluster)).len() > 1 {
            return Err(Obstacle::Mixed);
        }
        let mut away = BTreeSet::from_iter(stock.running.values().flat_map(|it| it.nodes()));
        away.extend((1..=last_node.0).map(NodeId));
        away.retain(|it| {
            !(stock.running.contains_key(it) || removed.contains(it) || without.contains(it))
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

    /// Whether no copy of the catalog was left, so that it is made anew.
    pub fn has_new_catalog(&self) -> bool {
        self.founding.is_some()
    }

    /// The shards that go on without a majority of their disks, and so may have lost saved edits.
    pub fn damaged(&self) -> BTreeSet<ShardId> {
        &self.resumption.shards - &self.rebooted
    }

    /// The shards that go on from one copy, each with the node that has it.
    pub fn sources(&self) -> BTreeMap<ShardId, NodeId> {
        let sources = self.sources.iter();
        sources.map(|(shard, it)| (*shard, it.node)).collect()
    }

    /// Whether `shard` may go on from less than a backup that has it up to `index` in `epoch`. Items that
    /// are not known to be committed count only if the backup's `term` shows them to be the same.
    pub fn falls_short(
        &self,
        shard: ShardId,
        (epoch, index): (u64, u64),
        term: Option<u64>,
    ) -> bool {
        let best = self.best.get(&shard).cloned().unwrap_or_else(Extent::empty);
        let own_epoch = epoch_of(best.end().0);
        let is_outdated =
            (self.recovered_in.get(&shard)).is_some_and(|it| (own_epoch + 1..=epoch).contains(it));
        let has_all = best.has_committed(term.unwrap_or(u64::MAX), index) && !is_outdated;
        // A log of a later epoch than the backup has given that up already.
        let is_behind = epoch > self.ended_epoch || own_epoch <= epoch && !has_all;
        is_behind && !self.lost.contains(&shard)
    }

    /// Whether `shard` surely goes on with all that it had committed up to `index` by `term`.
    pub fn keeps(&self, shard: ShardId, term: u64, index: u64) -> bool {
        let best = self
            .best
            .get(&shard)
            .filter(|_| !self.lost.contains(&shard));
        best.is_some_and(|it| it.has_committed(term, index))
    }

    /// The nodes that are known to have been removed.
    pub fn removed(&self) -> &BTreeSet<NodeId> {
        &self.resumption.removed
    }
}

impl Stock<'_> {
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    fn plan(&self, epoch: u64, removed: BTreeSet<NodeId>) -> Result<Recovery, Obstacle> {
        let (catalog, founding) = self.catalog(&removed).ok_or(Obstacle::Empty)?;
        let unlisted = self
            .running
            .keys()
            .filter(|node| catalog.duty(**node).is_none());
        let mut resumption = Resumption {
            epoch,
            joined: unlisted.map(|node| (*node, self.info(*node))).collect(),
            removed,
            ..Resumption::default()
        };
        let (mut sources, mut lost) = (BTreeMap::new(), BTreeSet::new());
        // A new catalog knows no folders.
        let stands_in =
            |node: &NodeId| founding.is_none() && self.running[node].stands_in(*node, &catalog);
        let mut stand_ins = BTreeSet::from_iter(self.running.keys().copied().filter(stands_in));
        // The survivors may be on new disks whose claims were lost. No place is then safer than another.
        if stand_ins.len() == self.running.len() && !catalog.has_only_copies() {
            stand_ins.clear();
        }
        let fork = |shard: &ShardId| self.fork(*shard, self.best(*shard)?);
        let forks = Vec::from_iter(catalog.placements().keys().filter_map(fork));
        if !forks.is_empty() {
            return Err(Obstacle::Forked(forks));
        }
        for (&shard, listed) in catalog.placements() {
            let best = self.best(shard);
            let is_sound = best.is_some_and(|(_, copy)| self.is_sound(shard, copy, &catalog))
                && (shard != ShardId::CATALOG || founding.is_none());
            let own = best.and_then(|(_, copy)| Some(&copy.members.last()?.placement));
            let own = own.filter(|own| own.version >= listed.version && !own.nodes.is_empty());
            let is_member = |node: &NodeId| {
                catalog.nodes().contains_key(node) && !resumption.removed.contains(node)
            };
            let may_stay =
                |node: &NodeId| self.running.contains_key(node) || is_sound && is_member(node);
            let mut placement = self.place(own.unwrap_or(listed), &catalog, may_stay, is_member);
            let is_lost = self.is_lost(shard, &catalog);
            // The shard would be left behind in those folders, when the real disks return.
            let is_at_risk = |it: &Placement| {
                it.nodes.iter().all(|node| stand_ins.contains(node))
                    && best.is_none_or(|(node, _)| !it.nodes.contains(&node))
            };
            if !is_sound && !is_lost && is_at_risk(&placement) {
                let others = self.spare(&catalog).filter(|it| !stand_ins.contains(it));
                (placement.nodes.iter_mut().zip(others)).for_each(|(node, other)| *node = other);
                placement.version += 1;
            }
            if is_lost || best.is_none() && is_at_risk(&placement) {
                lost.insert(shard);
                // Its disks may come back, to the nodes that they were on.
                if listed.nodes.iter().all(is_member) {
                    continue;
                }
            } else if !is_sound {
                let heir = best.and_then(|(_, copy)| self.heir(shard, copy));
                if let Some(heir) = heir.filter(|it| !placement.nodes.contains(it)) {
                    placement.nodes.insert(0, heir);
                    placement.nodes.pop();
                    placement.version += 1;
                }
                sources.insert(shard, self.source(shard, &catalog, placement.clone())?);
            }
            if placement != *listed {
                resumption.placements.insert(shard, placement);
            }
        }
        resumption.shards = sources.keys().copied().collect();
        let best = |shard: &ShardId| Some((*shard, self.best(*shard)?.1.extent.clone()));
        let is_intact = |shard: &ShardId| {
            (self.best(*shard)).is_some_and(|(_, copy)| self.is_intact(*shard, copy, &catalog))
                || (self.running.iter()).any(|(node, it)| it.is_still_intact(*node, *shard))
        };
        Ok(Recovery {
            rebooted: sources.keys().copied().filter(is_intact).collect(),
            spares_bodies: false,
            ended_epoch: catalog.epoch(),
            best: catalog.placements().keys().filter_map(best).collect(),
            recovered_in: (catalog.placements().keys())
                .map(|shard| (*shard, catalog.recovered_in(*shard)))
                .collect(),
            founding,
            resumption,
            sources,
            lost,
        })
    }

    /// Whether no copy is left of a shard that may have had groups.
    fn is_lost(&self, shard: ShardId, catalog: &Catalog) -> bool {
        let has_log = self.copies(shard).any(|(_, it)| !it.extent.is_empty());
        self.best(shard).is_none() && (has_log || catalog.has_groups_in(shard))
    }

    /// The running nodes, with those that serve first.
    fn spare(&self, catalog: &Catalog) -> impl Iterator<Item = NodeId> {
        let mut spare = Vec::from_iter(self.running.keys().copied());
        spare.sort_by_key(|node| catalog.duty(*node).unwrap_or_default() != Duty::Serving);
        spare.into_iter()
    }

    /// A shard that has never had a group needs no copy, and begins again with an empty one.
    #[expect(
        clippy::indexing_slicing,
        reason = "a majority is at least one, and no more than there are"
    )]
    fn source(
        &self,
        shard: ShardId,
        catalog: &Catalog,
        placement: Placement,
    ) -> Result<Source, Obstacle> {
        let running = Vec::from_iter(
            placement
                .nodes
                .iter()
                .filter(|it| self.running.contains_key(it)),
        );
        if running.len() * 2 <= placement.nodes.len() {
            return Err(Obstacle::TooFew);
        }
        let best = self.best(shard);
        let rivals = best.into_iter().flat_map(|it| self.rivals(shard, it));
        Ok(Source {
            node: best.map_or(*running[0], |(node, _)| node),
            extent: best.map_or(Extent::empty(), |(_, it)| it.extent.clone()),
            is_forked: self.may_be_forked(shard, catalog),
            rivals: rivals.map(|(node, _)| node).collect(),
            placement,
        })
    }

    /// The best copy of the catalog. If none is left but some shard is, it is founded anew by the
    /// plan that comes with it, and the shards will say what groups they have.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    fn catalog(&self, removed: &BTreeSet<NodeId>) -> Option<(Catalog, Option<Plan>)> {
        let kept = self
            .best(ShardId::CATALOG)
            .map(|(node, _)| &self.running[&node].catalog);
        if let Some(catalog) = kept.filter(|it| it.is_founded()) {
            return Some((catalog.clone(), None));
        }
        let copies = self.running.values().flat_map(|it| &it.copies);
        let held =
            copies.filter(|(shard, it)| **shard != ShardId::CATALOG && !it.extent.is_empty());
        let last = held.map(|(shard, _)| shard.0).max()?;
        let known = self.running.values().flat_map(|it| it.addresses.keys());
        let nodes = known
            .chain(self.running.keys())
            .filter(|it| !removed.contains(it));
        let nodes = BTreeMap::from_iter(nodes.map(|node| (*node, self.info(*node))));
        let plan = Plan {
            replicas: if nodes.len() < 3 { 1 } else { 3 },
            shards: DEFAULT_SHARDS.max(last + 1),
            nodes,
        };
        let mut catalog = Catalog::default();
        catalog.apply(Change::Found(plan.clone()));
        Some((catalog, Some(plan)))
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
        let members = gone.into_iter().chain(catalog.nodes().keys().copied());
        for node in self.spare(catalog).chain(members.filter(is_member)) {
            if nodes.len() < old.nodes.len() && !nodes.contains(&node) {
                nodes.push(node);
            }
        }
        // A shard has an odd number of replicas.
        nodes.truncate(nodes.len().saturating_sub(1) | 1);
        let version = old.version + 1;
        Placement { version, nodes }
    }

    /// Where a node is, by any catalog that lists it, or else by the address that it is dialled at.
    fn info(&self, node: NodeId) -> NodeInfo {
        let listed = self
            .running
            .values()
            .find_map(|it| it.catalog.nodes().get(&node));
        listed.cloned().unwrap_or_else(|| NodeInfo {
            address: (self
                .running
                .values()
                .find_map(|it| it.addresses.get(&node))
                .cloned())
            .unwrap_or_default(),
            ..NodeInfo::default()
        })
    }
}
