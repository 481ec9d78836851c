//! One thread for each core, which together go round the crowds of all a process's feeds.
//!
//! They share one line of [`Stop`]s. A stop that is rung is walked at once, and then not again for a
//! *round*. If it has not been rung by then it leaves the line, so with no news the threads sleep.
//!
//! The round follows from the processor time that the stops in the line took. As the load grows, so do
//! the round and each write, and the cost of a write hardly depends on its length. So the threads are
//! never all busy, and no reader is passed over for another.

use std::collections::BTreeMap;
use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::time::{ClockId, clock_gettime};

use super::pace;
use crate::priority::Priority;

/// A thread that is awake takes a stop this much too early, since sleeping is dearer.
const EARLY: Duration = Duration::from_millis(1);

/// A stop is out of the line, or in it with nothing new, or in it and has been rung.
const IDLE: u8 = 0;
const RESTING: u8 = 1;
const RUNG: u8 = 2;

/// A short piece of work that is done again after each ring.
pub(super) trait Walk: Send + Sync + 'static {
    /// Does it, and says whether some is left for the next round.
    fn walk(&self) -> bool;
}

/// What else the process's cores are for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cores {
    /// Saving edits, so a walker should go wherever there is room.
    Shared,
    /// Little. Each walker keeps to one, or the system would often leave two on one core and another idle.
    Own,
}

/// The threads. They end when this is dropped.
pub(super) struct Walkers<W>(Arc<Shared<W>>);

struct Shared<W> {
    line: Mutex<Line<W>>,
    bell: Condvar,
    threads: u32,
}

struct Line<W> {
    /// By when each is due, and then in order of arrival. No stop is here twice.
    turns: BTreeMap<(Instant, u64), Turn<W>>,
    arrivals: u64,
    /// The sum of the costs of those turns, and of the ones that are being walked.
    cost: Duration,
    /// The longest that any stop has stood here, since that was last asked.
    longest_wait: Duration,
    /// No round is shorter, since [others wait](super::yielding) for the cores.
    least_round: Duration,
    is_closed: bool,
}

struct Turn<W> {
    stop: Arc<Stop<W>>,
    /// The processor time of the stop's last walk.
    cost: Duration,
    /// When that began, or the stop was rung after a rest.
    since: Instant,
}

/// Some work, with its place in the walkers' line.
pub(super) struct Stop<W> {
    work: W,
    state: AtomicU8,
    walkers: Arc<Shared<W>>,
}

impl<W: Walk> Walkers<W> {
    pub(super) fn start(threads: usize, cores: Cores) -> io::Result<Self> {
        let line = Line {
            turns: BTreeMap::new(),
            arrivals: 0,
            cost: Duration::ZERO,
            longest_wait: Duration::ZERO,
            least_round: Duration::ZERO,
            is_closed: false,
        };
        let walkers = Self(Arc::new(Shared {
            line: Mutex::new(line),
            bell: Condvar::new(),
            threads: threads as u32,
        }));
        for number in 0..threads {
            let shared = walkers.0.clone();
            let thread = std::thread::Builder::new().name("walk".into());
            thread.spawn(move || {
                if cores == Cores::Own {
                    keep_to_core(number, threads);
                }
                shared.go_round(cores);
            })?;
        }
        Ok(walkers)
    }

    /// The longest that news can have waited for a walk, since the last call.
    pub(super) fn take_longest_wait(&self) -> Duration {
        std::mem::take(&mut self.0.line.lock().longest_wait)
    }

    pub(super) fn set_least_round(&self, round: Duration) {
        self.0.line.lock().least_round = round;
    }

    pub(super) fn stop(&self, work: W) -> Arc<Stop<W>> {
        Arc::new(Stop {
            work,
            state: AtomicU8::new(IDLE),
            walkers: self.0.clone(),
        })
    }
}

impl<W> Drop for Walkers<W> {
    fn drop(&mut self) {
        let mut line = self.0.line.lock();
        line.is_closed = true;
        line.turns.clear();
        self.0.bell.notify_all();
    }
}

impl<W> Stop<W> {
    /// Has a walk begin after this call, within a round.
    pub(super) fn ring(self: &Arc<Self>) {
        if self.state.swap(RUNG, SeqCst) == IDLE {
            let (stop, cost, since) = (self.clone(), Duration::ZERO, Instant::now());
            (self.walkers.line.lock()).add(since, Turn { stop, cost, since });
            self.walkers.bell.notify_one();
        }
    }
}

impl<W> Deref for Stop<W> {
    type Target = W;

    fn deref(&self) -> &W {
        &self.work
    }
}

impl<W> Line<W> {
    fn add(&mut self, due: Instant, turn: Turn<W>) {
        if !self.is_closed {
            self.arrivals += 1;
            self.turns.insert((due, self.arrivals), turn);
        }
    }

    fn first_due(&self) -> Option<Instant> {
        Some(self.turns.first_key_value()?.0.0)
    }
}

impl<W: Walk> Shared<W> {
    fn go_round(&self, cores: Cores) {
        Priority::Sending.take();
        while let Some((
            began,
            Turn {
                stop, cost: before, ..
            },
        )) = self.next_turn()
        {
            if (stop.state.compare_exchange(RESTING, IDLE, SeqCst, SeqCst)).is_ok() {
                self.line.lock().cost -= before;
                continue;
            }
            stop.state.swap(RESTING, SeqCst);
            let spent = thread_time();
            if stop.walk() {
                stop.state.store(RUNG, SeqCst);
            }
            let cost = thread_time().saturating_sub(spent);
            let mut line = self.line.lock();
            line.cost = line.cost + cost - before;
            let round = pace::round_for(line.cost / self.threads, cores);
            let due = began + round.max(line.least_round);
            line.add(
                due,
                Turn {
                    stop,
                    cost,
                    since: began,
                },
            );
        }
    }

    /// Waits for a turn, and gives the time from which its next round counts.
    fn next_turn(&self) -> Option<(Instant, Turn<W>)> {
        let mut line = self.line.lock();
        while !line.is_closed {
            let now = Instant::now();
            match line.first_due() {
                None => self.bell.wait(&mut line),
                Some(due) if due > now + EARLY => _ = self.bell.wait_until(&mut line, due),
                Some(due) => {
                    let (_, turn) = line.turns.pop_first()?;
                    line.longest_wait = line.longest_wait.max(now - turn.since);
                    if line.first_due().is_some_and(|next| next <= now) {
                        self.bell.notify_one();
                    }
                    return Some((due.max(now), turn));
                }
            }
        }
        None
    }
}

/// Pins this thread to one of the process's cores, if there are just as many of those as `threads`.
#[cfg(target_os = "linux")]
fn keep_to_core(number: usize, threads: usize) -> Option<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let all = (sched_getaffinity(None).ok()).filter(|it| it.count() as usize == threads)?;
    let mut own = CpuSet::new();
    own.set(
        (0..CpuSet::MAX_CPU)
            .filter(|it| all.is_set(*it))
            .nth(number)?,
    );
    sched_setaffinity(None, &own).ok()
}

#[cfg(not(target_os = "linux"))]
fn keep_to_core(_: usize, _: usize) {}

/// The processor time of this thread. The wall's would stretch everyone's round for one stall.
fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    /// Tells what it saw at each walk, and has more to do while that is odd.
    struct Echo(AtomicU64, Sender<u64>);

    impl Walk for Echo {
        fn walk(&self) -> bool {
            let seen = self.0.load(SeqCst);
            self.1.send(seen).is_ok() && seen % 2 == 1
        }
    }

    #[test]
    fn no_round_is_shorter_than_the_least() {
        const LEAST: Duration = Duration::from_millis(50);
        let (walkers, (tell, seen)) = (Walkers::start(1, Cores::Shared).unwrap(), channel());
        walkers.set_least_round(LEAST);
        let began = Instant::now();
        walkers.stop(Echo(1.into(), tell)).ring();
        assert_eq!(seen.iter().take(4).count(), 4);
        assert!(began.elapsed() >= 3 * (LEAST - EARLY));
    }

    #[test]
    fn no_ring_is_lost_and_a_stop_with_no_news_leaves_the_line() {
        let (walkers, (tell, seen)) = (Walkers::start(3, Cores::Shared).unwrap(), channel());
        let stop = walkers.stop(Echo(0.into(), tell));
        let until = |wanted| while seen.recv_timeout(Duration::from_secs(60)).unwrap() != wanted {};
        for news in (2..200).step_by(2) {
            stop.0.store(news, SeqCst);
            stop.ring();
            until(news);
        }
        stop.0.store(201, SeqCst);
        stop.ring();
        (0..3).for_each(|_| until(201));
        stop.0.store(202, SeqCst);
        until(202);
        while stop.state.load(SeqCst) != IDLE || !walkers.0.line.lock().cost.is_zero() {
            std::thread::yield_now();
        }
        assert!(walkers.0.line.lock().turns.is_empty());
    }
}
