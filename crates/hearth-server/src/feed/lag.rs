//! How long this process keeps its crowds waiting, and which readers are told to look for a quicker relay.
//!
//! Relays do not know each other. So one that lags says by how much to a few readers, each of whom greets another,
//! and moves only if that one states clearly less. Each who leaves has two more told. So relays that are
//! all as busy cost each other a few handshakes a second, and one that is weaker than the rest is soon relieved.
//! Lag comes and goes on every relay of a busy host. So the one that lags states the least that it has lately had, and
//! the other its most. Advice that nobody takes becomes rare. `journal/shedding.md` has the figures.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_client::count;

use super::Feeds;

/// The lag is sampled this often, and averaged over about so many samples.
const PERIOD: Duration = Duration::from_millis(250);
const SAMPLES: f32 = 5.0;
/// For so many periods it must have stood.
const STANDING: usize = 16;
/// After so many readers in a row were told in vain, one is told in each so many periods.
const IN_VAIN: usize = 8;
/// Nobody is told of less than this.
const HARMLESS_MS: f32 = 20.0;
/// The fewest and the most probes whose median counts.
const PROBES: (usize, usize) = (8, 512);
/// At most one probe in so many is answered with advice. Readers probe every three seconds, so a tenth of them can
/// leave in a second, and the lag that others state keeps up with that.
const TOLD_PART: usize = 3;
/// A reader who leaves within this long has taken the advice.
const HEEDED: Duration = Duration::from_secs(3);
/// Clients heed no advice sooner after the last.
const TOLD_AGAIN: Duration = Duration::from_secs(30);

pub(super) struct Lag {
    ms: f32,
    /// What it was in each of the last periods.
    recent: VecDeque<f32>,
    sampled: Instant,
    /// How much further behind than usual each reader was who has probed.
    behind: Vec<Duration>,
    /// How many more may be told in this period, and how many have left in it.
    to_tell: usize,
    left: usize,
    /// How many were told since one last left, and how many periods have passed since one was.
    in_vain: usize,
    untold: usize,
}

impl Lag {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            ms: 0.0,
            recent: [0.0; STANDING].into(),
            sampled: now,
            behind: Vec::new(),
            to_tell: 0,
            left: 0,
            in_vain: 0,
            untold: 0,
        }
    }

    /// A sample is the `longest_wait` for a walker, which shows a lack of cores, and the median reader's
    /// lateness, which shows a full network but not a few slow lines.
    fn sample(&mut self, longest_wait: impl FnOnce() -> Duration, now: Instant) {
        let periods = (now - self.sampled).div_duration_f32(PERIOD);
        if periods < 1.0 {
            return;
        }
        let (mut sample, probes) = (longest_wait(), self.behind.len());
        if probes >= PROBES.0 {
            sample += *self.behind.select_nth_unstable(probes / 2).1;
            self.behind.clear();
        }
        self.ms += (sample.as_secs_f32() * 1e3 - self.ms) / SAMPLES;
        self.ms *= (1.0 - 1.0 / SAMPLES).powf(periods.floor() - 1.0);
        for _ in 0..STANDING.min(periods as usize) {
            self.recent.pop_front();
            self.recent.push_back(self.ms);
        }
        self.in_vain *= usize::from(self.left == 0);
        self.untold += periods as usize;
        let first = usize::from(self.in_vain < IN_VAIN || self.untold >= IN_VAIN);
        self.to_tell = first + (2 * std::mem::take(&mut self.left)).min(probes / TOLD_PART);
        self.sampled = now;
    }

    fn least_ms(&self) -> f32 {
        self.recent.iter().copied().fold(self.ms, f32::min)
    }

    fn most_ms(&self) -> f32 {
        self.recent.iter().copied().fold(self.ms, f32::max)
    }

    /// Takes a probe, and says whether its sender is to be told, if it `may_be`.
    fn note(&mut self, behind: Duration, may_be: bool) -> bool {
        if self.behind.len() < PROBES.1 {
            self.behind.push(behind);
        }
        let is_told = may_be && self.to_tell > 0 && self.least_ms() > HARMLESS_MS;
        if is_told {
            (self.to_tell, self.in_vain, self.untold) = (self.to_tell - 1, self.in_vain + 1, 0);
        }
        is_told
    }
}

impl Feeds {
    /// How long a frame may lately have waited to reach a reader, beyond the reader's own distance.
    pub(crate) fn lag_ms(&self) -> u32 {
        let mut lag = self.lag.lock();
        lag.sample(|| self.walkers.take_longest_wait(), Instant::now());
        lag.most_ms() as u32
    }
}

/// Whether one client of a relay has been told of its lag. It is dropped when that client leaves.
pub(crate) struct Advice {
    feeds: Arc<Feeds>,
    told: Option<Instant>,
}

impl Advice {
    pub(crate) fn new(feeds: Arc<Feeds>) -> Self {
        Self { feeds, told: None }
    }

    /// The client is in a crowd, and this much further behind than usual. Gives the lag, if it is to be told.
    pub(crate) fn on_probe(&mut self, behind: Duration) -> Option<u32> {
        let mut lag = self.feeds.lag.lock();
        lag.sample(|| self.feeds.walkers.take_longest_wait(), Instant::now());
        let may_be = self.told.is_none_or(|at| at.elapsed() > TOLD_AGAIN);
        lag.note(behind, may_be).then(|| {
            count!("readers_shed.told");
            self.told = Some(Instant::now());
            lag.least_ms() as u32
        })
    }
}

impl Drop for Advice {
    fn drop(&mut self) {
        if self.told.is_some_and(|at| at.elapsed() < HEEDED) {
            count!("readers_shed.left");
            self.feeds.lag.lock().left += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::wire::Lagging;

    use super::*;

    /// The readers of relays that begin with 2,500 each and pay so much for a send, after half a minute.
    /// Then how many were told, how many moved, and the most who did in one period.
    fn settled<const N: usize>(sends_us: [u64; N]) -> ([usize; N], [usize; 3]) {
        settled_by(|_, relay| sends_us[relay])
    }

    /// The same, where a send's cost is given for each period and relay.
    fn settled_by<const N: usize>(
        send_us: impl Fn(usize, usize) -> u64,
    ) -> ([usize; N], [usize; 3]) {
        let mut now = Instant::now();
        let (mut relays, mut readers) = ([(); N].map(|()| Lag::new(now)), [2500; N]);
        let [mut told, mut moved, mut most] = [0; 3];
        for period in 0..120 {
            now += PERIOD;
            for from in 0..N {
                let round = Duration::from_micros(send_us(period, from) * readers[from] as u64);
                relays[from].sample(|| round, now);
            }
            for from in 0..N {
                for _ in 0..readers[from] / 12 {
                    if relays[from].note(Duration::ZERO, true) {
                        told += 1;
                        let (to, lag_ms) = (
                            (from + 1 + told % (N - 1)) % N,
                            relays[from].least_ms() as u32,
                        );
                        if (Lagging { lag_ms }).is_outdone_by(relays[to].most_ms() as u32) {
                            (readers[from], readers[to]) = (readers[from] - 1, readers[to] + 1);
                            relays[from].left += 1;
                        }
                    }
                }
                (moved, most) = (moved + relays[from].left, relays[from].left.max(most));
            }
        }
        (readers, [told, moved, most])
    }

    #[test]
    fn a_weak_relay_sheds_readers_a_few_at_a_time_and_none_comes_back() {
        let (readers, [_, moved, most]) = settled([40, 10, 10, 10]);
        assert!((700..1300).contains(&readers[0]), "{readers:?}");
        assert_eq!(moved, 2500 - readers[0]);
        assert!(most < 2500 / 30, "{most}");
    }

    #[test]
    fn relays_that_are_as_busy_as_each_other_cost_few_handshakes_and_quick_ones_none() {
        assert_eq!(settled([100, 110]), ([2500; 2], [40, 0, 0]));
        assert_eq!(settled([1, 7]), ([2500; 2], [0; 3]));
    }

    #[test]
    fn lag_that_comes_and_goes_on_every_relay_moves_nobody() {
        let send_us = |period: usize, relay: usize| {
            if (period / 3 + relay).is_multiple_of(4) {
                400
            } else {
                40
            }
        };
        let (readers, [told, moved, _]) = settled_by::<4>(send_us);
        assert_eq!((readers, moved), ([2500; 4], 0));
        assert!(told < 100, "{told}");
    }

    #[test]
    fn most_readers_being_late_is_lag_and_a_few_is_not_and_it_is_forgotten() {
        for (late, expected_ms) in [(40, 0), (60, 200)] {
            let now = Instant::now();
            let mut lag = Lag::new(now);
            (0..100).for_each(|it| _ = lag.note(Duration::from_secs((it < late).into()), true));
            lag.sample(Duration::default, now + PERIOD);
            assert_eq!(lag.ms as u32, expected_ms);
            lag.sample(|| PERIOD, now + 100 * PERIOD);
            assert_eq!(lag.ms as u32, 0);
        }
    }
}
