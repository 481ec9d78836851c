//! A group that nobody watches gets a frame only when somebody asks for its head.
//!
//! Readers who [rest](super::Rest) are sent nothing before their next poll, so a relay that has only those has no use
//! for a frame before its own. It says so in each poll, and its follow then *dozes*. While all of a feed's readers rest
//! or doze, new entries wait unsealed, and a round of polls or a probe has them sealed together. So such a group costs
//! one signature and one message for each round at most, and counts as no audience.
//!
//! Safety: whoever needs the feed to reach a head hurries it. A member's entry that takes back a post or an access never
//! waits. A revision may, and so may the host's own entry in a private channel, but nothing that comes after passes it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hearth_core::{Effect, Entry, Seq};

use super::Feed;
use crate::door::Withdrawal;

/// So many entries are sealed without being asked for. More would save little, and make each round a long burst.
const WAITING_ENTRIES: Seq = 64;

/// Counts a server as one that nobody waits behind, until it is dropped.
pub(crate) struct Doze(Arc<Feed>);

impl Doze {
    pub(crate) fn new(feed: Arc<Feed>) -> Self {
        feed.dozing.fetch_add(1, Relaxed);
        Self(feed)
    }
}

impl Drop for Doze {
    fn drop(&mut self) {
        self.0.dozing.fetch_sub(1, Relaxed);
        self.0.note_waking();
    }
}

impl Feed {
    /// Whether the pump need not be woken for `new` entries, which make so many that are `waiting`.
    pub(super) fn may_put_off(&self, new: &[Entry], waiting: Seq) -> bool {
        let is_urgent = |it: &Entry| {
            it.may_close()
                || !matches!(it.effect, Effect::Revise(_)) && Withdrawal::by(it).is_some()
        };
        self.awake() == 0 && waiting < WAITING_ENTRIES && !new.iter().any(is_urgent)
    }

    /// Has whatever waits sealed now. Only a feed that nobody watches needs that, and any other keeps its pace.
    pub(super) fn hurry(&self) {
        if self.awake() == 0 {
            self.news.notify_one();
        }
    }

    /// One more reader is awake, and may be the first.
    pub(super) fn note_waking(&self) {
        if self.pushed.has_any() {
            self.news.notify_one();
        }
    }
}
