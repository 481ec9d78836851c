//! For how long a feed keeps frames and texts.
//!
//! A node has the log, and keeps frames only for readers who are a little behind. A relay keeps ten minutes of a
//! quiet group, so that a client who returns costs the nodes nothing.
//!
//! Safety: a text must be gone within 30 seconds of its retraction or purge. A feed that is confirmed has heard of
//! every retraction but the last 25 seconds'. A purge is no entry: it ends the subscriptions that are open at a node.
//! So a text is kept past 30 seconds only while the feed is confirmed, and still has the subscription to a node that
//! it had when the text came.

use std::time::{Duration, Instant};

/// How long a frame is kept after a reader last took it: enough for one to move here from a server
/// that died. So a crowd that falls behind together is still served from memory, where it would
/// otherwise turn to the nodes for the log and for every body, and never catch up.
pub(super) const KEEP: Duration = Duration::from_secs(6);
/// How long a node or a busy feed keeps a frame at most, and any feed a text that it might not hear the end of.
pub(super) const KEEP_AT_MOST: Duration = Duration::from_secs(30);
/// How long a relay keeps the frames and texts of a quiet group.
pub(super) const KEEP_QUIET: Duration = Duration::from_secs(600);
/// A group is quiet while its frames take no more than this.
pub(super) const QUIET_BYTES: usize = 8 << 20;

/// What one feed may keep at this moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Keeping {
    pub(super) is_relay: bool,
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
}
