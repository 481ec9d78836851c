//! Filling the cache of a shard that has moved here, from the shard's other replicas.
//!
//! A snapshot holds no bodies, so without this a few moves would leave an old post unavailable for
//! as long as its owner is offline. The new replica goes through its own logs, and takes each body
//! by the same checks as any that comes late. It is best effort, and no write waits for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use hearth_core::{GroupId, Seq};
use hearth_replica::ShardId;

use super::Bodies;
use super::fetch::Ask;
use crate::read::Line;

/// Only bodies from this many of a group's newest entries are copied.
const ENTRIES: Seq = 1_000_000;
/// So many of the largest bodies fit in one reply.
const BATCH: usize = super::REQUEST_BYTES / (64 << 10);

impl Bodies {
    /// The shards that have moved here, and whose bodies have yet to follow.
    pub(crate) fn unfilled(&self) -> BTreeSet<ShardId> {
        let (catalog, filled) = (self.node.catalog(), self.filled.lock());
        let moved = catalog.placements().iter().filter(|(shard, placement)| {
            placement.version > 0
                && placement.nodes.contains(&self.node.id())
                && **shard != ShardId::CATALOG
                && !filled.contains(shard)
        });
        moved.map(|(shard, _)| *shard).collect()
    }

    pub(super) async fn keep_inheriting(self: Arc<Self>) {
        let (mut routes, mut catalogs) = (self.node.watch_routes(), self.node.watch_catalog());
        loop {
            for shard in self.unfilled() {
                if !self.node.route(shard).answers {
                    continue;
                }
                let catalog = self.node.catalog();
                for (group, _) in catalog.groups().iter().filter(|(_, its)| **its == shard) {
                    self.inherit(shard, *group).await;
                }
                // The old replica is dropped once this one is filled, so memory is not enough.
                let write =
                    move |this: &Self| this.with_shelves(shard, |_| this.cache.tend().map(drop));
                if self.read(Line::Relays, write).await.is_ok() && self.node.route(shard).answers {
                    self.filled.lock().insert(shard);
                }
            }
            tokio::select! {
                _ = routes.changed() => {}
                _ = catalogs.changed() => {}
            }
        }
    }

    async fn inherit(self: &Arc<Self>, shard: ShardId, group: GroupId) -> Option<()> {
        let reader = move |this: &Self| this.node.machine().group(shard, group).ok();
        let head = self.read(Line::Relays, move |this| reader(this)?.head().ok());
        let head = head.await.ok()??;
        let mut after = head.saturating_sub(ENTRIES);
        while after < head {
            let lacking = move |this: &Self| {
                let (_, log) = reader(this)?.log(after, BATCH).ok()?;
                let posts = log.entries().iter().filter_map(|entry| entry.content());
                let posts: Vec<_> = posts.map(|(post, _)| post).collect();
                let shown = this.shown(shard, group, &posts).into_iter().flatten();
                let held = this.held(shard, group, shown.map(|shown| ((), shown)).collect());
                let wanted: Vec<_> = held.filter_map(|((), body)| body.err()).collect();
                Some((log.entries().last()?.seq, wanted))
            };
            let mut wanted;
            (after, wanted) = self.read(Line::Relays, lacking).await.ok()??;
            for peer in self.node.replicas(shard) {
                if peer == self.node.id() || wanted.is_empty() {
                    continue;
                }
                let ask = Ask::of_cache(shard, group, wanted.clone());
                let found = self.node.peers().ask(peer, &ask).await.unwrap_or_default();
                wanted.retain(|it| found.iter().all(|body| body.uri != it.reference.uri));
                let found = found.into_iter().filter(|body| !body.uncached);
                let found: Vec<_> = found.map(|body| (body.uri.post, body.bytes)).collect();
                let refill = move |this: &Self| this.refill(shard, group, &found);
                self.read(Line::Relays, refill).await.ok()?;
            }
        }
        Some(())
    }
}
