//! When a wait for bytes ends: after a silence, and never because a transfer is long.
//!
//! Every wait has a *patience*. It lasts that long, and longer for as long as a message is arriving
//! on its line, since the answer is that message or stands behind it. Two things do not lengthen
//! it. Messages that come whole do not, so a line that only chatters cannot hold up a failover. A
//! drip below [`LEAST_BYTES_S`] does not, so a message of bounded size holds its memory for a
//! bounded time.
//!
//! [`Flow`] is that rule, without a clock. [`Ear`] applies it to a socket, and [`Portion`] cuts a
//! transfer so that a break loses little.

mod ear;
mod portion;

use std::time::Duration;

pub use self::ear::{Ear, Heard};
pub use self::portion::Portion;

/// A line that carries fewer bytes a second than this counts as silent.
pub const LEAST_BYTES_S: u64 = 500;
/// A line is backed up if a message is arriving for one part in this many of the time.
const BACKED_UP: u64 = 4;
/// The most time that a line can have earned.
const EARNED_MS: u64 = 60_000;

/// Whether this many bytes in this time are more than a drip.
pub fn is_flow(bytes: u64, time: Duration) -> bool {
    bytes >= LEAST_BYTES_S * time.as_secs()
}

/// What has lately arrived on one line.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    /// When bytes last came.
    heard_ms: u64,
    /// Whether they left a message unfinished.
    is_amid: bool,
    /// The time up to which the bytes so far have earned a wait.
    earned_ms: u64,
}

impl Flow {
    /// These bytes of a message have come, and more must follow.
    pub fn arriving(&mut self, now_ms: u64, bytes: usize) {
        if self.is_amid {
            let waited_ms = now_ms.saturating_sub(self.heard_ms);
            let worth_ms = (bytes as u64 * 1000 / LEAST_BYTES_S).min(waited_ms * BACKED_UP);
            let earned_ms = self.earned_ms.max(self.heard_ms) + worth_ms;
            self.earned_ms = earned_ms.min(now_ms + EARNED_MS);
        }
        (self.heard_ms, self.is_amid) = (now_ms, true);
    }

    /// No message is under way any more.
    pub fn rest(&mut self) {
        self.is_amid = false;
    }

    /// Whether a message has begun to arrive, and has not ended.
    pub(crate) fn is_amid(&self) -> bool {
        self.is_amid
    }

    /// When bytes last came.
    pub fn heard_ms(&self) -> u64 {
        self.heard_ms
    }

    /// When a wait that began at `since_ms` ends, unless more comes.
    pub fn ends_ms(&self, since_ms: u64, patience_ms: u64) -> u64 {
        let flows_ms = self.earned_ms.min(self.heard_ms + patience_ms);
        flows_ms.max(since_ms + patience_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE_MS: u64 = 3_000;
    const HOUR_MS: u64 = 3_600_000;

    /// When a wait ends, on a line that brings `bytes` every `gap_ms` until `until_ms`, in messages
    /// of `reads` reads each.
    fn end_ms(gap_ms: u64, bytes: usize, reads: u64, until_ms: u64) -> u64 {
        let mut flow = Flow::default();
        for (count, now_ms) in (1..).zip((0..=until_ms).step_by(gap_ms as usize)) {
            if now_ms >= flow.ends_ms(0, PATIENCE_MS) {
                break;
            }
            flow.arriving(now_ms, bytes);
            if count % reads == 0 {
                flow.rest();
            }
        }
        flow.ends_ms(0, PATIENCE_MS)
    }

    #[test]
    fn a_wait_outlasts_slow_messages_and_ends_a_patience_after_them() {
        for (gap_ms, reads) in [(1, u64::MAX), (100, 3), (1_000, u64::MAX)] {
            assert_eq!(end_ms(gap_ms, 1_400, reads, HOUR_MS), HOUR_MS + PATIENCE_MS);
        }
    }

    #[test]
    fn neither_a_drip_nor_chatter_lengthens_a_wait() {
        assert_eq!(end_ms(1_000, 400, u64::MAX, HOUR_MS), PATIENCE_MS);
        assert_eq!(end_ms(10, 100_000, 1, HOUR_MS), PATIENCE_MS);
    }

    #[test]
    fn a_fast_start_does_not_pay_for_a_long_drip() {
        let mut flow = Flow::default();
        (0..HOUR_MS / 100).for_each(|step| flow.arriving(step * 100, 1 << 20));
        let mut drips = (HOUR_MS..).step_by(1_000);
        let ended = drips.find(|now_ms| {
            flow.arriving(*now_ms, 1);
            flow.ends_ms(0, PATIENCE_MS) <= *now_ms
        });
        assert!(ended <= Some(HOUR_MS + EARNED_MS + 1_000));
    }
}
