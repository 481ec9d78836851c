//! An active group in memory, and the [`Ledger`] that the rules see it through.
//!
//! A row that is not in memory is read from the newest flush. That is right because a row never
//! leaves memory before the flush that holds its last change is stored: see [`Group::age`].

use std::collections::VecDeque;
use std::sync::Arc;

use hearth_core::page::{Mark, Member, PAGE_ROWS, Reaction, Reactor, Wrapper};
use hearth_core::proof::LogTree;
use hearth_core::rules::{Author, Barred, Decided, Ledger, Tombstone};
use hearth_core::{Did, EditId, Entry, GroupId, OpenRun, Page, PageKey, Seq};

use super::cache::Cache;
use super::keys::GroupNo;
use super::rows::{AuthorRow, GroupRow};
use super::shard::Admission;
use super::space::Space;
use super::verdicts::{self, Reach};
use crate::log::Entries;
use crate::log::block::{Block, Device, DeviceNo, OpenBlock};
use crate::{Error, codec};

/// How many of an author's devices keep their numbers.
const DEVICES: usize = 4;
/// About how much one entry adds to a page that is no timeline and no count.
const CHANGE_BYTES: usize = 100;

/// A row that can change.
pub(super) struct Slot<T> {
    pub(super) row: T,
    /// Whether it has changed since the last checkpoint.
    dirty: bool,
}

/// What is in memory of one group.
pub(super) struct Group {
    pub(super) number: GroupNo,
    pub(super) log: LogTree,
    devices: DeviceNo,
    pub(super) pages: Cache<PageKey, Slot<Arc<Page>>>,
    pub(super) authors: Cache<Did, Slot<Box<AuthorRow>>>,
    pub(super) verdicts: Cache<EditId, Decided>,
    reach: Reach,
    pub(super) tombstones: Cache<(Did, Barred), Tombstone>,
    /// Closed blocks that no stored flush holds, oldest first.
    pub(super) unflushed: VecDeque<Block>,
    pub(super) open: OpenBlock,
    /// The last entry that a stored flush holds.
    pub(super) flushed_seq: Seq,
    /// What has changed since the last checkpoint.
    changes: Changes,
    dirty_pages: Vec<PageKey>,
    dirty_authors: Vec<Did>,
    /// Which of the shard's flushes holds, or will hold, the newest change.
    pub(super) changed_in: u64,
    /// The same for the caches' old generation.
    old_changed_in: u64,
    /// About how much memory the young generation takes.
    pub(super) young_bytes: usize,
}

/// What one flush stores of one group, beside its head.
#[derive(Default)]
pub(super) struct Changes {
    pub(super) pages: Vec<(PageKey, Arc<Page>)>,
    /// Encoded.
    pub(super) authors: Vec<(Did, Vec<u8>)>,
    pub(super) verdicts: Vec<(EditId, Decided)>,
    pub(super) tombstones: Vec<(Did, Barred, Tombstone)>,
    pub(super) devices: Vec<(DeviceNo, Arc<Device>)>,
    pub(super) blocks: Vec<Block>,
    /// Those of `pages` that can never change again.
    pub(super) full_timelines: Vec<PageKey>,
}

/// A group as of a checkpoint that is not stored yet.
pub(super) struct FrozenGroup {
    pub(super) id: GroupId,
    pub(super) number: GroupNo,
    pub(super) log: LogTree,
    pub(super) devices: DeviceNo,
    pub(super) changes: Changes,
}

impl Group {
    pub(super) fn new(row: GroupRow) -> Self {
        Self {
            number: row.number,
            flushed_seq: row.log.seq(),
            log: row.log,
            devices: row.devices,
            pages: Cache::default(),
            authors: Cache::default(),
            verdicts: Cache::default(),
            reach: Reach::default(),
            tombstones: Cache::default(),
            unflushed: VecDeque::new(),
            open: OpenBlock::default(),
            changes: Changes::default(),
            dirty_pages: Vec::new(),
            dirty_authors: Vec::new(),
            changed_in: 0,
            old_changed_in: 0,
            young_bytes: 0,
        }
    }

    /// Whether anything has changed since the last checkpoint. Every change comes with a verdict.
    pub(super) fn has_changes(&self) -> bool {
        !self.changes.verdicts.is_empty()
    }

    /// Takes what has changed. Pages are shared, and copied only if they change during the flush.
    pub(super) fn freeze(&mut self, id: GroupId) -> FrozenGroup {
        const HELD: &str = "a changed row stays in memory";
        self.close_block();
        let mut changes = std::mem::take(&mut self.changes);
        for key in std::mem::take(&mut self.dirty_pages) {
            let slot = self.pages.peek_mut(&key).expect(HELD);
            slot.dirty = false;
            if is_full_timeline(&slot.row) {
                changes.full_timelines.push(key);
            }
            changes.pages.push((key, slot.row.clone()));
        }
        for did in std::mem::take(&mut self.dirty_authors) {
            let slot = self.authors.peek_mut(&did).expect(HELD);
            slot.dirty = false;
            changes.authors.push((did, codec::encode(&slot.row)));
        }
        FrozenGroup {
            id,
            number: self.number,
            log: self.log.clone(),
            devices: self.devices,
            changes,
        }
    }

    /// Notes that `frozen` is stored, and lets go of its blocks and full timelines. Returns how much
    /// that takes from the young generation.
    pub(super) fn flushed(&mut self, frozen: &FrozenGroup) -> usize {
        self.flushed_seq = frozen.log.seq();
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
            self.verdicts.age(),
            self.tombstones.age(),
        ]);
        self.old_changed_in = self.changed_in;
        std::mem::take(&mut self.young_bytes) > 0 || self.changed_in > flushes
    }

    fn close_block(&mut self) {
        if let Some(block) = self.open.close() {
            self.unflushed.push_back(block.clone());
            self.changes.blocks.push(block);
        }
    }
}

/// A group while one run is admitted.
pub(super) struct Desk<'a> {
    pub(super) group: &'a mut Group,
    pub(super) space: &'a Space,
    pub(super) admission: &'a mut Admission,
    /// Takes the new entries.
    pub(super) entries: &'a mut Entries,
}

impl Desk<'_> {
    /// Keeps `run` as the evidence for the entries from place `first` on.
    pub(super) fn keep_evidence(&mut self, run: &OpenRun, first: usize) -> Result<(), Error> {
        let device = self.device(run)?;
        let group = &mut *self.group;

        group
            .open
            .push(device, run, &self.entries.entries()[first..]);

        if group.open.is_full() {
            group.close_block();
        }
        Ok(())
    }

    /// The number of the device that signed `run`. One valid grant of a key is as good as another.
    fn device(&mut self, run: &OpenRun) -> Result<DeviceNo, Error> {
        let (author, key, grant) = (run.run.author, run.run.key, run.run.grant);
        let known = &self.author_slot(author)?.row.devices;
        if let Some(&(_, number)) = known.iter().find(|device| device.0 == key) {
            return Ok(number);
        }
        let number = self.group.devices;
        self.group.devices += 1;
        let known = &mut self.author_mut(author).devices;
        if known.len() == DEVICES {
            known.remove(0);
        }
        known.reserve_exact(1);
        known.push((key, number));
        let device = Arc::new(Device { author, key, grant });
        let name = (self.space.keys(self.group.number), number);
        self.space
            .unflushed_devices
            .lock()
            .insert(name, device.clone());
        self.group.changes.devices.push((number, device));
        Ok(number)
    }

    fn author_slot(&mut self, did: Did) -> Result<&mut Slot<Box<AuthorRow>>, Error> {
        let Group {
            authors,
            young_bytes,
            number,
            ..
        } = &mut *self.group;
        authors.get_or(did, |old| {
            *young_bytes +=
                Cache::<Did, Slot<Box<AuthorRow>>>::ROW_BYTES + size_of::<AuthorRow>() + 48;
            let load = || {
                self.space
                    .stored(*number)
                    .author(&did)
                    .map(Box::new)
                    .map(clean)
            };
            old.map_or_else(load, Ok)
        })
    }

    fn author_mut(&mut self, did: Did) -> &mut AuthorRow {
        let slot = self.group.authors.peek_mut(&did);
        let slot = slot.expect("the rules read an author before they write one");
        if !std::mem::replace(&mut slot.dirty, true) {
            self.group.dirty_authors.push(did);
        }
        &mut slot.row
    }

    #[inline]
    fn page_slot(&mut self, key: PageKey, change: bool) -> Result<&mut Arc<Page>, Error> {
        let Group {
            pages,
            dirty_pages,
            young_bytes,
            number,
            ..
        } = &mut *self.group;
        let slot = pages.get_or(key, |old| {
            let load = || self.space.stored(*number).page(key).map(clean);
            let slot = old.map_or_else(load, Ok)?;
            *young_bytes += size_bytes(&slot.row);
            Ok::<_, Error>(slot)
        })?;
        if change && !std::mem::replace(&mut slot.dirty, true) {
            dirty_pages.push(key);
        }
        Ok(&mut slot.row)
    }
}

impl Ledger for Desk<'_> {
    type Error = Error;

    fn head(&self) -> Seq {
        self.group.log.seq()
    }

    #[inline]
    fn page(&mut self, key: PageKey) -> Result<&Page, Error> {
        Ok(self.page_slot(key, false)?)
    }

    fn decided(&mut self, id: &EditId) -> Result<Option<Decided>, Error> {
        let Group {
            verdicts,
            reach,
            young_bytes,
            number,
            ..
        } = &mut *self.group;
        // An error of `None` says that there is no verdict, which is not worth remembering.
        let found = verdicts.get_or(*id, |old| {
            let load = || {
                verdicts::find(&self.space.stored(*number), id, reach)
                    .map_err(Some)?
                    .ok_or(None)
            };
            let decided = old.map_or_else(load, Ok)?;
            *young_bytes += Cache::<EditId, Decided>::ROW_BYTES;
            Ok(decided)
        });
        match found {
            Ok(decided) => Ok(Some(*decided)),
            Err(error) => Option::map_or(error, Ok(None), Err),
        }
    }

    fn author(&mut self, did: &Did) -> Result<Author, Error> {
        Ok(self.author_slot(*did)?.row.author.clone())
    }

    fn tombstone(&mut self, did: &Did, barred: &Barred) -> Result<Option<Tombstone>, Error> {
        match self.group.tombstones.peek(&(*did, *barred)) {
            Some(tombstone) => Ok(Some(*tombstone)),
            None => self.space.stored(self.group.number).tombstone(did, barred),
        }
    }

    fn has_room_for_stranger(&mut self) -> bool {
        let room = self.admission.strangers > 0;
        self.admission.strangers -= u16::from(room);
        room
    }

    #[inline]
    fn page_mut(&mut self, key: PageKey) -> Result<&mut Page, Error> {
        self.group.young_bytes += match key {
            PageKey::Count(_) => 0,
            PageKey::Timeline(..) => size_of::<Wrapper>(),
            _ => CHANGE_BYTES,
        };
        Ok(Arc::make_mut(self.page_slot(key, true)?))
    }

    fn append(&mut self, entry: Entry) {
        self.group.log.push(self.entries.push(entry));
    }

    fn put_decided(&mut self, id: EditId, decided: Decided) {
        self.group.young_bytes += Cache::<EditId, Decided>::ROW_BYTES;
        self.group.verdicts.insert(id, decided);
        self.group.changes.verdicts.push((id, decided));
    }

    fn put_author(&mut self, did: Did, author: Author) {
        self.author_mut(did).author = author;
    }

    fn put_tombstone(&mut self, did: Did, barred: Barred, tombstone: Tombstone) {
        self.group.young_bytes += Cache::<(Did, Barred), Tombstone>::ROW_BYTES;
        self.group.tombstones.insert((did, barred), tombstone);
        self.group.changes.tombstones.push((did, barred, tombstone));
    }
}

pub(super) fn is_full_timeline(page: &Page) -> bool {
    matches!(page, Page::Timeline(rows) if rows.len() == PAGE_ROWS as usize)
}

fn clean<T>(row: T) -> Slot<T> {
    Slot { row, dirty: false }
}

/// About how much memory a page takes.
fn size_bytes(page: &Page) -> usize {
    128 + match page {
        Page::Core(core) => {
            let pins: usize = core.lists.iter().map(|list| list.places.len()).sum();
            let rows = core.channels.len() + core.roles.len() + core.invites.len();
            512 + 160 * rows + 64 * pins
        }
        Page::Members(rows) => rows.capacity() * size_of::<Member>(),
        Page::Count(_) => 0,
        Page::Timeline(rows) => rows.capacity() * size_of::<Wrapper>(),
        Page::Marks(rows) => {
            let held = |mark: &Mark| {
                let revisions = mark
                    .revision
                    .as_ref()
                    .map(|revision| revision.history.len());
                let members: usize = mark.reactions.iter().map(|given| given.members.len()).sum();
                let others = mark.reactions.len().saturating_sub(1) * size_of::<Reaction>();
                4 * members + others + revisions.map_or(0, |count| 96 + 8 * count)
            };
            rows.capacity() * size_of::<Mark>() + rows.iter().map(held).sum::<usize>()
        }
        Page::Reactors(rows) => rows.capacity() * (size_of::<Reactor>() + 8),
    }
}
