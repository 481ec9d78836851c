//! What a shelf has in memory. Nothing here touches the disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use hearth_core::EditId;

use super::key;
use crate::bodies::index::{Index, Row};
use crate::bodies::label::{Accounts, Label};
use crate::bodies::segment::{self, LENGTH_BYTES, Place, Record, SEGMENT_BYTES};
use crate::disk::File;

/// Past this many unwritten bytes, new bodies are refused.
const UNWRITTEN_BYTES: usize = 32 << 20;
/// A file takes no more records once this many of its syncs have failed in a row.
const FAILED_SYNCS: u32 = 3;

#[derive(Default)]
pub(super) struct State {
    /// By [`key`]. Of two posts with one key, the later pushes the earlier out.
    pub(super) index: Index,
    pub(super) accounts: Accounts,
    pub(super) segments: BTreeMap<u32, Segment>,
    /// The file that takes new records. One from before the start does only once it is read.
    pub(super) newest: u32,
    /// Records to zero.
    pub(super) erased: Vec<Place>,
    /// Files from before the start that are not indexed yet, oldest first.
    pub(super) unread: Vec<u32>,
    /// Those of them that are open already, and so outlast a deletion.
    pub(super) opened: HashMap<u32, Arc<dyn File>>,
    /// The records that were only [searched for](segment::search), while there are unread files.
    pub(super) strays: HashSet<Place>,
    /// Files that cannot be walked or synced, whose bodies are to move to another.
    pub(super) unfit: BTreeSet<u32>,
    /// The file whose syncs began to fail first, and how many have.
    pub(super) failing: Option<(u32, u32)>,
    /// Files that wait to be [destroyed](crate::bodies::spent).
    pub(super) spent: Vec<u32>,
    /// Those of them that could not be overwritten so far, in the order of their last tries.
    pub(super) stuck: Vec<u32>,
    /// The length of the last write, which the next is likely to have too.
    pub(super) last_write_bytes: usize,
    /// How often the shelf was tended.
    pub(super) rounds: u64,
    /// The copy of each record that is [moving](super::compact) to another file.
    pub(super) moving: HashMap<Place, Place>,
    /// Whether anything was erased since erasures were last made durable.
    pub(super) has_erased: bool,
    /// The keys erased while there are unread files, each with the bound of its [debt](crate::bodies::debts).
    pub(super) erased_unread: HashMap<u64, u32>,
    /// Those of them that are not yet in a file of debts, and the bound of this run's.
    pub(super) new_debts: Vec<u64>,
    pub(super) debt_bound: u32,
    /// The files of debts that there may be.
    pub(super) debt_files: HashSet<String>,
    /// See [`super::Shelf::take_damage`].
    pub(super) is_damaged: bool,
    /// Whether all its files are to be given up. The index stays empty until they are.
    pub(super) is_abandoned: bool,
    /// See [`super::ShelfMemory::losses`].
    pub(super) losses: u64,
    /// The last keys erased, and how many ever were.
    pub(super) recent: VecDeque<u64>,
    pub(super) erasures: u64,
}

#[derive(Default)]
pub(super) struct Segment {
    pub(super) file: Option<Arc<dyn File>>,
    /// Whether that holds no descriptor.
    pub(super) is_closed: bool,
    /// Whether the file goes on with bytes that were given up, but could not be overwritten so far.
    pub(super) has_tail: bool,
    /// The length that is in the file.
    pub(super) written: usize,
    /// How much of that is known to outlast a power cut.
    pub(super) synced: usize,
    /// How much of it is from before the start.
    pub(super) old: usize,
    /// Whether a sync has failed, and the file has not been written again since.
    pub(super) is_in_doubt: bool,
    /// The records that follow it, while they are being written.
    pub(super) writing: Bytes,
    /// The records that follow those.
    pub(super) unwritten: Vec<u8>,
}

impl Segment {
    /// The record at `place`, if that is not in the file yet.
    pub(super) fn unfiled(&self, place: Place) -> Option<&[u8]> {
        let offset = place.offset().checked_sub(self.written)?;
        match offset.checked_sub(self.writing.len()) {
            Some(offset) => self.unwritten.get(offset..offset + place.len()),
            None => self.writing.get(offset..offset + place.len()),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.unwritten_from() + self.unwritten.len()
    }

    fn unwritten_from(&self) -> usize {
        self.written + self.writing.len()
    }
}

impl State {
    pub(super) fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.unread.is_empty()
    }

    pub(super) fn has_room(&self) -> bool {
        let unwritten = self.segments.values().rev().map(|it| it.unwritten.len());
        !self.is_abandoned && unwritten.take_while(|&len| len > 0).sum::<usize>() <= UNWRITTEN_BYTES
    }

    /// A record's row, unless it has been erased or replaced.
    pub(super) fn row_of(&self, record: &Record) -> Option<Row> {
        (self.index.get(key(&record.post))).filter(|row| row.place == record.place)
    }

    pub(super) fn store(&mut self, label: Label, post: &EditId, body: &[u8]) -> bool {
        if !self.has_room() {
            return false;
        }
        let row = self.append(label, post, body);
        if let Some(old) = self.index.set(key(post), Some(row)) {
            self.zero(old);
        }
        true
    }

    /// Adds a record, which is not in the index yet.
    pub(super) fn append(&mut self, label: Label, post: &EditId, body: &[u8]) -> Row {
        if (self.segments.get(&self.newest)).is_some_and(|it| it.len() >= SEGMENT_BYTES) {
            self.newest += 1;
        }
        let segment = self.segments.entry(self.newest).or_default();
        let offset = segment.len();
        if segment.unwritten.is_empty() {
            segment.unwritten.reserve(self.last_write_bytes);
        }
        let length = segment::write(&mut segment.unwritten, label, post, body);
        Row {
            place: Place::new(self.newest, offset, length),
            stamp: self.accounts.stamp(label),
        }
    }

    /// Adds no more records to a file.
    pub(super) fn close(&mut self, number: u32) {
        self.newest += u32::from(self.newest == number);
    }

    /// A file that cannot be synced is unfit once a later one can be. Until then the whole disk may be at fault.
    pub(super) fn note_sync(&mut self, number: u32, is_synced: bool) {
        self.failing
            .take_if(|it| it.0 == number && is_synced || !self.segments.contains_key(&it.0));
        match (&mut self.failing, is_synced) {
            (None, false) => self.failing = Some((number, 1)),
            (Some((failing, count)), false) if *failing == number => {
                *count = count.saturating_add(1);
                if *count >= FAILED_SYNCS {
                    self.close(number);
                }
            }
            (Some((failing, FAILED_SYNCS..)), true) => _ = self.unfit.insert(*failing),
            _ => {}
        }
    }

    /// Forgets a file's records from `length` on. New records take their places, so nothing may point
    /// there any more.
    pub(super) fn cut(&mut self, number: u32, length: usize) {
        self.abandon_moves();
        let segment = self.segments.entry(number).or_default();
        (segment.writing, segment.unwritten) = Default::default();
        (segment.written, segment.synced) = (length, length.min(segment.synced));
        segment.old = length.min(segment.old);
        self.index.cut(number, length);
        self.erased.retain(|it| !it.is_cut_off(number, length));
        self.losses += 1;
    }

    pub(super) fn abandon_moves(&mut self) {
        for copy in mem::take(&mut self.moving).into_values() {
            self.zero(copy);
        }
    }

    /// Gives up to `count` of the files that could not be overwritten another turn.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(super) fn retry_stuck(&mut self, count: usize) {
        let due = &self.stuck[..count.min(self.stuck.len())];
        self.spent.retain(|number| !due.contains(number));
        self.spent.splice(..0, due.iter().copied());
    }

    /// Takes the records that are to be zeroed in their files.
    pub(super) fn take_erased(&mut self) -> Vec<Place> {
        for place in self.index.take_replaced() {
            self.zero(place);
        }
        mem::take(&mut self.erased)
    }

    /// Zeroes a record in memory, or queues that if it is in its file or on its way there.
    #[expect(
        clippy::indexing_slicing,
        reason = "a record that is not yet written lies in memory"
    )]
    pub(super) fn zero(&mut self, place: Place) {
        if let Some(copy) = self.moving.remove(&place) {
            self.zero(copy);
        }
        let Some(segment) = self.segments.get_mut(&place.segment()) else {
            return;
        };
        match place.offset().checked_sub(segment.unwritten_from()) {
            Some(offset) => segment.unwritten[offset..][LENGTH_BYTES..place.len()].fill(0),
            None => self.erased.push(place),
        }
    }
}
