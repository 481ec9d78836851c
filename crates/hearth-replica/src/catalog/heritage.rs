//! What a restored cluster takes over from the catalog of the one that was backed up.

use std::collections::BTreeMap;

use hearth_core::GroupId;
use hearth_store::ShardId;
use serde::{Deserialize, Serialize};

use super::{Catalog, Orders};

/// The part of a catalog that does not depend on its nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heritage {
    /// The epoch. A restore raises it.
    pub epoch: u64,
    groups: BTreeMap<GroupId, ShardId>,
    orders: Orders,
}

impl Heritage {
    /// How many groups there are.
    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    /// Adds those of a shard's groups that it lacks.
    pub fn list_groups(&mut self, shard: ShardId, groups: Vec<GroupId>) {
        for group in groups.into_iter().filter(|it| !it.is_channel()) {
            self.groups.entry(group).or_insert(shard);
        }
    }

    /// Whether it has every group of `old`, each in the same shard.
    pub fn has_the_groups_of(&self, old: &Self) -> bool {
        (old.groups.iter()).all(|(group, shard)| self.groups.get(group) == Some(shard))
    }
}

impl Catalog {
    /// What a backup keeps of this catalog.
    pub fn heritage(&self) -> Heritage {
        Heritage {
            epoch: self.epoch,
            groups: self.groups.clone(),
            orders: self.orders.clone(),
        }
    }

    /// Only a catalog that was just founded, with enough shards, can.
    pub(super) fn can_inherit(&self, heritage: &Heritage) -> bool {
        let is_known = |shard: &ShardId| usize::from(shard.0) < self.group_counts.len();
        self.groups.is_empty()
            && heritage.epoch > self.epoch
            && heritage.groups.values().all(is_known)
    }

    #[expect(clippy::indexing_slicing, reason = "the shard was checked first")]
    pub(super) fn inherit(&mut self, heritage: Heritage) {
        for shard in heritage.groups.values() {
            self.group_counts[usize::from(shard.0)] += 1;
        }
        (self.epoch, self.groups, self.orders) = (heritage.epoch, heritage.groups, heritage.orders);
    }
}
