//! A follower's part in its connection's polls.

use hearth_core::Seq;
use hearth_core::wire::{GroupHead, Head};

use super::Follower;
use super::freshness::PROBE_MS;
use crate::session::Session;

/// The longest time between two polls.
pub(crate) const POLL_MS: u64 = 5_000;
/// How long after a poll that confirmed it a group is probed, if no later poll has. It is then still fresh.
const FALLBACK_MS: u64 = POLL_MS + 2_000;

#[derive(Default)]
pub(super) struct Polled {
    /// The unanswered poll that came after the `#follow`: its token, when it was sent, and the view's number then.
    open: Option<(u64, u64, Seq)>,
    /// The head that the server last listed.
    listed: Option<GroupHead>,
    /// Whether a poll has said that frames may wait for the next.
    pub(super) is_resting: bool,
}

impl Follower {
    pub(crate) fn attend(&mut self, now_ms: u64) {
        self.attention.look(now_ms);
        self.end_rest();
        self.freshness.probe_ms = self.freshness.probe_ms.min(now_ms + PROBE_MS);
    }

    pub(crate) fn require(&mut self, now_ms: u64, is_required: bool) {
        let was_absent = self.attention.is_absent(now_ms);
        self.attention.is_required = is_required;
        if was_absent && !self.attention.is_absent(now_ms) {
            self.attend(now_ms);
        } else if is_required {
            self.end_rest();
        }
    }

    /// A probe has the server send frames as they come again.
    pub(super) fn end_rest(&mut self) {
        if std::mem::take(&mut self.polled.is_resting) {
            self.freshness.probe_ms = 0;
        }
    }

    /// Whether polls keep it fresh.
    pub(crate) fn is_polled(&self, session: &Session) -> bool {
        self.subscribed
            && self.attention.is_absent(session.now_ms)
            && session.hello.as_ref().is_some_and(|it| it.polls)
    }

    /// How long after an answered probe or poll the next probe is due.
    pub(super) fn probe_pause_ms(&self, session: &mut Session) -> u64 {
        match self.is_polled(session) {
            true => FALLBACK_MS,
            false => PROBE_MS / 2 + session.jitter(PROBE_MS / 2),
        }
    }

    /// A poll is sent. Says whether the group is followed, and then whether it rests.
    pub(crate) fn polled(&mut self, token: u64, now_ms: u64) -> Option<bool> {
        (self.summaries.iter_mut()).for_each(|it| it.polled = (token, now_ms));
        self.polled.is_resting = self.subscribed
            && self.attention.is_absent(now_ms)
            && !self.attention.is_required
            && self.view.core().is_some_and(|it| it.seal.is_none());
        self.polled.open = self.subscribed.then_some((token, now_ms, self.view.seq));
        self.subscribed.then_some(self.polled.is_resting)
    }

    /// The answer to any earlier poll says nothing of this group.
    pub(crate) fn forget_poll(&mut self) {
        self.polled.open = None;
    }

    pub(crate) fn listed(&mut self, head: GroupHead) {
        self.polled.listed = Some(head);
    }

    pub(crate) fn renew_terms(&mut self) {
        self.summaries.iter_mut().for_each(|it| it.renew_terms());
    }

    /// A poll is answered. For a group that it confirms, it was as good as a probe.
    pub(crate) fn heads(&mut self, session: &mut Session, token: u64) {
        if let Some((_, sent_ms, then)) = self.polled.open.take_if(|it| it.0 == token)
            && let Some(GroupHead { group, epoch, seq }) = self.polled.listed
            && self.subscribed
            && self.freshness.polled(token, sent_ms, then)
        {
            self.take_head(
                session,
                Head {
                    group,
                    token,
                    epoch,
                    seq,
                },
            );
        }
    }
}
