//! For how long a view that nobody is looking at may keep its bodies without news.
//!
//! A retracted text must leave a personal server's disk within 30 seconds. A server that talks, and yet does not bring
//! the view to a confirmed head, may be holding one back, be it only for want of time. So the bodies go, and a look
//! fetches them again. Time offline does not count, and neither does an outage that the server admits to: those are
//! what the bodies are kept for. A server that is too slow to greet or to speak looks the same as a dead line.

use hearth_core::limits::FRESH_MS;

/// The bodies go after this long, which leaves time to erase them from the disk.
const LIMIT_MS: u64 = 26_000;
/// A server counts as talking for this long after its last bytes.
const TALKING_MS: u64 = 10_000;

/// The time in reach of a server since a view was last known to hold all that was saved.
#[derive(Default)]
pub(super) struct Exposure {
    ms: u64,
    /// The time up to which that is counted.
    counted_ms: u64,
}

impl Exposure {
    /// Counts the time until now. `heard_ms` is when the server in use last spoke, and `known_ms` the time as of which
    /// the view is whole.
    pub(super) fn count(&mut self, now_ms: u64, heard_ms: Option<u64>, known_ms: u64) {
        let since_ms = std::mem::replace(&mut self.counted_ms, now_ms);
        // A longer step has been time asleep.
        let until_ms = heard_ms.map_or(0, |it| now_ms.min(it.min(since_ms) + TALKING_MS));
        self.ms = (self.ms + until_ms.saturating_sub(since_ms)).min(now_ms - known_ms);
    }

    /// The time until now was spent with no connection.
    pub(super) fn skip(&mut self, now_ms: u64) {
        self.counted_ms = now_ms;
    }

    /// The server has said that it can confirm nothing. It must say so again before long.
    pub(super) fn excuse(&mut self) {
        self.ms = self.ms.min(FRESH_MS / 2);
    }

    pub(super) fn is_over(&self) -> bool {
        self.ms >= LIMIT_MS
    }

    /// When to count again.
    pub(super) fn due_ms(&self) -> Option<u64> {
        let left_ms = LIMIT_MS.checked_sub(self.ms).filter(|it| *it > 0)?;
        Some(self.counted_ms + left_ms.clamp(TALKING_MS / 20, TALKING_MS / 2))
    }
}
