//! Tells connected personal servers their groups, and draws those that are timed.

use hearth_client::home::{BUDGET_BYTES_S, ENTRY_BYTES};
use rand::seq::IndexedRandom;

use super::World;
use crate::control::{Order, Residence};
use crate::draw;
use crate::population::{Group, Home};
use crate::workload::{BlockId, Workload};

/// How many servers are timed on each block's operations.
const TIMED_HOMES: usize = 200;

/// With this many edits a second a group alone is past a connection's budget. So a server that has long
/// been running has set it aside.
const BUSY_RATE: f64 = BUDGET_BYTES_S as f64 / ENTRY_BYTES as f64;

impl World {
    /// Orders every personal server to take up its groups. Returns, for each block of traffic and
    /// then each storm, the servers that are timed on it.
    pub(crate) fn move_in(&mut self, workload: &Workload) -> Vec<Vec<Home>> {
        let homes = 0..self.people.home_count() as Home;
        let mut residences: Vec<_> = homes.clone().map(|_| Residence::default()).collect();
        let busy = busy_groups(workload, self.groups.len());
        for (group, state) in (0..).zip(&self.groups) {
            let is_busy = busy.contains(&group);
            for &member in &state.members {
                let residence = &mut residences[self.people.home_of(member) as usize];
                residence.memberships.push((group, member));
                residence.busy.extend(is_busy.then_some(group));
            }
        }
        let traffic = workload.traffic.iter().map(|it| it.operations.groups);
        let blocks = traffic.chain(workload.storm.iter().map(|it| it.operations.groups));
        let mut timed = Vec::new();
        for (block, ranks) in (0 as BlockId..).zip(blocks) {
            let range = ranks.clip(self.groups.len());
            let groups_of = |residence: &Residence| -> Vec<Group> {
                let groups = residence.memberships.iter().map(|&(group, _)| group);
                groups
                    .filter(|&it| range.contains(&(it as usize)))
                    .collect()
            };
            let has_some = |home: &Home| !groups_of(&residences[*home as usize]).is_empty();
            let candidates: Vec<_> = homes.clone().filter(has_some).collect();
            let mut rng = draw::stream(workload.seed, "timed homes", block.into());
            let drawn: Vec<_> = candidates
                .choose_multiple(&mut rng, TIMED_HOMES)
                .copied()
                .collect();
            for &home in &drawn {
                let residence = &mut residences[home as usize];
                residence.watched.extend(groups_of(residence));
            }
            timed.push(drawn);
        }
        let orders = homes.zip(residences);
        (self.orders).extend(orders.map(|(home, it)| (0, home, Order::Reside(it))));
        timed
    }
}

/// The groups that one block of traffic keeps busy for most of the run.
fn busy_groups(workload: &Workload, groups: usize) -> Vec<Group> {
    let mut busy = Vec::new();
    for block in &workload.traffic {
        let ([from_s, to_s], [first, last]) = (block.own.during_s, block.own.rate);
        let rate = first.midpoint(last) * (to_s - from_s) / workload.duration_s;
        let range = block.operations.groups.clip(groups);
        let weights =
            (1..=range.len()).map(|rank| (rank as f64).powf(-block.operations.group_skew));
        let total: f64 = weights.clone().sum();
        let heavy = range
            .zip(weights)
            .filter(|(_, weight)| rate * weight / total >= BUSY_RATE);
        busy.extend(heavy.map(|(group, _)| group as Group));
    }
    busy
}
