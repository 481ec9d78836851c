//! An active group in memory.
//!
//! A row that is not in memory is read from the newest flush. That is right because a row never
//! leaves memory before the flush that holds its last change is stored: see [`Group::age`].

use std::collections::VecDeque;
use std::sync::Arc;

use hearth_core::page::{PAGE_ROWS, Wrapper};
use hearth_core::proof::LogTree;
use hearth_core::rules::{Barred, Decided, MemoKey, Tombstone, Upgrades};
use hearth_core::{Blob, Did, EditId, GroupId, Page, PageKey, Seq};

use super::cache::Cache;
use super::desk::size_bytes;
use super::keys::GroupNo;
use super::rows::{AuthorRow, GroupRow};
use super::sheaf::{Sheaf, Sheaves};
use super::veil::Before;
use crate::codec::{self, Put};
use crate::log::block::{Block, Device, DeviceNo, OpenBlock};

/// A row that can change.
pub(super) struct Slot<T> {
    pub(super) row: T,
    /// Whether it has changed since the last checkpoint.
    pub(super) dirty: bool,
}

/// A page in memory.
pub(super) enum Held {
    /// As the last checkpoint has it.
    Shared(Arc<Page>),
    /// Changed since. It is not shared, so the next change costs no atomic step and no copy.
    Changed(Page),
    /// Changed since, and shared with other logs that have it [alike](super::alike).
    Alike(Arc<Page>),
}

impl Held {
    #[inline]
    pub(super) fn page(&self) -> &Page {
        match self {
            Self::Shared(page) | Self::Alike(page) => page,
            Self::Changed(page) => page,
        }
    }

    /// The page as it is now, for a reader to keep.
    pub(super) fn share(&self) -> Arc<Page> {
        match self {
            Self::Shared(page) | Self::Alike(page) => page.clone(),
            Self::Changed(page) => Arc::new(page.clone()),
        }
    }

    /// Takes the page out, and leaves any other in its place.
    pub(super) fn take(&mut self) -> Page {
        match std::mem::replace(self, Self::Changed(Page::Count(0))) {
            Self::Shared(page) | Self::Alike(page) => Arc::unwrap_or_clone(page),
            Self::Changed(page) => page,
        }
    }
}

/// What is in memory of one group.
pub(super) struct Group {
    pub(super) number: GroupNo,
    pub(super) log: LogTree,
    pub(super) devices: DeviceNo,
    pub(super) upgrades: Upgrades,
    /// The time of the last entry.
    pub(super) time_ms: u64,
    pub(super) pages: Cache<PageKey, Held>,
    pub(super) authors: Cache<Did, Slot<Box<AuthorRow>>>,
    pub(super) verdicts: Sheaves,
    /// Older verdicts that were read back.
    pub(super) recalled: Cache<EditId, Decided>,
    pub(super) tombstones: Cache<(Did, Barred), Tombstone>,
    /// Most that are asked for do not exist, and that is remembered too.
    pub(super) memos: Cache<MemoKey, Option<Blob>>,
    /// Closed blocks that no stored flush holds, oldest first.
    pub(super) unflushed: VecDeque<Block>,
    pub(super) open: OpenBlock,
    /// The last entry that a stored flush holds.
    pub(super) flushed_seq: Seq,
    /// What each hidden command has overwritten, oldest first.
    pub(super) hidden: VecDeque<Before>,
    /// What has changed since the last checkpoint.
    pub(super) changes: Changes,
    pub(super) dirty_pages: Vec<PageKey>,
    pub(super) dirty_authors: Vec<Did>,
    /// Which of the shard's flushes holds, or will hold, the newest change.
    pub(super) changed_in: u64,
    /// The same for the caches' old generation.
    old_changed_in: u64,
    /// About how much memory the young generation takes.
    pub(super) young_bytes: usize,
}

/// What is stored of an edit: its verdict and, for a post, its page of marks.
pub(super) struct Recalled {
    pub(super) decided: Decided,
    pub(super) marks: Option<(PageKey, Arc<Page>)>,
}

/// What one flush stores of one group, beside its head.
#[derive(Default)]
pub(super) struct Changes {
    pub(super) pages: Vec<(PageKey, Arc<Page>)>,
    /// Each one, and where in `author_rows` their encoded row lies, behind its length.
    pub(super) authors: Vec<(Did, usize)>,
    pub(super) author_rows: Vec<u8>,
    pub(super) tombstones: Vec<(Did, Barred, Tombstone)>,
    pub(super) memos: Vec<(MemoKey, Blob)>,
    /// How many of the first `memos` were written under rules whose digest leaves them out.
    pub(super) undigested_memos: usize,
    pub(super) devices: Vec<(DeviceNo, Arc<Device>)>,
    pub(super) blocks: Vec<Block>,
    /// Those of `pages` that can never change again.
    pub(super) full_timelines: Vec<PageKey>,
}

impl Changes {
    /// It names every field, so that a new kind of row does not compile until it is counted here.
    fn is_empty(&self) -> bool {
        let Self {
            pages,
            authors,
            author_rows: _,
            tombstones,
            memos,
            undigested_memos: _,
            devices,
            blocks,
            full_timelines: _,
        } = self;
        pages.is_empty()
            && authors.is_empty()
            && tombstones.is_empty()
            && memos.is_empty()
            && devices.is_empty()
            && blocks.is_empty()
    }
}

/// A group as of a checkpoint that is not stored yet.
pub(super) struct FrozenGroup {
    pub(super) id: GroupId,
    pub(super) number: GroupNo,
    pub(super) log: LogTree,
    pub(super) devices: DeviceNo,
    pub(super) upgrades: Upgrades,
    pub(super) time_ms: u64,
    pub(super) verdicts: Arc<Sheaf>,
    pub(super) changes: Changes,
}

impl FrozenGroup {
    /// About how much memory it and its pages take.
    pub(super) fn kept_bytes(&self) -> usize {
        let pages = self.changes.pages.iter().map(|(_, page)| size_bytes(page));
        size_of::<Self>() + pages.sum::<usize>()
    }

    /// About how many rows it changes.
    pub(super) fn rows(&self) -> usize {
        let changes = &self.changes;
        let others = changes.authors.len() + changes.devices.len() + changes.blocks.len();
        2 * changes.pages.len() + others + changes.memos.len() + self.verdicts.len()
    }
}

impl Group {
    pub(super) fn new(row: GroupRow) -> Self {
        Self {
            number: row.number,
            flushed_seq: row.log.seq(),
            log: row.log,
            devices: row.devices,
            upgrades: row.upgrades,
            time_ms: row.time_ms,
            pages: Cache::default(),
            authors: Cache::default(),
            verdicts: Sheaves::default(),
            recalled: Cache::default(),
            tombstones: Cache::default(),
            memos: Cache::default(),
            unflushed: VecDeque::new(),
            open: OpenBlock::default(),
            hidden: VecDeque::new(),
            changes: Changes::default(),
            dirty_pages: Vec::new(),
            dirty_authors: Vec::new(),
            changed_in: 0,
            old_changed_in: 0,
            young_bytes: 0,
        }
    }

    /// The verdict on an edit, if memory has it.
    pub(super) fn decided(&self, id: &EditId) -> Option<Decided> {
        let recalled = || self.recalled.peek(id).copied();
        self.verdicts.get(id).or_else(recalled)
    }

    /// Whether an edit is likely to have a verdict that memory lacks.
    pub(super) fn is_cold(&self, id: &EditId) -> bool {
        self.verdicts.are_newer_than(id) && self.decided(id).is_none()
    }

    /// Takes what it lacks of what the newest flush holds. Returns about how much memory that takes.
    pub(super) fn take_in(&mut self, id: EditId, Recalled { decided, marks }: Recalled) -> usize {
        let mut grown_bytes = Cache::<EditId, Decided>::ROW_BYTES;
        // A rejection may have been overruled since that flush.
        if let Decided::Saved { .. } = decided {
            self.recalled.insert(id, decided);
        }
        if let Some((key, page)) = marks.filter(|(key, _)| self.pages.peek(key).is_none()) {
            grown_bytes += size_bytes(&page);
            self.pages.insert(key, Held::Shared(page));
        }
        self.young_bytes += grown_bytes;
        grown_bytes
    }

    /// Whether anything has changed since the last checkpoint. This goes by the very lists that a
    /// flush stores, so no write has to mark the group. An edit that only waits can write too.
    pub(super) fn has_changes(&self) -> bool {
        self.verdicts.has_new()
            || !self.dirty_pages.is_empty()
            || !self.dirty_authors.is_empty()
            || !self.changes.is_empty()
    }

    /// Takes what has changed. Pages are shared, and copied only if they change during the flush.
    pub(super) fn freeze(&mut self, id: GroupId) -> FrozenGroup {
        const HELD: &str = "a changed row stays in memory";
        self.close_block();
        let mut changes = std::mem::take(&mut self.changes);
        for key in std::mem::take(&mut self.dirty_pages) {
            let held = self.pages.peek_mut(&key).expect(HELD);
            let page = match held {
                Held::Changed(_) => Arc::new(held.take()),
                Held::Shared(_) | Held::Alike(_) => held.share(),
            };
            *held = Held::Shared(page.clone());
            if is_full_timeline(&page) {
                changes.full_timelines.push(key);
            }
            changes.pages.push((key, page));
        }
        let mut row = Vec::new();
        for did in std::mem::take(&mut self.dirty_authors) {
            let slot = self.authors.peek_mut(&did).expect(HELD);
            slot.dirty = false;
            row.clear();
            codec::encode_into(&mut row, &slot.row);
            changes.authors.push((did, changes.author_rows.len()));
            changes.author_rows.put_bytes(&row);
        }
        FrozenGroup {
            id,
            number: self.number,
            log: self.log.clone(),
            devices: self.devices,
            upgrades: self.upgrades.clone(),
            time_ms: self.time_ms,
            verdicts: self.verdicts.close(),
            changes,
        }
    }

    /// Notes that `frozen` is stored, and lets go of its blocks and full timelines. Returns how much
    /// that takes from the young generation.
    pub(super) fn flushed(&mut self, frozen: &FrozenGroup) -> usize {
        self.flushed_seq = frozen.log.seq();
        self.verdicts.flushed(&frozen.verdicts);
        self.unflushed.retain(|block| block.last > frozen.log.seq());
        self.unflushed.shrink_to_fit();
        let young = frozen
            .changes
            .full_timelines
            .iter()
            .filter(|key| self.pages.remove(key));
        let freed_bytes = young.count() * PAGE_ROWS as usize * size_of::<Wrapper>();
        // Whatever else is young must still count as something.
        let freed_bytes = freed_bytes.min(self.young_bytes.saturating_sub(1));
        self.young_bytes -= freed_bytes;
        freed_bytes
    }

    /// Moves the old generation to `waste` and makes the young one old, unless the old one has a
    /// change that the shard's `flushes` stored flushes lack. Says whether anything is left.
    pub(super) fn age(&mut self, flushes: u64, waste: &mut Vec<Box<dyn Send>>) -> bool {
        if self.old_changed_in > flushes {
            return true;
        }
        waste.extend([
            self.pages.age(),
            self.authors.age(),
            self.recalled.age(),
            self.tombstones.age(),
            self.memos.age(),
        ]);
        self.old_changed_in = self.changed_in;
        std::mem::take(&mut self.young_bytes) > 0 || self.changed_in > flushes
    }

    pub(super) fn close_block(&mut self) {
        if let Some(block) = self.open.close() {
            self.unflushed.push_back(block.clone());
            self.changes.blocks.push(block);
        }
    }
}

pub(super) fn is_full_timeline(page: &Page) -> bool {
    matches!(page, Page::Timeline(rows) if rows.len() == PAGE_ROWS as usize)
}
