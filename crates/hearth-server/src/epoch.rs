//! Ending all that began in an older epoch: connections, and with them feeds.
//!
//! A client may follow no group that the host still has, and yet hold edits that it lost. The next
//! greeting is the one message that every client gets. And a feed holds bodies that the new log's
//! readers may never have been allowed to see.

use std::task::{Context, Poll, Waker};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hearth_core::wire::{ClientMessage, Problem, ProblemCode};
use tokio::sync::watch;

use crate::api::{Outgoing, Part};
use crate::node::Node;

/// The newest epoch that a node or relay has heard of, or 0.
#[derive(Clone, Default)]
pub(crate) struct Epoch(watch::Sender<u32>);

/// Tells when a new epoch has begun since it was made. The first is not new.
#[derive(Clone)]
pub(crate) struct Lease(watch::Receiver<u32>);

impl Epoch {
    pub(crate) fn get(&self) -> Option<u32> {
        Some(*self.0.borrow()).filter(|&epoch| epoch > 0)
    }

    /// The newest, where none stands for the first.
    pub(crate) fn number(&self) -> u32 {
        self.get().unwrap_or(1)
    }

    pub(crate) fn hear(&self, epoch: u32) {
        self.0.send_if_modified(|known| {
            let is_new = epoch > 1.max(*known);
            *known = epoch.max(*known);
            is_new
        });
    }

    /// Follows a node's catalog from now on.
    pub(crate) fn follow(&self, node: &Node) {
        let (this, mut catalogs) = (self.clone(), node.watch_catalog());
        self.hear(node.epoch());
        tokio::spawn(async move {
            loop {
                this.hear(catalogs.borrow_and_update().epoch() as u32);
                if catalogs.changed().await.is_err() {
                    return;
                }
            }
        });
    }

    pub(crate) fn lease(&self) -> Lease {
        Lease(self.0.subscribe())
    }

    /// The part of a connection that is about to be greeted.
    pub(crate) fn part(&self) -> Box<dyn Part> {
        let lease = self.lease();
        Box::new(Notice {
            ended: lease.clone().end().boxed(),
            lease,
            waker: None,
        })
    }
}

impl Lease {
    /// The epoch that it is for, unless it is over.
    pub(crate) fn epoch(&self) -> u32 {
        1.max(*self.0.borrow())
    }

    pub(crate) fn is_over(&self) -> bool {
        self.0.has_changed().unwrap_or(false)
    }

    /// Waits until it is over, and gives what to tell those who held it.
    pub(crate) async fn end(mut self) -> Problem {
        if self.0.changed().await.is_err() {
            std::future::pending::<()>().await;
        }
        ProblemCode::Unavailable.because("the operator has started a new epoch; begin again")
    }
}

struct Notice {
    lease: Lease,
    ended: BoxFuture<'static, Problem>,
    /// Whom `ended` will wake. Polling it takes a lock that all connections share, so that is done
    /// only when there is cause.
    waker: Option<Waker>,
}

impl Part for Notice {
    /// A client that has yet to hear of the epoch cannot tell which bodies to withhold.
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        Some(message).filter(|_| !self.lease.is_over())
    }

    fn poll_send(&mut self, _: &mut Context) -> Poll<Outgoing> {
        Poll::Pending
    }

    fn poll_end(&mut self, cx: &mut Context) -> Poll<Problem> {
        let is_known = (self.waker.as_ref()).is_some_and(|it| it.will_wake(cx.waker()));
        if is_known && !self.lease.is_over() {
            return Poll::Pending;
        }
        self.waker = Some(cx.waker().clone());
        self.ended.poll_unpin(cx)
    }
}
