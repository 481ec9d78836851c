//! Turns what clients did and saw into samples of the schema's metrics.
//!
//! Wherever the schema leaves room, the reading that is worse for the product is taken: see
//! `docs/load-testing.md`.

mod coverage;
mod homes;
mod lag;
mod scoreboard;
mod tally;
#[cfg(test)]
mod tests;
mod visible;

use foldhash::HashMap;
use hearth_core::wire::call::BodyRef;
use hearth_core::{Did, Seq};

pub use self::coverage::Coverage;
pub(crate) use self::lag::Lag;
pub use self::scoreboard::{CheckResult, MetricResult};
pub(crate) use self::scoreboard::{Samples, Scoreboard};
pub(crate) use self::tally::Tally;
pub use self::tally::{Figure, Summary};
use crate::clock::{Micros, NEVER, SECOND};
use crate::control::{BodyWait, Ending, ReaderPlan, ShownIn, Trace};
use crate::keys;
use crate::plan::{Schedule, World};
use crate::population::{Group, Home};
use crate::workload::{BlockId, Metric, Mode};

/// No body may stay unavailable for this long while a holder is reachable.
pub(crate) const BODY_LIMIT: Micros = 5 * SECOND;

impl BodyWait {
    /// The entry that outdated its version, if it took the reader over the limit to get there.
    pub(crate) fn long_until(&self) -> Option<Seq> {
        match self.ending {
            Ending::Outdated(seq) if self.until - self.since >= BODY_LIMIT => Some(seq),
            _ => None,
        }
    }
}

fn shut_out(who: &str) -> String {
    format!("a member was not let read: {who}")
}

impl ReaderPlan {
    pub(crate) fn name(&self) -> String {
        format!("reader {} of group {}", self.id + 1, self.group + 1)
    }
}

/// All that happened in one copy of a workload. Times count from time 0.
pub(crate) struct Outcome<'a> {
    world: &'a World,
    schedule: &'a Schedule,
    readers: Vec<(&'a ReaderPlan, &'a Trace)>,
    /// How many readers there were, counting those whose worker was lost.
    planned: usize,
    /// Whether the run was stopped, so that nothing had to settle.
    pub(crate) is_stopped: bool,
    /// The personal server of each owner of a body that was waited for.
    homes: HashMap<Did, Home>,
}

impl<'a> Outcome<'a> {
    pub(crate) fn new(
        seed: u64,
        world: &'a World,
        schedule: &'a Schedule,
        plans: &'a [ReaderPlan],
        traces: &'a [Trace],
    ) -> Self {
        let readers: Vec<_> = traces
            .iter()
            .map(|trace| (&plans[trace.reader as usize], trace))
            .collect();
        let mut groups: Vec<_> = readers
            .iter()
            .filter(|(_, trace)| !trace.waits.is_empty())
            .map(|(plan, _)| plan.group)
            .collect();
        groups.sort_unstable();
        groups.dedup();
        let members = groups.into_iter().flat_map(|group| world.members(group));
        let homes = members
            .map(|&member| (keys::did(seed, member), world.people.home_of(member)))
            .collect();
        Self {
            world,
            schedule,
            readers,
            planned: plans.len(),
            is_stopped: false,
            homes,
        }
    }

    pub(crate) fn score(&self, board: &mut Scoreboard) {
        let mut last_verdicts: HashMap<(BlockId, Home), Micros> = HashMap::default();
        for (timing, flight) in self.world.samples() {
            board.add_span(
                Metric::VerdictMs,
                timing.block,
                timing.scheduled,
                flight.answered,
            );
            let last = last_verdicts
                .entry((timing.block, self.world.people.home_of(flight.member)))
                .or_default();
            *last = flight.answered.max(*last);
        }
        for (block, absentee) in self.schedule.absentees() {
            if let Some(&last) = last_verdicts.get(&(block, absentee.home)) {
                board.add_span(Metric::DrainMs, block, absentee.returns, last);
            }
            if let Some(caught_up) = absentee.caught_up {
                board.add_span(Metric::JoinMs, block, absentee.returns, caught_up);
            }
        }
        for (plan, trace) in self.judged_readers() {
            if plan.start < trace.ended {
                let bytes = trace.received_bytes.max(1) as f64 / trace.entries as f64;
                board.add_value(Metric::EntryBytes, Some(plan.block), plan.start, bytes);
            }
            if let Some(joined) = trace.joined {
                board.add_span(Metric::JoinMs, plan.block, plan.start, joined);
            }
            let mut pages = trace.pages.clone();
            if plan.mode == Mode::Browse && trace.joined == Some(NEVER) {
                pages.push((plan.start, NEVER));
            }
            for wait in &trace.waits {
                if let ShownIn::Page(place) = wait.shown_in {
                    let (asked, complete) = &mut pages[place];
                    *complete = self.owed_until(wait, *asked).max(*complete);
                }
            }
            pages.into_iter().for_each(|(asked, complete)| {
                board.add_span(Metric::PageMs, plan.block, asked, complete)
            });
        }
        visible::score(self, board);
        self.schedule.homes.score(self.world, board);
    }

    /// Until when a missing body counts against a sample that began at `start`: until it came, or
    /// its owner's server went offline.
    fn owed_until(&self, wait: &BodyWait, start: Micros) -> Micros {
        let online_until = self.homes.get(&wait.owner).map_or(NEVER, |&home| {
            self.world.attendance.online_until(home, start)
        });
        wait.until.min(online_until)
    }

    fn judged_readers(&self) -> impl Iterator<Item = (&ReaderPlan, &Trace)> {
        let readers = self.readers.iter().copied();
        readers.filter(|(plan, trace)| !self.is_rightly_shut_out(plan, trace))
    }

    /// A private group ends the feed of a member who is banned.
    fn is_rightly_shut_out(&self, plan: &ReaderPlan, trace: &Trace) -> bool {
        trace.shut_out && self.world.is_banned(plan.group, plan.member)
    }

    /// The wrong answers that readers and connected personal servers got, and the retractions that came late.
    pub(crate) fn violations(&self) -> impl Iterator<Item = String> {
        let readers = self.judged_readers().filter(|(_, trace)| trace.shut_out);
        let servers = self.schedule.homes.wrongly_shut_out(self.world);
        readers
            .map(|(plan, _)| shut_out(&plan.name()))
            .chain(servers)
            .chain(visible::late_retractions(self))
    }

    /// The rules of timing that they saw missed. In `outages` nothing is reachable.
    pub(crate) fn delays(&self, outages: &[(Micros, Micros)]) -> Vec<String> {
        let (mut found, heads) = (Vec::new(), self.world.heads());
        if !self.is_stopped {
            found.extend(self.schedule.homes.unsettled_views(self.world));
        }
        let outdatings = self.outdatings();
        for (_, absentee) in self.schedule.absentees() {
            if absentee.caught_up == Some(NEVER) && !self.is_stopped {
                let rank = absentee.home + 1;
                found.push(format!(
                    "a returning server never had its views: server {rank}"
                ));
            }
        }
        for (plan, trace) in self.judged_readers() {
            let (reader, head) = (plan.name(), heads[plan.group as usize]);
            if let Some(seq) = trace
                .final_seq
                .filter(|&seq| seq < head && !self.is_stopped && !trace.shut_out)
            {
                found.push(format!(
                    "a view did not settle: {reader} ended at entry {seq} of {head}"
                ));
            }
            if let Some(at) = trace.jumped.filter(|_| plan.has_plain_link()) {
                let at_s = at as f64 / 1e6;
                found.push(format!(
                    "a reader that was never away or limited had to jump: {reader} at {at_s:.1} s"
                ));
            }
            // A slow or absent reader's own link may be what keeps a body from it.
            let waits = trace.waits.iter().filter(|_| plan.has_plain_link());
            let withheld = waits.filter(|wait| {
                let outdated = wait
                    .long_until()
                    .and_then(|seq| outdatings.get(&(plan.group, seq)));
                self.was_withheld(wait, trace.ended.min(*outdated.unwrap_or(&NEVER)), outages)
            });
            if let Some(wait) = withheld.min_by_key(|wait| wait.ending) {
                let [from_s, to_s] =
                    [wait.since, wait.until.min(trace.ended)].map(|at| at as f64 / 1e6);
                let ending = match wait.ending {
                    Ending::Never => "and never came",
                    Ending::Came => "and then came",
                    Ending::Jumped => "until its reader jumped ahead",
                    Ending::Outdated(_) => "until its reader saw it withdrawn or replaced",
                };
                found.push(format!(
                    "a body stayed unavailable for 5 s while its holder was reachable, {ending}: \
                     one of {}, for {reader}, from {from_s:.1} to {to_s:.1} s",
                    wait.owner
                ));
            }
        }
        found
    }

    /// Bodies that a reader still lacked at the end, after five unbroken seconds of asking. If a cache
    /// has one, it should have come. One whose owner came back lately may have been cached only since.
    pub(crate) fn overdue_bodies(&self, outages: &[(Micros, Micros)]) -> Vec<(Group, BodyRef)> {
        let mut overdue = Vec::new();
        for (plan, trace) in self.judged_readers() {
            let asking = trace.ended - BODY_LIMIT;
            let came_back = |home: &Home| {
                let mut spans = self.world.attendance.connected(*home);
                spans.any(|(connected, _)| connected > asking)
            };
            if !plan.has_plain_link()
                || trace.final_seq.is_none()
                || outages.iter().any(|&(_, end)| end > asking)
            {
                continue;
            }
            let lacking = trace.lacking.iter().filter(|(body, since)| {
                *since <= asking && !self.homes.get(&body.uri.owner).is_some_and(came_back)
            });
            overdue.extend(lacking.map(|(body, _)| (plan.group, *body)));
        }
        overdue
    }

    /// When each entry that ended a long wait was acknowledged. From then on no server may give out
    /// that version, so it has no holder, however far behind its reader is.
    fn outdatings(&self) -> HashMap<(Group, Seq), Micros> {
        let mut times = HashMap::default();
        for (plan, trace) in &self.readers {
            let entries = trace.waits.iter().filter_map(BodyWait::long_until);
            times.extend(entries.map(|seq| ((plan.group, seq), NEVER)));
        }
        for (_, flight) in self.world.samples() {
            if let Some(time) = times.get_mut(&(flight.group, flight.seq)) {
                *time = flight.answered.min(*time);
            }
        }
        times
    }

    fn was_withheld(
        &self,
        wait: &BodyWait,
        owed_until: Micros,
        outages: &[(Micros, Micros)],
    ) -> bool {
        let Some(&home) = self.homes.get(&wait.owner) else {
            return false;
        };
        self.world
            .attendance
            .connected(home)
            .any(|(connected, left)| {
                let (mut from, to) = (
                    wait.since.max(connected),
                    wait.until.min(owed_until).min(left),
                );
                for &(start, end) in outages {
                    if start.min(to) - from >= BODY_LIMIT {
                        return true;
                    }
                    from = from.max(end);
                }
                to.saturating_sub(from) >= BODY_LIMIT
            })
    }
}
