//! One shard's cached bodies.
//!
//! Safety: every body in a file is either in the index, or queued to be zeroed, or in a file that
//! is still to be read, whose records are then checked against all erasures since the start and
//! the [`debts`] of earlier starts. A file that was given up is [`spent`]. So once
//! `settle` gives `true`, no file holds a body that was erased
//! before it was called. `store` and `erase` touch only memory. All disk writes happen under the
//! `files` lock, in order, so a record is always written before it is zeroed.

mod compact;
mod files;
mod indexing;
mod scrub;
mod state;
mod timely;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use hearth_core::{EditId, Seq};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use self::state::State;
pub use self::timely::Late;
pub(super) use self::timely::Overdue;
use super::evicted::{self, Evicted};
use super::index::{self, Row};
use super::label::Account;
use super::segment::{self, Place};
use super::{Inventory, Label, Usage, debts, spent};
use crate::disk::Disk;

/// How many rows are changed at a time, since applying waits meanwhile.
const BATCH: usize = 1024;
/// Once a shelf has this many files, a start goes on with the newest if that is short. So restarts
/// do not multiply the files.
const MANY_FILES: usize = 8;
const SHORT_FILE_BYTES: u64 = 1 << 20;
/// How many erasures a [`Ticket`] may fall behind and still be honoured.
const REMEMBERED_ERASURES: usize = 4096;

/// One shard's cached bodies.
pub struct Shelf {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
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

impl Shelf {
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
                (None, None) if name == evicted::NEW_NAME => {}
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
        let shelf = Self {
            disk,
            state: Mutex::new(state),
            files: Mutex::default(),
            syncing: Mutex::default(),
            evicted: Mutex::new(evicted),
            destroying: Mutex::default(),
            compacting: Mutex::default(),
            overdue,
        };
        if let Some(number) = short {
            shelf.read_newest_unread(&mut shelf.files.lock())?;
            if shelf.file(number).is_some() && !shelf.with_segment(number, |it| it.has_tail) {
                shelf.state.lock().newest = number;
            }
        }
        Ok(shelf)
    }

    /// Stores the body of a post's entry, in the order of the log, in place of any earlier one. Says
    /// whether it did, which it does not if too much waits to be written.
    pub fn store(&self, label: Label, post: &EditId, body: &[u8]) -> bool {
        self.state.lock().store(label, post, body)
    }

    /// The same for a post's first version, which is quicker on a large shelf. Only a replay makes
    /// that replace a record, which is then zeroed no later than the post's next erasure.
    pub fn store_first(&self, label: Label, post: &EditId, body: &[u8]) -> bool {
        let mut state = self.state.lock();
        let has_room = state.has_room();
        if has_room {
            let row = state.append(label, post, body);
            state.index.add(key(post), row);
        }
        has_room
    }

    /// See [`Ticket`].
    pub fn ticket(&self) -> Ticket {
        Ticket(self.state.lock().erasures)
    }

    /// Moves a ticket on to now. Gives a test of whether a post may have been erased in between.
    pub fn take_erased_since(&self, ticket: &mut Ticket) -> impl Fn(&EditId) -> bool + use<> {
        let state = self.state.lock();
        let missed = (state.erasures - mem::replace(&mut ticket.0, state.erasures)) as usize;
        let recent = state.recent.iter().rev().take(missed).copied();
        let keys = (missed <= state.recent.len()).then(|| foldhash::HashSet::from_iter(recent));
        move |post| keys.as_ref().is_none_or(|it| it.contains(&key(post)))
    }

    /// Stores a body that came late, unless its post may have been erased since `ticket`, or too
    /// much waits to be written. Says whether it did. A post may have several, so it is found as `id`.
    pub fn restock(
        &self,
        ticket: Ticket,
        label: Label,
        post: &EditId,
        id: &EditId,
        body: &[u8],
    ) -> bool {
        let mut state = self.state.lock();
        let missed = (state.erasures - ticket.0) as usize;
        missed <= state.recent.len()
            && !state
                .recent
                .iter()
                .rev()
                .take(missed)
                .any(|&erased| erased == key(post))
            && state.store(label, id, body)
    }

    /// Erases a post's body: from reads at once, and from the files at the next `tend`.
    pub fn erase(&self, post: &EditId) {
        self.erase_as(post, [*post]);
    }

    /// The same for a post whose bodies are stored under any of `ids`.
    pub fn erase_as(&self, post: &EditId, ids: impl IntoIterator<Item = EditId>) {
        let mut state = self.state.lock();
        let is_empty = state.is_empty();
        state.has_erased = true;
        for id in ids.into_iter().take_while(|_| !is_empty) {
            if let Some(place) = state.index.set(key(&id), None) {
                state.zero(place);
            }
            if !state.unread.is_empty() {
                let bound = state.debt_bound;
                state.erased_unread.insert(key(&id), bound);
                state.new_debts.push(key(&id));
            }
        }
        if state.recent.len() == REMEMBERED_ERASURES {
            state.recent.pop_front();
        }
        state.recent.push_back(key(post));
        state.erasures += 1;
    }

    /// Refuses every refill whose ticket was taken before now.
    pub fn void_tickets(&self) {
        let mut state = self.state.lock();
        state.recent.clear();
        state.erasures += 1;
    }

    /// Lists every body, once the shelf [is indexed](Self::is_indexed).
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

    /// Whether a post seems to have a body here. This reads no disk.
    pub fn has(&self, post: &EditId) -> bool {
        self.state.lock().index.get(key(post)).is_some()
    }

    /// How safely a body is here. This reads no disk.
    pub fn holding(&self, id: &EditId) -> Holding {
        self.holding_of(id).map_or(Holding::Absent, |it| it.0)
    }

    /// The same for a body that is here, with the entry that it is labelled with, if it has a label.
    pub fn holding_of(&self, id: &EditId) -> Option<(Holding, Option<Seq>)> {
        let state = self.state.lock();
        let Row { place, stamp } = state.index.get(key(id))?;
        let segment = state.segments.get(&place.segment())?;
        let holding = match place.offset() < segment.synced && !segment.is_in_doubt {
            true => Holding::Synced,
            false => Holding::Unsynced,
        };
        Some((holding, (stamp.account() > 0).then_some(stamp.seq())))
    }

    /// Whether it has no body, and no file that may hold one.
    pub fn is_empty(&self) -> bool {
        self.state.lock().is_empty()
    }

    /// Whether all the files from before the start have been read.
    pub fn is_indexed(&self) -> bool {
        self.state.lock().unread.is_empty()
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

    /// Every body that can be read, of a shelf that is small and [indexed](Self::is_indexed).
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
        let mut unsynced = self.files.lock();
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

    /// How often the disk's faults may have cost bodies since the start.
    pub fn losses(&self) -> u64 {
        self.state.lock().losses
    }

    /// The same, once the write that is under way has ended.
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

    /// Writes and syncs every body. Says whether the [losses](Self::losses) are still `losses`. If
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
        while self.read_newest_unread(&mut self.files.lock())? {}
        self.sync_erasures(&mut self.files.lock())?;
        self.state.lock().retry_stuck(usize::MAX);
        while self.destroy_spent()? {}
        Ok(self.usage().unerased_files == 0)
    }

    /// Gives up every body, durably.
    pub fn discard(&self) -> io::Result<()> {
        let mut unsynced = self.files.lock();
        unsynced.clear();
        let mut state = self.state.lock();
        *state = State {
            newest: state.newest + 1,
            erasures: state.erasures + 1,
            losses: state.losses,
            spent: mem::take(&mut state.spent),
            stuck: mem::take(&mut state.stuck),
            accounts: mem::take(&mut state.accounts),
            debt_files: mem::take(&mut state.debt_files),
            ..State::default()
        };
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
        Ok(())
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
