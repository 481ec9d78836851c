//! How many edits a gate may have on their way through the replicas.
//!
//! Past the gate nothing is fair between senders, and a shard's commands keep their order, so what is
//! sent delays others. Too little, and the disks and links stand idle. The right amount depends on the
//! machines, so it is found by watching the delay: the window grows until commands queue to be
//! applied, and shrinks while they do. That queue is what live edits feel, and leaders report it, so
//! a slow disk or a distant replica is not mistaken for it.
//!
//! A looser bound on the whole delay catches a queue anywhere else, such as on a link between nodes.
//! All shards wait in that one, so the window may become very small, and the long queue then stands
//! at the gate, where groups take turns. A delay that even the smallest window does not end is no
//! queue of ours, and is put up with.

use std::time::{Duration, Instant};

use super::ticket::Tempo;

/// The least that keeps the apply threads' batches long.
const MIN_EDITS: usize = 512;
/// The least of all.
const LAST_EDITS: usize = 32;
const FIRST_EDITS: usize = 1024;
const MAX_EDITS: usize = 16_384;
/// How long commands may wait to be applied.
const QUEUE_TARGET: Duration = Duration::from_millis(8);
/// How [late](super::delays) an answer may be in all.
const DELAY_TARGET: Duration = Duration::from_millis(120);
/// The least time between two changes.
const PERIOD: Duration = Duration::from_millis(25);

impl Tempo {
    /// The part of an answer's lateness that this tempo's window shrinks for, when this node's own
    /// network has a `queue`. A slow disk or an election is no quicker for fewer live edits, which
    /// would only wait at the gate as well. So for those only that queue counts. The round trip to
    /// some other node says nothing, since a quiet link's includes the wait for a heartbeat.
    pub(super) fn curable(self, late: Duration, queue: Duration) -> Duration {
        match self {
            Self::Live => late.min(queue),
            Self::Backlog => late,
        }
    }

    /// The same for the time that it was `queued` to be applied. On cores that other work has filled, every step takes
    /// long, and a window that stayed small for that would pass fewer live edits than come.
    pub(super) fn curable_queue(self, queued: Duration, late: Duration) -> Duration {
        match self {
            Self::Live if late > DELAY_TARGET && queued < late / 2 => Duration::ZERO,
            Self::Live | Self::Backlog => queued,
        }
    }
}

pub(super) struct Window {
    pub(super) edits: usize,
    /// The edits that are on their way.
    pub(super) used_edits: usize,
    /// The lateness that the smallest window did not end, or any less that was seen since.
    borne: Duration,
    changed: Instant,
    /// The answers since the last change.
    answers: Answers,
    /// Whether runs have waited for room since then. An unused window does not grow.
    was_full: bool,
    /// What [`MIN_EDITS`] is multiplied by.
    scale: usize,
}

#[derive(Default)]
struct Answers {
    count: u32,
    /// The sum of their lateness.
    late: Duration,
    /// The sum of their waits to be applied.
    queued: Duration,
}

impl Window {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            edits: FIRST_EDITS,
            used_edits: 0,
            borne: Duration::ZERO,
            changed: now,
            answers: Answers::default(),
            was_full: false,
            scale: 1,
        }
    }

    /// How many more edits may be sent now. Ask only when some are waiting.
    ///
    /// A gate that works for more cores, or whose ticks last longer, needs `scale` times as much on the way.
    /// Of the edits that are on their way, `apart_edits` do not count.
    pub(super) fn room(&mut self, scale: u32, apart_edits: usize) -> usize {
        self.scale = scale as usize;
        self.room_after(self.used_edits.saturating_sub(apart_edits))
    }

    /// The room in a window of this size that holds `used_edits`. This one may then grow if that one is full.
    pub(super) fn room_after(&mut self, used_edits: usize) -> usize {
        let room = self.edits.saturating_sub(used_edits);
        // A few large batches cost less than many small ones.
        if room < self.edits / 8 {
            self.was_full = true;
            return 0;
        }
        room
    }

    /// Starts again from the least, since the delay is known to be a queue.
    pub(super) fn close(&mut self) {
        (self.edits, self.borne) = (LAST_EDITS, Duration::ZERO);
    }

    /// Some runs wait, because their shard has a window's worth overdue.
    pub(super) fn note_full(&mut self) {
        self.was_full = true;
    }

    /// Takes how late one proposal's answer was, and how long the proposal waited to be applied.
    pub(super) fn note_answer(&mut self, late: Duration, queued: Duration, now: Instant) {
        let answers = &mut self.answers;
        answers.count += 1;
        answers.late += late;
        answers.queued += queued;
        let (late, queued) = (answers.late / answers.count, answers.queued / answers.count);
        if now - self.changed < PERIOD.max(late / 2) {
            return;
        }
        self.borne = self.borne.min(late);
        let (least, allowed) = (MIN_EDITS * self.scale, DELAY_TARGET + 2 * self.borne);
        self.edits = match self.edits {
            LAST_EDITS if late > allowed => {
                self.borne = late;
                LAST_EDITS
            }
            edits if late > allowed => {
                let part = allowed.div_duration_f64(late).clamp(0.25, 0.875);
                ((edits as f64 * part) as usize).max(LAST_EDITS)
            }
            edits if edits < least && late < allowed / 4 => (2 * edits).min(least),
            edits if !self.was_full => edits,
            edits if edits >= least && queued > QUEUE_TARGET => (edits * 7 / 8).max(least),
            edits => (edits * 9 / 8).min(MAX_EDITS),
        };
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
        let (mut window, mut delay) = (Window::new(now), Duration::ZERO);
        for _ in 0..150 {
            delay = base.max(Duration::from_secs_f64(window.edits as f64 / rate));
            now += delay;
            window.was_full = true;
            let late = delay.saturating_sub(Duration::from_millis(2));
            window.note_answer(late, (delay - base) * u32::from(is_queue_reported), now);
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

    #[test]
    fn edits_that_are_set_apart_leave_the_others_their_room_and_can_make_the_window_grow() {
        let start = Instant::now();
        let mut window = Window::new(start);
        window.used_edits = FIRST_EDITS + 100;
        assert_eq!(window.room(1, FIRST_EDITS), FIRST_EDITS - 100);
        window.note_answer(Duration::ZERO, Duration::ZERO, start + PERIOD);
        assert_eq!(window.room_after(FIRST_EDITS), 0);
        window.note_answer(Duration::ZERO, Duration::ZERO, start + 2 * PERIOD);
        assert_eq!(window.edits, FIRST_EDITS * 9 / 8);
    }

    #[test]
    fn a_stalling_disk_closes_only_the_backlogs_window_and_a_full_link_both() {
        let (late, quick) = (Duration::from_millis(400), Duration::from_millis(100));
        let is_closed = |tempo: Tempo, trip| {
            let start = Instant::now();
            let mut window = Window::new(start);
            (1..=4).for_each(|it| {
                window.note_answer(tempo.curable(late, trip), Duration::ZERO, start + late * it)
            });
            window.edits < MIN_EDITS
        };
        assert!(!is_closed(Tempo::Live, quick));
        assert!(is_closed(Tempo::Backlog, quick) && is_closed(Tempo::Live, late));
    }

    #[test]
    fn live_edits_get_room_where_every_step_is_slow_and_not_where_they_queue_to_be_applied() {
        let edits_after = |tempo: Tempo, queued_ms| {
            let (start, late) = (Instant::now(), Duration::from_millis(400));
            let (mut window, queued) = (Window::new(start), Duration::from_millis(queued_ms));
            for it in 1..=20 {
                window.note_full();
                let queued = tempo.curable_queue(queued, late);
                window.note_answer(Duration::ZERO, queued, start + late * it);
            }
            window.edits
        };
        assert!(edits_after(Tempo::Live, 50) > 4 * FIRST_EDITS);
        assert_eq!(edits_after(Tempo::Live, 300), MIN_EDITS);
        assert_eq!(edits_after(Tempo::Backlog, 50), MIN_EDITS);
    }

    #[test]
    fn a_thin_link_gets_a_short_queue_and_a_disk_that_turns_slow_is_kept_busy() {
        let thin = settled_delay(Duration::from_millis(1), 500.0, false);
        assert!(thin < DELAY_TARGET.mul_f64(1.2), "{thin:?}");
        let base = Duration::from_millis(400);
        assert!(settled_delay(base, 5_000.0, false) > base);
    }
}
