//! How long a frame waits to fill.
//!
//! A send costs about the same whatever it carries, so a feed's cost is readers times frames. A
//! small audience gets each entry at once. A large one gets fewer, longer frames. The first entry
//! after a quiet spell never waits.
//!
//! The audience also sets how fast a group takes backlog. A crowd that falls behind, for want of
//! processor or bandwidth, counts as larger until it has caught up, so backlog gives way to it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The longest that a frame waits, whatever the audience.
const MOST: Duration = Duration::from_millis(200);
/// A relay reports its audience every second, so a report that is this old no longer holds.
const REPORT_LASTS: Duration = Duration::from_secs(3);
/// A reader is late if it takes a frame this long after the next was due.
const LATE: Duration = Duration::from_millis(100);
/// A crowd counts as at most this many times its size, in percent.
const MOST_STRAIN: u32 = 800;

/// The least time between frames that one process sends to `readers` sockets.
///
/// It grows more slowly than the audience: a few readers cost a sliver of a core and wait for
/// nothing, and a process with thousands is there to serve them and can spend its cores.
pub(super) fn interval_for(readers: usize) -> Duration {
    let interval_us = 250.0 * (readers.saturating_sub(1) as f64).powf(2.0 / 3.0);
    Duration::from_micros(interval_us as u64).min(MOST)
}

/// How far a crowd is from keeping up.
#[derive(Default)]
pub(super) struct Strain {
    /// The frames that its readers have taken since the last review: in time, and late.
    taken: [AtomicU32; 2],
    /// What it counts for beyond its size, in percent.
    extra: AtomicU32,
}

impl Strain {
    /// One of `readers` took a frame of this age.
    pub(super) fn note(&self, age: Duration, readers: usize) {
        let is_late = age > LATE && age > LATE + interval_for(readers);
        self.taken[usize::from(is_late)].fetch_add(1, Relaxed);
    }

    /// Call it about once a second. A few slow readers change nothing.
    pub(super) fn review(&self) {
        let [in_time, late] = self.taken.each_ref().map(|count| count.swap(0, Relaxed));
        let percent = 100 + self.extra.load(Relaxed);
        let percent = match late > in_time / 3 {
            true => 2 * percent,
            false => percent * 3 / 4,
        };
        let extra = percent.clamp(100, MOST_STRAIN) - 100;
        self.extra.store(extra, Relaxed);
    }

    /// What `readers` count for.
    pub(super) fn weigh(&self, readers: usize) -> usize {
        readers + readers * self.extra.load(Relaxed) as usize / 100
    }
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
    fn a_crowd_counts_for_more_only_while_many_of_it_are_late() {
        let strain = Strain::default();
        let after_a_second_with = |late: u32| {
            for reader in 0..1000 {
                strain.note(if reader < late { 3 * LATE } else { LATE }, 1000);
            }
            strain.review();
            strain.weigh(1000)
        };
        let weights = [200, 500, 500, 500, 500, 0].map(after_a_second_with);
        assert_eq!(weights, [1000, 2000, 4000, 8000, 8000, 6000]);
        assert_eq!([0; 7].map(after_a_second_with)[6], 1000);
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
