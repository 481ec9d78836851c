//! Which replicas may give out bodies.
//!
//! A replica that is cut off, or has gone back to a checkpoint, may lack a retraction that has been
//! acknowledged. So it gives out bodies only for a while after it asked a majority to confirm that
//! it holds all that is committed, and only if it has been confirmed since it was last replaced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_client::now_ms;
use hearth_replica::ShardId;
use parking_lot::RwLock;
use tokio::time::{sleep, timeout};

use super::{Bodies, TEND_PERIOD};
use crate::node::orders::CONFIRMED_FOR_MS;

/// When another is asked for, if no reader has caused one.
pub(crate) const RENEWED_AFTER_MS: u64 = 8_000;
/// How long one shard may hold up the renewal of the others.
const RENEWAL_WAIT: Duration = Duration::from_secs(5);

/// For each replica that has been confirmed, when the newest confirmation was asked for.
#[derive(Default)]
pub(super) struct CaughtUp(RwLock<BTreeMap<ShardId, Option<u64>>>);

impl CaughtUp {
    /// Whether the replica has been confirmed since it started or was replaced.
    pub(super) fn has(&self, shard: ShardId) -> bool {
        self.0.read().contains_key(&shard)
    }

    pub(super) fn is_within(&self, shard: ShardId, span_ms: u64) -> bool {
        let asked_ms = self.0.read().get(&shard).copied().flatten();
        asked_ms.is_some_and(|asked_ms| now_ms() < asked_ms + span_ms)
    }

    /// It is called in the order of the log, so it cannot overtake a [removal](Self::remove).
    pub(super) fn add(&self, shard: ShardId) {
        if !self.has(shard) {
            self.0.write().entry(shard).or_default();
        }
    }

    pub(super) fn remove(&self, shard: ShardId) {
        self.0.write().remove(&shard);
    }
}

impl Bodies {
    pub(super) fn is_caught_up(&self, shard: ShardId) -> bool {
        self.caught_up.is_within(shard, CONFIRMED_FOR_MS)
    }

    /// A majority has confirmed the replica, on a request from this time.
    pub(crate) fn note_confirmed(&self, shard: ShardId, asked_ms: u64) {
        if let Some(newest) = self.caught_up.0.write().get_mut(&shard) {
            *newest = Some(asked_ms).max(*newest);
        }
    }

    pub(super) async fn confirm(&self, shard: ShardId) -> Option<()> {
        let asked_ms = now_ms();
        self.node.confirm(shard).await.ok()?;
        // A purge or a suspension is in no shard's log.
        let has_orders = self.node.catch_up(shard, asked_ms, RENEWAL_WAIT).await;
        has_orders.then(|| self.note_confirmed(shard, asked_ms))
    }

    /// Any call confirms its replica. This covers those that only feeds and other nodes read.
    pub(super) async fn keep_catching_up(self: Arc<Self>) {
        let routes = self.node.watch_routes();
        loop {
            let mut due: Vec<_> = routes.borrow().keys().copied().collect();
            due.retain(|&shard| shard != ShardId::CATALOG && self.node.route(shard).answers);
            due.retain(|&shard| !self.caught_up.is_within(shard, RENEWED_AFTER_MS));
            join_all(
                due.into_iter()
                    .map(|it| timeout(RENEWAL_WAIT, self.confirm(it))),
            )
            .await;
            sleep(TEND_PERIOD).await;
        }
    }
}
