//! One shard's cached bodies.
//!
//! Safety: every body in a file is either in the index, or queued to be zeroed, or in a file that
//! is still to be read, whose records are then checked against all erasures since the start and
//! the [`debts`] of earlier starts. A file that was given up is [`spent`]. So once
//! `settle` gives `true`, no file holds a body that was erased
//! before it was called. A [`ShelfMemory`] touches no disk. All disk writes happen under the
//! `files` lock, in order, so a record is always written before it is zeroed.

mod compact;
mod files;
mod indexing;
mod memory;
mod scrub;
mod state;
mod timely;

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use hearth_core::EditId;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

pub use self::memory::ShelfMemory;
use self::state::State;
pub use self::timely::Late;
pub(super) use self::timely::Overdue;
use super::evicted::{self, Evicted};
use super::index::{self, Row};
use super::label::Account;
use super::segment::{self, Place};
use super::{Inventory, Label, Usage, debts, outage, spent};
use crate::disk::Disk;

/// How many rows are changed at a time, since applying waits meanwhile.
const BATCH: usize = 1024;
/// Once a shelf has this many files, a start goes on with the newest if that is short. So restarts
/// do not multiply the files.
const MANY_FILES: usize = 8;
const SHORT_FILE_BYTES: u64 = 1 << 20;

/// One shard's cached bodies.
pub struct Shelf {
    disk: Arc<dyn Disk>,
    memory: ShelfMemory,
    /// Held while writing to the disk. It guards the files whose erasures are not yet synced.
    files: Mutex<BTreeSet<u32>>,
    /// Held while new bodies are synced.
    syncing: Mutex<()>,
    /// Where both are held, it is taken before `state`.
    evicted: Mutex<Evicted>,
    /// Held while a spent file is destroyed, which no erasure need wait for.
    destroying: Mutex<()>,
    /// Held while bodies move out of a file. It is taken before any other.
    compacting: Mutex<()>,
    /// The same for all shelves of a cache.
    overdue: Overdue,
}

/// How safely a shelf has a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holding {
    /// It is not here, or in a file that has yet to be read.
    Absent,
    /// A crash or a power cut may lose it.
    Unsynced,
    /// It is on the disk.
    Synced,
}

/// The number and length of each of a shelf's files, at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent(pub(super) Vec<(u32, u64)>);

/// A moment in a shelf's erasures. Take one *before* checking a post's state, so that a body which
/// was in flight during a retraction cannot be stored after it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticket(u64);

/// Part of the hash in a post's id, which also fixes its group and owner.
#[expect(clippy::expect_used, reason = "8 of 28 bytes")]
pub(super) fn key(post: &EditId) -> u64 {
    u64::from_le_bytes(*post.0.last_chunk().expect("8 of 28 bytes"))
}

impl Deref for Shelf {
    type Target = ShelfMemory;

    fn deref(&self) -> &ShelfMemory {
        &self.memory
    }
}

impl Shelf {
    /// One that has no files. This touches no disk.
    pub(super) fn empty(disk: Arc<dyn Disk>, overdue: Overdue) -> Self {
        Self {
            disk,
            memory: ShelfMemory {
                state: Mutex::default(),
            },
            files: Mutex::default(),
            syncing: Mutex::default(),
            evicted: Mutex::default(),
            destroying: Mutex::default(),
            compacting: Mutex::default(),
            overdue,
        }
    }

    pub(super) fn open(disk: Arc<dyn Disk>, overdue: Overdue) -> io::Result<Self> {
        let (mut state, mut evicted) = (State::default(), Evicted::default());
        let mut debts = Vec::new();
        for name in disk.list()? {
            match (segment::number_of(&name), spent::number_of(&name)) {
                // Numbers start again long before they could overflow a place.
                (Some(number), _) if number < Place::SEGMENTS / 2 => state.unread.push(number),
                (_, Some(number)) if number < Place::SEGMENTS / 2 => state.spent.push(number),
                (None, None) if name == debts::UNBOUND || debts::bound_of(&name).is_some() => {
                    debts.push((debts::bound_of(&name), name));
                }
                (None, None) if name == evicted::NAME => evicted = Evicted::read(&*disk),
                (None, None) if name == evicted::NEW_NAME || name == outage::PROBE => {}
                (None, None) => tracing::warn!(
                    name,
                    "a file among the cached bodies is not this node's; no retraction reaches it"
                ),
                _ => _ = spent::destroy(&*disk, &name)?,
            }
        }
        state.unread.sort_unstable();
        let last = state.unread.iter().chain(&state.spent).max();
        state.newest = last.map_or(0, |last| last + 1);
        for (bound, mut name) in debts {
            let bound = bound.unwrap_or(state.newest);
            for key in debts::read(&*disk, &name)? {
                let highest = state.erased_unread.entry(key).or_default();
                *highest = bound.max(*highest);
            }
            let bounded = debts::name(bound);
            if !disk.list()?.contains(&bounded) && disk.rename(&name, &bounded).is_ok() {
                name = bounded;
            }
            state.newest = state.newest.max(bound);
            state.debt_files.insert(name);
        }
        let owed_below = state.erased_unread.values().max().copied().unwrap_or(0);
        let is_short = |number: &u32| {
            let size_bytes = (disk.open(&number.to_string())).and_then(|file| file.size_bytes());
            number + 1 == state.newest && size_bytes.is_ok_and(|size| size < SHORT_FILE_BYTES)
        };
        let newest = state.unread.last().copied().filter(|it| *it >= owed_below);
        let short = newest.filter(|it| state.unread.len() >= MANY_FILES && is_short(it));
        state.debt_bound = short.unwrap_or(state.newest);
        let shelf = Self::empty(disk, overdue);
        (*shelf.state.lock(), *shelf.evicted.lock()) = (state, evicted);
        if let Some(number) = short {
            shelf.read_newest_unread(&mut shelf.files.lock())?;
            if shelf.file(number).is_some() && !shelf.with_segment(number, |it| it.has_tail) {
                shelf.state.lock().newest = number;
            }
        }
        Ok(shelf)
    }

    /// Lists every body, once the shelf [is indexed](ShelfMemory::is_indexed).
    pub fn inventory(&self) -> Inventory {
        let mut rows = foldhash::HashMap::default();
        self.for_each_row(|key, row| _ = rows.insert(key, row.place));
        Inventory(rows)
    }

    /// Lists those of `ids` that are here. This reads no disk.
    pub fn inventory_of(&self, ids: impl IntoIterator<Item = EditId>) -> Inventory {
        let state = self.state.lock();
        let row = |id| Some((key(&id), state.index.place(key(&id))?));
        Inventory(ids.into_iter().filter_map(row).collect())
    }

    /// Erases the listed bodies, but for those that were stored again since.
    pub fn erase_listed(&self, listed: Inventory) {
        for (key, place) in listed.0 {
            let mut state = self.state.lock();
            if state.index.place(key) == Some(place) {
                state.has_erased = true;
                state.index.set(key, None);
                state.zero(place);
            }
        }
    }

    /// A post's body. The caller checks it against the CID that it wants. This hangs with the disk, so
    /// whatever a reader waits for uses [`get_soon`](Self::get_soon).
    pub fn get(&self, post: &EditId) -> Option<Bytes> {
        let mut tried = None;
        // It may move to another file while it is read, and more than once.
        loop {
            let state = self.state.lock();
            let place = state
                .index
                .place(key(post))
                .filter(|it| tried != Some(*it))?;
            tried = Some(place);
            if let Some((_, body)) = Self::read(state, place).filter(|it| it.0 == *post) {
                return Some(body);
            }
        }
    }

    /// Every body that can be read, of a shelf that is small and [indexed](ShelfMemory::is_indexed).
    pub fn read_all(&self) -> Vec<Bytes> {
        let read = |place| Some(Self::read(self.state.lock(), place)?.1);
        self.inventory().0.into_values().filter_map(read).collect()
    }

    /// A record's post and body.
    fn read(state: MutexGuard<State>, place: Place) -> Option<(EditId, Bytes)> {
        let segment = state.segments.get(&place.segment())?;
        let record = match segment.unfiled(place) {
            Some(record) => Bytes::copy_from_slice(record),
            None => {
                let (file, mut record) = (segment.file.clone()?, vec![0; place.len()]);
                drop(state);
                file.read_at(place.offset() as u64, &mut record).ok()?;
                record.into()
            }
        };
        let (owner, _, body) = segment::read(&record)?;
        Some((owner, record.slice_ref(body)))
    }

    /// Makes sure that no crash undoes an erasure so far.
    pub fn secure(&self) -> io::Result<()> {
        let mut unsynced = self.lock_files()?;
        let keys = mem::take(&mut self.state.lock().new_debts);
        if !keys.is_empty() {
            let name = debts::name(self.state.lock().debt_bound);
            self.state.lock().debt_files.insert(name.clone());
            if debts::add(&*self.disk, &name, &keys).is_err() {
                while self.read_newest_unread(&mut unsynced)? {}
            }
        }
        self.sync_erasures(&mut unsynced)
    }

    /// Its [losses](ShelfMemory::losses), once the write that is under way has ended.
    pub fn settled_losses(&self) -> u64 {
        // Whoever holds it may be about to count a loss.
        let _files = self.files.lock();
        self.losses()
    }

    /// Whether a file from before the start was found damaged since the last call.
    pub(super) fn take_damage(&self) -> bool {
        mem::take(&mut self.state.lock().is_damaged)
    }

    /// Writes and syncs every body. Says whether nothing failed.
    pub fn sync(&self) -> io::Result<bool> {
        self.persist(self.losses())
    }

    /// Writes and syncs every body. Says whether the [losses](ShelfMemory::losses) are still `losses`. If
    /// so, each body that was stored or found here since is safe, or was erased or evicted.
    pub fn persist(&self, losses: u64) -> io::Result<bool> {
        self.persist_apart_from(None, losses)
    }

    /// The same, but for the bodies of one file.
    fn persist_apart_from(&self, spared: Option<u32>, losses: u64) -> io::Result<bool> {
        // Of two syncs of a file at once, only one would hear of a failure.
        let _turn = self.syncing.lock();
        self.tend()?;
        let state = self.state.lock();
        let behind =
            (state.segments.iter()).filter(|(_, it)| it.synced < it.written || it.is_in_doubt);
        let behind = behind.filter(|(number, _)| Some(**number) != spared);
        let behind = Vec::from_iter(behind.map(|(number, it)| (*number, it.synced, it.written)));
        drop(state);
        let has_new_file = behind.iter().any(|(_, synced, _)| *synced == 0);
        if has_new_file && self.disk.sync().is_err() {
            return Ok(false);
        }
        for (number, _, written) in behind {
            let is_ready = self.rewrite_if_in_doubt(number, &mut self.files.lock())?;
            // Without the `files` lock, which an erasure needs.
            let is_synced = is_ready && self.file(number).is_none_or(|file| file.sync().is_ok());
            // Whoever holds it may have been told of the failure, and be about to count a loss.
            let _files = self.files.lock();
            let state = &mut *self.state.lock();
            // Or it has only put the file in doubt.
            let is_in_doubt = state.segments.get(&number).is_some_and(|it| it.is_in_doubt);
            let is_synced = is_synced && !is_in_doubt;
            state.losses += u64::from(!is_synced);
            state.note_sync(number, is_synced);
            if let Some(segment) = state.segments.get_mut(&number) {
                segment.is_in_doubt |= !is_synced;
                if state.losses == losses {
                    segment.synced = written.max(segment.synced);
                }
            }
        }
        Ok(self.settled_losses() == losses)
    }

    /// Takes every body that was erased so far out of the files, durably. Says whether it could, which
    /// it cannot while any [file refuses to be overwritten](Usage::unerased_files).
    pub fn settle(&self) -> io::Result<bool> {
        while self.read_newest_unread(&mut *self.lock_files()?)? {}
        self.sync_erasures(&mut self.files.lock())?;
        self.state.lock().retry_stuck(usize::MAX);
        while self.destroy_spent()? {}
        Ok(self.usage().unerased_files == 0)
    }

    /// Gives up every body, durably.
    pub fn discard(&self) -> io::Result<()> {
        self.abandon();
        self.lock_files().map(drop)
    }

    /// Takes the `files` lock, and first gives up the files if the shelf was [abandoned](ShelfMemory::abandon).
    fn lock_files(&self) -> io::Result<MutexGuard<'_, BTreeSet<u32>>> {
        let mut unsynced = self.files.lock();
        let mut state = self.state.lock();
        if !state.is_abandoned {
            return Ok(unsynced);
        }
        unsynced.clear();
        let empty = State {
            newest: state.newest + 1,
            erasures: state.erasures + 1,
            losses: state.losses,
            spent: mem::take(&mut state.spent),
            stuck: mem::take(&mut state.stuck),
            accounts: mem::take(&mut state.accounts),
            debt_files: mem::take(&mut state.debt_files),
            ..State::default()
        };
        let _open_files = mem::replace(&mut *state, empty);
        drop(state);
        *self.evicted.lock() = Evicted::default();
        let names = self.disk.list()?;
        if names.iter().any(|name| name == evicted::NAME) {
            self.disk.remove(evicted::NAME)?;
        }
        for number in names.iter().filter_map(|name| segment::number_of(name)) {
            self.give_up(number)?;
        }
        self.disk.sync()?;
        self.remove_paid_debts();
        Ok(unsynced)
    }

    /// Whether a body was evicted, or would have been if it had been here. If it is absent, it is
    /// not lost, and only a reader is a reason to fetch it.
    pub fn is_evicted(&self, label: Label, is_pinned: bool) -> bool {
        self.evicted.lock().covers(label, is_pinned)
    }

    /// Takes over another replica's word that a body is evicted. That covers its owner's older
    /// bodies in the group too, but for pinned ones.
    pub fn note_evicted(&self, label: Label) {
        self.evicted.lock().add(label, false);
    }

    /// Has the evicted bodies count as missing again. Says whether there were any.
    pub fn forget_evictions(&self) -> bool {
        self.evicted.lock().forget()
    }

    /// Whether it has ever evicted a body, or heard that other replicas have. Its owner owes that no more.
    pub fn has_known_evictions(&self) -> bool {
        self.evicted.lock().has_had_any()
    }

    /// What it holds, and has given up.
    pub fn usage(&self) -> Usage {
        let evicted = self.evicted.lock().count;
        let state = self.state.lock();
        let segments = || state.segments.values();
        Usage {
            size_bytes: segments().map(|it| it.len() as u64).sum(),
            bodies: state.index.len() as u64,
            evicted,
            spent_files: state.spent.len() as u64,
            unerased_files: (state.stuck.len() + segments().filter(|it| it.has_tail).count())
                as u64,
        }
    }

    /// Its files that have been read or begun, with what waits to be written to them.
    pub fn extent(&self) -> Extent {
        let state = self.state.lock();
        let lengths = state
            .segments
            .iter()
            .map(|(number, it)| (*number, it.len() as u64));
        Extent(lengths.collect())
    }

    /// Whether those files are on the disk, and at least as long.
    pub fn covers(&self, extent: &Extent) -> bool {
        extent.0.iter().all(|(number, length)| {
            let file = self.disk.open(&number.to_string());
            file.and_then(|it| it.size_bytes()).unwrap_or(0) >= *length
        })
    }

    pub(super) fn account(&self, number: usize) -> Account {
        self.state.lock().accounts.get(number)
    }

    pub(super) fn for_each_row(&self, mut visit: impl FnMut(u64, Row)) {
        // Applying waits for the lock, so it is held for one part at a time.
        for part in 0..index::PARTS {
            let rows = Vec::from_iter(self.state.lock().index.rows(part));
            rows.into_iter().for_each(|(key, row)| visit(key, row));
        }
    }
}
