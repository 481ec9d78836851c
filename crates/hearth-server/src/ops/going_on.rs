//! The operator's word that shards may go on from rebooted nodes, without the nodes that are away.
//!
//! A node cannot tell a reboot from an old image of its machine. If it is one, an absent node may have
//! the only copy of edits that the two had saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::Json;
use axum::extract::State;
use clap::Args;
use futures_util::future::join_all;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::node::{Node, Request};
use crate::ops::admin::{Admin, AdminArgs};
use crate::ops::list;

/// How long the shards get to resume.
const RESUME_WAIT: Duration = Duration::from_secs(20);
const ANSWER_WAIT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(200);

/// Shards that take no writes, each with the absent nodes that it waits for.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Waits(Vec<(ShardId, BTreeSet<NodeId>)>);

impl Waits {
    fn nodes(&self) -> String {
        list(BTreeSet::from_iter(self.0.iter().flat_map(|it| &it.1)))
    }

    fn shards(&self) -> String {
        list(self.0.iter().map(|it| it.0))
    }
}

/// Ends these waits, if there are any. The reply has those that the node has now.
#[derive(Serialize, Deserialize)]
struct Excuse(Waits);

impl Request for Excuse {
    const NAME: &str = "excuse";
    type Reply = Waits;
}

/// Has this node take the word from others.
pub(crate) fn listen(node: &Arc<Node>) {
    let this = node.clone();
    (node.peers()).on_request(move |_, Excuse(waits)| {
        let left = this.with_consensus(|consensus| {
            consensus.excuse(&waits.0.into_iter().collect());
            Waits(consensus.awaited().into_iter().collect())
        });
        async { left.await.unwrap_or_default() }
    });
}

async fn ask_all(node: &Node, request: &Excuse) -> Waits {
    let ask = |peer| timeout(ANSWER_WAIT, node.peers().ask(peer, request));
    let replies = join_all(node.all_known().into_iter().map(ask)).await;
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for (shard, nodes) in replies.into_iter().flatten().flatten().flat_map(|it| it.0) {
        all.entry(shard).or_default().extend(nodes);
    }
    Waits(all.into_iter().collect())
}

/// The waits of every node that is reached.
pub(crate) async fn waits(State(Admin { node, .. }): State<Admin>) -> Json<Waits> {
    Json(ask_all(&node, &Excuse(Waits::default())).await)
}

/// Gives the word to every node, and answers with the waits that it did not end.
pub(crate) async fn spread(
    State(Admin { node, .. }): State<Admin>,
    Json(waits): Json<Waits>,
) -> Json<Waits> {
    let (nodes, shards) = (waits.nodes(), waits.shards());
    tracing::warn!(
        nodes,
        shards,
        "the operator lets shards go on without nodes that are away"
    );
    let (request, deadline) = (Excuse(waits), Instant::now() + RESUME_WAIT);
    loop {
        let left = ask_all(&node, &request).await;
        if left.0.is_empty() || Instant::now() >= deadline {
            return Json(left);
        }
        sleep(PAUSE).await;
    }
}

#[derive(Debug, Args)]
pub(crate) struct GoOnArgs {
    /// Accepts that saved edits are lost, and their numbers given again, if a running node's machine was put back from an image.
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    node: AdminArgs,
}

impl GoOnArgs {
    /// The command `hearth cluster go-on`.
    pub(crate) fn run(self) -> Result<()> {
        let client = self.node.client()?;
        let waits: Waits = client.get("/go-on")?;
        if waits.0.is_empty() {
            println!("No node that was reached waits for another after a reboot.");
            return Ok(());
        }
        let (nodes, shards) = (waits.nodes(), waits.shards());
        ensure!(
            self.accept_loss,
            "after a reboot, these shards wait: {shards}. The safe remedy is to start these nodes: \
             {nodes}, each on its own data folder.\nIf no running node's machine or disk was put back from an image, going on \
             without them loses nothing. If one was, every edit that it has since saved with them \
             alone is lost, their numbers are given again, and the host halts when that comes out.\n\
             To go on, add --accept-loss. If in doubt, use `hearth cluster recover`, after which \
             members bring lost edits back"
        );
        let left: Waits = client.post("/go-on", &waits)?;
        ensure!(
            left.0.is_empty(),
            "these shards still wait: {}. Each needs a majority of its nodes, running on folders that \
             have lost nothing. Start these nodes: {}; or else use `hearth cluster recover`",
            left.shards(),
            left.nodes()
        );
        println!("Every shard that waited goes on, without these nodes: {nodes}.");
        Ok(())
    }
}
