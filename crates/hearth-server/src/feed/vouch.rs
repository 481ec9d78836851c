//! For how long a feed may send bodies.
//!
//! A feed that is behind, or cut off, may lack a retraction that has been acknowledged. So it sends
//! bodies only for a while after it asked for a head that a majority confirmed, and that it has
//! reached.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_client::now_ms;

use crate::bodies::RENEWED_AFTER_MS;
use crate::node::orders::CONFIRMED_FOR_MS;

/// The time until which bodies may be sent, on a clock that counts sleep.
#[derive(Default)]
pub(super) struct Vouch(AtomicU64);

impl Vouch {
    /// The feed has reached a confirmed head that it asked for at this time.
    pub(super) fn renew(&self, asked_ms: u64) {
        self.0.fetch_max(asked_ms + CONFIRMED_FOR_MS, Relaxed);
    }

    pub(super) fn holds(&self) -> bool {
        now_ms() < self.0.load(Relaxed)
    }

    /// The time until it should be renewed.
    pub(super) fn due_in(&self) -> Duration {
        let due_ms = (self.0.load(Relaxed) + RENEWED_AFTER_MS).saturating_sub(CONFIRMED_FOR_MS);
        Duration::from_millis(due_ms.saturating_sub(now_ms()))
    }
}
