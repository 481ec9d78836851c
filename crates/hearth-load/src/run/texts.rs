//! Looks for every saved text on the nodes' disks, once the personal servers have gone.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::HashSet;

use super::copy::Copy;
use super::stage::Stage;
use super::{Played, Run};
use crate::check::{Owner, TextCensus};
use crate::clock::{self, Micros, SECOND};
use crate::keys;
use crate::population::Member;

/// Replicas may mend each other for what is left of `settle_s`, and for at least this long.
const LEAST_MENDING: Micros = 10 * SECOND;

const POLL: Duration = Duration::from_millis(250);

impl Copy<'_> {
    /// The members who allow caching.
    fn caching_owners(&self) -> HashSet<Owner> {
        let people = &self.world.people;
        let members = 0..people.member_count() as Member;
        let members = members.filter(|&member| !people.forbids_caching(member));
        let owner = |member| Owner::from(&keys::did(self.workload.seed, member));
        members.map(owner).collect()
    }
}

impl Run<'_> {
    /// Does nothing if the nodes' disks are out of reach. Where they are not, there is one copy.
    pub(super) fn check_texts(&mut self, copy: &Copy, played: &Played) -> Result<()> {
        let near = self.cluster.as_ref().map(|it| it as &dyn Stage);
        let Some(stage) = near.or(self.stewards.as_ref().map(|it| it as _)) else {
            return Ok(());
        };
        let owners = copy.caching_owners();
        // The runs that made a kept history have accounted for its texts.
        let began = self.folder.kept.as_ref().map_or(0, |kept| kept.ended);
        let mut groups = Vec::new();
        for (group, mut texts) in std::mem::take(&mut self.report.promises[0].texts) {
            texts.retain(|text| text.sent_us >= began && owners.contains(&text.owner));
            let mut replicas = Vec::from_iter(0..stage.nodes());
            if replicas.len() > self.workload.population.replicas as usize {
                let numbers = stage.placement(group)?.replicas;
                replicas.retain(|place| numbers.contains(&(place + 1)));
            }
            groups.push((group, replicas, texts));
        }
        let allowed = clock::seconds(self.workload.duration_s + self.workload.settle_s);
        let deadline = (played.zero + allowed).max(self.clock.now() + LEAST_MENDING);
        let census = loop {
            let is_last = self.clock.now() >= deadline;
            let census = TextCensus::take(&stage.holdings()?, &groups);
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
