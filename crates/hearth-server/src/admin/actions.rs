//! What takes the admin token.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use hearth_core::wire::{Problem, ProblemCode};
use hearth_replica::ShardId;
use hearth_replica::catalog::{Change, Order};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Admin;
use crate::api::xrpc::{self, Failure};
use crate::node::Node;
use crate::signing::{self, Spread};
use crate::{backup, loss};

/// How long an order waits for the catalog.
const CATALOG_WAIT: Duration = Duration::from_secs(6);

pub(super) async fn backup(State(Admin { node, .. }): State<Admin>) -> Body {
    backup::take(node)
}

pub(super) async fn epoch(State(Admin { node, .. }): State<Admin>) -> Result<Json<Value>, Failure> {
    let (catalog, linked) = (node.catalog(), node.peers().linked());
    let placements = catalog.placements().iter();
    let stuck = placements.filter(|(shard, _)| node.route(**shard).leader.is_none());
    let absent = stuck.flat_map(|(_, placement)| &placement.nodes);
    let absent = absent.filter(|other| **other != node.id() && !linked.contains(other));
    let absent = Vec::from_iter(BTreeSet::from_iter(absent).iter().map(|it| it.to_string()));
    let which = match absent.is_empty() {
        false => format!("these nodes: {}", absent.join(", ")),
        true => match loss::start_epoch(&node).await {
            Some(epoch) => return Ok(Json(json!({ "epoch": epoch }))),
            None => "every node".into(),
        },
    };
    let advice = format!(
        "no epoch has begun; try again after starting, on an empty data folder if need be, {which}"
    );
    Err(ProblemCode::Unavailable.because(advice).into())
}

pub(super) async fn order(State(admin): State<Admin>, body: Body) -> Result<Json<Value>, Failure> {
    let order = xrpc::input(body).await?;
    let ordered = timeout(CATALOG_WAIT, carry_out(&admin.node, order)).await;
    ordered.map_err(|_| no_majority())??;
    tracing::info!(?order, "the operator gave an order");
    Ok(Json(json!({})))
}

pub(super) async fn signing_key(
    State(Admin { node, .. }): State<Admin>,
    body: Body,
) -> Result<Json<Spread>, Failure> {
    let file = xrpc::input(body).await?;
    // A copy of the catalog that lags may still list a node that was removed.
    let confirmed = timeout(CATALOG_WAIT, node.confirm(ShardId::CATALOG)).await;
    confirmed
        .ok()
        .and_then(Result::ok)
        .ok_or_else(no_majority)?;
    let spread = signing::spread(&node, &file).await;
    Ok(Json(spread.map_err(Problem::from)?))
}

async fn carry_out(node: &Node, order: Order) -> Result<(), Problem> {
    let confirmed = node.confirm(ShardId::CATALOG).await;
    confirmed.map_err(|_| no_majority())?;
    if order
        .group()
        .is_some_and(|group| node.shard_of(&group).is_none())
    {
        return Err(ProblemCode::NotFound.because("the cluster has no such group"));
    }
    let mut catalogs = node.watch_catalog();
    // Another order may take the number first.
    while !node.catalog().orders().has(order) {
        let number = node.catalog().orders().count + 1;
        node.change_catalog(Change::Order(number, order));
        let taken = catalogs.wait_for(|catalog| catalog.orders().count >= number);
        taken.await.map_err(|_| no_majority())?;
    }
    Ok(())
}

fn no_majority() -> Problem {
    ProblemCode::Unavailable.because("the catalog has no majority; bring nodes back, and try again")
}
