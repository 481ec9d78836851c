//! How many posts the cluster has no text for, as after a disaster until their owners are back.
//!
//! Each shard is counted by one of its replicas, which asks the others for what it lacks. A large group
//! is judged by evenly spaced pages, so the cost follows the number of groups and not their size.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use hearth_core::page::PAGE_ROWS;
use hearth_core::{EditId, GroupId, Seq};
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};

use super::copies::{Custody, FindCopies};
use super::{Bodies, timeline};
use crate::door::Refusal;
use crate::node::Request;
use crate::turns::Line;

/// About the most pages of one group that are looked at.
const PAGES: u64 = 32;
/// Shards that are counted at a time.
const AT_ONCE: usize = 4;

/// The posts of one group that are neither retracted nor hidden.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub(crate) group: GroupId,
    pub(crate) posts: u64,
    /// Those whose text is on no replica that answers.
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

/// The posts on some of a group's pages.
struct Sample {
    /// Those that stand, each with the entry that gave it its text.
    standing: Vec<(EditId, Seq)>,
    /// How many those pages have, and how many the group has.
    seen: u64,
    all: u64,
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
        let counted = groups.iter().filter(|it| !it.group.is_channel()).count();
        let uncounted = catalog.groups().len().saturating_sub(counted);
        Blanks { groups, uncounted }
    }

    pub(super) async fn count(self: Arc<Self>, Count(shard): Count) -> Option<Vec<Tally>> {
        self.node.confirm(shard).await.ok()?;
        let logs = self.read(Line::Relays, move |this| this.logs_in(shard));
        let mut groups = Vec::new();
        for group in logs.await.ok()? {
            groups.push(self.tally(shard, group).await?);
        }
        Some(groups)
    }

    async fn tally(self: &Arc<Self>, shard: ShardId, group: GroupId) -> Option<Tally> {
        let sample = self.read(Line::Relays, move |this| this.sample(shard, group));
        let Sample {
            standing: mut texts,
            seen,
            all,
        } = sample.await.ok()??;
        let (shelf, posts) = (self.cache.shelf(shard), texts.len());
        texts.retain(|(post, _)| !shelf.has(post));
        let mut blank = BTreeSet::from_iter(0..texts.len());
        let question = FindCopies {
            origin: self.origin(shard, group),
            texts,
            debtor: None,
        };
        let mut answers = self.copies(self.node.catalog().holders(shard), &question);
        while !blank.is_empty()
            && let Some(answer) = answers.next().await
        {
            blank.retain(|it| !matches!(answer.get(*it), Some(Custody::Held | Custody::Stored)));
        }
        let sampled = seen < all;
        let scale = |count| {
            if sampled {
                count as u64 * all / seen.max(1)
            } else {
                count as u64
            }
        };
        Some(Tally {
            group,
            posts: scale(posts),
            blank: scale(blank.len()),
            sampled,
        })
    }

    fn sample(&self, shard: ShardId, group: GroupId) -> Option<Sample> {
        let reader = self.node.machine().group(shard, group).ok()?;
        let counts = timeline::counts(&reader).ok()?;
        let all: u64 = counts.iter().copied().map(u64::from).sum();
        let stride = all.div_ceil(PAGES * u64::from(PAGE_ROWS)).max(1) as usize;
        let mut versions = Vec::new();
        for first in timeline::pages(counts).step_by(stride) {
            versions.extend(timeline::posts(&reader, first).ok()?);
        }
        let (door, seen) = (self.door(shard, group).ok()?, versions.len() as u64);
        versions.retain(|(_, version)| door.permits(version) != Err(Refusal::Withdrawn));
        let standing = versions.iter().map(|(post, it)| (*post, it.seq)).collect();
        Some(Sample {
            standing,
            seen,
            all,
        })
    }
}
