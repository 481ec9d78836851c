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
/// Their trips must also be shorter than this, or an election would take too long.
const RIVAL_TRIP_MS: u64 = 1_000;
/// A line that has been slow for this long is remembered so for the next.
const SPELL_MS: u64 = 1_000;
const MEMORY_MS: u64 = 10_000;
/// No answer is awaited longer for a line's sake. A longer trip may show that the peer hears nothing.
const LONGEST_MS: u64 = 10_000;

/// How much longer to wait for an answer over a line with this trip. A quick line's trip is all
/// waiting for a heartbeat, and adds nothing.
pub(super) fn delay_ms(trip_ms: u64) -> u64 {
    trip_ms.saturating_sub(BEAT_MS).min(LONGEST_MS)
}

/// The longest trip between others for which a node with this trip gives way to them.
pub(super) fn rival_ms(trip_ms: u64) -> u64 {
    (BEAT_MS + delay_ms(trip_ms) / RIVAL_SPEEDUP).min(RIVAL_TRIP_MS - 1)
}

/// A packet's part in measuring.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Timing {
    sent_ms: u64,
    echo_ms: Option<u64>,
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
        if !self.is_slow() {
            self.slow_since_ms = None;
        } else if now_ms - *self.slow_since_ms.get_or_insert(now_ms) >= SPELL_MS {
            // One late packet shows only that a freeze or a cut has ended.
            self.remembered_until_ms = now_ms + MEMORY_MS;
        }
    }

    /// For a packet to this peer. `trips` are those of this node.
    pub(super) fn tell(&self, now_ms: u64, trips: &[(NodeId, u64)]) -> Timing {
        Timing {
            sent_ms: now_ms,
            echo_ms: self.echo_ms,
            trips: if self.is_slow() { trips } else { &[] }.to_vec(),
        }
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
