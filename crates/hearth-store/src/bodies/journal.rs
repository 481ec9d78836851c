//! One file of short-lived records, each of which can be erased by itself.
//!
//! A batch of records goes to pages that hold nothing else, with one sync. An erased record is
//! overwritten with zeros, and a page is used again once all its zeros are synced. So the file stays
//! about as long as what is alive at once, a sync seldom changes its length, and erasing needs no room.
//!
//! Safety: every byte that is not zero belongs to a record that has not been erased, or to a range that
//! waits for zeros. A start searches the whole file, so damage costs only the records that it lies in.
//! Checksums begin from the file's random name, so that no member's text can pass for a record.

use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;

use super::outage;
use super::reading::{patiently, readable};
use super::remade::Remade;
use super::spent::{self, PAGE_BYTES};
use crate::disk::{self, Disk, File};

const FOLDER: &str = "journal";
/// A record is this byte, its length, its checksum and its content.
const MARK: u8 = 0xa5;
const HEADER_BYTES: usize = 9;
/// The most that one call to the system writes.
const PIECE_BYTES: usize = 64 << 10;
/// A batch takes this many zeros along, beside twice its own size. More would hold up its sync.
const ZEROS_BYTES: usize = 256 << 10;
/// An empty file is cut back to this length.
const IDLE_BYTES: usize = 4 << 20;

/// A node's journal. Its folder and its file are made with the first record.
pub struct Journal {
    parent: Arc<dyn Disk>,
    file: Option<Opened>,
    /// Where each record lies, by its number.
    places: HashMap<u64, Range<usize>>,
    /// The ranges that wait for zeros, and those for which that has failed.
    erased: Vec<Range<usize>>,
    stuck: Vec<Range<usize>>,
    /// For each page, how many of all those touch it.
    users: Vec<u16>,
}

struct Opened {
    disk: Arc<dyn Disk>,
    salt: u32,
    file: Box<dyn File>,
}

impl Journal {
    /// Opens the journal in `parent`, and gives its records, which are numbered from 0.
    pub fn open(parent: Arc<dyn Disk>) -> io::Result<(Self, Vec<Bytes>)> {
        let mut this = Self {
            parent: Arc::new(Remade(parent)),
            file: None,
            places: HashMap::default(),
            erased: Vec::new(),
            stuck: Vec::new(),
            users: Vec::new(),
        };
        if !this.parent.folders()?.iter().any(|it| it == FOLDER) {
            return Ok((this, Vec::new()));
        }
        let disk = this.parent.folder(FOLDER)?;
        let mut records = Vec::new();
        for name in disk.list()? {
            match salt_of(&name).filter(|_| this.file.is_none()) {
                Some(salt) => {
                    let (disk, file) = (disk.clone(), patiently(&*disk, || disk.open(&name))?);
                    let (bytes, _) = readable(&*disk, &*file, file.size_bytes()? as usize);
                    records = this.search(salt, &bytes);
                    this.file = Some(Opened { disk, salt, file });
                }
                None if name == disk::DRAFT => _ = spent::destroy(&*disk, &name)?,
                None if name == outage::PROBE => {}
                None => tracing::warn!(name, "a file beside the journal is not this node's"),
            }
        }
        Ok((this, records))
    }

    /// Finds the records. All between them is overwritten, since the last run's zeros may not be synced.
    fn search(&mut self, salt: u32, bytes: &[u8]) -> Vec<Bytes> {
        let (mut records, mut at, mut end) = (Vec::new(), 0, 0);
        while let Some(rest) = bytes.get(at..).filter(|it| !it.is_empty()) {
            let Some(content) = decode(salt, rest) else {
                at += 1;
                continue;
            };
            self.erased.push(end..at);
            end = at + HEADER_BYTES + content.len();
            self.places.insert(records.len() as u64, at..end);
            records.push(Bytes::copy_from_slice(content));
            at = end;
        }
        self.erased.push(end..bytes.len());
        self.erased.retain(|it| !it.is_empty());
        self.users = vec![0; bytes.len().div_ceil(PAGE_BYTES)];
        for range in self.places.values().chain(&self.erased) {
            count(&mut self.users, range, 1);
        }
        records
    }

    /// Writes records under new numbers, overwrites some erased ones, and syncs. After an error the
    /// journal has none of the new ones.
    pub fn append(&mut self, records: &[(u64, Bytes)]) -> io::Result<()> {
        let Some(opened) = &self.file else {
            if records.is_empty() {
                return Ok(());
            }
            self.file = Some(self.create()?);
            return self.append(records);
        };
        let size_bytes: usize = records.iter().map(|it| HEADER_BYTES + it.1.len()).sum();
        let mut bytes = Vec::with_capacity(size_bytes.next_multiple_of(PAGE_BYTES));
        let mut ends = Vec::with_capacity(records.len());
        for (_, content) in records {
            encode(opened.salt, content, &mut bytes);
            ends.push(bytes.len());
        }
        // The last record's place takes in the padding, so that the zeros of many batches join up.
        bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
        ends.last_mut().into_iter().for_each(|it| *it = bytes.len());
        let offset = free_pages(&mut self.users, bytes.len() / PAGE_BYTES) * PAGE_BYTES;
        let mut start = offset;
        for ((number, _), end) in records.iter().zip(ends) {
            let place = start..offset + end;
            count(&mut self.users, &place, 1);
            start = place.end;
            self.places.insert(*number, place);
        }
        let written = (bytes
            .chunks(PIECE_BYTES)
            .zip((offset..).step_by(PIECE_BYTES)))
        .try_for_each(|(piece, at)| opened.file.write_at(at as u64, piece));
        let synced = written.and_then(|()| self.zero_and_sync(ZEROS_BYTES + 2 * bytes.len()));
        if synced.is_err() {
            records.iter().for_each(|(number, _)| self.erase(*number));
        }
        synced
    }

    /// Has a record overwritten by the next calls that write.
    pub fn erase(&mut self, number: u64) {
        self.erased.extend(self.places.remove(&number));
    }

    /// Whether a record waits to be overwritten, and that has not failed so far.
    pub fn has_erased(&self) -> bool {
        !self.erased.is_empty()
    }

    /// Whether it may hold an erased record, since overwriting that has failed.
    pub fn is_stuck(&self) -> bool {
        !self.stuck.is_empty()
    }

    /// Overwrites all the erased records, durably. Says whether it could.
    pub fn settle(&mut self) -> bool {
        self.erased.append(&mut self.stuck);
        if self.has_erased() {
            self.zero_and_sync(usize::MAX).ok();
        }
        !self.is_stuck()
    }

    /// Tries again what has failed, writes the file again if it was deleted, and shortens it if it is empty.
    pub fn tend(&mut self) -> io::Result<()> {
        if self.is_stuck() {
            self.settle();
        }
        let Some(Opened { disk, salt, file }) = &mut self.file else {
            return Ok(());
        };
        if !disk.list()?.contains(&name(*salt)) {
            *file = disk::restore(&**disk, &name(*salt), &**file)?;
        }
        if self.users.len() * PAGE_BYTES > IDLE_BYTES && self.users.iter().all(|it| *it == 0) {
            file.truncate(IDLE_BYTES as u64)?;
            self.users.truncate(IDLE_BYTES / PAGE_BYTES);
        }
        Ok(())
    }

    fn create(&self) -> io::Result<Opened> {
        let disk = self.parent.folder(FOLDER)?;
        // An earlier try may have left an empty file.
        let left = disk.list()?.iter().find_map(|it| salt_of(it));
        let salt = left.unwrap_or_else(rand::random);
        let file = disk.create(&name(salt))?;
        disk.sync()?;
        Ok(Opened { disk, salt, file })
    }

    /// Overwrites about `most_bytes` of the erased ranges, and syncs. Only a failure of the sync is an error.
    fn zero_and_sync(&mut self, most_bytes: usize) -> io::Result<()> {
        let Some(Opened { file, .. }) = &self.file else {
            return Ok(());
        };
        let mut size_bytes = 0;
        let fits = |it: &&Range<usize>| {
            size_bytes += it.len();
            size_bytes - it.len() < most_bytes
        };
        let due = self.erased.iter().take_while(fits).count();
        let mut due = Vec::from_iter(self.erased.drain(..due));
        due.sort_unstable_by_key(|it| it.start);
        let mut zeroed = Vec::new();
        for adjacent in due.chunk_by(|a, b| a.end == b.start) {
            let whole = adjacent.first().zip(adjacent.last());
            match whole.is_none_or(|(first, last)| zero(&**file, first.start..last.end)) {
                true => zeroed.extend_from_slice(adjacent),
                false => self.stuck.extend_from_slice(adjacent),
            }
        }
        let synced = file.sync();
        if synced.is_err() {
            self.stuck.extend(take(&mut zeroed));
        }
        (zeroed.iter()).for_each(|it| count(&mut self.users, it, -1));
        synced
    }
}

fn name(salt: u32) -> String {
    format!("{salt:08x}")
}

fn salt_of(file: &str) -> Option<u32> {
    (u32::from_str_radix(file, 16).ok()).filter(|it| name(*it) == file)
}

fn checksum(salt: u32, content: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(content);
    hasher.finalize()
}

fn encode(salt: u32, content: &[u8], into: &mut Vec<u8>) {
    into.push(MARK);
    into.extend((content.len() as u32).to_le_bytes());
    into.extend(checksum(salt, content).to_le_bytes());
    into.extend_from_slice(content);
}

/// The content of the record that `bytes` begin with, if they do.
fn decode(salt: u32, bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.strip_prefix(&[MARK])?.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    let content = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (checksum(salt, content) == u32::from_le_bytes(*sum)).then_some(content)
}

/// The first of `pages` unused pages in a row, which may be added at the end.
fn free_pages(users: &mut Vec<u16>, pages: usize) -> usize {
    let mut first = 0;
    for (page, count) in users.iter().enumerate() {
        if page - first == pages {
            break;
        } else if *count > 0 {
            first = page + 1;
        }
    }
    users.resize(users.len().max(first + pages), 0);
    first
}

fn count(users: &mut [u16], range: &Range<usize>, change: i16) {
    let pages = users.get_mut(range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES));
    for count in pages.into_iter().flatten() {
        *count = count.saturating_add_signed(change);
    }
}

/// Says whether all of it was written. A piece that fails does not spare the others.
fn zero(file: &dyn File, range: Range<usize>) -> bool {
    static ZEROS: [u8; PIECE_BYTES] = [0; _];
    let write = |at: usize| {
        let zeros = ZEROS.get(..range.end - at).unwrap_or(&ZEROS);
        spent::unless_full(file.write_at(at as u64, zeros))
    };
    let pieces = range.clone().step_by(PIECE_BYTES);
    pieces.filter(|at| write(*at).is_err()).count() == 0
}
