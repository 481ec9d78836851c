//! Whether a replica keeps up with its leader, so that a majority could do with it at once.

use super::Replica;
use crate::consensus::host::Host;

/// It keeps up while it has applied all that the leader had this long ago.
const BEHIND_MS: u64 = 3_000;

#[derive(Default)]
pub(super) struct Pace {
    /// A last index of the leader's that is yet to be applied, and when it was heard.
    goal: Option<(u64, u64)>,
    /// When the last goal that has been reached was heard.
    reached_ms: Option<u64>,
}

impl Replica {
    /// Notes where the leader's log ends now.
    pub(super) fn chase(&mut self, host: &Host, last_index: u64) {
        let Self { pace, feed, .. } = self;
        for goal in [pace.goal.take(), Some((last_index, now_ms(host)))] {
            match goal {
                // A new leader's log may be shorter.
                Some((index, at_ms)) if feed.has_applied(index.min(last_index)) => {
                    pace.reached_ms = Some(at_ms)
                }
                _ => pace.goal = pace.goal.or(goal),
            }
        }
    }

    pub(in crate::consensus) fn keeps_up(&self, host: &Host) -> bool {
        (self.pace.reached_ms).is_some_and(|at_ms| now_ms(host) - at_ms < BEHIND_MS)
    }
}

/// The leader goes on while this node is frozen, so that time counts.
fn now_ms(host: &Host) -> u64 {
    host.now_ms + host.frozen_ms
}
