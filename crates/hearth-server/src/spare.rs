//! What live edits leave for work that can wait.
//!
//! Backlog is checked, replicated and applied by the same threads as live edits, so no priority can hold
//! it back once it is let in. It is therefore paid for with time in which the node's cores were idle. The
//! more it uses, the less is earned, so some is always left, whatever an edit costs on this machine. The
//! price follows how late live edits are at that moment, between fixed bounds, so there is nothing to learn.
//!
//! A thin network or a slow disk leaves the cores idle. It shows only in live edits that are very late,
//! and while they are, backlog keeps to its least share, and views and patient handshakes rest.
//!
//! Backlog and views also give way while a wave of servers is connecting, since a member who writes must wait
//! for that server's connection. `journal/classes.md` and `journal/first-seconds.md` have the figures.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::strain::Strain;

/// The idle time that pays for one edit of a backlog while live edits are on time, and at most.
const EDIT_US: f64 = 5.0;
const DEAREST_EDIT_US: f64 = 200.0;
/// The price has doubled when live edits are this late, and grows with the square of that.
const DOUBLING_MS: f64 = 1.5;
/// The edits that each core earns in a second, however busy it is.
const LEAST_EDITS_S: f64 = 1_000.0;
/// The edits that each core can save up.
const SAVED_EDITS: f64 = 400.0;
/// The queued retractions, and edits of short backlogs, that each core lets in every second beyond what is spare.
/// Most have a signature to themselves, and a storm brings tens of thousands at once.
const PROMPT_EDITS_S: f64 = 1_000.0;
/// How many of those can be saved up.
const SAVED_PROMPT_EDITS: f64 = 100.0;
/// They count as backlog too. Without this bound, a storm's would shut out the rest for long.
const MOST_DEBT_EDITS: f64 = 512.0;
/// The system adds up other threads' time only about this often.
const READING: Duration = Duration::from_millis(4);
/// Idle time and lateness are averaged over about this long, or backlog would come in bursts.
const MEMORY: Duration = Duration::from_millis(60);
/// Lateness is averaged over at most about this many answers.
const ANSWERS: f64 = 16.0;
/// Backlog is free once no live edit has been applied for this long.
const LULL: Duration = Duration::from_secs(1);
/// Live edits are very late once the replicas need this much longer than usual.
const LATE: Duration = Duration::from_millis(50);
/// Views and patient handshakes rest from this lateness on.
const REST_FROM: Duration = Duration::from_millis(15);
/// A rest is this part of the lateness, up to a limit.
const REST_PART: u32 = 16;
const LONGEST_REST: Duration = Duration::from_millis(20);

/// Servers return in a *wave* while each core greets more than this many a second for which nobody waits.
const WAVE_ARRIVALS_S: f64 = 100.0;
/// It begins once they are this far ahead of that pace, and they count as at most twice as far.
const WAVE_LEAD: Duration = Duration::from_millis(100);
/// The rest after a view during a wave.
const WAVE_REST: Duration = Duration::from_millis(4);

/// A node's account of that.
pub(crate) struct Spare {
    ledger: Mutex<Ledger>,
    pub(crate) strain: Strain,
}

struct Ledger {
    cores: f64,
    /// The part of all earnings that the network has room for.
    share: f64,
    /// How many have lately been idle.
    idle_cores: f64,
    /// What backlog may spend. It may overdraw once.
    credit_edits: f64,
    /// What queued retractions and short backlogs may spend once that is gone.
    prompt_edits: f64,
    /// When the processor time was last read, and what it was.
    reading: (Instant, Duration),
    /// When a live edit was last applied.
    live: Option<Instant>,
    /// How late live edits have lately been, and when that was last seen.
    late: (Duration, Instant),
    /// When the last arrival would have come, at the pace from which they are a wave.
    arrived: Instant,
}

impl Default for Spare {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            ledger: Ledger::new(cores as f64, Instant::now(), processor_time()).into(),
            strain: Strain::default(),
        }
    }
}

impl Spare {
    /// Whether more backlog may be let in now.
    pub(crate) fn allows_backlog(&self) -> bool {
        let mut ledger = self.ledger.lock();
        ledger.share = self.strain.share();
        ledger.allows(Instant::now(), processor_time)
    }

    /// Whether queued retractions and short backlogs may be, even if no other backlog may.
    pub(crate) fn allows_prompt(&self) -> bool {
        self.ledger.lock().prompt_edits > 0.0
    }

    /// Counts this many edits of backlog as let in.
    pub(crate) fn charge(&self, edits: usize) {
        self.ledger.lock().charge(edits);
    }

    /// The node is applying a live edit.
    pub(crate) fn note_live(&self) {
        self.ledger.lock().live = Some(Instant::now());
    }

    /// Takes how much longer than usual the replicas have needed for a live edit.
    pub(crate) fn note_lateness(&self, late: Duration) {
        self.ledger.lock().note_lateness(late, Instant::now());
    }

    /// A client for which nobody waits has been greeted.
    pub(crate) fn note_arrival(&self) {
        self.ledger.lock().note_arrival(Instant::now());
    }

    /// How long to pause after a view, if a wave is arriving.
    pub(crate) fn wave_rest(&self) -> Option<Duration> {
        self.ledger
            .lock()
            .is_in_wave(Instant::now())
            .then_some(WAVE_REST)
    }

    /// How long to pause after a view or a patient handshake, if live edits are late or the network is strained.
    pub(crate) fn rest(&self) -> Option<Duration> {
        let late = self.ledger.lock().lateness(Instant::now());
        let rest = (late > REST_FROM).then(|| (late / REST_PART).min(LONGEST_REST));
        rest.max(self.strain.rest())
    }
}

impl Ledger {
    fn new(cores: f64, now: Instant, used: Duration) -> Self {
        Self {
            cores,
            share: 1.0,
            idle_cores: 0.0,
            credit_edits: 0.0,
            prompt_edits: 0.0,
            reading: (now, used),
            live: None,
            late: (Duration::ZERO, now),
            arrived: now,
        }
    }

    fn allows(&mut self, now: Instant, used: impl FnOnce() -> Duration) -> bool {
        let is_late = self.lateness(now) > LATE || self.share < 1.0;
        let (then, used_then) = self.reading;
        if now - then >= READING {
            self.reading = (now, used());
            let (span, used) = (now - then, self.reading.1.saturating_sub(used_then));
            let (idle_cores, weight) = (
                self.cores - used.div_duration_f64(span),
                span.div_duration_f64(MEMORY),
            );
            self.idle_cores += (idle_cores - self.idle_cores) * weight.min(1.0);
            let earning_cores = if is_late || self.is_in_wave(now) {
                0.0
            } else {
                self.idle_cores
            };
            let edits_s =
                (earning_cores * 1e6 / self.price_us(now)).max(LEAST_EDITS_S * self.cores);
            let credit_edits = self.credit_edits + edits_s * self.share * span.as_secs_f64();
            self.credit_edits = credit_edits.min(SAVED_EDITS * self.cores);
            let prompt_edits = PROMPT_EDITS_S * self.cores * self.share * span.as_secs_f64();
            self.prompt_edits = (self.prompt_edits + prompt_edits).min(SAVED_PROMPT_EDITS);
        }
        self.credit_edits > 0.0 || !is_late && self.live.is_none_or(|at| now - at > LULL)
    }

    fn note_arrival(&mut self, now: Instant) {
        let gap = Duration::from_secs_f64(1.0 / WAVE_ARRIVALS_S / self.cores);
        self.arrived = (self.arrived.max(now) + gap).min(now + 2 * WAVE_LEAD);
    }

    fn is_in_wave(&self, now: Instant) -> bool {
        self.arrived > now + WAVE_LEAD
    }

    fn price_us(&self, now: Instant) -> f64 {
        let (late, seen) = self.late;
        let late_ms = if now - seen < LULL {
            late.as_secs_f64() * 1e3
        } else {
            0.0
        };
        (EDIT_US * (1.0 + (late_ms / DOUBLING_MS).powi(2))).min(DEAREST_EDIT_US)
    }

    fn charge(&mut self, edits: usize) {
        if self.credit_edits <= 0.0 {
            self.prompt_edits = (self.prompt_edits - edits as f64).max(-MOST_DEBT_EDITS);
        }
        self.credit_edits = (self.credit_edits - edits as f64).max(-MOST_DEBT_EDITS);
    }

    fn note_lateness(&mut self, late: Duration, now: Instant) {
        let (mean, seen) = self.late;
        let weight = (now - seen)
            .div_duration_f64(MEMORY)
            .clamp(1.0 / ANSWERS, 1.0);
        self.late = (
            mean.mul_f64(1.0 - weight) + late.min(LULL).mul_f64(weight),
            now,
        );
    }

    /// It counts for as long as it took, since answers that are very late are also far apart.
    fn lateness(&self, now: Instant) -> Duration {
        let (late, seen) = self.late;
        late * u32::from(now < seen + late.max(LATE))
    }
}

fn processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CORES: f64 = 4.0;

    /// The cores that a storm's backlog takes in its first second, if live work takes `live_cores` and
    /// is `late`, and an edit really costs `cost_us`.
    fn taken(live_cores: f64, late: Duration, cost_us: f64) -> f64 {
        let start = Instant::now();
        let (mut ledger, mut backlog_us) = (Ledger::new(CORES, start, Duration::ZERO), 0.0);
        for step in 1..=250 {
            let now = start + READING * step;
            let used = (now - start).mul_f64(live_cores) + Duration::from_micros(backlog_us as u64);
            ledger.live = Some(now);
            ledger.note_lateness(late, now);
            while ledger.allows(now, || used) {
                ledger.charge(1);
                backlog_us += cost_us;
            }
        }
        backlog_us / 1e6
    }

    #[test]
    fn backlog_takes_less_of_what_live_work_leaves_the_later_that_is_and_never_all() {
        for (live_cores, cost_us) in [(0.5, 30.0), (2.5, 30.0), (1.0, 60.0)] {
            let part = |late_ms| {
                taken(live_cores, Duration::from_millis(late_ms), cost_us) / (CORES - live_cores)
            };
            let parts = [0, 3, 40].map(part);
            let expected = [0.8..0.99, 0.5..0.8, 0.1..0.3];
            assert!(
                parts
                    .iter()
                    .zip(expected)
                    .all(|(part, it)| it.contains(part)),
                "{parts:?}"
            );
        }
    }

    #[test]
    fn backlog_keeps_its_least_share_however_busy_or_late_live_work_is() {
        for (live_cores, late) in [(CORES, Duration::ZERO), (0.0, Duration::from_secs(5))] {
            let edits_s = taken(live_cores, late, 1.0) * 1e6 / CORES;
            assert!(
                (0.95..1.05).contains(&(edits_s / LEAST_EDITS_S)),
                "{edits_s}"
            );
        }
    }

    #[test]
    fn queued_retractions_keep_a_steady_pace_when_nothing_is_spare() {
        let start = Instant::now();
        let (mut ledger, mut edits) = (Ledger::new(CORES, start, Duration::ZERO), 0.0);
        for now in (1..=250).map(|step| start + READING * step) {
            ledger.note_lateness(LULL, now);
            while ledger.allows(now, Duration::default) || ledger.prompt_edits > 0.0 {
                ledger.charge(1);
                edits += 1.0;
            }
        }
        assert!(
            (0.95..1.05).contains(&(edits / CORES / PROMPT_EDITS_S)),
            "{edits}"
        );
    }

    #[test]
    fn a_wave_begins_and_ends_within_moments_and_a_trickle_is_none() {
        for (gap_us, is_wave) in [(750, true), (3_000, false)] {
            let mut now = Instant::now();
            let mut ledger = Ledger::new(CORES, now, Duration::ZERO);
            for count in 0..3_000 {
                now += Duration::from_micros(gap_us);
                ledger.note_arrival(now);
                assert!(count < 100 || ledger.is_in_wave(now) == is_wave);
            }
            assert!(!ledger.is_in_wave(now + WAVE_LEAD));
        }
    }

    #[test]
    fn backlog_is_free_where_there_is_no_live_work_and_one_late_answer_is_soon_forgotten() {
        let now = Instant::now();
        let mut ledger = Ledger::new(CORES, now, Duration::ZERO);
        ledger.charge(1_000_000);
        assert!(ledger.allows(now, Duration::default));
        ledger.note_lateness(Duration::from_secs(60), now);
        assert!(!ledger.allows(now, Duration::default));
        assert!(ledger.allows(now + LULL, Duration::default));
    }
}
