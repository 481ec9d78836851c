//! What time it is by the nodes' wall clocks, any one of which may be wrong.
//!
//! Every packet carries its sender's clock. So a leader knows a majority's from the moment that it
//! is elected, and hears of a jump within a heartbeat. Nothing in consensus depends on them.

use std::collections::BTreeMap;

use hearth_store::ShardId;
use hearth_store::state::Stamp;
use smallvec::SmallVec;

use super::Consensus;
use super::replica::Replica;
use crate::NodeId;

/// A peer's clock that seems this near to the node's own is taken to agree, as packets take time.
const AGREEING_MS: u64 = 1_000;
/// After a start, peers get this long to say what time it is.
const ASKING_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Clocks {
    own: Reading,
    peers: BTreeMap<NodeId, Reading>,
}

/// What a wall clock showed, and when that was on this node's steady clock.
#[derive(Clone, Copy, Default)]
pub(super) struct Reading {
    wall_ms: u64,
    steady_ms: u64,
}

impl Clocks {
    pub(super) fn own_ms(&self) -> u64 {
        self.own.wall_ms
    }

    pub(super) fn now(&self) -> Reading {
        self.own
    }

    /// The time since `then` by whichever clock says more. The steady one may stand still while the machine sleeps.
    pub(super) fn longest_since(&self, then: Reading) -> u64 {
        let steady_ms = self.own.steady_ms.saturating_sub(then.steady_ms);
        steady_ms.max(self.own.wall_ms.saturating_sub(then.wall_ms))
    }

    pub(super) fn hear(&mut self, peer: NodeId, wall_ms: u64) {
        self.peers.insert(
            peer,
            Reading {
                wall_ms,
                ..self.own
            },
        );
    }

    /// How long ago a peer was heard, and what its clock should show by now.
    fn of(&self, peer: NodeId) -> Option<(u64, u64)> {
        let heard = self.peers.get(&peer)?;
        let age_ms = self.own.steady_ms.saturating_sub(heard.steady_ms);
        let wall_ms = heard.wall_ms.saturating_add(age_ms);
        let agrees = wall_ms.abs_diff(self.own_ms()) <= AGREEING_MS;
        Some((age_ms, if agrees { self.own_ms() } else { wall_ms }))
    }
}

impl Consensus {
    /// Says what this node's wall clock shows, and one that never jumps. Call it before each poll,
    /// and before asking for a stamp.
    pub fn read_clocks(&mut self, wall_ms: u64, steady_ms: u64) {
        self.clocks.own = Reading { wall_ms, steady_ms };
    }

    /// The time by a majority of a shard's voters. One that is away counts only if those that are
    /// present are too few.
    pub fn stamp(&self, shard: ShardId) -> Stamp {
        // This node's catalog may be old or missing, and a replica knows its own members.
        match self.replicas.get(&shard).map(Replica::timekeepers) {
            Some(nodes) if !nodes.is_empty() => self.stamp_by(&nodes),
            _ => self.stamp_by(self.nodes_of(shard)),
        }
    }

    /// This node's clock, put right as far as a majority of the catalog's nodes can. Until it has
    /// a catalog, it goes by all that it has heard from.
    pub fn time_ms(&self) -> u64 {
        let heard = self.clocks.peers.keys().chain([&self.host.node]);
        let stamp = match self.nodes_of(ShardId::CATALOG) {
            [] => self.stamp_by(&Vec::from_iter(heard.copied())),
            nodes => self.stamp_by(nodes),
        };
        (self.clocks.own_ms()).clamp(stamp.floor_ms, stamp.ceiling_ms)
    }

    /// Whether the peers have had their chance, since the start, to say what time it is.
    pub fn has_asked_the_time(&self) -> bool {
        let nodes = self.nodes_of(ShardId::CATALOG);
        let has_heard_all = !nodes.is_empty() && nodes.iter().all(|it| self.host.is_present(*it));
        has_heard_all || self.host.now_ms >= ASKING_MS
    }

    fn nodes_of(&self, shard: ShardId) -> &[NodeId] {
        let placement = self.host.catalog.placements().get(&shard);
        placement.map_or(&[], |it| &it.nodes)
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "a majority is at least one, and no more than there are"
    )]
    fn stamp_by(&self, nodes: &[NodeId]) -> Stamp {
        let (host, own_ms) = (&self.host, self.clocks.own_ms());
        let heard = |&node: &NodeId| {
            let own = (node == host.node).then_some((0, own_ms));
            let (age_ms, wall_ms) = own.or_else(|| self.clocks.of(node))?;
            Some(((!host.is_present(node)).then_some(age_ms), wall_ms))
        };
        let mut clocks: SmallVec<[_; 5]> = nodes.iter().filter_map(heard).collect();
        let majority = (nodes.len() / 2 + 1).min(clocks.len());
        if majority == 0 {
            return own_ms.into();
        }
        clocks.sort_unstable();
        clocks.truncate(majority.max(clocks.partition_point(|(away, _)| away.is_none())));
        clocks.sort_unstable_by_key(|(_, wall_ms)| *wall_ms);
        Stamp {
            floor_ms: clocks[clocks.len() - majority].1,
            ceiling_ms: clocks[majority - 1].1,
        }
    }
}
