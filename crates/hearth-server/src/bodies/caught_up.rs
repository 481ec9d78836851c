//! Which replicas may give out bodies.
//!
//! A replica that restarts or is rebuilt goes back to a checkpoint, and its cache does not. Until
//! it has replayed the rest, it would show posts whose retractions it has already passed on. So it
//! gives out no body until a majority has once confirmed that it holds all that is committed.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::join_all;
use hearth_replica::ShardId;
use parking_lot::RwLock;

use super::{Bodies, TEND_PERIOD};

#[derive(Default)]
pub(super) struct CaughtUp(RwLock<BTreeSet<ShardId>>);

impl CaughtUp {
    pub(super) fn has(&self, shard: ShardId) -> bool {
        self.0.read().contains(&shard)
    }

    pub(super) fn add(&self, shard: ShardId) {
        if !self.has(shard) {
            self.0.write().insert(shard);
        }
    }

    pub(super) fn remove(&self, shard: ShardId) {
        self.0.write().remove(&shard);
    }
}

impl Bodies {
    /// Any call confirms its replica. This covers those that only feeds and other nodes read.
    pub(super) async fn keep_catching_up(self: Arc<Self>) {
        let routes = self.node.watch_routes();
        loop {
            let mut behind: Vec<_> = routes.borrow().keys().copied().collect();
            behind.retain(|&shard| !self.caught_up.has(shard) && shard != ShardId::CATALOG);
            behind.retain(|&shard| self.node.route(shard).answers);
            join_all(behind.into_iter().map(|shard| self.node.confirm(shard))).await;
            tokio::time::sleep(TEND_PERIOD).await;
        }
    }
}
