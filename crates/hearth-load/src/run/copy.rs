//! Drives one copy of a workload: its planner on one side, and its workers on the other.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use hearth_core::GroupId;

use super::crew::Crew;
use super::logbook::Logbook;
use super::staffing::Staffing;
use crate::clock::{self, Clock, MILLISECOND, Micros, NEVER, SECOND};
use crate::cluster::Usage;
use crate::control::{Command, Notice, Op, Order, ReaderPlan, Trace};
use crate::measure::{Lag, Tally};
use crate::plan::{Chronicler, Schedule, Sent, World, draw_readers};
use crate::report::Effort;
use crate::workload::{Homes, Workload};

/// The planner looks at its schedule this often, well within the time by which it runs ahead.
const TICK: Micros = 3 * MILLISECOND;

/// Untimed work fails after this long with no progress.
const STALL_LIMIT: Micros = 120 * SECOND;

/// Stands for the clients that a worker waits for, until it has counted them.
const UNCOUNTED: usize = 1 << 32;

/// How often a copy says how far it has got.
const PROGRESS_PERIOD: Micros = 10 * SECOND;

/// How long the workers of a stopped run have to hand in what they saw.
const LAST_WORDS_LIMIT: Micros = 30 * SECOND;

/// The most untimed operations that may be unanswered at once.
const LOADING_WINDOW: usize = 100_000;

/// A history's targets must be acknowledged, so at most this part of it is unanswered at once.
const HISTORY_PARTS: u64 = 100;

/// A history's rate is taken over this many edits at a time.
const MILLION: u64 = 1_000_000;

/// One copy of a workload, from its loading to its last trace.
pub(super) struct Copy<'a> {
    pub(super) workload: Workload,
    pub(super) world: World,
    pub(super) schedule: Schedule,
    pub(super) plans: Vec<ReaderPlan>,
    /// Their times count from time 0.
    pub(super) traces: Vec<Trace>,
    pub(super) history_sent: Sent,
    /// How many edits a second were answered, in each whole million of its histories.
    pub(super) history_per_s: Vec<f64>,
    /// For each of [`Clients::ALL`](crate::control::Clients::ALL).
    pub(super) lags: [Lag; 4],
    pub(super) violations: Vec<String>,
    /// What each worker that has finished used.
    pub(super) usages: BTreeMap<usize, Usage>,
    /// When it was stopped, from time 0, if that was before its end.
    pub(super) stopped: Option<Micros>,
    /// Whether it has nothing to play or to judge, since it could not be loaded.
    pub(super) is_retired: bool,
    /// What kept it from its end.
    pub(super) failures: Vec<String>,
    /// How many submissions had no verdict by the end of the settling.
    pub(super) overdue: usize,
    /// How many texts were then still owed by servers that were online.
    pub(super) texts_owed: usize,
    /// What the workers of each machine did.
    pub(super) efforts: BTreeMap<String, Effort>,
    lost_workers: usize,
    /// What it is loading, and when it last said so.
    step: &'static str,
    spoke: Micros,
    logbook: Logbook,
    /// The second that is under way, and how long each block's verdicts in it took.
    latest: (usize, Vec<Tally>),
    crew: Crew,
    staffing: Staffing,
    clock: Clock,
    /// Time 0. While loading it is long ago, so every order is due at once.
    zero: Micros,
    /// For each worker that is not ready: how many clients it waits for, and one of them.
    unready: BTreeMap<usize, (usize, String)>,
    /// Set when the run is to be given up.
    abandoned: &'a AtomicBool,
}

impl<'a> Copy<'a> {
    pub(super) fn new(
        workload: Workload,
        world: World,
        crew: Crew,
        staffing: Staffing,
        logbook: Logbook,
        clock: Clock,
        abandoned: &'a AtomicBool,
    ) -> Self {
        let mut efforts = BTreeMap::<_, Effort>::new();
        for machine in &crew.machines {
            efforts.entry(machine.clone()).or_default().workers += 1;
        }
        Self {
            efforts,
            step: "",
            spoke: clock.now(),
            stopped: None,
            is_retired: false,
            failures: Vec::new(),
            overdue: 0,
            texts_owed: 0,
            lost_workers: 0,
            logbook,
            latest: (0, vec![Tally::default(); workload.block_names().count()]),
            workload,
            world,
            schedule: Schedule::default(),
            plans: Vec::new(),
            traces: Vec::new(),
            history_sent: Sent::default(),
            history_per_s: Vec::new(),
            lags: Default::default(),
            violations: Vec::new(),
            usages: BTreeMap::new(),
            crew,
            staffing,
            clock,
            zero: 0,
            unready: BTreeMap::new(),
            abandoned,
        }
    }

    /// Founds and fills the groups, unless they were kept, and brings every client to time 0.
    pub(super) fn load(&mut self) -> Result<Vec<GroupId>> {
        let kept = self.world.group_ids().is_some();
        if !kept {
            self.set_up("found the groups", World::foundings)?;
        }
        let groups = self.world.group_ids().context("a group was not founded")?;
        self.crew.send_all(|| Command::Groups(groups.clone()));
        if !kept {
            let channels = self.workload.population.channels;
            self.set_up("add channels, roles and members", |world| {
                world.furnishings(channels)
            })?;
            self.set_up("appoint moderators", World::appointments)?;
            self.step = "load the history";
            eprintln!("the groups are furnished");
            (0..self.workload.history.len()).try_for_each(|place| self.load_history(place))?;
            self.history_sent = self.world.take_untimed();
        }
        let props;
        (self.schedule, props) = Schedule::new(&self.workload, &mut self.world);
        self.step = "prepare the storms' conflicts";
        self.feed_all(props)
            .context("cannot prepare the storms' conflicts")?;
        self.get_ready()?;
        Ok(groups)
    }

    fn set_up(
        &mut self,
        what: &'static str,
        plan: impl FnOnce(&mut World) -> Vec<Op>,
    ) -> Result<()> {
        self.step = what;
        let ops = plan(&mut self.world);
        self.feed_all(ops)
            .with_context(|| format!("cannot {what}"))?;
        let Sent {
            rejected, refused, ..
        } = self.world.take_untimed();
        ensure!(
            rejected.is_empty() && refused == 0,
            "cannot {what}: rejections {rejected:?}, refusals {:?}",
            self.violations.first()
        );
        Ok(())
    }

    /// Loads operations that are all in the ledger already.
    fn feed_all(&mut self, ops: Vec<Op>) -> Result<()> {
        let mut ops = ops.into_iter();
        self.feed(|world| {
            (world.unanswered() - ops.len() < LOADING_WINDOW)
                .then(|| ops.next())
                .flatten()
        })
    }

    fn load_history(&mut self, place: usize) -> Result<()> {
        let count = self.workload.history[place].own.count;
        let window = ((count / HISTORY_PARTS) as usize).clamp(16, LOADING_WINDOW);
        let (mut chronicler, mut sent, clock) =
            (Chronicler::new(&self.workload, place), 0, self.clock);
        let (mut since, mut rates) = (clock.now(), Vec::new());
        let mut note = |answered: u64| {
            if answered >= MILLION * (rates.len() as u64 + 1) {
                let took = clock.now() - std::mem::replace(&mut since, clock.now());
                let rate = (MILLION * SECOND as u64) as f64 / took as f64;
                eprintln!("history: {answered} of {count}, at {rate:.0} edits/s");
                rates.push(rate);
            }
        };
        self.feed(|world| {
            note(sent - sent.min(world.unanswered() as u64));
            let op =
                (sent < count && world.unanswered() < window).then(|| chronicler.next(world))??;
            sent += 1;
            Some(op)
        })?;
        self.history_per_s.extend(rates);
        ensure!(
            sent == count,
            "a history's `groups` and `members` name nobody"
        );
        Ok(())
    }

    /// Sends what `next` gives, until it gives nothing and all is answered.
    fn feed(&mut self, mut next: impl FnMut(&mut World) -> Option<Op>) -> Result<()> {
        loop {
            while let Some(op) = next(&mut self.world) {
                self.world.load(op);
            }
            self.send_orders();
            let unanswered = self.world.unanswered();
            if unanswered == 0 {
                return Ok(());
            }
            let deadline = self.clock.now() + STALL_LIMIT;
            while self.world.unanswered() == unanswered {
                ensure!(
                    self.clock.now() < deadline,
                    "{unanswered} edits have had no answer for two minutes"
                );
                if self.should_speak() {
                    let (step, saved) = (self.step, self.world.heads().iter().sum::<u64>());
                    eprintln!("working to {step}: {saved} entries, {unanswered} edits unanswered");
                }
                self.listen()?;
            }
        }
    }

    fn get_ready(&mut self) -> Result<()> {
        if self.workload.population.homes == Homes::Connected {
            // Those that are offline at time 0 need views too, to resume from.
            self.schedule.homes.timed = self.world.move_in(&self.workload);
            self.send_orders();
            self.await_ready()?;
        }
        self.schedule.prepare(&mut self.world);
        self.send_orders();
        self.plans = draw_readers(&self.workload, &self.world);
        for (worker, plans) in self.staffing.deal(&self.plans).into_iter().enumerate() {
            let (heads, all) = (self.world.heads(), self.plans.len() as u32);
            self.crew
                .send(worker, Command::Readers { plans, heads, all });
        }
        self.await_ready()
    }

    fn should_speak(&mut self) -> bool {
        let is_due = self.clock.now() >= self.spoke + PROGRESS_PERIOD;
        self.spoke = if is_due { self.clock.now() } else { self.spoke };
        is_due
    }

    /// Waits for every client to be connected and current, for as long as more and more are.
    fn await_ready(&mut self) -> Result<()> {
        self.unready = (0..self.crew.len())
            .map(|worker| (worker, (UNCOUNTED, "a silent worker".into())))
            .collect();
        self.crew.send_all(|| Command::GetReady);
        let (mut fewest, mut deadline) = (usize::MAX, NEVER);
        while let Some((&worker, (_, who))) = self.unready.iter().max_by_key(|(_, it)| it.0) {
            let left: usize = self.unready.values().map(|it| it.0).sum();
            if left < fewest {
                (fewest, deadline) = (left, self.clock.now() + STALL_LIMIT);
            }
            let who = format!("{who} on {}", self.crew.machines[worker]);
            ensure!(
                self.clock.now() < deadline,
                "not all clients were connected and current, and no more became so for {} s; it waited for {who}",
                STALL_LIMIT / SECOND,
            );
            if self.should_speak() {
                let (left, silent) = (left % UNCOUNTED, left / UNCOUNTED);
                eprintln!(
                    "{left} clients and {silent} silent workers are not ready, such as {who}"
                );
            }
            self.listen()?;
        }
        Ok(())
    }

    /// Offers the load from `zero` on, lets the cluster settle, and collects the readers' traces.
    /// It settles no earlier than `quiet`, when the last fault ends. If the run is given up or a
    /// worker fails, it collects what the other workers have.
    pub(super) fn play(&mut self, zero: Micros, quiet: Micros, stops_others: bool) {
        if self.is_retired {
            return;
        }
        self.zero = zero;
        let Err(error) = self.offer(quiet) else {
            return;
        };
        self.abandoned.fetch_or(stops_others, Ordering::Relaxed);
        eprintln!("the run ends early: {error:#}");
        let now = self.clock.now();
        self.stopped = Some(now - zero);
        self.failures
            .push(format!("the run ended early: {error:#}"));
        self.finish(now);
        while self.usages.len() + self.lost_workers < self.crew.len() {
            if self.clock.now() > now + LAST_WORDS_LIMIT {
                let missing = self.crew.len() - self.usages.len();
                return (self.failures).push(format!("workers gave no last report: {missing}"));
            }
            if let Err(error) = self.take_notices() {
                self.failures.push(format!("{error:#}"));
            }
        }
    }

    fn offer(&mut self, quiet: Micros) -> Result<()> {
        let zero = self.zero;
        let end = zero + clock::seconds(self.workload.duration_s);
        let deadline = end + clock::seconds(self.workload.settle_s);
        self.crew.send_all(|| Command::Start { zero, end });
        loop {
            let now = self.clock.now();
            self.schedule.advance(&mut self.world, now - zero);
            self.send_orders();
            self.log_verdicts(now);
            if now >= deadline
                || now >= end.max(quiet) && self.schedule.is_done() && self.world.unanswered() == 0
            {
                break;
            }
            self.listen()?;
        }
        self.overdue = self.world.unanswered();
        self.finish(deadline);
        self.spoke = self.clock.now();
        while let Some(worker) = (0..self.crew.len()).find(|it| !self.usages.contains_key(it)) {
            let (is_speaking, machine) = (self.should_speak(), &self.crew.machines[worker]);
            ensure!(
                self.clock.now() < deadline + STALL_LIMIT,
                "a worker on {machine} did not finish"
            );
            if is_speaking {
                let left = self.crew.len() - self.usages.len();
                eprintln!("waiting for the clients of {left} workers to settle, one on {machine}");
            }
            self.listen()?;
        }
        Ok(())
    }

    fn finish(&self, deadline: Micros) {
        let heads = self.world.heads();
        self.crew.send_all(|| Command::Finish {
            heads: heads.clone(),
            deadline,
        });
    }

    /// Whether edits may have been under way at its end.
    pub(super) fn is_unsettled(&self) -> bool {
        self.overdue > 0 || self.stopped.is_some()
    }

    /// Takes a copy that could not be loaded out of the run.
    pub(super) fn retire(&mut self) {
        (self.is_retired, self.stopped) = (true, Some(0));
        self.dismiss();
    }

    pub(super) fn dismiss(&mut self) {
        self.crew.dismiss();
    }

    fn log_verdicts(&mut self, now: Micros) {
        let (second, waits) = &mut self.latest;
        let ended = ((now - self.zero).max(0) / SECOND) as usize;
        if std::mem::replace(second, ended) < ended {
            let waits = self
                .workload
                .block_names()
                .zip(waits.iter_mut().map(std::mem::take));
            let (waits, unanswered) = (Vec::from_iter(waits), self.world.unanswered());
            if ended as Micros * SECOND % PROGRESS_PERIOD == 0 {
                let answered = waits.iter().filter(|(_, waits)| waits.samples() > 0);
                let figures = answered.map(|(name, waits)| {
                    let (count, p99) = (waits.samples(), waits.percentile(99.0));
                    format!("; {count} verdicts of {name} with p99 {p99} ms")
                });
                let figures = String::from_iter(figures);
                eprintln!("second {}: {unanswered} unanswered{figures}", ended - 1);
            }
            self.logbook.verdicts(ended - 1, waits, unanswered);
        }
    }

    fn send_orders(&mut self) {
        let mut batches: Vec<Vec<_>> = (0..self.crew.home_workers).map(|_| Vec::new()).collect();
        for (at, home, order) in self.world.take_orders() {
            let worker = home as usize % batches.len();
            let long = matches!(order, Order::Queue(_));
            batches[worker].push((self.zero + at, home, order));
            if long {
                self.crew.send(
                    worker,
                    Command::Orders(std::mem::take(&mut batches[worker])),
                );
            }
        }
        for (worker, batch) in batches
            .into_iter()
            .enumerate()
            .filter(|(_, batch)| !batch.is_empty())
        {
            self.crew.send(worker, Command::Orders(batch));
        }
    }

    /// Takes in the workers' notices for one tick. Sleeping through it spares a wake-up for each.
    fn listen(&mut self) -> Result<()> {
        ensure!(!self.abandoned.load(Ordering::Relaxed), "it was stopped");
        self.take_notices()
    }

    fn take_notices(&mut self) -> Result<()> {
        let until = self.clock.now() + TICK;
        while self.clock.now() < until {
            match self
                .crew
                .receive()
                .inspect_err(|_| self.lost_workers += 1)?
            {
                Some((worker, notices)) => notices
                    .into_iter()
                    .try_for_each(|notice| self.on_notice(worker, notice))?,
                None => std::thread::sleep(self.clock.until(until)),
            }
        }
        Ok(())
    }

    fn effort(&mut self, worker: usize) -> &mut Effort {
        let effort = self.efforts.get_mut(&self.crew.machines[worker]);
        effort.expect("every machine has one")
    }

    fn on_notice(&mut self, from: usize, notice: Notice) -> Result<()> {
        match notice {
            Notice::Settled(settled) => {
                let at = if self.zero == 0 {
                    0
                } else {
                    settled.at - self.zero
                };
                if let Some(timing) = self.world.settle(&settled, at) {
                    self.latest.1[usize::from(timing.block)].add(at - timing.scheduled);
                }
            }
            Notice::Spent {
                worker,
                second,
                spent,
            } => {
                self.effort(from).add_second(second, &spent);
                (self.logbook).spent(second, &format!("worker-{}", worker + 1), &spent);
            }
            Notice::Lag { of, due, done } if self.zero > 0 && due >= self.zero => {
                self.lags[of as usize].add(of, due - self.zero, done - due);
                self.effort(from).add_lag(of, done - due);
            }
            Notice::Lag { .. } => {}
            Notice::Link { home, at, up } => {
                // What happened before the timed part counts as of its start.
                let at = if self.zero == 0 { 0 } else { at - self.zero };
                self.world.attendance.note_link(home, at.max(0), up);
            }
            Notice::HomeTrace(trace) => self.schedule.homes.traces.push(*trace),
            Notice::Back { home, at } => self
                .world
                .attendance
                .return_from_storm(home, at - self.zero),
            Notice::CaughtUp { block, home, at } => {
                self.schedule
                    .caught_up(&mut self.world, block, home, at - self.zero)
            }
            Notice::TextsOwed(count) => self.texts_owed += count,
            Notice::Ready => _ = self.unready.remove(&from),
            Notice::Unready(who, left) => _ = self.unready.insert(from, (left, who)),
            Notice::Trace(trace) => self.traces.push(from_zero(*trace, self.zero)),
            Notice::Violation(what) => self.violations.push(what),
            Notice::Done(usage) => _ = self.usages.insert(from, usage),
            Notice::Unable(why) => {
                self.lost_workers += 1;
                bail!(
                    "a worker on {} cannot go on: {why}",
                    self.crew.machines[from]
                )
            }
            Notice::Hello(..) | Notice::AskTime | Notice::Record(_) => {
                bail!("a worker started again")
            }
        }
        Ok(())
    }
}

fn from_zero(mut trace: Trace, zero: Micros) -> Trace {
    let steps = trace.steps.iter_mut().map(|step| &mut step.at);
    let waits = trace
        .waits
        .iter_mut()
        .flat_map(|wait| [&mut wait.since, &mut wait.until]);
    let pages = trace
        .pages
        .iter_mut()
        .flat_map(|(asked, came)| [asked, came]);
    let times = steps
        .chain(waits)
        .chain(pages)
        .chain(&mut trace.joined)
        .chain(&mut trace.jumped)
        .chain(trace.lacking.iter_mut().map(|(_, since)| since))
        .chain([&mut trace.ended]);
    times
        .filter(|time| **time != NEVER)
        .for_each(|time| *time -= zero);
    trace
}
