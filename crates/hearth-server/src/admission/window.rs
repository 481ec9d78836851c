//! How many edits a gate may have on their way through the replicas.
//!
//! Past the gate every queue is first come, first served, so whatever is sent delays each live edit
//! behind it. Too little, and the disks and links stand idle. The right amount depends on the
//! machines, so it is found by watching the delay: the window grows while answers come nearly as
//! fast as they ever have, and shrinks when they do not.

use std::time::{Duration, Instant};

const MIN_EDITS: usize = 256;
const FIRST_EDITS: usize = 1024;
const MAX_EDITS: usize = 16_384;
/// The delay that queues past the gate may add.
const TARGET: Duration = Duration::from_millis(15);
/// The least time between two changes.
const PERIOD: Duration = Duration::from_millis(25);
/// The fastest answer is remembered for once to twice this long.
const MEMORY: Duration = Duration::from_secs(30);

pub(super) struct Window {
    pub(super) edits: usize,
    /// The fastest answer since `forgotten`, and in the span before that.
    fastest: [Duration; 2],
    forgotten: Instant,
    changed: Instant,
    /// The delays since the last change: their sum and their count.
    delays: (Duration, u32),
    /// Whether runs have waited for room since then. An unused window is left as it is.
    was_full: bool,
}

impl Window {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            edits: FIRST_EDITS,
            fastest: [Duration::MAX; 2],
            forgotten: now,
            changed: now,
            delays: Default::default(),
            was_full: false,
        }
    }

    pub(super) fn note_full(&mut self) {
        self.was_full = true;
    }

    /// Takes the time that one proposal needed.
    pub(super) fn note_answer(&mut self, delay: Duration, now: Instant) {
        if now - self.forgotten > MEMORY {
            (self.fastest, self.forgotten) = ([delay, self.fastest[0]], now);
        }
        self.fastest[0] = self.fastest[0].min(delay);
        self.delays = (self.delays.0 + delay, self.delays.1 + 1);
        let mean = self.delays.0 / self.delays.1;
        if now - self.changed < PERIOD.max(mean) {
            return;
        }
        if self.was_full {
            let is_quick = mean <= self.fastest[0].min(self.fastest[1]) + TARGET;
            let eighths = if is_quick { 9 } else { 7 };
            self.edits = (self.edits * eighths / 8).clamp(MIN_EDITS, MAX_EDITS);
        }
        (self.changed, self.delays, self.was_full) = (now, Default::default(), false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window that a busy gate settles on, when the replicas take `base` for a round trip and
    /// decide `rate` edits a second.
    fn settled_edits(base: Duration, rate: f64) -> f64 {
        let mut now = Instant::now();
        let mut window = Window::new(now);
        window.note_answer(base, now);
        for _ in 0..500 {
            let delay = base.max(Duration::from_secs_f64(window.edits as f64 / rate));
            now += delay;
            window.note_full();
            window.note_answer(delay, now);
        }
        window.edits as f64
    }

    #[test]
    fn the_window_keeps_the_replicas_busy_and_their_queue_short() {
        for (base_ms, rate) in [(1, 20_000.0), (1, 200_000.0), (40, 100_000.0)] {
            let base = Duration::from_millis(base_ms);
            let delay = Duration::from_secs_f64(settled_edits(base, rate) / rate);
            assert!(
                base < delay && delay < (base + TARGET).mul_f64(1.2),
                "{delay:?}"
            );
        }
    }
}
