//! Finding the nodes on which the same work takes longer, so that they can be given fewer shards to lead.
//!
//! A shard's replicas decide the same commands. So the processor time that each takes over them compares their
//! machines, once what their hosts steal is added, however unevenly the load falls. A node's *slowness* is
//! its time as a percentage of the quickest other replica's. It is kept in the catalog. It rises within seconds and
//! falls only after minutes, each by a wide margin, so that leads do not go to and fro. `journal/slow-nodes.md` has
//! the figures.

use std::collections::{BTreeMap, VecDeque};

use hearth_store::ShardId;
use serde::{Deserialize, Serialize};

use super::{Catalog, Change, NodeId};

/// The slowness of a node that has not been found slow.
pub const USUAL_PERCENT: u64 = 100;
/// Machines that are alike differ by less than the first, and no slowness counts as more than the second.
const SLOW_PERCENT: (u64, u64) = (160, 400);
/// A slowness is changed only by this percentage of itself, or more.
const STEP_PERCENT: u64 = 130;
/// How many samples it takes to raise it, and to lower it. Three quarters of them must agree.
const SAMPLES: (usize, usize) = (10, 180);
/// Fewer commands than this make no sample.
const LEAST_COMMANDS: u64 = 200;

/// The live commands of one shard that a replica has lately decided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort {
    /// How many.
    pub commands: u64,
    /// Their processor time in all, with its share of what the machine's host has stolen.
    pub took_us: u64,
}

impl Effort {
    /// How long `other` would have taken over these commands. One that is catching up has decided different ones.
    fn took_us_on(self, other: Self) -> Option<u64> {
        let is_alike = 5 * self.commands.abs_diff(other.commands) <= self.commands;
        (other.took_us * self.commands)
            .checked_div(other.commands)
            .filter(|_| is_alike)
    }
}

/// Each shard's replicas' efforts, over about the same seconds.
pub type Efforts = BTreeMap<ShardId, Vec<(NodeId, Effort)>>;

/// Each node's samples since its slowness last changed, newest first.
#[derive(Default)]
pub struct Samples(BTreeMap<NodeId, VecDeque<u64>>);

impl Samples {
    /// Takes one second's efforts, and gives the changes of slowness that are due.
    pub fn take(&mut self, catalog: &Catalog, efforts: &Efforts) -> Vec<Change> {
        tracing::debug!(samples = ?Vec::from_iter(compare(efforts)), "compared the nodes' times");
        let rate = |(node, percent)| {
            let samples = self.0.entry(node).or_default();
            samples.truncate(SAMPLES.1 - 1);
            samples.push_front(percent);
            let percent = rating(samples, catalog.slowness(node))?;
            samples.clear();
            Some(Change::Rate(node, percent))
        };
        compare(efforts).filter_map(rate).collect()
    }
}

/// The slowness of each node that has done enough to tell.
fn compare(efforts: &Efforts) -> impl Iterator<Item = (NodeId, u64)> {
    let mut sums = BTreeMap::<NodeId, (Effort, u64)>::new();
    for replicas in efforts.values() {
        for (node, own) in replicas {
            let others = replicas.iter().filter(|it| it.0 != *node);
            if let Some(quickest_us) = others.filter_map(|it| own.took_us_on(it.1)).min() {
                let (sum, others_us) = sums.entry(*node).or_default();
                sum.commands += own.commands;
                sum.took_us += own.took_us;
                *others_us += quickest_us;
            }
        }
    }
    sums.retain(|_, (sum, _)| sum.commands >= LEAST_COMMANDS);
    (sums.into_iter()).map(|(node, (sum, others_us))| (node, 100 * sum.took_us / others_us.max(1)))
}

/// The slowness that is to replace the `present` one, if any is.
fn rating(samples: &VecDeque<u64>, present: u64) -> Option<u64> {
    let quartile = |count: usize, quarters: usize| {
        let mut newest = Vec::from_iter(samples.iter().copied().take(count));
        newest.sort_unstable();
        let percent = newest.get(count * quarters / 4);
        percent.copied().filter(|_| newest.len() == count)
    };
    let rounded = |percent: u64| match percent < SLOW_PERCENT.0 {
        true => USUAL_PERCENT,
        false => percent.min(SLOW_PERCENT.1),
    };
    let higher =
        (quartile(SAMPLES.0, 1).map(rounded)).filter(|it| 100 * it >= STEP_PERCENT * present);
    let lower = quartile(SAMPLES.1, 3).filter(|it| STEP_PERCENT * it <= 100 * present);
    higher.or(lower.map(rounded)).filter(|it| *it != present)
}

impl Catalog {
    /// How long work takes on `node`, as a percentage of the time on the quickest nodes that it shares shards with.
    pub fn slowness(&self, node: NodeId) -> u64 {
        self.slowness.get(&node).copied().unwrap_or(USUAL_PERCENT)
    }

    pub(super) fn could_rate(&self, node: NodeId, percent: u64) -> bool {
        self.nodes.contains_key(&node)
            && (USUAL_PERCENT..=SLOW_PERCENT.1).contains(&percent)
            && percent != self.slowness(node)
    }
}
