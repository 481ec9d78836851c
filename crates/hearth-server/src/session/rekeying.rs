//! Having clients connect again when the signing key is replaced.
//!
//! Only a greeting tells of the new key to a client whose groups are quiet. Until it hears, it keeps
//! attestations by the old key, which would count for nothing after a loss.

use std::sync::Arc;
use std::task::{Context, Poll};

use hearth_core::wire::{ClientMessage, Problem, ProblemCode};

use crate::api::{Outgoing, Part};
use crate::read::Reads;

/// It looks when the client speaks, and even an idle one does so every few seconds.
pub(crate) struct KeyWatch {
    reads: Arc<Reads>,
    /// The key's serial when the client was greeted. A relay may not have known it yet.
    greeted: Option<u32>,
    is_outdated: bool,
}

impl KeyWatch {
    pub(crate) fn new(reads: Arc<Reads>) -> Self {
        Self {
            greeted: reads.serial(),
            is_outdated: false,
            reads,
        }
    }
}

impl Part for KeyWatch {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        let serial = self.reads.serial();
        self.greeted = self.greeted.or(serial);
        self.is_outdated = serial > self.greeted;
        Some(message)
    }

    fn poll_send(&mut self, _: &mut Context) -> Poll<Outgoing> {
        Poll::Pending
    }

    fn poll_end(&mut self, _: &mut Context) -> Poll<Problem> {
        if !self.is_outdated {
            return Poll::Pending;
        }
        Poll::Ready(ProblemCode::Unavailable.because("the host has a new key; connect again"))
    }
}
