//! Filling the cache of a shard that has moved here, from the shard's other replicas.
//!
//! A snapshot holds no bodies, so without this a few moves would leave an old post unavailable for
//! as long as its owner is offline. The new replica goes through its own logs, and takes each body
//! and attachment by the same checks as any that comes late.
//! It is best effort, and no write waits for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hearth_core::wire::call::Body;
use hearth_core::{GroupId, Seq};
use hearth_replica::ShardId;

use super::fetch::{Ask, genuine};
use super::{Bodies, Shown};
use crate::read::Line;

/// Only bodies from this many of a group's newest entries are copied.
const ENTRIES: Seq = 1_000_000;
/// The entries that are listed at a time.
const LISTED: usize = 512;
/// A request ends with the body that takes it past this size.
const BATCH_BYTES: usize = crate::door::REQUEST_BYTES / 2;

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
            let listed = move |this: &Self| {
                let (_, log) = reader(this)?.log(after, LISTED).ok()?;
                let posts = log.entries().iter().filter_map(|entry| entry.content());
                let posts: Vec<_> = posts.map(|(post, _)| post).collect();
                let shown = this
                    .door(shard, group)
                    .ok()?
                    .current(&posts)
                    .into_iter()
                    .flatten();
                Some((log.entries().last()?.seq, shown.collect::<Vec<_>>()))
            };
            let records;
            (after, records) = self.read(Line::Relays, listed).await.ok()??;
            let mut parts = Vec::new();
            for some in batches(records) {
                let records = self.copy(shard, group, some).await?;
                parts.extend(records.iter().flat_map(|(it, record)| it.parts(record)));
            }
            for some in batches(parts) {
                self.copy(shard, group, some).await?;
                // A shelf drops what it has no time to write.
                let write =
                    move |this: &Self| this.with_shelves(shard, |_| this.parts.tend().map(drop));
                self.read(Line::Relays, write).await.ok()?;
            }
        }
        Some(())
    }

    /// Caches those of some records, or of some parts, that other replicas have. Returns all that
    /// are then here.
    async fn copy(
        self: &Arc<Self>,
        shard: ShardId,
        group: GroupId,
        mut all: Vec<Shown>,
    ) -> Option<Vec<(Shown, Body)>> {
        let origin = self.origin(shard, group);
        let look_up = move |this: &Self| {
            let here = this.door(shard, group).ok()?.lend(&all);
            let had: HashSet<_> = here.iter().map(|(shown, _)| shown.reference).collect();
            all.retain(|shown| !had.contains(&shown.reference));
            Some((here, all))
        };
        let (mut here, mut wanted) = self.read(Line::Relays, look_up).await.ok()??;
        for peer in self.node.replicas(shard) {
            if peer == self.node.id() || wanted.is_empty() {
                continue;
            }
            let ask = Ask::of_cache(origin, wanted.clone());
            let bodies = self.node.peers().ask(peer, &ask).await.unwrap_or_default();
            let bodies: HashMap<_, _> = genuine(&wanted, bodies).collect();
            let mut found = Vec::new();
            wanted.retain(|shown| {
                let body = bodies.get(&shown.reference);
                if let Some(body) = body.filter(|it| !it.uncached) {
                    found.push((*shown, body.bytes.clone()));
                    here.push((*shown, body.clone()));
                }
                body.is_none()
            });
            self.read(Line::Relays, move |this| this.refill_any(origin, found))
                .await
                .ok()?;
        }
        Some(here)
    }
}

/// Splits `all` into requests whose replies fit.
fn batches(all: Vec<Shown>) -> Vec<Vec<Shown>> {
    let (mut batches, mut size_bytes) = (Vec::<Vec<_>>::new(), 0);
    for shown in all {
        match batches.last_mut().filter(|_| size_bytes < BATCH_BYTES) {
            Some(batch) => batch.push(shown),
            None => {
                batches.push(vec![shown]);
                size_bytes = 0;
            }
        }
        size_bytes += shown.size as usize;
    }
    batches
}
