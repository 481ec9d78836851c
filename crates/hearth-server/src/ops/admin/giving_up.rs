//! Giving up shards of which no copy is left, so that the rest of the host can go on.

use anyhow::Result;
use axum::Json;
use axum::body::Body;
use axum::extract::State;
use clap::Args;
use hearth_core::wire::{Problem, ProblemCode};
use hearth_replica::ShardId;
use hearth_replica::catalog::Change;
use tokio::time::timeout;

use super::actions::{CATALOG_WAIT, no_majority};
use super::{Admin, AdminArgs};
use crate::api::xrpc::{self, Failure};
use crate::node::Node;

#[derive(Debug, Args)]
pub(crate) struct GiveUpArgs {
    /// The shards' numbers, as `recover` or `backup` named them.
    #[arg(required = true, value_delimiter = ',')]
    shards: Vec<u16>,
    #[command(flatten)]
    admin: AdminArgs,
}

impl GiveUpArgs {
    pub(crate) fn run(self) -> Result<()> {
        self.admin.client()?.post::<()>("/give-up", &self.shards)?;
        println!(
            "They get no new groups, and backups go on without them. Their groups stay out of \
             reach until a disk returns, or a backup is restored."
        );
        Ok(())
    }
}

pub(super) async fn give_up(State(admin): State<Admin>, body: Body) -> Result<Json<()>, Failure> {
    let shards: Vec<u16> = xrpc::input(body).await?;
    let change = carry_out(&admin.node, shards.into_iter().map(ShardId).collect());
    timeout(CATALOG_WAIT, change)
        .await
        .map_err(|_| no_majority())??;
    Ok(Json(()))
}

async fn carry_out(node: &Node, shards: Vec<ShardId>) -> Result<(), Problem> {
    (node.confirm(ShardId::CATALOG).await).map_err(|_| no_majority())?;
    let refuse = |why: String| Err(ProblemCode::InvalidRequest.because(why));
    if let Some(shard) = shards.iter().find(|it| node.route(**it).leader.is_some()) {
        return refuse(format!("shard {shard} has a leader, so it is not lost"));
    }
    if !node.catalog().could_give_up(&shards) {
        return refuse("name only shards that there are, and leave at least one".into());
    }
    tracing::warn!(?shards, "the operator gives shards up");
    let (change, mut catalogs) = (Change::GiveUp(shards), node.watch_catalog());
    node.change_catalog(change.clone());
    let taken = catalogs.wait_for(|catalog| !catalog.lacks(&change));
    taken.await.map(drop).map_err(|_| no_majority())
}
