//! How many edits a gate may have on their way through the replicas.
//!
//! Past the gate nothing is fair between senders, and a shard's commands keep their order, so what is
//! sent delays others. Too little, and the disks and links stand idle. The right amount depends on the
//! machines, so it is found by watching the delay: the window grows until commands queue to be
//! applied, and shrinks while they do. That queue is what live edits feel, and leaders report it, so
//! a slow disk or a distant replica is not mistaken for it. A looser bound on the whole delay catches
//! a queue anywhere else.

use std::time::{Duration, Instant};

const MIN_EDITS: usize = 512;
const FIRST_EDITS: usize = 1024;
const MAX_EDITS: usize = 16_384;
/// How long commands may wait to be applied.
const QUEUE_TARGET: Duration = Duration::from_millis(8);
/// How much slower than the fastest an answer may be in all.
const DELAY_TARGET: Duration = Duration::from_millis(120);
/// The least time between two changes.
const PERIOD: Duration = Duration::from_millis(25);
/// The fastest answer is remembered for once to twice this long.
const MEMORY: Duration = Duration::from_secs(30);

pub(super) struct Window {
    edits: usize,
    /// The edits that are on their way.
    pub(super) used_edits: usize,
    /// The fastest answer since `forgotten`, and in the span before that.
    fastest: [Duration; 2],
    forgotten: Instant,
    changed: Instant,
    /// The answers since the last change.
    answers: Answers,
    /// Whether runs have waited for room since then. An unused window is left as it is.
    was_full: bool,
}

#[derive(Default)]
struct Answers {
    count: u32,
    /// The sum of their delays.
    delay: Duration,
    /// The part of that which was spent waiting to be applied.
    queued: Duration,
}

impl Window {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            edits: FIRST_EDITS,
            used_edits: 0,
            fastest: [Duration::MAX; 2],
            forgotten: now,
            changed: now,
            answers: Answers::default(),
            was_full: false,
        }
    }

    /// How many more edits may be sent now. Ask only when some are waiting.
    ///
    /// Nodes that rest for several `beats` need as many times more on the way.
    pub(super) fn room(&mut self, beats: u32) -> usize {
        self.edits = self.edits.max(MIN_EDITS * beats as usize);
        let room = self.edits.saturating_sub(self.used_edits);
        // A few large batches cost less than many small ones.
        if room < self.edits / 8 {
            self.was_full = true;
            return 0;
        }
        room
    }

    /// Takes the time that one proposal needed, and how much of it was spent waiting to be applied.
    pub(super) fn note_answer(&mut self, delay: Duration, queued: Duration, now: Instant) {
        if now - self.forgotten > MEMORY {
            (self.fastest, self.forgotten) = ([delay, self.fastest[0]], now);
        }
        self.fastest[0] = self.fastest[0].min(delay);
        let answers = &mut self.answers;
        answers.count += 1;
        answers.delay += delay;
        answers.queued += queued.min(delay);
        let mean = answers.delay / answers.count;
        if now - self.changed < PERIOD.max(mean) {
            return;
        }
        if self.was_full {
            let is_quick = answers.queued / answers.count <= QUEUE_TARGET
                && mean <= self.fastest[0].min(self.fastest[1]) + DELAY_TARGET;
            let eighths = if is_quick { 9 } else { 7 };
            self.edits = (self.edits * eighths / 8).clamp(MIN_EDITS, MAX_EDITS);
        }
        (self.changed, self.answers, self.was_full) = (now, Answers::default(), false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay that a busy gate settles on, when a round trip that once took 1 ms now takes `base`,
    /// and the replicas decide `rate` edits a second.
    fn settled_delay(base: Duration, rate: f64, is_queue_reported: bool) -> Duration {
        let mut now = Instant::now();
        let (mut window, mut delay) = (Window::new(now), Duration::from_millis(1));
        window.note_answer(delay, Duration::ZERO, now);
        for _ in 0..150 {
            delay = base.max(Duration::from_secs_f64(window.edits as f64 / rate));
            now += delay;
            window.was_full = true;
            window.note_answer(delay, (delay - base) * u32::from(is_queue_reported), now);
        }
        delay
    }

    #[test]
    fn the_window_keeps_the_replicas_busy_and_their_queue_short() {
        for (base_ms, rate) in [
            (1, 20_000.0),
            (1, 80_000.0),
            (1, 200_000.0),
            (40, 100_000.0),
        ] {
            let base = Duration::from_millis(base_ms);
            for (target, is_reported) in [(QUEUE_TARGET, true), (DELAY_TARGET, false)] {
                let delay = settled_delay(base, rate, is_reported);
                let target = target.max(Duration::from_secs_f64(MIN_EDITS as f64 / rate));
                assert!(
                    base < delay && delay < (base + target).mul_f64(1.2),
                    "{delay:?}"
                );
            }
        }
    }
}
