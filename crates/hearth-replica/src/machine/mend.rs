//! Mending flawed copies. The driver asks other nodes for each bad block that a pass stops at.

use std::collections::BTreeMap;
use std::sync::Arc;

use hearth_store::state::{DeadEnds, Gap, LostRows, Mend};

use super::{Error, Machine};
use crate::consensus::Report;
use crate::{NodeId, ShardId};

/// What asking for a copy's bad blocks has come to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Search {
    /// A node in reach may yet give something better.
    Open,
    /// These nodes have nothing better, and the rest are away. The shard goes on without the blocks, but the
    /// copy still counts as flawed, so that no other is given up for it.
    Paused(Vec<NodeId>),
    /// No node has anything better.
    Failed,
}

impl Machine {
    /// Starts a pass over each copy that has a flaw.
    pub fn begin_mends(&self) -> BTreeMap<ShardId, Mend> {
        let shards =
            (self.all_replicas().into_iter()).map(|(id, it)| (id, it.lock().shard.clone()));
        let flawed = shards.filter(|(_, shard)| shard.flaw().is_some());
        flawed.map(|(id, shard)| (id, Mend::new(shard))).collect()
    }

    /// What this node has for another's gap. It waits for the disk.
    pub fn patch_for(&self, id: ShardId, gap: Gap) -> Result<Vec<u8>, Error> {
        let replica = self.replicas.read().get(&id).cloned();
        let shard = replica.map(|replica| replica.lock().shard.clone());
        Ok(shard.map_or(Ok(Vec::new()), |shard| shard.patch_for(gap))?)
    }

    /// What this node has of another's lost rows. It waits for the disk.
    pub fn rows_for(&self, id: ShardId, lost: &LostRows) -> Result<Vec<u8>, Error> {
        let replica = self.replicas.read().get(&id).cloned();
        let shard = replica.map(|replica| replica.lock().shard.clone());
        shard.map_or(Ok(Vec::new()), |shard| shard.rows_for(lost))
    }

    /// Fills a gap with a peer's `blocks`, and says whether that mended it. It waits for the slow
    /// work that is under way.
    pub fn patch(&self, mend: &mut Mend, gap: Gap, blocks: &[u8]) -> bool {
        let _no_flush = self.worker.lock();
        mend.patch(gap, blocks)
    }

    /// Ends a pass. Unless the search is still open, snapshots carry the gaps that it passed as they are.
    pub fn end_mend(&self, id: ShardId, search: Search) {
        let replica = self.replica(id);
        let mut replica = replica.lock();
        let was_lost = replica.shard.is_written_off() && replica.lacking.is_none();
        replica.shard.write_off(search != Search::Open);
        if replica.shard.is_written_off() && search == Search::Failed && !was_lost {
            let unreadable = replica.shard.unreadable().join(", ");
            tracing::error!(shard = %id, unreadable, "no node has these blocks; the rest of the shard goes on, and only a backup has what they held");
        }
        let is_settled = replica.shard.flaw().is_none() || replica.shard.is_written_off();
        replica.is_mended = replica.shard.damage().is_some() && is_settled;
        let was_paused = replica.lacking.is_some();
        replica.lacking = match search {
            Search::Paused(nodes) if replica.shard.is_written_off() => Some(nodes),
            _ => None,
        };
        replica.report_damage(&*self.listener);
        if let Some(nodes) = replica.lacking.clone().or(was_paused.then(Vec::new)) {
            self.listener.report(id, Report::Lacking(nodes));
        }
    }

    /// What must not be proposed for a shard, if anything. It never waits for the disk.
    pub fn dead_ends(&self, id: ShardId) -> Option<Arc<DeadEnds>> {
        self.store.dead_ends(id)
    }

    /// Whether a stopped group has its rows again, and waits only for a command with no runs.
    pub fn awaits_command(&self, id: ShardId) -> bool {
        !self.shard(id).mended_groups().is_empty()
    }

    /// Whether a shard may have [such groups](Self::groups_in_arrears). It never waits for the disk.
    pub fn may_have_arrears(&self, id: ShardId) -> bool {
        self.shard(id).may_have_arrears()
    }

    /// The groups of a shard whose private logs wait for a command with their nudge. It may wait for the disk.
    pub fn groups_in_arrears(&self, id: ShardId) -> Result<Vec<hearth_core::GroupId>, Error> {
        self.shard(id).groups_in_arrears()
    }

    /// Names the bad blocks of a shard that the last pass could not mend.
    pub fn unreadable(&self, id: ShardId) -> Vec<String> {
        self.shard(id).unreadable()
    }
}
