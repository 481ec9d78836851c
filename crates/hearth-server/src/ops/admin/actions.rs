//! What takes the admin token.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Query, State};
use hearth_core::GroupId;
use hearth_core::format::trust::is_marked;
use hearth_core::wire::{Problem, ProblemCode};
use hearth_replica::catalog::{Catalog, Change, Duty, Given, Order};
use hearth_replica::{NodeId, ShardId};
use serde::Deserialize;
use tokio::time::timeout;

use super::Admin;
use crate::api::xrpc::{self, Failure};
use crate::credentials::signing::{KeyFile, OVERTAKEN};
use crate::credentials::succession::{Succession, WITH_KEY_BYTES};
use crate::node::orders::Extent;
use crate::node::orders::book::Addressed;
use crate::node::signing::{self, Spread};
use crate::node::{Node, orders};
use crate::ops::backup;
use crate::ops::recovery::{self, Report, Terms};

/// How long an order waits for the catalog.
pub(super) const CATALOG_WAIT: Duration = Duration::from_secs(6);
/// How far above the last known number a node can be removed. Later nodes are numbered above it, so
/// a slip of the hand must not use the numbers up.
const MISSED_NUMBERS: u16 = 1000;
const NO_GROUP: &str = "the cluster has no such group";

pub(super) async fn backup(State(Admin { node, .. }): State<Admin>) -> Body {
    backup::take(node)
}

pub(super) async fn reach(
    State(Admin { node, .. }): State<Admin>,
) -> Json<(backup::Reach, Vec<(ShardId, u64)>)> {
    Json(backup::Reach::now(&node).await)
}

/// The query of `POST /epoch`. See [`Terms`].
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(super) struct EpochQuery {
    epoch: Option<u32>,
    above: u32,
    /// Nodes' numbers, with commas between them.
    without: String,
    without_groups: bool,
    without_backup: bool,
    last_node: u16,
}

pub(super) async fn last_epoch(State(admin): State<Admin>) -> Result<Json<u32>, Failure> {
    Ok(Json(recovery::last_epoch(&admin.node).await?))
}

/// Begins a new epoch. The body is the operator's [notes](recovery::Notes), or `null`.
pub(super) async fn epoch(
    State(Admin { node, .. }): State<Admin>,
    Query(query): Query<EpochQuery>,
    body: Body,
) -> Result<Json<Report>, Failure> {
    let without = query.without.split_terminator(',');
    let without: Result<_, _> = without.map(|it| it.parse().map(NodeId)).collect();
    let invalid = |_| ProblemCode::InvalidRequest.because("`without` must list nodes' numbers");
    let terms = Terms {
        epoch: query.epoch,
        above: query.above,
        without: without.map_err(invalid)?,
        without_groups: query.without_groups,
        without_backup: query.without_backup,
        last_node: query.last_node,
        notes: (xrpc::input_within::<Option<_>>(body, WITH_KEY_BYTES).await?).unwrap_or_default(),
    };
    // It goes on if the caller hangs up.
    let ran = tokio::spawn(recovery::run(node, terms)).await;
    let stopped = |_| ProblemCode::Unavailable.because("the node is stopping");
    Ok(Json(ran.map_err(stopped)??))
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

pub(super) async fn order(State(admin): State<Admin>, body: Body) -> Result<Json<Extent>, Failure> {
    let mut order: Order = xrpc::input(body).await?;
    let mut lacks_post = false;
    let named = order.group();
    if let Order::Purge(group, post) = order
        && !admin.node.catalog().orders().has(order)
    {
        confirm_catalog(&admin.node).await?;
        let logs = admin.bodies.logs_with(group, post).await;
        lacks_post = logs.as_ref().is_some_and(Vec::is_empty);
        if lacks_post && !may_return(&admin.node.catalog(), order) {
            let advice = match admin.node.shard_of(&group) {
                Some(_) => "that group has no such post, so nothing was purged; check both",
                None => NO_GROUP,
            };
            return Err(ProblemCode::NotFound.because(advice).into());
        }
        // The first purge of a post stands, so it names a log only if that is known to have the post.
        let log = logs.and_then(|it| it.first().copied());
        order = Order::Purge(log.unwrap_or(GroupId::UNKNOWN), post);
    }
    let ordered = timeout(CATALOG_WAIT, carry_out(&admin.node, order)).await;
    let mut extent = orders::spread(&admin.node, order, ordered.map_err(|_| no_majority())??).await;
    let lacks_group = named.is_some_and(|it| admin.node.shard_of(&it).is_none());
    extent.lacks_subject = (lacks_group || lacks_post) && may_return(&admin.node.catalog(), order);
    admin.backup_lag.until_orders_are_stored(&admin.node).await;
    tracing::info!(?order, "the operator gave an order");
    Ok(Json(extent))
}

/// Whether `order` bars something that the host may have lost, and that its members would then bring back.
fn may_return(catalog: &Catalog, order: Order) -> bool {
    catalog.epoch() > 1 && matches!(order, Order::Purge(..) | Order::Suspend(_))
}

/// A copy of the catalog that lags may still list a node that was removed.
async fn confirm_catalog(node: &Node) -> Result<(), Problem> {
    let confirmed = timeout(CATALOG_WAIT, node.confirm(ShardId::CATALOG)).await;
    confirmed.ok().and_then(Result::ok).ok_or_else(no_majority)
}

pub(super) async fn succession(
    State(Admin { node, .. }): State<Admin>,
) -> Result<Json<Succession>, Failure> {
    confirm_catalog(&node).await?;
    let (catalog, file) = (node.catalog(), node.credentials.keyring.file());
    let (removed, linked) = (node.orders.removed(), node.peers().linked());
    let listed = catalog.nodes().keys().filter(|it| !removed.contains(it));
    let (present, away) = listed.partition(|it| **it == node.id() || linked.contains(it));
    let last_node = catalog.nodes().keys().chain(&removed).max();
    let mut spared = file.spared.clone();
    spared.heed(catalog.least_serial());
    Ok(Json(Succession {
        serial: file.warrant.serial,
        // Only a restore makes a key that replaces none, and 0.1.0 gave no order with a new key.
        least_serial: match catalog.epoch() {
            1 => file.warrant.serial,
            _ => spared.as_of,
        },
        proof_keys: file.proof_keys.clone(),
        spared,
        needed: catalog.needed_keys(),
        epoch: catalog.epoch(),
        present,
        away,
        next_node: NodeId(last_node.map_or(1, |it| it.0.saturating_add(1))),
    }))
}

pub(super) async fn common_serial(
    State(Admin { node, .. }): State<Admin>,
) -> Result<Json<Option<u32>>, Failure> {
    confirm_catalog(&node).await?;
    Ok(Json(signing::common_serial(&node).await))
}

/// What a new key was made to follow.
#[derive(Deserialize)]
pub(super) struct Predecessor {
    /// The serial of the newest key that the command knew.
    after: Option<u32>,
}

pub(super) async fn signing_key(
    State(Admin { node, .. }): State<Admin>,
    Query(Predecessor { after }): Query<Predecessor>,
    body: Body,
) -> Result<Json<Spread>, Failure> {
    let file: KeyFile = xrpc::input_within(body, WITH_KEY_BYTES).await?;
    file.open(node.host()).map_err(Problem::from)?;
    if file.warrant.serial > node.signing_key().warrant().serial && !is_marked(file.warrant.key) {
        let why = "an earlier release drew this key, and a restore could take it for a proof key; \
                   upgrade the command";
        return Err(ProblemCode::InvalidRequest.because(why).into());
    }
    confirm_catalog(&node).await?;
    if after.is_some_and(|it| it < node.signing_key().warrant().serial) {
        return Err(ProblemCode::InvalidRequest.because(OVERTAKEN).into());
    }
    let spread = signing::spread(&node, &file, node.catalog().nodes().keys().copied()).await;
    let spread = spread.map_err(Problem::from)?;
    let replicated = timeout(CATALOG_WAIT, orders::until_replicated(&node)).await;
    replicated.map_err(|_| no_majority())?;
    Ok(Json(spread))
}

/// Returns what was put into the catalog.
async fn carry_out(node: &Node, order: Order) -> Result<Vec<Given>, Problem> {
    let confirmed = node.confirm(ShardId::CATALOG).await;
    confirmed.map_err(|_| no_majority())?;
    let catalog = node.catalog();
    let is_known = |it| catalog.shard_of(&it).is_some() || catalog.orders().suspended.contains(&it);
    let names_no_log = matches!(order, Order::Purge(GroupId::UNKNOWN, _));
    if !(names_no_log || order.group().is_none_or(is_known) || may_return(&catalog, order)) {
        return Err(ProblemCode::NotFound.because(NO_GROUP));
    }
    if matches!(order, Order::ReplaceKey(it) if it > node.signing_key().warrant().serial) {
        return Err(ProblemCode::NotFound.because("this node has no such key"));
    }
    if matches!(order, Order::RemoveNode(cluster, it)
        if cluster != node.credentials.cluster() || it == node.id() || !is_gone(&catalog, it))
    {
        return Err(ProblemCode::NotFound.because("the cluster has removed no such node"));
    }
    let (given, mut catalogs) = (catalog.give(order), node.orders.replicated.subscribe());
    let change = Change::Orders(given.clone());
    node.change_catalog(change.clone());
    let taken = catalogs.wait_for(|catalog| catalog.is_founded() && !catalog.lacks(&change));
    taken.await.map_err(|_| no_majority())?;
    Ok(given)
}

/// Whether the catalog has removed `node`, or may have lost its joining in a recovery.
fn is_gone(catalog: &Catalog, node: NodeId) -> bool {
    let may_be_missed = catalog.recovered_in(ShardId::CATALOG) > 0
        && node.0.saturating_sub(catalog.last_node().0) <= MISSED_NUMBERS;
    (catalog.duty(node)).map_or(may_be_missed, |duty| duty == Duty::Removed)
}

pub(super) fn no_majority() -> Problem {
    ProblemCode::Unavailable.because("the catalog has no majority; bring nodes back, and try again")
}
