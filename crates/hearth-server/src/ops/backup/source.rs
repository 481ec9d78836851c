//! A replica's side of a backup.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::future::join_all;
use hearth_core::Blob;
use hearth_replica::ShardId;
use hearth_replica::consensus::ReplicaStatus;
use hearth_store::state::Export;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Lag;
use crate::node::{Node, Request};

pub(super) const CHUNK_BYTES: usize = 1 << 20;
/// The sizes of the chunks that are sent to a backup.
pub(super) const CHUNK_SIZES: RangeInclusive<usize> = 64 << 10..=CHUNK_BYTES;
/// How long a backup that follows the cluster waits for a majority's word.
pub(super) const CONFIRM_WAIT: Duration = Duration::from_secs(2);
/// Two periods between checkpoints, and less than a request waits for its reply.
const FLUSH_WAIT: Duration = Duration::from_secs(9);
/// A snapshot that nobody asks after is dropped after one to two times this long.
const IDLE: Duration = Duration::from_secs(300);

/// Asks a replica to store all that its shard has committed by now. It answers with the index.
#[derive(Serialize, Deserialize)]
pub(super) struct Settle(pub(super) ShardId);

impl Request for Settle {
    const NAME: &str = "settle for a backup";
    type Reply = Option<u64>;
}

/// Asks how far a node's replicas of these shards have come. It answers for those that a majority
/// confirms.
#[derive(Serialize, Deserialize)]
pub(super) struct Heads(pub(super) Vec<ShardId>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Head {
    pub(super) shard: ShardId,
    /// A checkpoint at this index holds all that was committed before the request.
    pub(super) committed: u64,
    /// The replica's last checkpoint.
    pub(super) flushed: u64,
}

impl Request for Heads {
    const NAME: &str = "heads for a backup";
    /// Each comes with the replica's term.
    type Reply = Vec<(Head, u64)>;
}

/// Asks for the next chunk of a snapshot.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Next {
    /// The asker's random name for the snapshot. A new one takes the place of any of that name.
    pub(super) name: u32,
    /// The shard to begin it of, in the first request.
    pub(super) begin: Option<ShardId>,
    /// Where the chunk starts, if that is not where the last one ended.
    pub(super) position: Option<u64>,
    /// About how long it should be, if shorter than the longest.
    pub(super) size_bytes: Option<usize>,
    /// Whether the asker gives the snapshot up, and wants no chunk.
    #[serde(default)]
    pub(super) is_abandoned: bool,
    /// Whether blocks that no node can read are to come as they are.
    #[serde(default)]
    pub(super) takes_holes: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    /// The snapshot's checkpoint.
    pub(super) index: u64,
    pub(super) bytes: Blob,
    pub(super) last: bool,
    /// Whether the snapshot has such blocks.
    pub(super) has_holes: bool,
}

impl Request for Next {
    const NAME: &str = "chunk of a backup";
    type Reply = Option<Piece>;
}

type Exports = Mutex<HashMap<u32, (Export, Instant)>>;

/// Has this node answer those that take a backup. It must be called inside the server's runtime.
pub(crate) fn serve(node: &Arc<Node>) -> Arc<Lag> {
    super::passes::serve(node);
    let this = node.clone();
    node.peers()
        .on_request(move |_, Heads(shards)| heads(this.clone(), shards));
    let this = node.clone();
    node.peers()
        .on_request(move |_, Settle(shard)| settle(this.clone(), shard));
    let exports = Arc::new(Exports::default());
    let (this, open) = (node.clone(), exports.clone());
    node.peers().on_request(move |_, next: Next| {
        let (node, exports) = (this.clone(), open.clone());
        async move {
            spawn_blocking(move || piece(&node, &exports, next))
                .await
                .ok()?
        }
    });
    tokio::spawn(async move {
        loop {
            sleep(IDLE).await;
            exports.lock().retain(|_, (_, used)| used.elapsed() < IDLE);
        }
    });
    Lag::start(node)
}

async fn heads(node: Arc<Node>, shards: Vec<ShardId>) -> Vec<(Head, u64)> {
    let confirm = async |shard| {
        let confirmed = timeout(CONFIRM_WAIT, node.confirm(shard)).await;
        confirmed.ok()?.ok().map(|()| shard)
    };
    let led = shards
        .into_iter()
        .filter(|it| node.route(*it).leader.is_some());
    let confirmed = join_all(led.map(confirm)).await;
    let replicas = answering(&node).await;
    let head = |shard| {
        let replica = replicas.get(&shard)?;
        let head = Head {
            shard,
            committed: replica.task_index,
            flushed: replica.flushed_index,
        };
        Some((head, replica.term))
    };
    confirmed.into_iter().flatten().filter_map(head).collect()
}

/// How the replicas stand that answer. One that was dropped just after it confirmed would pass for
/// a shard that is empty.
async fn answering(node: &Node) -> BTreeMap<ShardId, ReplicaStatus> {
    let mut replicas = node.status().await.replicas;
    replicas.retain(|shard, _| node.route(*shard).answers);
    replicas
}

async fn settle(node: Arc<Node>, shard: ShardId) -> Option<u64> {
    let settled = async {
        node.confirm(shard).await.ok()?;
        let index = answering(&node).await.get(&shard)?.task_index;
        while node.machine().flushed().get(&shard).unwrap_or(&0) < &index {
            // A replica that has left will store no more.
            node.route(shard).answers.then_some(())?;
            sleep(Duration::from_millis(200)).await;
        }
        Some(index)
    };
    timeout(FLUSH_WAIT, settled).await.ok()?
}

fn piece(node: &Node, exports: &Exports, next: Next) -> Option<Piece> {
    let name = next.name;
    let open = exports.lock().remove(&name);
    let (position, mut export) = match next.begin {
        _ if next.is_abandoned => return None,
        Some(shard) if next.takes_holes => (0, node.machine().snapshot(shard)?.with_holes().ok()?),
        Some(shard) => (0, node.machine().snapshot(shard)?),
        None => {
            let (export, _) = open?;
            (export.position(), export)
        }
    };
    let size_bytes = next
        .size_bytes
        .map_or(CHUNK_BYTES, |it| it.clamp(1, CHUNK_BYTES));
    let chunk = export.chunk(next.position.unwrap_or(position), size_bytes);
    let chunk = chunk.inspect_err(|error| tracing::warn!(%error, "cannot read for a backup"));
    let ((bytes, last), index) = (chunk.ok()?, export.index());
    let has_holes = export.has_holes();
    if !last {
        exports.lock().insert(name, (export, Instant::now()));
    }
    let bytes = Blob(bytes);
    Some(Piece {
        index,
        bytes,
        last,
        has_holes,
    })
}
