//! The operator's word that shards may go on from rebooted nodes, without the nodes that are away.
//!
//! A node cannot tell a reboot from an old image of its machine. If it is one, an absent node may have
//! the only copy of edits that the two had saved, or of a revocation that they had acknowledged.
//!
//! The word names the starts of the nodes that ran when it was given, and is void beside any other.
//!
//! A wait has ended only once a node says that it serves. Silence is no success.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::Json;
use axum::extract::State;
use clap::Args;
use futures_util::future::join_all;
use hearth_client::now_ms;
use hearth_core::wire::ProblemCode;
use hearth_replica::consensus::Starts;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::api::xrpc::Failure;
use crate::node::{Node, Request};
use crate::ops::admin::{Admin, AdminArgs};
use crate::ops::list;

/// How long the shards get to resume.
const RESUME_WAIT: Duration = Duration::from_secs(20);
const ANSWER_WAIT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(200);

/// What waits, each with the absent nodes that it waits for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Waits {
    /// Shards that take no writes.
    shards: Vec<(ShardId, BTreeSet<NodeId>)>,
    /// Nodes that count in no lease.
    nodes: Vec<(NodeId, BTreeSet<NodeId>)>,
}

impl Waits {
    fn is_empty(&self) -> bool {
        self.shards.is_empty() && self.nodes.is_empty()
    }

    fn absent_nodes(&self) -> BTreeSet<NodeId> {
        let all = (self.shards.iter().map(|it| &it.1)).chain(self.nodes.iter().map(|it| &it.1));
        all.flatten().copied().collect()
    }

    fn absent(&self) -> String {
        list(self.absent_nodes())
    }

    /// These waits, and those of `later` that are for no other nodes. The operator's word is about the absent
    /// nodes, and waits for them show one by one in the first seconds after a start.
    fn joined_by(mut self, later: Self) -> Self {
        let absent = self.absent_nodes();
        (self.shards).extend(
            later
                .shards
                .into_iter()
                .filter(|it| it.1.is_subset(&absent)),
        );
        (self.nodes).extend(later.nodes.into_iter().filter(|it| it.1.is_subset(&absent)));
        Self {
            shards: merged(self.shards),
            nodes: merged(self.nodes),
        }
    }

    fn waiting(&self) -> String {
        let shards = format!("these shards: {}", list(self.shards.iter().map(|it| it.0)));
        let nodes = format!("these nodes: {}", list(self.nodes.iter().map(|it| it.0)));
        match (self.shards.is_empty(), self.nodes.is_empty()) {
            (true, _) => nodes,
            (_, true) => shards,
            _ => format!("{shards}; and {nodes}"),
        }
    }

    /// Those of these waits that no reply shows to have ended, and those that the replies name.
    fn left_after(mut self, replies: Vec<(NodeId, Standing)>) -> Self {
        for (node, reply) in &replies {
            self.shards.retain(|it| !reply.served.contains(&it.0));
            self.nodes.retain(|it| it.0 != *node || !reply.has_lease);
        }
        for (_, Standing { waits, .. }) in replies {
            self.nodes.extend(waits.nodes);
            self.shards.extend(waits.shards);
        }
        Self {
            shards: merged(self.shards),
            nodes: merged(self.nodes),
        }
    }
}

fn merged<K: Ord>(waits: Vec<(K, BTreeSet<NodeId>)>) -> Vec<(K, BTreeSet<NodeId>)> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for (waiter, absent) in waits {
        all.entry(waiter).or_default().extend(absent);
    }
    all.into_iter().collect()
}

/// What the operator says.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Word {
    #[serde(flatten)]
    waits: Waits,
    /// The starts that it vouches for.
    starts: Starts,
}

/// Ends these waits, if there are any, beside these starts.
#[derive(Serialize, Deserialize)]
struct Excuse(Waits, Starts);

impl Request for Excuse {
    const NAME: &str = "excuse";
    type Reply = Standing;
}

/// How a node stands after that.
#[derive(Default, Serialize, Deserialize)]
struct Standing {
    waits: Waits,
    /// Those of the excused shards that it leads, and takes writes for.
    served: Vec<ShardId>,
    /// Whether it has a lease from the main side of any split.
    has_lease: bool,
    /// Its own start, and those that it hears.
    starts: Starts,
    is_ready: bool,
}

/// Has this node take the word from others.
pub(crate) fn listen(node: &Arc<Node>) {
    let this = node.clone();
    (node.peers()).on_request(move |_, word| excuse(this.clone(), word));
}

async fn excuse(node: Arc<Node>, Excuse(waits, starts): Excuse) -> Standing {
    let (me, mut standing) = (node.id(), Standing::default());
    let shards = BTreeMap::from_iter(waits.shards.iter().cloned());
    let taken = node.with_consensus(move |consensus| {
        let holds = consensus.excuse(&shards, &starts);
        (holds, consensus.to_excuse(), consensus.starts())
    });
    let (holds, left, starts) = taken.await.unwrap_or_default();
    (standing.waits.shards, standing.starts) = (Vec::from_iter(left), starts);
    if let Some((_, absent)) = waits.nodes.iter().find(|it| holds && it.0 == me) {
        node.excuse_tellers(absent).await;
    }
    for &(shard, _) in &waits.shards {
        let leads = node.route(shard).leader == Some(me);
        if leads && node.catch_up(shard, now_ms(), Duration::ZERO).await {
            standing.served.push(shard);
        }
    }
    let tellers = node.awaited_tellers();
    (standing.waits.nodes).extend((!tellers.is_empty()).then_some((me, tellers)));
    standing.has_lease = node.catch_up_with_orders(Duration::ZERO).await;
    standing.is_ready = node.status().await.ready;
    standing
}

/// Gives the word to every node, and says how those that answer stand.
async fn ask_all(node: &Node, word: &Word) -> Vec<(NodeId, Standing)> {
    let request = &Excuse(word.waits.clone(), word.starts.clone());
    let ask = async |peer| {
        let reply = timeout(ANSWER_WAIT, node.peers().ask(peer, request)).await;
        Some((peer, reply.ok()?.ok()?))
    };
    let replies = join_all(node.all_known().into_iter().map(ask)).await;
    replies.into_iter().flatten().collect()
}

/// Whether no further wait can show among the nodes that have answered, which must include this one.
fn are_ready(node: &Node, replies: &[(NodeId, Standing)]) -> bool {
    replies.iter().any(|it| it.0 == node.id()) && replies.iter().all(|it| it.1.is_ready)
}

/// The word that would end the waits of every node that is reached. A wait shows only some seconds after a start,
/// so there is none only if those nodes are ready.
pub(crate) async fn waits(State(Admin { node, .. }): State<Admin>) -> Result<Json<Word>, Failure> {
    let deadline = Instant::now() + RESUME_WAIT;
    loop {
        let replies = ask_all(&node, &Word::default()).await;
        let are_ready = are_ready(&node, &replies);
        let word = Word {
            starts: replies.iter().flat_map(|it| it.1.starts.clone()).collect(),
            waits: Waits::default().left_after(replies),
        };
        if are_ready || !word.waits.is_empty() {
            return Ok(Json(word));
        }
        if Instant::now() >= deadline {
            let why = "nothing was changed. No node says that it waits after a reboot, but not all are \
                       ready; `hearth cluster status` says why";
            return Err(ProblemCode::Unavailable.because(why).into());
        }
        sleep(PAUSE).await;
    }
}

/// Gives the word to every node, and answers with the waits that it did not end.
pub(crate) async fn spread(
    State(Admin { node, .. }): State<Admin>,
    Json(mut word): Json<Word>,
) -> Json<Waits> {
    tracing::warn!(
        absent = word.waits.absent(),
        waiting = word.waits.waiting(),
        "the operator lets shards go on without nodes that are away"
    );
    let deadline = Instant::now() + RESUME_WAIT;
    loop {
        let replies = ask_all(&node, &word).await;
        let (are_ready, left) = (
            are_ready(&node, &replies),
            word.waits.clone().left_after(replies),
        );
        if left.is_empty() && are_ready || Instant::now() >= deadline {
            return Json(left);
        }
        word.waits = word.waits.joined_by(left);
        sleep(PAUSE).await;
    }
}

#[derive(Debug, Args)]
pub(crate) struct GoOnArgs {
    /// Accepts that saved edits are lost, and their numbers given again, if a running node's machine was put back from an image.
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    node: AdminArgs,
}

impl GoOnArgs {
    /// The command `hearth cluster go-on`.
    pub(crate) fn run(self) -> Result<()> {
        let client = self.node.client()?;
        let word: Word = client.get("/go-on")?;
        let waits = &word.waits;
        if waits.is_empty() {
            println!("Nothing was changed, since no node that was reached waits for another.");
            return Ok(());
        }
        let (absent, waiting) = (waits.absent(), waits.waiting());
        ensure!(
            self.accept_loss,
            "a reboot has stopped {waiting}. The safe remedy is to start these nodes: {absent}, each \
             on its own data folder.\nIf they are stopped, and no running node's machine or disk was put back from an image, going on \
             without them loses nothing. If one was put back, every edit that it has since saved with them \
             alone is lost, their numbers are given again, and the host halts when that comes out. \
             A device that only they know to be revoked works again until one of them is back.\n\
             To go on, add --accept-loss. If in doubt, use `hearth cluster recover`, after which \
             members bring lost edits back"
        );
        let left: Waits = client.post("/go-on", &word)?;
        ensure!(
            left.is_empty(),
            "the wait has not ended for {}. Going on needs a majority of the nodes, running on folders \
             that have lost nothing, and a node that starts meanwhile makes this command void. Repeat it \
             if one did. Otherwise start these nodes: {}; or else use `hearth cluster recover`",
            left.waiting(),
            left.absent()
        );
        println!("Every shard and node that waited goes on, without these nodes: {absent}.");
        Ok(())
    }
}

#[test]
fn a_wait_has_ended_only_if_a_node_says_that_it_serves() {
    let (shard, node, absent) = (ShardId(0), NodeId(1), BTreeSet::from([NodeId(3)]));
    let waits = Waits {
        shards: [(shard, absent.clone())].into(),
        nodes: [(node, absent)].into(),
    };
    let left = |replies| {
        let left = waits.clone().left_after(replies);
        (left.shards.len(), left.nodes.len())
    };
    let serving = || Standing {
        waits: Waits::default(),
        served: vec![shard],
        has_lease: true,
        starts: Starts::new(),
        is_ready: true,
    };
    assert_eq!(left(Vec::new()), (1, 1));
    assert_eq!(left(vec![(node, Standing::default())]), (1, 1));
    assert_eq!(left(vec![(NodeId(2), serving())]), (0, 1));
    assert_eq!(left(vec![(node, serving())]), (0, 0));
}

#[test]
fn the_word_covers_a_later_wait_only_if_that_is_for_the_same_nodes() {
    let nodes = |ids: &[_]| BTreeSet::from_iter(ids.iter().copied().map(NodeId));
    let given = Waits {
        shards: Vec::new(),
        nodes: [(NodeId(1), nodes(&[3]))].into(),
    };
    let later = Waits {
        shards: [(ShardId(0), nodes(&[3])), (ShardId(1), nodes(&[3, 4]))].into(),
        nodes: [(NodeId(2), nodes(&[4]))].into(),
    };
    let joined = given.clone().joined_by(later);
    assert_eq!(joined.shards, [(ShardId(0), nodes(&[3]))]);
    assert_eq!(joined.nodes, given.nodes);
}
