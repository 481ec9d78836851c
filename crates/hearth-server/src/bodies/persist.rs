//! Getting the bodies of a [share](super::share) from a replica's memory onto its disk.
//!
//! Safety: a receipt is made before the bodies are queued. It is honoured only if the shelf has been
//! written and synced since, by the same run of the node, and has lost nothing meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_replica::ShardId;
use hearth_store::bodies::Shelf;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Bodies;
use super::share::Taken;
use crate::node::Request;

/// A replica whose disk takes longer than this counts as away. The write goes on.
const DISK_WAIT: Duration = Duration::from_secs(5);

/// Stands for bodies that a replica has queued. Sending it back asks for them to be persisted.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Receipt {
    run: u64,
    shelf: ShelfId,
    losses: u64,
}

impl Request for Receipt {
    const NAME: &'static str = "persist bodies";
    type Reply = Taken;
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct ShelfId {
    shard: ShardId,
    has_parts: bool,
}

pub(super) struct Persisting {
    /// Tells this run of the node from earlier ones.
    run: u64,
    /// Each is held while its shelf is persisted, so that a hung disk ties up one thread for each.
    turns: Mutex<BTreeMap<ShelfId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Persisting {
    pub(super) fn new() -> Self {
        Self {
            run: rand::random(),
            turns: Mutex::default(),
        }
    }
}

impl Bodies {
    /// A receipt for the records, or else the parts, that are queued from now on.
    pub(super) fn receipt(&self, shard: ShardId, has_parts: bool) -> Option<Receipt> {
        let (run, shelf) = (self.persisting.run, ShelfId { shard, has_parts });
        let losses = self.shelf(shelf)?.losses();
        Some(Receipt { run, shelf, losses })
    }

    pub(super) async fn persist(self: Arc<Self>, receipt: Receipt) -> Taken {
        let shelf = self.shelf(receipt.shelf);
        let Some(shelf) = shelf.filter(|_| receipt.run == self.persisting.run) else {
            return Taken::Missed;
        };
        let turn = Arc::clone(
            self.persisting
                .turns
                .lock()
                .entry(receipt.shelf)
                .or_default(),
        );
        let persisted = async {
            // Not in a reader's turn: it may wait for a checkpoint, and a checkpoint for it.
            let turn = turn.lock_owned().await;
            let persist = move || {
                let _turn = turn;
                (shelf.persist(receipt.losses)).map_err(|error| self.fail(error))
            };
            spawn_blocking(persist).await
        };
        match timeout(DISK_WAIT, persisted).await {
            Ok(Ok(Ok(true))) => Taken::Stored,
            _ => Taken::Away,
        }
    }

    fn shelf(&self, id: ShelfId) -> Option<Arc<Shelf>> {
        let cache = if id.has_parts {
            &self.parts
        } else {
            &self.cache
        };
        cache.shelf(id.shard).ok()
    }
}
