//! Trading a little delay for throughput, while the node is busy.
//!
//! The threads that pass edits on wake for each message, and a wake-up costs more than an edit. They
//! run before the apply thread, so its queue does not make their batches any longer. While that
//! thread has much to do, each of them therefore rests between its rounds, and finds several
//! messages waiting.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The node is pressed once an apply thread has worked for this long within one [`SPELL`].
const ONSET: Duration = Duration::from_millis(30);
/// It then stays pressed for as long again.
const SPELL: Duration = Duration::from_millis(100);
/// The least time between a pressed thread's rounds. A live edit meets about a dozen on its way.
const BEAT: Duration = Duration::from_micros(1200);

thread_local! {
    /// When this thread's last rest ended.
    static RESTED: Cell<Instant> = Cell::new(Instant::now());
}

/// Whether the node is short of processor time.
pub(crate) struct Pressure {
    start: Instant,
    /// When the present spell ends, counted from `start`.
    until_us: AtomicU64,
}

impl Default for Pressure {
    fn default() -> Self {
        Self {
            start: Instant::now(),
            until_us: 0.into(),
        }
    }
}

impl Pressure {
    /// If the node is pressed, blocks the calling thread until a beat has passed since it last came
    /// back from here. Nothing wakes it sooner.
    pub(crate) fn rest(&self) {
        let now_us = self.start.elapsed().as_micros() as u64;
        if now_us < self.until_us.load(Relaxed) {
            let next = RESTED.get() + BEAT;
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
        if self.worked > ONSET {
            let until = now + SPELL - self.pressure.start;
            (self.pressure.until_us).store(until.as_micros() as u64, Relaxed);
        }
    }
}
