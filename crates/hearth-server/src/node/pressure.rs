//! The ticks on which runs are sent, and whether the node is short of processor time.
//!
//! While runs overlap, every gate sends on the same ticks of the wall clock, and each tick starts one
//! [beat](super::beat). A beat costs the same however few edits it holds. So ticks are twice as long
//! while any node's cores are *crowded*, where an edit would wait longer for a core than for its tick.
//! In a large cluster a beat costs sends to many nodes, so there they are longer still while the
//! node is *pressed*. `journal/ticks.md` and `journal/beat.md` have the figures.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// The node is pressed once an apply thread has worked for this long within one [`SPELL`].
const ONSET: Duration = Duration::from_millis(30);
/// It then stays pressed for as long again.
const SPELL: Duration = Duration::from_millis(100);
/// The shortest tick. All others are multiples of it, so that they fall together.
const TICK: Duration = Duration::from_millis(4);
/// A node's cores are crowded once it uses the first share of them, and until it uses less than the second.
const CROWDED: (f32, f32) = (0.5, 0.3);
/// That is measured over this time, and a node's word on it lasts twice as long.
const CROWDING: Duration = Duration::from_millis(250);
/// Gates have sent their live runs when this part of a tick has gone by.
pub(super) const GATES_PART: f32 = 0.25;
/// A cluster counts one beat for every so many nodes, up to a limit.
const NODES_PER_BEAT: usize = 6;
const MOST_BEATS: usize = 5;

/// Whether the node is short of processor time.
pub(crate) struct Pressure {
    start: Instant,
    /// When the present spell ends, counted from `start`.
    until_us: AtomicU64,
    /// The same for the time in which some node's cores count as crowded.
    crowded_until_us: AtomicU64,
    /// Each but the first adds two calm ticks to a pressed node's.
    beats: AtomicU32,
}

impl Default for Pressure {
    fn default() -> Self {
        Self {
            start: Instant::now(),
            until_us: 0.into(),
            beats: 1.into(),
            crowded_until_us: 0.into(),
        }
    }
}

impl Pressure {
    /// The time between two ticks.
    pub(crate) fn tick(&self) -> Duration {
        let now_us = self.start.elapsed().as_micros() as u64;
        if self.beats() > 1 && now_us < self.until_us.load(Relaxed) {
            2 * TICK * self.beats()
        } else if now_us < self.crowded_until_us.load(Relaxed) {
            2 * TICK
        } else {
            TICK
        }
    }

    /// This node, or another, says that its cores are crowded.
    pub(super) fn note_crowded(&self) {
        let until = self.start.elapsed() + 2 * CROWDING;
        (self.crowded_until_us).store(until.as_micros() as u64, Relaxed);
    }

    /// How long it is until the gates have sent this tick's runs, unless they have.
    pub(crate) fn wait_for_gates(&self) -> Option<Duration> {
        let now = Instant::now();
        (self.now().part_of(now, GATES_PART)).checked_duration_since(now)
    }

    /// Where the ticks fall at present.
    pub(super) fn now(&self) -> Tick {
        let length = self.tick();
        let since_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() % length.as_nanos();
        let next = Instant::now() + length - Duration::from_nanos(since_ns as u64);
        Tick { length, next }
    }

    /// When gates next send what they have gathered.
    pub(crate) fn next_tick(&self) -> Instant {
        self.now().next
    }

    /// How late an edit's answer may be, on a node that is short of nothing.
    pub(crate) fn slack(&self) -> Duration {
        2 * TICK * self.beats()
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

/// The ticks, as of one moment.
#[derive(Clone, Copy)]
pub(super) struct Tick {
    pub(super) length: Duration,
    pub(super) next: Instant,
}

impl Tick {
    /// When this `part` has gone by, of the tick in which an earlier `time` fell.
    pub(super) fn part_of(self, time: Instant, part: f32) -> Instant {
        let left_ns = self.next.saturating_duration_since(time).as_nanos() % self.length.as_nanos();
        time + Duration::from_nanos(left_ns as u64) - self.length.mul_f32(1.0 - part)
    }
}

/// Measures how much of its cores the process uses.
pub(super) struct Crowding {
    cores: f32,
    /// When it last looked, and the processor time by then.
    looked: (Instant, Duration),
    pub(super) is_crowded: bool,
}

impl Default for Crowding {
    fn default() -> Self {
        Self {
            cores: std::thread::available_parallelism().map_or(1, |it| it.get()) as f32,
            looked: (Instant::now(), processor_time()),
            is_crowded: false,
        }
    }
}

impl Crowding {
    pub(super) fn look(&mut self, now: Instant, pressure: &Pressure) {
        if now < self.looked.0 + CROWDING {
            return;
        }
        let (then, before) = std::mem::replace(&mut self.looked, (now, processor_time()));
        let share = self
            .looked
            .1
            .saturating_sub(before)
            .div_duration_f32(now - then)
            / self.cores;
        self.is_crowded = share
            >= if self.is_crowded {
                CROWDED.1
            } else {
                CROWDED.0
            };
        if self.is_crowded {
            pressure.note_crowded();
        }
    }
}

fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}

/// The processor time of this thread.
pub(super) fn thread_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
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
