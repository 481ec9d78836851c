//! The end of a run: measuring, checking the promises, and filling in the report.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use hearth_core::wire::call::GetBodies;

use super::copy::Copy;
use super::{Played, Run};
use crate::check::{self, Conditions, NodeLogs};
use crate::clock::{self, Micros, NEVER, SECOND};
use crate::cluster::{self, Usage};
use crate::control::Clients;
use crate::keys;
use crate::measure::{Outcome, Scoreboard, Tally};
use crate::report::{Phase, ProcessReport, Work};
use crate::worker::Servers;
use crate::workload::Metric;

/// How long a node that a fault set back may take to answer again, once the run has settled.
const RECOVERY_LIMIT: Duration = Duration::from_secs(600);

/// The same, if the run has not settled.
const SHORT_RECOVERY_LIMIT: Duration = Duration::from_secs(60);

/// The clocks of two hosts drift apart by at most one part in this many.
const DRIFT_PARTS: Micros = 10_000;

/// More relays than this share one row in each second.
const MOST_RELAY_ROWS: usize = 16;

const MIB: f64 = 1024.0 * 1024.0;

impl Copy<'_> {
    fn outcome(&self) -> Outcome<'_> {
        let (seed, traces) = (self.workload.seed, &self.traces);
        let mut outcome = Outcome::new(seed, &self.world, &self.schedule, &self.plans, traces);
        outcome.is_stopped = self.stopped.is_some();
        outcome
    }
}

impl Run<'_> {
    /// What each node and then each relay has used so far.
    pub(super) fn usages(&mut self) -> Vec<Usage> {
        let Some(cluster) = &mut self.cluster else {
            return Vec::new();
        };
        let nodes = cluster.nodes.iter_mut().map(|node| &mut node.process);
        nodes
            .chain(&mut cluster.relays)
            .map(|process| process.usage())
            .collect()
    }

    /// Reports what each process used, before the checker's reading adds to it.
    pub(super) fn note_processes(&mut self, at_zero: &[Usage], copies: &[Copy]) {
        let row = |name: String, usage: Usage| ProcessReport {
            name,
            cpu_s: usage.cpu_s,
            timed_cpu_s: None,
            peak_mib: usage.peak_kib as f64 / 1024.0,
            disk_mib: None,
            bodies_mib: None,
        };
        let (usages, rows) = (self.usages(), &mut self.report.processes);
        if let Some(cluster) = &self.cluster {
            let nodes = cluster.nodes.iter();
            let nodes = nodes.map(|node| (&node.process, Some(&node.data)));
            let mib = |path: &Path| cluster::disk_bytes(path) as f64 / MIB;
            let processes = nodes.chain(cluster.relays.iter().map(|relay| (relay, None)));
            for (place, ((process, data), usage)) in processes.zip(usages).enumerate() {
                rows.push(ProcessReport {
                    timed_cpu_s: at_zero.get(place).map(|before| usage.cpu_s - before.cpu_s),
                    disk_mib: data.map(|data| mib(data)),
                    bodies_mib: data.map(|data| mib(&data.join("bodies"))),
                    ..row(process.name.clone(), usage)
                });
            }
        }
        rows.extend(Usage::of(std::process::id()).map(|usage| row("coordinator".into(), usage)));
        rows.extend(
            copies
                .iter()
                .flat_map(|copy| copy.usages.values())
                .zip(1..)
                .map(|(&usage, number)| row(format!("worker-{number}"), usage)),
        );
    }

    pub(super) fn judge(&mut self, copies: &[Copy], played: &Played) -> Result<Scoreboard> {
        let (seconds, failure) = self.logbook.close();
        self.report.phases = Phase::all(&self.workload, &seconds);
        (self.report.work, self.report.work_by_second) = (Work::total(&seconds), seconds);
        let failure = failure.map(|error| format!("not every second was written: {error}"));
        self.report.incomplete.extend(failure);
        if copies[0].is_retired {
            self.shorten_seconds();
            played.faults.note_recoveries(&mut self.report);
            self.check_texts(&copies[0], played)?;
            return Ok(Scoreboard::new(&self.workload));
        }
        let board = self.measure(copies, played);
        self.count(copies);
        self.shorten_seconds();
        if let Some(path) = &self.options.report {
            // Checking takes minutes, and may be cut short.
            self.report.save(path)?;
        }
        eprintln!("checking the promises");
        if let Err(error) = self.check_promises(copies, played) {
            self.report
                .incomplete
                .add(format!("the promises could not be checked: {error:#}"));
        }
        played.faults.note_recoveries(&mut self.report);
        if let Err(error) = self.check_texts(&copies[0], played) {
            (self.report.incomplete).add(format!("the texts could not be checked: {error:#}"));
        }
        if let Some(cluster) = &mut self.cluster {
            self.report.deaths.extend(cluster.deaths());
        }
        self.weigh_entries();
        Ok(board)
    }

    /// A row for each worker and relay in each second would be most of a large run's report.
    fn shorten_seconds(&mut self) {
        let names = self.report.work.processes.keys();
        let relays = names.filter(|it| it.starts_with("relay")).count();
        let roles = [
            ("worker", self.options.outside.listen.is_some()),
            ("relay", relays > MOST_RELAY_ROWS),
        ];
        for (role, _) in roles.into_iter().filter(|(_, is_many)| *is_many) {
            (self.report.work_by_second.iter_mut()).for_each(|it| it.merge_rows(role));
        }
    }

    fn weigh_entries(&mut self) {
        let report = &mut self.report;
        let stored_mib = |node: &ProcessReport| Some(node.disk_mib? - node.bodies_mib?);
        let stored_mib: f64 = report.processes.iter().filter_map(stored_mib).sum();
        let entries: u64 = report.promises.iter().map(|found| found.entries).sum();
        let copies = entries as f64 * f64::from(self.workload.population.replicas);
        report.disk_bytes_per_entry =
            (stored_mib > 0.0 && entries > 0).then(|| stored_mib * MIB / copies);
    }

    fn measure(&mut self, copies: &[Copy], played: &Played) -> Scoreboard {
        let mut board = Scoreboard::new(&self.workload);
        board.stopped = self.report.stopped_at_s.map_or(NEVER, clock::seconds);
        let outages = played.faults.excuses();
        for copy in copies {
            let outcome = copy.outcome();
            outcome.cover(&mut self.report.readers);
            self.report.incomplete.extend(copy.failures.iter().cloned());
            outcome.score(&mut board);
            let violations = copy.violations.iter().cloned();
            (self.report.violations).extend(violations.chain(outcome.violations()));
            if copy.overdue > 0 {
                let overdue = format!(
                    "submissions had no verdict after settling: {}; if logs were still growing, views had no time to reach their heads",
                    copy.overdue
                );
                self.report.delays.add(overdue);
            }
            if copy.texts_owed > 0 && !copy.is_unsettled() {
                let owed = format!("texts were still owed after settling: {}", copy.texts_owed);
                self.report.delays.add(owed);
            }
            self.report.delays.extend(outcome.delays(&outages));
            self.report.incomplete.extend(copy.schedule.shortfalls());
        }
        let nodes = self
            .report
            .processes
            .iter()
            .filter(|process| process.disk_mib.is_some() && process.peak_mib > 0.0);
        nodes.for_each(|node| board.add_peak_memory(node.peak_mib));
        // The seconds go on while other copies settle.
        let seconds = (0..)
            .step_by(SECOND as usize)
            .zip(&self.report.work_by_second);
        let has_workers = |work: &Work| work.processes.keys().any(|it| it.starts_with("worker"));
        for (start, work) in seconds.filter(|(_, work)| has_workers(work)) {
            board.add_value(
                Metric::DialsPerS,
                None,
                start,
                work.clients.of("dials") as f64,
            );
        }
        (self.report.checks, self.report.metrics) = (board.checks(), board.metrics());
        board
    }

    fn count(&mut self, copies: &[Copy]) {
        let report = &mut self.report;
        let mut lags = <[Tally; 4]>::default();
        report.history_per_s = copies[0].history_per_s.clone();
        let duration_s = self.workload.duration_s;
        let mut last =
            clock::seconds(duration_s.min(report.stopped_at_s.unwrap_or(duration_s))).max(1);
        for copy in copies {
            let blocks = self
                .workload
                .block_names()
                .zip(&copy.world.sent)
                .chain([("history", &copy.history_sent)]);
            for (name, sent) in blocks.filter(|(_, sent)| !sent.mix.is_empty()) {
                report.sent.entry(name.to_owned()).or_default().merge(sent);
            }
            for (_, flight) in copy
                .world
                .samples()
                .filter(|(_, flight)| flight.seq > 0 && flight.answered != NEVER)
            {
                let second = (flight.answered.max(0) / SECOND) as usize;
                report
                    .saved_by_second
                    .resize(report.saved_by_second.len().max(second + 1), 0);
                report.saved_by_second[second] += 1;
                last = last.max(flight.answered);
            }
            report.reader_bytes += copy
                .traces
                .iter()
                .map(|trace| trace.received_bytes)
                .sum::<u64>();
            for wait in copy.traces.iter().flat_map(|trace| &trace.waits) {
                report.late_bodies += 1;
                report.absent_bodies += u64::from(wait.until == NEVER);
                report.outdated_bodies += u64::from(wait.long_until().is_some());
            }
            let machines = copy.efforts.iter().map(|(name, it)| it.report(name));
            report.load_machines.extend(machines);
            for ((all, lag), of) in lags.iter_mut().zip(&copy.lags).zip(Clients::ALL) {
                all.merge(&lag.all);
                report.lagged.extend(lag.remark(of));
            }
        }
        report.saved_per_s =
            report.saved_by_second.iter().sum::<u64>() as f64 * SECOND as f64 / last as f64;
        [
            report.schedule_lag_ms,
            report.reader_lag_ms,
            report.crowd_lag_ms,
            report.turn_lag_ms,
        ] = lags.map(|lag| (lag.samples() > 0).then(|| lag.summary()));
    }

    /// The nodes whose logs can be read. One that has died is started again, since what it
    /// acknowledged must still be there.
    fn readable_nodes(&mut self, limit: Duration) -> Result<Vec<String>> {
        let Some(cluster) = &mut self.cluster else {
            return Ok(self.nodes.clone());
        };
        self.report.deaths.extend(cluster.deaths());
        for node in cluster
            .nodes
            .iter_mut()
            .filter(|it| !it.process.is_running())
        {
            node.process.start()?;
        }
        let Err(error) = cluster.wait_until_ready(limit) else {
            return Ok(self.nodes.clone());
        };
        (self.report.incomplete).add(format!("not every node's log was read: {error:#}"));
        let nodes = cluster.nodes.iter().zip(&self.nodes);
        let ready = nodes.filter(|(node, _)| node.is_ready());
        Ok(ready.map(|(_, url)| url.clone()).collect())
    }

    fn check_promises(&mut self, copies: &[Copy], played: &Played) -> Result<()> {
        let unsettled = copies.iter().any(Copy::is_unsettled);
        let readable = self.readable_nodes(match unsettled {
            true => SHORT_RECOVERY_LIMIT,
            false => RECOVERY_LIMIT,
        })?;
        let age = clock::seconds(self.report.loading_s) + self.clock.now() - played.zero;
        let drift = if self.options.outside.listen.is_some() {
            age / DRIFT_PARTS
        } else {
            0
        };
        let conditions = Conditions {
            clock_error_us: self.clock_error + drift,
            outages: played.faults.outages.clone(),
            unsettled,
            stopped: copies.iter().any(|it| it.stopped.is_some()),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let alone =
            |node| Ok(Servers::new(std::slice::from_ref(node), self.roots.as_deref())?.direct());
        let nodes: Vec<_> = readable.iter().map(alone).collect::<Result<_>>()?;
        for (copy, history) in copies.iter().zip(&self.histories) {
            let groups = copy.world.group_ids().unwrap_or_default();
            let founder = |(group, id)| {
                (
                    id,
                    keys::device(copy.workload.seed, copy.world.members(group)[0]),
                )
            };
            let founders: HashMap<_, _> = (0..).zip(groups).map(founder).collect();
            let member = move |group| founders.get(&group).cloned();
            let mut logs = NodeLogs::new(runtime.handle().clone(), nodes.clone(), Box::new(member));
            if let Some(locator) = self.locator.clone() {
                let unready = self.unready.clone();
                logs.replicas = Some(Box::new(move |group| {
                    let mut replicas = locator.replicas(group)?;
                    replicas.retain(|node| !unready.contains(node));
                    ensure!(!replicas.is_empty(), "no replica of {group} is ready");
                    Ok(replicas)
                }));
            }
            self.report.promises.push(check::check(
                &mut history.lock().expect("no holder panics"),
                &logs,
                &conditions,
            )?);
            let ready = (0..).find(|node| !self.unready.contains(node));
            let ask = |call: GetBodies| Ok(logs.call(ready.unwrap_or(0), call)?.bodies);
            let overdue = copy.outcome().overdue_bodies(&played.faults.excuses());
            let kept_back =
                check::cached_among(ask, &copy.world.group_ids().unwrap_or_default(), overdue)?;
            self.report.delays.extend(kept_back);
        }
        Ok(())
    }
}
