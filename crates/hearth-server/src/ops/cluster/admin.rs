//! The admin port's requests about the whole cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use hearth_core::wire::ProblemCode;
use hearth_replica::catalog::{
    Amendment, Catalog, Change, Duty, Health, NodeInfo, Placement, Policy, is_at_rest,
};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::census::Census;
pub(in crate::ops) use super::census::Lack;
use super::door::Deposit;
use super::layout::url_of;
use crate::api::xrpc::Failure;
use crate::ops::admin::Admin;

/// The answer to `GET /cluster`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Overview {
    /// The node that was asked.
    pub(in crate::ops) node: NodeId,
    pub(in crate::ops) nodes: Vec<Member>,
    pub(in crate::ops) next_node: NodeId,
    pub(in crate::ops) policy: Policy,
    pub(in crate::ops) groups: usize,
    /// The catalog's own shard counts too.
    pub(in crate::ops) shards: usize,
    pub(in crate::ops) leaderless: usize,
    /// How many of those are given up.
    #[serde(default)]
    pub(in crate::ops) given_up: usize,
    /// The shards that wait because no majority has the same results.
    #[serde(default)]
    pub(in crate::ops) disputed: usize,
    pub(in crate::ops) moving: usize,
    /// The shards that have fewer voters up than the policy asks for.
    pub(in crate::ops) short: usize,
    /// Whether no shard or lead moves, or is due to.
    pub(in crate::ops) at_rest: bool,
    /// Whether the signing key is an earlier release's, and so signs proofs itself.
    #[serde(default)]
    pub(in crate::ops) lacks_proof_key: bool,
    /// Whether a client has proved that the host has lost saved edits.
    #[serde(default)]
    pub(in crate::ops) halted: bool,
    /// The zones whose loss would stop some shard, if any node has a zone.
    #[serde(default)]
    pub(in crate::ops) vital_zones: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(in crate::ops) struct Member {
    pub(in crate::ops) node: NodeId,
    #[serde(flatten)]
    pub(in crate::ops) info: NodeInfo,
    pub(in crate::ops) duty: Duty,
    pub(in crate::ops) away_s: Option<u32>,
    pub(in crate::ops) full: bool,
    /// Whether its disk makes no progress.
    #[serde(default)]
    pub(in crate::ops) stalled: bool,
    #[serde(default)]
    pub(in crate::ops) erasing: crate::bodies::Erasing,
    /// Whether it takes no shards, since it runs on another folder than its own.
    #[serde(default)]
    pub(in crate::ops) stands_in: bool,
    /// The absent nodes without which it does not vote, since it has rebooted.
    #[serde(default)]
    pub(in crate::ops) awaits: BTreeSet<NodeId>,
    /// Whether it is awaited though it runs, since its data folder is empty.
    #[serde(default)]
    pub(in crate::ops) empty: bool,
    /// In how many shards with no leader it has no vote, for each cause.
    #[serde(default)]
    pub(in crate::ops) lacks: BTreeMap<Lack, usize>,
    /// The shards that it has or is getting.
    pub(in crate::ops) shards: usize,
    /// How many of those it keeps only until their bodies are copied.
    #[serde(default)]
    pub(in crate::ops) lends: usize,
    /// Whether it may have the only copy of some of those bodies.
    #[serde(default)]
    pub(in crate::ops) has_only_copies: bool,
    pub(in crate::ops) leads: usize,
    /// How long work takes on it, as a percentage of the time on the quickest nodes.
    #[serde(default)]
    pub(in crate::ops) slowness_percent: u64,
    /// The edits a second that it has decided in the last few seconds, or 0 if it is away.
    pub(in crate::ops) load: u64,
}

/// The input of `POST /cluster/node`. What is left out stays as it is.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(in crate::ops) struct NodeChange {
    pub(in crate::ops) node: u16,
    pub(in crate::ops) duty: Option<Duty>,
    pub(in crate::ops) zone: Option<String>,
    /// An empty one takes the URL away.
    pub(in crate::ops) url: Option<String>,
}

/// The input of `POST /cluster/policy`. What is left out stays as it is.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub(in crate::ops) struct PolicyChange {
    pub(in crate::ops) replicas: Option<usize>,
    pub(in crate::ops) replace_after_s: Option<u32>,
}

/// The requests that change something.
pub(crate) fn actions() -> Router<Admin> {
    Router::new()
        .route("/cluster/token", post(token))
        .route("/cluster/node", post(change_node))
        .route("/cluster/adopt", post(adopt))
        .route("/cluster/drained", post(drained))
        .route("/cluster/forsake", post(forsake))
        .route("/cluster/erased", post(erased))
        .route("/cluster/policy", post(change_policy))
}

pub(crate) async fn overview(State(Admin { node, steward, .. }): State<Admin>) -> Json<Overview> {
    // Without a majority, this node's own copy is the best that there is.
    node.confirm(ShardId::CATALOG).await.ok();
    let census = steward.census().await;
    let (catalog, outlook) = (&census.catalog, &census.outlook);
    let (shards, policy) = (catalog.placements().len(), catalog.policy());
    let is_up = |node: &&NodeId| matches!(outlook.nodes.get(node), Some(Health::Up | Health::Full));
    let voters_up = (outlook.shards.values()).map(|it| it.voters.iter().filter(is_up).count());
    let nodes = catalog.nodes().keys();
    let last_node = (node.orders.removed().into_iter()).fold(census.last_node, Ord::max);
    let has_zones = catalog.nodes().values().any(|it| !it.zone.is_empty());
    let vital_zones = catalog.vital_zones().into_iter().filter(|_| has_zones);
    Json(Overview {
        node: node.id(),
        nodes: nodes.map(|node| member(&census, *node)).collect(),
        next_node: NodeId(last_node.0.saturating_add(1)),
        policy,
        groups: catalog.groups().len(),
        shards,
        leaderless: shards - census.leaders.len(),
        given_up: shards - census.living(),
        disputed: census.disputed.len(),
        moving: census.leaders.len() - census.settled(),
        short: voters_up.filter(|up| *up < policy.replicas).count(),
        lacks_proof_key: node.credentials.keyring.file().lacks_proof_keys(),
        halted: catalog.is_halted(),
        vital_zones: vital_zones.map(String::from).collect(),
        at_rest: is_at_rest(catalog, outlook, |shard| {
            Some(census.leaders.get(&shard)?.1)
        }),
    })
}

#[expect(
    clippy::indexing_slicing,
    reason = "the places come from the same list"
)]
fn member(census: &Census, node: NodeId) -> Member {
    let (catalog, outlook) = (&census.catalog, &census.outlook);
    let votes = |shard| (outlook.shards.get(shard)).is_some_and(|it| it.voters.contains(&node));
    let held = catalog.placements().iter();
    let held = held.filter(|(shard, placement)| {
        let has_bodies = census.stranded.contains(&(node, **shard));
        let lends = catalog.lenders(**shard).contains(&node)
            && (has_bodies || !outlook.is_lost(catalog, **shard));
        placement.nodes.contains(&node) || votes(*shard) || lends
    });
    let lent = (held.clone()).filter(|it| catalog.lenders(*it.0).contains(&node));
    let is_needed = |(shard, placement): (&ShardId, &Placement)| match outlook.shards.get(shard) {
        Some(progress) => progress.needs(node, &placement.nodes),
        None => placement.nodes.len() == 1 || outlook.is_lost(catalog, *shard),
    };
    Member {
        node,
        info: catalog.nodes()[&node].clone(),
        duty: catalog.duty(node).unwrap_or_default(),
        away_s: match outlook.nodes[&node] {
            Health::Away(away_s) => Some(away_s),
            Health::Up | Health::Full | Health::Stalled => None,
        },
        full: outlook.nodes[&node] == Health::Full,
        stalled: outlook.nodes[&node] == Health::Stalled,
        erasing: census.erasing.get(&node).cloned().unwrap_or_default(),
        stands_in: catalog.has_only_copies() && outlook.stand_ins.contains(&node),
        awaits: census.awaits.get(&node).cloned().unwrap_or_default(),
        empty: census.empty.contains(&node),
        lacks: census.lacks(node),
        has_only_copies: lent.clone().any(is_needed),
        lends: lent.count(),
        shards: held.count(),
        leads: census.leaders.values().filter(|it| it.1 == node).count(),
        slowness_percent: catalog.slowness(node),
        load: census.rates.get(&node).copied().unwrap_or(0),
    }
}

fn invalid(why: impl std::fmt::Display) -> Failure {
    Failure(ProblemCode::InvalidRequest.because(format!("{why:#}")))
}

async fn token(
    State(Admin { steward, .. }): State<Admin>,
    Json(deposit): Json<Deposit>,
) -> Result<Json<String>, Failure> {
    Ok(Json(steward.invite(deposit).map_err(invalid)?.to_string()))
}

async fn change_node(
    State(Admin { steward, .. }): State<Admin>,
    Json(change): Json<NodeChange>,
) -> Result<Json<()>, Failure> {
    let node = NodeId(change.node);
    if change.duty == Some(Duty::Removed) {
        return Err(invalid("ask for `leaving`; removal follows by itself"));
    }
    let url = change.url.as_deref().map(url_of).transpose();
    let url = url.map_err(invalid)?;
    let description = |catalog: &Catalog| {
        let old = catalog.nodes().get(&node).cloned().unwrap_or_default();
        let zone = change.zone.clone().unwrap_or(old.zone);
        let url = url.clone().unwrap_or(old.url);
        Amendment::Describe(node, NodeInfo { zone, url, ..old })
    };
    if change.duty.is_none() || change.zone.is_some() || url.is_some() {
        steward.amend(description).await?;
    }
    if let Some(duty) = change.duty {
        let assignment = |catalog: &Catalog| match (duty, catalog.duty(node)) {
            // An empty node can be gone before this request has seen it leave.
            (Duty::Leaving, Some(Duty::Removed)) => Amendment::Assign(node, Duty::Removed),
            _ => Amendment::Assign(node, duty),
        };
        steward.amend(assignment).await?;
    }
    Ok(Json(()))
}

async fn adopt(
    State(Admin { steward, .. }): State<Admin>,
    Json(node): Json<u16>,
) -> Result<Json<()>, Failure> {
    Ok(Json(steward.adopt(NodeId(node)).await?))
}

/// Has a node that holds no shard any more erase its bodies, and says whether that is done.
async fn drained(State(Admin { steward, .. }): State<Admin>, Json(node): Json<u16>) -> Json<bool> {
    let (census, node) = (steward.census().await, NodeId(node));
    let catalog = &census.catalog;
    if catalog.duty(node) != Some(Duty::Draining) {
        return Json(false);
    }
    let Member { shards, away_s, .. } = member(&census, node);
    let is_drained = shards == 0 && census.settled() == census.living();
    // One that has not answered may be just back, with the only cache of a shard that is given up.
    let lends = (catalog.given_up().iter()).any(|it| catalog.lenders(*it).contains(&node));
    if let Some(away_s) = away_s.filter(|_| lends) {
        return Json(is_drained && away_s > 0 && steward.bodies.is_away(node).await);
    }
    Json(is_drained && steward.bodies.dismiss(node, catalog.revision()).await)
}

/// Gives up the bodies that have not been copied from a node, if it is leaving and away.
async fn forsake(
    State(Admin { node, steward, .. }): State<Admin>,
    Json(lender): Json<u16>,
) -> Json<()> {
    let (catalog, lender) = (node.catalog(), NodeId(lender));
    if catalog.duty(lender) == Some(Duty::Leaving) && steward.bodies.is_away(lender).await {
        for (&shard, placement) in catalog.placements() {
            let (mut placement, mut lenders) = (placement.clone(), catalog.lenders(shard).to_vec());
            if lenders.contains(&lender) {
                lenders.retain(|it| *it != lender);
                placement.version += 1;
                tracing::warn!(%shard, %lender, "giving up the bodies that only an absent node may have");
                node.change_catalog(Change::Move(shard, placement, lenders));
            }
        }
    }
    Json(())
}

/// Whether a node that has just been removed says that it has erased its secrets.
async fn erased(State(Admin { node, .. }): State<Admin>, Json(removed): Json<u16>) -> Json<bool> {
    /// It finds out that it is removed by being turned away, within a second or two.
    const WAIT: Duration = Duration::from_secs(6);
    Json(
        timeout(WAIT, node.erasure_by(NodeId(removed)))
            .await
            .is_ok(),
    )
}

async fn change_policy(
    State(Admin { steward, .. }): State<Admin>,
    Json(change): Json<PolicyChange>,
) -> Result<Json<()>, Failure> {
    let adoption = |catalog: &Catalog| {
        let old = catalog.policy();
        Amendment::Adopt(Policy {
            replicas: change.replicas.unwrap_or(old.replicas),
            replace_after_s: change.replace_after_s.unwrap_or(old.replace_after_s),
        })
    };
    steward.amend(adoption).await?;
    Ok(Json(()))
}
