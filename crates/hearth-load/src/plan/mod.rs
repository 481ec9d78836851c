//! Decides who does what, and when.
//!
//! One planner sees every verdict, so it can choose each target among all acknowledged posts. It
//! has no socket and no clock: answers and the time go in, and timed orders for the workers come
//! out. Nothing in the schedule waits for an answer, so the load is open-loop.

mod arrivals;
mod choose;
mod group;
mod ledger;
mod loading;
mod pool;
mod posts;
mod presence;
mod props;
mod readers;
#[cfg(test)]
pub(crate) mod rehearsal;
mod residences;
mod storm;
mod traffic;
mod world;

use foldhash::{HashMap, HashSet};

pub use self::ledger::Sent;
pub(crate) use self::loading::Chronicler;
pub(crate) use self::readers::{SAMPLED_READERS, draw_readers};
pub(crate) use self::storm::Absentee;
use self::storm::Outage;
use self::traffic::{LEAD, Phase};
pub(crate) use self::world::World;
use crate::clock::{self, Micros, NEVER, SECOND};
use crate::control::{HomeRecords, Op, Order};
use crate::population::Home;
use crate::workload::{BlockId, Workload};

/// A server that can expect an edit this often stays connected.
const BUSY_GAP_S: f64 = 30.0;

/// The timed part of a run. Times count from time 0.
#[derive(Default)]
pub(crate) struct Schedule {
    pub(crate) homes: HomeRecords,
    phases: Vec<Phase>,
    outages: Vec<Outage>,
    /// When spells stop changing.
    end: Micros,
    /// When to work out again which servers can expect edits.
    next_census: Micros,
    busy: HashSet<Home>,
}

impl Schedule {
    /// Plans a run in a loaded world. Also returns the last operations to load, for the storms.
    pub(crate) fn new(workload: &Workload, world: &mut World) -> (Self, Vec<Op>) {
        let phases: Vec<_> = (0..)
            .zip(&workload.traffic)
            .map(|(block, keys)| Phase::new(workload, block, keys, world))
            .collect();
        let storms = (phases.len() as BlockId..).zip(&workload.storm);
        let (outages, props): (Vec<_>, Vec<_>) = storms
            .map(|(block, keys)| Outage::new(workload, block, keys, world))
            .unzip();
        let timed = phases
            .iter()
            .map(|phase| phase.expected_count)
            .chain(outages.iter().map(Outage::queued_count));
        world.ledger.reserve(timed.sum::<usize>() * 11 / 10);
        let end = clock::seconds(workload.duration_s);
        (
            Self {
                homes: HomeRecords::default(),
                phases,
                outages,
                end,
                next_census: 0,
                busy: HashSet::default(),
            },
            props.concat(),
        )
    }

    /// Puts every personal server in its state of time 0.
    pub(crate) fn prepare(&mut self, world: &mut World) {
        world.attendance.begin();
        // A storm's first step is to leave. All do that first, or one storm could give a duplicate to another's
        // server, which would then have to be both connected and away.
        for outage in &mut self.outages {
            outage.step(world, -LEAD);
        }
        for outage in &mut self.outages {
            while outage.step(world, -LEAD) {}
        }
        self.take_census(world);
    }

    /// How long before time 0 planning must begin.
    pub(crate) fn head_start(&mut self) -> Micros {
        -self
            .phases
            .iter_mut()
            .map(Phase::next_due)
            .fold(-LEAD, Micros::min)
    }

    /// Plans all that is due by `now`.
    pub(crate) fn advance(&mut self, world: &mut World, now: Micros) {
        world.attendance.advance((now + LEAD).min(self.end));
        for phase in &mut self.phases {
            phase.advance(world, now);
        }
        for outage in &mut self.outages {
            while outage.step(world, now) {}
        }
        if self.next_census <= (now + LEAD).min(self.end) {
            self.take_census(world);
        }
    }

    /// Whether every operation has been planned.
    pub(crate) fn is_done(&mut self) -> bool {
        self.phases
            .iter_mut()
            .all(|phase| phase.next_due() == NEVER)
            && self.outages.iter().all(|outage| outage.next_due() == NEVER)
    }

    fn take_census(&mut self, world: &mut World) {
        let (at, mut rates) = (self.next_census, HashMap::default());
        self.phases
            .iter()
            .for_each(|phase| phase.add_rates((at / SECOND) as f64, &mut rates));
        let busy: HashSet<Home> = rates
            .into_iter()
            .filter(|(_, rate)| rate * BUSY_GAP_S >= 1.0)
            .map(|(home, _)| home)
            .collect();
        for &home in busy.symmetric_difference(&self.busy) {
            world
                .attendance
                .expect_edits(home, busy.contains(&home), at);
        }
        (self.busy, self.next_census) = (busy, at + SECOND);
    }

    /// Notes that a returning server has a current view of each of its groups.
    pub(crate) fn caught_up(&mut self, world: &mut World, block: BlockId, home: Home, at: Micros) {
        let outage = self.outages.iter_mut().find(|outage| outage.block == block);
        if let Some(absentee) = outage.and_then(|outage| outage.absentee(home)) {
            absentee.caught_up = Some(at);
            world.attendance.finish_work(home, at);
        }
    }

    /// Every storm's servers.
    pub(crate) fn absentees(&self) -> impl Iterator<Item = (BlockId, &Absentee)> {
        self.outages.iter().flat_map(|outage| {
            outage
                .absentees
                .iter()
                .map(|absentee| (outage.block, absentee))
        })
    }

    /// What the workload asked for that was never sent.
    pub(crate) fn shortfalls(&self) -> impl Iterator<Item = String> {
        let missed: u64 = self.phases.iter().map(|phase| phase.missed).sum();
        let missed = (missed > 0).then(|| {
            format!("operations were not sent: {missed} found none of their block's members online")
        });
        let unfinished = self.outages.iter().any(|outage| outage.next_due() != NEVER);
        missed.into_iter().chain(
            unfinished.then(|| "a storm was not over: it returns after the run's end".into()),
        )
    }
}

impl World {
    /// Orders an untimed operation for now.
    pub(crate) fn load(&mut self, op: Op) {
        self.orders
            .push((0, self.people.home_of(op.member), Order::Load(op)));
    }

    /// The orders that are new since the last call, each with its time and its personal server.
    pub(crate) fn take_orders(&mut self) -> impl Iterator<Item = (Micros, Home, Order)> {
        let changes = self
            .attendance
            .changes
            .drain(..)
            .map(|(at, home, presence)| (at, home, Order::Presence(presence)));
        changes.chain(self.orders.drain(..))
    }
}
