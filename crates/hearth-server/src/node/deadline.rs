//! Telling another node by when it must act, though no two clocks agree.
//!
//! Safety: a reading of a node's clock was made before it arrived here. So that clock has since gone on by at
//! least as long as the reading has been here, and a deadline that is counted from it can only be too early.

use std::sync::LazyLock;
use std::time::Duration;

use foldhash::HashMap;
use hearth_client::now_ms;
use hearth_replica::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// One clock may run slower than another by one part in this many, as while it is being corrected.
const DRIFT: u64 = 16;

/// Tells this process's clock from all others. It is never 0.
static CLOCK: LazyLock<u64> = LazyLock::new(|| rand::random::<u64>() | 1);

/// A time on one process's steady clock. The default has passed for all.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Moment {
    clock: u64,
    ms: u64,
}

impl Moment {
    pub(super) fn now() -> Self {
        let (clock, ms) = (*CLOCK, now_ms());
        Self { clock, ms }
    }

    /// Whether it is known here to lie ahead.
    pub(super) fn is_ahead(self) -> bool {
        self.clock == *CLOCK && now_ms() < self.ms
    }
}

/// The last reading of each node's clock, and this one's when that arrived.
#[derive(Default)]
pub(crate) struct Readings(Mutex<HashMap<NodeId, (Moment, u64)>>);

impl Readings {
    pub(crate) fn note(&self, node: NodeId, reading: Moment) {
        self.0.lock().insert(node, (reading, now_ms()));
    }

    /// A time on `node`'s clock that comes no later than `span` from now.
    pub(crate) fn deadline(&self, node: NodeId, span: Duration) -> Moment {
        let last = self.0.lock().get(&node).copied();
        last.map_or(Moment::default(), |(reading, arrived_ms)| {
            let age_ms = now_ms() - arrived_ms;
            let ms = reading.ms + age_ms - age_ms / DRIFT + span.as_millis() as u64;
            Moment { ms, ..reading }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_counts_from_when_its_reading_was_made_and_only_on_that_clock() {
        let (readings, node, hour) = (Readings::default(), NodeId(1), Duration::from_secs(3600));
        let is_ahead = || readings.deadline(node, hour).is_ahead();
        assert!(!is_ahead(), "the node has said nothing");
        readings.note(node, Moment::now());
        assert!(is_ahead());
        assert!(!readings.deadline(node, Duration::ZERO).is_ahead());
        let clock = *CLOCK ^ 2;
        readings.note(
            node,
            Moment {
                clock,
                ms: now_ms(),
            },
        );
        assert!(!is_ahead(), "the node has restarted");
    }
}
