//! The operator's word that data folders were moved, and are not old images.
//!
//! A node cannot tell the two apart, so a copy counts as lost until a leader has caught it up. Where
//! that leaves a shard no majority, only this word or a recovery lets it go on.

use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::Json;
use axum::extract::State;
use futures_util::future::join_all;
use hearth_replica::NodeId;
use hearth_replica::consensus::Consensus;
use serde::{Deserialize, Serialize};

use crate::node::{Node, Request};
use crate::ops::admin::{Admin, AdminArgs};
use crate::ops::list;

/// It covers the folder that the node has now. The reply says whether that was a copy in doubt.
#[derive(Serialize, Deserialize)]
struct Moved;

impl Request for Moved {
    const NAME: &str = "moved";
    type Reply = bool;
}

/// Who heard the word.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Heard {
    /// The nodes that were on copies.
    moved: Vec<NodeId>,
    unreached: Vec<NodeId>,
}

/// Has this node take the word from others.
pub(crate) fn listen(node: &Arc<Node>) {
    let this = node.clone();
    (node.peers()).on_request(move |_, Moved| {
        let was_copy = this.with_consensus(Consensus::accept_move);
        async { was_copy.await.unwrap_or(false) }
    });
}

/// Gives the word to every node.
pub(crate) async fn spread(State(Admin { node, .. }): State<Admin>) -> Json<Heard> {
    let (peers, all) = (node.peers(), node.all_known());
    let replies = join_all(all.iter().map(|peer| peers.ask(*peer, &Moved))).await;
    let mut heard = Heard::default();
    for (peer, reply) in all.into_iter().zip(replies) {
        match reply {
            Ok(true) => heard.moved.push(peer),
            Ok(false) => {}
            Err(_) => heard.unreached.push(peer),
        }
    }
    tracing::info!(nodes = ?heard.moved, "the operator says that data folders were moved");
    Json(heard)
}

/// The command `hearth cluster moved`.
pub(crate) fn run(admin: &AdminArgs) -> Result<()> {
    let Heard { moved, unreached } = admin.client()?.post("/moved", &())?;
    match moved.is_empty() {
        true => println!("No node that was reached is waiting on a copy."),
        false => println!("These nodes go on from moved folders: {}.", list(&moved)),
    }
    ensure!(
        unreached.is_empty(),
        "these nodes were not reached: {}; start them, and run this again",
        list(&unreached)
    );
    Ok(())
}
