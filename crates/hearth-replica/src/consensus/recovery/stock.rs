//! Comparing all the copies of a shard.

use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;

use super::{Holding, Inventory};
use crate::NodeId;
use crate::catalog::Catalog;
use crate::consensus::members::{Members, ReplicaId};
use crate::consensus::term::epoch_of;

/// What a recovery has to choose from.
pub(super) struct Stock<'a> {
    /// The inventories of the running nodes.
    pub(super) running: BTreeMap<NodeId, &'a Inventory>,
    /// The nodes that the operator goes on without. One that runs loses its side of a fork.
    pub(super) without: &'a BTreeSet<NodeId>,
}

impl Stock<'_> {
    pub(super) fn copies(&self, shard: ShardId) -> impl Iterator<Item = (NodeId, &Holding)> {
        let all = self.running.iter();
        all.filter_map(move |(node, it)| Some((*node, it.copies.get(&shard)?)))
    }

    /// The most advanced of the copies that hold all that any has committed. What it has beyond
    /// that may have been acknowledged too, by a leader that is gone.
    pub(super) fn best(&self, shard: ShardId) -> Option<(NodeId, &Holding)> {
        let is_of_use = |it: &Holding| {
            !it.extent.is_empty() && (it.has_state || self.heir(shard, it).is_some())
        };
        let copies =
            || (self.copies(shard)).filter(|it| is_of_use(it.1) && !self.is_given_up(shard, *it));
        let (_, surest) =
            copies().max_by_key(|(_, it)| (it.extent.committed(), it.extent.end()))?;
        let goes_past = |it: &Holding| {
            let term = surest.checkpoint_term;
            it.has_state && term.is_some_and(|term| it.extent.goes_past(&surest.extent, term))
        };
        let whole = copies().filter(|(_, it)| it.extent.holds(&surest.extent) || goes_past(it));
        whole.max_by_key(|(_, it)| {
            (
                it.extent.end(),
                it.has_state,
                !it.is_flawed,
                it.extent.committed(),
            )
        })
    }

    /// For a log that has lost its state: a node that has state, and can be brought up to date.
    pub(super) fn heir(&self, shard: ShardId, log: &Holding) -> Option<NodeId> {
        let can_inherit =
            |it: &Holding| !log.has_state && it.has_state && log.extent.can_feed(&it.extent);
        let heirs = self.copies(shard).filter(|(_, it)| can_inherit(it));
        heirs
            .max_by_key(|(_, it)| it.extent.committed())
            .map(|(node, _)| node)
    }

    /// Whether a shard may have had two logs in one epoch. After a proved loss any may have, and a
    /// majority that looks whole may be one that has gone back in time.
    pub(super) fn may_be_forked(&self, shard: ShardId, catalog: &Catalog) -> bool {
        let is_current = |it: &Holding| epoch_of(it.term) >= catalog.recovered_in(shard);
        let is_halted = |it: &Catalog| it.epoch() >= catalog.epoch() && it.is_halted();
        self.running.values().any(|it| is_halted(&it.catalog))
            || (self.copies(shard)).any(|(_, it)| it.is_contradicted && is_current(it))
            || (self.best(shard)).is_some_and(|it| self.rivals(shard, it).next().is_some())
    }

    /// Whether the voters that the best copy names still have a majority, and can go on by
    /// themselves. Nothing can have been committed without one of those, so nothing is lost.
    pub(super) fn is_sound(&self, shard: ShardId, best: &Holding, catalog: &Catalog) -> bool {
        self.has_majority(shard, best, catalog, |it, id| it.id == id)
    }

    /// Whether that would be so but for reboots. Nothing is then lost, unless an image was put back.
    pub(super) fn is_intact(&self, shard: ShardId, best: &Holding, catalog: &Catalog) -> bool {
        let was = |it: &Holding, id| it.has_state && (it.id == id || it.former.contains(&id));
        self.has_majority(shard, best, catalog, was)
    }

    fn has_majority(
        &self,
        shard: ShardId,
        best: &Holding,
        catalog: &Catalog,
        counts_as: impl Fn(&Holding, ReplicaId) -> bool,
    ) -> bool {
        let copies = || self.copies(shard).map(|(_, it)| it);
        let epoch =
            (copies().map(|it| epoch_of(it.term))).fold(catalog.recovered_in(shard), u64::max);
        let live = || copies().filter(|it| epoch_of(it.term) == epoch);
        let is_live = |id: ReplicaId| live().any(|it| counts_as(it, id));
        let can_go_on = |members: &Members| {
            let votes = |it| {
                members
                    .all()
                    .any(|id| members.votes(id) && counts_as(it, id))
            };
            members.has_majority(is_live) && live().any(|it| it.has_state && votes(it))
        };
        !self.may_be_forked(shard, catalog)
            && best.members.last().is_some_and(|it| it.is_formed)
            && best.members.iter().all(can_go_on)
    }
}
