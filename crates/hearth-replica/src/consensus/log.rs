//! One shard's log as consensus sees it: every item's term, and the content of the newest.
//!
//! Content is dropped from memory only once it is committed and synced. Raft is then told that it
//! is unavailable for now, and it is lent back from the write-ahead log when someone needs it.

use std::collections::VecDeque;

use bytes::Bytes;
use hearth_store::wal::{Item, Items, Stub};
use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

use super::members::Members;

/// The kinds of [`Item`].
pub(super) mod kind {
    /// A new leader's first item, which holds nothing.
    pub(crate) const BLANK: u8 = 0;
    pub(crate) const COMMAND: u8 = 1;
    pub(crate) const CHECKPOINT: u8 = 2;
    pub(crate) const MEMBERS: u8 = 3;

    /// Whether the machine gets items of this kind.
    pub(crate) fn is_task(kind: u8) -> bool {
        matches!(kind, COMMAND | CHECKPOINT)
    }
}

/// A committed place in the log, with all that is needed to go on from there without what is before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Position {
    pub(super) index: u64,
    pub(super) term: u64,
    /// The last item up to here that the machine gets, which must have flushed at least that far.
    pub(super) task_index: u64,
    pub(super) members: Members,
}

#[derive(Default)]
pub(super) struct Log {
    /// Stands for the compacted items.
    base: Position,
    /// The items after the base.
    stubs: VecDeque<Stub>,
    /// The content of the last so many of them.
    cache: VecDeque<Bytes>,
    cache_bytes: usize,
    /// Each membership among them, with its index.
    memberships: Vec<(u64, Members)>,
    /// Older items, just read from disk.
    pub(super) lent: Option<Items>,
}

impl Log {
    /// A log with no content in memory. `memberships` are those among `stubs`.
    pub(super) fn new(base: Position, stubs: Vec<Stub>, memberships: Vec<(u64, Members)>) -> Self {
        Self {
            base,
            stubs: stubs.into(),
            memberships,
            ..Self::default()
        }
    }

    pub(super) fn base(&self) -> &Position {
        &self.base
    }

    pub(super) fn last(&self) -> u64 {
        self.base.index + self.stubs.len() as u64
    }

    pub(super) fn first_cached(&self) -> u64 {
        self.last() + 1 - self.cache.len() as u64
    }

    pub(super) fn cache_bytes(&self) -> usize {
        self.cache_bytes
    }

    pub(super) fn stub(&self, index: u64) -> Option<Stub> {
        let at = index.checked_sub(self.base.index + 1)?;
        self.stubs.get(at as usize).copied()
    }

    pub(super) fn term_at(&self, index: u64) -> Option<u64> {
        let of_base = (index == self.base.index).then_some(self.base.term);
        of_base.or_else(|| Some(self.stub(index)?.term))
    }

    /// An item's content, if it is in memory.
    pub(super) fn content(&self, index: u64) -> Option<&Bytes> {
        if let Some(at) = index.checked_sub(self.first_cached()) {
            return self.cache.get(at as usize);
        }
        let lent = self.lent.as_ref()?;
        let item = lent
            .items
            .get(index.checked_sub(lent.first_index)? as usize)?;
        Some(&item.data)
    }

    /// Every membership from the base's on, with its index.
    pub(super) fn memberships(&self) -> impl DoubleEndedIterator<Item = (u64, &Members)> {
        let logged = self
            .memberships
            .iter()
            .map(|(index, members)| (*index, members));
        std::iter::once((self.base.index, &self.base.members)).chain(logged)
    }

    /// The position of a committed index.
    pub(super) fn position(&self, index: u64) -> Option<Position> {
        let term = self.term_at(index)?;
        let is_task = |index: &u64| self.stub(*index).is_some_and(|s| kind::is_task(s.kind));
        let task_index = (self.base.index..=index).rfind(is_task);
        let (_, members) = self.memberships().rfind(|(at, _)| *at <= index)?;
        Some(Position {
            index,
            term,
            task_index: task_index.unwrap_or(self.base.task_index),
            members: members.clone(),
        })
    }

    /// Replaces the items from `first_index` on. Memberships among them must be valid.
    #[expect(
        clippy::expect_used,
        reason = "the base is never replaced, and it was checked on arrival"
    )]
    pub(super) fn append(&mut self, first_index: u64, items: &[Item]) {
        while self.last() >= first_index {
            self.stubs.pop_back().expect("the base is never replaced");
            self.cache_bytes -= self.cache.pop_back().map_or(0, |data| data.len());
        }
        self.memberships.retain(|(index, _)| *index < first_index);
        for (item, index) in items.iter().zip(first_index..) {
            if item.kind == kind::MEMBERS {
                let members = Members::decode(&item.data).expect("it was checked on arrival");
                self.memberships.push((index, members));
            }
            self.stubs.push_back(item.stub());
            self.cache_bytes += item.data.len();
            self.cache.push_back(item.data.clone());
        }
    }

    /// Drops content from memory, up to and including `index`.
    pub(super) fn evict(&mut self, index: u64) {
        while self.first_cached() <= index
            && let Some(data) = self.cache.pop_front()
        {
            self.cache_bytes -= data.len();
        }
    }

    /// Drops the items up to and including `base`, which came from [`Log::position`].
    pub(super) fn compact(&mut self, base: Position) {
        self.evict(base.index);
        self.stubs.drain(..(base.index - self.base.index) as usize);
        if self.stubs.len() < self.stubs.capacity() / 4 {
            self.stubs.shrink_to(self.stubs.len() * 2);
        }
        self.memberships.retain(|(index, _)| *index > base.index);
        self.base = base;
    }
}

/// An item as Raft holds it. Raft never looks inside: to it, even a membership is a plain entry.
#[expect(
    clippy::indexing_slicing,
    reason = "an item's kind was checked on arrival"
)]
pub(super) fn to_entry(index: u64, item: Item) -> Entry {
    static KINDS: [u8; 4] = [kind::BLANK, kind::COMMAND, kind::CHECKPOINT, kind::MEMBERS];
    let at = usize::from(item.kind);
    Entry {
        index,
        term: item.term,
        data: item.data,
        context: Bytes::from_static(&KINDS[at..=at]),
        ..Entry::default()
    }
}

pub(super) fn to_item(entry: &Entry) -> Item {
    Item {
        term: entry.term,
        kind: entry.context.first().copied().unwrap_or(kind::BLANK),
        data: entry.data.clone(),
    }
}

impl raft::Storage for Log {
    /// The replica sets the term, the vote and the members itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let (mut entries, mut size_bytes) = (Vec::new(), 0);
        for index in low..high {
            let (Some(Stub { term, kind, .. }), Some(data)) =
                (self.stub(index), self.content(index))
            else {
                break;
            };
            let data = data.clone();
            size_bytes += (size_of::<Entry>() + data.len()) as u64;
            entries.push(to_entry(index, Item { term, kind, data }));
            if size_bytes > max_bytes {
                break;
            }
        }
        if entries.is_empty() && low < high {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.term_at(index).ok_or(StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// Followers fetch snapshots themselves, outside Raft's messages.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
