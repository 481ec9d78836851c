//! The ticks on which runs are sent, and whether the node is short of processor time.
//!
//! A commit costs each replica two syncs and a dozen wake-ups, however few edits it holds. So while
//! runs overlap, they are gathered, in one place: every gate sends on the same ticks of the wall
//! clock, and the leader makes one commit of what they all sent. No other thread rests, so an edit waits
//! for one tick at most. Clocks that disagree cost more commits, and no more delay.
//!
//! Ticks are longer on few cores, where a commit takes a larger part of the node. In a large cluster
//! each tick costs sends to many nodes, so there they are longer still while the node is *pressed*.
//! `journal/ticks.md` has the figures.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// The node is pressed once an apply thread has worked for this long within one [`SPELL`].
const ONSET: Duration = Duration::from_millis(30);
/// It then stays pressed for as long again.
const SPELL: Duration = Duration::from_millis(100);
/// The shortest tick. All others are multiples of it, so that they fall together.
const TICK: Duration = Duration::from_millis(2);
/// A tick is twice as long on fewer cores than this.
const MANY_CORES: usize = 4;
/// Gates check and send a tick's runs within this first part of it.
const GATES_PART: f64 = 0.15;
/// A cluster counts one beat for every so many nodes, up to a limit.
const NODES_PER_BEAT: usize = 6;
const MOST_BEATS: usize = 5;

/// Whether the node is short of processor time.
pub(crate) struct Pressure {
    start: Instant,
    /// When the present spell ends, counted from `start`.
    until_us: AtomicU64,
    /// Each but the first adds two calm ticks to a pressed node's.
    beats: AtomicU32,
    calm_tick: Duration,
}

impl Default for Pressure {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, |it| it.get());
        Self {
            start: Instant::now(),
            until_us: 0.into(),
            beats: 1.into(),
            calm_tick: TICK * (1 + u32::from(cores < MANY_CORES)),
        }
    }
}

impl Pressure {
    /// The time between two ticks.
    pub(crate) fn tick(&self) -> Duration {
        match self.is_on() {
            true => self.calm_tick * (2 * self.beats() - 1),
            false => self.calm_tick,
        }
    }

    /// When gates next send what they have gathered.
    pub(crate) fn next_tick(&self) -> Instant {
        let tick = self.tick();
        let left = tick - since_the_last(tick);
        Instant::now() + left
    }

    /// How much longer a leader should wait for what gates have sent on the last tick.
    pub(super) fn wait_for_gates(&self) -> Option<Duration> {
        let tick = self.tick();
        tick.mul_f64(GATES_PART).checked_sub(since_the_last(tick))
    }

    /// How late an edit's answer may be, on a node that is short of nothing.
    pub(crate) fn slack(&self) -> Duration {
        3 * self.calm_tick * self.beats()
    }

    /// How many times longer than in a small cluster an edit can be on its way.
    pub(crate) fn beats(&self) -> u32 {
        self.beats.load(Relaxed)
    }

    pub(super) fn set_nodes(&self, nodes: usize) {
        let beats = (nodes / NODES_PER_BEAT).clamp(1, MOST_BEATS);
        self.beats.store(beats as u32, Relaxed);
    }

    pub(crate) fn is_on(&self) -> bool {
        (self.start.elapsed().as_micros() as u64) < self.until_us.load(Relaxed)
    }
}

fn since_the_last(tick: Duration) -> Duration {
    let now_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    Duration::from_nanos((now_ns % tick.as_nanos()) as u64)
}

/// Measures one apply thread's work.
pub(super) struct Gauge<'a> {
    pressure: &'a Pressure,
    since: Instant,
    worked: Duration,
}

impl<'a> Gauge<'a> {
    pub(super) fn new(pressure: &'a Pressure) -> Self {
        Self {
            pressure,
            since: Instant::now(),
            worked: Duration::ZERO,
        }
    }

    /// Counts a task that began at `began`, and has just ended.
    pub(super) fn note_task(&mut self, began: Instant) {
        let now = Instant::now();
        if began - self.since > SPELL {
            (self.since, self.worked) = (began, Duration::ZERO);
        }
        self.worked += now - began;
        if self.worked > ONSET / self.pressure.beats().min(2) {
            let until = now + SPELL - self.pressure.start;
            (self.pressure.until_us).fetch_max(until.as_micros() as u64, Relaxed);
        }
    }
}
