//! One shard's cached bodies.
//!
//! Safety: every body in a file is either in the index, or queued to be zeroed, or in a file that
//! is still to be read, whose records are then checked against all erasures since the start and
//! the [`debts`] of earlier starts. A file that was given up is [`spent`]. So once
//! `settle` returns, no file holds a body that was erased
//! before it was called. `put` and `erase` touch only memory. All disk writes happen under the
//! `files` lock, in order, so a record is always written before it is zeroed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use foldhash::HashSet;
use hearth_core::EditId;
use parking_lot::{Mutex, MutexGuard};

use super::index::{self, Index};
use super::segment::{self, Contents, LENGTH_BYTES, Place, SEGMENT_BYTES};
use super::{Inventory, debts, spent};
use crate::disk::{Disk, File};

/// Past this many unwritten bytes, new bodies are dropped.
const UNWRITTEN_BYTES: usize = 32 << 20;
/// Linux caches a longer write as one larger page, and goes through all of it for each erasure.
const WRITE_BYTES: usize = 32 << 10;
const PAGE_BYTES: usize = 4 << 10;
/// Once a shelf has this many files, a start goes on with the newest if that is short. So restarts
/// do not multiply the files.
const MANY_FILES: usize = 8;
const SHORT_FILE_BYTES: u64 = 1 << 20;
/// Bodies count as at least this long on average, which bounds the index's memory.
const LEAST_BODY_BYTES: usize = 128;
/// How many erasures a [`Ticket`] may fall behind and still be honoured.
const REMEMBERED_ERASURES: usize = 4096;

/// One shard's cached bodies.
pub struct Shelf {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
    /// Held while writing to the disk. It guards the files whose erasures are not yet synced.
    files: Mutex<BTreeSet<u32>>,
    /// Held while a spent file is destroyed, which no checkpoint need wait for.
    destroying: Mutex<()>,
}

/// A moment in a shelf's erasures. Take one *before* checking a post's state, so that a body which
/// was in flight during a retraction cannot be stored after it.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(u64);

#[derive(Default)]
struct State {
    /// By [`key`]. Of two posts with one key, the later pushes the earlier out.
    index: Index,
    segments: BTreeMap<u32, Segment>,
    /// The file that takes new records. One from before the start does only once it is read.
    newest: u32,
    /// Records to zero.
    erased: Vec<Place>,
    /// Files from before the start that are not indexed yet, oldest first.
    unread: Vec<u32>,
    /// Files that wait to be [destroyed](spent).
    spent: Vec<u32>,
    /// The keys erased while there are unread files.
    erased_unread: HashSet<u64>,
    /// Those of them that are not yet in the file of debts, and whether there may be such a file.
    new_debts: Vec<u64>,
    has_debts: bool,
    /// See [`Shelf::take_damage`].
    is_damaged: bool,
    /// See [`Shelf::losses`].
    losses: u64,
    /// The last keys erased, and how many ever were.
    recent: VecDeque<u64>,
    erasures: u64,
}

#[derive(Default)]
struct Segment {
    file: Option<Arc<dyn File>>,
    /// The length that is in the file.
    written: usize,
    /// How much of that is known to outlast a power cut.
    synced: usize,
    /// How much of it is from before the start.
    old: usize,
    /// Whether a sync has failed, and the file has not been written again since.
    is_in_doubt: bool,
    /// The records that follow it, while they are being written.
    writing: Bytes,
    /// The records that follow those.
    unwritten: Vec<u8>,
}

impl Segment {
    fn len(&self) -> usize {
        self.unwritten_from() + self.unwritten.len()
    }

    fn unwritten_from(&self) -> usize {
        self.written + self.writing.len()
    }
}

/// Part of the hash in a post's id, which also fixes its group and owner.
pub(super) fn key(post: &EditId) -> u64 {
    u64::from_le_bytes(*post.0.last_chunk().expect("8 of 28 bytes"))
}

impl Shelf {
    pub(super) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let mut state = State::default();
        for name in disk.list()? {
            match (segment::number_of(&name), spent::number_of(&name)) {
                // Numbers start again long before they could overflow a place.
                (Some(number), _) if number < Place::SEGMENTS / 2 => state.unread.push(number),
                (_, Some(number)) if number < Place::SEGMENTS / 2 => state.spent.push(number),
                (None, None) if name == debts::NAME => {
                    (state.erased_unread, state.has_debts) = (debts::read(&*disk)?, true);
                }
                (None, None) => tracing::warn!(
                    name,
                    "a file among the cached bodies is not this node's; no retraction reaches it"
                ),
                _ => spent::destroy(&*disk, &name)?,
            }
        }
        state.unread.sort_unstable();
        let last = state.unread.iter().chain(&state.spent).max();
        state.newest = last.map_or(0, |last| last + 1);
        let is_short = |number: &u32| {
            let size_bytes = (disk.open(&number.to_string())).and_then(|file| file.size_bytes());
            number + 1 == state.newest && size_bytes.is_ok_and(|size| size < SHORT_FILE_BYTES)
        };
        let newest = state.unread.last().copied();
        let short = newest.filter(|it| state.unread.len() >= MANY_FILES && is_short(it));
        let shelf = Self {
            disk,
            state: Mutex::new(state),
            files: Mutex::default(),
            destroying: Mutex::default(),
        };
        if let Some(number) = short {
            shelf.read_newest_unread(&mut shelf.files.lock())?;
            if shelf.file(number).is_some() {
                shelf.state.lock().newest = number;
            }
        }
        Ok(shelf)
    }

    /// Stores the body of a post's entry, in the order of the log, in place of any earlier one.
    pub fn put(&self, post: &EditId, body: &[u8]) {
        self.state.lock().put(post, body);
    }

    /// The same for a post's first version, which is quicker on a large shelf. Only a replay makes
    /// that replace a record, which is then zeroed no later than the post's next erasure.
    pub fn put_first(&self, post: &EditId, body: &[u8]) {
        let mut state = self.state.lock();
        if let Some(place) = state.append(post, body) {
            state.index.add(key(post), place);
        }
    }

    /// See [`Ticket`].
    pub fn ticket(&self) -> Ticket {
        Ticket(self.state.lock().erasures)
    }

    /// Stores a body that came late, unless its post may have been erased since `ticket`, or too
    /// much waits to be written. Says whether it did.
    pub fn refill(&self, ticket: Ticket, post: &EditId, body: &[u8]) -> bool {
        self.refill_as(ticket, post, post, body)
    }

    /// The same for one of several bodies of a post, which is stored and found as `id`.
    pub fn refill_as(&self, ticket: Ticket, post: &EditId, id: &EditId, body: &[u8]) -> bool {
        let mut state = self.state.lock();
        let missed = (state.erasures - ticket.0) as usize;
        missed <= state.recent.len()
            && !state
                .recent
                .iter()
                .rev()
                .take(missed)
                .any(|&erased| erased == key(post))
            && state.put(id, body)
    }

    /// Erases a post's body: from reads at once, and from the files at the next `tend`.
    pub fn erase(&self, post: &EditId) {
        self.erase_as(post, [*post]);
    }

    /// The same for a post whose bodies are stored under any of `ids`.
    pub fn erase_as(&self, post: &EditId, ids: impl IntoIterator<Item = EditId>) {
        let mut state = self.state.lock();
        let is_empty = state.is_empty();
        for id in ids.into_iter().take_while(|_| !is_empty) {
            if let Some(place) = state.index.set(key(&id), None) {
                state.zero(place);
            }
            if !state.unread.is_empty() {
                state.erased_unread.insert(key(&id));
                state.new_debts.push(key(&id));
                state.has_debts = true;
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
        // Applying waits for the lock, so it is held for one part at a time.
        for part in 0..index::PARTS {
            let of_part = Vec::from_iter(self.state.lock().index.rows(part));
            rows.extend(of_part);
        }
        Inventory(rows)
    }

    /// Erases the listed bodies, but for those that were stored again since.
    pub fn erase_listed(&self, listed: Inventory) {
        for (key, place) in listed.0 {
            let mut state = self.state.lock();
            if state.index.get(key) == Some(place) {
                state.index.set(key, None);
                state.zero(place);
            }
        }
    }

    /// Whether a post seems to have a body here. This reads no disk.
    pub fn has(&self, post: &EditId) -> bool {
        self.state.lock().index.get(key(post)).is_some()
    }

    /// Whether it has no body, and no file that may hold one.
    pub fn is_empty(&self) -> bool {
        self.state.lock().is_empty()
    }

    /// Whether all the files from before the start have been read.
    pub fn is_indexed(&self) -> bool {
        self.state.lock().unread.is_empty()
    }

    /// A post's body. The caller checks it against the CID that it wants. This may read the disk.
    pub fn get(&self, post: &EditId) -> Option<Bytes> {
        let state = self.state.lock();
        let place = state.index.get(key(post))?;
        let segment = state.segments.get(&place.segment())?;
        let record = match place.offset().checked_sub(segment.written) {
            Some(offset) => {
                Bytes::copy_from_slice(match offset.checked_sub(segment.writing.len()) {
                    Some(offset) => &segment.unwritten[offset..][..place.len()],
                    None => &segment.writing[offset..][..place.len()],
                })
            }
            None => {
                let (file, mut record) = (segment.file.clone()?, vec![0; place.len()]);
                drop(state);
                file.read_at(place.offset() as u64, &mut record).ok()?;
                record.into()
            }
        };
        let (owner, body) = segment::read(&record)?;
        (owner == *post).then(|| record.slice_ref(body))
    }

    /// Makes sure that no crash undoes an erasure so far. A shard calls this before its flush
    /// commits, since after that a restart no longer replays the retractions.
    pub fn secure(&self) -> io::Result<()> {
        let mut unsynced = self.files.lock();
        let keys = mem::take(&mut self.state.lock().new_debts);
        if !keys.is_empty() && debts::add(&*self.disk, &keys).is_err() {
            while self.read_newest_unread(&mut unsynced)? {}
        }
        self.sync_erasures(&mut unsynced)
    }

    /// How often the disk's faults may have cost bodies since the start.
    pub fn losses(&self) -> u64 {
        self.state.lock().losses
    }

    /// Whether a file from before the start was found damaged since the last call.
    pub(super) fn take_damage(&self) -> bool {
        mem::take(&mut self.state.lock().is_damaged)
    }

    /// Writes and syncs every body. Says whether the [losses](Self::losses) are still `losses`. If
    /// so, each body that was stored or found here since is safe, or was erased or evicted.
    pub fn persist(&self, losses: u64) -> io::Result<bool> {
        self.tend()?;
        let state = self.state.lock();
        let behind = (state.segments.iter()).filter(|(_, it)| it.synced < it.written);
        let behind = Vec::from_iter(behind.map(|(number, it)| (*number, it.synced, it.written)));
        drop(state);
        let has_new_file = behind.iter().any(|(_, synced, _)| *synced == 0);
        if has_new_file && self.disk.sync().is_err() {
            return Ok(false);
        }
        for (number, _, written) in behind {
            let is_ready = self.rewrite_if_in_doubt(number, &mut self.files.lock())?;
            // Without the `files` lock, which a checkpoint needs.
            let is_synced = is_ready && self.file(number).is_none_or(|file| file.sync().is_ok());
            let state = &mut *self.state.lock();
            state.losses += u64::from(!is_synced);
            if let Some(segment) = state.segments.get_mut(&number) {
                segment.is_in_doubt |= !is_synced;
                if state.losses == losses {
                    segment.synced = written.max(segment.synced);
                }
            }
        }
        // Whoever holds it may be about to count a loss.
        let _files = self.files.lock();
        Ok(self.losses() == losses)
    }

    /// Takes every body that was erased so far out of the files, durably.
    pub fn settle(&self) -> io::Result<()> {
        while self.read_newest_unread(&mut self.files.lock())? {}
        self.sync_erasures(&mut self.files.lock())?;
        while self.destroy_spent()? {}
        Ok(())
    }

    fn sync_erasures(&self, unsynced: &mut BTreeSet<u32>) -> io::Result<()> {
        self.zero_erased(unsynced)?;
        for number in mem::take(unsynced) {
            self.sync_or_lose(number)?;
        }
        let mut state = self.state.lock();
        if state.unread.is_empty() && mem::take(&mut state.has_debts) {
            drop(state);
            // If it stays or comes back, it only erases again.
            self.disk.remove(debts::NAME).ok();
        }
        Ok(())
    }

    /// Makes a file's erasures durable. If that fails, it may be only for want of room for the newest
    /// records, so those are given up before the confirmed ones are.
    fn sync_or_lose(&self, number: u32) -> io::Result<()> {
        let sync = || {
            let is_ready = self.rewrite_if_in_doubt(number, &mut BTreeSet::new())?;
            io::Result::Ok(is_ready && self.file(number).is_none_or(|file| file.sync().is_ok()))
        };
        if sync()? {
            return Ok(());
        }
        let confirmed = self.with_segment(number, |segment| {
            segment.is_in_doubt = true;
            segment.synced.max(segment.old).min(segment.written)
        });
        self.cut(number, confirmed, &mut BTreeSet::new())?;
        if sync()? { Ok(()) } else { self.lose(number) }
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
            ..State::default()
        };
        drop(state);
        let names = self.disk.list()?;
        for number in names.iter().filter_map(|name| segment::number_of(name)) {
            self.give_up(number)?;
        }
        self.disk.sync()?;
        self.disk.remove(debts::NAME).ok();
        Ok(())
    }

    /// What it counts for against the cache's limit.
    pub(super) fn size_bytes(&self) -> u64 {
        let state = self.state.lock();
        let size_bytes: usize = state.segments.values().map(Segment::len).sum();
        size_bytes.max(state.index.len() * LEAST_BODY_BYTES) as u64
    }

    pub(super) fn file_count(&self) -> u64 {
        self.state.lock().segments.len() as u64
    }

    /// Says whether it read an old file, and so may have more to read.
    pub(super) fn tend(&self) -> io::Result<bool> {
        let mut unsynced = self.files.lock();
        let has_read = self.read_newest_unread(&mut unsynced)?;
        self.zero_erased(&mut unsynced)?;
        let state = self.state.lock();
        let waiting = state.segments.iter();
        let waiting = waiting.filter(|(_, segment)| !segment.unwritten.is_empty());
        let numbers: Vec<u32> = waiting.map(|(&number, _)| number).collect();
        drop(state);
        for number in numbers {
            if self.write_out(number).is_err() {
                let written = self.with_segment(number, |it| it.written);
                self.cut(number, written, &mut unsynced)?;
            }
        }
        // A checkpoint may be waiting, and the next call may follow at once.
        MutexGuard::unlock_fair(unsynced);
        Ok(has_read)
    }

    /// Destroys one of the files that were given up, and says whether there was one.
    pub(super) fn destroy_spent(&self) -> io::Result<bool> {
        let _turn = self.destroying.lock();
        let Some(number) = self.state.lock().spent.pop() else {
            return Ok(false);
        };
        spent::destroy(&*self.disk, &spent::name(number)).map(|()| true)
    }

    /// Drops the oldest file.
    pub(super) fn evict(&self) -> io::Result<()> {
        let _files = self.files.lock();
        let oldest = self.state.lock().segments.keys().next().copied();
        oldest.map_or(Ok(()), |oldest| self.remove(oldest))
    }

    /// Reads one file from before the start, and says whether there was one.
    fn read_newest_unread(&self, unsynced: &mut BTreeSet<u32>) -> io::Result<bool> {
        let Some(number) = self.state.lock().unread.last().copied() else {
            return Ok(false);
        };
        // What the last run zeroed may not have been synced.
        unsynced.insert(number);
        let is_whole = (self.read_old(number)).or_else(|_| self.lose(number).map(|()| false))?;
        let mut state = self.state.lock();
        state.is_damaged |= !is_whole;
        state.unread.pop();
        if state.unread.is_empty() {
            (state.erased_unread, state.new_debts) = Default::default();
        }
        Ok(true)
    }

    /// Zeroes the erased records. A file that fails is removed, so a full or faulty disk costs
    /// bodies but never an erasure.
    fn zero_erased(&self, unsynced: &mut BTreeSet<u32>) -> io::Result<()> {
        let erased = self.state.lock().take_erased();
        for place in erased {
            let Some(file) = self.file(place.segment()) else {
                continue;
            };
            unsynced.insert(place.segment());
            let zeros = vec![0; place.len() - LENGTH_BYTES];
            file.write_at((place.offset() + LENGTH_BYTES) as u64, &zeros)
                .or_else(|_| self.lose(place.segment()))?;
        }
        Ok(())
    }

    /// Indexes a file, and says whether all of it could be read.
    fn read_old(&self, number: u32) -> io::Result<bool> {
        let file: Arc<dyn File> = self.disk.open(&number.to_string())?.into();
        let size_bytes = file.size_bytes()?;
        let bytes = readable_start(&*file, bytes_to_walk(size_bytes));
        let Contents { live, torn, sound } = segment::walk(number, &bytes);
        let unsound = sound as u64..size_bytes;
        let is_whole = unsound.is_empty() && torn.is_empty();
        let mut is_in_doubt = false;
        if !unsound.is_empty() {
            // As in a cut, the room is freed even if this fails.
            is_in_doubt = spent::zero(&*file, unsound).is_err();
            file.truncate(sound as u64)?;
        }
        let segment = Segment {
            file: Some(file),
            written: sound,
            old: sound,
            is_in_doubt,
            ..Segment::default()
        };
        self.state.lock().segments.insert(number, segment);
        self.state.lock().erased.extend(torn);
        // Newest first, so that of two records for one post the later stays.
        for batch in live.rchunks(1024) {
            let mut state = self.state.lock();
            for (post, place) in batch.iter().rev() {
                match state.index.get(key(post)) {
                    _ if state.erased_unread.contains(&key(post)) => state.erased.push(*place),
                    Some(later) => state.erased.extend((later != *place).then_some(*place)),
                    None => state.index.add(key(post), *place),
                }
            }
        }
        Ok(is_whole)
    }

    fn write_out(&self, number: u32) -> io::Result<()> {
        let file = match self.file(number) {
            Some(file) => file,
            None => self.disk.create(&number.to_string())?.into(),
        };
        let (offset, records) = self.with_segment(number, |segment| {
            segment.writing = mem::take(&mut segment.unwritten).into();
            (segment.written, segment.writing.clone())
        });
        write(&*file, offset, &records)?;
        self.with_segment(number, |segment| {
            segment.file = Some(file);
            segment.written += mem::take(&mut segment.writing).len();
        });
        Ok(())
    }

    /// Gives up a file's records from `length` on, with all that wait to follow. The rest stay, since
    /// their owners may have been told that they are stored.
    fn cut(&self, number: u32, length: usize, unsynced: &mut BTreeSet<u32>) -> io::Result<()> {
        let Some(file) = self.file(number) else {
            return self.lose(number);
        };
        self.state.lock().cut(number, length);
        unsynced.insert(number);
        let cut = || {
            // As with a file that is destroyed, the room is freed even if this fails.
            let has_failed = spent::zero(&*file, length as u64..file.size_bytes()?).is_err();
            self.with_segment(number, |it| it.is_in_doubt |= has_failed);
            file.truncate(length as u64)
        };
        cut().or_else(|_| self.lose(number))
    }

    /// Writes all of a file again if its sync has failed, since the next would not retry what that
    /// left out. Says whether a sync can now be believed.
    fn rewrite_if_in_doubt(&self, number: u32, unsynced: &mut BTreeSet<u32>) -> io::Result<bool> {
        let is_in_doubt = |it: &Segment| it.is_in_doubt;
        let is_in_doubt = (self.state.lock().segments.get(&number)).is_some_and(is_in_doubt);
        let Some(file) = self.file(number).filter(|_| is_in_doubt) else {
            return Ok(true);
        };
        let written = self.with_segment(number, |it| it.written);
        let mut bytes = readable_start(&*file, written);
        // What was not written may have left the system's cache, be that a record or its erasure.
        let Contents { live, torn, sound } = segment::walk(number, &bytes);
        let is_erased =
            |(post, place): &(_, _)| self.state.lock().index.get(key(post)) != Some(*place);
        for place in (live.into_iter().filter(is_erased).map(|it| it.1)).chain(torn) {
            bytes[place.offset()..][LENGTH_BYTES..place.len()].fill(0);
        }
        if sound < written {
            self.cut(number, sound, unsynced)?;
        }
        let is_written = self.file(number).is_none() || write(&*file, 0, &bytes[..sound]).is_ok();
        if let Some(segment) = self.state.lock().segments.get_mut(&number) {
            segment.is_in_doubt = !is_written;
        }
        Ok(is_written)
    }

    fn with_segment<T>(&self, number: u32, work: impl FnOnce(&mut Segment) -> T) -> T {
        let segments = &mut self.state.lock().segments;
        let segment = segments.get_mut(&number);
        work(segment.expect("only a holder of the files lock removes"))
    }

    /// Removes a file that has failed. That is counted once its bodies can no longer be found.
    fn lose(&self, number: u32) -> io::Result<()> {
        let removed = self.remove(number);
        self.state.lock().losses += 1;
        removed
    }

    /// Gives up a file, durably, and takes its records from the index.
    fn remove(&self, number: u32) -> io::Result<()> {
        let mut state = self.state.lock();
        let segment = state.segments.remove(&number).unwrap_or_default();
        state.newest += u32::from(state.newest == number);
        drop(state);
        let size_bytes = segment.len();
        // The file says which rows are its own, which spares a scan of the whole index.
        match segment.file.and_then(|file| walk(number, &*file).ok()) {
            Some(Contents { live, torn, sound }) if sound == size_bytes && torn.is_empty() => {
                for batch in live.chunks(1024) {
                    let index = &mut self.state.lock().index;
                    for (post, place) in batch {
                        if index.get(key(post)) == Some(*place) {
                            index.set(key(post), None);
                        }
                    }
                }
            }
            _ => self.state.lock().index.cut(number, 0),
        }
        self.give_up(number)?;
        self.disk.sync()
    }

    /// Has a file destroyed in its turn, or at once if it cannot be renamed.
    fn give_up(&self, number: u32) -> io::Result<()> {
        let name = number.to_string();
        if self.disk.rename(&name, &spent::name(number)).is_err() {
            return spent::destroy(&*self.disk, &name);
        }
        self.state.lock().spent.push(number);
        Ok(())
    }

    fn file(&self, number: u32) -> Option<Arc<dyn File>> {
        self.state.lock().segments.get(&number)?.file.clone()
    }
}

/// No record of a sound file ends past this.
fn bytes_to_walk(size_bytes: u64) -> usize {
    size_bytes.min(2 * SEGMENT_BYTES as u64) as usize
}

fn walk(number: u32, file: &dyn File) -> io::Result<Contents> {
    let mut bytes = vec![0; bytes_to_walk(file.size_bytes()?)];
    file.read_at(0, &mut bytes)?;
    Ok(segment::walk(number, &bytes))
}

/// A file's first `length` bytes, up to the first page that cannot be read.
fn readable_start(file: &dyn File, length: usize) -> Vec<u8> {
    let (mut bytes, mut count) = (vec![0; length], 0);
    for page in bytes.chunks_mut(PAGE_BYTES) {
        if file.read_at(count as u64, page).is_err() {
            break;
        }
        count += page.len();
    }
    bytes.truncate(count);
    bytes
}

fn write(file: &dyn File, offset: usize, records: &[u8]) -> io::Result<()> {
    let mut pieces = records
        .chunks(WRITE_BYTES)
        .zip((offset..).step_by(WRITE_BYTES));
    pieces.try_for_each(|(piece, at)| file.write_at(at as u64, piece))
}

impl State {
    fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.unread.is_empty()
    }

    fn put(&mut self, post: &EditId, body: &[u8]) -> bool {
        let Some(place) = self.append(post, body) else {
            return false;
        };
        if let Some(old) = self.index.set(key(post), Some(place)) {
            self.zero(old);
        }
        true
    }

    /// Adds a record, unless too many wait to be written.
    fn append(&mut self, post: &EditId, body: &[u8]) -> Option<Place> {
        let unwritten = self
            .segments
            .values()
            .rev()
            .map(|segment| segment.unwritten.len());
        if unwritten.take_while(|&len| len > 0).sum::<usize>() > UNWRITTEN_BYTES {
            return None;
        }
        if self
            .segments
            .get(&self.newest)
            .is_some_and(|segment| segment.len() >= SEGMENT_BYTES)
        {
            self.newest += 1;
        }
        let segment = self.segments.entry(self.newest).or_default();
        let offset = segment.len();
        let length = segment::write(&mut segment.unwritten, post, body);
        Some(Place::new(self.newest, offset, length))
    }

    /// Forgets a file's records from `length` on. New records take their places, so nothing may point
    /// there any more.
    fn cut(&mut self, number: u32, length: usize) {
        let segment = self.segments.entry(number).or_default();
        (segment.writing, segment.unwritten) = Default::default();
        (segment.written, segment.synced) = (length, length.min(segment.synced));
        segment.old = length.min(segment.old);
        self.index.cut(number, length);
        self.erased.retain(|it| !it.is_cut_off(number, length));
        self.losses += 1;
    }

    /// Takes the records that are to be zeroed in their files.
    fn take_erased(&mut self) -> Vec<Place> {
        for place in self.index.take_replaced() {
            self.zero(place);
        }
        mem::take(&mut self.erased)
    }

    /// Zeroes a record in memory, or queues that if it is in its file or on its way there.
    fn zero(&mut self, place: Place) {
        let Some(segment) = self.segments.get_mut(&place.segment()) else {
            return;
        };
        match place.offset().checked_sub(segment.unwritten_from()) {
            Some(offset) => segment.unwritten[offset..][LENGTH_BYTES..place.len()].fill(0),
            None => self.erased.push(place),
        }
    }
}
