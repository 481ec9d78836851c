//! What the last moments show of a node's load.

use std::time::Duration;

/// Idle time and lateness are averaged over about this long, or work would come in bursts.
const MEMORY: Duration = Duration::from_millis(60);
/// Lateness is averaged over at most about this many answers.
const ANSWERS: f64 = 16.0;
/// It falls this many times as slowly as that. Otherwise each good moment would let in a burst, and make the next one bad.
const SLOWER_FALL: f64 = 4.0;
/// It is a lull once no live edit has been applied for this long.
const LULL: Duration = Duration::from_secs(1);
/// A thin network or a slow disk leaves the cores idle. It shows only in live edits that are this late.
const VERY_LATE: Duration = Duration::from_millis(50);
/// Servers return in a *wave* while each core greets more than this many a second for which nobody waits. The same
/// goes for the first views that they then ask for.
const WAVE_PIECES_S: f64 = 100.0;
/// It begins once they are this far ahead of that pace, and they count as at most twice as far.
const WAVE_LEAD: Duration = Duration::from_millis(100);

/// When the last piece of some class would have been done, at the pace from which they are a wave.
#[derive(Debug, Default)]
pub(crate) struct Wave(Duration);

impl Wave {
    pub(crate) fn note_piece(&mut self, now: Duration, cores: f64) {
        let gap = Duration::from_secs_f64(1.0 / WAVE_PIECES_S / cores);
        self.0 = (self.0.max(now) + gap).min(now + 2 * WAVE_LEAD);
    }

    pub(crate) fn is_on(&self, now: Duration) -> bool {
        self.0 > now + WAVE_LEAD
    }
}

#[derive(Debug)]
pub(crate) struct Signs {
    /// The part of the cores that has lately been idle.
    pub(crate) idle: f64,
    /// The part that has not been the node's to use.
    pub(crate) taken: f64,
    /// The part of its usual traffic that the network has room for.
    pub(crate) network_room: f64,
    /// When a live edit was last applied.
    live: Option<Duration>,
    /// How late live edits have lately been, and when that was last seen.
    late: (Duration, Duration),
}

impl Default for Signs {
    fn default() -> Self {
        Self {
            idle: 0.0,
            taken: 0.0,
            network_room: 1.0,
            live: None,
            late: Default::default(),
        }
    }
}

impl Signs {
    pub(crate) fn note_used(&mut self, span: Duration, used: f64) {
        let idle = 1.0 - self.taken - used;
        self.idle += (idle - self.idle) * span.div_duration_f64(MEMORY).min(1.0);
    }

    pub(crate) fn note_live(&mut self, now: Duration) {
        self.live = Some(now);
    }

    pub(crate) fn note_lateness(&mut self, now: Duration, late: Duration) {
        let (mean, seen) = self.late;
        let weight = now.saturating_sub(seen).div_duration_f64(MEMORY);
        let weight = match late > mean {
            true => weight.clamp(1.0 / ANSWERS, 1.0),
            false => (weight / SLOWER_FALL).min(1.0),
        };
        let mean = mean.mul_f64(1.0 - weight) + late.min(LULL).mul_f64(weight);
        self.late = (mean, now);
    }

    pub(crate) fn lateness(&self, now: Duration) -> Duration {
        let (late, seen) = self.late;
        late * u32::from(now < seen + LULL)
    }

    /// A very late answer counts for as long as it took, since such answers are also far apart.
    pub(crate) fn is_congested(&self, now: Duration) -> bool {
        let (late, seen) = self.late;
        late > VERY_LATE && now < seen + late || self.network_room < 1.0
    }

    pub(crate) fn is_lull(&self, now: Duration) -> bool {
        !self.is_congested(now) && self.live.is_none_or(|at| now > at + LULL)
    }
}
