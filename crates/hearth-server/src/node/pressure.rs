//! Trading a little delay for throughput, while the node is busy.
//!
//! The threads that pass edits on wake for each message, and a wake-up costs more than an edit. They
//! run before the apply thread, so its queue does not make their batches any longer. While that
//! thread has much to do, each of them therefore rests between its rounds, and finds several
//! messages waiting.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The node is pressed once the apply thread has worked for this long within one [`SPELL`].
const ONSET: Duration = Duration::from_millis(30);
/// It then stays pressed for as long again.
const SPELL: Duration = Duration::from_millis(100);
/// A live edit meets about a dozen rests on its way, and waits out half of each.
const REST: Duration = Duration::from_micros(1500);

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
    /// Blocks the calling thread for a moment if the node is pressed. Nothing wakes it sooner.
    pub(crate) fn rest(&self) {
        if (self.start.elapsed().as_micros() as u64) < self.until_us.load(Relaxed) {
            std::thread::sleep(REST);
        }
    }
}

/// Measures the apply thread's work.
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
