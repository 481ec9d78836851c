//! For how long a feed keeps frames and texts.
//!
//! A node has the log, and keeps frames only for readers who are a little behind. A relay keeps ten minutes of a
//! quiet group, so that a client who returns costs the nodes nothing. It keeps half a minute of a busy one, so that a reader
//! who moves or stalls waits for no node for as long as they can still be told of a retraction in time.
//!
//! Safety: a text must be gone within 30 seconds of its retraction or purge. A feed that is confirmed has heard of
//! every retraction but the last 25 seconds'. A purge is no entry: it closes the feeds at the nodes, and then
//! each relay's, which is told so or else finds that its next subscription begins with another digest of the purges.
//! So a text is kept past 30 seconds only while the feed is confirmed, and still has the subscription to a node that
//! it had when the text came. A fetched text comes another way, so it may have left just before a purge that the
//! subscription began too late to hear of. Its subscription must therefore be 30 seconds older still.

use std::time::{Duration, Instant};

/// How long a node keeps a frame after a reader last took it: enough for one to move here from a server
/// that died. So a crowd that falls behind together is still served from memory, where it would
/// otherwise turn to the nodes for the log and for every body, and never catch up.
pub(super) const KEEP: Duration = Duration::from_secs(6);
/// How long a relay keeps a busy group's frame, a node any at most, and any feed a text that it might not hear the end of.
pub(super) const KEEP_AT_MOST: Duration = Duration::from_secs(30);
/// How long a relay keeps the frames and texts of a quiet group.
pub(super) const KEEP_QUIET: Duration = Duration::from_secs(600);
/// A group is quiet while its frames take no more than this.
pub(super) const QUIET_BYTES: usize = 8 << 20;

/// What one feed may keep at this moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Keeping {
    pub(super) is_relay: bool,
    /// The serial of the signing key in use. Clients soon refuse the frames of an earlier one.
    pub(super) serial: u32,
    /// Whether any of its readers rests. Their polls may be late.
    pub(super) has_resters: bool,
    /// When its present subscription to a node began, if it is a relay's and is confirmed.
    pub(super) unbroken_since: Option<Instant>,
}

impl Keeping {
    /// How long a quiet group's frames stay, though nobody takes them.
    pub(super) fn while_quiet(self) -> Duration {
        match (self.is_relay, self.has_resters) {
            (true, _) => KEEP_QUIET,
            (false, true) => KEEP_AT_MOST,
            (false, false) => Duration::ZERO,
        }
    }

    /// Whether a text that `came` then may still be kept.
    pub(super) fn keeps_text(self, came: Instant, now: Instant) -> bool {
        let is_watched_over = self.unbroken_since.is_some_and(|since| since <= came);
        now.saturating_duration_since(came)
            < if is_watched_over {
                KEEP_QUIET
            } else {
                KEEP_AT_MOST
            }
    }

    /// The same for one that was `asked` for by a call. By then the node must have taken the subscription, and
    /// every purge from before that must hold on whichever node answered.
    pub(super) fn keeps_fetched_text(mut self, asked: Instant, now: Instant) -> bool {
        self.unbroken_since = self.unbroken_since.map(|since| since + KEEP_AT_MOST);
        self.keeps_text(asked, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_that_was_fetched_as_its_subscription_began_is_gone_in_thirty_seconds() {
        let since = Instant::now();
        let keeping = Keeping {
            is_relay: true,
            serial: 0,
            has_resters: false,
            unbroken_since: Some(since),
        };
        let is_kept = |asked_s, age_s| {
            let asked = since + Duration::from_secs(asked_s);
            keeping.keeps_fetched_text(asked, asked + Duration::from_secs(age_s))
        };
        assert_eq!([29, 30].map(|age_s| is_kept(1, age_s)), [true, false]);
        assert_eq!([599, 600].map(|age_s| is_kept(30, age_s)), [true, false]);
    }
}
