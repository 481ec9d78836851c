//! Packets between nodes: delayed, dropped, repeated, reordered, or stopped one way.

use std::collections::{BTreeMap, BTreeSet};

use hearth_replica::NodeId;
use rand::Rng;

/// A large network forgets a way that has carried nothing for this long.
const IDLE_MS: u64 = 2_000;

/// How the network treats packets.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// The share that is lost.
    pub loss: f64,
    /// The share that arrives twice.
    pub repeats: f64,
    /// The share that is held up for seconds.
    pub stragglers: f64,
    /// Each takes up to this long, so they can pass each other.
    pub delay_ms: u64,
}

impl Weather {
    /// Every packet arrives once, in order, after a millisecond.
    pub const FAIR: Self = Self {
        loss: 0.0,
        repeats: 0.0,
        stragglers: 0.0,
        delay_ms: 1,
    };
}

pub(super) enum Arrival {
    Packet(Vec<u8>),
    LinkUp,
    LinkDown,
}

/// A way on which packets queue.
#[derive(Default)]
pub(super) struct Narrows {
    pub(super) bytes_per_ms: u64,
    pub(super) carried_bytes: u64,
    /// When all that is queued will have passed.
    free_ms: u64,
}

pub(super) struct Network {
    pub(super) weather: Weather,
    /// Nothing passes from the first of each pair to the second.
    pub(super) cuts: BTreeSet<(NodeId, NodeId)>,
    /// What passes from the first of each pair to the second takes this much longer.
    pub(super) lags_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// The ways that are thin.
    pub(super) narrows: BTreeMap<(NodeId, NodeId), Narrows>,
    /// A packet on a way that has been idle for [`IDLE_MS`] is up to this late, and so is all behind it.
    pub(super) waking_ms: u64,
    /// When each way was last used, or will have woken.
    awake_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// By receiver, time of arrival and order of sending.
    in_flight: BTreeMap<(NodeId, u64, u64), (NodeId, Arrival)>,
    sent: u64,
}

impl Network {
    pub(super) fn new() -> Self {
        Self {
            weather: Weather::FAIR,
            cuts: BTreeSet::new(),
            lags_ms: BTreeMap::new(),
            narrows: BTreeMap::new(),
            waking_ms: 0,
            awake_ms: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            sent: 0,
        }
    }

    pub(super) fn send(
        &mut self,
        rng: &mut impl Rng,
        now_ms: u64,
        from: NodeId,
        to: NodeId,
        bytes: Vec<u8>,
    ) {
        let weather = self.weather;
        if self.cuts.contains(&(from, to)) || rng.random_bool(weather.loss) {
            return;
        }
        let mut lag_ms = self.lags_ms.get(&(from, to)).copied().unwrap_or(0);
        if let Some(way) = self.narrows.get_mut(&(from, to)) {
            way.carried_bytes += bytes.len() as u64;
            way.free_ms = way.free_ms.max(now_ms) + bytes.len() as u64 / way.bytes_per_ms;
            lag_ms += way.free_ms - now_ms;
        }
        if self.waking_ms > 0 {
            let awake_ms = self.awake_ms.entry((from, to)).or_insert(now_ms);
            *awake_ms = match now_ms >= *awake_ms + IDLE_MS {
                true => now_ms + rng.random_range(0..=self.waking_ms),
                false => now_ms.max(*awake_ms),
            };
            lag_ms += *awake_ms - now_ms;
        }
        let repeat = rng.random_bool(weather.repeats).then(|| bytes.clone());
        for bytes in repeat.into_iter().chain([bytes]) {
            let is_straggler = rng.random_bool(weather.stragglers);
            let delay_ms = rng.random_range(
                1..=if is_straggler {
                    4_000
                } else {
                    weather.delay_ms
                },
            );
            self.schedule(now_ms + lag_ms + delay_ms, from, to, Arrival::Packet(bytes));
        }
    }

    pub(super) fn schedule(&mut self, at_ms: u64, from: NodeId, to: NodeId, arrival: Arrival) {
        self.sent += 1;
        self.in_flight
            .insert((to, at_ms, self.sent), (from, arrival));
    }

    /// The packets that are on their way from one node to another and arrive at `at_ms`.
    pub(super) fn peek(
        &self,
        from: NodeId,
        to: NodeId,
        at_ms: u64,
    ) -> impl Iterator<Item = &Vec<u8>> {
        let due = self.in_flight.range((to, at_ms, 0)..(to, at_ms + 1, 0));
        due.filter_map(move |(_, sent)| match sent {
            (sender, Arrival::Packet(bytes)) if *sender == from => Some(bytes),
            _ => None,
        })
    }

    /// The next thing that has reached `to`, and its sender.
    pub(super) fn receive(&mut self, to: NodeId, now_ms: u64) -> Option<(NodeId, Arrival)> {
        let (key, _) = self
            .in_flight
            .range((to, 0, 0)..(to, now_ms + 1, 0))
            .next()?;
        self.in_flight.remove(&{ *key })
    }

    /// Drops the packets for a node that are still on a way which is now cut. Its new process would not get them.
    pub(super) fn drop_cut_off(&mut self, id: NodeId) {
        self.in_flight.retain(|(to, ..), (from, arrival)| {
            *to != id || !matches!(arrival, Arrival::Packet(_)) || !self.cuts.contains(&(*from, id))
        });
    }
}
