//! Injects a workload's faults at their times, and undoes them.

#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hearth_core::GroupId;

use super::stage::Stage;
use crate::check::Outage;
use crate::clock::{self, Clock, MILLISECOND, Micros, NEVER};
use crate::report::{Injected, Report};
use crate::workload::{Fault, FaultKind, Part, Who, Workload, zone_of};

/// A signal or a cut takes hold within this time, after which the checker may rely on it.
const TAKING_HOLD: Micros = 50 * MILLISECOND;

/// The faults of one run.
pub(super) struct Faults {
    clock: Clock,
    zero: Micros,
    majority: usize,
    zones: u32,
    /// What is left to do, the latest first. Each step is a fault, and whether to undo it.
    steps: Vec<(Micros, bool, usize)>,
    faults: Vec<Planned>,
    /// When groups had no majority. An outage that goes on ends `NEVER`.
    pub(super) outages: Vec<Outage>,
    /// When a `throttle` was in force.
    pub(super) throttles: Vec<(Micros, Micros)>,
    /// A fault's place in the report, and how long after its end one of its nodes was ready.
    recoveries: Vec<(usize, Arc<OnceLock<Duration>>)>,
}

struct Planned {
    fault: Fault,
    group: GroupId,
    /// The places that were struck, and its place in the report.
    struck: Option<(Vec<usize>, usize)>,
}

/// When the last fault is undone, from time 0.
pub(super) fn quiet_time(workload: &Workload) -> Micros {
    workload
        .fault
        .iter()
        .map(|fault| clock::seconds(fault.at_s + fault.for_s))
        .max()
        .unwrap_or(0)
}

impl Faults {
    pub(super) fn new(workload: &Workload, groups: &[GroupId], clock: Clock, zero: Micros) -> Self {
        let mut steps = Vec::new();
        for (place, fault) in workload.fault.iter().enumerate() {
            let at = zero + clock::seconds(fault.at_s);
            steps.extend([
                (at, false, place),
                (at + clock::seconds(fault.for_s), true, place),
            ]);
        }
        // The sort is stable, so a fault that lasts no time is still injected before it is undone.
        steps.sort_by_key(|&(at, ..)| at);
        steps.reverse();
        let plan = |fault: &Fault| Planned {
            fault: fault.clone(),
            group: groups[fault.group as usize - 1],
            struck: None,
        };
        let majority = workload.population.replicas as usize / 2 + 1;
        Self {
            clock,
            zero,
            majority,
            zones: workload.population.zones,
            steps,
            faults: workload.fault.iter().map(plan).collect(),
            outages: Vec::new(),
            throttles: Vec::new(),
            recoveries: Vec::new(),
        }
    }

    /// Takes the steps that are due, and returns when the next one is.
    pub(super) fn advance(&mut self, cluster: &mut dyn Stage, report: &mut Report) -> Micros {
        while let Some((_, undo, place)) = self.steps.pop_if(|(at, ..)| *at <= self.clock.now()) {
            self.step(cluster, report, undo, place);
        }
        self.note_outage(cluster);
        let next = self.steps.last().map_or(NEVER, |&(at, ..)| at);
        match cluster.pace() {
            Ok(Some(wait)) => next.min(self.clock.now() + wait.as_micros() as Micros),
            Ok(None) => next,
            Err(error) => {
                report
                    .incomplete
                    .add(format!("a fault was not kept up: {error:#}"));
                next
            }
        }
    }

    /// The spans in which a body may be unavailable, in order and from time 0.
    pub(super) fn excuses(&self) -> Vec<(Micros, Micros)> {
        let outages = self.outages.iter().map(|it| (it.from_us, it.to_us));
        let spans = outages.chain(self.throttles.iter().copied());
        let mut spans: Vec<_> = spans
            .map(|(from, to)| (from - self.zero, to - self.zero))
            .collect();
        spans.sort_unstable();
        spans
    }

    /// Undoes what is still in force when the run is over, so that the logs can be read.
    pub(super) fn finish(&mut self, cluster: &mut dyn Stage, report: &mut Report) {
        while let Some((_, undo, place)) = self.steps.pop() {
            match undo {
                true => self.step(cluster, report, undo, place),
                false => report
                    .incomplete
                    .add("a fault was not injected: it comes after the run's end".into()),
            }
        }
    }

    /// Reports how long each fault's nodes took to be ready, if all are by now.
    pub(super) fn note_recoveries(&self, report: &mut Report) {
        for nodes in self.recoveries.chunk_by(|a, b| a.0 == b.0) {
            let mut times = nodes.iter().map(|(_, took)| took.get());
            let longest = times.try_fold(Duration::ZERO, |longest, took| Some(longest.max(*took?)));
            report.faults[nodes[0].0].ready_after_s = longest.map(|took| took.as_secs_f64());
        }
    }

    fn step(&mut self, cluster: &mut dyn Stage, report: &mut Report, undo: bool, place: usize) {
        let Fault { kind, at_s, .. } = self.faults[place].fault;
        if !undo {
            if let Err(error) = self.inject(cluster, report, place) {
                report.incomplete.add(format!(
                    "a fault was not injected: the {kind} at {at_s} s: {error:#}"
                ));
            }
        } else if let Some((places, row)) = self.faults[place].struck.take() {
            let now = self.clock.now();
            self.outages
                .iter_mut()
                .for_each(|outage| outage.to_us = outage.to_us.min(now));
            if kind == FaultKind::Throttle {
                let began = self.zero + clock::seconds(report.faults[row].at_s);
                self.throttles.push((began, now));
            }
            report.faults[row].until_s = (now - self.zero) as f64 / 1e6;
            let began = Instant::now();
            let failures = cluster
                .end(&places, place, &self.faults[place].fault)
                .into_iter();
            let nodes = places.into_iter().filter(|&it| it < cluster.nodes());
            self.recoveries
                .extend(nodes.map(|node| (row, cluster.time_to_ready(node, began))));
            report
                .violations
                .extend(failures.map(|error| format!("a fault did not end cleanly: {error:#}")));
        }
    }

    fn inject(&mut self, cluster: &mut dyn Stage, report: &mut Report, place: usize) -> Result<()> {
        let Planned {
            fault,
            group,
            struck,
        } = &mut self.faults[place];
        let chosen = choose(cluster, fault.who, *group, self.zones)?;
        let at_s = (self.clock.now() - self.zero) as f64 / 1e6;
        cluster.begin(&chosen, place, fault)?;
        let (nodes, relays): (Vec<_>, Vec<_>) =
            chosen.iter().partition(|&&it| it < cluster.nodes());
        eprintln!("second {at_s:.1}: a {} begins", fault.kind);
        report.faults.push(Injected {
            kind: fault.kind,
            nodes: nodes.into_iter().map(|node: usize| node + 1).collect(),
            relays: relays
                .into_iter()
                .map(|it| it - cluster.nodes() + 1)
                .collect(),
            at_s,
            until_s: at_s,
            ready_after_s: None,
        });
        *struck = Some((chosen, report.faults.len() - 1));
        Ok(())
    }

    /// Finds the outages that are certain: of every group, or of one whose majority was struck.
    fn note_outage(&mut self, cluster: &dyn Stage) {
        // A lone replica is its own majority, even when it is isolated.
        if self.majority == 1 {
            return;
        }
        let is_out = |node: &usize| cluster.is_out(*node);
        let standing = (0..cluster.nodes()).filter(|node| !is_out(node)).count();
        let has_no_majority = |planned: &&Planned| {
            let struck = planned.struck.as_ref();
            planned.fault.who == Who::Part(Part::Majority)
                && struck.is_some_and(|(nodes, _)| nodes.iter().all(is_out))
        };
        let struck = self
            .faults
            .iter()
            .filter(has_no_majority)
            .map(|planned| planned.group);
        let groups: Option<Vec<_>> = (standing >= self.majority).then(|| struck.collect());
        let noted = self
            .outages
            .last()
            .is_some_and(|last| last.to_us == NEVER && last.groups == groups);
        if !noted && groups != Some(Vec::new()) {
            let from_us = self.clock.now() + TAKING_HOLD;
            self.outages.push(Outage {
                groups,
                from_us,
                to_us: NEVER,
            });
        }
    }
}

/// The places that `who` names now.
fn choose(cluster: &mut dyn Stage, who: Who, group: GroupId, zones: u32) -> Result<Vec<usize>> {
    let (nodes, relays) = (cluster.nodes(), cluster.relays());
    let part = match who {
        Who::Part(Part::Relay) => {
            let relays = (cluster.nodes()..).zip(cluster.relay_sockets()?);
            let busiest = relays.max_by_key(|&(_, sockets)| sockets);
            return Ok(vec![busiest.context("there is no relay")?.0]);
        }
        Who::Part(part) if !matches!(part, Part::All | Part::Relays) => part,
        _ => {
            let places = who.fixed_places(nodes, relays, zones);
            let places = places.filter(|all| all.iter().all(|&it| it < nodes + relays));
            return places.context("there is no such server");
        }
    };
    let placement = cluster.placement(group)?;
    let leader = placement.leader.context("the group has no leader")? - 1;
    let mut followers: Vec<usize> = placement
        .replicas
        .iter()
        .map(|number| number - 1)
        .filter(|&node| node != leader)
        .collect();
    // Striking a node that is down already would be no new fault.
    followers.sort_by_key(|&node| (!cluster.is_reachable(node), node));
    Ok(match part {
        Part::Follower => vec![*followers.first().context("the group has no follower")?],
        Part::Majority => [leader]
            .into_iter()
            .chain(followers)
            .take(placement.replicas.len() / 2 + 1)
            .collect(),
        Part::Zone => (0..cluster.nodes())
            .filter(|&node| zone_of(node, zones) == zone_of(leader, zones))
            .collect(),
        Part::Leader | Part::All | Part::Relay | Part::Relays => vec![leader],
    })
}
