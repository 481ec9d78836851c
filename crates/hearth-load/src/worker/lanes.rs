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

/// The longest wait for a turn is told at most this often.
const TELLING_PERIOD: Duration = Duration::from_millis(100);

/// Where a server waits for its turn. The first goes first, and the other two share the time evenly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// It has no connection, which its members' next edit would have to wait for.
    Connecting,
    /// It has only polls to make and frames to check, which take far less time than a backlog.
    Idle,
    /// It has backlog to send, or views to load.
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
    /// The lane that it last joined, its waker, and since when it has waited, until it has had a turn.
    waiting: RefCell<Option<(Lane, Waker, Instant)>>,
}

#[derive(Default)]
pub(super) struct Lanes {
    /// Some of those in each may have had their turns some other way.
    lines: RefCell<[VecDeque<Rc<Seat>>; 3]>,
    joined: Notify,
}

impl Lanes {
    /// `tell` gets the longest wait for a turn since it last got one.
    pub(super) fn start(tell: impl Fn(Duration) + 'static) -> Rc<Self> {
        let lanes = Rc::new(Self::default());
        spawn_local(unconstrained(Rc::clone(&lanes).give_turns(tell)));
        lanes
    }

    /// Drives `worker` for the rest of the run.
    pub(super) fn spawn(self: &Rc<Self>, worker: Rc<RefCell<dyn Worker>>) {
        let (lanes, waiting) = (Rc::clone(self), RefCell::default());
        let seat = Rc::new(Seat { worker, waiting });
        spawn_local(poll_fn(move |cx| {
            let lane = seat.worker.borrow_mut().lane(cx.waker());
            let before = seat.waiting.take();
            let since = || before.as_ref().map_or_else(Instant::now, |it| it.2);
            (seat.waiting).replace(lane.map(|it| (it, cx.waker().clone(), since())));
            match lane {
                None => seat.worker.borrow_mut().work(cx),
                Some(lane) if before.is_some_and(|(before, ..)| before == lane) => {}
                Some(lane) => {
                    lanes.lines.borrow_mut()[lane as usize].push_back(Rc::clone(&seat));
                    lanes.joined.notify_one();
                }
            }
            Poll::<()>::Pending
        }));
    }

    /// The next to have a turn, and its lane. `lead` is how much more time idle servers have had than backlogs.
    fn next(&self, lead: &mut f64) -> Option<(Lane, Rc<Seat>)> {
        let mut lines = self.lines.borrow_mut();
        if lines[Lane::Idle as usize].is_empty() || lines[Lane::Bulk as usize].is_empty() {
            // Time that nobody else wanted is not owed.
            *lead = 0.0;
        }
        let order = match *lead > 0.0 {
            true => [Lane::Connecting, Lane::Bulk, Lane::Idle],
            false => [Lane::Connecting, Lane::Idle, Lane::Bulk],
        };
        (order.into_iter()).find_map(|lane| Some((lane, lines[lane as usize].pop_front()?)))
    }

    async fn give_turns(self: Rc<Self>, tell: impl Fn(Duration)) {
        let (mut lead_s, mut longest, mut told) = (0.0, Duration::ZERO, Instant::now());
        loop {
            self.joined.notified().await;
            let mut began = Instant::now();
            while let Some((lane, seat)) = self.next(&mut lead_s) {
                let now = Instant::now();
                if let Some((_, waker, since)) = seat.waiting.take() {
                    longest = longest.max(now - since);
                    (seat.worker.borrow_mut()).work(&mut Context::from_waker(&waker));
                }
                match lane {
                    Lane::Connecting => {}
                    Lane::Idle => lead_s += now.elapsed().as_secs_f64(),
                    Lane::Bulk => lead_s -= now.elapsed().as_secs_f64(),
                }
                if now >= told + TELLING_PERIOD {
                    tell(std::mem::take(&mut longest));
                    told = now;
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
            let (lanes, log) = (Lanes::start(drop), Log::default());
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

    #[tokio::test]
    async fn an_idle_server_does_not_wait_for_all_the_backlogs_before_it() {
        let test = async {
            let (lanes, log) = (Lanes::start(drop), Log::default());
            let add = |lane| lanes.spawn(Rc::new(RefCell::new(Busy(Some(lane), Rc::clone(&log)))));
            (0..500).for_each(|_| add(Lane::Bulk));
            add(Lane::Idle);
            while log.borrow().len() < 501 {
                yield_now().await;
            }
            assert!(log.borrow()[..250].contains(&Some(Lane::Idle)));
        };
        LocalSet::new().run_until(test).await;
    }
}
