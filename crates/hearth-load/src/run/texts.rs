//! Looks for every saved text on the nodes' disks, once the personal servers have gone.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use foldhash::HashSet;

use super::copy::Copy;
use super::stage::Stage;
use super::{Played, Run};
use crate::check::{GroupTexts, Owner, TextCensus};
use crate::clock::{self, Micros, SECOND};
use crate::keys;
use crate::population::Member;

/// Replicas may mend each other for what is left of `settle_s`, and for at least this long.
const LEAST_MENDING: Micros = 10 * SECOND;

const POLL: Duration = Duration::from_millis(250);

/// One copy's census, and its complaints.
type Counted = (TextCensus, Vec<String>);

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
    /// Does nothing if the nodes' disks are out of reach. Where they are not, each coordinator has one copy,
    /// and the first takes the census for all.
    pub(super) fn check_texts(&mut self, copy: &Copy, played: &Played) -> Result<()> {
        if self.cluster.is_none() && self.plan.is_none() {
            return Ok(());
        }
        let is_wanted = !self.report.promises.is_empty() && !copy.is_unsettled();
        let own = is_wanted.then(|| self.texts_of(copy)).transpose();
        let (own, failure) = own.map_or_else(|it| (None, Some(it)), |it| (it, None));
        let copies = self.meeting.hand_in(own);
        let counted = self.count_texts(&copies, played);
        let counted = self.meeting.pool(counted.map_err(|it| format!("{it:#}")));
        if !is_wanted {
            return Ok(());
        }
        failure.map_or(Ok(()), Err)?;
        let counted = counted.into_iter().next().flatten();
        let counted = counted.context("the first copy has gone")?;
        let place = self.options.outside.copy.map_or(0, |it| it.get() - 1);
        let own = counted.map_err(|why| anyhow!(why))?.into_iter().nth(place);
        let (census, complaints) = own.flatten().context("they did not reach the first copy")?;
        self.report.violations.extend(complaints);
        self.report.texts = Some(census);
        Ok(())
    }

    fn stage(&self) -> Option<&dyn Stage> {
        let near = self.cluster.as_ref().map(|it| it as &dyn Stage);
        near.or(self.stewards.as_ref().map(|it| it as _))
    }

    fn texts_of(&mut self, copy: &Copy) -> Result<Vec<GroupTexts>> {
        eprintln!("looking for the texts on the nodes' disks");
        let owners = copy.caching_owners();
        // The runs that made a kept history have accounted for its texts.
        let began = self.folder.kept.as_ref().map_or(0, |kept| kept.ended);
        let mut groups = Vec::new();
        for (group, mut texts) in std::mem::take(&mut self.report.promises[0].texts) {
            texts.retain(|text| text.sent_us >= began && owners.contains(&text.owner));
            let mut replicas = Vec::from_iter(0..self.nodes.len());
            if replicas.len() > self.workload.population.replicas as usize {
                let numbers = match (&self.locator, &self.cluster) {
                    (Some(locator), _) => locator.placement(group)?.replicas,
                    (None, Some(cluster)) => cluster.placement(group)?.replicas,
                    (None, None) => bail!("no node's admin port is known"),
                };
                replicas.retain(|place| numbers.contains(&(place + 1)));
            }
            groups.push((group, replicas, texts));
        }
        Ok(groups)
    }

    /// The census of each copy that has handed in its texts.
    fn count_texts(
        &self,
        copies: &[Option<Vec<GroupTexts>>],
        played: &Played,
    ) -> Result<Vec<Option<Counted>>> {
        let Some(stage) = self.stage().filter(|_| copies.iter().any(Option::is_some)) else {
            return Ok(Vec::new());
        };
        let allowed = clock::seconds(self.workload.duration_s + self.workload.settle_s);
        let deadline = (played.zero + allowed).max(self.clock.now() + LEAST_MENDING);
        loop {
            let (is_last, mut nodes) = (self.clock.now() >= deadline, stage.holdings()?);
            let count = |groups: &Option<Vec<_>>| {
                let census = TextCensus::take(&mut nodes, groups.as_ref()?);
                let complaints = census.unexcused.iter().map(|(group, seq, copies)| {
                    format!(
                        "a saved text is not on a majority: {copies} replicas have entry {seq} of {group}"
                    )
                });
                let complaints = Vec::from_iter(complaints);
                Some((census, complaints))
            };
            let counted = Vec::from_iter(copies.iter().map(count));
            if is_last || counted.iter().flatten().all(|(_, it)| it.is_empty()) {
                return Ok(counted);
            }
            ensure!(!self.abandoned.load(Relaxed), "the run was stopped");
            thread::sleep(POLL);
        }
    }
}
