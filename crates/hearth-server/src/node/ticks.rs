//! Times that all of a host's servers keep together.
//!
//! A short message costs a node a wake-up and a packet, and far less if it comes with others. So what nobody waits for
//! is sent on ticks of the wall clock, by every server at once. Clocks that disagree cost only that saving.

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

    /// Waits for the next tick, which is at least half a period after the last wait ended. It may be cancelled.
    pub(crate) async fn wait(&mut self) {
        sleep_until(self.next).await;
        let periods = self.next.elapsed().div_duration_f64(self.period) + 1.5;
        self.next += self.period * periods as u32;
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
        ticks.wait().await;
        let first = Instant::now();
        for (held_ms, ends_ms) in [(30, 100), (170, 270), (0, 400), (220, 620), (0, 700)] {
            sleep(ms(held_ms)).await;
            ticks.wait().await;
            assert_eq!(first.elapsed(), ms(ends_ms));
        }
    }
}
