//! Draws each reader's group, member and timetable.

use hearth_core::ChannelNo;
use rand::Rng;

use super::World;
use crate::clock::{self, NEVER};
use crate::control::{Cycle, ReaderPlan};
use crate::draw;
use crate::population::Group;
use crate::workload::{BlockId, Workload};

/// How many readers of a block keep a full view, check signatures, and are timed.
pub(crate) const SAMPLED_READERS: u32 = 200;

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
            let all = workload.population.channels as usize;
            let open = keys.channels.map(|open| open as usize);
            let channels = open.filter(|&open| open < all).map(|open| {
                let mut rng = draw::stream(workload.seed, "channels", plans.len() as u64);
                let drawn = rand::seq::index::sample(&mut rng, all, open).into_iter();
                let mut channels: Vec<_> = drawn.map(|it| it as ChannelNo).collect();
                channels.sort_unstable();
                channels
            });
            plans.push(ReaderPlan {
                id: plans.len() as u32,
                block,
                group,
                member: members[rng.random_range(0..members.len())],
                mode: keys.mode,
                channels,
                sampled: place < SAMPLED_READERS,
                start,
                leave: keys
                    .stay_s
                    .map_or(NEVER, |stay_s| start + clock::seconds(stay_s)),
                rtt_ms: keys.rtt_ms,
                is_timed_though_limited: keys.timed,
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
