//! How long a round trip to each peer takes. A line can be so slow that no request is answered in
//! time, and yet never fall silent.
//!
//! Each packet has its sender's time, and repeats the last that came from its receiver. So a trip
//! includes up to a heartbeat of waiting, and whatever is queued on the link.

use serde::{Deserialize, Serialize};

use super::config::BEAT_MS;
use crate::NodeId;

/// A trip that takes this long is slow. A follower's read takes two, and may first wait for two others
/// to end, so from about twice this it is refused.
pub(super) const SLOW_MS: u64 = 400;
/// A node gives way only to nodes whose lines are this many times quicker. So an overload, which slows
/// all lines, is no cause.
const RIVAL_SPEEDUP: u64 = 5;
/// A node whose trips take this long has no word from its peers that is recent enough to take an edit on.
const HOPELESS_MS: u64 = 3_000;
/// So it gives way to any whose trips are no longer than this.
const RIVAL_TRIP_MS: u64 = HOPELESS_MS / 2;
/// From this long, other nodes' edits may never get their verdicts. So it gives way to any that are twice as quick.
const STRANDED_MS: u64 = 2 * HOPELESS_MS;
/// A line that has been slow for this long is remembered so for the next.
const SPELL_MS: u64 = 1_000;
const MEMORY_MS: u64 = 10_000;
/// No answer is awaited longer for a line's sake. A longer trip may show that the peer hears nothing.
const LONGEST_MS: u64 = 10_000;
/// A line's quickest trip is remembered for once to twice this long.
const QUICKEST_MS: u64 = 20_000;

/// How much longer to wait for an answer over a line with this trip. A quick line's trip is all
/// waiting for a heartbeat, and adds nothing.
pub(super) fn delay_ms(trip_ms: u64) -> u64 {
    trip_ms.saturating_sub(BEAT_MS).min(LONGEST_MS)
}

/// The longest trip between others for which a node with this trip gives way to them.
pub(super) fn rival_ms(trip_ms: u64) -> u64 {
    match trip_ms {
        ..HOPELESS_MS => BEAT_MS + delay_ms(trip_ms) / RIVAL_SPEEDUP,
        HOPELESS_MS..STRANDED_MS => RIVAL_TRIP_MS,
        STRANDED_MS.. => trip_ms / 2,
    }
}

/// A packet's part in measuring.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Timing {
    sent_ms: u64,
    echo_ms: Option<u64>,
    /// For how long the sender had had that.
    held_ms: u64,
    /// The sender's trips to the fit peers that it hears. They are told only over a slow line.
    trips: Vec<(NodeId, u64)>,
}

/// What is known of the line to one peer.
#[derive(Default)]
pub(super) struct Trip {
    /// How long the last one took.
    pub(super) took_ms: u64,
    /// The time in the peer's last packet.
    echo_ms: Option<u64>,
    /// When that came.
    heard_ms: u64,
    /// How much of the last trip was spent in queues, if it was measured.
    queued_ms: Option<u64>,
    /// The least time on the way since some moment and in the span before that, and the moment.
    quickest: Option<([u64; 2], u64)>,
    /// The peer's own trips, as it last told them.
    onward: Vec<(NodeId, u64)>,
    slow_since_ms: Option<u64>,
    remembered_until_ms: u64,
}

impl Trip {
    /// Only a packet that left while the peer was near is repeated soon enough to measure anything.
    pub(super) fn hear(&mut self, timing: &Timing, near_since_ms: Option<u64>, now_ms: u64) {
        self.echo_ms = Some(timing.sent_ms);
        self.onward.clone_from(&timing.trips);
        let echo_ms = (timing.echo_ms).filter(|at| near_since_ms.is_some_and(|since| *at >= since));
        self.took_ms = echo_ms.map_or(0, |at| now_ms.saturating_sub(at));
        let way_ms = self.took_ms.saturating_sub(timing.held_ms);
        self.queued_ms = echo_ms.map(|_| way_ms - self.quickest_ms(way_ms, now_ms));
        self.heard_ms = now_ms;
        if !self.is_slow() {
            self.slow_since_ms = None;
        } else if now_ms - *self.slow_since_ms.get_or_insert(now_ms) >= SPELL_MS {
            // One late packet shows only that a freeze or a cut has ended.
            self.remembered_until_ms = now_ms + MEMORY_MS;
        }
    }

    fn quickest_ms(&mut self, way_ms: u64, now_ms: u64) -> u64 {
        let (least_ms, since_ms) = self.quickest.get_or_insert(([way_ms; 2], now_ms));
        if now_ms - *since_ms > QUICKEST_MS {
            (*least_ms, *since_ms) = ([way_ms, least_ms[0]], now_ms);
        }
        least_ms[0] = least_ms[0].min(way_ms);
        least_ms[0].min(least_ms[1])
    }

    /// How much longer than usual a packet is on its way there and back, if that has just been measured.
    pub(super) fn queued_ms(&self, now_ms: u64) -> Option<u64> {
        (self.queued_ms).filter(|_| now_ms - self.heard_ms < 2 * BEAT_MS)
    }

    /// For a packet to this peer. `trips` are those of this node.
    pub(super) fn tell(&self, now_ms: u64, trips: &[(NodeId, u64)]) -> Timing {
        Timing {
            sent_ms: now_ms,
            echo_ms: self.echo_ms,
            held_ms: now_ms - self.heard_ms,
            trips: if self.is_slow() { trips } else { &[] }.to_vec(),
        }
    }

    /// Whether the peer has had a packet that was sent after `sent_ms`, and so all that it will get from before.
    pub(super) fn has_passed(&self, sent_ms: u64) -> bool {
        self.heard_ms.saturating_sub(self.took_ms) > sent_ms
    }

    pub(super) fn is_slow(&self) -> bool {
        self.took_ms >= SLOW_MS
    }

    /// Whether the line has lately been slow for more than a moment.
    pub(super) fn was_slow(&self, now_ms: u64) -> bool {
        now_ms < self.remembered_until_ms
    }

    /// Whether the peer says that its own trip to `node` takes at most this long.
    pub(super) fn reaches(&self, node: NodeId, within_ms: u64) -> bool {
        (self.onward.iter()).any(|(to, took_ms)| *to == node && *took_ms <= within_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_distance_nor_the_wait_for_a_heartbeat_is_a_queue() {
        let (mut own, mut other) = (Trip::default(), Trip::default());
        let trips = [(0, 150, 0), (1_000, 150, 90), (2_000, 200, 30)];
        let queued_ms = trips.map(|(sent_ms, way_ms, held_ms)| {
            other.hear(&own.tell(sent_ms, &[]), Some(0), sent_ms + way_ms);
            let (left_ms, back_ms) = (sent_ms + way_ms + held_ms, sent_ms + 2 * way_ms + held_ms);
            own.hear(&other.tell(left_ms, &[]), Some(0), back_ms);
            own.queued_ms(back_ms)
        });
        assert_eq!(queued_ms, [0, 0, 100].map(Some));
        assert_eq!(own.queued_ms(3_000), None);
    }
}
