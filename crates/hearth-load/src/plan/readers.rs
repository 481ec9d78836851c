//! Draws each reader's group, member and timetable.

use rand::Rng;

use super::World;
use crate::clock::{self, NEVER};
use crate::control::{Cycle, ReaderPlan};
use crate::draw;
use crate::population::Group;
use crate::workload::{BlockId, Workload};

/// How many readers of a block keep a full view, check signatures, and are timed.
const SAMPLED_READERS: u32 = 200;

/// Every reader of a workload. They are drawn independently, so the first are a fair sample.
pub(crate) fn draw_readers(workload: &Workload, world: &World) -> Vec<ReaderPlan> {
    let mut plans = Vec::new();
    let first_block = (workload.traffic.len() + workload.storm.len()) as BlockId;
    for (block, keys) in (first_block..).zip(&workload.readers) {
        let mut rng = draw::stream(workload.seed, "readers", block.into());
        for place in 0..keys.count {
            let group = draw::skewed(
                &mut rng,
                keys.groups.clip(world.groups.len()),
                keys.group_skew,
            ) as Group;
            let members = world.members(group);
            let start = clock::seconds(draw::within(&mut rng, keys.start_s));
            let cycle = keys
                .cycle_s
                .map(|cycle| cycle.map(clock::seconds))
                .filter(|[_, away]| *away > 0);
            plans.push(ReaderPlan {
                id: plans.len() as u32,
                block,
                group,
                member: members[rng.random_range(0..members.len())],
                mode: keys.mode,
                sampled: place < SAMPLED_READERS,
                start,
                leave: keys
                    .stay_s
                    .map_or(NEVER, |stay_s| start + clock::seconds(stay_s)),
                bytes_per_second: keys.kbit_s.map(|kbit_s| kbit_s * 1000.0 / 8.0),
                cycle: cycle.map(|[connected, away]| Cycle {
                    connected,
                    away,
                    phase: rng.random_range(0..connected + away),
                }),
            });
        }
    }
    plans
}
