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

    /// Has the operator recover through `id`. Only what none of the nodes that it reaches has applied
    /// may then be lost, or what those that are left over from an earlier epoch have.
    pub fn recover(&mut self, id: NodeId, without: &BTreeSet<NodeId>) -> Result<(), Obstacle> {
        let nodes = Vec::from_iter(self.ids().into_iter().filter(|it| self.reaches(id, *it)));
        let take_stock = |this: &mut Self| -> Option<BTreeMap<_, _>> {
            let of = |node: &NodeId| Some((*node, this.consensus(*node)?.inventory()?));
            nodes.iter().map(of).collect()
        };
        self.wait_until("all say what they hold", |it| take_stock(it).is_some());
        let stock = take_stock(self).expect("they just did");
        let epoch = stock.values().map(Inventory::last_epoch).max().unwrap_or(0) + 1;
        let recovery = Recovery::plan(epoch as u32, &stock, &BTreeSet::new(), without)?;

        let head = |shard| {
            let applied = |node: &NodeId| {
                let status = self.view(*node)?.status().remove(&shard);
                Some((status.map_or(0, |it| it.epoch), self.applied(*node, shard)))
            };
            let applied = nodes.iter().filter_map(applied).filter(|it| it.1 > 0);
            applied.max().map_or(0, |(_, index)| index)
        };
        let sources = recovery.sources().into_keys();
        let heads = BTreeMap::from_iter(sources.map(|shard| (shard, head(shard))));
        (self.oracle).forget_after(|shard| heads.get(&shard).copied().unwrap_or(u64::MAX));

        for node in &nodes {
            let consensus = self.consensus(*node).expect("it is running");
            assert!(consensus.enter_epoch(&recovery), "node {node} refused");
        }
        let mut waiting = nodes;
        self.wait_until("all have resumed", |this| {
            waiting.retain(|node| !this.consensus(*node).is_some_and(|it| it.resume(&recovery)));
            waiting.is_empty()
        });
        let end = Change::Regrouped(epoch);
        self.wait_until("the recovery ends", |this| {
            this.wait(100);
            let consensus = this.consensus(id).expect("it is running");
            consensus.change_catalog(end.clone());
            !consensus.catalog().lacks(&end)
        });
        Ok(())
    }
}
