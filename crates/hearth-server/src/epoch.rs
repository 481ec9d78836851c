//! Telling every client of a new epoch, by ending the connections that were greeted in an older one.
//!
//! A client may follow no group that the host still has, and yet hold edits that it lost. The next
//! greeting is the one message that every client gets.

use std::task::{Context, Poll, Waker};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hearth_core::wire::{ClientMessage, ProblemCode, ServerMessage};
use tokio::sync::watch;

use crate::api::{Outgoing, Part};
use crate::node::Node;

/// The newest epoch that a node or relay has heard of. It is the first until it hears of another.
#[derive(Clone)]
pub(crate) struct Epoch(watch::Sender<u32>);

impl Default for Epoch {
    fn default() -> Self {
        Self(watch::Sender::new(1))
    }
}

impl Epoch {
    /// A node's, which follows its catalog.
    pub(crate) fn of(node: &Node) -> Self {
        let (epoch, mut catalogs) = (Self::default(), node.watch_catalog());
        let heard = epoch.clone();
        epoch.hear(node.epoch());
        tokio::spawn(async move {
            loop {
                heard.hear(catalogs.borrow_and_update().epoch() as u32);
                if catalogs.changed().await.is_err() {
                    return;
                }
            }
        });
        epoch
    }

    pub(crate) fn hear(&self, epoch: u32) {
        self.0.send_if_modified(|known| {
            let is_new = epoch > *known;
            *known = epoch.max(*known);
            is_new
        });
    }

    /// The part of a connection that is about to be greeted.
    pub(crate) fn part(&self) -> Box<dyn Part> {
        let (known, mut waiting) = (self.0.subscribe(), self.0.subscribe());
        let changed = async move { drop(waiting.changed().await) };
        Box::new(Notice {
            known,
            changed: Some(changed.boxed()),
            waker: None,
        })
    }
}

struct Notice {
    known: watch::Receiver<u32>,
    /// It is gone once the client has been told.
    changed: Option<BoxFuture<'static, ()>>,
    /// Whom `changed` will wake. Polling it takes a lock that all connections share, so that is done
    /// only when there is cause.
    waker: Option<Waker>,
}

impl Part for Notice {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        // A client that has yet to hear of the epoch cannot tell which bodies to withhold.
        let is_outdated = self.known.has_changed().unwrap_or(false);
        Some(message).filter(|it| !(is_outdated && matches!(it, ClientMessage::Supply(_))))
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        let is_known = self
            .waker
            .as_ref()
            .is_some_and(|it| it.will_wake(cx.waker()));
        if is_known && !self.known.has_changed().unwrap_or(false) {
            return Poll::Pending;
        }
        self.waker = Some(cx.waker().clone());
        let ended = self.changed.take_if(|it| it.poll_unpin(cx).is_ready());
        let why = "the operator has started a new epoch; connect again";
        ended.map_or(Poll::Pending, |_| {
            let problem = ProblemCode::Unavailable.because(why);
            Poll::Ready(ServerMessage::Error(problem).encode().into())
        })
    }
}
