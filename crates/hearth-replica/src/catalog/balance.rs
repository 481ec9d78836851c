//! Which shards should move next, as a pure function of the catalog and of how things stand.
//!
//! *Repairs* come first: leaving nodes that are drained or dead, reaching the wanted number of
//! replicas, and spreading them over zones. Then replicas and last leaders are *evened out*, among the
//! shards that have a leader and all their nodes. Each such move narrows a gap between two nodes, so the moves come to an end.
//! They begin only once a gap passes a margin, so small changes of load cause none.
//!
//! Evening out goes by minutes of load, and waits for a surge to end. But when *hot* shards are led or read from on
//! one node, a lead passes within seconds, and in a surge too. That copies nothing, and moves the shard's
//! [reader](reading_order) with it. To follow a hot shard is no reason to move, since such gains are within the noise.
//! Leads go by what they cost on each node, so a [slow](super::slowness) one has few, and no hot one that another could take.
//!
//! A working replica that is moved away stays on as a *lender*, with no vote, until the others have
//! copied its cached bodies. One that may have the only cache stays even while it is away.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;

use super::{Catalog, Change, Duty, NEIGHBOURS, NodeId, Placement, USUAL_PERCENT};

/// The most shards that a node is copying at once.
const ARRIVALS: usize = 4;
/// The most leaders that change in one round.
const LEADS: usize = 8;
/// A move is called off once its target has been away, or out of the shard's reach, for this long.
pub const CALL_OFF_S: u32 = 10;
/// What an idle shard weighs. All the load together weighs at most as much as all the shards.
const IDLE_WEIGHT: u64 = 1_000;
/// Fewer edits a second than this, in the whole cluster, weigh less than that.
const FULL_LOAD: u64 = 2_000;
/// A shard with this many live edits a second is hot.
const HOT: u64 = 500;
/// To hold a shard costs about this many times less than to lead it costs on top.
const LEAD_COST: u64 = 3;
/// The margin is the mean share divided by this.
const MARGIN_DIVISOR: u64 = 10;

/// How a node stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// It can take more shards.
    Up,
    /// It is up, but short of disk space.
    Full,
    /// It is up, but its disk makes no progress.
    Stalled,
    /// It has not been heard from for this many seconds.
    Away(u32),
}

/// How a shard stands, in the words of its leader.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The nodes that vote.
    pub voters: Vec<NodeId>,
    /// Whether they are just those of the catalog's placement, with none being added or swapped,
    /// and with their caches filled.
    pub settled: bool,
    /// The nodes that say that they have filled their caches.
    pub filled: Vec<NodeId>,
    /// The lenders from which no node of the placement has copied everything.
    pub uncopied: Vec<NodeId>,
}

impl Progress {
    /// Whether `nodes` have every saved body of a shard with this many replicas. One is only sure to be in a
    /// majority of the filled caches.
    fn is_cached_on(&self, nodes: &[NodeId], replicas: usize) -> bool {
        self.filled.iter().filter(|it| nodes.contains(it)).count() * 2 > replicas
    }

    /// Whether `lender` may have the only copy of a body, when the shard is `placed` on these nodes.
    pub fn needs(&self, lender: NodeId, placed: &[NodeId]) -> bool {
        self.uncopied.contains(&lender)
            && !(placed.len() > 1 && self.is_cached_on(placed, placed.len()))
    }
}

/// How a cluster stands.
#[derive(Clone, Debug, Default)]
pub struct Outlook {
    /// A node that is missing has only just gone away.
    pub nodes: BTreeMap<NodeId, Health>,
    /// A shard that is missing has no leader.
    pub shards: BTreeMap<ShardId, Progress>,
    /// The edits a second that each shard has kept up for minutes.
    pub loads: BTreeMap<ShardId, u64>,
    /// The live edits a second that each shard has kept up for some seconds.
    pub heats: BTreeMap<ShardId, u64>,
    /// Whether some node has far more to do than usual, or a crowd's backlog waits there.
    pub surge: bool,
    /// Whether shards have moved since the cluster was last at rest. The margin is then dropped.
    pub is_moving: bool,
    /// The nodes that run on another folder than [their own](Catalog::folder). They get no only copy.
    pub stand_ins: Vec<NodeId>,
    /// The first of each pair has had no link to the second for [`CALL_OFF_S`], though both are up.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// For how many seconds each [stalled](Health::Stalled) node has been so.
    pub stalled_s: BTreeMap<NodeId, u32>,
}

/// The moves to make now. Call it again once they are in the catalog.
pub fn balance(catalog: &Catalog, outlook: &Outlook) -> Vec<Change> {
    let mut board = Board::new(catalog, outlook);
    for (shard, progress) in &outlook.shards {
        board.repair(*shard, progress);
    }
    for shard in catalog.given_up() {
        board.release(*shard);
    }
    while board.moves.len() < LEADS && board.pass_hot_lead().is_some() {}
    while !outlook.surge && board.part_lone_hot_shards().is_some() {}
    if board.is_calm() {
        while board.even_replicas().is_some() {}
        let is_still = |shard: &ShardId| board.is_settled(*shard) || !board.is_whole(*shard);
        if board.moves.is_empty() && outlook.shards.keys().all(is_still) {
            while board.moves.len() < LEADS && board.even_leaders().is_some() {}
        }
    }
    let next = |(&shard, old): (&ShardId, &Placement)| {
        let nodes = board.moves.get(&shard).unwrap_or(&old.nodes).clone();
        let (version, lenders) = (old.version + 1, board.lenders(shard, &nodes));
        let is_news = nodes != old.nodes || lenders != catalog.lenders(shard);
        is_news.then_some(Change::Move(shard, Placement { version, nodes }, lenders))
    };
    let returned = (catalog.given_up().iter()).filter(|it| outlook.shards.contains_key(it));
    let moves = catalog.placements.iter().filter_map(next);
    moves
        .chain(returned.map(|shard| Change::TakeBack(*shard)))
        .collect()
}

/// Relays read from the replica for which this is least: the next after the leader by number, and the leader last.
pub fn reading_order(leader: Option<NodeId>, replica: NodeId) -> impl Ord {
    (Some(replica) <= leader, replica)
}

impl Outlook {
    /// Whether a shard is hot now.
    pub fn is_hot(&self, shard: ShardId) -> bool {
        self.heats.get(&shard) >= Some(&HOT)
    }

    /// Whether `node` cannot reach some of `others`.
    pub fn is_cut_off(&self, node: NodeId, others: &[NodeId]) -> bool {
        (others.iter())
            .any(|it| self.cuts.contains(&(node, *it)) || self.cuts.contains(&(*it, node)))
    }

    /// The shards that count: all but those that are given up, and have no leader.
    pub fn living<'a>(
        &self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (&'a ShardId, &'a Placement)> {
        (catalog.placements.iter()).filter(|(shard, _)| !self.is_lost(catalog, **shard))
    }

    /// Whether a shard is given up, and has no leader.
    pub fn is_lost(&self, catalog: &Catalog, shard: ShardId) -> bool {
        catalog.given_up().contains(&shard) && !self.shards.contains_key(&shard)
    }
}

/// Whether no shard or lead is moving, or is due to. A surge only puts moves off.
#[expect(
    clippy::indexing_slicing,
    reason = "a placement has a node, and each shard a weight"
)]
pub fn is_at_rest(
    catalog: &Catalog,
    outlook: &Outlook,
    leader_of: impl Fn(ShardId) -> Option<NodeId>,
) -> bool {
    let is_in_place = |(shard, placement): (&ShardId, &Placement)| {
        let preferred = placement.nodes[0];
        let could_lead = outlook.nodes.get(&preferred) == Some(&Health::Up);
        outlook.shards.get(shard).is_some_and(|it| it.settled)
            && catalog.lenders(*shard).is_empty()
            && (!could_lead || leader_of(*shard) == Some(preferred))
    };
    let later = Outlook {
        surge: false,
        ..outlook.clone()
    };
    !catalog.placements.is_empty()
        && outlook.living(catalog).all(is_in_place)
        && balance(catalog, &later).is_empty()
}

/// What one node has, with the moves so far.
#[derive(Clone, Copy, Default)]
struct Share {
    held: u64,
    led: u64,
    heat: u64,
    /// The heat of the hot shards that it leads, and of those that it leads or is read from.
    led_heat: u64,
    served_heat: u64,
    arrivals: usize,
}

struct Board<'a> {
    catalog: &'a Catalog,
    outlook: &'a Outlook,
    /// The nodes that can take more shards.
    takers: Vec<NodeId>,
    weights: BTreeMap<ShardId, u64>,
    shares: BTreeMap<NodeId, Share>,
    /// For each node, the others that it shares shards with, and how many.
    neighbours: BTreeMap<NodeId, BTreeMap<NodeId, i64>>,
    moves: BTreeMap<ShardId, Vec<NodeId>>,
}

impl<'a> Board<'a> {
    fn new(catalog: &'a Catalog, outlook: &'a Outlook) -> Self {
        // Every replica applies every edit, so where all nodes hold all shards, load has no say.
        let has_choice = catalog.with_duty(Duty::Serving).count() > catalog.policy.replicas;
        let total_load = outlook.loads.values().sum::<u64>().max(FULL_LOAD);
        let weigh = |shard: &ShardId| {
            let load = outlook.loads.get(shard).filter(|_| has_choice);
            let all = IDLE_WEIGHT * catalog.placements.len() as u64;
            (*shard, IDLE_WEIGHT + all * load.unwrap_or(&0) / total_load)
        };
        let is_up = |node: &NodeId| outlook.nodes.get(node) == Some(&Health::Up);
        let mut board = Self {
            catalog,
            outlook,
            takers: catalog.with_duty(Duty::Serving).filter(is_up).collect(),
            weights: catalog.placements.keys().map(weigh).collect(),
            shares: BTreeMap::new(),
            neighbours: BTreeMap::new(),
            moves: BTreeMap::new(),
        };
        for (shard, placement) in &catalog.placements {
            board.count(*shard, &placement.nodes, true);
        }
        board
    }

    /// Adds a placement to the nodes' shares, or takes it off.
    #[expect(
        clippy::indexing_slicing,
        reason = "a placement has a node, and each shard a weight"
    )]
    fn count(&mut self, shard: ShardId, nodes: &[NodeId], adds: bool) {
        let sign = if adds { 1 } else { -1 };
        let weight = sign * self.weights[&shard] as i64;
        let heat = sign * self.heat(shard) as i64;
        let hot = heat * i64::from(self.outlook.is_hot(shard));
        let (progress, reader) = (self.outlook.shards.get(&shard), reader_of(nodes, nodes[0]));
        for node in nodes {
            let share = self.shares.entry(*node).or_default();
            share.held = share.held.saturating_add_signed(weight);
            share.heat = share.heat.saturating_add_signed(heat);
            if *node == nodes[0] {
                share.led = share.led.saturating_add_signed(weight);
                share.led_heat = share.led_heat.saturating_add_signed(hot);
            }
            if [nodes[0], reader].contains(node) {
                share.served_heat = share.served_heat.saturating_add_signed(hot);
            }
            if progress.is_some_and(|it| !it.voters.contains(node)) {
                share.arrivals = share.arrivals.saturating_add_signed(sign as isize);
            }
            let neighbours = self.neighbours.entry(*node).or_default();
            for other in nodes.iter().filter(|other| *other != node) {
                *neighbours.entry(*other).or_default() += sign;
            }
            neighbours.retain(|_, shards| *shards > 0);
        }
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "a placement has a node, and each shard a weight"
    )]
    fn place(&mut self, shard: ShardId, mut nodes: Vec<NodeId>) {
        // The order is mixed, so that the shards of a dead leader do not all pass to one successor.
        let turn = usize::from(shard.0.wrapping_mul(40_503) >> 8) % (nodes.len() - 1).max(1);
        nodes[1..].rotate_left(turn);
        nodes[1..].sort_by_key(|node| self.catalog.slowness(*node));
        self.count(shard, self.placed(shard), false);
        self.count(shard, &nodes, true);
        self.moves.insert(shard, nodes);
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "a placement has a node, and each shard a weight"
    )]
    fn placed(&self, shard: ShardId) -> &'a [NodeId] {
        &self.catalog.placements[&shard].nodes
    }

    /// Whether a shard is free to begin another move. A dead lender stays one through that move.
    fn is_settled(&self, shard: ShardId) -> bool {
        self.outlook.shards.get(&shard).is_some_and(|it| it.settled)
            && (self.catalog.lenders(shard).iter()).all(|it| self.is_dead(*it))
    }

    /// The nodes that must stay beside `nodes`, which are to hold `shard` from now on.
    fn lenders(&self, shard: ShardId, nodes: &[NodeId]) -> Vec<NodeId> {
        let (placed, mut lenders) = (self.placed(shard), self.catalog.lenders(shard).to_vec());
        let is_leaving = |node: &NodeId| self.catalog.duty(*node) == Some(Duty::Leaving);
        if let Some(progress) = self.outlook.shards.get(&shard) {
            // A node that is restarting cannot say whether it has copied everything.
            let is_gone = |node: NodeId| self.is_away_for(node, CALL_OFF_S) || self.is_dead(node);
            let is_restarting = |node: &NodeId| self.is_away_for(*node, 0) && !is_gone(*node);
            let is_done = progress.settled && !placed.iter().any(is_restarting);
            // Only the operator gives up what may be the only cache.
            lenders.retain(|it| progress.needs(*it, placed) || !is_done && !is_gone(*it));
            let voters = || placed.iter().filter(|it| progress.voters.contains(it));
            lenders.extend(voters().filter(|it| !is_gone(**it)));
            if !progress.is_cached_on(&[nodes, &lenders].concat(), placed.len()) {
                lenders.extend(voters().filter(|it| is_gone(**it)));
            }
        } else if self.outlook.is_lost(self.catalog, shard) {
            // A disk that returns would hand the shard on at once, before it could be made a lender.
            lenders.extend(placed);
            lenders.retain(|it| !is_leaving(it));
        }
        lenders.retain(|it| shard != ShardId::CATALOG && !nodes.contains(it));
        lenders
    }

    /// Takes a shard that is lost off the nodes that are on their way out.
    fn release(&mut self, shard: ShardId) {
        if !self.outlook.is_lost(self.catalog, shard) {
            return;
        }
        let mut nodes = self.placed(shard).to_vec();
        nodes.retain(|node| self.catalog.duty(*node) == Some(Duty::Serving));
        while nodes.len() < self.placed(shard).len()
            && let Some(recruit) = self.recruit(&nodes, &[])
        {
            nodes.push(recruit);
        }
        // A shard has an odd number of replicas.
        nodes.truncate(nodes.len().saturating_sub(1) | 1);
        if !nodes.is_empty() && nodes != self.placed(shard) {
            self.place(shard, nodes);
        }
    }

    fn share(&self, node: NodeId) -> Share {
        self.shares.get(&node).copied().unwrap_or_default()
    }

    fn health(&self, node: NodeId) -> Health {
        *self.outlook.nodes.get(&node).unwrap_or(&Health::Away(0))
    }

    fn is_away_for(&self, node: NodeId, seconds: u32) -> bool {
        matches!(self.health(node), Health::Away(away_s) if away_s >= seconds)
    }

    fn is_dead(&self, node: NodeId) -> bool {
        self.is_away_for(node, self.catalog.policy.replace_after_s.max(1))
    }

    /// Whether `node` has been stalled for as long as a dead one is waited for, while the shard goes on without it.
    fn is_worn_out(&self, node: NodeId, voters: &[NodeId]) -> bool {
        let up = voters.iter().filter(|it| self.health(**it) == Health::Up);
        self.outlook.stalled_s.get(&node) >= Some(&self.catalog.policy.replace_after_s.max(1))
            && up.count() * 2 > voters.len()
    }

    fn must_leave(&self, node: NodeId) -> bool {
        self.catalog.duty(node) != Some(Duty::Serving) || self.is_dead(node)
    }

    /// How many of `nodes`, apart from `node` itself, are in its zone.
    fn zone_mates(&self, node: NodeId, nodes: &[NodeId]) -> usize {
        let zone = |node| self.catalog.nodes.get(node).map(|info| &info.zone);
        let others = nodes.iter().filter(|other| **other != node);
        others.filter(|other| zone(*other) == zone(&node)).count()
    }

    /// How many neighbours too many would be made if `node` came to share a shard with `nodes`.
    fn excess(&self, node: NodeId, nodes: &[NodeId]) -> usize {
        let is_extra = |(own, other): &(NodeId, NodeId)| {
            let known = self.neighbours.get(own);
            known.is_some_and(|it| it.len() >= NEIGHBOURS && !it.contains_key(other))
        };
        let pairs = nodes.iter().flat_map(|it| [(node, *it), (*it, node)]);
        pairs.filter(is_extra).count()
    }

    /// Whether `nodes` would keep the only copy in a folder that its node's own may yet hide.
    fn is_at_risk(&self, nodes: &[NodeId]) -> bool {
        matches!(nodes, [node] if self.outlook.stand_ins.contains(node))
    }

    /// Whether a newcomer cannot reach one of the nodes that may have to feed it.
    fn is_out_of_reach(&self, node: NodeId, nodes: &[NodeId], voters: &[NodeId]) -> bool {
        let is_cut_off = |others| self.outlook.is_cut_off(node, others);
        !voters.contains(&node) && (is_cut_off(nodes) || is_cut_off(voters))
    }

    /// The best node to add to `nodes`. One that votes already has nothing to copy.
    fn recruit(&self, nodes: &[NodeId], voters: &[NodeId]) -> Option<NodeId> {
        let free = self.takers.iter().filter(|node| !nodes.contains(node));
        free.copied().min_by_key(|node| {
            (
                self.is_out_of_reach(*node, nodes, voters),
                self.outlook.stand_ins.contains(node),
                self.zone_mates(*node, nodes),
                !voters.contains(node),
                self.excess(*node, nodes),
                self.share(*node).held,
            )
        })
    }

    fn repair(&mut self, shard: ShardId, progress: &Progress) {
        let Some(nodes) = self.repaired(shard, progress) else {
            return;
        };
        let may_take = |node: &NodeId| {
            progress.voters.contains(node)
                || self.placed(shard).contains(node)
                || self.share(*node).arrivals < ARRIVALS && !self.is_at_risk(&nodes)
        };
        if nodes != self.placed(shard) && nodes.iter().all(may_take) {
            self.place(shard, nodes);
        }
    }

    fn repaired(&self, shard: ShardId, progress: &Progress) -> Option<Vec<NodeId>> {
        let mut nodes = self.catalog.placements.get(&shard)?.nodes.clone();
        let (wanted, voters) = (self.catalog.policy.replicas, &progress.voters);
        while nodes.len() > wanted {
            let worst = nodes.iter().copied().max_by_key(|node| {
                let troubles = (self.must_leave(*node), self.is_away_for(*node, 0));
                let crowding = (self.zone_mates(*node, &nodes), self.share(*node).held);
                (
                    troubles,
                    self.health(*node) != Health::Up,
                    !voters.contains(node),
                    crowding,
                )
            })?;
            nodes.retain(|node| *node != worst);
        }
        for node in nodes.clone() {
            let cannot_arrive = !voters.contains(&node)
                && (self.is_away_for(node, CALL_OFF_S)
                    || matches!(self.health(node), Health::Full | Health::Stalled));
            // Working replicas leave one at a time, so that each newcomer has caches to copy from.
            let may_leave = !voters.contains(&node)
                || self.is_away_for(node, 0)
                || self.is_settled(shard) && nodes == self.placed(shard);
            let others = without(&nodes, node);
            let must_go = (self.must_leave(node) || self.is_worn_out(node, voters)) && may_leave
                || cannot_arrive;
            let is_out_of_reach = |node| self.is_out_of_reach(node, &others, voters);
            if (must_go || is_out_of_reach(node))
                && let Some(recruit) = self.recruit(&others, voters)
                && (must_go || !is_out_of_reach(recruit))
            {
                nodes = [others, vec![recruit]].concat();
            }
        }
        // Two at a time, as an even number of replicas survives no more faults than one fewer.
        // A node that is being emptied leaves first, or there might be none left to take its place.
        while nodes.len() < wanted
            && nodes
                .iter()
                .all(|it| self.catalog.duty(*it) == Some(Duty::Serving))
            && let Some(first) = self.recruit(&nodes, voters)
            && let Some(second) = self.recruit(&[&nodes[..], &[first]].concat(), voters)
        {
            nodes.extend([first, second]);
        }
        if nodes == self.placed(shard) && self.is_settled(shard) && self.is_whole(shard) {
            let crowding = |node: &NodeId| (self.zone_mates(*node, &nodes), self.share(*node).held);
            let crowded = nodes.iter().copied().max_by_key(crowding)?;
            let others = without(&nodes, crowded);
            let recruit = self.recruit(&others, voters)?;
            if self.zone_mates(recruit, &others) < self.zone_mates(crowded, &others)
                && !self.outlook.is_cut_off(recruit, &nodes)
            {
                nodes = [others, vec![recruit]].concat();
            }
        }
        self.lead_past_cuts(shard, &mut nodes, voters);
        Some(nodes)
    }

    /// Gives the lead to a voter that reaches all whom it must feed, if the first of `nodes` does not. Those are
    /// a shard's newcomers, and for the catalog every node.
    fn lead_past_cuts(&self, shard: ShardId, nodes: &mut [NodeId], voters: &[NodeId]) {
        let fed = self.fed(shard, nodes, voters);
        let reaches_all = |node: &NodeId| !self.outlook.is_cut_off(*node, &fed);
        let could_lead = |node: &NodeId| {
            reaches_all(node)
                && voters.contains(node)
                && self.health(*node) == Health::Up
                && !self.outlook.is_cut_off(*node, voters)
        };
        if !nodes.first().is_none_or(reaches_all)
            && let Some(place) = nodes.iter().position(could_lead)
        {
            nodes.swap(0, place);
        }
    }

    fn fed(&self, shard: ShardId, nodes: &[NodeId], voters: &[NodeId]) -> Vec<NodeId> {
        match shard {
            ShardId::CATALOG => self.catalog.nodes.keys().copied().collect(),
            _ => Vec::from_iter(nodes.iter().copied().filter(|it| !voters.contains(it))),
        }
    }

    /// Whether nothing is surging or waiting for a repair.
    fn is_calm(&self) -> bool {
        let needs_no_repair = |shard: &ShardId| {
            let nodes = self.placed(*shard);
            nodes.len() == self.catalog.policy.replicas
                && !nodes.iter().any(|it| self.must_leave(*it))
        };
        !self.outlook.surge && self.outlook.shards.keys().all(needs_no_repair)
    }

    /// Whether none of a shard's nodes is away.
    fn is_whole(&self, shard: ShardId) -> bool {
        !(self.placed(shard).iter()).any(|node| self.is_away_for(*node, 0))
    }

    /// The shards that have all their nodes and no change under way, with their weights and nodes.
    #[expect(
        clippy::indexing_slicing,
        reason = "a placement has a node, and each shard a weight"
    )]
    fn movable(&self) -> impl Iterator<Item = (ShardId, u64, &'a [NodeId])> {
        let is_still = |shard: &ShardId| {
            !self.moves.contains_key(shard) && self.is_settled(*shard) && self.is_whole(*shard)
        };
        let still = self.catalog.placements.keys().copied().filter(is_still);
        still.map(|shard| (shard, self.weights[&shard], self.placed(shard)))
    }

    fn margin(&self, part: impl Fn(&Share) -> u64) -> u64 {
        if self.outlook.is_moving {
            return 0;
        }
        let total: u64 = self.shares.values().map(part).sum();
        total / self.takers.len().max(1) as u64 / MARGIN_DIVISOR
    }

    fn heat(&self, shard: ShardId) -> u64 {
        self.outlook.heats.get(&shard).copied().unwrap_or(0)
    }

    /// A shard with one replica has no lead to pass. So a hot one is moved away from a hotter one, to a node that will
    /// then have a quarter less to do than they had.
    fn part_lone_hot_shards(&mut self) -> Option<()> {
        let way_out = |(shard, _, nodes): (ShardId, u64, &[NodeId])| {
            let (&[from], heat @ HOT..) = (nodes, self.heat(shard)) else {
                return None;
            };
            let mut beside = (self.catalog.placements.iter()).filter(|it| it.1.nodes == nodes);
            beside.find(|it| (self.heat(*it.0), *it.0) > (heat, shard))?;
            let takers = self.takers.iter().copied().filter(|to| {
                4 * (self.share(*to).heat + heat) <= 3 * self.share(from).heat
                    && self.share(*to).arrivals < ARRIVALS
                    && !self.outlook.is_cut_off(*to, nodes)
                    && !self.outlook.stand_ins.contains(to)
            });
            let to = takers.min_by_key(|to| (self.share(*to).heat / HOT, self.share(*to).held))?;
            Some((shard, to))
        };
        let (shard, to) = self.movable().find_map(way_out)?;
        self.place(shard, vec![to]);
        Some(())
    }

    /// Whether a move would bring a hot shard to a node that is then hotter than the one that it leaves.
    fn would_heat(&self, shard: ShardId, from: NodeId, to: NodeId) -> bool {
        let heat = self.heat(shard);
        heat >= HOT && self.share(to).heat + heat >= self.share(from).heat
    }

    /// Makes the best move to the lightest node that has one, and if it can, one that gives no node too many
    /// neighbours. The catalog has no load to even out.
    #[expect(
        clippy::indexing_slicing,
        reason = "a placement has a node, and each shard a weight"
    )]
    fn even_replicas(&mut self) -> Option<()> {
        let margin = self.margin(|share| share.held);
        let mut takers = self.takers.clone();
        takers.retain(|node| !self.outlook.stand_ins.contains(node));
        takers.sort_by_key(|node| self.share(*node).held);
        let best_for = |to: NodeId| {
            let movable = self.movable().filter(|(shard, _, nodes)| {
                *shard != ShardId::CATALOG
                    && !nodes.contains(&to)
                    && !self.outlook.is_cut_off(to, nodes)
            });
            let all = movable.flat_map(|it| it.2.iter().map(move |from| (it, *from)));
            let worthwhile = all.filter_map(|((shard, weight, nodes), from)| {
                let gain = gain(self.share(from).held, self.share(to).held, weight, margin)?;
                let others = without(nodes, from);
                let keeps_zones = self.zone_mates(to, &others) <= self.zone_mates(from, &others);
                let excess = Reverse(self.excess(to, &others));
                let is_harmless = keeps_zones && !self.would_heat(shard, from, to);
                is_harmless.then_some((excess, gain, from != nodes[0], Reverse(shard), others))
            });
            let (Reverse(excess), .., Reverse(shard), others) = worthwhile.max()?;
            Some((excess, to, shard, [others, vec![to]].concat()))
        };
        let mut moves = takers.into_iter().filter_map(best_for).peekable();
        let first = moves.peek()?.clone();
        let (_, to, shard, nodes) = moves.find(|it| it.0 == 0).unwrap_or(first);
        drop(moves);
        // Giving to the next lightest meanwhile would mean moving that shard twice.
        (self.share(to).arrivals < ARRIVALS).then(|| self.place(shard, nodes))
    }

    /// Each lead that could pass now: its shard and weight, the leader, and a node that could take it.
    fn lead_passes(&self) -> impl Iterator<Item = (ShardId, u64, NodeId, NodeId)> {
        self.movable().flat_map(move |(shard, weight, nodes)| {
            let could_lead = move |to: &&NodeId| {
                self.health(**to) == Health::Up
                    && !(self.outlook).is_cut_off(**to, &self.fed(shard, nodes, &[]))
            };
            let takers = nodes.iter().skip(1).filter(could_lead);
            takers.filter_map(move |to| Some((shard, weight, *nodes.first()?, *to)))
        })
    }

    fn pass_lead(&mut self, shard: ShardId, to: NodeId) {
        self.place(shard, [vec![to], without(self.placed(shard), to)].concat());
    }

    /// What a node's leads cost it, with whatever its replicas cost it beyond the usual.
    fn burden(&self, node: NodeId) -> u64 {
        let (Share { held, led, .. }, slowness) = (self.share(node), self.catalog.slowness(node));
        (slowness * led + (slowness - USUAL_PERCENT) * held / LEAD_COST) / USUAL_PERCENT
    }

    /// How crowded a hot shard would be under `leader`: what hot leads would cost that node, and what leads and
    /// readers would cost the busier of that node and the reader.
    fn crowding(&self, shard: ShardId, leader: NodeId) -> (u64, u64) {
        let (heat, nodes) = (self.heat(shard), self.placed(shard));
        let first = nodes.first().copied().unwrap_or(leader);
        let served = |node| {
            let is_counted = [first, reader_of(nodes, first)].contains(&node);
            self.catalog.slowness(node)
                * (self.share(node).served_heat + heat * u64::from(!is_counted))
        };
        let led = self.share(leader).led_heat + heat * u64::from(leader != first);
        (
            self.catalog.slowness(leader) * led,
            served(leader).max(served(reader_of(nodes, leader))),
        )
    }

    /// Passes the lead of a hot shard if that takes three tenths off either [crowding](Self::crowding), and adds nothing
    /// to that of leads. So three shards' work on a node is evened to two, but two are not traded for two unless one is
    /// far cooler. The coolest shard gives way, and to the replica that follows least.
    fn pass_hot_lead(&mut self) -> Option<()> {
        let hot = self.lead_passes().filter(|it| self.outlook.is_hot(it.0));
        let worthwhile = hot.filter_map(|(shard, _, from, to)| {
            let (before, after) = (self.crowding(shard, from), self.crowding(shard, to));
            let is_less = |after: u64, before: u64| 10 * after <= 7 * before;
            let parts_leads = is_less(after.0, before.0);
            let cost = (!parts_leads, after, self.share(to).heat, shard, to);
            (parts_leads || after.0 <= before.0 && is_less(after.1, before.1)).then_some(cost)
        });
        let (.., shard, to) = worthwhile.min()?;
        self.pass_lead(shard, to);
        Some(())
    }

    /// It leaves alone a shard that is nearly hot, which may only just have been parted from another.
    fn even_leaders(&mut self) -> Option<()> {
        let margin = self.margin(|share| share.led);
        let worthwhile = self.lead_passes().filter_map(|(shard, weight, from, to)| {
            let slowness = (self.catalog.slowness(from) + self.catalog.slowness(to)) / 2;
            let cost = weight * slowness / USUAL_PERCENT;
            let gain = gain(self.burden(from), self.burden(to), cost, margin)?;
            (self.heat(shard) < HOT / 2).then_some((gain, Reverse(shard), to))
        });
        let (_, Reverse(shard), to) = worthwhile.max()?;
        self.pass_lead(shard, to);
        Some(())
    }
}

/// How much passing `weight` between two shares lowers the sum of their squares, if it is worth it.
fn gain(from: u64, to: u64, weight: u64, margin: u64) -> Option<u64> {
    (from > to + weight + margin).then(|| weight * (from - to - weight))
}

fn reader_of(nodes: &[NodeId], leader: NodeId) -> NodeId {
    let first = nodes
        .iter()
        .min_by_key(|it| reading_order(Some(leader), **it));
    first.copied().unwrap_or(leader)
}

fn without(nodes: &[NodeId], node: NodeId) -> Vec<NodeId> {
    nodes.iter().copied().filter(|it| *it != node).collect()
}
