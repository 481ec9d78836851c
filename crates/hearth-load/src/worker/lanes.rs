//! Which of a worker's personal servers runs next.
//!
//! In life each has a machine of its own, so one's handshake, views and backlog never delay another's
//! live edit. Here thousands share a thread, and an edit passes through its queue about five times.
//! So a server with only work that can wait stands in a lane, and the lanes move on only between two
//! passes over all else that is ready. That changes the order of the work, and leaves none of it out.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::task::{spawn_local, unconstrained, yield_now};

/// The lanes begin no further turn after this long, until all else has had one.
const SPELL: Duration = Duration::from_micros(100);

/// Where a server waits for its turn. The first goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// It has no connection, which its members' next edit would have to wait for.
    Connecting,
    /// It has backlog to send, or views or frames to check.
    Bulk,
}

/// Something that works whenever it is woken, and never ends.
pub(super) trait Worker: 'static {
    /// None, if it must not wait for others. It must wake `waker` if that comes to be so.
    fn lane(&mut self, waker: &Waker) -> Option<Lane>;
    fn work(&mut self, cx: &mut Context<'_>);
}

struct Seat {
    worker: Rc<RefCell<dyn Worker>>,
    /// The lane that it last joined and its waker, until it has had a turn.
    waiting: RefCell<Option<(Lane, Waker)>>,
}

#[derive(Default)]
pub(super) struct Lanes {
    /// Some of those in each may have had their turns some other way.
    lines: RefCell<[VecDeque<Rc<Seat>>; 2]>,
    joined: Notify,
}

impl Lanes {
    pub(super) fn start() -> Rc<Self> {
        let lanes = Rc::new(Self::default());
        spawn_local(unconstrained(Rc::clone(&lanes).give_turns()));
        lanes
    }

    /// Drives `worker` for the rest of the run.
    pub(super) fn spawn(self: &Rc<Self>, worker: Rc<RefCell<dyn Worker>>) {
        let (lanes, waiting) = (Rc::clone(self), RefCell::default());
        let seat = Rc::new(Seat { worker, waiting });
        spawn_local(poll_fn(move |cx| {
            let lane = seat.worker.borrow_mut().lane(cx.waker());
            let before = seat
                .waiting
                .replace(lane.map(|it| (it, cx.waker().clone())));
            match lane {
                None => seat.worker.borrow_mut().work(cx),
                Some(lane) if before.is_some_and(|(before, _)| before == lane) => {}
                Some(lane) => {
                    lanes.lines.borrow_mut()[lane as usize].push_back(Rc::clone(&seat));
                    lanes.joined.notify_one();
                }
            }
            Poll::<()>::Pending
        }));
    }

    async fn give_turns(self: Rc<Self>) {
        let next = || (self.lines.borrow_mut().iter_mut()).find_map(VecDeque::pop_front);
        loop {
            self.joined.notified().await;
            let mut began = Instant::now();
            while let Some(seat) = next() {
                if let Some((_, waker)) = seat.waiting.take() {
                    (seat.worker.borrow_mut()).work(&mut Context::from_waker(&waker));
                }
                if began.elapsed() >= SPELL {
                    // This also has the sockets and the timers looked at.
                    yield_now().await;
                    began = Instant::now();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::LocalSet;

    use super::*;

    type Log = Rc<RefCell<Vec<Option<Lane>>>>;

    struct Busy(Option<Lane>, Log);

    impl Worker for Busy {
        fn lane(&mut self, _: &Waker) -> Option<Lane> {
            self.0
        }

        fn work(&mut self, _: &mut Context<'_>) {
            std::thread::sleep(SPELL);
            self.1.borrow_mut().push(self.0);
        }
    }

    #[tokio::test]
    async fn live_work_and_then_a_handshake_pass_a_long_lane_and_nobody_loses_a_turn() {
        let test = async {
            let (lanes, log) = (Lanes::start(), Log::default());
            let add = |lane| lanes.spawn(Rc::new(RefCell::new(Busy(lane, Rc::clone(&log)))));
            let until = async |turns| {
                while log.borrow().len() < turns {
                    yield_now().await;
                }
                log.borrow().len()
            };
            (0..50).for_each(|_| add(Some(Lane::Bulk)));
            let done = until(5).await;
            add(Some(Lane::Connecting));
            add(None);
            until(52).await;
            let soon = &log.borrow()[done..done + 3];
            assert!(soon.contains(&None) && soon.contains(&Some(Lane::Connecting)));
        };
        LocalSet::new().run_until(test).await;
    }
}
