//! How many feeds that nobody watches may try an upstream by probes of their own.
//!
//! A probe that fails moves its feed, which costs both nodes far more than a round of polls that confirms it late. If
//! rounds are late because all nodes are, thousands of feeds would move to and fro, and keep them late. So each try
//! takes from a store that is enough for all to leave one bad upstream, and that only success or time refills.

use std::time::Duration;

use tokio::time::Instant;

/// The tries in a full store, and the time in which it regains one.
const TRIES: u32 = 2048;
const REGAINED: Duration = Duration::from_millis(100);

/// One upstream's store, as the time at which it will be full.
pub(super) struct Trials(Instant);

impl Trials {
    pub(super) fn new() -> Self {
        Self(Instant::now())
    }

    /// Takes a try, if one is left.
    pub(super) fn take(&mut self, now: Instant) -> bool {
        let is_left = self.0 < now + TRIES * REGAINED;
        if is_left {
            self.0 = self.0.max(now) + REGAINED;
        }
        is_left
    }

    /// A try was answered, and so has moved nothing.
    pub(super) fn give_back(&mut self) {
        self.0 = self.0.checked_sub(REGAINED).unwrap_or(self.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_that_succeed_are_free_and_those_that_fail_run_out() {
        let mut trials = Trials::new();
        let now = Instant::now();
        for _ in 0..4 * TRIES {
            assert!(trials.take(now));
            trials.give_back();
        }
        let mut taken = |now| (0..4 * TRIES).filter(|_| trials.take(now)).count();
        assert_eq!(taken(now), TRIES as usize);
        assert_eq!(taken(now + Duration::from_secs(6)), 60);
    }
}
