//! How the node and its shards stand.

use axum::Json;
use axum::extract::{Path, State};
use hearth_core::GroupId;
use hearth_core::wire::{Problem, ProblemCode};
use hearth_replica::ShardId;
use hearth_replica::consensus::ReplicaStatus;
use serde_json::{Value, json};

use super::{Admin, short_id};
use crate::api::xrpc::Failure;
use crate::node::Node;

#[expect(clippy::indexing_slicing, reason = "the value is a JSON object")]
pub(super) async fn status(State(admin): State<Admin>) -> Json<Value> {
    let (status, catalog) = (admin.status().await, admin.node.catalog());
    let Admin {
        node,
        admission,
        bodies,
        places,
        backup_lag,
        ..
    } = admin;
    let shards = catalog.placements().keys().map(|shard| {
        let mut view = whereabouts(&node, *shard);
        view["answers"] = node.route(*shard).answers.into();
        view["replica"] = status.replicas.get(shard).map(replica).into();
        view
    });
    Json(json!({
        "node": node.id(),
        "ready": status.ready,
        "awaits": status.awaits,
        "epoch": node.epoch(),
        "halted": Value::from_iter(catalog.halted().union(catalog.stopped()).map(short_id::of)),
        "suspended": Value::from_iter(catalog.orders().suspended.iter().map(short_id::of)),
        "givenUp": Value::from_iter(catalog.given_up().iter().map(ShardId::to_string)),
        "purged": catalog.orders().purged.len(),
        "host": node.host(),
        "cluster": node.credentials.cluster(),
        "firstEpoch": node.credentials.first_epoch,
        "serial": node.signing_key().warrant().serial,
        "leastSerial": catalog.least_serial(),
        "revokedRelays": catalog.orders().revoked,
        "backupLagSeconds": backup_lag.get().map(|lag| lag.as_secs_f64()),
        "erasing": bodies.erasing(),
        "linked": node.peers().linked(),
        "near": node.peers().near(),
        "groups": catalog.groups().len(),
        "shards": shards.collect::<Value>(),
        "connections": places.occupancy(),
        "admission": admission.load(),
    }))
}

pub(super) async fn group(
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
        "epoch": status.epoch,
        "term": status.term,
        "firstIndex": status.first_index,
        "lastIndex": status.last_index,
        "commitIndex": status.commit_index,
        "flushedIndex": status.flushed_index,
        "voters": status.voters,
        "votes": status.votes,
        "settled": status.settled,
        "disputed": status.disputed,
    })
}
