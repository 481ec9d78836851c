//! Waking a feed's crowd.
//!
//! Readers are woken on their own threads, since to wake each from outside would cost nearly as much
//! as their send. They wake in the order that they were last served, so under overload each waits one
//! round and none waits two.
//!
//! A huge crowd can be served only a few times a second. If frames were that long, an entry would wait
//! once for its frame and again for its reader's turn. So such a crowd gets short frames, and is woken
//! in parts, round and round: each reader takes all that has come since its last turn, in one send.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval};

const PARTS: usize = 16;

#[derive(Default)]
pub(super) struct Crowd {
    bells: [Notify; PARTS],
    joined: AtomicUsize,
    /// How many more parts the round must wake. There is a round while this is above zero.
    unwoken: AtomicUsize,
}

impl Crowd {
    /// The part that a new reader belongs to.
    pub(super) fn join(&self) -> usize {
        self.joined.fetch_add(1, Relaxed) % PARTS
    }

    pub(super) fn bell(&self, part: usize) -> &Notify {
        &self.bells[part]
    }

    /// Wakes every reader: at once, or else within one `round`.
    pub(super) fn ring(self: &Arc<Self>, round: Option<Duration>, threads: &Handle) {
        let crowd = self.clone();
        match round {
            None => {
                _ = threads
                    .spawn(async move { crowd.bells.iter().for_each(Notify::notify_waiters) })
            }
            Some(round) if self.unwoken.swap(PARTS, AcqRel) == 0 => {
                _ = threads.spawn(crowd.go_round(round))
            }
            Some(_) => {}
        }
    }

    async fn go_round(self: Arc<Self>, round: Duration) {
        let mut turns = interval(round / PARTS as u32);
        turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
        for bell in self.bells.iter().cycle() {
            turns.tick().await;
            // Counting first means that a ring after this is owed a whole round more.
            let is_last = self.unwoken.fetch_sub(1, AcqRel) == 1;
            bell.notify_waiters();
            if is_last {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_part_is_woken_within_a_round_of_each_ring_and_no_more_often() {
        let (crowd, round) = (Arc::<Crowd>::default(), Duration::from_millis(160));
        let ringing = async {
            for _ in 0..5 {
                crowd.ring(Some(round), &Handle::current());
                sleep(Duration::from_millis(55)).await;
            }
        };
        let (start, crowd) = (Instant::now(), &crowd);
        let wakes_ms = |part| async move {
            let mut wakes = Vec::new();
            while tokio::time::timeout(2 * round, crowd.bell(part).notified())
                .await
                .is_ok()
            {
                wakes.push(start.elapsed().as_millis());
            }
            wakes
        };
        let (first, last, ()) = tokio::join!(wakes_ms(0), wakes_ms(PARTS - 1), ringing);
        assert_eq!((first, last), (vec![0, 160, 320], vec![150, 310]));
    }
}
