//! For how long a view may go without news.
//!
//! A retracted text must leave the screen, and a personal server's disk, within 30 seconds. A server that does not bring the
//! view to a confirmed head may be holding one back, be it only for want of time. So a view that is watched first tries to
//! jump. As a last resort the bodies go, and are fetched again once it is fresh.
//!
//! Bodies are kept for reading offline and during an outage, and each of those needs evidence: no server's machine is
//! in reach, or a server says that it is cut off. Silence, a late greeting and a failed poll are evidence of neither.

use hearth_core::limits::FRESH_MS;

/// A view that is behind jumps after this long. That leaves time for a second try, and most catch up sooner.
const JUMP_MS: u64 = 20_000;
/// The bodies go after this long, which leaves time to erase them from the disk.
const LIMIT_MS: u64 = 26_000;
/// The least time between two counts.
const STEP_MS: u64 = 500;

/// The time in reach of a server since a view was last known to hold all that was saved.
#[derive(Default)]
pub(super) struct Exposure {
    ms: u64,
    /// What the link's clock of time in reach showed at the last count.
    reach_ms: Option<u64>,
}

impl Exposure {
    /// Counts the time until now, when that clock shows `reach_ms`. The view is whole as of `known_ms`.
    pub(super) fn count(&mut self, now_ms: u64, reach_ms: u64, known_ms: u64) {
        let before_ms = self.reach_ms.replace(reach_ms).unwrap_or(reach_ms);
        self.ms = (self.ms + reach_ms.saturating_sub(before_ms)).min(now_ms - known_ms);
    }

    /// The server has said that it is cut off. It must say so again before long.
    pub(super) fn excuse(&mut self) {
        self.ms = self.ms.min(FRESH_MS / 2);
    }

    pub(super) fn is_over(&self) -> bool {
        self.ms >= LIMIT_MS
    }

    pub(super) fn is_nearly_over(&self) -> bool {
        self.ms >= JUMP_MS
    }

    /// How soon after a count it may come to be nearly over, or over, unless it is.
    pub(super) fn left_ms(&self) -> Option<u64> {
        let next_ms = [JUMP_MS, LIMIT_MS].into_iter().find(|it| *it > self.ms)?;
        Some((next_ms - self.ms).max(STEP_MS))
    }
}
