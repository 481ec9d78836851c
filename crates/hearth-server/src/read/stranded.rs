//! Which shards this node cannot serve, though another node may.
//!
//! A shard with no leader may only be electing one, or have too much to do, and no other node would
//! then serve it better. So it counts as stranded here only if this node has been without its leader
//! for a while, and another node has one, or most of its replicas cannot be heard, or they have long
//! failed to elect one. A node that may be on the far side of a split confirms no read, so all shards
//! are stranded there. None of this counts while the network is merely full.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_client::now_ms;
use hearth_core::GroupId;
use hearth_replica::{NodeId, ShardId};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::node::{Node, Request};

/// How long a shard must have been without a leader. An election takes less.
const GRACE: Duration = Duration::from_secs(1);
/// Replicas that hear each other and elect nobody for this long cannot vote, as after a reboot or on an empty disk.
/// Readers must hear of that well before they give up their texts.
const NO_ELECTION: Duration = Duration::from_secs(10);
/// How often such shards are looked at.
const PERIOD: Duration = Duration::from_millis(250);
/// How long the other nodes are given to name their leaders.
const ASK_WAIT: Duration = Duration::from_secs(1);

/// The shards that are stranded on this node.
pub(super) struct Stranded {
    node: Arc<Node>,
    shards: RwLock<BTreeSet<ShardId>>,
    /// Whether the catalog is among them, and most of all nodes give this one no word either.
    is_apart: AtomicBool,
    /// Whether there are any, which is asked for each message of each client.
    has_any: AtomicBool,
}

/// Asks for the leaders of these shards, where the asked node is in touch with them.
#[derive(Serialize, Deserialize)]
struct WhoLeads(Vec<ShardId>);

impl Request for WhoLeads {
    const NAME: &str = "who leads";
    type Reply = Vec<(ShardId, NodeId)>;
}

impl Stranded {
    /// It must be called inside the server's runtime, before the node starts.
    pub(super) fn start(node: Arc<Node>) -> Arc<Self> {
        let asked = node.clone();
        node.peers().on_request(move |_, WhoLeads(shards)| {
            let led = |shard| Some((shard, leader_of(&asked, shard)?));
            std::future::ready(shards.into_iter().filter_map(led).collect())
        });
        let stranded = Arc::new(Self {
            node,
            shards: RwLock::default(),
            is_apart: false.into(),
            has_any: false.into(),
        });
        tokio::spawn(stranded.clone().keep_watch());
        stranded
    }

    pub(super) fn has_any(&self) -> bool {
        self.has_any.load(Relaxed)
    }

    /// A group that this node has not heard of depends on the catalog.
    pub(super) fn has(&self, group: &GroupId) -> bool {
        let shard = self.node.shard_of(group).unwrap_or(ShardId::CATALOG);
        let is_stranded =
            |it| self.shards.read().contains(&it) && leader_of(&self.node, it).is_none();
        is_stranded(shard) || self.is_apart.load(Relaxed) && is_stranded(ShardId::CATALOG)
    }

    async fn keep_watch(self: Arc<Self>) {
        let (mut leaderless, mut apart_since) = (BTreeMap::<ShardId, Instant>::new(), None);
        loop {
            sleep(PERIOD).await;
            let (catalog, now) = (self.node.catalog(), Instant::now());
            let shards = (catalog.placements().keys().copied()).chain([ShardId::CATALOG]);
            leaderless = shards
                .filter(|it| leader_of(&self.node, *it).is_none())
                .filter(|it| !catalog.given_up().contains(it))
                .map(|it| (it, leaderless.get(&it).copied().unwrap_or(now)))
                .collect();
            let lasted = leaderless.iter().map(|(shard, at)| (*shard, now - *at));
            let stranded = self
                .judge(lasted.filter(|it| it.1 >= GRACE).collect())
                .await;
            let is_apart =
                stranded.contains(&ShardId::CATALOG) && !self.node.is_on_main_side(now_ms());
            apart_since = is_apart.then(|| apart_since.unwrap_or(now));
            (self.is_apart).store(apart_since.is_some_and(|at| now - at >= GRACE), Relaxed);
            self.has_any.store(!stranded.is_empty(), Relaxed);
            *self.shards.write() = stranded;
        }
    }

    /// Those of `shards`, which have had no leader here for so long, that are stranded.
    async fn judge(&self, shards: BTreeMap<ShardId, Duration>) -> BTreeSet<ShardId> {
        let (node, peers) = (&self.node, self.node.peers());
        let replicas = shards.keys().flat_map(|shard| node.voters_of(*shard));
        let heard = BTreeSet::from_iter(replicas.filter(|it| peers.is_heard(*it)));
        let question = WhoLeads(shards.keys().copied().collect());
        let ask = |peer: &NodeId| timeout(ASK_WAIT, peers.ask(*peer, &question));
        let replies = join_all(heard.iter().map(ask)).await;
        let leaders = BTreeMap::from_iter(replies.into_iter().flatten().flatten().flatten());

        let (linked, is_strained) = (peers.linked(), node.is_strained());
        let is_stranded = |shard: &ShardId, lasted: Duration| match leaders.get(shard) {
            Some(leader) => !is_strained || *leader != node.id() && !linked.contains(leader),
            None => {
                let replicas = node.voters_of(*shard);
                let is_there = |it: &&NodeId| **it == node.id() || heard.contains(it);
                let lacks_majority = 2 * replicas.iter().filter(is_there).count() <= replicas.len();
                !is_strained && (lacks_majority || lasted >= NO_ELECTION)
            }
        };
        let stranded = shards.iter().filter(|it| is_stranded(it.0, *it.1));
        stranded.map(|it| *it.0).collect()
    }
}

/// Other nodes answer for a replica that lags, but nothing stands in for a node's own catalog.
fn leader_of(node: &Node, shard: ShardId) -> Option<NodeId> {
    let route = node.route(shard);
    (route.leader).filter(|_| shard != ShardId::CATALOG || route.is_in_step())
}
