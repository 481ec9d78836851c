//! What the operator can ask a node, over plain HTTP on a loopback port.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::routing::{get, post};
use axum::{Json, Router};
use hearth_core::GroupId;
use hearth_core::wire::{Problem, ProblemCode};
use hearth_replica::ShardId;
use hearth_replica::consensus::ReplicaStatus;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::admission::Admission;
use crate::api::xrpc::Failure;
use crate::node::Node;

#[derive(Clone)]
struct Admin {
    node: Arc<Node>,
    admission: Arc<Admission>,
}

pub(crate) async fn serve(listener: TcpListener, node: Arc<Node>, admission: Arc<Admission>) {
    let router = Router::new()
        .route("/ready", get(ready))
        .route("/status", get(status))
        .route("/epoch", post(epoch))
        .route("/groups/{group}", get(group))
        .with_state(Admin { node, admission });
    if let Err(error) = axum::serve(listener, router).await {
        tracing::error!(%error, "the admin listener failed");
    }
}

async fn ready(State(Admin { node, .. }): State<Admin>) -> (StatusCode, &'static str) {
    if node.status().await.ready {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready; see /status\n")
    }
}

async fn status(State(Admin { node, admission }): State<Admin>) -> Json<Value> {
    let (status, catalog) = (node.status().await, node.catalog());
    let shards = catalog.placements().keys().map(|shard| {
        let mut view = whereabouts(&node, *shard);
        view["answers"] = node.route(*shard).answers.into();
        view["replica"] = status.replicas.get(shard).map(replica).into();
        view
    });
    Json(json!({
        "node": node.id(),
        "ready": status.ready,
        "epoch": node.epoch(),
        "halted": catalog.halted(),
        "host": node.host_key().public(),
        "linked": node.peers().linked(),
        "groups": catalog.groups().len(),
        "shards": shards.collect::<Value>(),
        "admission": admission.load(),
    }))
}

async fn epoch(
    State(Admin { node, .. }): State<Admin>,
    headers: HeaderMap,
) -> Result<Json<Value>, Failure> {
    // A web page that is open on this machine can reach a loopback port too.
    if headers.contains_key(header::ORIGIN) {
        return Err(ProblemCode::Forbidden
            .because("a browser cannot start an epoch; use curl")
            .into());
    }
    let absent =
        "no epoch has begun; start every node, on an empty data folder if need be, and try again";
    let epoch = crate::loss::start_epoch(&node).await;
    let epoch = epoch.ok_or_else(|| ProblemCode::Unavailable.because(absent))?;
    Ok(Json(json!({ "epoch": epoch })))
}

async fn group(
    State(Admin { node, .. }): State<Admin>,
    Path(group): Path<String>,
) -> Result<Json<Value>, Failure> {
    let group: GroupId = group.parse().map_err(Problem::from)?;
    let unknown = || ProblemCode::NotFound.because("this node knows of no such group");
    let shard = node.shard_of(&group).ok_or_else(unknown)?;
    Ok(Json(whereabouts(&node, shard)))
}

fn whereabouts(node: &Node, shard: ShardId) -> Value {
    json!({
        "shard": shard.to_string(),
        "leader": node.route(shard).leader,
        "replicas": node.replicas(shard),
    })
}

fn replica(status: &ReplicaStatus) -> Value {
    json!({
        "term": status.term,
        "firstIndex": status.first_index,
        "lastIndex": status.last_index,
        "commitIndex": status.commit_index,
        "flushedIndex": status.flushed_index,
        "voters": status.voters,
        "votes": status.votes,
        "settled": status.settled,
    })
}
