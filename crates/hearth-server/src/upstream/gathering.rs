//! Writing what nobody waits for once in each beat.
//!
//! A packet costs a node more than the short message in it, and a relay's clients cause thousands of such messages
//! a second by coming and going. So on a busy link those stay in the buffer until the beat ends, or leave with the
//! next that is awaited. The order never changes, and a quiet link holds nothing back.

use std::time::Duration;

use hearth_core::wire::{Call, ClientMessage};
use tokio::time::Instant;

use super::vigil::BEAT;

/// A link that has been quiet makes so many such writes at once.
const BURST: u32 = 32;
/// A read of so many entries at most, without bodies, is taken to be of those that a summary has named.
pub(crate) const NAMED_ENTRIES: u32 = 64;

/// Whether anyone waits for a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Haste {
    Awaited,
    Unhurried,
}

impl Haste {
    pub(super) fn of(message: &ClientMessage) -> Self {
        let is_unhurried = match message {
            ClientMessage::Seen(_)
            | ClientMessage::Hold(_)
            | ClientMessage::Unfollow(_)
            | ClientMessage::Locate(_) => true,
            ClientMessage::Carried(farewell) => farewell.bytes.is_empty(),
            ClientMessage::CatchUp(ask) => ask.bodies_as_of.is_none() && ask.limit <= NAMED_ENTRIES,
            ClientMessage::Call(request) => matches!(request.call, Call::GetSummaries(_)),
            _ => false,
        };
        match is_unhurried {
            true => Self::Unhurried,
            false => Self::Awaited,
        }
    }
}

/// When one link next writes for the sake of unhurried messages.
pub(super) struct Gathering {
    /// A whole burst may be written from this time on.
    rested: Instant,
    /// Whether any is in the buffer.
    is_holding: bool,
}

impl Gathering {
    pub(super) fn new() -> Self {
        let (rested, is_holding) = (Instant::now(), false);
        Self { rested, is_holding }
    }

    /// How long until what is held must be written, if anything is.
    pub(super) fn due_in(&self, now: Instant) -> Option<Duration> {
        let wait = self.rested.saturating_duration_since(now + BURST * BEAT);
        self.is_holding.then_some(wait)
    }

    /// Whether the buffer, which has something, is to be written now.
    pub(super) fn must_write(&mut self, is_awaited: bool, now: Instant) -> bool {
        self.is_holding = !is_awaited;
        if self.due_in(now) == Some(Duration::ZERO) {
            (self.rested, self.is_holding) = (self.rested.max(now) + BEAT, false);
        }
        !self.is_holding
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_link_writes_once_in_a_beat_and_never_holds_what_is_awaited() {
        let (mut link, mut now) = (Gathering::new(), Instant::now());
        assert!((0..BURST).all(|_| link.must_write(false, now)));
        let mut writes = 0;
        for _ in 0..1000 {
            now += BEAT / 100;
            writes += u32::from(link.must_write(false, now));
            assert!(link.due_in(now) <= Some(BEAT));
        }
        assert!((10..=11).contains(&writes));
        assert!(link.must_write(true, now) && link.due_in(now).is_none());
    }
}
