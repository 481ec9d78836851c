//! How many posts the cluster has no text for, as after a disaster until their owners are back.
//!
//! Each shard is counted by one of its replicas. A large group is judged by evenly spaced pages, so
//! the cost follows the number of groups and not their size.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use hearth_core::GroupId;
use hearth_core::page::PAGE_ROWS;
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};

use super::{Bodies, timeline};
use crate::door::Refusal;
use crate::node::Request;
use crate::read::Line;

/// About the most pages of one group that are looked at.
const PAGES: u64 = 32;
/// Shards that are counted at a time.
const AT_ONCE: usize = 4;

/// The posts of one group that are neither retracted nor hidden.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub(crate) group: GroupId,
    pub(crate) posts: u64,
    /// Those whose text the counting replica does not have.
    pub(crate) blank: u64,
    /// Whether both are estimates.
    pub(crate) sampled: bool,
}

/// The whole cluster's.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Blanks {
    pub(crate) groups: Vec<Tally>,
    /// The groups that no replica could count.
    pub(crate) uncounted: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Count(ShardId);

impl Request for Count {
    const NAME: &'static str = "count blank posts";
    type Reply = Option<Vec<Tally>>;
}

impl Bodies {
    pub(crate) async fn blanks(&self) -> Blanks {
        let catalog = self.node.catalog();
        let count = |shard| async move {
            for node in self.node.replicas(shard) {
                if let Ok(Some(groups)) = self.node.peers().ask(node, &Count(shard)).await {
                    return groups;
                }
            }
            Vec::new()
        };
        let mut shards = Vec::from_iter(catalog.placements().keys().copied());
        shards.retain(|shard| *shard != ShardId::CATALOG);
        let counted = stream::iter(shards).map(count).buffer_unordered(AT_ONCE);
        let groups = counted.concat().await;
        let uncounted = catalog.groups().len().saturating_sub(groups.len());
        Blanks { groups, uncounted }
    }

    pub(super) async fn count(self: Arc<Self>, Count(shard): Count) -> Option<Vec<Tally>> {
        self.node.confirm(shard).await.ok()?;
        let (catalog, mut groups) = (self.node.catalog(), Vec::new());
        for (&group, _) in catalog.groups().iter().filter(|(_, its)| **its == shard) {
            let tally = self.read(Line::Relays, move |this| this.tally(shard, group));
            groups.push(tally.await.ok()??);
        }
        Some(groups)
    }

    fn tally(&self, shard: ShardId, group: GroupId) -> Option<Tally> {
        let reader = self.node.machine().group(shard, group).ok()?;
        let counts = timeline::counts(&reader).ok()?;
        let all: u64 = counts.iter().copied().map(u64::from).sum();
        let stride = all.div_ceil(PAGES * u64::from(PAGE_ROWS)).max(1) as usize;
        let (shelf, mut versions) = (self.cache.shelf(shard).ok()?, Vec::new());
        for first in timeline::pages(counts).step_by(stride) {
            versions.extend(timeline::posts(&reader, first).ok()?);
        }
        let (door, seen) = (self.door(shard, group).ok()?, versions.len().max(1) as u64);
        versions.retain(|(_, version)| door.permits(version) != Err(Refusal::Withdrawn));
        let blank = versions.iter().filter(|(post, _)| !shelf.has(post)).count();
        Some(Tally {
            group,
            posts: versions.len() as u64 * all / seen,
            blank: blank as u64 * all / seen,
            sampled: stride > 1,
        })
    }
}
