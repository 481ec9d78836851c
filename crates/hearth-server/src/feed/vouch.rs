//! For how long a feed may send bodies.
//!
//! A feed that is behind, or cut off, may lack a retraction that has been acknowledged. So it sends
//! bodies only for a while after it asked for a head that a majority confirmed, and that it has
//! reached.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_client::now_ms;
use hearth_core::Seq;
use parking_lot::Mutex;

use crate::bodies::RENEWED_AFTER_MS;
use crate::node::orders::CONFIRMED_FOR_MS;

#[derive(Default)]
pub(super) struct Vouch {
    /// The time until which bodies may be sent, on a clock that counts sleep.
    until_ms: AtomicU64,
    /// A confirmed head that the feed has yet to reach, and when that was asked for.
    ahead: Mutex<Option<(Seq, u64)>>,
}

impl Vouch {
    /// The feed has reached a confirmed head that it asked for at this time.
    pub(super) fn renew(&self, asked_ms: u64) {
        self.until_ms
            .fetch_max(asked_ms + CONFIRMED_FOR_MS, Relaxed);
    }

    /// The same, as soon as it has reached `head`. Otherwise each feed whose frames are late would be probed.
    pub(super) fn renew_at(&self, head: Seq, asked_ms: u64) {
        self.ahead.lock().get_or_insert((head, asked_ms));
    }

    /// The feed has published the entries up to `head`.
    pub(super) fn note_head(&self, head: Seq) {
        if let Some((_, asked_ms)) = self.ahead.lock().take_if(|it| it.0 <= head) {
            self.renew(asked_ms);
        }
    }

    pub(super) fn holds(&self) -> bool {
        now_ms() < self.until_ms.load(Relaxed)
    }

    /// The time until it should be renewed.
    pub(super) fn due_in(&self) -> Duration {
        let due_ms =
            (self.until_ms.load(Relaxed) + RENEWED_AFTER_MS).saturating_sub(CONFIRMED_FOR_MS);
        Duration::from_millis(due_ms.saturating_sub(now_ms()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_head_whose_frames_are_late_counts_once_they_come_and_from_when_it_was_asked_for() {
        let vouch = Vouch::default();
        vouch.renew_at(7, now_ms());
        vouch.renew_at(9, u64::MAX / 2);
        vouch.note_head(6);
        assert!(!vouch.holds());
        vouch.note_head(7);
        assert!(vouch.holds() && vouch.due_in() <= Duration::from_millis(RENEWED_AFTER_MS));
    }
}
