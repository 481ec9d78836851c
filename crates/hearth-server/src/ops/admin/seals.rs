//! The operator's view of sealed groups, and their word that a seal is to end.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use futures_util::future::join_all;
use hearth_core::page::{Seal, Waivers};
use hearth_core::rules::seal::LineageOf;
use hearth_core::wire::{Outcome, Problem, ProblemCode, Submission, Submit};
use hearth_core::{Action, Answer, Edit, GroupId, Nonce, PageKey, Reason};
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::Admin;
use crate::api::xrpc::{self, Failure};
use crate::door::access;
use crate::node::{Node, Request};

/// A node that takes longer is taken to be away.
const REPLY_WAIT: Duration = Duration::from_secs(8);
/// How long a shard is given to have a leader, and the pause between looks.
const LEADER_WAIT: Duration = Duration::from_secs(3);
const LEADER_PAUSE: Duration = Duration::from_millis(100);

/// Asks a node about the shards that it leads: about one group, or all.
#[derive(Serialize, Deserialize)]
pub(super) struct Question(pub(super) Option<GroupId>);

impl Request for Question {
    const NAME: &'static str = "seals";
    type Reply = Vec<(ShardId, Vec<Sealed>)>;
}

/// A sealed group. It has no `seal` yet if nobody has reached it since the loss.
#[derive(Serialize, Deserialize)]
pub(super) struct Sealed {
    pub(super) group: GroupId,
    pub(super) seal: Option<Box<Seal>>,
    /// Whether its seal has gone, so that it is listed only for its devices.
    pub(super) is_over: bool,
    /// Whether its devices need vouching while it is private.
    pub(super) is_wary: bool,
    pub(super) is_private: bool,
}

/// The sealed groups, and the shards that could not be asked.
#[derive(Serialize, Deserialize)]
pub(super) struct Seals {
    pub(super) groups: Vec<Sealed>,
    pub(super) unknown: Vec<ShardId>,
    /// Those that are given up, which are not in `unknown` unless one of their groups was named.
    #[serde(default)]
    pub(super) given_up: Vec<ShardId>,
}

/// Ends one group's seal.
#[derive(Serialize, Deserialize)]
pub(super) struct End {
    pub(super) group: GroupId,
    pub(super) waive: Waivers,
}

/// Has this node answer the others' questions.
pub(crate) fn answer_peers(node: &Arc<Node>) {
    let this = node.clone();
    node.peers().on_request(move |_, Question(only)| {
        let node = this.clone();
        async move {
            // A new leader may have yet to apply what its predecessor saved.
            let shards = Vec::from_iter(node.catalog().placements().keys().copied());
            let led = (shards.into_iter()).filter(|it| node.route(*it).leader == Some(node.id()));
            let confirm = async |shard| {
                let confirmed = timeout(LEADER_WAIT, node.confirm(shard)).await;
                matches!(confirmed, Ok(Ok(()))).then_some(shard)
            };
            let current = Vec::from_iter(join_all(led.map(confirm)).await.into_iter().flatten());
            let look = tokio::task::spawn_blocking(move || led_here(&node, &current, only));
            look.await.unwrap_or_default()
        }
    });
}

#[expect(
    clippy::indexing_slicing,
    reason = "a read gives one result for each key"
)]
fn led_here(node: &Node, shards: &[ShardId], only: Option<GroupId>) -> Vec<(ShardId, Vec<Sealed>)> {
    let (catalog, epoch) = (node.catalog(), node.epoch());
    let of_shard = |&shard: &ShardId| {
        let route = node.route(shard);
        (route.answers && route.leader == Some(node.id())).then_some(())?;
        let mut sealed = Vec::new();
        for (&group, _) in (catalog.groups().iter())
            .filter(|(id, at)| epoch > 1 && **at == shard && only.is_none_or(|it| it == **id))
        {
            let reader = node.machine().group(shard, group).ok()?;
            let is_due = reader
                .memo(&LineageOf)
                .ok()?
                .unwrap_or_default()
                .is_due(epoch);
            let (head, pages) = reader.pages(&[PageKey::Core]).ok()?;
            let seal = pages[0].core()?.seal.clone().filter(|_| !is_due);
            let is_over = !is_due && seal.is_none();
            let is_wary = access::is_wary(&reader, catalog.whole_since(shard) as u32).ok()?;
            if head > 0 && (!is_over || is_wary) {
                sealed.push(Sealed {
                    group,
                    seal,
                    is_over,
                    is_wary,
                    is_private: pages[0].core()?.has_secrets(),
                });
            }
        }
        Some((shard, sealed))
    };
    shards.iter().filter_map(of_shard).collect()
}

pub(super) async fn list(
    State(Admin { node, .. }): State<Admin>,
    body: Body,
) -> Result<Json<Seals>, Failure> {
    let (question, catalog): (Question, _) = (xrpc::input(body).await?, node.catalog());
    let mut unknown = match question.0 {
        Some(group) => BTreeSet::from([catalog.shard_of(&group).ok_or_else(no_such_group)?]),
        None => BTreeSet::from_iter(catalog.placements().keys().copied()),
    };
    unknown.remove(&ShardId::CATALOG);
    let ask = async |peer| {
        timeout(REPLY_WAIT, node.peers().ask(peer, &question))
            .await
            .ok()?
            .ok()
    };
    let is_spared = |shard: &ShardId| question.0.is_none() && catalog.given_up().contains(shard);
    // Just after a restore, shards are being handed from one leader to another.
    let (began, mut groups) = (Instant::now(), Vec::new());
    loop {
        let replies = join_all(catalog.nodes().keys().copied().map(ask)).await;
        let shards = replies.into_iter().flatten().flatten();
        let shards = shards.filter(|(shard, _)| unknown.remove(shard));
        groups.extend(shards.flat_map(|(_, groups)| groups));
        if unknown.iter().all(is_spared) || began.elapsed() > LEADER_WAIT {
            break;
        }
        sleep(LEADER_PAUSE).await;
    }
    groups.sort_by_key(|it| it.group);
    let (given_up, unknown) = unknown.into_iter().partition(is_spared);
    Ok(Json(Seals {
        groups,
        unknown,
        given_up,
    }))
}

/// Submits the edit that ends a seal, under the nodes' signing key. Says whether that changed anything.
pub(super) async fn end(State(admin): State<Admin>, body: Body) -> Result<Json<bool>, Failure> {
    let (End { group, waive }, node) = (xrpc::input(body).await?, &admin.node);
    node.shard_of(&group).ok_or_else(no_such_group)?;
    let key = node.signing_key();
    let edit = Edit {
        created_us: node.clock.now_ms() * 1000,
        nonce: Nonce(rand::random()),
        after: None,
        action: Action::EndSeal {
            epoch: node.epoch(),
            waive: waive.into(),
            by: Some(key.warrant().into()),
        },
    };
    let device = key.device();
    let draft = device.draft(Some(group), &edit).map_err(Problem::from)?;
    let runs = vec![Submission {
        token: 0,
        run: device.seal(Some(group), [&draft].into_iter()),
        bodies: Vec::new(),
        backlog: false,
        owes: false,
        grounds: None,
        conditions: None,
    }];
    let submitter = admin.admission.submitter();
    let answers = submitter
        .submit_and_wait(Submit { runs, epoch: None })
        .await;
    let answer = match answers.runs.into_iter().next().map(|it| it.outcome) {
        Some(Outcome::Refused(problem)) => return Err(problem.into()),
        Some(Outcome::Answers(answers)) => answers.first().copied(),
        _ => None,
    };
    match answer {
        Some(Answer::Saved(_)) => {
            tracing::info!(%group, "the operator ended a seal");
            Ok(Json(true))
        }
        Some(Answer::Rejected(it)) if it.reason == Reason::NoChange => Ok(Json(false)),
        Some(Answer::Rejected(it)) => {
            Err(ProblemCode::Forbidden.because(it.reason.sentence()).into())
        }
        _ => Err(ProblemCode::Unavailable
            .because("the group takes no writes just now; try again soon")
            .into()),
    }
}

fn no_such_group() -> Problem {
    ProblemCode::NotFound.because("the cluster has no such group")
}
