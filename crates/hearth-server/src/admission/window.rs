//! How many edits a gate may have on their way through the replicas.
//!
//! Past the gate nothing is fair between senders, and a shard's commands keep their order, so what is
//! sent delays others. Too little, and the disks and links stand idle. The right amount depends on the
//! machines, so it is found by watching the delay: the window grows while answers come nearly as
//! fast as they ever have, and shrinks when they do not.

use std::time::{Duration, Instant};

use super::ticket::Tempo;

const MIN_EDITS: usize = 512;
const FIRST_EDITS: usize = 1024;
const MAX_EDITS: usize = 16_384;
/// The delay that queues past the gate may add to live edits.
const LIVE_TARGET: Duration = Duration::from_millis(20);
/// The same for backlog. Live edits can pass most of it when they are applied.
const BACKLOG_TARGET: Duration = Duration::from_millis(120);
/// The least time between two changes.
const PERIOD: Duration = Duration::from_millis(25);
/// The fastest answer is remembered for once to twice this long.
const MEMORY: Duration = Duration::from_secs(30);

pub(super) struct Window {
    edits: usize,
    /// The edits that are on their way.
    pub(super) used_edits: usize,
    target: Duration,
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
    pub(super) fn new(tempo: Tempo, now: Instant) -> Self {
        Self {
            edits: FIRST_EDITS,
            used_edits: 0,
            target: match tempo {
                Tempo::Live => LIVE_TARGET,
                Tempo::Backlog => BACKLOG_TARGET,
            },
            fastest: [Duration::MAX; 2],
            forgotten: now,
            changed: now,
            delays: Default::default(),
            was_full: false,
        }
    }

    /// How many more edits may be sent now. Ask only when some are waiting.
    pub(super) fn room(&mut self) -> usize {
        let room = self.edits.saturating_sub(self.used_edits);
        // A few large batches cost less than many small ones.
        if room < self.edits / 8 {
            self.was_full = true;
            return 0;
        }
        room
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
            let is_quick = mean <= self.fastest[0].min(self.fastest[1]) + self.target;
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
        let mut window = Window::new(Tempo::Backlog, now);
        window.note_answer(base, now);
        for _ in 0..500 {
            let delay = base.max(Duration::from_secs_f64(window.edits as f64 / rate));
            now += delay;
            window.was_full = true;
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
                base < delay && delay < (base + BACKLOG_TARGET).mul_f64(1.2),
                "{delay:?}"
            );
        }
    }
}
