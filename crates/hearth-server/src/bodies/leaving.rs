//! A node that is removed keeps no body, since no retraction will reach it again.
//!
//! Its shards take their bodies with them, but in the background, and the node may stop or crash
//! first. So it is not removed until it has erased them all, unless it is away. One that was away
//! erases them as soon as it learns of its removal. Nor is a node called drained before that, as it
//! may be stopped and never started again.
//!
//! A node is away only if no node has a link to it. One that is merely quiet, or that only others can
//! reach, is running.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures_util::future::join_all;
use hearth_replica::NodeId;
use hearth_replica::catalog::Duty;
use serde::{Deserialize, Serialize};

use super::{Bodies, detour};
use crate::node::Request;

/// Tells a node that holds no shard any more to erase its bodies.
#[derive(Clone, Copy, Serialize, Deserialize)]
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
        if let Ok(is_erased) = peers.ask(node, &leave).await {
            return is_erased;
        }
        let ways = detour::ways_to(&self.node, node).await;
        for via in &ways {
            let onward = detour::LeaveOnward { to: node, leave };
            if peers.ask(*via, &onward).await.unwrap_or(false) {
                return true;
            }
        }
        ways.is_empty() && self.is_away(node).await
    }

    /// Whether no node has a link to `node`. Those that only others can reach are asked by way of them.
    pub(crate) async fn is_away(&self, node: NodeId) -> bool {
        let (catalog, linked) = (self.node.catalog(), self.node.peers().linked());
        let is_far = |it: &NodeId| *it != self.node.id() && *it != node && !linked.contains(it);
        let far = catalog.nodes().keys().copied().filter(is_far);
        let far = join_all(far.map(|it| detour::may_reach_from_afar(&self.node, it, node)));
        detour::ways_to(&self.node, node).await.is_empty() && !far.await.contains(&true)
    }

    pub(super) async fn leave(self: Arc<Self>, Leave { revision }: Leave) -> bool {
        let erase = move || {
            // The order may be late, and this node have shards again. If it still holds, it is repeated.
            if self.node.catalog().revision() > revision {
                return false;
            }
            self.left_at.fetch_max(revision, SeqCst);
            self.erase_all().map_err(|error| self.fail(error)) == Ok(true)
        };
        tokio::task::spawn_blocking(erase).await.unwrap_or(false)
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
        let refusal = "some files cannot be overwritten, so destroy its disk";
        (self.erase_all()?.then_some(())).ok_or_else(|| io::Error::other(refusal))
    }

    /// Says whether every file could be overwritten.
    fn erase_all(&self) -> io::Result<bool> {
        self.discard(|_| true)?;
        let (texts, parts) = (self.cache.settle(), self.parts.settle());
        Ok(texts? & parts?)
    }
}
