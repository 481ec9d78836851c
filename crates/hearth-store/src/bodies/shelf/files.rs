//! A shelf's work on its files, and what it does when that fails.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, mem};

use parking_lot::MutexGuard;

use super::state::Segment;
use super::{BATCH, Shelf, key};
use crate::bodies::closed::Closed;
use crate::bodies::evicted;
use crate::bodies::reading::{readable, readable_start};
use crate::bodies::segment::{self, Contents, LENGTH_BYTES, Record, SEGMENT_BYTES};
use crate::bodies::{outage, spent};
use crate::disk::File;

/// Linux caches a longer write as one larger page, and goes through all of it for each erasure.
const WRITE_BYTES: usize = 32 << 10;
/// What could not be overwritten is tried again once in this many rounds of tending.
const RETRY_ROUNDS: u64 = 16;

impl Shelf {
    pub(super) fn sync_erasures(&self, unsynced: &mut BTreeSet<u32>) -> io::Result<()> {
        let has_erased = mem::take(&mut self.state.lock().has_erased);
        self.zero_erased(unsynced)?;
        for number in self.numbers_of(|it| it.has_tail && has_erased) {
            self.trim(number, unsynced);
        }
        for number in mem::take(unsynced) {
            self.sync_or_lose(number)?;
        }
        // The next start would find an erased body in a tail.
        for number in self.numbers_of(|it| it.has_tail && has_erased) {
            self.evacuate(number)?;
        }
        self.remove_paid_debts();
        Ok(())
    }

    /// Every erasure from the files that were read must be durable.
    pub(super) fn remove_paid_debts(&self) {
        let mut state = self.state.lock();
        let paid = (state.unread.is_empty()).then(|| mem::take(&mut state.debt_files));
        drop(state);
        for name in paid.into_iter().flatten() {
            // If it stays or comes back, it only erases the same again.
            self.disk.remove(&name).ok();
        }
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
        if sync()? {
            Ok(())
        } else {
            self.evacuate(number)
        }
    }

    /// Says whether it read an old file, and so may have more to read.
    pub(in crate::bodies) fn tend(&self) -> io::Result<bool> {
        let mut unsynced = self.lock_files()?;
        let has_read = self.read_newest_unread(&mut unsynced)?;
        self.zero_erased(&mut unsynced)?;
        let mut state = self.state.lock();
        state.rounds += 1;
        let is_retry = state.rounds.is_multiple_of(RETRY_ROUNDS);
        if is_retry {
            state.retry_stuck(1);
        }
        drop(state);
        for number in self.numbers_of(|it| it.has_tail && is_retry) {
            self.trim(number, &mut unsynced);
        }
        self.store_evicted();
        for number in self.numbers_of(|it| !it.unwritten.is_empty()) {
            self.write_or_cut(number, &mut unsynced)?;
        }
        // An erasure may be waiting, and the next call may follow at once.
        MutexGuard::unlock_fair(unsynced);
        Ok(has_read)
    }

    /// Destroys one of the files that were given up, and says whether another waits.
    pub(in crate::bodies) fn destroy_spent(&self) -> io::Result<bool> {
        let _turn = self.destroying.lock();
        let Some(number) = self.state.lock().spent.pop() else {
            return Ok(false);
        };
        let is_destroyed = spent::destroy(&*self.disk, &spent::name(number))?;
        let mut state = self.state.lock();
        state.stuck.retain(|it| *it != number);
        state.stuck.extend((!is_destroyed).then_some(number));
        Ok(!state.spent.is_empty())
    }

    pub(in crate::bodies) fn open_files(&self) -> u64 {
        let read = self.numbers_of(|it| it.file.is_some() && !it.is_closed);
        (read.len() + self.state.lock().opened.len()) as u64
    }

    /// Gives up the descriptor of the oldest file that has nothing to sync, if there is one.
    pub(in crate::bodies) fn close_a_file(&self) -> Option<()> {
        let _files = self.files.lock();
        let is_idle = |it: &Segment| it.file.is_some() && it.synced.max(it.old) == it.len();
        let number = *self.numbers_of(|it| !it.is_closed && is_idle(it)).first()?;
        let (disk, name) = (self.disk.clone(), number.to_string());
        let open = self.with_segment(number, |segment| {
            segment.is_closed = true;
            segment.file.replace(Arc::new(Closed { disk, name }))
        });
        open.map(drop)
    }

    pub(super) fn numbers_of(&self, is_wanted: impl Fn(&Segment) -> bool) -> Vec<u32> {
        let state = self.state.lock();
        let wanted = state.segments.iter().filter(|(_, it)| is_wanted(it));
        wanted.map(|(number, _)| *number).collect()
    }

    /// Writes down what was evicted. If that fails, it is tried again when the shelf is tended.
    pub(super) fn store_evicted(&self) {
        let change = self.evicted.lock().take_change();
        if change.is_some_and(|bytes| evicted::write(&*self.disk, bytes).is_err()) {
            self.evicted.lock().restore_change();
        }
    }

    /// Cuts off what follows a file's records, if that can be overwritten. Says whether it did.
    pub(super) fn trim(&self, number: u32, unsynced: &mut BTreeSet<u32>) -> bool {
        let (file, length) = self.with_segment(number, |it| (it.file.clone(), it.written));
        let is_synced = file
            .map_or(Ok(true), |file| spent::trim(&*file, length as u64))
            .ok();
        unsynced.insert(number);
        self.with_segment(number, |segment| {
            segment.has_tail = is_synced.is_none();
            segment.is_in_doubt |= is_synced != Some(true);
        });
        is_synced.is_some()
    }

    /// Reads one file from before the start, and says whether there was one.
    pub(super) fn read_newest_unread(&self, unsynced: &mut BTreeSet<u32>) -> io::Result<bool> {
        let Some(number) = self.state.lock().unread.last().copied() else {
            return Ok(false);
        };
        // What the last run zeroed may not have been synced.
        unsynced.insert(number);
        let is_whole = self.read_old(number).or_else(|error| {
            tracing::error!(%error, number, "giving up a file of bodies that cannot be read");
            self.lose(number).map(|()| false)
        })?;
        let mut state = self.state.lock();
        state.is_damaged |= !is_whole;
        state.unread.pop();
        if state.unread.is_empty() {
            (state.erased_unread, state.new_debts, state.strays) = Default::default();
        }
        Ok(true)
    }

    /// Zeroes the erased records. A file that fails is removed, so a full or faulty disk may cost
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
                .or_else(|_| self.evacuate(place.segment()))?;
        }
        Ok(())
    }

    fn write_or_cut(&self, number: u32, unsynced: &mut BTreeSet<u32>) -> io::Result<()> {
        self.write_out(number).or_else(|_| {
            let written = self.with_segment(number, |it| it.written);
            self.cut(number, written, unsynced)
        })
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
        self.state.lock().last_write_bytes = records.len() + records.len() / 4;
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
        if self.file(number).is_none() {
            return self.lose(number);
        }
        self.state.lock().cut(number, length);
        if !self.trim(number, unsynced) {
            self.state.lock().close(number);
        }
        Ok(())
    }

    /// Writes all of a file again if its sync has failed, since the next would not retry what that
    /// left out. Says whether a sync can now be believed.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(super) fn rewrite_if_in_doubt(
        &self,
        number: u32,
        unsynced: &mut BTreeSet<u32>,
    ) -> io::Result<bool> {
        let is_in_doubt = |it: &Segment| it.is_in_doubt;
        let is_in_doubt = (self.state.lock().segments.get(&number)).is_some_and(is_in_doubt);
        let Some(file) = self.file(number).filter(|_| is_in_doubt) else {
            return Ok(true);
        };
        let written = self.with_segment(number, |it| it.written);
        let mut bytes = readable_start(&*self.disk, &*file, written);
        // What was not written may have left the system's cache, be that a record or its erasure.
        let Contents { live, torn, sound } = segment::walk(number, &bytes);
        let is_erased = |record: &Record| self.state.lock().row_of(record).is_none();
        for place in (live.into_iter().filter(is_erased).map(|it| it.place)).chain(torn) {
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

    #[expect(
        clippy::expect_used,
        reason = "only a holder of the files lock removes"
    )]
    pub(super) fn with_segment<T>(&self, number: u32, work: impl FnOnce(&mut Segment) -> T) -> T {
        let segments = &mut self.state.lock().segments;
        let segment = segments.get_mut(&number);
        work(segment.expect("only a holder of the files lock removes"))
    }

    /// Removes a file in which an erasure has failed. That cannot wait for a compaction, so the bodies
    /// that can still be read are synced in another at once, if the disk takes them.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    fn evacuate(&self, number: u32) -> io::Result<()> {
        outage::wait_out(&*self.disk);
        let mut copies = BTreeSet::new();
        if let Some((file, written)) = self.written(number) {
            let (bytes, _) = readable(&*self.disk, &*file, written);
            for record in self.salvage(number, &bytes) {
                let mut state = self.state.lock();
                state.close(number);
                if state.row_of(&record).is_some()
                    && state.store(record.label, &record.post, &bytes[record.body])
                {
                    copies.insert(state.newest);
                }
            }
        }
        for copy in copies {
            self.write_or_cut(copy, &mut BTreeSet::new())?;
            let sync = |file: Arc<dyn File>| file.sync().and_then(|()| self.disk.sync());
            if self.file(copy).is_some_and(|file| sync(file).is_err()) {
                self.with_segment(copy, |it| it.is_in_doubt = true);
            }
        }
        self.lose(number)
    }

    /// Removes a file that has failed. That is counted once its bodies can no longer be found.
    pub(super) fn lose(&self, number: u32) -> io::Result<()> {
        let removed = self.remove(number);
        self.state.lock().losses += 1;
        removed
    }

    /// Gives up a file, durably, and takes its records from the index.
    pub(super) fn remove(&self, number: u32) -> io::Result<()> {
        let mut state = self.state.lock();
        let segment = state.segments.remove(&number).unwrap_or_default();
        state.close(number);
        state.abandon_moves();
        drop(state);
        let size_bytes = segment.len();
        // The file says which rows are its own, which spares a scan of the whole index.
        match segment.file.and_then(|file| walk(number, &*file).ok()) {
            Some(Contents { live, torn, sound }) if sound == size_bytes && torn.is_empty() => {
                for batch in live.chunks(BATCH) {
                    let mut state = self.state.lock();
                    for record in batch {
                        if state.row_of(record).is_some() {
                            state.index.set(key(&record.post), None);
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
    pub(super) fn give_up(&self, number: u32) -> io::Result<()> {
        let name = number.to_string();
        if let Err(error) = self.disk.rename(&name, &spent::name(number)) {
            return spent::destroy(&*self.disk, &name)?
                .then_some(())
                .ok_or(error);
        }
        self.state.lock().spent.push(number);
        Ok(())
    }

    pub(super) fn file(&self, number: u32) -> Option<Arc<dyn File>> {
        self.state.lock().segments.get(&number)?.file.clone()
    }
}

/// No record of a sound file ends past this.
pub(super) fn bytes_to_walk(size_bytes: u64) -> usize {
    size_bytes.min(2 * SEGMENT_BYTES as u64) as usize
}

fn walk(number: u32, file: &dyn File) -> io::Result<Contents> {
    let mut bytes = vec![0; bytes_to_walk(file.size_bytes()?)];
    file.read_at(0, &mut bytes)?;
    Ok(segment::walk(number, &bytes))
}

fn write(file: &dyn File, offset: usize, records: &[u8]) -> io::Result<()> {
    let mut pieces = records
        .chunks(WRITE_BYTES)
        .zip((offset..).step_by(WRITE_BYTES));
    pieces.try_for_each(|(piece, at)| file.write_at(at as u64, piece))
}
