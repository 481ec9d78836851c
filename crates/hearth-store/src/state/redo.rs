//! Making writes to many files durable with one sync.
//!
//! The bytes are written to their own files, which are not synced, and once more to a *redo file*, which
//! is. A start writes them to their files again. Later, each file that is still in use is synced once for
//! all its writes, and the redo file is removed. Most small layers have been merged away by then.
//!
//! Safety rests on three rules. `journal/rounds-of-checkpoints.md` has the argument in full.
//!
//! 1. A record supplies bytes and never a name. It names a file as that will be called once it is in use,
//!    and is passed over if there is none. So the folder's names alone say what is stored.
//! 2. No record says anything but what its place holds for good. That can fail only for a round that was
//!    cut short, whose places may be written again. So its records go before any other round is secured:
//!    a start keeps only what is in use, and after an error all redo files are [cleared](Redo::clear).
//! 3. A redo file is removed only once each file that it names is synced, gone, or in a newer one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::unwritten::Unwritten;
use super::{Store, folder};
use crate::Error;
use crate::codec::{Put, Take};
use crate::disk::Disk;
use crate::error::is_full;
use crate::file::{self, BlockFile, Extent, is_unreadable};

const KIND: &str = ".redo";
/// A longer write costs more to repeat than to sync.
const RECORD_BYTES: u64 = 256 << 10;
/// So few files are synced as they are.
const FEW_FILES: usize = 3;
/// Settling has fallen behind once there are more redo files than this.
const MOST_SEGMENTS: usize = 3;

/// Whole blocks that were written to a file, and not synced.
pub(super) struct Written {
    /// The name under which the file will be in use.
    pub(super) name: String,
    pub(super) file: BlockFile,
    pub(super) place: Range<u64>,
}

/// A node's redo files.
pub(super) struct Redo {
    disk: Arc<Unwritten>,
    /// Oldest first.
    segments: VecDeque<Segment>,
    /// The last of them, while it is added to.
    open: Option<(BlockFile, Extent)>,
    next_number: u64,
    /// Whether they may have records of a round that was cut short.
    is_in_doubt: bool,
}

struct Segment {
    name: String,
    /// The files for which it may have the only durable bytes.
    unsynced: BTreeSet<String>,
}

impl Redo {
    /// Writes every record to its file again, and gives the part of each file that was written.
    /// [`Redo::resume`] must follow.
    pub(super) fn replay(
        disk: Arc<Unwritten>,
    ) -> Result<(Self, BTreeMap<String, Range<u64>>), Error> {
        let names = disk.list()?;
        let number = |name: &String| {
            let number: u64 = name.strip_suffix(KIND)?.parse().ok()?;
            (name_of(number) == *name).then_some(number)
        };
        let numbers = BTreeSet::from_iter(names.iter().filter_map(number));
        let (mut segments, mut places) = (VecDeque::new(), BTreeMap::<_, Range<u64>>::new());
        for name in numbers.iter().copied().map(name_of) {
            let mut unsynced = BTreeSet::new();
            let file = match BlockFile::open(&*disk, &name) {
                Err(Error::Damaged(_)) => BlockFile::in_memory(),
                opened => opened?,
            };
            each_record(&file, |target, start, bytes| {
                if let Ok(at) = names.binary_search_by(|it| it.as_bytes().cmp(target)) {
                    rewrite(&disk, &names[at], start, bytes)?;
                    let end = start + bytes.len() as u64;
                    let place = places.entry(names[at].clone()).or_insert(start..end);
                    *place = place.start.min(start)..place.end.max(end);
                    unsynced.insert(names[at].clone());
                }
                Ok(())
            })?;
            segments.push_back(Segment { name, unsynced });
        }
        let redo = Self {
            disk,
            segments,
            open: None,
            next_number: numbers.last().map_or(1, |it| it + 1),
            is_in_doubt: false,
        };
        Ok((redo, places))
    }

    /// Replaces the redo files that were found with one that has only what is `in_use`.
    pub(super) fn resume(&mut self, in_use: &[Written]) -> io::Result<()> {
        // With no room they stay, and no round is secured until they have been settled.
        self.is_in_doubt = !self.disk.is_empty();
        if self.segments.is_empty() || self.is_in_doubt {
            return Ok(());
        }
        let found = std::mem::take(&mut self.segments);
        self.secure(in_use, false)?;
        // Those of a copy that could not be opened, and may yet be.
        let carried = BTreeSet::from_iter(in_use.iter().map(|it| &it.name));
        let named = BTreeSet::from_iter(found.iter().flat_map(|it| &it.unsynced));
        for name in named.difference(&carried) {
            folder::sync_if_there(&*self.disk, name)?;
        }
        self.disk.sync()?;
        (found.iter()).try_for_each(|it| folder::remove(&*self.disk, &it.name))?;
        self.disk.sync()
    }

    /// Makes all that is `written` durable, and the folder's names too if it `has_new_names`.
    pub(super) fn secure(&mut self, written: &[Written], has_new_names: bool) -> io::Result<()> {
        if self.is_in_doubt {
            self.clear()?;
        }
        (self.sync(written, has_new_names)).inspect_err(|_| self.doubt())
    }

    fn sync(&mut self, written: &[Written], has_new_names: bool) -> io::Result<()> {
        let written = written.iter().filter(|it| !it.place.is_empty());
        let is_short = |it: &&Written| it.place.end - it.place.start <= RECORD_BYTES;
        let (short, mut direct): (Vec<_>, Vec<_>) = written.partition(is_short);
        let count = self.segments.len();
        match (short.len() > FEW_FILES).then(|| self.record(&short)) {
            Some(Ok(unrecorded)) => direct.extend(unrecorded),
            Some(Err(error)) if !is_full(&error) => return Err(error),
            Some(Err(_)) => {
                self.clear()?;
                direct.extend(short);
            }
            None => direct.extend(short),
        }
        for Written { name, file, .. } in direct {
            // The system may have dropped the earlier writes too, and only a start makes those again.
            let has_earlier = || self.segments.iter().any(|it| it.unsynced.contains(name));
            file.sync().map_err(|error| match has_earlier() {
                true => io::Error::other(error),
                false => error,
            })?;
        }
        match has_new_names || self.segments.len() > count {
            true => self.disk.sync(),
            false => Ok(()),
        }
    }

    /// Notes that the last round's bytes did not come into use.
    pub(super) fn doubt(&mut self) {
        self.is_in_doubt = true;
    }

    /// Adds a record of each, durably. Gives those that have bad blocks, which may be mended in place.
    fn record<'a>(&mut self, written: &[&'a Written]) -> io::Result<Vec<&'a Written>> {
        let (file, start) = match self.open.take() {
            Some(open) => open,
            None => {
                let (name, unsynced) = (name_of(self.next_number), BTreeSet::new());
                self.next_number += 1;
                let file = BlockFile::create(&*self.disk, &name)?;
                self.segments.push_back(Segment { name, unsynced });
                (file, Extent::default())
            }
        };
        let segment = self.segments.back_mut().expect("one is open");
        let (mut out, mut unrecorded) = (file.append(start), Vec::new());
        for &it in written {
            let blocks = it.file.sound_span(it.place.clone(), RECORD_BYTES)?;
            if blocks.len() as u64 != it.place.end - it.place.start {
                unrecorded.push(it);
                continue;
            }
            let mut record = Vec::with_capacity(blocks.len() + 64);
            record.put_bytes(it.name.as_bytes());
            record.put_number(it.place.start);
            record.extend(blocks);
            out.push(&record)?;
            segment.unsynced.insert(it.name.clone());
        }
        self.open = Some((file, out.sync()?));
        Ok(unrecorded)
    }

    /// Syncs one file that the oldest redo file names, or removes that, unless it is open. Says whether it did.
    fn settle(&mut self) -> io::Result<bool> {
        let is_open = self.open.is_some() && self.segments.len() == 1;
        let Some(oldest) = self.segments.front_mut().filter(|_| !is_open) else {
            return Ok(false);
        };
        self.disk.write_out()?;
        while let Some(name) = oldest.unsynced.pop_first() {
            // No second try could be believed.
            if folder::sync_if_there(&*self.disk, &name).map_err(io::Error::other)? {
                return Ok(true);
            }
        }
        // A name that is gone must stay so.
        self.disk.sync().map_err(io::Error::other)?;
        folder::remove(&*self.disk, &oldest.name).map_err(io::Error::other)?;
        self.segments.pop_front();
        Ok(true)
    }

    /// Settles and removes all redo files, durably.
    fn clear(&mut self) -> io::Result<()> {
        (self.open, self.is_in_doubt) = (None, true);
        while self.settle()? {}
        self.disk.sync()?;
        self.is_in_doubt = false;
        Ok(())
    }
}

impl Store {
    /// Adds no more to the newest redo file, if it has come to `size_bytes`.
    pub fn close_redo(&self, size_bytes: u64) {
        let open = &mut self.redo.lock().open;
        open.take_if(|(_, extent)| extent.size_bytes >= size_bytes);
    }

    /// Makes one sync towards removing the redo files that are closed, and says whether there was any to make.
    pub fn settle(&self) -> io::Result<bool> {
        unless_full(self.redo.lock().settle())
    }

    /// Whether [settling](Self::settle) has fallen so far behind that it must go before other work.
    pub fn is_settling_late(&self) -> bool {
        self.redo.lock().segments.len() > MOST_SEGMENTS
    }

    /// Does without the redo files, if one is not among the folder's sorted `names`.
    pub fn outlive_deleted(&self, names: &[String]) -> io::Result<()> {
        let mut redo = self.redo.lock();
        match (redo.segments.iter()).any(|it| names.binary_search(&it.name).is_err()) {
            true => unless_full(redo.clear()),
            false => Ok(()),
        }
    }
}

/// What finds no room is tried again at the next call.
fn unless_full<T: Default>(done: io::Result<T>) -> io::Result<T> {
    match done {
        Err(error) if is_full(&error) => Ok(T::default()),
        done => done,
    }
}

fn name_of(number: u64) -> String {
    format!("{number}{KIND}")
}

/// Visits the name, the place and the bytes of each sound record. The others are of a round that was cut
/// short, or have rotted. If their own files lack those bytes too, their checksums will show it.
fn each_record(
    file: &BlockFile,
    mut visit: impl FnMut(&[u8], u64, &[u8]) -> io::Result<()>,
) -> Result<(), Error> {
    let (mut at, end) = (0, file.size_bytes()?);
    while at < end {
        let blocks = file.sound_span(at..end, 4 * RECORD_BYTES)?;
        at = match blocks.len() {
            0 => file.next_block(at..end)?,
            sound_bytes => at + sound_bytes as u64,
        };
        let mut rest = &blocks[..];
        while let Some(block) = file::first_block(rest) {
            let mut record = Take(&rest[block.clone()]);
            if let (Ok(name), Ok(start)) = (record.bytes(), record.number()) {
                visit(name, start, record.0)?;
            }
            rest = &rest[block.end..];
        }
    }
    Ok(())
}

/// It writes even bytes that are there already. After a sync that failed, they are only in the system's memory.
fn rewrite(disk: &Unwritten, name: &str, start: u64, bytes: &[u8]) -> io::Result<()> {
    const PAGE_BYTES: u64 = 4096;
    if disk.has(name) {
        return disk.keep(name, start, bytes);
    }
    let file = match disk.open(name) {
        Err(error) if is_unreadable(&error) => return Ok(()),
        opened => opened?,
    };
    let (mut at, mut rest) = (start, bytes);
    while !rest.is_empty() {
        let page;
        (page, rest) = rest.split_at(rest.len().min((PAGE_BYTES - at % PAGE_BYTES) as usize));
        match file.write_at(at, page) {
            Err(error) if is_full(&error) => return disk.keep(name, start, bytes),
            // To write part of a page reads it. A bad sector is damage to that copy, which is found like any other.
            Err(error) if is_unreadable(&error) => {}
            written => written?,
        }
        at += page.len() as u64;
    }
    Ok(())
}
