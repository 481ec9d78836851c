//! Trading a little delay for throughput, while the node is busy.
//!
//! The threads that pass edits on wake for each message, and a wake-up costs more than an edit. They
//! run before the apply thread, so its queue does not make their batches any longer. While that
//! thread has much to do, or the process takes most of its cores, each of them therefore rests between
//! its rounds, and finds several messages waiting.
//!
//! In a large cluster a round's messages are split among many nodes, and each costs a send. So the
//! threads that write to nodes rest for longer there, and begin to sooner. They also rest for longer
//! on a node of one or two cores, where rounds cost the same and leave less.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::spare::Spare;

/// The node is pressed once an apply thread has worked for this long within one [`SPELL`].
const ONSET: Duration = Duration::from_millis(30);
/// Or once the process has used this part of its cores within one.
const BUSY: f64 = 0.5;
/// It then stays pressed for as long again.
const SPELL: Duration = Duration::from_millis(100);
/// The least time between a pressed thread's rounds. A live edit meets about a dozen on its way.
const BEAT: Duration = Duration::from_micros(1200);
/// The beat between nodes is that long once more for every so many of them, up to a limit.
const NODES_PER_BEAT: usize = 6;
const MOST_BEATS: usize = 5;
/// How many of those an edit meets between its gate and its verdict.
const RESTS_OF_AN_EDIT: u32 = 6;
/// The beat between nodes is at least this long, divided by the cores.
const CORE_BEAT: Duration = Duration::from_millis(4);

thread_local! {
    /// When this thread's last rest ended.
    static RESTED: Cell<Instant> = Cell::new(Instant::now());
}

/// Whether the node is short of processor time.
pub(crate) struct Pressure {
    start: Instant,
    /// When the present spell ends, counted from `start`.
    until_us: AtomicU64,
    /// How many beats a thread that writes to nodes rests for.
    beats: AtomicU32,
    cores: u32,
}

impl Default for Pressure {
    fn default() -> Self {
        Self {
            start: Instant::now(),
            until_us: 0.into(),
            beats: 1.into(),
            cores: std::thread::available_parallelism().map_or(1, |it| it.get() as u32),
        }
    }
}

impl Pressure {
    /// If the node is pressed, blocks the calling thread until a beat has passed since it last came
    /// back from here. Nothing wakes it sooner.
    pub(crate) fn rest(&self) {
        self.rest_for(BEAT);
    }

    /// The same, for a thread whose every round may write to every node.
    pub(crate) fn rest_between_nodes(&self) {
        self.rest_for(self.beat_between_nodes());
    }

    /// What rests can add to an edit's way through the replicas.
    pub(crate) fn rests_of_an_edit(&self) -> Duration {
        RESTS_OF_AN_EDIT * self.beat_between_nodes()
    }

    fn beat_between_nodes(&self) -> Duration {
        (BEAT * self.beats()).max(CORE_BEAT / self.cores)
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

    fn rest_for(&self, beat: Duration) {
        if self.is_on() {
            let next = RESTED.get() + beat;
            std::thread::sleep(next.saturating_duration_since(Instant::now()));
            RESTED.set(Instant::now());
        }
    }
}

/// Measures one apply thread's work, and the whole process's.
pub(super) struct Gauge<'a> {
    pressure: &'a Pressure,
    since: Instant,
    worked: Duration,
    /// The processor time that the process had used by then.
    used: Duration,
}

impl<'a> Gauge<'a> {
    pub(super) fn new(pressure: &'a Pressure) -> Self {
        Self {
            pressure,
            since: Instant::now(),
            worked: Duration::ZERO,
            used: processor_time(),
        }
    }

    /// Counts a task that began at `began`, and has just ended.
    pub(super) fn note_task(&mut self, began: Instant, spare: &Spare) {
        let (now, mut is_busy) = (Instant::now(), false);
        if began - self.since > SPELL {
            let used = processor_time();
            let cores = (used - self.used).div_duration_f64(began - self.since);
            is_busy = cores > BUSY * f64::from(self.pressure.cores) || spare.is_tight();
            (self.since, self.worked, self.used) = (began, Duration::ZERO, used);
        }
        self.worked += now - began;
        if is_busy || self.worked > ONSET / self.pressure.beats().min(2) {
            // The process is looked at only once in a spell, so its word must outlast one.
            let until = now + SPELL * (1 + u32::from(is_busy)) - self.pressure.start;
            (self.pressure.until_us).fetch_max(until.as_micros() as u64, Relaxed);
        }
    }
}

fn processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}
