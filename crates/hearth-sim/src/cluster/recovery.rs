//! The operator's recovery after a disaster.

use std::collections::{BTreeMap, BTreeSet};

use hearth_replica::NodeId;
use hearth_replica::catalog::Change;
use hearth_replica::consensus::{Inventory, Obstacle, Recovery};

use super::{Cluster, Machine};

impl<M: Machine> Cluster<M> {
    /// Has the operator recover through `id`, without the nodes that it cannot reach.
    pub fn start_epoch(&mut self, id: NodeId) {
        let away = self.ids().into_iter().filter(|it| !self.reaches(id, *it));
        let recovered = self.recover(id, &away.collect());
        recovered.expect("there is enough to go on from");
    }

    /// Lets the running nodes go on from their logs, though one that is down has more. A story
    /// that forks a log on purpose says so with this.
    pub fn accept_fork(&mut self) {
        let others = self.running();
        let head = |shard| {
            others
                .iter()
                .filter_map(|id| Some(self.view(*id)?.status().get(&shard)?.last_index))
                .max()
        };
        let heads = BTreeMap::from_iter(self.shards().map(|shard| (shard, head(shard))));
        (self.oracle)
            .forget_after(|shard| heads.get(&shard).copied().flatten().unwrap_or(u64::MAX));
    }

    /// Says that the log is to go on from what [`Cluster::accept_fork`] gave up, after all.
    pub fn undo_fork(&mut self) {
        self.oracle.swap_histories();
    }

    /// Plans a recovery through `id`, and gives the nodes that it reaches. Only what none of those has
    /// applied may then be lost, or what those that are left over from an earlier epoch have.
    pub fn plan_recovery(
        &mut self,
        id: NodeId,
        without: &BTreeSet<NodeId>,
    ) -> Result<(Recovery, Vec<NodeId>), Obstacle> {
        let nodes = Vec::from_iter(self.ids().into_iter().filter(|it| self.reaches(id, *it)));
        let take_stock = |this: &mut Self| -> Option<BTreeMap<_, _>> {
            let of = |node: &NodeId| Some((*node, this.consensus(*node)?.inventory()?));
            nodes.iter().map(of).collect()
        };
        self.wait_until("all say what they hold", |it| take_stock(it).is_some());
        let stock = take_stock(self).expect("they just did");
        let epoch =
            (stock.values().map(Inventory::last_epoch)).fold(self.noted_epoch, u64::max) + 1;
        self.noted_epoch = epoch;
        let recovery = Recovery::plan(epoch as u32, &stock, &BTreeSet::new(), without, NodeId(0))?;

        let head = |shard| {
            let views = || {
                nodes
                    .iter()
                    .filter_map(|node| Some((*node, self.view(*node)?)))
            };
            let epochs = views().map(|(_, it)| it.catalog().recovered_in(shard));
            let recovered_in = epochs.max().unwrap_or(0);
            let applied = views().map(|(node, view)| {
                let epoch = view.status().get(&shard).map_or(0, |it| it.epoch);
                (epoch >= recovered_in, self.applied(node, shard))
            });
            let applied = applied.filter(|(_, index)| *index > 0);
            applied.max().map_or(0, |(_, index)| index)
        };
        let sources = recovery.sources().into_keys();
        let heads = BTreeMap::from_iter(sources.map(|shard| (shard, head(shard))));
        (self.oracle).forget_after(|shard| heads.get(&shard).copied().unwrap_or(u64::MAX));
        Ok((recovery, nodes))
    }

    /// Has the operator recover through `id`.
    pub fn recover(&mut self, id: NodeId, without: &BTreeSet<NodeId>) -> Result<(), Obstacle> {
        let (recovery, nodes) = self.plan_recovery(id, without)?;
        for node in &nodes {
            let consensus = self.consensus(*node).expect("it is running");
            assert!(consensus.enter_epoch(&recovery), "node {node} refused");
        }
        let mut waiting = nodes;
        self.wait_until("all have resumed", |this| {
            waiting.retain(|node| !this.consensus(*node).is_some_and(|it| it.resume(&recovery)));
            waiting.is_empty()
        });
        let shards = recovery.sources().into_keys();
        (self.oracle.recovered_in).extend(shards.map(|it| (it, recovery.epoch())));
        let end = Change::Regrouped(recovery.epoch());
        self.wait_until("the recovery ends", |this| {
            this.wait(100);
            let consensus = this.consensus(id).expect("it is running");
            consensus.change_catalog(end.clone());
            !consensus.catalog().lacks(&end)
        });
        Ok(())
    }
}
