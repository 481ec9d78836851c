//! The other nodes: whether they are there, and what is waiting to go to them.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::backoff::RetryBudget;

use super::config::{CALM_MS, SILENCE_MS, SUSPICION};
use super::neighbours::Tie;
use super::packet::{Ailment, Fitness, Message};
use super::trips::{Trip, rival_ms};
use crate::{NodeId, ShardId};

/// The most messages that wait for a stalled disk. Further ones are dropped, as a link might.
const MAX_HELD: usize = 1 << 16;
/// A packet with more than one message is no larger than this.
const PACKET_BYTES: usize = 2 << 20;

pub(super) struct Peer {
    pub(super) linked: bool,
    /// When its last believed packet came, unless the link has closed since.
    pub(super) heard_ms: Option<u64>,
    /// When more of a long packet last came from it. All else that it sent stands behind that.
    pub(super) receiving_ms: u64,
    pub(super) trip: Trip,
    pub(super) tie: Tie,
    pub(super) fitness: Fitness,
    /// What it last said of its disk.
    pub(super) exchange_ms: u64,
    pub(super) ailments: BTreeMap<ShardId, Ailment>,
    /// Whether it gets a packet at the next poll even if there is no message.
    pub(super) owed_packet: bool,
    /// Whether it was found to belong to another cluster.
    pub(super) foreign: bool,
    /// When its shards get new leaders, unless it is heard from first. `None` once they have.
    pub(super) suspect_ms: Option<u64>,
    budget: RetryBudget,
    outbox: Vec<Message>,
}

impl Default for Peer {
    fn default() -> Self {
        Self {
            linked: false,
            heard_ms: None,
            trip: Trip::default(),
            tie: Tie::default(),
            fitness: Fitness::default(),
            exchange_ms: 0,
            ailments: BTreeMap::new(),
            owed_packet: false,
            foreign: false,
            receiving_ms: 0,
            suspect_ms: None,
            budget: RetryBudget::new(CALM_MS),
            outbox: Vec::new(),
        }
    }
}

impl Peer {
    pub(super) fn hear(&mut self, now_ms: u64) {
        if let Some(gap_ms) = self
            .heard_ms
            .replace(now_ms)
            .map(|last_ms| now_ms - last_ms)
            && !self.tie.may_pause
        {
            // A gap that came close counts too, so that jitter need not cost an election to be known.
            match 5 * gap_ms > 4 * SUSPICION.ms(self.budget.doublings()) {
                true => self.budget.spend(now_ms),
                false => (self.budget).answered(now_ms, 5 * gap_ms <= 4 * SUSPICION.first_ms),
            }
        }
        self.suspect_ms = Some(now_ms + SUSPICION.ms(self.budget.doublings()));
    }

    fn may_rest(&self) -> bool {
        self.tie.near_since_ms().is_none()
            && !self.owed_packet
            && self.outbox.is_empty()
            && self.suspect_ms.is_none()
            && self.trip.took_ms == 0
    }

    /// Empties the outbox, into the messages of each packet to send.
    pub(super) fn take_batches(&mut self) -> Vec<Vec<Message>> {
        let mut batches: Vec<Vec<Message>> = Vec::new();
        let mut size_bytes = 0;
        for message in self.outbox.drain(..) {
            size_bytes += message.size_bytes();
            match batches.last_mut() {
                Some(batch) if size_bytes <= PACKET_BYTES => batch.push(message),
                _ => {
                    size_bytes = message.size_bytes();
                    batches.push(vec![message]);
                }
            }
        }
        if std::mem::take(&mut self.owed_packet) && batches.is_empty() {
            batches.push(Vec::new());
        }
        batches
    }
}

#[derive(Default)]
pub(super) struct Peers {
    pub(super) all: BTreeMap<NodeId, Peer>,
    /// The only ones that a poll looks at. Each other is far, is owed nothing, and has no timer or trip.
    pub(super) active: BTreeSet<NodeId>,
    /// Those that have any ailments.
    pub(super) ailing: BTreeSet<NodeId>,
    /// Messages that wait for a job to be synced.
    held: Vec<(u64, NodeId, Message)>,
}

impl Peers {
    /// A peer that is about to be changed, which makes it active.
    pub(super) fn stir(&mut self, node: NodeId) -> &mut Peer {
        self.active.insert(node);
        self.all.entry(node).or_default()
    }

    pub(super) fn active(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        (self.active.iter()).filter_map(|node| Some((*node, self.all.get(node)?)))
    }

    /// Changes each active peer, and lets those rest that then may.
    pub(super) fn change_active(&mut self, mut change: impl FnMut(NodeId, &mut Peer)) {
        self.active.retain(|node| {
            self.all.get_mut(node).is_some_and(|peer| {
                change(*node, peer);
                !peer.may_rest()
            })
        });
    }

    /// Whether `node` was heard from lately, on a link that is still open.
    pub(super) fn is_present(&self, node: NodeId, now_ms: u64) -> bool {
        let heard_ms = self.all.get(&node).and_then(|peer| peer.heard_ms);
        heard_ms.is_some_and(|heard_ms| now_ms - heard_ms < SILENCE_MS)
    }

    /// For how long `node` has been silent on a matter that was last spoken of at `since_ms`.
    pub(super) fn silent_ms(&self, node: NodeId, since_ms: u64, now_ms: u64) -> u64 {
        now_ms - since_ms.max(self.all.get(&node).map_or(0, |peer| peer.receiving_ms))
    }

    pub(super) fn fitness(&self, node: NodeId, now_ms: u64) -> Fitness {
        match self.all.get(&node) {
            Some(peer) if self.is_present(node, now_ms) => peer.fitness,
            _ => Fitness::Unfit,
        }
    }

    /// The line to `node`, if that is present.
    pub(super) fn trip(&self, node: NodeId, now_ms: u64) -> Option<&Trip> {
        let peer = self.all.get(&node)?;
        self.is_present(node, now_ms).then_some(&peer.trip)
    }

    /// Whether the line to every present peer stays slow, while one of them reaches another quickly.
    pub(super) fn are_all_far_off(&self, now_ms: u64) -> bool {
        let near = || {
            self.active()
                .filter(|(_, peer)| peer.tie.near_since_ms().is_some())
        };
        let trips = || near().filter_map(|(node, _)| Some((node, self.trip(node, now_ms)?)));
        let is_near_another = |trip: &Trip| {
            let within_ms = rival_ms(trip.took_ms);
            trips().any(|(other, _)| trip.reaches(other, within_ms))
        };
        trips().all(|(_, trip)| trip.is_slow() && trip.was_slow(now_ms))
            && trips().any(|(_, trip)| is_near_another(trip))
    }

    /// How long the trip to each present and fit peer takes. Nobody is told while none is slow.
    pub(super) fn trips_if_any_is_slow(&self, now_ms: u64) -> Vec<(NodeId, u64)> {
        if !self.active().any(|(_, peer)| peer.trip.is_slow()) {
            return Vec::new();
        }
        let trip = |node: &NodeId| Some((*node, self.trip(*node, now_ms)?.took_ms));
        let is_fit = |node: &&NodeId| self.fitness(**node, now_ms) > Fitness::Unfit;
        self.all.keys().filter(is_fit).filter_map(trip).collect()
    }

    pub(super) fn linked(&self) -> Vec<NodeId> {
        let linked = self.all.iter().filter(|(_, peer)| peer.linked);
        linked.map(|(node, _)| *node).collect()
    }

    /// The linked peers that are active, and whose ties are `wanted`. That has all that are near, or due a heartbeat.
    pub(super) fn linked_and(&self, wanted: impl Fn(&Tie) -> bool) -> Vec<NodeId> {
        let linked = (self.active()).filter(|(_, peer)| peer.linked && wanted(&peer.tie));
        linked.map(|(node, _)| node).collect()
    }

    pub(super) fn doubt(&mut self, node: NodeId, now_ms: u64) {
        if let Some(peer) = self.all.get_mut(&node) {
            peer.owed_packet |= peer.tie.doubt(now_ms);
            self.active.insert(node);
        }
    }

    pub(super) fn send(&mut self, to: NodeId, message: Message) {
        if let Some(peer) = self.all.get_mut(&to).filter(|peer| peer.linked) {
            peer.outbox.push(message);
            self.active.insert(to);
        }
    }

    pub(super) fn hold(&mut self, job: u64, to: NodeId, message: Message) {
        if self.held.len() < MAX_HELD {
            self.held.push((job, to, message));
        }
    }

    /// Sends the held messages whose job is synced.
    pub(super) fn release(&mut self, is_synced: impl Fn(u64) -> bool) {
        let mut held = std::mem::take(&mut self.held);
        for (_, to, message) in held.extract_if(.., |(job, ..)| is_synced(*job)) {
            self.send(to, message);
        }
        self.held = held;
    }
}
