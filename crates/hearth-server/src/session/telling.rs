//! Keeping a server downstream told of the revoked devices.
//!
//! A revocation in one group leaves no entry in the others, yet a relay judges their readers itself.
//! So no message leaves for a relay before every revocation that was known here when the message
//! was made. The relay then knows as much as the replica did, however many servers lie between,
//! and whichever links it opens or changes.

use std::sync::Arc;

use hearth_core::Hash;
use hearth_core::wire::{RevokedDevices, ServerMessage};

use crate::api::Outgoing;
use crate::node::RevokedList;

/// How much of this server's list one connection has been told.
pub(super) struct Telling {
    list: Arc<RevokedList>,
    told: usize,
    /// A message that waits until so many have been told.
    held: Option<(Outgoing, usize)>,
}

impl Telling {
    /// For a server whose own list has this digest.
    pub(super) fn new(list: Arc<RevokedList>, digest: Hash) -> Self {
        Self {
            told: list.shared_with(digest),
            list,
            held: None,
        }
    }

    /// Gives `message` back, or else holds it and gives the first of what must go before it.
    #[expect(clippy::expect_used, reason = "it was just seen")]
    pub(super) fn before(&mut self, message: Outgoing) -> Outgoing {
        self.held = Some((message, self.list.count()));
        self.next().expect("one is held")
    }

    /// What is to be sent while a message is held, and at last that message.
    pub(super) fn next(&mut self) -> Option<Outgoing> {
        if self.told >= self.held.as_ref()?.1 {
            return self.held.take().map(|(message, _)| message);
        }
        let devices = self.list.part_after(self.told);
        self.told += devices.len();
        let part = ServerMessage::Revoked(RevokedDevices { devices });
        Some(part.encode().into())
    }
}
