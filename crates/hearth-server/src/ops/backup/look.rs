//! A node's answers to a backup that follows the cluster.

use std::collections::BTreeMap;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use futures_util::future::join_all;
use hearth_core::wire::ProblemCode;
use hearth_core::{Hash, PublicKey};
use hearth_replica::catalog::Heritage;
use hearth_replica::{NodeId, ShardId};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::lag::Report;
use super::roster::Roster;
use super::source::{CONFIRM_WAIT, Head, Heads, Next};
use super::take::{data_shards, given_up};
use crate::api::xrpc::{self, Failure};
use crate::format::FORMAT;
use crate::node::orders::book;
use crate::node::{Node, Request};
use crate::ops::admin::Admin;

/// Asks how far the cluster has come.
#[derive(Serialize, Deserialize)]
pub(super) struct Look {
    /// The format that the backup's folder is marked with. An earlier one is not named.
    #[serde(default)]
    pub(super) format: u32,
    /// The backup's cluster, once it has one. Another ignores the report.
    pub(super) host: Option<PublicKey>,
    pub(super) report: Report,
    /// The hash of its [pass](super::passes).
    pub(super) pass: Option<Hash>,
    /// The epoch and the number of groups in the catalog that the backup has.
    pub(super) catalog: Option<(u64, usize)>,
    /// The replicas that it would like to go on with, since each has layers of its own.
    pub(super) sources: BTreeMap<ShardId, NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Sight {
    pub(super) host: PublicKey,
    pub(super) serial: u32,
    /// The digest of the node's orders.
    pub(super) orders: Hash,
    /// It takes a majority of the catalog.
    pub(super) cluster: Option<Cluster>,
    /// The format of the node's data, or 0 from a release that does not say.
    #[serde(deserialize_with = "or_default")]
    pub(super) format: u32,
    #[serde(deserialize_with = "or_default")]
    pub(super) roster: Roster,
}

fn or_default<'de, T: Default + Deserialize<'de>, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

/// The cluster, as majorities confirmed it after the request had come.
#[derive(Serialize, Deserialize)]
pub(super) struct Cluster {
    pub(super) epoch: u64,
    pub(super) shards: u16,
    /// The catalog, unless the backup has it.
    pub(super) heritage: Option<Heritage>,
    /// One replica of each shard that has a majority.
    pub(super) heads: Vec<(NodeId, Head)>,
    /// The shards that the backup is not to wait for.
    pub(super) given_up: Vec<ShardId>,
}

impl Sight {
    /// Refuses a node whose own release could not restore a folder that this program has written.
    pub(super) fn of_this_format(self) -> anyhow::Result<Self> {
        anyhow::ensure!(
            self.format == FORMAT,
            "the node runs an earlier release; follow it with that release's program until it is upgraded"
        );
        Ok(self)
    }
}

/// Answers a [`Look`] with a [`Sight`].
pub(crate) async fn look(
    State(Admin { node, .. }): State<Admin>,
    headers: HeaderMap,
    body: Body,
) -> Result<Vec<u8>, Failure> {
    let look: Look = xrpc::input(body).await?;
    if look.format < FORMAT {
        let why = "this node's data is of a newer format than the backup's; upgrade `hearth cluster follow`";
        return Err(ProblemCode::InvalidRequest.because(why).into());
    }
    if look.host == Some(node.host()) {
        let peers = node.peers();
        peers.send_to_all(peers.linked().into_iter().chain([node.id()]), &look.report);
        (look.pass).inspect(|pass| super::passes::spread(&node, *pass, &headers));
    }
    let cluster = cluster(&node, &look).await;
    Ok(encode(&Sight {
        host: node.host(),
        serial: node.signing_key().warrant().serial,
        orders: book::digest(&node.orders.book()),
        cluster,
        format: FORMAT,
        roster: Roster::of_cluster(&node),
    }))
}

async fn cluster(node: &Node, look: &Look) -> Option<Cluster> {
    let heads = heads(node, &look.sources).await;
    let confirmed = timeout(CONFIRM_WAIT, node.confirm(ShardId::CATALOG)).await;
    confirmed.ok()?.ok()?;
    // Until a recovery has ended, the catalog may lack groups that the shards have.
    let catalog = Some(node.catalog()).filter(|it| it.is_founded() && !it.is_regrouping())?;
    let is_news = look.catalog < Some((catalog.epoch(), catalog.groups().len()));
    Some(Cluster {
        epoch: catalog.epoch(),
        shards: data_shards(&catalog).len() as u16,
        heritage: is_news.then(|| catalog.heritage()),
        heads: heads.into_iter().map(|it| (it.0, it.1)).collect(),
        given_up: given_up(node),
    })
}

/// Asks each node once about all its shards, and then the next replica of those that had no answer.
pub(super) async fn heads(
    node: &Node,
    sources: &BTreeMap<ShardId, NodeId>,
) -> Vec<(NodeId, Head, u64)> {
    let linked = node.peers().linked();
    let candidates = |shard| {
        let mut replicas = node.replicas(shard);
        replicas.retain(|it| *it == node.id() || linked.contains(it));
        replicas.shuffle(&mut rand::rng());
        // Another node may reach a leader that this one does not.
        let is_in_touch = |it: &NodeId| *it != node.id() || node.route(shard).leader.is_some();
        replicas.sort_by_key(|it| (is_in_touch(it), sources.get(&shard) == Some(it)));
        (shard, replicas)
    };
    let shards = data_shards(&node.catalog()).into_iter();
    let (mut waiting, mut found) = (BTreeMap::from_iter(shards.map(candidates)), Vec::new());
    // If a second replica cannot answer either, the shard waits for the next look.
    for _ in 0..2 {
        let mut asked = BTreeMap::<_, Vec<_>>::new();
        for (shard, replicas) in &mut waiting {
            if let Some(replica) = replicas.pop() {
                asked.entry(replica).or_default().push(*shard);
            }
        }
        let ask = async |(to, shards)| (to, ask(node, to, &Heads(shards)).await);
        for (from, heads) in join_all(asked.into_iter().map(ask)).await {
            for (head, term) in heads.into_iter().flatten() {
                waiting.remove(&head.shard);
                found.push((from, head, term));
            }
        }
    }
    found
}

/// Asks a node for a chunk, and answers with the [`Piece`](super::source::Piece), if any.
pub(crate) async fn chunk(
    State(Admin { node, .. }): State<Admin>,
    body: Body,
) -> Result<Vec<u8>, Failure> {
    let (from, next): (NodeId, Next) = xrpc::input(body).await?;
    Ok(encode(&ask(&node, from, &next).await.flatten()))
}

/// It does not wait for a node that is frozen.
async fn ask<R: Request>(node: &Node, to: NodeId, request: &R) -> Option<R::Reply> {
    tokio::select! {
        reply = node.peers().ask(to, request) => reply.ok(),
        () = node.peers().until_quiet(to), if to != node.id() => None,
    }
}

#[expect(clippy::expect_used, reason = "plain data")]
fn encode(reply: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(reply).expect("plain data")
}

#[test]
fn a_follower_refuses_a_node_of_an_earlier_release() {
    let earlier = (PublicKey([1; 32]), 1_u32, Hash([2; 32]), None::<Cluster>);
    let is_taken = |bytes: Vec<u8>| {
        postcard::from_bytes::<Sight>(&bytes)
            .unwrap()
            .of_this_format()
            .is_ok()
    };
    assert!(!is_taken(encode(&earlier)) && is_taken(encode(&(earlier, FORMAT))));
}
