//! Waking those who wait for a round of polls, in the time that other work leaves.
//!
//! A runtime has one queue. If thousands of connections were woken together, each with seconds of frames to send, a live
//! edit or a newcomer would stand behind them all. So a few are woken in each pass over that queue. The rest wait here,
//! where they hold nothing up, and a connection that waits still reads and writes all else. `journal/relay-first-seconds.md`
//! has the measurements.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

/// So many are woken together, since waking a thread costs more than an answer.
const TOGETHER: usize = 16;

/// Those who wait for one `T`.
pub(super) struct Waiters<T> {
    /// Each with its delay, in order of those.
    all: Vec<(Duration, oneshot::Sender<Arc<T>>)>,
    /// How many were left when those who had gone were last forgotten.
    kept: usize,
}

impl<T> Waiters<T> {
    pub(super) fn new() -> Self {
        let (all, kept) = (Vec::new(), TOGETHER);
        Self { all, kept }
    }

    /// Adds one, who is woken about `delay` after the release has begun, or later. No earlier one's may be longer.
    pub(super) fn add(&mut self, delay: Duration) -> oneshot::Receiver<Arc<T>> {
        if self.all.len() > 2 * self.kept {
            self.all.retain(|it| !it.1.is_closed());
            self.kept = self.all.len().max(TOGETHER);
        }
        let (sender, receiver) = oneshot::channel();
        self.all.push((delay, sender));
        receiver
    }

    /// Gives each the outcome. It must run on the threads that they do.
    pub(super) async fn release(self, outcome: Arc<T>) {
        let (began, mut all) = (Instant::now(), self.all.into_iter().peekable());
        while let Some(&(delay, _)) = all.peek() {
            match began.elapsed() < delay {
                true => sleep_until(began + delay).await,
                // This ends once the thread has nothing else to do, or has done some dozens of things.
                false => yield_now().await,
            }
            for (_, waiter) in all.by_ref().take(TOGETHER) {
                waiter.send(outcome.clone()).ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::sync::Notify;

    use super::*;

    #[tokio::test]
    async fn other_work_waits_for_few_of_a_crowd_and_all_of_that_is_woken() {
        let (mut waiters, done) = (Waiters::new(), Arc::new(AtomicUsize::new(0)));
        let live = Arc::new(Notify::new());
        let crowd = Vec::from_iter((0..5_000).map(|_| {
            let (turn, done, live) = (waiters.add(Duration::ZERO), done.clone(), live.clone());
            tokio::spawn(async move {
                turn.await.unwrap();
                if done.fetch_add(1, Relaxed) == 100 {
                    live.notify_one();
                }
            })
        }));
        let ahead = tokio::spawn(async move {
            live.notified().await;
            done.load(Relaxed) - 100
        });
        tokio::spawn(waiters.release(Arc::new(())));
        assert!(ahead.await.unwrap() <= 2 * TOGETHER);
        futures_util::future::try_join_all(crowd).await.unwrap();
    }

    #[test]
    fn those_who_have_gone_do_not_add_up() {
        let mut waiters = Waiters::<()>::new();
        (0..10_000).for_each(|_| drop(waiters.add(Duration::ZERO)));
        assert!(waiters.all.len() <= 4 * TOGETHER);
    }
}
