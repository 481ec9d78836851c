//! Recent verdicts in memory.
//!
//! Verdicts all but never change and come by the million, so they are not cached one by one. Those that a
//! group gets between two checkpoints are added to the end of one *sheaf*, which the flush then
//! shares. Once stored, a sheaf stays until newer ones push it out, and is dropped whole.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Weak};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hearth_core::EditId;
use hearth_core::rules::Decided;

/// A sheaf grows by this many verdicts at a time, so a large one is never moved.
const CHUNK_ROWS: usize = 512;
/// How many of a group's sheaves are searched, if they are stored anyway.
const SEARCHED: usize = 16;

type Row = (EditId, Decided);

/// Some of one group's verdicts.
#[derive(Default)]
pub(super) struct Sheaf {
    chunks: Vec<Vec<Row>>,
    /// Each row's hash and place.
    index: HashTable<(u32, u32)>,
    /// The earliest and the latest creation time.
    times_us: Option<(u64, u64)>,
}

impl Sheaf {
    /// About how much memory one verdict takes.
    pub(super) const ROW_BYTES: usize = size_of::<Row>() + 16;

    pub(super) fn len(&self) -> usize {
        self.index.len()
    }

    /// The verdicts at some places, which are in the order of their coming.
    pub(super) fn rows(&self, places: Range<usize>) -> impl Iterator<Item = &Row> {
        places.map(|place| &self.chunks[place / CHUNK_ROWS][place % CHUNK_ROWS])
    }

    /// The verdicts in order of id.
    pub(super) fn sorted(&self) -> impl Iterator<Item = &Row> {
        let rows = self.chunks.iter().flatten();
        let mut order = Vec::with_capacity(self.len());
        order.extend(rows.map(|row| (row.0.created_us(), row)));
        order.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.0.cmp(&b.1.0)));
        order.into_iter().map(|(_, row)| row)
    }

    #[inline]
    fn get(&self, id: &EditId, hash: u32) -> Option<Decided> {
        let (chunk, row) = self.find(id, hash)?;
        Some(self.chunks[chunk][row].1)
    }

    /// The chunk that holds an edit's verdict, and its place there.
    #[inline]
    fn find(&self, id: &EditId, hash: u32) -> Option<(usize, usize)> {
        let split = |place: u32| (place as usize / CHUNK_ROWS, place as usize % CHUNK_ROWS);
        let is_it = |&(other, place): &(u32, u32)| {
            let (chunk, row) = split(place);
            other == hash && self.chunks[chunk][row].0 == *id
        };
        let &(_, place) = self.index.find(spread(hash), is_it)?;
        Some(split(place))
    }

    #[inline]
    fn push(&mut self, id: EditId, hash: u32, decided: Decided) {
        let (place, time_us) = (self.len(), id.created_us());
        if place % CHUNK_ROWS == 0 {
            let rows = if place == 0 { 16 } else { CHUNK_ROWS };
            self.chunks.push(Vec::with_capacity(rows));
        }
        self.chunks[place / CHUNK_ROWS].push((id, decided));
        let entry = (hash, place as u32);
        self.index
            .insert_unique(spread(hash), entry, |it| spread(it.0));
        let (first, last) = self.times_us.unwrap_or((time_us, time_us));
        self.times_us = Some((first.min(time_us), last.max(time_us)));
    }

    fn size_bytes(&self) -> usize {
        1024 + self.len() * Self::ROW_BYTES
    }
}

/// The table takes its places from the low bits, and its tags from the high ones.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// One group's sheaves. They hold every verdict that is not stored yet.
#[derive(Default)]
pub(super) struct Sheaves {
    open: Sheaf,
    /// Newest first, each with its times. A flush keeps one alive, and after it the [`Stack`].
    closed: VecDeque<(RangeInclusive<u64>, Weak<Sheaf>)>,
    hasher: RandomState,
}

impl Sheaves {
    #[inline]
    pub(super) fn get(&self, id: &EditId) -> Option<Decided> {
        let (hash, time_us) = (self.hash(id), id.created_us());
        self.open.get(id, hash).or_else(|| {
            let mut closed = self.closed.iter().filter(|it| it.0.contains(&time_us));
            closed.find_map(|(_, sheaf)| sheaf.upgrade()?.get(id, hash))
        })
    }

    /// The verdicts since the last checkpoint.
    pub(super) fn open(&self) -> &Sheaf {
        &self.open
    }

    /// The place of an edit's verdict among those.
    pub(super) fn place_of(&self, id: &EditId) -> Option<usize> {
        let (chunk, row) = self.open.find(id, self.hash(id))?;
        Some(chunk * CHUNK_ROWS + row)
    }

    /// Whether an edit is older than the last checkpoint's newest, if there has been one.
    pub(super) fn are_newer_than(&self, id: &EditId) -> bool {
        let newest = self.closed.front();
        newest.is_none_or(|(times_us, _)| id.created_us() < *times_us.end())
    }

    /// Adds the verdict on an edit that had none.
    #[inline]
    pub(super) fn push(&mut self, id: EditId, decided: Decided) {
        self.open.push(id, self.hash(&id), decided);
    }

    /// Replaces an edit's verdict. Newer sheaves and layers are searched first, so an old one can stay.
    pub(super) fn overrule(&mut self, id: EditId, decided: Decided) {
        match self.open.find(&id, self.hash(&id)) {
            Some((chunk, row)) => self.open.chunks[chunk][row].1 = decided,
            None => self.push(id, decided),
        }
    }

    /// Whether any verdict has come since the last checkpoint.
    pub(super) fn has_new(&self) -> bool {
        self.open.len() > 0
    }

    /// Takes the new verdicts, which can be found here for as long as the sheaf is held.
    pub(super) fn close(&mut self) -> Arc<Sheaf> {
        let sheaf = Arc::new(std::mem::take(&mut self.open));
        if let Some((first, last)) = sheaf.times_us {
            self.closed
                .push_front((first..=last, Arc::downgrade(&sheaf)));
        }
        sheaf
    }

    /// Notes that `sheaf` is stored, and so are all before it.
    pub(super) fn flushed(&mut self, sheaf: &Arc<Sheaf>) {
        let is_it = |it: &(_, Weak<Sheaf>)| it.1.as_ptr() == Arc::as_ptr(sheaf);
        if let Some(place) = self.closed.iter().position(is_it) {
            self.closed.truncate(place + SEARCHED);
        }
    }

    #[inline]
    fn hash(&self, id: &EditId) -> u32 {
        let hashed = id.0.last_chunk().expect("16 of 28 bytes");
        self.hasher.hash_one(u128::from_le_bytes(*hashed)) as u32
    }
}

/// A node's stored sheaves, oldest first.
#[derive(Default)]
pub(super) struct Stack {
    sheaves: VecDeque<Arc<Sheaf>>,
    size_bytes: usize,
}

impl Stack {
    pub(super) fn push(&mut self, sheaf: Arc<Sheaf>) {
        self.size_bytes += sheaf.size_bytes();
        self.sheaves.push_back(sheaf);
    }

    pub(super) fn trim(&mut self, budget_bytes: usize) {
        while let Some(old) = self
            .sheaves
            .pop_front_if(|_| self.size_bytes > budget_bytes)
        {
            self.size_bytes -= old.size_bytes();
        }
    }
}
