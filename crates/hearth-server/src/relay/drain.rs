//! Sending a relay's clients away a few at a time, so that they do not all come to the others at once.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::FutureExt;
use futures_util::future::Fuse;
use hearth_core::wire::{ClientMessage, Problem, ProblemCode};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::api::{Outgoing, Part};

/// The least pace. Other relays take so many in their stride, and a small relay stops at once.
const CLIENTS_PER_SECOND: f64 = 500.0;
const STEP: Duration = Duration::from_millis(20);
/// How long the last are given to hear why.
const LAST_WORD: Duration = Duration::from_millis(100);

/// A relay's clients. Each is sent away by dropping its sender.
#[derive(Default)]
pub(super) struct Clients(Mutex<(u64, HashMap<u64, oneshot::Sender<()>>)>);

/// The part of a connection that ends it when its turn has come.
struct Stay {
    clients: Arc<Clients>,
    id: u64,
    end: Fuse<oneshot::Receiver<()>>,
}

impl Clients {
    pub(super) fn count(&self) -> usize {
        self.0.lock().1.len()
    }

    pub(super) fn part(self: &Arc<Self>) -> Box<dyn Part> {
        let ((last_id, all), (sender, end)) = (&mut *self.0.lock(), oneshot::channel());
        *last_id += 1;
        all.insert(*last_id, sender);
        Box::new(Stay {
            clients: self.clone(),
            id: *last_id,
            end: end.fuse(),
        })
    }

    /// Sends them all away at an even pace, in `most` at the longest.
    pub(super) async fn send_away(&self, most: Duration) {
        let (began, mut gone) = (Instant::now(), 0);
        let pace = (self.count() as f64 / most.max(STEP).as_secs_f64()).max(CLIENTS_PER_SECOND);
        while self.count() > 0 {
            sleep(STEP).await;
            let due = (pace * began.elapsed().as_secs_f64()) as usize;
            let all = &mut self.0.lock().1;
            gone += all.extract_if(|_, _| true).take(due - gone).count();
        }
        sleep(LAST_WORD).await;
    }
}

impl Part for Stay {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        Some(message)
    }

    fn poll_send(&mut self, _: &mut Context) -> Poll<Outgoing> {
        Poll::Pending
    }

    fn poll_end(&mut self, cx: &mut Context) -> Poll<Problem> {
        let why = |_| ProblemCode::Unavailable.because("this relay is stopping; use another");
        self.end.poll_unpin(cx).map(why)
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        self.clients.0.lock().1.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_leaves_evenly_and_in_time_and_a_few_leave_at_once() {
        for (count, left_each_second) in [(3_000, &[1_000; 3][..]), (100, &[100])] {
            let clients = Arc::<Clients>::default();
            let mut parts = Vec::from_iter((0..count).map(|_| clients.part()));
            let watch = async {
                sleep(STEP / 2).await;
                for expected in left_each_second {
                    sleep(Duration::from_secs(1)).await;
                    let cx = &mut Context::from_waker(Waker::noop());
                    let left = parts.extract_if(.., |it| it.poll_end(cx).is_ready());
                    assert!(left.count().abs_diff(*expected) <= 20);
                }
            };
            let watch = tokio::task::unconstrained(watch);
            tokio::join!(clients.send_away(Duration::from_secs(3)), watch);
            assert_eq!(clients.count(), 0);
        }
    }
}
