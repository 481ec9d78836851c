//! How many edits each of this node's replicas decides, in the long run and now.
//!
//! A move takes longer than a storm or a catch-up lasts, so those must not count. A shard's load is
//! therefore the median of its last ten half minutes. Its *heat* counts only live edits, and so can be
//! the median of the last few seconds. It falls more slowly than it rises, or a leader that is overloaded would look cool.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use hearth_replica::ShardId;
use hearth_replica::catalog::{Effort, MAX_SHARDS};
use hearth_replica::machine::Applied;
use parking_lot::Mutex;

use super::steal::Ticks;
use crate::node::Observer;

const WINDOW_S: u64 = 30;
const WINDOWS: usize = 10;
/// How many seconds a shard's heat is taken over as it rises, and as it falls.
const HEATING_S: usize = 5;
const COOLING_S: usize = 15;
/// The same for the rate that the operator is shown.
const RATE_S: usize = 5;
/// The same for the time that live commands take.
const EFFORT_S: usize = 3;
/// A surge is at least this many edits a second, and this many times the usual number.
const SURGE: (u64, u64) = (10_000, 3);
/// So is backlog from this many senders at once, however slowly it is let in.
const SURGE_SENDERS: usize = 16;
/// It is taken to last this much longer.
const SURGE_ENDS_S: u64 = 5;

pub(super) struct Meter {
    /// Each shard's edits in this second.
    edits: Vec<AtomicU64>,
    /// Those of them that were live.
    live: Vec<AtomicU64>,
    /// Each shard's effort in this second, and in each of the last.
    efforts: Mutex<[BTreeMap<ShardId, Effort>; 1 + EFFORT_S]>,
    past: Mutex<Past>,
}

#[derive(Default)]
struct Past {
    seconds: u64,
    /// Each shard's edits in each window. The first is not over.
    windows: VecDeque<Vec<u64>>,
    loads: Vec<(ShardId, u64)>,
    surge_until_s: u64,
    /// Each shard's live edits in each of the last seconds.
    live: VecDeque<Vec<u64>>,
    /// All edits in each of the last seconds.
    totals: [u64; RATE_S],
    /// The machine's ticks as each of the last seconds began or ended.
    ticks: [Ticks; 1 + EFFORT_S],
}

impl Observer for Meter {
    #[expect(
        clippy::indexing_slicing,
        reason = "there is one for every possible shard"
    )]
    fn applied(&self, shard: ShardId, applied: &Applied) {
        let edits: usize = applied.answers.iter().map(Vec::len).sum();
        self.edits[usize::from(shard.0)].fetch_add(edits as u64, Ordering::Relaxed);
        if applied.live {
            self.live[usize::from(shard.0)].fetch_add(edits as u64, Ordering::Relaxed);
        }
    }

    fn decided(&self, shard: ShardId, took: Duration) {
        let [present, ..] = &mut *self.efforts.lock();
        let effort = present.entry(shard).or_default();
        effort.commands += 1;
        effort.took_us += took.as_micros() as u64;
    }
}

/// The median of a shard's counts in `N` windows, of which the missing ones count as empty.
#[expect(
    clippy::indexing_slicing,
    reason = "there is one for every possible shard"
)]
fn median<const N: usize>(windows: &VecDeque<Vec<u64>>, shard: u16) -> u64 {
    let mut counts = [0; N];
    for (count, window) in counts.iter_mut().zip(windows) {
        *count = window[usize::from(shard)];
    }
    counts.sort_unstable();
    counts[N / 2]
}

impl Meter {
    pub(super) fn new() -> Self {
        Self {
            edits: (0..MAX_SHARDS).map(|_| AtomicU64::new(0)).collect(),
            live: (0..MAX_SHARDS).map(|_| AtomicU64::new(0)).collect(),
            efforts: Mutex::default(),
            past: Mutex::default(),
        }
    }

    /// So many `senders` have backlog unanswered here now.
    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub(super) fn end_second(&self, senders: usize) {
        let mut efforts = self.efforts.lock();
        efforts.rotate_right(1);
        efforts[0].clear();
        drop(efforts);
        let past = &mut *self.past.lock();
        if past.seconds.is_multiple_of(WINDOW_S) {
            let load = |it| (ShardId(it), median::<WINDOWS>(&past.windows, it) / WINDOW_S);
            past.loads = (0..MAX_SHARDS).map(load).filter(|it| it.1 > 0).collect();
            past.windows.truncate(WINDOWS - 1);
            past.windows.push_front(vec![0; self.edits.len()]);
        }
        past.seconds += 1;
        past.ticks.rotate_right(1);
        past.ticks[0] = Ticks::read();
        let live = self.live.iter().map(|it| it.swap(0, Ordering::Relaxed));
        past.live.truncate(COOLING_S - 1);
        past.live.push_front(live.collect());
        let mut total = 0;
        for (window, edits) in past.windows[0].iter_mut().zip(&self.edits) {
            let edits = edits.swap(0, Ordering::Relaxed);
            *window += edits;
            total += edits;
        }
        past.totals[past.seconds as usize % RATE_S] = total;
        let usual: u64 = past.loads.iter().map(|(_, load)| load).sum();
        if total >= SURGE.0.max(SURGE.1 * usual) || senders >= SURGE_SENDERS {
            past.surge_until_s = past.seconds + SURGE_ENDS_S;
        }
    }

    /// The edits a second that all replicas here have decided in the last few seconds.
    pub(super) fn rate(&self) -> u64 {
        (self.past.lock().totals.iter().sum::<u64>()).div_ceil(RATE_S as u64)
    }

    /// The effort of each shard that has had live commands in the last few seconds, with the time that was stolen.
    pub(super) fn efforts(&self) -> Vec<(ShardId, Effort)> {
        let [last, .., first] = self.past.lock().ticks;
        let percent = last.stretch_percent(first);
        let mut sums = BTreeMap::<ShardId, Effort>::new();
        for (shard, effort) in self.efforts.lock().iter().skip(1).flatten() {
            let sum = sums.entry(*shard).or_default();
            sum.commands += effort.commands;
            sum.took_us += effort.took_us * percent / 100;
        }
        Vec::from_iter(sums)
    }

    /// The live edits a second of each shard that has any now.
    pub(super) fn heats(&self) -> Vec<(ShardId, u64)> {
        let past = self.past.lock();
        let heat = |shard| {
            let rising = median::<HEATING_S>(&past.live, shard);
            (
                ShardId(shard),
                rising.max(median::<COOLING_S>(&past.live, shard)),
            )
        };
        (0..MAX_SHARDS).map(heat).filter(|it| it.1 > 0).collect()
    }

    /// The edits a second of each shard that has any, and whether there is a surge.
    pub(super) fn read(&self) -> (Vec<(ShardId, u64)>, bool) {
        let past = self.past.lock();
        (past.loads.clone(), past.seconds < past.surge_until_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_is_a_surge_and_only_what_lasts_is_load() {
        let meter = Meter::new();
        let run = |seconds, edits| {
            for _ in 0..seconds {
                meter.edits[7].store(edits, Ordering::Relaxed);
                meter.end_second(0);
            }
            meter.read()
        };
        assert_eq!(run(300, 100), (vec![(ShardId(7), 100)], false));
        assert_eq!(run(90, 50_000), (vec![(ShardId(7), 100)], true));
        assert_eq!(run(10, 100), (vec![(ShardId(7), 100)], false));
        assert_eq!(run(300, 50_000), (vec![(ShardId(7), 50_000)], false));
    }

    #[test]
    fn backlog_that_waits_is_a_surge_though_none_is_decided() {
        let meter = Meter::new();
        let surges = |seconds, senders| {
            (0..seconds).for_each(|_| meter.end_second(senders));
            meter.read().1
        };
        assert!(!surges(10, 3) && surges(600, 200) && !surges(SURGE_ENDS_S, 0));
    }

    #[test]
    fn heat_rises_in_three_seconds_and_outlasts_a_stall() {
        let meter = Meter::new();
        let run = |seconds, edits| {
            for _ in 0..seconds {
                meter.live[7].store(edits, Ordering::Relaxed);
                meter.end_second(0);
            }
            meter.heats()
        };
        let hot = [(ShardId(7), 2_000)];
        assert_eq!(run(2, 2_000), []);
        assert_eq!([run(1, 2_000), run(20, 2_000), run(6, 0)], [hot; 3]);
        assert_eq!(run(2, 0), []);
    }

    #[test]
    fn the_rate_follows_a_load_within_seconds() {
        let meter = Meter::new();
        for (seconds, edits) in [(RATE_S, 200), (300, 200), (RATE_S, 0)] {
            for _ in 0..seconds {
                meter.edits[7].store(edits, Ordering::Relaxed);
                meter.end_second(0);
            }
            assert_eq!(meter.rate(), edits);
        }
    }
}
