//! What the write-ahead log is asked to do, and what it answers.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Trace;
use crate::ShardId;

/// One item of a shard's replicated log. Its index follows from its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The term of the leader that made it.
    pub term: u64,
    /// What `data` is. The write-ahead log does not look at either.
    pub kind: u8,
    /// The content.
    pub data: Bytes,
}

/// An [`Item`] without its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stub {
    /// The item's term.
    pub term: u64,
    /// The item's kind.
    pub kind: u8,
    /// The length of the item's content.
    pub size_bytes: u32,
}

impl Item {
    /// This item without its content.
    pub fn stub(&self) -> Stub {
        Stub {
            term: self.term,
            kind: self.kind,
            size_bytes: self.data.len() as u32,
        }
    }
}

/// Items of one shard with consecutive indexes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Items {
    /// Whose they are.
    pub shard: ShardId,
    /// The index of the first.
    pub first_index: u64,
    /// The items.
    pub items: Vec<Item>,
}

/// One change to the write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Sets a small value, which is copied into every new segment. An empty one removes the key.
    Put(u32, Bytes),
    /// Drops the shard's items from the first index on, and adds these.
    Append(Items),
    /// Drops the shard's items up to and including this index.
    Compact(ShardId, u64),
}

/// A request for items that are no longer in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    /// Whose they are.
    pub shard: ShardId,
    /// The first index wanted.
    pub first_index: u64,
    /// Loading stops with the item that reaches this size.
    pub max_bytes: usize,
}

/// One turn's work. Its changes become durable together, or not at all.
#[derive(Clone, Debug, Default)]
pub struct Job {
    /// Made in order.
    pub changes: Vec<Change>,
    /// Served after the changes.
    pub loads: Vec<Load>,
    /// Whether to remove the oldest segment, if little in it is still needed.
    pub reclaim: bool,
    /// Whether a replica waits for room, so that no file is to be kept for later use.
    pub is_short_of_room: bool,
    /// Left once the changes are durable.
    pub trace: Option<Trace>,
    /// Has all values written again after the changes, with these bytes. Damage before that is then
    /// only a [`Gap`]. It is left out if the disk is full.
    pub anchor: Option<Bytes>,
}

/// The result of a [`Job`].
#[derive(Clone, Debug, Default)]
pub struct Done {
    /// The whole job, if the disk had no room for it. It must be run again.
    pub refused: Option<Job>,
    /// The answer to each load. Indexes that the log does not hold give no items.
    pub loaded: Vec<Items>,
    /// The damaged items that loads or a reclaim met. Those loads have no answer.
    pub unreadable: Vec<Unreadable>,
    /// Whether the oldest segment is to be given up at once, since it or a later one is damaged.
    pub is_damaged: bool,
    /// The size of all segments.
    pub size_bytes: u64,
    /// The space left on the disk.
    pub free_bytes: u64,
    /// Each shard's last index in the oldest segment, or `None` while that is the only one.
    pub oldest: Option<Vec<(ShardId, u64)>>,
}

/// An item that was synced, and is no longer what it was.
#[derive(Clone, Debug)]
pub struct Unreadable {
    /// Whose it is.
    pub shard: ShardId,
    /// Its index.
    pub index: u64,
    /// Where it lies, for the operator.
    pub what: String,
}

/// How far the files found at start-up can be trusted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// There were none.
    Empty,
    /// They are the files that were written here, and hold all that was synced.
    Intact,
    /// They are whole, but are copies, and so may be old. Until the first job with changes is
    /// done, they are reported so at each start.
    Copied,
    /// Synced data is missing or wrong, as this text says. The files were set aside, and the log
    /// is empty.
    Damaged(String),
}

/// Damage that lies before an anchor. The values are whole, but every item from before the damage is
/// missing. Unless checkpoints stand for those, the log must be [set aside](super::Wal::set_aside).
#[derive(Clone, Debug)]
pub struct Gap {
    /// Where it lies, for the operator.
    pub what: String,
    /// The last [`Job::anchor`].
    pub anchor: Bytes,
}

/// What the write-ahead log held at start-up.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// How far the rest can be trusted.
    pub condition: Condition,
    /// What it lacks even so.
    pub gap: Option<Gap>,
    /// The newest value of each key.
    pub values: BTreeMap<u32, Bytes>,
    /// Each shard's first index, and its items from there on.
    pub logs: BTreeMap<ShardId, (u64, Vec<Stub>)>,
}

/// A failure after which the node must stop. The next start finds out what the disk holds.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A read, write or sync failed.
    #[error("the write-ahead log's disk failed ({0}); check the disk, then start the node again")]
    Io(#[from] std::io::Error),
    /// Synced data is missing or wrong.
    #[error("the write-ahead log is damaged ({0}); start the node again to rebuild it from peers")]
    Damaged(String),
    /// The files are from a newer program.
    #[error("the write-ahead log has format {0}, which this program cannot read; upgrade it")]
    Format(u32),
}
