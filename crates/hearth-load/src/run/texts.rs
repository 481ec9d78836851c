//! Looks for every saved text on the nodes' disks, once the personal servers have gone.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::HashMap;

use super::copy::Copy;
use super::stage::Stage;
use super::{Played, Run};
use crate::check::{Owner, Text, TextCensus};
use crate::clock::{self, Micros, NEVER, SECOND};
use crate::control::Presence;
use crate::keys;
use crate::measure::BODY_LIMIT;
use crate::population::Member;
use crate::report::Injected;
use crate::workload::FaultKind;

/// Replicas may mend each other for what is left of `settle_s`, and for at least this long.
const LEAST_MENDING: Micros = 10 * SECOND;

const POLL: Duration = Duration::from_millis(250);

/// A fault has struck within this time of being noted.
const STRIKING: Micros = SECOND;

/// A moment at which texts may have been lost. Times count from time 0.
#[derive(Debug, PartialEq, Eq)]
struct Crash {
    at: Micros,
    /// An owner who was online until then has had time to send its texts again.
    paid_by: Micros,
}

/// `outages` are the spans, in order, in which the host could not be reached.
fn crashes(faults: &[Injected], outages: &[(Micros, Micros)]) -> Vec<Crash> {
    use FaultKind::{Kill, Power, Wipe};
    let is_crash = |it: &&Injected| matches!(it.kind, Kill | Power | Wipe) && !it.nodes.is_empty();
    let crash = |fault: &Injected| {
        let at = clock::seconds(fault.at_s) + STRIKING;
        let starting = clock::seconds(fault.ready_after_s.unwrap_or(0.0));
        let mut paid_by = at + BODY_LIMIT;
        for &(from, to) in outages {
            if from < paid_by {
                paid_by = paid_by.max(to.saturating_add(starting + BODY_LIMIT));
            }
        }
        Crash { at, paid_by }
    };
    faults.iter().filter(is_crash).map(crash).collect()
}

impl Copy<'_> {
    /// For each member who allows caching: since when their server has been offline, or `NEVER`.
    fn absences(&self) -> HashMap<Owner, Micros> {
        let (people, attendance) = (&self.world.people, &self.world.attendance);
        let absence = |member| {
            let last = attendance.spans(people.home_of(member), Presence::Offline);
            let last = last.last().filter(|&(_, end)| end == NEVER);
            let owner = Owner::from(&keys::did(self.workload.seed, member));
            (owner, last.map_or(NEVER, |(since, _)| since))
        };
        let members = 0..people.member_count() as Member;
        let members = members.filter(|&member| !people.forbids_caching(member));
        members.map(absence).collect()
    }
}

impl Run<'_> {
    /// Does nothing if the nodes' disks are out of reach. Where they are not, there is one copy.
    pub(super) fn check_texts(&mut self, copy: &Copy, played: &Played) -> Result<()> {
        let near = self.cluster.as_ref().map(|it| it as &dyn Stage);
        let Some(stage) = near.or(self.stewards.as_ref().map(|it| it as _)) else {
            return Ok(());
        };
        let absences = copy.absences();
        // The runs that made a kept history have accounted for its texts.
        let began = self.folder.kept.as_ref().map_or(0, |kept| kept.ended);
        let mut groups = Vec::new();
        for (group, mut texts) in std::mem::take(&mut self.report.promises[0].texts) {
            texts.retain(|text| text.sent_us >= began && absences.contains_key(&text.owner));
            let mut replicas = Vec::from_iter(0..stage.nodes());
            if replicas.len() > self.workload.population.replicas as usize {
                let numbers = stage.placement(group)?.replicas;
                replicas.retain(|place| numbers.contains(&(place + 1)));
            }
            groups.push((group, replicas, texts));
        }
        let crashes = crashes(&self.report.faults, &played.faults.excuses());
        let is_owner_away = |text: &Text| {
            let (sent, left) = (text.sent_us - played.zero, absences[&text.owner]);
            (crashes.iter()).any(|crash| sent <= crash.at && left < crash.paid_by)
        };
        let allowed = clock::seconds(self.workload.duration_s + self.workload.settle_s);
        let deadline = (played.zero + allowed).max(self.clock.now() + LEAST_MENDING);
        let census = loop {
            let is_last = self.clock.now() >= deadline;
            let census = TextCensus::take(&stage.holdings()?, &groups, is_owner_away);
            if census.unexcused.is_empty() || is_last {
                break census;
            }
            ensure!(!self.abandoned.load(Relaxed), "the run was stopped");
            thread::sleep(POLL);
        };
        let complaints = census.unexcused.iter().map(|(group, seq, copies)| {
            format!(
                "a saved text is not on a majority: {copies} replicas have entry {seq} of {group}"
            )
        });
        self.report.violations.extend(complaints);
        self.report.texts = Some(census);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_nodes_crash_excuses_and_an_outage_gives_owners_longer() {
        let fault = |kind, nodes: &[usize], at_s| Injected {
            kind,
            nodes: nodes.to_vec(),
            relays: Vec::new(),
            at_s,
            until_s: at_s + 20.0,
            ready_after_s: Some(2.0),
        };
        let faults = [
            fault(FaultKind::Stop, &[1], 1.0),
            fault(FaultKind::Kill, &[], 2.0),
            fault(FaultKind::Kill, &[1], 10.0),
            fault(FaultKind::Power, &[1, 2], 50.0),
        ];
        let crashes = crashes(&faults, &[(50 * SECOND, 70 * SECOND)]);
        let seconds = crashes
            .iter()
            .map(|it| (it.at / SECOND, it.paid_by / SECOND));
        assert_eq!(Vec::from_iter(seconds), [(11, 16), (51, 77)]);
    }
}
