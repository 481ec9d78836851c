//! When to greet another server, because the one in use has let an unwatched group become overdue.
//!
//! It may be withholding a retraction, so the first try comes at once. But the whole host may be late, and a move
//! costs it far more than a greeting. So the client stays if the other server says that it is swamped, and then
//! tries no other for a long time.

use hearth_core::backoff::Backoff;

/// The pause after a try whose server was not reached.
const PAUSE: Backoff = Backoff::new(1_000, SWAMPED_MS);
/// The least pause after one whose server was reached, and may be putting it off.
const REACHED: Backoff = Backoff::new(10_000, SWAMPED_MS);
const SWAMPED_MS: u64 = 64_000;

/// The tries since some group became overdue.
#[derive(Default)]
pub(super) struct Scouting {
    tries: u32,
    pub(super) next_ms: u64,
    pub(super) has_found_swamped: bool,
}

impl Scouting {
    /// If a try is due, says how many there were before it.
    pub(super) fn take_turn(&mut self, now_ms: u64) -> Option<usize> {
        (now_ms >= self.next_ms).then(|| {
            self.next_ms = now_ms + PAUSE.ms(self.tries);
            self.tries += 1;
            self.tries as usize - 1
        })
    }

    pub(super) fn reached(&mut self, now_ms: u64) {
        self.next_ms = self
            .next_ms
            .max(now_ms + REACHED.ms(self.tries.saturating_sub(1)));
    }

    pub(super) fn found_swamped(&mut self, now_ms: u64) {
        (self.next_ms, self.has_found_swamped) = (now_ms + SWAMPED_MS, true);
    }
}
