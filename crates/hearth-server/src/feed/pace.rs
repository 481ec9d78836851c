//! How long a frame waits to fill.
//!
//! A send costs about the same whatever it carries, so a feed's cost is readers times frames. A
//! small audience gets each entry at once. A large one gets fewer, longer frames. The first entry
//! after a quiet spell never waits.

use std::time::{Duration, Instant};

/// The longest that a frame waits, whatever the audience.
const MOST: Duration = Duration::from_millis(200);
/// A relay reports its audience every second, so a report that is this old no longer holds.
const REPORT_LASTS: Duration = Duration::from_secs(3);

/// The least time between frames that one process sends to `readers` sockets.
///
/// It grows more slowly than the audience: a few readers cost a sliver of a core and wait for
/// nothing, and a process with thousands is there to serve them and can spend its cores.
pub(super) fn interval_for(readers: usize) -> Duration {
    let interval_us = 250.0 * (readers.saturating_sub(1) as f64).powf(2.0 / 3.0);
    Duration::from_micros(interval_us as u64).min(MOST)
}

/// The largest audience that any relay downstream has lately reported. Relays cannot sign, so they
/// cannot join frames themselves.
#[derive(Default)]
pub(super) struct Downstream(Option<(usize, Instant)>);

impl Downstream {
    pub(super) fn report(&mut self, readers: usize, now: Instant) {
        if readers >= self.readers(now) {
            self.0 = Some((readers, now));
        }
    }

    pub(super) fn readers(&self, now: Instant) -> usize {
        self.0
            .filter(|(_, heard)| now.duration_since(*heard) < REPORT_LASTS)
            .map_or(0, |(readers, _)| readers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_reader_waits_for_nothing_and_a_crowd_for_a_bounded_time() {
        assert_eq!(interval_for(1), Duration::ZERO);
        assert!(interval_for(100) < interval_for(1000));
        assert_eq!(interval_for(1_000_000), MOST);
    }

    #[test]
    fn the_largest_audience_counts_until_it_is_no_longer_reported() {
        let (start, mut relays) = (Instant::now(), Downstream::default());
        relays.report(2500, start);
        relays.report(10, start);
        assert_eq!(relays.readers(start), 2500);
        relays.report(10, start + REPORT_LASTS);
        assert_eq!(relays.readers(start + REPORT_LASTS), 10);
    }
}
