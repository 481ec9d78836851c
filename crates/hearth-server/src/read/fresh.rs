//! Whether this server's own answers are fresh.
//!
//! The rule is the readers' own, made stricter. An answer is fresh only if a majority confirmed
//! this replica after the request came, and the answer leaves within [`FRESH_MS`] of its coming, on
//! a clock that counts time asleep. No lease is kept from one request to the next. So a leader that
//! was frozen and deposed, whether before its confirmation or after, says "stale".

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use hearth_client::now_ms;
use hearth_core::limits::FRESH_MS;
use hearth_core::wire::Call;
use hearth_store::ShardId;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::Rounds;
use crate::node::Node;
use crate::turns::Line;

/// How long a read waits for a majority before it is answered as stale.
const WAIT: Duration = Duration::from_secs(1);
/// The same, if the last read of the shard waited in vain.
const WAIT_AGAIN: Duration = Duration::from_millis(200);
/// How many more of those it waits while the shard has a leader. That shard is busy, and a stale answer
/// would only be asked for again.
const BUSY_WAITS: u32 = 20;
/// How long a check of access waits for a shard that is slow to apply. A relay waits a little longer for its answer.
const CHECK_WAIT: Duration = Duration::from_secs(18);
/// One round serves all the views that were in line when it began, for this long.
const SHARED_MS: u64 = 150;

/// When a request came.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub(super) at_ms: u64,
}

impl Asked {
    pub(super) fn now() -> Self {
        Self { at_ms: now_ms() }
    }

    /// The same for a request that has since stood in line. It counts as having come at most [`SHARED_MS`] ago.
    pub(super) fn after_waiting(self) -> Self {
        let at_ms = self.at_ms.max(now_ms().saturating_sub(SHARED_MS));
        Self { at_ms }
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
    /// When the last round that succeeded began.
    confirmed_ms: Arc<AtomicU64>,
}

impl Confirmations {
    pub(super) fn new(runtime: Handle) -> Self {
        Self {
            rounds: Rounds::new(runtime),
            failing: AtomicBool::new(false),
            confirmed_ms: Arc::default(),
        }
    }

    /// Whether this node's replica was found, after it was `asked`, to hold all that is committed.
    pub(super) async fn confirm(&self, node: &Arc<Node>, shard: ShardId, asked: Asked) -> bool {
        if self.confirmed_ms.load(Acquire) > asked.at_ms {
            return true;
        }
        let shared = (node.clone(), self.confirmed_ms.clone());
        let round = move || {
            let (node, confirmed_ms) = shared.clone();
            async move {
                let came_ms = now_ms();
                let confirmed = while_led(|| is_led(&node, shard), WAIT, node.confirm(shard)).await;
                // A node that was away may also have missed what is in no shard's log.
                let confirmed = confirmed.and_then(Result::ok);
                let is_current = confirmed.is_some() && node.catch_up(shard, came_ms, WAIT).await;
                hearth_client::count!("confirmations");
                confirmed_ms.fetch_max(came_ms * u64::from(is_current), Release);
                (is_current.then_some(()), Duration::ZERO)
            }
        };
        let wait = match self.failing.load(Relaxed) {
            true => WAIT_AGAIN,
            false => WAIT,
        };
        let confirmed = while_led(|| is_led(node, shard), wait, self.rounds.join(round)).await;
        let confirmed = confirmed.flatten().is_some();
        self.failing.store(!confirmed, Relaxed);
        confirmed
    }

    /// Whether the last read waited in vain.
    pub(super) fn is_failing(&self) -> bool {
        self.failing.load(Relaxed)
    }
}

/// Confirms a [check of access](is_access_check) for as long as a shard that is slow to apply takes.
pub(super) async fn confirm_late(node: &Node, shard: ShardId, asked: Asked) -> bool {
    let left = CHECK_WAIT.saturating_sub(Duration::from_millis(now_ms() - asked.at_ms));
    is_led(node, shard)
        && timeout(left, node.confirm(shard)).await == Ok(Ok(()))
        && node.catch_up(shard, asked.at_ms, WAIT).await
}

/// Whether a server makes this call to let a reader into a feed. It must be confirmed after it came, but need not be
/// fresh, since the feed shuts out whoever loses access later. A reader who is kept out gets no retraction.
pub(super) fn is_access_check(call: &Call, line: Line<'_>) -> bool {
    matches!((call, line), (Call::GetMembers(_), Line::Checks))
}

fn is_led(node: &Node, shard: ShardId) -> bool {
    node.route(shard).leader.is_some()
}

/// Waits for `work` for `wait`, and some seconds more for as long as its shard has a leader.
async fn while_led<T>(
    is_led: impl Fn() -> bool,
    mut wait: Duration,
    work: impl Future<Output = T>,
) -> Option<T> {
    let mut work = std::pin::pin!(work);
    for _ in 0..=BUSY_WAITS {
        if let Ok(done) = timeout(wait, &mut work).await {
            return Some(done);
        }
        is_led().then_some(())?;
        wait = WAIT_AGAIN;
    }
    None
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_busy_shard_is_waited_for_after_a_failure_but_not_a_leaderless_or_a_silent_one() {
        let (busy, silent) = (3 * WAIT, Duration::from_millis(FRESH_MS));
        for (is_led, takes, is_confirmed) in [
            (true, busy, true),
            (false, busy, false),
            (true, silent, false),
        ] {
            let confirmed = while_led(|| is_led, WAIT_AGAIN, sleep(takes)).await;
            assert_eq!(confirmed.is_some(), is_confirmed);
        }
    }
}
