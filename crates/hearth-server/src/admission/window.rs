//! How many edits a gate may have on their way through the replicas.
//!
//! Past the gate nothing is fair between senders, and a shard's commands keep their order, so what is
//! sent delays others. Too little, and the disks and links stand idle. The right amount depends on the
//! machines, so it is found by watching the delay: the window grows until commands queue to be
//! applied, and shrinks while they do. That queue is what live edits feel, and leaders report it, so
//! a slow disk or a distant replica is not mistaken for it.
//!
//! A looser bound on the whole delay catches a queue anywhere else. A few hundred edits can fill only a thin
//! network, so only for a queue on this node's own links does the window become very small. The long queue then
//! stands at the gate, where groups take turns. Full cores or one late leader leave it at its least.
//! A delay that the smallest window does not end is no queue of ours, and is put up with.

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

/// The part of an answer's lateness that a window shrinks for.
#[derive(Clone, Copy, Default)]
pub(super) struct Curable {
    late: Duration,
    /// How much of that this node's own network explains.
    on_links: Duration,
}

impl Tempo {
    /// What this tempo's window shrinks for, when this node's own network has a `queue`. A slow disk or an
    /// election is no quicker for fewer live edits, which would only wait at the gate as well. So for those only
    /// that queue counts. The round trip to some other node says nothing, since a quiet link's includes the wait
    /// for a heartbeat.
    pub(super) fn curable(self, late: Duration, queue: Duration) -> Curable {
        let on_links = late.min(queue);
        let late = match self {
            Self::Live => on_links,
            Self::Backlog => late,
        };
        Curable { late, on_links }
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
    /// The sum of their lateness, and of the network's part in it.
    late: Duration,
    on_links: Duration,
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
    pub(super) fn note_answer(&mut self, curable: Curable, queued: Duration, now: Instant) {
        let sum = &mut self.answers;
        sum.count += 1;
        sum.late += curable.late;
        sum.on_links += curable.on_links;
        sum.queued += queued;
        let [late, on_links, queued] =
            [sum.late, sum.on_links, sum.queued].map(|it| it / sum.count);
        if now - self.changed < PERIOD.max(late / 2) {
            return;
        }
        self.borne = self.borne.min(late);
        let (least, allowed) = (MIN_EDITS * self.scale, DELAY_TARGET + 2 * self.borne);
        let smallest = if on_links > late / 2 {
            LAST_EDITS
        } else {
            least
        };
        self.edits = match self.edits {
            edits if edits <= smallest && late > allowed => {
                self.borne = late;
                edits
            }
            edits if late > allowed => {
                let part = allowed.div_duration_f64(late).clamp(0.25, 0.875);
                ((edits as f64 * part) as usize).max(smallest)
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

    const MS: Duration = Duration::from_millis(1);

    /// Where a gate's edits queue.
    #[derive(Clone, Copy, PartialEq)]
    enum Neck {
        Applying,
        Links,
        Unreported,
    }

    /// The delay that a busy gate settles on, when a round trip that once took 1 ms now takes `base`,
    /// and the replicas decide `rate` edits a second.
    fn settled_delay(base: Duration, rate: f64, neck: Neck) -> Duration {
        let mut now = Instant::now();
        let (mut window, mut took) = (Window::new(now), Duration::ZERO);
        for _ in 0..150 {
            took = base.max(Duration::from_secs_f64(window.edits as f64 / rate));
            now += took;
            window.was_full = true;
            let queue_at = |it| (took - base) * u32::from(neck == it);
            let late = Tempo::Backlog.curable(took.saturating_sub(2 * MS), queue_at(Neck::Links));
            window.note_answer(late, queue_at(Neck::Applying), now);
        }
        took
    }

    /// The sizes of a window that is always full, after each of 20 answers that are 400 ms late.
    fn sizes(tempo: Tempo, queued_ms: u32, on_links_ms: u32) -> [usize; 20] {
        let (mut now, late) = (Instant::now(), 400 * MS);
        let mut window = Window::new(now);
        let curable = tempo.curable(late, on_links_ms * MS);
        let queued = tempo.curable_queue(queued_ms * MS, late);
        std::array::from_fn(|_| {
            now += late;
            window.note_full();
            window.note_answer(curable, queued, now);
            window.edits
        })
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
            for (target, neck) in [
                (QUEUE_TARGET, Neck::Applying),
                (DELAY_TARGET, Neck::Links),
                (DELAY_TARGET, Neck::Unreported),
            ] {
                let delay = settled_delay(base, rate, neck);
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
        window.note_answer(Curable::default(), Duration::ZERO, start + PERIOD);
        assert_eq!(window.room_after(FIRST_EDITS), 0);
        window.note_answer(Curable::default(), Duration::ZERO, start + 2 * PERIOD);
        assert_eq!(window.edits, FIRST_EDITS * 9 / 8);
    }

    #[test]
    fn a_late_host_holds_the_backlogs_window_at_its_least_and_only_a_full_link_closes_any() {
        let smallest = |tempo, on_links_ms| sizes(tempo, 0, on_links_ms).into_iter().min();
        assert!(smallest(Tempo::Live, 100) >= Some(FIRST_EDITS));
        assert_eq!(smallest(Tempo::Backlog, 100), Some(MIN_EDITS));
        for tempo in [Tempo::Live, Tempo::Backlog] {
            assert_eq!(smallest(tempo, 400), Some(LAST_EDITS));
        }
    }

    #[test]
    fn live_edits_get_room_where_every_step_is_slow_and_not_where_they_queue_to_be_applied() {
        let edits_after = |tempo, queued_ms| sizes(tempo, queued_ms, 0)[19];
        assert!(edits_after(Tempo::Live, 50) > 4 * FIRST_EDITS);
        assert_eq!(edits_after(Tempo::Live, 300), MIN_EDITS);
        assert_eq!(edits_after(Tempo::Backlog, 50), MIN_EDITS);
    }

    #[test]
    fn a_thin_link_gets_a_short_queue_and_a_disk_that_turns_slow_is_kept_busy() {
        let thin = settled_delay(MS, 500.0, Neck::Links);
        assert!(thin < DELAY_TARGET.mul_f64(1.2), "{thin:?}");
        assert!(settled_delay(400 * MS, 5_000.0, Neck::Unreported) > 400 * MS);
    }
}
