//! When to greet another server, because the one in use has let an unwatched group become overdue.
//!
//! It may be withholding a retraction, so the first try comes at once, unless it says that the whole host is late.
//! That word could be a lie, so it puts the try off only for some minutes. A move costs the host far more than a
//! greeting, so the client stays if the other server says that it is swamped, and then tries ever more rarely.

use hearth_core::backoff::Backoff;
use rand::{Rng, rngs::SmallRng};

/// The pause after a try whose server was not reached.
const PAUSE: Backoff = Backoff::new(1_000, SWAMPED.first_ms);
/// The least pause after one whose server was reached, and may be putting it off.
const REACHED: Backoff = Backoff::new(10_000, SWAMPED.first_ms);
/// The pause after one whose server was swamped.
const SWAMPED: Backoff = Backoff::new(64_000, 512_000);
/// For how long the word that the host is late is believed unchecked. Each client draws its own time.
const BELIEVED_MS: std::ops::Range<u64> = 60_000..300_000;

/// The tries since some group became overdue.
pub(super) struct Scouting {
    tries: u32,
    next_ms: u64,
    /// Until when the server in use is believed, if it says that the host is late.
    believed_ms: u64,
    /// How many tries have found a swamped server.
    swamped: u32,
}

impl Scouting {
    pub(super) fn new(now_ms: u64, rng: &mut SmallRng) -> Self {
        Self {
            tries: 0,
            next_ms: now_ms,
            believed_ms: now_ms + rng.random_range(BELIEVED_MS),
            swamped: 0,
        }
    }

    /// When the next try is due, if the host is said to be late until `late_ms`.
    pub(super) fn due_ms(&self, late_ms: u64) -> u64 {
        self.next_ms.max(late_ms.min(self.believed_ms))
    }

    /// Counts a try, and says how many there were before it.
    pub(super) fn take_turn(&mut self, now_ms: u64) -> usize {
        self.next_ms = now_ms + PAUSE.ms(self.tries);
        self.tries += 1;
        self.tries as usize - 1
    }

    pub(super) fn reached(&mut self, now_ms: u64) {
        self.next_ms = self
            .next_ms
            .max(now_ms + REACHED.ms(self.tries.saturating_sub(1)));
    }

    pub(super) fn found_swamped(&mut self, now_ms: u64) {
        self.next_ms = now_ms + SWAMPED.ms(self.swamped);
        self.swamped += 1;
    }

    pub(super) fn has_found_swamped(&self) -> bool {
        self.swamped > 0
    }
}
