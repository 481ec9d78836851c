//! Which shards this node cannot serve, though another node may.
//!
//! A shard with no leader may only be electing one, or have too much to do, and no other node would
//! then serve it better. So it counts as stranded here only if this node has been without its leader
//! for a while, and either another node has one, or most of its replicas cannot be heard. Neither
//! counts while the network is merely full.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::GroupId;
use hearth_replica::{NodeId, ShardId};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::node::{Node, Request};

/// How long a shard must have been without a leader. An election takes less.
const GRACE: Duration = Duration::from_secs(1);
/// How often such shards are looked at.
const PERIOD: Duration = Duration::from_millis(250);
/// How long the other nodes are given to name their leaders.
const ASK_WAIT: Duration = Duration::from_secs(1);

/// The shards that are stranded on this node.
pub(super) struct Stranded {
    node: Arc<Node>,
    shards: RwLock<BTreeSet<ShardId>>,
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
        self.shards.read().contains(&shard) && leader_of(&self.node, shard).is_none()
    }

    async fn keep_watch(self: Arc<Self>) {
        let mut leaderless = BTreeMap::<ShardId, Instant>::new();
        loop {
            sleep(PERIOD).await;
            let (catalog, now) = (self.node.catalog(), Instant::now());
            let shards = (catalog.placements().keys().copied()).chain([ShardId::CATALOG]);
            leaderless = shards
                .filter(|it| leader_of(&self.node, *it).is_none())
                .filter(|it| !catalog.given_up().contains(it))
                .map(|it| (it, leaderless.get(&it).copied().unwrap_or(now)))
                .collect();
            let overdue = leaderless.iter().filter(|(_, at)| now - **at >= GRACE);
            let stranded = self.judge(overdue.map(|(it, _)| *it).collect()).await;
            self.has_any.store(!stranded.is_empty(), Relaxed);
            *self.shards.write() = stranded;
        }
    }

    /// Those of `shards`, which have no leader here, that another node may serve.
    async fn judge(&self, shards: Vec<ShardId>) -> BTreeSet<ShardId> {
        let (node, peers) = (&self.node, self.node.peers());
        let replicas = shards.iter().flat_map(|shard| node.voters_of(*shard));
        let heard = BTreeSet::from_iter(replicas.filter(|it| peers.is_heard(*it)));
        let question = WhoLeads(shards);
        let ask = |peer: &NodeId| timeout(ASK_WAIT, peers.ask(*peer, &question));
        let replies = join_all(heard.iter().map(ask)).await;
        let leaders = BTreeMap::from_iter(replies.into_iter().flatten().flatten().flatten());

        let (linked, is_strained) = (peers.linked(), node.is_strained());
        let is_stranded = |shard: &ShardId| match leaders.get(shard) {
            Some(leader) => !is_strained || *leader != node.id() && !linked.contains(leader),
            None => {
                let replicas = node.voters_of(*shard);
                let is_there = |it: &&NodeId| **it == node.id() || heard.contains(it);
                !is_strained && 2 * replicas.iter().filter(is_there).count() <= replicas.len()
            }
        };
        question.0.into_iter().filter(is_stranded).collect()
    }
}

/// Other nodes answer for a replica that lags, but nothing stands in for a node's own catalog.
fn leader_of(node: &Node, shard: ShardId) -> Option<NodeId> {
    let route = node.route(shard);
    (route.leader).filter(|_| shard != ShardId::CATALOG || route.is_in_step())
}
