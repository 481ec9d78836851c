//! A cluster on other machines, each of whose nodes and relays has a steward.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hearth_core::GroupId;
use signal_hook::consts::SIGUSR1;

use super::Run;
use super::calls::Calls;
use super::faults::Faults;
use super::logbook::Logbook;
use super::meeting::ARRIVAL_LIMIT;
use super::outside::{Locator, REPLY_WAIT};
use super::stage::Stage;
use crate::check::{Holdings, Outage};
use crate::clock::{self, Clock, Micros, NEVER, SECOND};
use crate::cluster::{Placement, admin};
use crate::fleet::plan::{Plan, Port};
use crate::fleet::steward::{Bulletin, Cue};
use crate::report::{ProcessReport, Report};
use crate::workload::{Fault, FaultKind};

/// What the first coordinator prints when it waits for the operator's signal.
pub(crate) const HOLDING: &str = "every copy is loaded; time 0 comes with SIGUSR1";

/// How long an admin port may take to answer, before another node is asked.
const ADMIN_LIMIT: Duration = Duration::from_secs(1);

const POLL: Duration = Duration::from_millis(50);

/// How far from its planned time a fault of the operator's is looked for.
const OUTSIDE_ERROR: Micros = 45 * SECOND;

/// How long a node that a fault set back may take to answer again.
const RECOVERY_LIMIT: Duration = Duration::from_secs(600);

/// How far apart two copies' times 0 may be.
const ZERO_ERROR: Micros = 250_000;

/// The admin ports of a plan's nodes.
pub(crate) struct Admins(Vec<Locator>);

impl Admins {
    pub(crate) fn new(plan: &Plan) -> Result<Self> {
        Self::with_limit(plan, ADMIN_LIMIT)
    }

    fn with_limit(plan: &Plan, limit: Duration) -> Result<Self> {
        let (urls, [token, roots]) = (plan.admin_urls(), plan.admin_keys()?);
        let at = |url: &String| Locator::at(url, &token, &roots, urls.len(), limit);
        Ok(Self(urls.iter().map(at).collect()))
    }

    pub(crate) fn wait_until_ready(&self, limit: Duration, abandoned: &AtomicBool) -> Result<()> {
        let deadline = Instant::now() + limit;
        (0..self.0.len()).try_for_each(|node| self.wait_for(node, deadline, abandoned))
    }

    fn wait_for(&self, node: usize, deadline: Instant, abandoned: &AtomicBool) -> Result<()> {
        let mut spoke = Instant::now();
        while let Err(error) = self.0[node].get("/ready") {
            ensure!(!abandoned.load(Ordering::Relaxed), "the run was given up");
            ensure!(Instant::now() < deadline, "a node is not ready: {error:#}");
            if spoke.elapsed().as_secs() >= 10 {
                eprintln!("waiting for node-{} to be ready: {error:#}", node + 1);
                spoke = Instant::now();
            }
            std::thread::sleep(POLL);
        }
        Ok(())
    }
}

pub(super) struct Stewards {
    admins: Admins,
    pub(super) calls: Calls,
    /// The kinds of fault that the operator makes.
    outside: Vec<FaultKind>,
    /// The places that such faults are meant to keep out now, once for each.
    struck_outside: Vec<usize>,
}

impl Stewards {
    /// Waits for all of them to call.
    pub(super) fn open(
        plan: &Plan,
        clock: Clock,
        logbook: &Logbook,
        abandoned: &AtomicBool,
    ) -> Result<Self> {
        let (address, began) = (plan.chair(Port::Stewards)?.to_string(), Instant::now());
        let calls = Calls::open(
            &address,
            plan.servers().count(),
            &plan.token,
            clock,
            logbook,
        )?;
        for (place, machine) in plan.servers().enumerate() {
            while calls.line(place).heard.is_none() {
                ensure!(!abandoned.load(Ordering::Relaxed), "the run was given up");
                let is_in_time = began.elapsed() < ARRIVAL_LIMIT;
                ensure!(is_in_time, "{} did not call {address}", machine.address);
                std::thread::sleep(POLL);
            }
        }
        // A run that cannot be complete may be worth stopping now.
        let lacks = calls.lines().flat_map(|line| line.latest.lacks.clone());
        for lack in BTreeSet::from_iter(lacks) {
            eprintln!("WARNING: {lack}");
        }
        Ok(Self {
            admins: Admins::new(plan)?,
            calls,
            outside: plan.outside.clone(),
            struck_outside: Vec::new(),
        })
    }

    /// If the operator makes faults, waits for their signal, so that they know when time 0 is.
    pub(super) fn hold(&self, plan: &Plan, abandoned: &AtomicBool) -> Result<()> {
        if self.outside.is_empty() {
            return Ok(());
        }
        let is_released = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(SIGUSR1, Arc::clone(&is_released))?;
        let places = plan.outside_faults()?.into_iter().flat_map(|it| it.1);
        places.for_each(|place| self.calls.line(place).may_break = true);
        eprintln!("{HOLDING}");
        while !is_released.load(Ordering::Relaxed) && !abandoned.load(Ordering::Relaxed) {
            std::thread::sleep(POLL / 10);
        }
        Ok(())
    }

    /// Has each steward stop its server, and leave its folder for the next run.
    pub(super) fn keep(&self) -> Result<()> {
        let answers = self.calls.ask(0..self.calls.len(), Cue::Keep);
        answers.into_iter().try_for_each(|answer| answer.map(drop))
    }

    /// Each process's last bulletin, and each node's bytes on disk.
    fn weigh(&self) -> Vec<(Bulletin, Option<u64>)> {
        let mut disks = self.calls.ask(0..self.nodes(), Cue::WeighDisk).into_iter();
        let rows = self.calls.lines().map(|line| {
            let bulletin = Bulletin {
                usage: line.usage(),
                timed_cpu_s: (line.latest.timed_cpu_s).filter(|_| line.restarts.is_empty()),
                ..line.latest.clone()
            };
            (bulletin, disks.next().and_then(Result::ok))
        });
        rows.collect()
    }

    /// Waits for the nodes, and returns those that do not become ready.
    fn unready_nodes(&self, is_stopped: bool, report: &mut Report) -> Vec<usize> {
        let began = Instant::now();
        let is_unready = |&node: &usize| {
            // A run that was stopped is checked too, so it also waits, but not as long.
            let limit = match is_stopped || !self.calls.line(node).is_open() {
                true => RECOVERY_LIMIT / 10,
                false => RECOVERY_LIMIT,
            };
            let waited = (self.admins).wait_for(node, began + limit, &AtomicBool::new(false));
            let note = |error| report.incomplete.add(format!("{error:#}"));
            waited.map_err(note).is_err()
        };
        (0..self.nodes()).filter(is_unready).collect()
    }

    /// Waits a while for each machine that the operator has struck to speak again.
    fn await_returns(&self, is_stopped: bool) {
        let (began, limit) = (Instant::now(), clock::duration(OUTSIDE_ERROR));
        while !is_stopped && began.elapsed() < limit && self.calls.is_any_awaited() {
            std::thread::sleep(POLL);
        }
    }

    /// Gives each of the operator's faults the times at which its machines fell silent and spoke again.
    /// One that left no such trace was not made.
    fn witness(&self, zero: Micros, report: &mut Report) {
        let is_outside = |kind| self.outside.contains(&kind);
        for fault in report.faults.iter_mut().filter(|it| is_outside(it.kind)) {
            let [at, until] = [fault.at_s, fault.until_s].map(|it| zero + clock::seconds(it));
            let starts = at - OUTSIDE_ERROR..at + OUTSIDE_ERROR;
            let relays = fault.relays.iter().map(|number| self.nodes() + number);
            let seen = fault.nodes.iter().copied().chain(relays).map(|number| {
                let line = self.calls.line(number - 1);
                let spans = match fault.kind {
                    FaultKind::Power => &line.restarts,
                    _ => &line.silences,
                };
                let is_it =
                    |(from, to): &(_, _)| starts.contains(from) && to - from >= (until - at) / 2;
                spans
                    .iter()
                    .copied()
                    .find(is_it)
                    .ok_or_else(|| line.latest.name.clone())
            });
            match seen.collect::<Result<Vec<_>, _>>() {
                Ok(spans) => {
                    let since_zero = |it: Option<Micros>| (it.unwrap_or(at) - zero) as f64 / 1e6;
                    fault.at_s = since_zero(spans.iter().map(|it| it.0).min());
                    fault.until_s = since_zero(spans.iter().map(|it| it.1).max());
                }
                Err(name) => report.incomplete.add(format!(
                    "a fault was not injected: {name} was not seen to go and return for the {} at {:.0} s",
                    fault.kind, fault.at_s
                )),
            }
        }
        for line in self
            .calls
            .lines()
            .filter(|it| it.may_break && !it.is_open())
        {
            (report.deaths).add(format!("the machine of {} was lost", line.latest.name));
        }
    }
}

impl Stage for Stewards {
    fn nodes(&self) -> usize {
        self.admins.0.len()
    }

    fn relays(&self) -> usize {
        self.calls.len() - self.nodes()
    }

    fn relay_sockets(&mut self) -> Result<Vec<usize>> {
        let is_there = |place: &usize| !self.struck_outside.contains(place);
        let places = self.nodes()..self.calls.len();
        let counts = (self.calls).ask(places.clone().filter(is_there), Cue::CountSockets);
        let mut counts = counts.into_iter();
        let count = |place| match is_there(&place) {
            true => Ok(counts.next().context("a relay was not asked")?? as usize),
            false => Ok(0),
        };
        places.map(count).collect()
    }

    fn is_reachable(&self, node: usize) -> bool {
        let line = self.calls.line(node);
        line.is_open() && line.latest.is_reachable && !self.struck_outside.contains(&node)
    }

    /// Nobody can be sure when a fault of the operator's holds, so it never makes an outage.
    fn is_out(&self, node: usize) -> bool {
        self.calls.line(node).latest.is_out
    }

    /// All nodes are asked at once, since a few slow ones, asked in turn, would make a fault seconds late.
    fn placement(&self, group: GroupId) -> Result<Placement> {
        let is_reachable =
            |number: usize| (1..=self.nodes()).contains(&number) && self.is_reachable(number - 1);
        let deadline = Instant::now() + admin::LEADER_LIMIT;
        loop {
            let (sender, answers) = mpsc::channel();
            for (number, node) in (1..).zip(&self.admins.0).filter(|it| is_reachable(it.0)) {
                let (node, sender) = (node.clone(), sender.clone());
                std::thread::spawn(move || sender.send((number, node.placement(group).ok()?)).ok());
            }
            drop(sender);
            // Only a replica knows at first hand.
            let mut answers = answers
                .into_iter()
                .filter(|(from, it)| it.replicas.contains(from));
            if let Some((_, found)) = answers.find(|(_, it)| it.leader.is_some_and(is_reachable)) {
                return Ok(found);
            }
            ensure!(Instant::now() < deadline, "the group has no leader");
            std::thread::sleep(POLL);
        }
    }

    fn holdings(&self) -> Result<Vec<Holdings>> {
        let answers = self.calls.ask(0..self.nodes(), Cue::ListTexts).into_iter();
        let listed = answers.zip(self.calls.lines());
        listed
            .map(|(answer, mut line)| answer.and_then(|_| line.holdings.take().context("no list")))
            .collect()
    }

    fn begin(&mut self, places: &[usize], number: usize, fault: &Fault) -> Result<()> {
        if self.outside.contains(&fault.kind) {
            self.struck_outside.extend(places);
            return Ok(());
        }
        let answers = self.calls.ask(places.iter().copied(), Cue::Begin(number));
        if answers.iter().any(Result::is_err) {
            let struck = places.iter().zip(&answers).filter(|(_, it)| it.is_ok());
            (self.calls).ask(struck.map(|(&place, _)| place), Cue::End(number));
        }
        answers.into_iter().try_for_each(|answer| answer.map(drop))
    }

    fn end(&mut self, places: &[usize], number: usize, fault: &Fault) -> Vec<anyhow::Error> {
        if self.outside.contains(&fault.kind) {
            for place in places {
                let once = self.struck_outside.iter().position(|it| it == place);
                once.map(|it| self.struck_outside.swap_remove(it));
            }
            return Vec::new();
        }
        let answers = self.calls.ask(places.iter().copied(), Cue::End(number));
        answers.into_iter().filter_map(Result::err).collect()
    }

    fn time_to_ready(&self, node: usize, began: Instant) -> Arc<OnceLock<Duration>> {
        let node = self.admins.0[node].clone();
        admin::time_until(began, move || node.get("/ready").is_ok())
    }

    fn deaths(&mut self) -> Vec<String> {
        let deaths = self.calls.lines();
        let deaths = deaths.flat_map(|mut line| std::mem::take(&mut line.deaths));
        deaths.inspect(|death| eprintln!("{death}")).collect()
    }

    fn pace(&mut self) -> Result<Option<Duration>> {
        Ok(None)
    }
}

impl Run<'_> {
    /// Tells each copy what the stewards did and saw.
    pub(super) fn share_faults(&mut self, faults: &mut Faults, zero: Micros) -> Result<()> {
        let (mut processes, mut unready) = (Vec::new(), Vec::new());
        if let Some(stewards) = &mut self.stewards {
            faults.finish(stewards, &mut self.report);
            let is_stopped = self.abandoned.load(Ordering::Relaxed);
            unready = stewards.unready_nodes(is_stopped, &mut self.report);
            stewards.await_returns(is_stopped);
            processes = stewards.weigh();
            stewards.witness(zero, &mut self.report);
            self.report.deaths.extend(stewards.deaths());
        }
        let span = |from: Micros, to: Micros| (from - zero, to.saturating_sub(zero));
        let total = faults.outages.iter().filter(|it| it.groups.is_none());
        let outages: Vec<_> = total.map(|it| span(it.from_us, it.to_us)).collect();
        let throttles: Vec<_> = faults.throttles.iter().map(|it| span(it.0, it.1)).collect();
        let pooled = self.meeting.pool((processes, outages, throttles, unready));
        let Some((processes, outages, throttles, unready)) = pooled.into_iter().next().flatten()
        else {
            return Ok(());
        };
        for node in &unready {
            let why = format!(
                "not every node's log was read: node-{} is not ready",
                node + 1
            );
            self.report.incomplete.add(why);
        }
        if let Some(plan) = &self.plan {
            // Each copy asks another node where its groups are.
            let nodes = (0..).zip(Admins::with_limit(plan, REPLY_WAIT)?.0);
            let ready = nodes.filter(|(node, _)| !unready.contains(node));
            let copy = self.options.outside.copy.map_or(0, |it| it.get() - 1);
            self.locator = ready.cycle().nth(copy).map(|(_, locator)| locator);
        }
        self.unready = unready;
        let rows = processes.into_iter().map(|(bulletin, disk)| ProcessReport {
            name: bulletin.name,
            cpu_s: bulletin.usage.cpu_s,
            timed_cpu_s: bulletin.timed_cpu_s,
            peak_mib: bulletin.usage.peak_kib as f64 / 1024.0,
            disk_mib: disk.map(|bytes| bytes as f64 / f64::from(1 << 20)),
            bodies_mib: None,
        });
        self.report.processes.splice(..0, rows);
        if self.options.outside.copy.is_some_and(|copy| copy.get() > 1) {
            let outage = |(from, to): (Micros, Micros)| Outage {
                groups: None,
                from_us: zero + from + ZERO_ERROR,
                to_us: zero.checked_add(to - ZERO_ERROR).unwrap_or(NEVER),
            };
            faults.outages = outages.into_iter().map(outage).collect();
            faults.throttles = throttles
                .iter()
                .map(|it| (zero + it.0, zero + it.1))
                .collect();
        }
        Ok(())
    }
}
