//! Replicas compare the digests of their checkpoints. One that differs from a majority of its
//! shard's voters stops serving, and is rebuilt. One with a bad block first tries to mend it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hearth_core::Hash;
use hearth_replica::consensus::Report;
use hearth_replica::machine::{Command, Digest};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::{Node, Request, mend};

const PERIOD: Duration = Duration::from_secs(5);
/// Mending takes no more than one part in this many of the time, since it may go on failing.
const MEND_SHARE: u32 = 10;

#[derive(Serialize, Deserialize)]
struct GetDigests {}

impl Request for GetDigests {
    const NAME: &str = "digests";
    type Reply = Vec<(ShardId, Vec<Digest>)>;
}

pub(super) fn start(node: &Arc<Node>) {
    let this = node.clone();
    node.peers.on_request(move |_, GetDigests {}| {
        let node = this.clone();
        async move {
            let catalog = (
                ShardId::CATALOG,
                Vec::from_iter(catalog_digest(&node).await),
            );
            node.machine
                .digests()
                .into_iter()
                .chain([catalog])
                .collect()
        }
    });
    mend::listen(node);
    let node = node.clone();
    tokio::spawn(async move {
        let mut mend_at = Instant::now();
        loop {
            tokio::time::sleep(PERIOD).await;
            let began = Instant::now();
            if began >= mend_at {
                mend_flaws(&node).await;
                mend_at = began + began.elapsed() * MEND_SHARE;
            }
            compare(&node).await;
        }
    });
}

/// The digests that each voter of this node's shards has of each shard.
async fn gather(node: &Node) -> BTreeMap<(NodeId, ShardId), Vec<Digest>> {
    let ask = |peer| async move {
        let digests = node.peers.ask(peer, &GetDigests {}).await;
        let digests = digests.unwrap_or_default().into_iter();
        digests.map(move |(shard, digests)| ((peer, shard), digests))
    };
    let replicas = node.status().await.replicas.into_values();
    let mut voters = BTreeSet::from_iter(replicas.flat_map(|it| it.voters));
    voters.remove(&node.id());
    let replies = join_all(voters.into_iter().map(ask)).await;
    replies.into_iter().flatten().collect()
}

async fn mend_flaws(node: &Arc<Node>) {
    for (shard, pass) in node.machine.begin_mends() {
        let (digests, replicas) = (gather(node).await, node.status().await.replicas);
        // A sound voter that this node's log can bring up to date will take the lead.
        let has_successor = replicas.get(&shard).is_none_or(|replica| {
            let newest = |voter: &NodeId| digests.get(&(*voter, shard))?.last();
            let mut newest = replica.voters.iter().filter_map(newest);
            newest.any(|digest| digest.index + 1 >= replica.first_index)
        });
        match mend::mend(node, shard, pass, has_successor).await {
            Ok(search) => node.machine.end_mend(shard, search),
            Err(error) => tracing::error!(%shard, %error, "cannot mend a shard"),
        }
    }
}

async fn compare(node: &Node) {
    let digests = gather(node).await;
    for (shard, replica) in node.status().await.replicas {
        let of_voter = |voter: &NodeId| Some(&digests.get(&(*voter, shard))?[..]);
        let theirs: Vec<_> = replica.voters.iter().filter_map(of_voter).collect();
        if shard == ShardId::CATALOG {
            // Every node routes by its copy, whether it votes or not.
            let is_odd = |ours: Digest| ours.is_outvoted(&theirs, replica.voters.len());
            if replica.settled && catalog_digest(node).await.is_some_and(is_odd) {
                tracing::error!(
                    "this node's catalog differs from the majority's, and is fetched again"
                );
                (node.with_consensus(move |it| it.report(shard, Report::Damaged))).await;
            }
        } else if node.route(shard).answers {
            if replica.settled {
                node.machine.compare(shard, &theirs, replica.voters.len());
            }
            resume_mended(node, shard).await;
        }
    }
}

/// Gives a shard an empty command, if a stopped group needs one to go on.
async fn resume_mended(node: &Node, shard: ShardId) {
    if node.machine.awaits_command(shard) {
        let command = Command::encode(0, 0, false, []);
        (node.with_consensus(move |it| it.prompt(shard, command))).await;
    }
}

async fn catalog_digest(node: &Node) -> Option<Digest> {
    let (index, bytes) = node.with_consensus(|it| it.flushed_catalog()).await?;
    let hash = spawn_blocking(move || Hash::of(&[&bytes])).await.ok()?;
    (index > 0).then_some(Digest { index, hash })
}
