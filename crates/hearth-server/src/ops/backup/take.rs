//! Gathering a backup from the replicas, on the node that the operator asks.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use axum::body::Body;
use futures_util::future::try_join_all;
use hearth_client::silence::Portion;
use hearth_replica::catalog::Catalog;
use hearth_replica::{NodeId, ShardId};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::file::{Record, Writer};
use super::roster::Roster;
use super::source::{CHUNK_SIZES, Next, Settle};
use crate::node::Node;

/// How long a shard gets to have a majority again, as after a failover.
const SOURCE_WAIT: Duration = Duration::from_secs(20);
/// The same for the catalog, which is asked first, so that a hopeless backup fails soon.
const CATALOG_WAIT: Duration = Duration::from_secs(4);
const PAUSE: Duration = Duration::from_millis(100);
/// How often a shard's snapshot is begun again, after its source has failed.
const RESTARTS: usize = 4;

/// A backup of all that was saved before this call. It is read no faster than it is sent.
pub(crate) fn take(node: Arc<Node>) -> Body {
    let (output, mut records) = mpsc::channel(2);
    tokio::spawn(async move {
        let writer = Writer::default();
        let mut taking = Taking {
            node: &node,
            writer,
            output,
        };
        if let Err(error) = taking.run().await {
            tracing::warn!(%error, "a backup was not finished");
            taking.send(Record::Failed(error.to_string())).await.ok();
        }
    });
    Body::from_stream(futures_util::stream::poll_fn(move |cx| {
        records.poll_recv(cx)
    }))
}

struct Taking<'a> {
    node: &'a Node,
    writer: Writer,
    output: mpsc::Sender<Result<Vec<u8>, Infallible>>,
}

impl Taking<'_> {
    async fn run(&mut self) -> Result<()> {
        let node = self.node;
        let first = current_catalog(node).await?;
        let all = data_shards(&first);
        let (host, shards) = (node.host(), all.len() as u16);
        let serial = node.signing_key().warrant().serial;
        self.send(Record::Start {
            host,
            serial,
            shards,
        })
        .await?;
        let roster = Roster::of_cluster(node);
        self.send(Record::Roster(roster)).await?;
        let (mut live, given_up) = (all.clone(), given_up(node));
        live.retain(|shard| !given_up.contains(shard));
        for shard in given_up {
            self.send(Record::GivenUp(shard)).await?;
        }
        // All wait for their next checkpoint at once.
        let sources = try_join_all(live.iter().map(|shard| source(node, *shard, &[]))).await?;
        for (&shard, (mut from, mut index)) in live.iter().zip(sources) {
            let mut failed = Vec::new();
            while index > 0 && !self.copy(shard, from, index).await? {
                failed.push(from);
                (from, index) = source(node, shard, &failed).await?;
            }
        }
        // It comes last, so that it knows every group in the snapshots.
        let catalog = current_catalog(node).await?;
        ensure_one_history(&first, &catalog)?;
        self.send(Record::Orders(node.orders.book())).await?;
        self.send(Record::End(catalog.heritage())).await?;
        tracing::info!(groups = catalog.groups().len(), "a backup was taken");
        Ok(())
    }

    /// Sends on a snapshot that reaches `least_index`, and says whether `from` gave all of it.
    async fn copy(&mut self, shard: ShardId, from: NodeId, least_index: u64) -> Result<bool> {
        let (name, mut begin) = (rand::random(), Some(shard));
        let mut portion = Portion::new(CHUNK_SIZES);
        loop {
            let asked = Instant::now();
            let next = Next {
                name,
                begin,
                position: None,
                size_bytes: Some(portion.size()),
                is_abandoned: false,
                takes_holes: true,
            };
            let piece = self.node.peers().ask(from, &next).await;
            let Some(piece) = piece.ok().flatten().filter(|it| it.index >= least_index) else {
                return Ok(false);
            };
            if begin.take().is_some() {
                self.send(Record::Shard(shard, piece.index)).await?;
            }
            let (bytes, last) = (piece.bytes, piece.last);
            self.send(Record::Chunk { bytes, last }).await?;
            if last {
                if piece.has_holes {
                    self.send(Record::Unreadable(shard)).await?;
                }
                return Ok(true);
            }
            portion.took(asked.elapsed());
        }
    }

    async fn send(&mut self, record: Record) -> Result<()> {
        let sent = self.output.send(Ok(self.writer.encode(&record))).await;
        sent.ok().context("whoever asked for it has gone")
    }
}

/// Fails unless the snapshots that were taken between two catalogs all fit the `last`.
fn ensure_one_history(first: &Catalog, last: &Catalog) -> Result<()> {
    let is_same = data_shards(first) == data_shards(last);
    ensure!(is_same, "the cluster got more shards meanwhile; try again");
    let is_same = first.epoch() == last.epoch();
    ensure!(is_same, "the cluster was recovered meanwhile; try again");
    Ok(())
}

async fn current_catalog(node: &Node) -> Result<Arc<Catalog>> {
    let since = Instant::now();
    while since.elapsed() < CATALOG_WAIT {
        if node.confirm(ShardId::CATALOG).await.is_ok() && node.catalog().is_founded() {
            let catalog = node.catalog();
            let why = "a recovery has not ended, so the catalog may lack groups; run it again";
            ensure!(!catalog.is_regrouping(), why);
            return Ok(catalog);
        }
        sleep(PAUSE).await;
    }
    bail!("the catalog has no majority; bring nodes back, and try again")
}

/// The shards that the operator has given up, and that have not come back.
pub(super) fn given_up(node: &Node) -> Vec<ShardId> {
    let mut shards = Vec::from_iter(node.catalog().given_up().iter().copied());
    shards.retain(|shard| node.route(*shard).leader.is_none());
    shards
}

pub(super) fn data_shards(catalog: &Catalog) -> Vec<ShardId> {
    let shards = catalog.placements().keys().copied();
    shards.filter(|shard| *shard != ShardId::CATALOG).collect()
}

/// A replica that has stored all that `shard` has committed, and the index of that.
async fn source(node: &Node, shard: ShardId, failed: &[NodeId]) -> Result<(NodeId, u64)> {
    let (since, mut asked) = (Instant::now(), failed.to_vec());
    while failed.len() <= RESTARTS && since.elapsed() <= SOURCE_WAIT {
        // The shard may move meanwhile, and until it has, only its leader may have it.
        let replicas = node.replicas(shard).into_iter();
        let turn = |it: &NodeId| (asked.iter().rposition(|was| was == it), *it != node.id());
        if let Some(replica) = replicas.chain(node.route(shard).leader).min_by_key(turn) {
            if let Ok(Some(index)) = node.peers().ask(replica, &Settle(shard)).await {
                return Ok((replica, index));
            }
            asked.push(replica);
        }
        sleep(PAUSE).await;
    }
    bail!(
        "no replica of shard {shard} gave a current copy; try again once /ready answers 200, or if no copy of it is left, run `hearth cluster give-up {shard}`"
    )
}

#[test]
fn a_backup_that_spans_a_recovery_fails() {
    use hearth_replica::catalog::{Change, NodeInfo, Plan};

    let mut first = Catalog::default();
    first.apply(Change::Found(Plan {
        nodes: [(NodeId(1), NodeInfo::default())].into(),
        replicas: 1,
        shards: 1,
    }));
    let mut last = first.clone();
    ensure_one_history(&first, &last).unwrap();
    last.apply(Change::StartEpoch(2));
    assert_eq!(last.epoch(), 2);
    assert!(ensure_one_history(&first, &last).is_err());
}
