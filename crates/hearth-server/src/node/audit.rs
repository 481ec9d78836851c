//! Replicas compare the digests of their checkpoints. One that differs from a majority of its
//! shard's voters stops serving, and is rebuilt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_replica::ShardId;
use hearth_replica::machine::Digest;
use serde::{Deserialize, Serialize};

use super::{Node, Request};

const PERIOD: Duration = Duration::from_secs(5);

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
        async move { node.machine.digests().into_iter().collect() }
    });
    let node = node.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(PERIOD).await;
            compare(&node).await;
        }
    });
}

async fn compare(node: &Node) {
    let ask = |peer| async move {
        let digests = node.peers.ask(peer, &GetDigests {}).await.ok()?;
        Some((peer, BTreeMap::from_iter(digests)))
    };
    let replies = join_all(node.peers.linked().into_iter().map(ask)).await;
    let replies: BTreeMap<_, _> = replies.into_iter().flatten().collect();
    for (shard, replica) in node.status().await.replicas {
        if shard != ShardId::CATALOG && replica.settled {
            let of_voter = |voter| Some(&replies.get(voter)?.get(&shard)?[..]);
            let theirs: Vec<_> = replica.voters.iter().filter_map(of_voter).collect();
            node.machine.compare(shard, &theirs, replica.voters.len());
        }
    }
}
