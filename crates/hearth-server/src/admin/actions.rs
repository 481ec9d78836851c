//! What takes the admin token.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Query, State};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_replica::ShardId;
use hearth_replica::catalog::{Change, Given, Order};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Admin;
use crate::api::xrpc::{self, Failure};
use crate::node::Node;
use crate::orders::book::Addressed;
use crate::signing::{self, KeyFile, Spread};
use crate::{backup, loss, orders};

/// How long an order waits for the catalog.
const CATALOG_WAIT: Duration = Duration::from_secs(6);

pub(super) async fn backup(State(Admin { node, .. }): State<Admin>) -> Body {
    backup::take(node)
}

#[derive(Deserialize)]
pub(super) struct Above {
    /// An epoch that has been used, though no node may remember it.
    #[serde(default)]
    above: u32,
}

/// Begins a new epoch. The body is the authority's newest signing key, or `null`.
pub(super) async fn epoch(
    State(Admin { node, .. }): State<Admin>,
    Query(Above { above }): Query<Above>,
    body: Body,
) -> Result<Json<Value>, Failure> {
    let key: Option<KeyFile> = xrpc::input(body).await?;
    let (catalog, linked) = (node.catalog(), node.peers().linked());
    let placements = catalog.placements().iter();
    let stuck = placements.filter(|(shard, _)| node.route(**shard).leader.is_none());
    let absent = stuck.flat_map(|(_, placement)| &placement.nodes);
    let absent = absent.filter(|other| **other != node.id() && !linked.contains(other));
    let absent = Vec::from_iter(BTreeSet::from_iter(absent).iter().map(|it| it.to_string()));
    let which = match absent.is_empty() {
        false => format!("these nodes: {}", absent.join(", ")),
        true => match go_on(&node, key, above).await {
            Some(epoch) => return Ok(Json(json!({ "epoch": epoch }))),
            None => "every node".into(),
        },
    };
    let advice = format!(
        "no epoch has begun; try again after starting, on an empty data folder if need be, {which}"
    );
    Err(ProblemCode::Unavailable.because(advice).into())
}

/// No shard resumes before its nodes have every order, and the newest key.
async fn go_on(node: &Node, key: Option<KeyFile>, above: u32) -> Option<u32> {
    let last = loss::last_epoch(node).await?.max(above);
    if last == 1 {
        // Only a restore makes a key that replaces none, and 0.1.0 gave no order with a new key.
        let order = Given::replacing_keys(node.signing_key().warrant().serial);
        node.orders.clone().take(vec![order]).await;
    }
    orders::unite(node).await.ok()?;
    if let Some(key) = key {
        signing::spread(node, &key).await.ok()?;
    }
    loss::start_epoch(node, last).await
}

pub(super) async fn book(State(Admin { node, .. }): State<Admin>) -> Json<Addressed> {
    Json(Addressed::new(node.host(), node.orders.book()))
}

/// Takes orders that were given before. It needs no majority.
pub(super) async fn remind(
    State(Admin { node, .. }): State<Admin>,
    body: Body,
) -> Result<Json<()>, Failure> {
    let book = xrpc::input::<Addressed>(body).await?.open(node.host());
    let book = book.map_err(|error| ProblemCode::InvalidRequest.because(error.to_string()))?;
    node.orders.clone().take(book.into()).await;
    Ok(Json(()))
}

pub(super) async fn order(State(admin): State<Admin>, body: Body) -> Result<Json<Value>, Failure> {
    let order = xrpc::input(body).await?;
    if let Order::Purge(group, post) = order
        && !admin.node.catalog().orders().has(order)
        && admin.bodies.lacks_post(group, post).await
    {
        let advice = "that group has no such post, so nothing was purged; check both";
        return Err(ProblemCode::NotFound.because(advice).into());
    }
    let ordered = timeout(CATALOG_WAIT, carry_out(&admin.node, order)).await;
    orders::spread(&admin.node, ordered.map_err(|_| no_majority())??).await;
    admin.backup_lag.until_orders_are_stored(&admin.node).await;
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

/// Returns what was put into the catalog.
async fn carry_out(node: &Node, order: Order) -> Result<Vec<Given>, Problem> {
    let confirmed = node.confirm(ShardId::CATALOG).await;
    confirmed.map_err(|_| no_majority())?;
    let catalog = node.catalog();
    let is_known = |it| catalog.shard_of(&it).is_some() || catalog.orders().suspended.contains(&it);
    if !order.group().is_none_or(is_known) {
        return Err(ProblemCode::NotFound.because("the cluster has no such group"));
    }
    if matches!(order, Order::ReplaceKey(it) if it > node.signing_key().warrant().serial) {
        return Err(ProblemCode::NotFound.because("this node has no such key"));
    }
    let (given, mut catalogs) = (catalog.give(order), node.orders.replicated.subscribe());
    let change = Change::Orders(given.clone());
    node.change_catalog(change.clone());
    let taken = catalogs.wait_for(|catalog| catalog.is_founded() && !catalog.lacks(&change));
    taken.await.map_err(|_| no_majority())?;
    Ok(given)
}

fn no_majority() -> Problem {
    ProblemCode::Unavailable.because("the catalog has no majority; bring nodes back, and try again")
}
