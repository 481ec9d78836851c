//! Times that all of a host's servers keep together.
//!
//! A short message costs a node a wake-up and a packet, and far less if it comes with others. So what nobody waits for
//! is sent on ticks of the wall clock, by every relay at once. Clocks that disagree cost only that saving.

use std::time::{Duration, UNIX_EPOCH};

use tokio::time::{Instant, sleep_until};

/// The multiples of one period on the wall clock, as that stood when this was made.
pub(crate) struct Ticks {
    period: Duration,
    next: Instant,
}

impl Ticks {
    pub(crate) fn new(period: Duration) -> Self {
        let since_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() % period.as_nanos();
        let next = Instant::now() + period - Duration::from_nanos(since_ns as u64);
        Self { period, next }
    }

    /// Waits for the first tick that is at least `least` away.
    pub(crate) async fn wait(&mut self, least: Duration) {
        let missed = (Instant::now() + least).saturating_duration_since(self.next);
        self.next += self.period * missed.as_nanos().div_ceil(self.period.as_nanos()) as u32;
        sleep_until(self.next).await;
        self.next += self.period;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_waiter_that_is_held_up_stays_on_the_ticks_and_makes_up_for_none() {
        let ms = Duration::from_millis;
        let mut ticks = Ticks::new(ms(100));
        ticks.wait(ms(50)).await;
        let first = Instant::now();
        for (held_ms, tick_ms) in [(0, 100), (30, 200), (270, 600), (0, 700)] {
            sleep(ms(held_ms)).await;
            ticks.wait(ms(50)).await;
            assert_eq!(first.elapsed(), ms(tick_ms));
        }
    }
}
