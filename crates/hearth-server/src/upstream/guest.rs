//! One client's share of a link: what it sends in `#carried`, and what comes back for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hearth_core::Blob;
use hearth_core::wire::{Carried, ClientMessage};
use tokio::sync::{AcquireError, OwnedSemaphorePermit, mpsc};

use super::Link;
use super::gathering::Haste;
use crate::api::guarded;

/// What all of a link's guests may have in its queue. The rest waits with each, and they take turns.
pub(super) const QUEUED_BYTES: usize = 2 << 20;
/// What a message counts for beyond its bytes.
const MESSAGE_BYTES: usize = 256;
/// A longer message is cut, so that with its wrapping it stays within the server's limit.
const CUT_BYTES: usize = 512 << 10;
/// A guest that leaves this many messages unread is dropped. No link waits for one.
const UNREAD_MESSAGES: usize = 16 << 10;

/// It leaves the server when it is dropped.
pub(crate) struct Guest {
    pub(crate) link: Arc<Link>,
    id: u64,
    inbox: mpsc::Receiver<Bytes>,
    unsent: VecDeque<(Bytes, Haste)>,
    unsent_bytes: usize,
    is_awaiting: bool,
    /// The first of those, waiting for its turn.
    turn: Option<BoxFuture<'static, Result<OwnedSemaphorePermit, AcquireError>>>,
}

impl Guest {
    pub(crate) fn new(link: Arc<Link>) -> Self {
        let (sender, inbox) = mpsc::channel(UNREAD_MESSAGES);
        Self {
            id: link.admit(sender),
            link,
            inbox,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            is_awaiting: false,
            turn: None,
        }
    }

    /// It leaves with the next [`Guest::poll_flush`] that finds room.
    pub(crate) fn send(&mut self, message: &ClientMessage) {
        let bytes = message.encode();
        self.unsent_bytes += MESSAGE_BYTES + bytes.len();
        self.unsent.push_back((bytes.into(), Haste::of(message)));
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Only a guest that waits for an answer is sent away from a server that is merely late.
    pub(crate) fn set_awaiting(&mut self, is_awaiting: bool) {
        if std::mem::replace(&mut self.is_awaiting, is_awaiting) != is_awaiting {
            self.link.set_awaiting(self.id, is_awaiting);
        }
    }

    /// Whether the link has ended, or has sent this guest away.
    pub(crate) fn is_lost(&self) -> bool {
        self.inbox.is_closed()
    }

    #[expect(clippy::expect_used, reason = "it was just seen")]
    pub(crate) fn poll_flush(&mut self, cx: &mut Context) {
        while let Some((first, _)) = self.unsent.front() {
            let (size_bytes, room) = (MESSAGE_BYTES + first.len(), &self.link.guests_room);
            let permits = size_bytes.min(QUEUED_BYTES) as u32;
            let permit = match &mut self.turn {
                Some(turn) => match turn.poll_unpin(cx) {
                    Poll::Ready(permit) => permit.ok(),
                    Poll::Pending => return,
                },
                None => room.clone().try_acquire_many_owned(permits).ok(),
            };
            self.turn =
                (permit.is_none()).then(|| room.clone().acquire_many_owned(permits).boxed());
            if let Some(permit) = permit {
                let (bytes, haste) = self.unsent.pop_front().expect("the first");
                self.unsent_bytes -= size_bytes;
                self.link
                    .carry(self.id, cut(self.id, guarded(bytes, permit)), haste);
            }
        }
    }

    /// The next encoded message, or `None` once it is lost.
    pub(crate) fn poll_next(&mut self, cx: &mut Context) -> Poll<Option<Bytes>> {
        self.inbox.poll_recv(cx)
    }
}

fn cut(guest: u64, mut rest: Bytes) -> impl ExactSizeIterator<Item = Carried> {
    (0..rest.len().div_ceil(CUT_BYTES)).map(move |_| Carried {
        guest,
        bytes: Blob(rest.split_to(rest.len().min(CUT_BYTES))),
        more: !rest.is_empty(),
    })
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.link.dismiss(self.id);
    }
}
