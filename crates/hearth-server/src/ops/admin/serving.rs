//! Whether a load balancer should send clients to this node.
//!
//! `/ready` cannot say that. It tells an operator when the next node may be restarted, so one shard
//! without a majority makes every node unready, though the other shards go on. Here a node stands
//! back only for one that serves more, so some node always stays while any shard has a leader.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use futures_util::future::join_all;
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Admin;
use crate::bodies::Bodies;
use crate::node::{Node, Request};

/// A node that takes longer is not stood back for. A balancer's probe often has only a second.
const ASK_WAIT: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct HowMuch;

impl Request for HowMuch {
    const NAME: &str = "serving";
    type Reply = Reach;
}

/// How much a node can serve. The greater is the better.
#[derive(PartialEq, PartialOrd, Serialize, Deserialize)]
struct Reach {
    ready: bool,
    /// The shards of groups whose leaders it knows.
    shards: usize,
}

impl Reach {
    async fn of(node: &Node, bodies: &Bodies) -> Self {
        let ready = node.status().await.ready && !bodies.hangs();
        let is_led = |it: &&ShardId| **it != ShardId::CATALOG && node.route(**it).leader.is_some();
        let shards = node.catalog().placements().keys().filter(is_led).count();
        Self { ready, shards }
    }
}

/// Has this node answer the others' questions.
pub(crate) fn answer_peers(Admin { node, bodies, .. }: &Admin) {
    let parts = (node.clone(), bodies.clone());
    node.peers().on_request(move |_, HowMuch| {
        let (node, bodies) = parts.clone();
        async move { Reach::of(&node, &bodies).await }
    });
}

pub(super) async fn serving(
    State(Admin { node, bodies, .. }): State<Admin>,
) -> (StatusCode, &'static str) {
    let own = Reach::of(&node, &bodies).await;
    if own.ready || own.shards > 0 && !has_better(&node, &own).await {
        (StatusCode::OK, "serving\n")
    } else {
        (
            StatusCode::SERVICE_UNAVAILABLE,
            "not serving; see /status\n",
        )
    }
}

async fn has_better(node: &Node, own: &Reach) -> bool {
    let peers = node.peers();
    let heard = peers.linked().into_iter().filter(|it| peers.is_heard(*it));
    let replies = join_all(heard.map(|peer| timeout(ASK_WAIT, peers.ask(peer, &HowMuch)))).await;
    replies.into_iter().flatten().flatten().any(|it| it > *own)
}
