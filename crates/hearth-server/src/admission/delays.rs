//! Telling a late answer from one that is only far away.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_replica::NodeId;

/// The fastest answer is remembered for once to twice this long.
const MEMORY: Duration = Duration::from_secs(30);

/// Each leader's fastest answer since some moment and in the span before that, and the moment.
#[derive(Default)]
pub(super) struct Delays(HashMap<NodeId, ([Duration; 2], Instant)>);

impl Delays {
    /// Takes the time that one of `leader`'s answers needed, and says how much of that is lateness.
    /// Twice the fastest is not, as a proposal may find each disk in the middle of a sync.
    pub(super) fn lateness(&mut self, leader: NodeId, delay: Duration, now: Instant) -> Duration {
        let (fastest, since) = self.0.entry(leader).or_insert(([delay; 2], now));
        if now - *since > MEMORY {
            (*fastest, *since) = ([delay, fastest[0]], now);
        }
        fastest[0] = fastest[0].min(delay);
        delay.saturating_sub(2 * fastest[0].min(fastest[1]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_far_leader_is_not_late_and_one_that_stays_slow_ceases_to_be() {
        let (mut delays, start) = (Delays::default(), Instant::now());
        let answers = [(1, 2, 0), (2, 140, 0), (1, 50, 1), (1, 50, 31), (1, 50, 62)];
        let late_ms = answers.map(|(leader, delay_ms, at_s)| {
            let (delay, at) = (Duration::from_millis(delay_ms), Duration::from_secs(at_s));
            delays
                .lateness(NodeId(leader), delay, start + at)
                .as_millis()
        });
        assert_eq!(late_ms, [0, 0, 46, 46, 0]);
    }
}
