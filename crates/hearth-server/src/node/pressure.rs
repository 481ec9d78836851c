//! Trading a little delay for throughput, while the node has more to apply than it can.
//!
//! The threads that pass edits on wake for each message, and a wake-up costs more than an edit. They
//! run before the apply thread, so its queue does not make their batches any longer. While that
//! queue stands, each of them therefore rests between its rounds, and finds several messages waiting.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The node is pressed once the apply thread has had work for this long without a break.
const ONSET: Duration = Duration::from_millis(10);
/// It stays so for this long, which outlasts the breaks between a storm's batches.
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
    /// Takes the apply thread's word that it has had work from `since` until `now`.
    pub(super) fn note_work(&self, since: Instant, now: Instant) {
        if now - since > ONSET {
            let until = now + SPELL - self.start;
            self.until_us.store(until.as_micros() as u64, Relaxed);
        }
    }

    /// Blocks the calling thread for a moment if the node is pressed. Nothing wakes it sooner.
    pub(crate) fn rest(&self) {
        if (self.start.elapsed().as_micros() as u64) < self.until_us.load(Relaxed) {
            std::thread::sleep(REST);
        }
    }
}
