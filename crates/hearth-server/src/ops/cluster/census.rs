//! Asking every node how it stands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hearth_replica::catalog::{
    CALL_OFF_S, Catalog, Effort, Efforts, FolderName, Health, Outlook, Progress,
};
use hearth_replica::consensus::Standing;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Steward;
use crate::bodies::{Erasing, Inheritance};
use crate::node::Request;

const ANSWER_WAIT: Duration = Duration::from_secs(2);
/// A node with less free space is given no more shards.
const ROOM_BYTES: u64 = 512 << 20;
/// How long moves wait for a node to hear of any of them.
const HEARING_WAIT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(super) struct Question;

impl Request for Question {
    const NAME: &str = "census";
    type Reply = Answer;
}

/// Has the receiver put the question to a node that the sender has no link to.
#[derive(Serialize, Deserialize)]
pub(super) struct QuestionOnward(pub(super) NodeId);

impl Request for QuestionOnward {
    const NAME: &str = "census onward";
    type Reply = Option<Answer>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Answer {
    has_room: bool,
    /// Whether its disk has stopped taking what it is given.
    is_held_up: bool,
    /// The nodes that it has long had no link to.
    unlinked: Vec<NodeId>,
    /// Those that it has one to now.
    linked: Vec<NodeId>,
    erasing: Erasing,
    /// The absent nodes without which it does not vote.
    awaits: BTreeSet<NodeId>,
    holdups: Holdups,
    /// Each of its replicas that has a log, unless it is stopping.
    standings: Option<Vec<(ShardId, Standing)>>,
    /// The edits a second that it decides now.
    rate: u64,
    /// The shards that wait because no majority has the same results.
    disputed: Vec<ShardId>,
    led: Vec<Led>,
    /// The shards whose bodies it is still copying.
    unfilled: BTreeSet<ShardId>,
    /// Those whose caches it has filled.
    filled: Vec<ShardId>,
    /// How many moves it had heard of before it looked for those.
    moves: u64,
    inheritances: Vec<Inheritance>,
    loads: Vec<(ShardId, u64)>,
    heats: Vec<(ShardId, u64)>,
    efforts: Vec<(ShardId, Effort)>,
    surge: bool,
    last_invited: NodeId,
    /// The newest node in its copy of the catalog.
    newest: NodeId,
    /// The shards with no leader of which it has bodies.
    stranded: Vec<ShardId>,
    /// The data folder that it runs on, unless it is stopping.
    pub(super) folder: Option<FolderName>,
}

/// What a node knows of the shards that a reboot has stopped.
#[derive(Default, Serialize, Deserialize)]
struct Holdups {
    /// Those in which it waits for its own vote.
    waits: Vec<ShardId>,
    /// The nodes on empty folders that hold up any shard here.
    empty: Vec<(ShardId, NodeId)>,
}

/// Each node that waits, with each empty node that it waits for. Its own log may be too old to name that one.
fn awaited_empty_nodes(all: &[(NodeId, Holdups)]) -> impl Iterator<Item = (NodeId, NodeId)> {
    all.iter().flat_map(move |(node, own)| {
        let empty = all.iter().flat_map(|it| &it.1.empty);
        let awaited = empty.filter(move |it| own.waits.contains(&it.0) && it.1 != *node);
        awaited.map(move |it| (*node, it.1))
    })
}

/// A shard that the node leads.
#[derive(Serialize, Deserialize)]
struct Led {
    shard: ShardId,
    term: u64,
    voters: Vec<NodeId>,
    /// The version of the placement, if the shard has reached it.
    settled_at: Option<u64>,
}

/// What all the answers come to.
pub(super) struct Census {
    pub(super) catalog: Arc<Catalog>,
    pub(super) outlook: Outlook,
    pub(super) erasing: BTreeMap<NodeId, Erasing>,
    pub(super) awaits: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The awaited nodes that run on empty folders.
    pub(super) empty: BTreeSet<NodeId>,
    /// Those of each node that has answered.
    standings: BTreeMap<NodeId, BTreeMap<ShardId, Standing>>,
    pub(super) rates: BTreeMap<NodeId, u64>,
    /// The newest node that each has heard of.
    pub(super) newest: BTreeMap<NodeId, NodeId>,
    /// What each shard's replicas have said of its heat, in order.
    heats: BTreeMap<ShardId, Vec<u64>>,
    pub(super) efforts: Efforts,
    pub(super) disputed: BTreeSet<ShardId>,
    /// Each shard's term and leader.
    pub(super) leaders: BTreeMap<ShardId, (u64, NodeId)>,
    /// The highest number that a node has had, or that a token is good for.
    pub(super) last_node: NodeId,
    /// The bodies that each node has of shards with no leader.
    pub(super) stranded: BTreeSet<(NodeId, ShardId)>,
}

/// Why a node that runs cannot help some shards to a leader.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(in crate::ops) enum Lack {
    /// It has no log of them.
    Empty,
    /// Its data folder is a copy.
    Copy,
    /// Its data folder is old or damaged.
    Loss,
}

/// The nodes that have yet to hear of some move: how many they have heard of, and since when.
#[derive(Default)]
pub(super) struct Laggards(BTreeMap<NodeId, (u64, Instant)>);

impl Laggards {
    /// Notes that `node` has heard of `heard` moves out of `all`. Says whether its catalog stands still,
    /// as on a disk that is full or hangs.
    fn is_stuck(&mut self, node: NodeId, heard: u64, all: u64, now: Instant) -> bool {
        let known = self.0.remove(&node).filter(|it| it.0 == heard);
        let since = known.map_or(now, |it| it.1);
        self.0
            .extend((heard < all).then_some((node, (heard, since))));
        heard < all && now - since >= HEARING_WAIT
    }
}

impl Steward {
    pub(super) async fn answer(self: Arc<Self>) -> Answer {
        let node = &self.node;
        // On full cores each wait for the consensus thread is long, and a node that answers late counts as away.
        let asked = node.with_consensus(|it| {
            let holdups = Holdups {
                waits: it.awaited().into_keys().collect(),
                empty: it.empty_to_excuse(),
            };
            let standings = Vec::from_iter(it.standings());
            (Some(it.folder()), it.is_held_up(), holdups, Some(standings))
        });
        let (status, asked) = tokio::join!(node.status(), asked);
        let (folder, is_held_up, holdups, standings) = asked.unwrap_or_default();
        let disputed = status.replicas.iter().filter(|(_, it)| it.disputed);
        let disputed = disputed.map(|(shard, _)| *shard).collect();
        let replicas = status.replicas.into_iter();
        let led = replicas.filter(|(shard, _)| node.route(*shard).leader == Some(node.id()));
        let led = led.map(|(shard, status)| Led {
            shard,
            term: status.term,
            voters: status.voters,
            settled_at: status.settled.then_some(status.placement_version),
        });
        let (loads, surge) = self.meter.read();
        let catalog = node.catalog();
        let mut stranded = Vec::from_iter(catalog.placements().keys().copied());
        stranded.retain(|it| node.route(*it).leader.is_none() && self.bodies.has_any(*it));
        let nodes = catalog.nodes().keys().copied();
        let is_unlinked =
            |it: &NodeId| self.away_s(*it) >= CALL_OFF_S && !node.peers().linked().contains(it);
        Answer {
            is_held_up,
            unlinked: nodes.filter(is_unlinked).collect(),
            linked: node.peers().linked(),
            has_room: (node.data().free_bytes()).is_ok_and(|free| free >= ROOM_BYTES),
            erasing: self.bodies.erasing(),
            awaits: status.awaits,
            holdups,
            standings,
            rate: self.meter.rate(),
            disputed,
            led: led.collect(),
            moves: moves_in(&catalog),
            unfilled: self.bodies.unfilled(),
            filled: self.bodies.filled(),
            inheritances: self.bodies.inheritances(),
            loads,
            heats: self.meter.heats(),
            efforts: self.meter.efforts(),
            surge,
            last_invited: self.door.last_invited(),
            newest: catalog.last_node(),
            stranded,
            folder,
        }
    }

    /// Fills in the answers of the nodes that only a third has a link to, and names those.
    async fn ask_onward(&self, answers: &mut [(NodeId, Option<Answer>)]) -> BTreeSet<NodeId> {
        let (peers, mut ways) = (self.node.peers(), BTreeMap::new());
        for (via, answer) in answers.iter() {
            ways.extend(
                answer
                    .iter()
                    .flat_map(|it| &it.linked)
                    .map(|to| (*to, *via)),
            );
        }
        let unasked = (answers.iter_mut()).filter(|it| it.1.is_none() && !peers.is_linked(it.0));
        let ask = async |(node, answer): &mut (NodeId, Option<Answer>)| {
            let reply = timeout(
                ANSWER_WAIT,
                peers.ask(*ways.get(node)?, &QuestionOnward(*node)),
            )
            .await;
            *answer = Some(reply.ok()?.ok()??);
            Some(*node)
        };
        let asking = Vec::from_iter(unasked.map(ask));
        join_all(asking).await.into_iter().flatten().collect()
    }

    pub(super) async fn census(&self) -> Census {
        let catalog = self.node.catalog();
        let ask = async |node: &NodeId| {
            let answer = timeout(ANSWER_WAIT, self.node.peers().ask(*node, &Question)).await;
            (*node, answer.ok().and_then(Result::ok))
        };
        let mut answers = join_all(catalog.nodes().keys().map(ask)).await;
        let afar = self.ask_onward(&mut answers).await;
        // The caches of a node that is stuck count for no more than those of one that is away.
        let (mut stuck, moves) = (Vec::new(), moves_in(&catalog));
        for (node, answer) in &mut answers {
            if let Some(answer) = answer
                && (self.laggards.lock()).is_stuck(*node, answer.moves, moves, Instant::now())
            {
                (answer.unfilled, answer.filled, answer.inheritances) = Default::default();
                stuck.push(*node);
            }
        }
        let (mut unfilled, mut lacks) = (Vec::new(), Vec::new());
        // A node that has yet to hear of a move does not know what it is to copy.
        let is_behind = |(node, answer): &(NodeId, Option<Answer>)| {
            (answer.as_ref()?.moves < moves).then_some(*node)
        };
        let behind = Vec::from_iter(answers.iter().filter_map(is_behind));
        for (shard, placement) in catalog.placements() {
            let is_awaited = |node| behind.contains(node) && !stuck.contains(node);
            let is_unsure = placement.nodes.iter().any(is_awaited);
            unfilled.extend((is_unsure && !catalog.lenders(*shard).is_empty()).then_some(*shard));
        }
        // Nor may it know of every shard that it has bodies of.
        let given_up =
            |node: &NodeId| Vec::from_iter(catalog.given_up().iter().map(|it| (*node, *it)));
        let stranded = behind.iter().flat_map(given_up).collect();
        let mut census = Census {
            outlook: Outlook::default(),
            erasing: BTreeMap::new(),
            awaits: BTreeMap::new(),
            empty: BTreeSet::new(),
            standings: BTreeMap::new(),
            rates: BTreeMap::new(),
            newest: BTreeMap::new(),
            heats: BTreeMap::new(),
            efforts: Efforts::new(),
            disputed: BTreeSet::new(),
            leaders: BTreeMap::new(),
            stranded,
            last_node: catalog.last_node(),
            catalog,
        };
        let (mut inheritances, mut filled, mut holdups) = (Vec::new(), Vec::new(), Vec::new());
        let leads = self.node.route(ShardId::CATALOG).leader == Some(self.node.id());
        for (node, answer) in answers {
            let health = match answer {
                Some(mut answer) => {
                    if !afar.contains(&node) {
                        self.note_back(node);
                    }
                    inheritances.append(&mut answer.inheritances);
                    holdups.push((node, std::mem::take(&mut answer.holdups)));
                    filled.extend(answer.filled.iter().map(|shard| (*shard, node)));
                    lacks.extend(answer.unfilled.iter().map(|shard| (*shard, node)));
                    let health = census.add(node, answer);
                    // It does not hear the catalog.
                    if leads && afar.contains(&node) {
                        Health::Away(self.away_s(node))
                    } else {
                        health
                    }
                }
                None => Health::Away(self.away_s(node)),
            };
            census.outlook.nodes.insert(node, health);
        }
        for (node, empty) in awaited_empty_nodes(&holdups) {
            census.awaits.entry(node).or_default().insert(empty);
            census.empty.insert(empty);
        }
        // Both must say so, or a node that has just come back would seem cut off. One that is afar may
        // have counted no time, for want of the catalog's leader.
        let said = census.outlook.cuts.clone();
        (census.outlook.cuts)
            .retain(|(one, other)| said.contains(&(*other, *one)) || afar.contains(other));
        // A replica that cannot reach its leader fills nothing, and counts as one that is away.
        let can_fill = |(shard, node): &(ShardId, NodeId)| {
            (census.leaders.get(shard)).is_none_or(|it| !census.outlook.is_cut_off(*node, &[it.1]))
        };
        unfilled.extend(lacks.into_iter().filter(can_fill).map(|(shard, _)| shard));
        for inheritance in inheritances {
            census.credit(&inheritance);
        }
        for (shard, node) in filled {
            (census.outlook.shards.entry(shard)).and_modify(|progress| progress.filled.push(node));
        }
        for shard in unfilled {
            (census.outlook.shards.entry(shard)).and_modify(|progress| progress.settled = false);
        }
        census
    }
}

fn moves_in(catalog: &Catalog) -> u64 {
    catalog.placements().values().map(|it| it.version).sum()
}

/// Adds one replica's word to the others', and gives their median. One that catches up sees many times the heat.
fn add_heat(heats: &mut Vec<u64>, heat: u64) -> u64 {
    heats.insert(heats.partition_point(|it| *it < heat), heat);
    heats.get(heats.len() / 2).copied().unwrap_or(heat)
}

impl Census {
    fn add(&mut self, node: NodeId, answer: Answer) -> Health {
        self.erasing.insert(node, answer.erasing);
        self.awaits.insert(node, answer.awaits);
        (self.standings).extend(answer.standings.map(|it| (node, BTreeMap::from_iter(it))));
        self.rates.insert(node, answer.rate);
        self.newest.insert(node, answer.newest);
        self.disputed.extend(answer.disputed);
        for led in answer.led {
            let is_newest = (self.leaders.get(&led.shard)).is_none_or(|it| it.0 < led.term);
            if is_newest && let Some(placement) = self.catalog.placements().get(&led.shard) {
                let progress = Progress {
                    voters: led.voters,
                    settled: led.settled_at == Some(placement.version),
                    filled: Vec::new(),
                    uncopied: self.catalog.lenders(led.shard).to_vec(),
                };
                self.outlook.shards.insert(led.shard, progress);
                self.leaders.insert(led.shard, (led.term, node));
            }
        }
        // A replica that is new or has restarted has seen only part of the load.
        for (shard, load) in answer.loads {
            let known = self.outlook.loads.entry(shard).or_default();
            *known = load.max(*known);
        }
        for (shard, heat) in answer.heats {
            let heat = add_heat(self.heats.entry(shard).or_default(), heat);
            self.outlook.heats.insert(shard, heat);
        }
        for (shard, effort) in answer.efforts {
            self.efforts.entry(shard).or_default().push((node, effort));
        }
        (self.stranded).extend(answer.stranded.iter().map(|shard| (node, *shard)));
        if answer.folder.is_none() || answer.folder != self.catalog.folder(node) {
            self.outlook.stand_ins.push(node);
        }
        self.outlook.surge |= answer.surge;
        self.last_node = self.last_node.max(answer.last_invited);
        (self.outlook.cuts).extend(answer.unlinked.iter().map(|other| (node, *other)));
        match answer.has_room {
            true if answer.is_held_up => Health::Stalled,
            true => Health::Up,
            false => Health::Full,
        }
    }

    fn credit(&mut self, inheritance: &Inheritance) {
        if let Some(progress) = self.outlook.shards.get_mut(&inheritance.shard)
            && self.catalog.placements()[&inheritance.shard].version == inheritance.version
        {
            progress
                .uncopied
                .retain(|it| !inheritance.copied.contains(it));
        }
    }

    /// How many of the shards with no leader `node` has no vote in, for each cause.
    pub(super) fn lacks(&self, node: NodeId) -> BTreeMap<Lack, usize> {
        let mut lacks = BTreeMap::new();
        let Some(standings) = self.standings.get(&node) else {
            return lacks;
        };
        for (shard, placement) in self.catalog.placements() {
            let lack = match standings.get(shard) {
                _ if self.leaders.contains_key(shard) => continue,
                _ if self.catalog.given_up().contains(shard) => continue,
                None if placement.nodes.contains(&node) => Lack::Empty,
                Some(Standing::Copied) => Lack::Copy,
                Some(Standing::Lost) => Lack::Loss,
                None | Some(Standing::Sound) => continue,
            };
            *lacks.entry(lack).or_default() += 1;
        }
        lacks
    }

    /// How many shards there are, but for those that are given up and have no leader.
    pub(super) fn living(&self) -> usize {
        self.outlook.living(&self.catalog).count()
    }

    /// How many shards have a leader, and just the voters that the catalog names.
    pub(super) fn settled(&self) -> usize {
        self.outlook.shards.values().filter(|it| it.settled).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rebooted_node_waits_for_an_empty_one_that_only_another_replica_knows_of() {
        let [sound, rebooted, emptied, other] = [1, 2, 3, 4].map(NodeId);
        let knows = Holdups {
            waits: Vec::new(),
            empty: vec![(ShardId(0), emptied), (ShardId(1), other)],
        };
        let waits = Holdups {
            waits: vec![ShardId(0)],
            empty: Vec::new(),
        };
        let all = [(sound, knows), (rebooted, waits)];
        assert!(awaited_empty_nodes(&all).eq([(rebooted, emptied)]));
    }

    #[test]
    fn a_replica_that_catches_up_does_not_make_its_shard_hotter() {
        let mut heats = Vec::new();
        let so_far = [12_000, 1_800, 1_700].map(|it| add_heat(&mut heats, it));
        assert_eq!(so_far, [12_000, 12_000, 1_800]);
    }

    #[test]
    fn a_node_is_stuck_only_while_it_is_behind_and_hears_of_no_move() {
        let (mut laggards, start) = (Laggards::default(), Instant::now());
        let mut is_stuck = |waits: u32, heard, all| {
            laggards.is_stuck(NodeId(1), heard, all, start + waits * HEARING_WAIT)
        };
        assert!(!is_stuck(0, 5, 5) && !is_stuck(1, 5, 6));
        assert!(is_stuck(2, 5, 7));
        assert!(!is_stuck(3, 6, 7) && !is_stuck(4, 7, 7) && !is_stuck(5, 7, 8));
    }
}
