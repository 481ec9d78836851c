//! Mending a host that has lost data.
//!
//! A new epoch is the operator's word that saved edits may be gone, and their numbers given again.
//! Whole groups and memberships may be among them, so no view can tell what is missing. Instead,
//! every saved edit is sent again: one that survived gets its old verdict, and one that did not is
//! decided anew. The outbox sends retractions first, and a retracted post has no record to send.

use super::{Link, Note};

impl Link {
    /// Verdicts of this epoch are about to be believed. A server that has never met its host must
    /// know which that was, to see that a later one has begun.
    pub(crate) fn assume_epoch(&mut self, epoch: Option<u32>) {
        if self.host.epoch.is_none() {
            self.learn_epoch(epoch);
        }
    }

    /// The host is in this epoch, as a server's greeting or a view shows.
    pub(super) fn learn_epoch(&mut self, epoch: Option<u32>) {
        if epoch <= self.host.epoch {
            return;
        }
        if std::mem::replace(&mut self.host.epoch, epoch).is_some() {
            tracing::warn!("the host has started a new epoch; saved edits are sent again");
            let seats = self
                .groups
                .values_mut()
                .flat_map(|it| it.seats.values_mut());
            seats.for_each(|seat| seat.since = 0);
            self.notes.push(Note::NewEpoch);
        }
        self.notes.push(Note::Host(self.host.clone()));
    }
}
