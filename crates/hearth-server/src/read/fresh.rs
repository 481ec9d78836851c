//! Whether this server's own answers are fresh.
//!
//! The rule is the readers' own, made stricter. An answer is fresh only if a majority confirmed
//! this replica after the request came, and the answer leaves within [`FRESH_MS`] of its coming, on
//! a clock that counts time asleep. No lease is kept from one request to the next. So a leader that
//! was frozen and deposed, whether before its confirmation or after, says "stale".

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hearth_client::now_ms;
use hearth_core::Seq;
use hearth_core::limits::FRESH_MS;
use hearth_store::ShardId;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::Rounds;
use crate::node::Node;

/// How long a read waits for a majority before it is answered as stale.
const WAIT: Duration = Duration::from_secs(1);
/// The same, if the last read of the shard waited in vain.
const WAIT_AGAIN: Duration = Duration::from_millis(200);

/// A group's head, at or past what a majority had when it was asked for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Confirmed {
    pub(crate) epoch: u32,
    pub(crate) seq: Seq,
}

/// When a request came.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    at_ms: u64,
}

impl Asked {
    pub(super) fn now() -> Self {
        Self { at_ms: now_ms() }
    }

    /// Whether what was confirmed for the request still counts as fresh.
    pub(super) fn is_recent(self) -> bool {
        now_ms() - self.at_ms < FRESH_MS
    }
}

/// Merges all reads of one shard into rounds of confirmation.
pub(super) struct Confirmations {
    rounds: Rounds<()>,
    failing: AtomicBool,
}

impl Confirmations {
    pub(super) fn new(runtime: Handle) -> Self {
        Self {
            rounds: Rounds::new(runtime),
            failing: AtomicBool::new(false),
        }
    }

    /// Whether this node's replica was found, after this call, to hold all that is committed.
    pub(super) async fn confirm(&self, node: &Arc<Node>, shard: ShardId) -> bool {
        let node = node.clone();
        let round = move || {
            let node = node.clone();
            async move {
                let confirmed = timeout(WAIT, node.confirm(shard)).await;
                (confirmed.ok().and_then(Result::ok), Duration::ZERO)
            }
        };
        let wait = match self.failing.load(Relaxed) {
            true => WAIT_AGAIN,
            false => WAIT,
        };
        let confirmed = matches!(timeout(wait, self.rounds.join(round)).await, Ok(Some(())));
        self.failing.store(!confirmed, Relaxed);
        confirmed
    }
}
