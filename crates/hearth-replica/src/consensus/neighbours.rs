//! Which peers get a heartbeat ten times a second, so that a node's cost does not grow with its cluster.
//!
//! A node *needs* the peers that it shares a shard with, and the catalog's leader. Two nodes are *near*
//! while either needs the other, and every packet says which, so their catalogs need not agree. Any
//! other peer is *far*. It hears of a new leader at once, and otherwise gets a heartbeat every few seconds.
//!
//! Nothing is concluded from a far peer's silence. Whoever doubts it needs it for a while, and goes on
//! needing it for as long as it does not answer. Raft's safety rests on none of this.

use std::collections::BTreeSet;

use hearth_store::ShardId;
use serde::{Deserialize, Serialize};

use super::config::SILENCE_MS;
use super::{Consensus, Event};
use crate::NodeId;

/// How often a far peer gets a heartbeat.
const FAR_BEAT_MS: u64 = 8_000;
/// For how long a doubt makes a peer needed. That is enough to find out which shards it no longer leads.
const DOUBT_MS: u64 = 2 * SILENCE_MS;

/// What the sender of a packet wants of its receiver.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Interest {
    needs: bool,
    is_near: bool,
}

/// How this node stands to one peer. It begins near.
#[derive(Default)]
pub(super) struct Tie {
    needs: bool,
    is_needed: bool,
    is_far: bool,
    /// When it last became near.
    near_ms: u64,
    doubted_until_ms: u64,
    next_far_beat_ms: u64,
    /// Whether the peer's last packet was sent as to a far one, and so promised no other soon.
    pub(super) may_pause: bool,
    /// Whether it gets the present heartbeat.
    pub(super) is_due: bool,
    is_announced_far: bool,
}

impl Tie {
    /// Since when the peer has been near, if it is.
    pub(super) fn near_since_ms(&self) -> Option<u64> {
        (!self.is_far).then_some(self.near_ms)
    }

    pub(super) fn tell(&self) -> Interest {
        Interest {
            needs: self.needs,
            is_near: !self.is_far,
        }
    }

    /// Says whether the peer has just become near, and so is owed a packet.
    pub(super) fn hear(&mut self, interest: Interest, now_ms: u64) -> bool {
        (self.is_needed, self.may_pause) = (interest.needs, !interest.is_near);
        self.review(now_ms)
    }

    /// Says the same.
    pub(super) fn doubt(&mut self, now_ms: u64) -> bool {
        (self.needs, self.doubted_until_ms) = (true, now_ms + DOUBT_MS);
        self.review(now_ms)
    }

    fn review(&mut self, now_ms: u64) -> bool {
        let was_far = std::mem::replace(&mut self.is_far, !self.needs && !self.is_needed);
        if was_far {
            self.near_ms = now_ms;
        }
        was_far && !self.is_far
    }

    /// Whether what the peer says on each heartbeat, and last said at `said_ms`, no longer holds.
    pub(super) fn has_lapsed(&self, said_ms: u64, now_ms: u64) -> bool {
        match self.near_since_ms() {
            Some(since_ms) => now_ms - said_ms.max(since_ms) >= SILENCE_MS,
            None => now_ms - said_ms >= 2 * FAR_BEAT_MS + SILENCE_MS,
        }
    }
}

impl Consensus {
    /// Whether `node` is one that this node needs for its shards' sake.
    pub(super) fn is_neighbour(&self, node: NodeId) -> bool {
        (self.neighbours.as_ref()).is_none_or(|it| it.contains(&node))
    }

    /// Decides which peers are near, and which get this heartbeat.
    pub(super) fn review_ties(&mut self) {
        if self.host.now_ms >= self.neighbours_until_ms {
            self.neighbours = self.find_neighbours();
            self.neighbours_until_ms = self.host.now_ms + SILENCE_MS;
        }
        let (now_ms, host) = (self.host.now_ms, &mut self.host);
        for (node, peer) in &mut host.peers.all {
            let tie = &mut peer.tie;
            let limit_ms = SILENCE_MS + if tie.is_far { FAR_BEAT_MS } else { 0 };
            tie.needs = (self.neighbours.as_ref()).is_none_or(|it| it.contains(node))
                || now_ms < tie.doubted_until_ms
                || peer.heard_ms.is_none_or(|at_ms| now_ms - at_ms >= limit_ms);
            // A peer that has just become far is told so.
            tie.is_due = tie.needs || !tie.is_far || now_ms >= tie.next_far_beat_ms;
            tie.review(now_ms);
            if tie.is_due {
                // Each pair of nodes has its own phase, so that they do not all speak at once.
                let phase_ms = 700 * u64::from(node.0) + 1_300 * u64::from(host.node.0);
                tie.next_far_beat_ms = now_ms + FAR_BEAT_MS - (now_ms + phase_ms) % FAR_BEAT_MS;
                peer.owed_packet = true;
                host.peers.active.insert(*node);
            }
            if std::mem::replace(&mut tie.is_announced_far, tie.is_far) != tie.is_far {
                host.output.events.push(Event::Near(*node, !tie.is_far));
            }
        }
    }

    /// The peers that this node's shards need, or `None` if it needs all.
    fn find_neighbours(&self) -> Option<BTreeSet<NodeId>> {
        let (host, catalog) = (&self.host, &self.host.catalog);
        let leader = |shard: &ShardId| self.route(*shard).leader;
        // A node that follows no other may be cut off, and must find that out soon.
        let follows = |shard| leader(shard).is_some_and(|it| it != host.node);
        if catalog.nodes().len() <= host.config.small_cluster_nodes
            || leader(&ShardId::CATALOG) == Some(host.node)
            || !self.replicas.keys().any(follows)
        {
            return None;
        }
        let mut nodes = BTreeSet::new();
        for (shard, placement) in catalog.placements() {
            let holders = || placement.nodes.iter().chain(catalog.lenders(*shard));
            let replica = self.replicas.get(shard);
            nodes.extend(replica.and(leader(shard)));
            if replica.is_some_and(|it| *shard != ShardId::CATALOG || it.may_have_vote())
                || holders().any(|it| *it == host.node)
                || leader(shard).is_none() && !catalog.given_up().contains(shard)
            {
                nodes.extend(holders());
                nodes.extend(replica.into_iter().flat_map(|it| it.fellows()));
            }
        }
        Some(nodes)
    }
}
