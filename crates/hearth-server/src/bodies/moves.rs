//! What the moving of shards needs to know of [mending](super::mend).
//!
//! A replica that leaves stays a *lender* until those that hold the shard have copied its bodies. So
//! moves wait for a whole round from a cache that has never been filled, and for one from every cache
//! of each placement that has lenders.

use std::collections::BTreeSet;
use std::time::Duration;

use hearth_replica::catalog::{Catalog, Duty, Placement};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Bodies;
use super::mend::Mended;
use super::ward::Ward;

/// How long moves wait for a fellow that cannot be reached, and for one that says "try later".
const AWAY_WAIT: Duration = Duration::from_secs(10);
const UNREADY_WAIT: Duration = Duration::from_secs(120);

/// What one node has of the cache of a shard that has lenders.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inheritance {
    pub(crate) shard: ShardId,
    /// The version of the placement that names those lenders.
    pub(crate) version: u64,
    /// The lenders that it needs nothing more from.
    pub(crate) copied: Vec<NodeId>,
}

impl Ward {
    /// The last whole round, if it still counts and knew of the lenders of placement `lent_at`.
    pub(super) fn mended_for(&self, lent_at: Option<u64>) -> Option<Mended> {
        let mended = self.mended.lock().clone();
        mended.filter(|it| it.lent_at >= lent_at && self.marks_in(it.round).is_some())
    }
}

impl Bodies {
    /// The shards placed here whose bodies have yet to follow from a replica that is alive.
    pub(crate) fn unfilled(&self) -> BTreeSet<ShardId> {
        let (catalog, linked) = (self.node.catalog(), self.node.peers().linked());
        // Nothing waits for a node that is on its way out.
        if catalog.duty(self.node.id()) != Some(Duty::Serving) {
            return BTreeSet::new();
        }
        let may_return = |(node, since): (&NodeId, &Instant)| match linked.contains(node) {
            true => since.elapsed() < UNREADY_WAIT,
            false => since.elapsed() < AWAY_WAIT,
        };
        let is_unfilled = |shard: &ShardId| {
            self.awaited(&catalog, *shard).is_some_and(|lent_at| {
                (self.mended(*shard, lent_at)).is_none_or(|it| it.absent.iter().any(may_return))
            })
        };
        catalog
            .placements()
            .keys()
            .copied()
            .filter(is_unfilled)
            .collect()
    }

    /// Whether another node may still have the only copies of bodies that this one is to hold.
    pub(crate) fn is_filling(&self) -> bool {
        !self.unfilled().is_subset(self.node.catalog().given_up())
    }

    /// See [`Marks::note_placed`](super::marks::Marks::note_placed).
    pub(super) fn note_placement(&self, catalog: &Catalog, ward: &Ward) {
        if let Some(Placement { version, nodes }) = catalog.placements().get(&ward.shard)
            && nodes.contains(&self.node.id())
        {
            ward.marks.lock().note_placed(*version);
        }
    }

    /// The shards whose caches this node has filled.
    pub(crate) fn filled(&self) -> Vec<ShardId> {
        let filled = self
            .wards()
            .into_iter()
            .filter(|it| it.marks.lock().is_filled);
        filled.map(|ward| ward.shard).collect()
    }

    /// How far this node has got with the cache of each shard that is placed here and has lenders.
    pub(crate) fn inheritances(&self) -> Vec<Inheritance> {
        let catalog = self.node.catalog();
        let of = |(&shard, Placement { version, nodes }): (&ShardId, &Placement)| {
            let (version, mut copied) = (*version, catalog.lenders(shard).to_vec());
            (!copied.is_empty() && nodes.contains(&self.node.id())).then_some(())?;
            let mended = self
                .mended(shard, Some(version))
                .filter(|it| !it.lacks_room);
            copied.retain(|node| {
                mended
                    .as_ref()
                    .is_some_and(|it| !it.absent.contains_key(node))
            });
            Some(Inheritance {
                shard,
                version,
                copied,
            })
        };
        catalog.placements().iter().filter_map(of).collect()
    }

    /// This node's catalog may lag behind the shard's own members.
    pub(super) fn is_replica(&self, catalog: &Catalog, shard: ShardId) -> bool {
        let placement = catalog.placements().get(&shard);
        let is_placed = placement.is_some_and(|it| it.nodes.contains(&self.node.id()));
        shard != ShardId::CATALOG && (is_placed || self.node.route(shard).answers)
    }

    /// Whether moves depend on this replica's mending. If so, it gives the version of the placement, if
    /// that has lenders.
    pub(super) fn awaited(&self, catalog: &Catalog, shard: ShardId) -> Option<Option<u64>> {
        let version = catalog.placements().get(&shard)?.version;
        let lent_at = (!catalog.lenders(shard).is_empty()).then_some(version);
        let is_filled = || self.ward(shard).marks.lock().is_filled;
        (self.is_replica(catalog, shard) && (lent_at.is_some() || !is_filled())).then_some(lent_at)
    }

    fn mended(&self, shard: ShardId, lent_at: Option<u64>) -> Option<Mended> {
        self.ward(shard).mended_for(lent_at)
    }
}
