//! A node that is removed keeps no body, since no retraction will reach it again.
//!
//! Its shards take their bodies with them, but in the background, and the node may stop or crash
//! first. So it is not removed until it has erased them all, unless it is away. One that was away
//! erases them as soon as it learns of its removal. Nor is a node called drained before that, as it
//! may be stopped and never started again.
//!
//! A node is away only if no node has a link to it. One that is merely quiet, or that only others can
//! reach, is running.
//!
//! A node whose erasing has come to a stop is removed all the same, and the operator is told.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hearth_replica::NodeId;
use hearth_replica::catalog::Duty;
use hearth_store::bodies::BodyCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Bodies, detour};
use crate::node::{Node, Request};

/// A node answers after this long, and goes on erasing.
const ANSWER_WAIT: Duration = Duration::from_secs(5);
/// Erasing has come to a stop if it has got no further for this long. One file is a few MiB.
const STANDSTILL: Duration = Duration::from_secs(20);

/// How a node's erasing of all its bodies is getting on.
#[derive(Default)]
pub(super) struct Erasure {
    /// So that a hung disk ties up only one thread.
    turn: Arc<tokio::sync::Mutex<()>>,
    /// Until it is done: the fewest bodies and spent files that have been left, and since when.
    least: Mutex<Option<((u64, u64), Instant)>>,
}

/// The catalog's revision at which the node was last told to erase its bodies, or 0.
#[derive(Default)]
pub(super) struct Departure(AtomicU64);

impl Departure {
    /// Whether it was, and has not been given another duty since. It then caches none.
    pub(super) fn has_left(&self, node: &Node) -> bool {
        let left_at = self.0.load(SeqCst);
        let is_back = || {
            let catalog = node.catalog();
            let duty = catalog.duty(node.id());
            catalog.revision() > left_at && matches!(duty, Some(Duty::Serving | Duty::Draining))
        };
        left_at > 0 && !is_back()
    }
}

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
        let turn = self.erasure.turn.clone().lock_owned();
        let erase = move || {
            // The order may be late, and this node have shards again. If it still holds, it is repeated.
            if self.node.catalog().revision() > revision {
                return false;
            }
            self.departure.0.fetch_max(revision, SeqCst);
            (self.erasure.least.lock()).get_or_insert((self.left_to_erase(), Instant::now()));
            let is_erased = self.erase_all().map_err(|error| self.fail(error)) == Ok(true);
            self.erasure.least.lock().take_if(|_| is_erased);
            is_erased
        };
        let in_turn = async {
            let turn = turn.await;
            tokio::task::spawn_blocking(move || (erase(), turn).0).await
        };
        matches!(timeout(ANSWER_WAIT, in_turn).await, Ok(Ok(true)))
    }

    fn left_to_erase(&self) -> (u64, u64) {
        let [texts, parts] = self.usage();
        (
            texts.bodies + parts.bodies,
            texts.spent_files + parts.spent_files,
        )
    }

    /// Whether the node was told to erase its bodies, and its disk hangs or refuses.
    pub(super) fn is_erasure_stuck(&self) -> bool {
        let (left, has_left) = (self.left_to_erase(), self.has_left());
        let mut least = self.erasure.least.lock();
        least.take_if(|_| !has_left);
        if least.is_some_and(|it| left < it.0) {
            *least = Some((left, Instant::now()));
        }
        least.is_some_and(|it| it.1.elapsed() >= STANDSTILL)
    }

    pub(super) fn has_left(&self) -> bool {
        self.departure.has_left(&self.node)
    }

    /// For a node that stops because it was removed.
    pub(crate) fn leave_for_good(&self) -> io::Result<()> {
        self.departure.0.store(u64::MAX, SeqCst);
        let refusal = "some files cannot be overwritten, so destroy its disk";
        (self.erase_all()?.then_some(())).ok_or_else(|| io::Error::other(refusal))
    }

    /// Says whether every file could be overwritten.
    fn erase_all(&self) -> io::Result<bool> {
        let journal = self.discard(|_| true)?;
        let clear = |cache: &BodyCache| {
            cache.open_all()?;
            cache.discard()?;
            cache.settle()
        };
        let (texts, parts) = (clear(&self.cache), clear(&self.parts));
        Ok(texts? & parts? & journal)
    }
}
