//! Trading a little delay for throughput, while the node is busy.
//!
//! The threads that pass edits on wake for each message, and a wake-up costs more than an edit. They
//! run before the apply thread, so its queue does not make their batches any longer. While that
//! thread has much to do, each of them therefore rests between its rounds, and finds several
//! messages waiting.
//!
//! In a large cluster a round's messages are split among many nodes, and each costs a send. So the
//! threads that write to nodes rest for longer there, and begin to sooner.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The node is pressed once an apply thread has worked for this long within one [`SPELL`].
const ONSET: Duration = Duration::from_millis(30);
/// It then stays pressed for as long again.
const SPELL: Duration = Duration::from_millis(100);
/// The least time between a pressed thread's rounds. A live edit meets about a dozen on its way.
const BEAT: Duration = Duration::from_micros(1200);
/// The beat between nodes is that long once more for every so many of them, up to a limit.
const NODES_PER_BEAT: usize = 6;
const MOST_BEATS: usize = 5;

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
}

impl Default for Pressure {
    fn default() -> Self {
        Self {
            start: Instant::now(),
            until_us: 0.into(),
            beats: 1.into(),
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
        self.rest_for(BEAT * self.beats());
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
            (self.pressure.until_us).store(until.as_micros() as u64, Relaxed);
        }
    }
}
