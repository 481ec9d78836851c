//! One budget for all the work that can wait.
//!
//! Heartbeats, live edits and frames take what they need. Everything else that can come by the
//! thousand is a [`Chore`], and begins only against this budget. Nothing here knows how fast the
//! machine, its disks or its network are. The budget grows while live work is on time and shrinks
//! while it is late, wherever the shortage lies, so a wrong guess at a chore's cost changes only
//! its share.
//!
//! Lateness is felt in three places: by a timer on the socket threads, by live commands that wait to
//! be applied, and by live edits on their way through the replicas. `journal/one-budget.md` has the
//! designs that lost.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use hearth_client::count;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

const TICK: Duration = Duration::from_millis(10);
/// A chore can save up the whole budget of this many ticks.
const SAVED_TICKS: f64 = 2.0;
/// A wait is foretold from the budget of about this many.
const USUAL_TICKS: f64 = 200.0;
/// The budget at first and at most, and what an easy tick adds, for each core.
const FIRST_RATE: f64 = 0.15;
const MOST_RATE: f64 = 4.0;
const RISE: f64 = 0.005;
/// What is left of the budget after each tick's time of lateness.
const FALL: f64 = 0.9;
/// The least budget for each core while live work is at most `BORNE_TIMES` as late as allowed, which
/// on a noisy machine it is without any chores. Beyond that it falls steeply, since a shortage that
/// a small share still deepens is one of the network.
const LEAST_RATE: f64 = 0.2;
const BORNE_TIMES: f64 = 2.0;
/// The least budget of all, in cores.
const LAST_RATE: f64 = 0.01;
/// Retractions count as backlog and never wait. Without this bound, a storm's would shut out the rest.
const MOST_DEBT_US: f64 = 8_000.0;
/// How long the budget counts as tight after it last ran out.
const TIGHT: Duration = Duration::from_millis(500);

/// Work that can wait.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Chore {
    /// A TLS handshake for which no member waits, with what the new connection sends first.
    Handshake,
    /// A view for a relay or another node, which stands for many clients.
    RelayedView,
    /// A connection's first view. Its reader has nothing to look at yet.
    FirstView,
    /// Any other view.
    View,
    /// One edit of a backlog, on all its replicas.
    Backlog,
}

const CHORES: usize = 5;
/// About what each chore costs, in microseconds of a core.
const COSTS_US: [f64; CHORES] = [600.0, 300.0, 300.0, 300.0, 30.0];
/// How chores share the budget while each has some waiting. None of them is ever shut out.
const WEIGHTS: [f64; CHORES] = [12.0, 4.0, 4.0, 2.0, 1.0];

/// Where live work can be late.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stage {
    Sockets,
    Applying,
    Replicating,
}

const STAGES: usize = 3;
/// The delay that each stage may add.
const ALLOWED_MS: [f64; STAGES] = [10.0, 20.0, 25.0];

/// A process's budget.
pub(crate) struct Spare {
    ledger: Mutex<Ledger>,
    /// Those who wait for each chore, in the order that they came, and how many they are.
    lines: [(tokio::sync::Mutex<()>, AtomicUsize); CHORES],
    refilled: Notify,
    /// Starts the ticks, which stop whenever nothing is spent.
    spent: Arc<Notify>,
}

struct Ledger {
    cores: f64,
    /// The budget, in cores.
    rate: f64,
    /// Its mean over the last few seconds.
    usual_rate: f64,
    /// What each chore may spend. It may overdraw once.
    credits_us: [f64; CHORES],
    /// The sum and number of each stage's delays since the last tick.
    delays: [(Duration, u32); STAGES],
    /// The last delay that was too long, as a multiple of what is allowed, and until when it counts.
    /// It counts for as long as it took, since answers that are very late are also far apart.
    late: Option<(f64, Instant)>,
    /// When a chore last had no credit left.
    ran_out: Option<Instant>,
}

impl Spare {
    /// It must be called inside the runtime that serves clients' sockets.
    pub(crate) fn start() -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let spare = Arc::new(Self {
            ledger: Mutex::new(Ledger::new(cores as f64)),
            lines: Default::default(),
            refilled: Notify::new(),
            spent: Arc::default(),
        });
        tokio::spawn(keep_ticking(Arc::downgrade(&spare), spare.spent.clone()));
        spare
    }

    /// Whether one more of this chore may begin now.
    pub(crate) fn allows(&self, chore: Chore) -> bool {
        self.ledger.lock().credits_us[chore as usize] > 0.0
    }

    /// Whether chores have lately had to wait.
    pub(crate) fn is_tight(&self) -> bool {
        (self.ledger.lock().ran_out).is_some_and(|at| at.elapsed() < TIGHT)
    }

    /// Counts this many of a chore as begun.
    pub(crate) fn charge(&self, chore: Chore, count: usize) {
        self.ledger.lock().charge(chore as usize, count);
        self.spent.notify_one();
    }

    /// Waits until one of this chore may begin, and counts it.
    pub(crate) async fn wait(&self, chore: Chore) {
        struct Waiting<'a>(&'a AtomicUsize);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Relaxed);
            }
        }

        let (line, length) = &self.lines[chore as usize];
        length.fetch_add(1, Relaxed);
        let _waiting = Waiting(length);
        let _first = line.lock().await;
        loop {
            let refilled = self.refilled.notified();
            if self.allows(chore) {
                return self.charge(chore, 1);
            }
            refilled.await;
        }
    }

    /// About how long one more of this chore would wait.
    pub(crate) fn expected_wait(&self, chore: Chore) -> Duration {
        let (ledger, chore) = (self.ledger.lock(), chore as usize);
        let shares = ledger.weight_of(|other| other == chore || ledger.credits_us[other] <= 0.0);
        let work_us = self.lines[chore].1.load(Relaxed) as f64 * COSTS_US[chore];
        Duration::from_micros((work_us * shares / WEIGHTS[chore] / ledger.usual_rate) as u64)
    }

    /// Takes the time that one stage added to some live work.
    pub(crate) fn note(&self, stage: Stage, delay: Duration) {
        self.ledger.lock().note(stage, delay);
    }
}

async fn keep_ticking(spare: Weak<Spare>, spent: Arc<Notify>) -> Option<()> {
    loop {
        spent.notified().await;
        spare.upgrade()?.ledger.lock().delays = Default::default();
        let (mut last, mut is_spent) = (Instant::now(), true);
        while is_spent {
            sleep_until(last + TICK).await;
            let (spare, now) = (spare.upgrade()?, Instant::now());
            let mut ledger = spare.ledger.lock();
            ledger.note(Stage::Sockets, (now - last).saturating_sub(TICK));
            is_spent = ledger.tick(now - last, now);
            drop(ledger);
            spare.refilled.notify_waiters();
            last = now;
        }
    }
}

impl Ledger {
    fn new(cores: f64) -> Self {
        let mut ledger = Self {
            cores,
            rate: FIRST_RATE * cores,
            usual_rate: FIRST_RATE * cores,
            credits_us: [0.0; CHORES],
            delays: Default::default(),
            late: None,
            ran_out: None,
        };
        ledger.credits_us = [ledger.most_credit_us(); CHORES];
        ledger
    }

    fn note(&mut self, stage: Stage, delay: Duration) {
        let (sum, count) = &mut self.delays[stage as usize];
        (*sum, *count) = (sum.saturating_add(delay), count.saturating_add(1));
    }

    fn charge(&mut self, chore: usize, count: usize) {
        let credit_us = &mut self.credits_us[chore];
        *credit_us = (*credit_us - COSTS_US[chore] * count as f64).max(-MOST_DEBT_US);
    }

    fn most_credit_us(&self) -> f64 {
        self.rate * SAVED_TICKS * TICK.as_micros() as f64
    }

    fn weight_of(&self, is_counted: impl Fn(usize) -> bool) -> f64 {
        let counted = (0..CHORES).filter(|chore| is_counted(*chore));
        counted.map(|chore| WEIGHTS[chore]).sum()
    }

    /// Sets the budget, and shares out what `elapsed` has brought. Returns whether to tick again.
    fn tick(&mut self, elapsed: Duration, now: Instant) -> bool {
        let is_short = self.credits_us.iter().any(|credit| *credit <= 0.0);
        self.ran_out = is_short.then_some(now).or(self.ran_out);
        match self.lateness(now) {
            Some(times) => {
                count!("budget_ticks.late");
                let excess = (times / BORNE_TIMES).max(1.0);
                let least = (LEAST_RATE * self.cores / excess.powi(3)).max(LAST_RATE);
                let left = FALL.powf(elapsed.div_duration_f64(TICK));
                self.rate = (self.rate * left).max(least.min(self.rate + RISE * self.cores));
            }
            None if is_short || self.rate < FIRST_RATE * self.cores => {
                count!("budget_ticks.on_time");
                self.rate = (self.rate + RISE * self.cores).min(MOST_RATE * self.cores);
            }
            None => {}
        }
        self.usual_rate += (self.rate - self.usual_rate) / USUAL_TICKS;
        let (most_us, brought_us) = (
            self.most_credit_us(),
            self.rate * elapsed.as_micros() as f64,
        );
        // What a chore cannot take is left for those after it.
        let mut order: [usize; CHORES] = std::array::from_fn(|chore| chore);
        let need = |chore: &usize| (most_us - self.credits_us[*chore]) / WEIGHTS[*chore];
        order.sort_by(|a, b| need(a).total_cmp(&need(b)));
        let (mut left_us, mut shares) = (brought_us, self.weight_of(|_| true));
        for chore in order {
            let credit_us = &mut self.credits_us[chore];
            let given_us = (left_us * WEIGHTS[chore] / shares).min((most_us - *credit_us).max(0.0));
            *credit_us = (*credit_us + given_us).min(most_us);
            (left_us, shares) = (left_us - given_us, shares - WEIGHTS[chore]);
        }
        left_us < brought_us || self.late.is_some()
    }

    /// How many times later than allowed live work is, if it is late.
    fn lateness(&mut self, now: Instant) -> Option<f64> {
        self.late.take_if(|(_, until)| *until < now);
        let delays = std::mem::take(&mut self.delays);
        for ((sum, count), allowed_ms) in delays.into_iter().zip(ALLOWED_MS) {
            let mean = sum / count.max(1);
            let times = mean.as_secs_f64() * 1000.0 / allowed_ms;
            if times > self.late.map_or(1.0, |(worst, _)| worst) {
                self.late = Some((times, now + mean.min(Duration::from_secs(1))));
            }
        }
        self.late.map(|(times, _)| times)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of `chores` begins in a second, after some seconds in which all of them had more
    /// waiting. `delay` is what the replicas add at a budget of so many cores.
    fn settled(chores: &[Chore], delay: impl Fn(f64) -> Duration) -> Vec<f64> {
        let (mut ledger, mut now) = (Ledger::new(1.0), Instant::now());
        let mut begun = vec![0.0; chores.len()];
        for tick in 0..1000 {
            now += TICK;
            ledger.note(Stage::Replicating, delay(ledger.rate));
            ledger.tick(TICK, now);
            for (chore, begun) in chores.iter().map(|it| *it as usize).zip(&mut begun) {
                while ledger.credits_us[chore] > 0.0 {
                    ledger.charge(chore, 1);
                    *begun += f64::from(tick >= 500) / 5.0;
                }
            }
        }
        begun
    }

    #[test]
    fn the_budget_settles_near_what_live_work_leaves_whatever_that_is() {
        for left in [0.3, 1.0, 3.0] {
            let delay = |rate| Duration::from_millis(if rate > left { 30 } else { 0 });
            let used = settled(&[Chore::Backlog], delay)[0] * 30e-6;
            assert!((0.6 * left..1.05 * left).contains(&used), "{left}: {used}");
        }
    }

    #[test]
    fn every_chore_keeps_a_share_however_late_live_work_is() {
        let chores = [Chore::Handshake, Chore::View, Chore::Backlog];
        let begun = settled(&chores, |_| Duration::from_secs(5));
        assert_eq!(
            Vec::from_iter(begun.iter().map(|it| it.round())),
            [13.0, 4.0, 22.0]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_relays_view_does_not_wait_behind_a_crowds() {
        let spare = Spare::start();
        for _ in 0..100_000 {
            let spare = spare.clone();
            tokio::spawn(async move { spare.wait(Chore::View).await });
        }
        tokio::time::sleep(TICK).await;
        let began = Instant::now();
        spare.wait(Chore::RelayedView).await;
        assert_eq!(began.elapsed(), Duration::ZERO);
        assert!(spare.expected_wait(Chore::View) > 10 * TICK);
    }
}
