//! Outliving damage in an old part of the write-ahead log.
//!
//! The log keeps items long after checkpoints stand for them, for followers that lag. Now and then it
//! gets an *anchor*, which says how far each shard's items could have been compacted. A start that finds
//! damage before the anchor compacts that far after all, and has then lost nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use hearth_store::ShardId;
use hearth_store::wal::{Change, Recovered, Wal};
use rand::Rng;

use super::host::Host;
use super::replica::{Floor, Replica};
use super::writer::{decode, encode};
use super::{Consensus, Failure};

/// An anchor repeats all values, so anchors are spaced to add about this much to the log in a millisecond.
const BYTES_PER_MS: u64 = 2;

#[derive(Default)]
pub(super) struct Anchors {
    last: Bytes,
    next_ms: u64,
}

impl Consensus {
    /// The anchor for the job that is about to start, if one is due.
    pub(super) fn anchor(&mut self) -> Option<Bytes> {
        let (host, anchors) = (&self.host, &mut self.anchors);
        if host.now_ms < anchors.next_ms || host.is_disk_full() {
            return None;
        }
        let floors = (self.replicas.iter()).map(|(shard, it)| (*shard, it.floor()));
        let anchor = encode(&BTreeMap::from_iter(floors));
        let size_bytes = (anchor.len() + self.keeper.flushed_bytes()) as u64;
        anchors.next_ms = host.now_ms + host.config.checkpoint_ms.max(size_bytes / BYTES_PER_MS);
        (std::mem::replace(&mut anchors.last, anchor.clone()) != anchor).then_some(anchor)
    }
}

/// Gives a log with no gap: the same if it needs nothing from before that, or else an empty one.
pub(super) fn bridge_gap(
    host: &mut Host,
    (wal, mut found): (Wal, Recovered),
) -> Result<(Wal, Recovered), Failure> {
    let Some(gap) = found.gap.take() else {
        return Ok((wal, found));
    };
    let mut changes = Vec::new();
    let mut raise = |(shard, floor): (ShardId, Floor)| {
        if let Some(value) = found.values.get_mut(&shard.0.into()) {
            let base_index = Replica::raise(value, found.logs.entry(shard).or_default(), floor)?;
            changes.push(Change::Put(shard.0.into(), value.clone()));
            changes.push(Change::Compact(shard, base_index));
        }
        Some(())
    };
    let floors = decode::<BTreeMap<ShardId, Floor>>(&gap.anchor);
    if (floors.and_then(|it| it.into_iter().try_for_each(&mut raise))).is_none() {
        return Ok(wal.set_aside(gap.what, host.rng.random())?);
    }
    let what = gap.what;
    tracing::error!("the write-ahead log is damaged ({what}); checkpoints stand for that part");
    for change in changes {
        host.writer.push(change);
    }
    Ok((wal, found))
}
