//! One poll for all the groups that nobody is looking at.
//!
//! A poll stands in for their probes. The next is not sent before it has its answer, so a server that is
//! late gets fewer.

use hearth_core::wire::{ClientMessage, Heads, Poll};
use hearth_core::{ChannelNo, GroupId, limits};

use super::Client;
use crate::Event;
use crate::follow::{Attention, OVERDUE, POLL_MS};

/// A write counts as waiting for its group for this long after each [`Client::prepare_write`].
const PREPARING_MS: u64 = 250;

impl Client {
    /// Says that someone is looking at a [rationed](crate::Unattended) group, for the next 15 seconds. One
    /// that was set aside is loaded anew. So it is when something that it lacks is asked for.
    pub fn attend(&mut self, group: GroupId) {
        self.with_follower(group, |it, session| it.attend(session.now_ms));
    }

    /// Says that a member is about to write to such a group, which is no look at it. One that is set aside stays so,
    /// and fetches its core if its channels have changed. Repeat this every 100 ms until the group is fresh or
    /// [is summarised](Self::is_summarised). Meanwhile a server that does nothing is left as promptly as for an edit.
    pub fn prepare_write(&mut self, group: GroupId) {
        if self.with_follower(group, |it, session| it.prepare_write(session)) == Some(true) {
            self.preparing_until_ms = self.session.now_ms + PREPARING_MS;
            self.note_waiting();
        }
    }

    /// Says whether the caller needs every entry of such a group, though nobody may be looking.
    pub fn require(&mut self, group: GroupId, is_required: bool) {
        self.with_follower(group, |it, session| it.require(session.now_ms, is_required));
    }

    /// Whether a group is [set aside](Event::SetAside).
    pub fn is_aside(&self, group: GroupId) -> bool {
        self.followers.get(&group).is_some_and(|it| it.is_aside())
    }

    /// Whether a group's news waits for the next poll, or did so and may still be on its way. Its view may then be
    /// seconds behind, though it is fresh.
    pub fn is_resting(&self, group: GroupId) -> bool {
        self.followers.get(&group).is_some_and(|it| it.is_resting())
    }

    /// Whether a group is set aside, and its summaries are as recent as a fresh view would be. Its channels are then known,
    /// so it need not be opened for a write.
    pub fn is_summarised(&self, group: GroupId) -> bool {
        (self.followers.get(&group)).is_some_and(|it| it.is_summarised(self.session.now_ms))
    }

    /// Whether a group has skipped entries, and the host has yet to say which of them concern the members here.
    pub fn has_untold(&self, group: GroupId) -> bool {
        self.followers.get(&group).is_some_and(|it| it.has_untold())
    }

    /// The last entry of a group that may have been passed over for a member who is held only now.
    pub(crate) fn told_until(&self, group: GroupId) -> Option<hearth_core::Seq> {
        Some(self.followers.get(&group)?.told_until())
    }

    /// How many posts a channel is known to have, even if its group is set aside.
    pub fn count(&self, group: GroupId, channel: ChannelNo) -> Option<u32> {
        self.followers.get(&group)?.count(channel)
    }

    /// The server's terms for the summaries no longer name the right members.
    pub(super) fn renew_terms(&mut self) {
        self.followers.values_mut().for_each(|it| it.renew_terms());
    }

    /// Polls, if that is due.
    pub(super) fn poll(&mut self) {
        let (now_ms, session) = (self.session.now_ms, &mut self.session);
        if session.poll_ms.is_none_or(|at_ms| at_ms > now_ms) {
            return;
        }
        let elapsed_ms = now_ms - std::mem::replace(&mut session.polled_ms, now_ms);
        let rationed = self.followers.values_mut().map(|it| &mut it.attention);
        let rationed = Vec::from_iter(rationed.filter(|it| it.is_rationed()));
        let pause_ms = POLL_MS - POLL_MS / 5 + session.jitter(POLL_MS / 5);
        session.poll_ms = (!rationed.is_empty()).then_some(now_ms + pause_ms);
        // Time asleep, or before the first poll, drains nothing.
        Attention::drain(rationed, elapsed_ms.min(POLL_MS));
        session.events.push_back(Event::Polling);
        if now_ms < session.poll_awaited_ms || session.hello.is_none() {
            return;
        }
        // A server ends the connection on too long a message, and the next would bring the same one.
        let mut room_bytes = limits::CLIENT_MESSAGE_BYTES / 2;
        let summaries = Vec::from_iter(
            self.followers
                .values_mut()
                .filter_map(|it| it.wish(session, &mut room_bytes)),
        );
        if !summaries.is_empty() || self.followers.values().any(|it| it.is_polled(session)) {
            let token = session.token();
            session.poll_awaited_ms = now_ms + OVERDUE.first_ms;
            let (mut awake, mut any_rests) = (Vec::new(), false);
            for (group, follower) in &mut self.followers {
                let rests = follower.polled(token, now_ms);
                any_rests |= rests == Some(true);
                awake.extend((rests == Some(false)).then_some(*group));
            }
            let awake = any_rests.then_some(awake);
            session.send(ClientMessage::Poll(Poll {
                token,
                summaries,
                awake,
                nonce: Some(session.nonces.of(token)),
            }));
        }
    }

    pub(super) fn take_heads(&mut self, answer: Heads) {
        let session = &mut self.session;
        let sent_ms = std::mem::take(&mut session.poll_awaited_ms).checked_sub(OVERDUE.first_ms);
        if sent_ms.is_some_and(|it| it < session.polled_ms) {
            // The next fell due meanwhile.
            session.poll_ms = Some(session.now_ms);
        }
        for head in answer.heads {
            if let Some(it) = self.followers.get_mut(&head.group) {
                it.listed(head);
            }
        }
        for group in &answer.unconfirmed {
            if let Some(it) = self.followers.get_mut(group) {
                it.forget_poll();
            }
        }
        let is_checked = (self.followers.values()).any(|it| it.checks_poll(answer.token));
        let proven = session.proven_heads(answer.token, answer.proof.filter(|_| is_checked));
        for summary in answer.summaries {
            self.with_follower(summary.head.group, |it, session| {
                it.summary(session, answer.token, summary)
            });
        }
        for group in Vec::from_iter(self.followers.keys().copied()) {
            self.with_follower(group, |it, session| {
                it.heads(session, answer.token, &proven)
            });
        }
    }
}
