//! What a client has shown in `#seen`, kept so that it goes ahead of its runs on every way upstream.
//!
//! These are the proofs that the relay could not yet tell the host to have passed. A relay that has just started can
//! tell that of none, and of nearly all a moment later. So they wait here until the client writes, or for a few seconds.
//! The furthest of each group goes up at once all the same, by way of the [`Lookout`].

use std::time::Duration;

use foldhash::HashMap;
use hearth_core::GroupId;
use hearth_core::log::seen::Seen;
use hearth_core::wire::ClientMessage;
use tokio::time::Instant;

use crate::relay::lookout::Lookout;

/// The most that is kept for one client. A node has room for no more.
const MOST_BYTES: usize = 4 << 20;
/// How long those of a client that does not write wait, at least.
const WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Proofs {
    by_group: HashMap<GroupId, Vec<Seen>>,
    size_bytes: usize,
    /// When the first began to wait.
    since: Option<Instant>,
    are_released: bool,
}

impl Proofs {
    pub(super) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(super) fn keep(&mut self, seen: &Seen) {
        if self.size_bytes < MOST_BYTES
            && let Ok(statement) = seen.unverified()
        {
            self.since.get_or_insert_with(Instant::now);
            self.size_bytes += size_of::<Seen>() + seen.size_bytes();
            let own = self.by_group.entry(statement.reach().0).or_default();
            own.reserve_exact(usize::from(own.is_empty()));
            own.push(seen.clone());
        }
    }

    /// Whether the client's home is to have them.
    pub(super) fn are_released(&self) -> bool {
        self.are_released
    }

    pub(super) fn are_due(&self) -> bool {
        !self.are_released && self.since.is_some_and(|it| it.elapsed() >= WAIT)
    }

    /// Ends the wait, unless it is over, and lets go of those that the `lookout` now takes over. Says whether it did.
    pub(super) fn release(&mut self, lookout: Option<&Lookout>) -> bool {
        if std::mem::replace(&mut self.are_released, true) {
            return false;
        }
        self.size_bytes = 0;
        for seen in std::mem::take(&mut self.by_group).into_values().flatten() {
            if !lookout.is_some_and(|it| it.take_passed(&seen)) {
                self.keep(&seen);
            }
        }
        true
    }

    /// The client has left, and may have dropped those that still wait for something newer.
    pub(super) fn leave_to(&mut self, lookout: &Lookout) {
        if self.release(Some(lookout)) {
            (self.by_group.values().flatten()).for_each(|it| lookout.pass_on(it));
        }
    }

    /// Those of one group, oldest first.
    pub(super) fn of(&self, group: &GroupId) -> &[Seen] {
        self.by_group.get(group).map_or(&[], Vec::as_slice)
    }

    /// All that have been released.
    pub(super) fn all(&self) -> impl Iterator<Item = ClientMessage> {
        let released = self.by_group.values().filter(|_| self.are_released);
        released.flatten().cloned().map(ClientMessage::Seen)
    }
}
