//! Walking a relay's crowds no more often than its other connections get a turn.
//!
//! Walkers judge their round by their own time alone, which is about half of what their writes cost: the system
//! delivers them and takes the acknowledgments. So on full cores they would write to each reader every few
//! milliseconds, while polls, greetings and live edits waited seconds behind them. A longer round costs the readers
//! nothing that a full relay would not, and sends the same entries in fewer packets. See `journal/full-relays.md`.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

use super::Feeds;

/// How often the wait for a turn is measured.
const PERIOD: Duration = Duration::from_millis(50);
/// No round is stretched beyond this.
const LONGEST_ROUND: Duration = Duration::from_millis(200);
/// A wait counts only as far as it has stood for so many measurements, so one stall costs nothing more.
const STANDING: usize = 3;
/// A round that is longer than the waits shrinks by this part with each measurement.
const EASING: u32 = 16;

/// The least round that the waits so far call for.
#[derive(Default)]
struct Waits {
    latest: [Duration; STANDING],
    round: Duration,
}

impl Waits {
    fn note(&mut self, wait: Duration) -> Duration {
        self.latest.rotate_right(1);
        self.latest[0] = wait;
        let standing = self.latest.into_iter().fold(LONGEST_ROUND, Duration::min);
        self.round = standing.max(self.round - self.round / EASING);
        self.round
    }
}

impl Feeds {
    /// Has the walkers give way to the connections on these threads, for as long as this is polled.
    pub(crate) async fn yield_to(self: Arc<Self>, connections: Handle) {
        let mut waits = Waits::default();
        loop {
            sleep(PERIOD).await;
            let began = Instant::now();
            let turn = timeout(LONGEST_ROUND, connections.spawn(async { Instant::now() })).await;
            let wait = (turn.ok().and_then(Result::ok)).map_or(LONGEST_ROUND, |at| at - began);
            self.walkers.set_least_round(waits.note(wait));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_wait_stretches_the_round_and_that_ends_with_it() {
        let mut waits = Waits::default();
        let mut round_after = |wait_ms, times| {
            let rounds = (0..times).map(|_| waits.note(Duration::from_millis(wait_ms)));
            rounds.fold(Duration::ZERO, |_, last| last).as_millis()
        };
        assert_eq!(round_after(5_000, 2), 0);
        assert_eq!(round_after(40, 3), 40);
        assert_eq!(round_after(5_000, 3), 200);
        assert_eq!(round_after(0, 100), 0);
    }
}
