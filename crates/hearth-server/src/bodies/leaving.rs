//! A node that is removed keeps no body, since no retraction will reach it again.
//!
//! Its shards take their bodies with them, but in the background, and the node may stop or crash
//! first. So it is not removed until it has erased them all, unless it is away. One that was away
//! erases them as soon as it learns of its removal. Nor is a node called drained before that, as it
//! may be stopped and never started again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use hearth_replica::NodeId;
use hearth_replica::catalog::Duty;
use serde::{Deserialize, Serialize};

use super::Bodies;
use crate::node::Request;

/// Tells a node that holds no shard any more to erase its bodies.
#[derive(Serialize, Deserialize)]
pub(super) struct Leave {
    /// The catalog's revision that says so.
    revision: u64,
}

impl Request for Leave {
    const NAME: &'static str = "erase bodies";
    /// Whether they are gone from its disk.
    type Reply = bool;
}

impl Bodies {
    /// Has a leaving node erase its bodies. Says whether it has, or is away and so cannot.
    pub(crate) async fn dismiss(&self, node: NodeId, revision: u64) -> bool {
        let (peers, leave) = (self.node.peers(), Leave { revision });
        let is_other = node != self.node.id();
        tokio::select! {
            biased;
            () = peers.until_quiet(node), if is_other => true,
            erased = peers.ask(node, &leave) => erased.unwrap_or(false),
        }
    }

    pub(super) async fn leave(self: Arc<Self>, Leave { revision }: Leave) -> bool {
        self.left_at.fetch_max(revision, SeqCst);
        let erase = move || self.erase_all().map_err(|error| self.fail(error));
        matches!(tokio::task::spawn_blocking(erase).await, Ok(Ok(())))
    }

    /// Whether the node was told to erase its bodies, and has not been given another duty since. It
    /// then caches none.
    pub(super) fn has_left(&self) -> bool {
        let left_at = self.left_at.load(SeqCst);
        let is_back = || {
            let catalog = self.node.catalog();
            let duty = catalog.duty(self.node.id());
            catalog.revision() > left_at && matches!(duty, Some(Duty::Serving | Duty::Draining))
        };
        left_at > 0 && !is_back()
    }

    /// For a node that stops because it was removed.
    pub(crate) fn leave_for_good(&self) -> io::Result<()> {
        self.left_at.store(u64::MAX, SeqCst);
        self.erase_all()
    }

    fn erase_all(&self) -> io::Result<()> {
        self.discard_all()?;
        self.cache.settle().and(self.parts.settle())
    }
}
