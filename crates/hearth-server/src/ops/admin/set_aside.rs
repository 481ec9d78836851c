//! Showing the operator the copies that nodes have set aside, and freeing their space.

use std::io;
use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::Json;
use axum::body::Body;
use axum::extract::State;
use clap::Args;
use futures_util::future::join_all;
use hearth_replica::NodeId;
use hearth_replica::consensus::Consensus;
use hearth_store::{state, wal};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::{Admin, AdminArgs};
use crate::api::xrpc::{self, Failure};
use crate::node::{Node, Request};

#[derive(Debug, Args)]
pub(crate) struct SetAsideArgs {
    /// Removes them for good. A node does that only while every shard has a leader.
    #[arg(long)]
    free: bool,
    #[command(flatten)]
    admin: AdminArgs,
}

#[derive(Serialize, Deserialize)]
struct Survey {
    free: bool,
}

/// Each file's place in the data folder and its size, or why the node does not say.
type Files = Result<Vec<(String, u64)>, String>;

impl Request for Survey {
    const NAME: &str = "set aside";
    type Reply = Files;
}

impl SetAsideArgs {
    pub(crate) fn run(self) -> Result<()> {
        let survey = Survey { free: self.free };
        let nodes: Vec<(NodeId, Files)> = self.admin.client()?.post("/set-aside", &survey)?;
        let (mut total_bytes, mut troubles) = (0, Vec::new());
        for (node, files) in nodes {
            let files = files.map_err(|why| troubles.push(format!("node {node} {why}")));
            for (name, size_bytes) in files.unwrap_or_default() {
                println!("node {node}  {name}  {size_bytes} bytes");
                total_bytes += size_bytes;
            }
        }
        let are = if self.free {
            "were freed"
        } else {
            "are set aside"
        };
        println!("{total_bytes} bytes {are}.");
        ensure!(troubles.is_empty(), troubles.join("; "));
        Ok(())
    }
}

/// Has this node answer the one that the operator asks.
pub(crate) fn listen(node: &Arc<Node>) {
    let this = node.clone();
    (node.peers()).on_request(move |_, Survey { free }| answer(this.clone(), free));
}

async fn answer(node: Arc<Node>, free: bool) -> Files {
    let is_whole = |it: &mut Consensus| it.lacks_nothing() && !it.catalog().is_halted();
    if free && node.with_consensus(is_whole).await != Some(true) {
        return Err(
            "keeps its files, since it is not ready, a shard has no leader or the host has halted"
                .into(),
        );
    }
    let files = spawn_blocking(move || files(&node, free)).await;
    let files = files.unwrap_or_else(|error| Err(error.into()));
    files.map_err(|error| format!("cannot use its data folder: {error}"))
}

fn files(node: &Node, free: bool) -> io::Result<Vec<(String, u64)>> {
    let mut files = Vec::new();
    let of_state: fn(&str) -> bool = state::is_set_aside;
    let kinds = [("state", of_state), ("wal", wal::is_set_aside)];
    for (folder, is_set_aside) in kinds {
        let disk = node.data().folder(folder)?;
        for name in disk.list()?.iter().filter(|it| is_set_aside(it)) {
            files.push((format!("{folder}/{name}"), disk.open(name)?.size_bytes()?));
            if free {
                disk.remove(name)?;
                tracing::warn!(
                    folder,
                    name,
                    "the operator has freed a file that was set aside"
                );
            }
        }
    }
    files.sort();
    Ok(files)
}

pub(super) async fn survey(
    State(Admin { node, .. }): State<Admin>,
    body: Body,
) -> Result<Json<Vec<(NodeId, Files)>>, Failure> {
    let survey: Survey = xrpc::input(body).await?;
    let ask = async |peer: NodeId| {
        let files = node.peers().ask(peer, &survey).await;
        (
            peer,
            files.unwrap_or_else(|_| Err("was not reached".into())),
        )
    };
    Ok(Json(join_all(node.all_known().into_iter().map(ask)).await))
}
