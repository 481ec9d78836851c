//! How long a frame waits to fill.
//!
//! A send costs about the same whatever it carries, so a feed's cost is readers times frames. A
//! small audience gets each entry at once. A large one gets fewer, longer frames. The first entry
//! after a quiet spell never waits.

use std::time::{Duration, Instant};

/// The longest that a frame waits, whatever the audience.
const MOST: Duration = Duration::from_millis(200);
/// A relay repeats its wish every second, so one that is this old is no longer meant.
const WISH_LASTS: Duration = Duration::from_secs(3);

/// The least time between frames that one process sends to `readers` sockets.
///
/// It grows more slowly than the audience: a few readers cost a sliver of a core and wait for
/// nothing, and a process with thousands is there to serve them and can spend its cores.
pub(super) fn interval_for(readers: usize) -> Duration {
    let interval_us = 250.0 * (readers.saturating_sub(1) as f64).powf(2.0 / 3.0);
    Duration::from_micros(interval_us as u64).min(MOST)
}

/// About how many readers a process has, if it sends frames this far apart.
pub(super) fn readers_for(interval: Duration) -> usize {
    (interval.as_micros() as f64 / 250.0).powf(1.5).round() as usize + 1
}

/// The longest interval that any relay downstream has lately asked for. Relays cannot sign, so
/// they cannot join frames themselves.
#[derive(Default)]
pub(super) struct Wish(Option<(Duration, Instant)>);

impl Wish {
    pub(super) fn make(&mut self, interval: Duration, now: Instant) {
        if interval >= self.interval(now) {
            self.0 = Some((interval.min(MOST), now));
        }
    }

    pub(super) fn interval(&self, now: Instant) -> Duration {
        self.0
            .filter(|(_, made)| now.duration_since(*made) < WISH_LASTS)
            .map_or(Duration::ZERO, |(interval, _)| interval)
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
        assert_eq!(readers_for(interval_for(2500)), 2500);
    }

    #[test]
    fn the_longest_wish_counts_until_it_is_no_longer_repeated() {
        let (start, mut wish) = (Instant::now(), Wish::default());
        let (long, short) = (Duration::from_millis(40), Duration::from_millis(5));
        wish.make(long, start);
        wish.make(short, start);
        assert_eq!(wish.interval(start), long);
        wish.make(short, start + WISH_LASTS);
        assert_eq!(wish.interval(start + WISH_LASTS), short);
    }
}
