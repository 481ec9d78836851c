//! Telling a client that it waits for the host, and so would wait as long at any other server.
//!
//! A client cannot tell a late host from a server that is stuck, and its move costs the host more than its question
//! did. So a server that [has evidence](crate::read::Source::is_only_late) that the fault is not its own says `#late`.
//! One that has none says nothing, and is left as soon as ever. The word needs no timer, since a client that waits
//! pings, or probes or polls again.

use std::time::{Duration, Instant};

use hearth_core::GroupId;
use hearth_core::wire::{Beat, ServerMessage, Unserved};

use super::Session;

/// A head is late after this long. Its client asks again after a second, and suspects the server soon after that.
const LATE: Duration = Duration::from_millis(700);
/// A client that has waited this long counts towards the server's being swamped, once in each such span.
const FAILED: Duration = Duration::from_secs(3);

/// How long one connection has waited for a head, or for a view.
#[derive(Default)]
pub(super) struct Lateness {
    /// When the first probe came that no head has followed.
    probed: Option<Instant>,
    /// Since when it has had no reply, while a view may be among its unanswered calls.
    viewed: Option<Instant>,
    /// When its wait last counted.
    counted: Option<Instant>,
}

impl Lateness {
    pub(super) fn note_probe(&mut self) {
        self.probed.get_or_insert_with(Instant::now);
    }

    /// A head was sent, or the probes no longer need one.
    pub(super) fn end_wait(&mut self) {
        self.probed = None;
    }

    pub(super) fn note_view(&mut self) {
        self.viewed.get_or_insert_with(Instant::now);
    }

    pub(super) fn note_reply(&mut self, are_calls_left: bool) {
        self.viewed = self
            .viewed
            .filter(|_| are_calls_left)
            .map(|_| Instant::now());
    }
}

impl Session {
    /// A poll has left these groups unconfirmed. Says so if an outage is the cause, since a client that is not told
    /// gives up their bodies. A server asks by its pings and probes.
    pub(super) fn report_outage(&mut self, unconfirmed: &[GroupId]) {
        let source = &self.caller.reads.source;
        if unconfirmed.is_empty() || self.caller.is_vouched() {
            return;
        }
        if source.is_cut_off() {
            self.say(ServerMessage::CutOff(Beat { token: 0 }));
        } else if source.may_have_unserved() {
            let unserved = unconfirmed.iter().filter(|it| source.is_unserved(it));
            for group in Vec::from_iter(unserved.copied()) {
                self.say(ServerMessage::Unserved(Unserved { group }));
            }
        }
    }

    /// The client has shown that it is waiting. Says `#late` if this connection's heads are overdue, or a crowd's.
    pub(super) fn excuse_lateness(&mut self) {
        let (now, source) = (Instant::now(), &self.caller.reads.source);
        let Lateness {
            probed,
            viewed,
            counted,
        } = &mut self.lateness;
        let since = probed.iter().chain(&*viewed).min().copied();
        if since.is_some() && since.max(*counted).is_some_and(|at| now - at >= FAILED) {
            *counted = Some(now);
            self.feeds.shortfall.note(now);
        }
        let is_late = probed.is_some_and(|at| now - at >= LATE)
            || self.polling.is_failing(now)
            || self.feeds.shortfall.is_swamped(now);
        let lacks_a_group = || {
            let mut groups = self.followed.keys().chain(self.polling.groups());
            source.may_have_unserved() && groups.any(|it| source.is_unserved(it))
        };
        if is_late && source.is_only_late() && !lacks_a_group() {
            hearth_client::count!("told_late");
            self.say(ServerMessage::Late(Beat { token: 0 }));
        }
    }
}
