//! One phase of live traffic, planned a moment before each operation is due.

use std::iter::Peekable;

use foldhash::HashMap;

use super::World;
use super::arrivals::Arrivals;
use super::choose::Chooser;
use super::ledger::Timing;
use crate::clock::{self, MILLISECOND, Micros, NEVER};
use crate::control::Order;
use crate::draw;
use crate::population::{Home, MODERATORS};
use crate::workload::{Block, BlockId, Kind, Traffic, Workload};

/// How long before its time an operation is planned and sent to its worker. Its target was
/// acknowledged at least this long before.
pub(super) const LEAD: Micros = 25 * MILLISECOND;

/// A pulse is planned earlier still, by this much for each of its operations.
const PULSE_LEAD_PER_OPERATION: f64 = 4.0;

pub(super) struct Phase {
    block: BlockId,
    keys: Traffic,
    chooser: Chooser,
    arrivals: Peekable<Arrivals>,
    lead: Micros,
    pub(super) expected_count: usize,
    /// The share of this phase's operations that each personal server can expect while online.
    shares: HashMap<Home, f64>,
    /// Arrivals for which none of the block's members was online.
    pub(super) missed: u64,
}

impl Phase {
    pub(super) fn new(
        workload: &Workload,
        block: BlockId,
        keys: &Block<Traffic>,
        world: &World,
    ) -> Self {
        let stream = |purpose| draw::stream(workload.seed, purpose, block.into());
        let arrivals = Arrivals::new(&keys.own, workload.duration_s, stream("arrivals"));
        let pulse_size =
            (2.0 * arrivals.mean_rate() * keys.own.pulse_s).min(arrivals.expected_count());
        Self {
            block,
            keys: keys.own.clone(),
            chooser: Chooser::new(&keys.operations, stream("traffic")),
            lead: LEAD + (pulse_size * PULSE_LEAD_PER_OPERATION) as Micros,
            expected_count: arrivals.expected_count() as usize,
            arrivals: arrivals.peekable(),
            shares: shares(keys, world, workload.population.offline_share),
            missed: 0,
        }
    }

    /// When the next operation must be planned.
    pub(super) fn next_due(&mut self) -> Micros {
        self.arrivals
            .peek()
            .map_or(NEVER, |&at_s| clock::seconds(at_s) - self.lead)
    }

    pub(super) fn advance(&mut self, world: &mut World, now: Micros) {
        while let Some(at_s) = self
            .arrivals
            .next_if(|&at_s| clock::seconds(at_s) - self.lead <= now)
        {
            let scheduled = clock::seconds(at_s);
            let Some(choice) = self.chooser.choose(world) else {
                self.missed += 1;
                continue;
            };
            let home = world.people.home_of(choice.member);
            let timing = Timing {
                block: self.block,
                kind: choice.kind,
                scheduled,
            };
            let mut op = world.open(choice, Some(timing));
            op.may_refuse = self.keys.may_refuse;
            op.duplicate = world.duplicate(&mut self.chooser, home, Some(self.block));
            world.attendance.start_work(home, 1);
            world.hold_if_uncached(&op, scheduled);
            world.orders.push((scheduled, home, Order::Submit(op)));
        }
    }

    /// Adds to `rates` what each personal server can expect from this phase, at its busiest in
    /// the second that starts at `from_s`.
    pub(super) fn add_rates(&self, from_s: f64, rates: &mut HashMap<Home, f64>) {
        let ([start, end], [first, last]) = (self.keys.during_s, self.keys.rate);
        if from_s + 1.0 < start || from_s >= end {
            return;
        }
        let rate_at =
            |at_s: f64| first + (last - first) * ((at_s - start) / (end - start)).clamp(0.0, 1.0);
        let rate = rate_at(from_s).max(rate_at(from_s + 1.0));
        for (&home, share) in &self.shares {
            *rates.entry(home).or_default() += share * rate;
        }
    }
}

/// Shares that give a server under one edit in this many seconds are not worth adding up.
const NEGLIGIBLE_GAP_S: f64 = 300.0;

fn shares(keys: &Block<Traffic>, world: &World, offline_share: f64) -> HashMap<Home, f64> {
    let operations = &keys.operations;
    let weight_of = |wanted: fn(Kind) -> bool| {
        let weights = operations
            .mix
            .iter()
            .filter(|(kind, _)| wanted(**kind))
            .map(|(_, weight)| weight);
        weights.sum::<f64>() / operations.mix.values().sum::<f64>()
    };
    let by_moderators = weight_of(Kind::needs_moderator);
    let by_members = 1.0 - by_moderators - weight_of(|kind| kind == Kind::Join);

    let mut shares: HashMap<Home, f64> = HashMap::default();
    let groups = &world.groups[operations.groups.clip(world.groups.len())];
    for (group, group_share) in groups
        .iter()
        .zip(skewed_shares(groups.len(), operations.group_skew))
    {
        let members = &group.members[operations.members.clip(group.members.len())];
        let ordinary = members.iter().zip(
            skewed_shares(members.len(), operations.member_skew).map(|share| share * by_members),
        );
        let moderating = group
            .members
            .iter()
            .take(MODERATORS)
            .map(|member| (member, by_moderators / MODERATORS as f64));
        for (&member, share) in ordinary.chain(moderating) {
            // The online members also send what the offline ones would have.
            *shares.entry(world.people.home_of(member)).or_default() +=
                group_share * share / (1.0 - offline_share);
        }
    }
    let peak_rate = keys.own.rate[0].max(keys.own.rate[1]);
    shares.retain(|_, share| *share * peak_rate * NEGLIGIBLE_GAP_S >= 1.0);
    shares
}

fn skewed_shares(count: usize, skew: f64) -> impl Iterator<Item = f64> {
    let weights = (1..=count).map(move |rank| (rank as f64).powf(-skew));
    let total: f64 = weights.clone().sum();
    weights.map(move |weight| weight / total)
}
