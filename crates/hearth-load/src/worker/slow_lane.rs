//! Keeps returning servers from delaying the others that share their worker's thread.
//!
//! In life each checks its views on a processor of its own. Here hundreds would stand in the run
//! queue ahead of a live writer's verdict, so they enter it one at a time. Their wait counts in
//! their own figures.

use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::PollSemaphore;

use crate::clock::{Micros, SECOND};

/// A server stays out of the lane for this long after a live edit.
const HURRY: Micros = SECOND;

/// One worker's lane.
pub(super) struct SlowLane(Arc<Semaphore>);

impl Default for SlowLane {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(1)))
    }
}

/// One server's way into the lane.
pub(super) struct Entrance {
    lane: PollSemaphore,
    turn: Option<OwnedSemaphorePermit>,
    /// The server's task, while it waits.
    waiting: Option<Waker>,
    hurried_until: Micros,
}

impl Entrance {
    pub(super) fn to(SlowLane(lane): &SlowLane) -> Self {
        Self {
            lane: PollSemaphore::new(lane.clone()),
            turn: None,
            waiting: None,
            hurried_until: Micros::MIN,
        }
    }

    /// The server has a live edit.
    pub(super) fn hurry(&mut self, now: Micros) {
        self.hurried_until = now + HURRY;
        self.waiting.take().into_iter().for_each(Waker::wake);
    }

    /// Ready when the server may do one round of work.
    pub(super) fn poll(&mut self, cx: &mut Context<'_>, is_slow: bool, now: Micros) -> Poll<()> {
        if self.turn.take().is_some() || !is_slow || now < self.hurried_until {
            // A clone has no place in the line.
            (self.lane, self.waiting) = (self.lane.clone(), None);
            return Poll::Ready(());
        }
        self.waiting = Some(cx.waker().clone());
        self.turn = ready!(self.lane.poll_acquire(cx));
        // It keeps the others out until it has been through the run queue.
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}
