//! The bodies that a view holds: one version of each post, the oldest arrivals leaving first.
//!
//! A busy group's view takes thousands a second, and its memory is cold each time. So they lie end to
//! end in order of arrival, and only a small index is written out of order. See
//! `journal/reader-cost.md`.
//!
//! They are [stored](super::parts) in chunks of neighbours. The disk must never keep a body that is not
//! here, since nothing could find it when its post is retracted. So what is stored is noted here too.

#![expect(
    clippy::indexing_slicing,
    reason = "the rows come from its own index, and their spans lie in its own buffer"
)]

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hearth_core::{Blob, EditId, Record};

/// What a body costs beyond its bytes.
const OVERHEAD_BYTES: usize = 160;
/// How many bodies enter the index together, so that their cache misses overlap.
const INDEXED_TOGETHER: usize = 32;
/// A chunk ends with the body that takes it past this size.
const CHUNK_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug)]
struct Held {
    post: EditId,
    /// Where it begins, counting all the bytes that have left too.
    start: u64,
    size: u32,
    chunk: u32,
    uncached: bool,
    is_removed: bool,
}

/// The chunks that the caller has stored.
#[derive(Clone, Debug, Default)]
struct Stored {
    chunks: Range<u32>,
    /// Those that have lost a body since.
    holed: BTreeSet<u32>,
    /// The oldest chunk that has gained a body since.
    grown: Option<u32>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Bodies {
    /// Oldest first. One that was removed or replaced keeps its place for a while.
    held: VecDeque<Held>,
    /// The bytes of those, in the same order. A removed body's are zeros.
    contents: VecDeque<u8>,
    /// The arrival number of the first of them.
    first: usize,
    /// Arrival numbers, by post. One that has left stays until the index is full.
    index: HashTable<usize>,
    /// How many of the newest are yet to enter it.
    unindexed: usize,
    hasher: RandomState,
    /// What the bodies count for in the budget, without those that were removed.
    bytes: usize,
    /// The chunk that takes the next body, and its size so far.
    open: (u32, usize),
    /// The oldest chunk that has lost no body for want of room. Older ones are not stored, so that a
    /// full view does not write its oldest chunk again for each new body.
    intact: u32,
    stored: Option<Stored>,
}

impl Bodies {
    /// What a body of this size counts for in the budget.
    pub(crate) fn cost(size: usize) -> usize {
        size + OVERHEAD_BYTES
    }

    pub(crate) fn get(&self, post: &EditId) -> Option<Blob> {
        Some(self.copy(&self.held[self.find(post)?]))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub(crate) fn has(&self, post: &EditId) -> bool {
        self.find(post).is_some()
    }

    /// Whether a post's body is held, and its owner allows others to keep it.
    pub(crate) fn is_cacheable(&self, post: &EditId) -> bool {
        self.find(post).is_some_and(|row| !self.held[row].uncached)
    }

    /// Those that may be written to disk, oldest first.
    pub(crate) fn cacheable(&self) -> impl Iterator<Item = (EditId, Blob)> {
        let kept = self.held.iter().filter(|it| !it.is_removed && !it.uncached);
        kept.map(|held| (held.post, self.copy(held)))
    }

    pub(crate) fn insert(&mut self, post: EditId, bytes: &[u8], uncached: bool) {
        self.remove(&post);
        self.add(post, bytes, uncached);
    }

    /// The same for a post that is new, and so has no version to replace.
    pub(crate) fn add(&mut self, post: EditId, bytes: &[u8], uncached: bool) {
        if self.open.1 >= CHUNK_BYTES || self.open.0 < self.intact {
            self.open = (self.open.0 + 1, 0);
        }
        self.open.1 += size_of::<EditId>() + bytes.len();
        if let Some(stored) = &mut self.stored {
            stored.grown.get_or_insert(self.open.0);
        }
        self.push(post, bytes, uncached, self.open.0);
    }

    fn push(&mut self, post: EditId, bytes: &[u8], uncached: bool, chunk: u32) {
        // Doubling could leave half of a full view's memory unused.
        if self.contents.capacity() - self.contents.len() < bytes.len() {
            (self.contents).reserve_exact(bytes.len() + self.contents.len() / 4);
        }
        self.held.push_back(Held {
            post,
            start: (self.held.back()).map_or(0, |last| last.start + u64::from(last.size)),
            size: bytes.len() as u32,
            chunk,
            uncached: uncached || Record::forbids_caching(bytes),
            is_removed: false,
        });
        self.contents.extend(bytes);
        self.bytes += Self::cost(bytes.len());
        self.unindexed += 1;
        if self.unindexed == INDEXED_TOGETHER {
            self.index_newest();
        }
    }

    pub(crate) fn remove(&mut self, post: &EditId) {
        while let Some(row) = self.find(post) {
            // Otherwise a post's many versions would lengthen each search for it.
            let (hash, arrival) = (self.hasher.hash_one(post), self.first + row);
            if let Ok(entry) = self.index.find_entry(hash, |it| *it == arrival) {
                entry.remove();
            }
            self.blank(row);
            self.close_gaps();
        }
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&EditId) -> bool) {
        for row in 0..self.held.len() {
            if !self.held[row].is_removed && !keep(&self.held[row].post) {
                self.blank(row);
            }
        }
        self.close_gaps();
    }

    pub(crate) fn trim(&mut self, max_bytes: usize) {
        let mut gone_bytes = 0;
        while self.bytes > max_bytes
            && let Some(oldest) = self.held.pop_front()
        {
            (self.first, self.intact) = (self.first + 1, oldest.chunk + 1);
            gone_bytes += oldest.size as usize;
            if !oldest.is_removed {
                self.bytes -= Self::cost(oldest.size as usize);
            }
        }
        self.contents.drain(..gone_bytes);
        self.unindexed = self.unindexed.min(self.held.len());
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.bytes
    }

    /// [Trims](Self::trim), and gives the memory back.
    pub(crate) fn shrink(&mut self, max_bytes: usize) {
        if self.bytes > max_bytes {
            self.trim(max_bytes);
            self.rebuild();
        }
    }

    pub(super) fn knows_stored(&self) -> bool {
        self.stored.is_some()
    }

    /// Takes it that nothing is stored.
    pub(super) fn store_anew(&mut self) {
        let (chunks, holed, grown) = (self.intact..self.intact, BTreeSet::new(), Some(self.intact));
        self.stored = Some(Stored {
            chunks,
            holed,
            grown,
        });
    }

    /// Whether what is stored may have a body that is not here.
    pub(super) fn has_lost_stored(&self) -> bool {
        (self.stored.as_ref()).is_none_or(|it| {
            !it.holed.is_empty() || it.chunks.start < self.intact.min(it.chunks.end)
        })
    }

    /// What is now in each stored chunk that has lost a body, and `with_new` in each that has gained one.
    /// They count as stored from now on.
    #[expect(clippy::expect_used, reason = "the caller has checked")]
    pub(super) fn take_chunks(&mut self, with_new: bool) -> Vec<(u32, Vec<(EditId, Blob)>)> {
        let stored = self.stored.as_mut().expect("the caller has checked");
        let mut numbers = std::mem::take(&mut stored.holed);
        numbers.extend(stored.chunks.start..self.intact.min(stored.chunks.end));
        if let Some(grown) = stored.grown.take_if(|_| with_new) {
            numbers.extend(grown.max(self.intact)..=self.open.0);
            stored.chunks.end = self.open.0 + 1;
        }
        stored.chunks.start = self.intact;
        let content = |number: u32| {
            let first = self.held.partition_point(|it| it.chunk < number);
            let rows = (self.held.range(first..)).take_while(|it| it.chunk == number);
            let kept = rows.filter(|it| number >= self.intact && !it.is_removed && !it.uncached);
            (number, kept.map(|it| (it.post, self.copy(it))).collect())
        };
        numbers.into_iter().map(content).collect()
    }

    /// The bodies of chunks that are stored.
    pub(super) fn from_chunks(chunks: BTreeMap<u32, Vec<(EditId, Blob)>>) -> Self {
        let mut all = Self {
            intact: chunks.keys().next().copied().unwrap_or(0),
            ..Self::default()
        };
        for (number, bodies) in chunks {
            all.open = (number, 0);
            for (post, bytes) in bodies {
                all.open.1 += size_of::<EditId>() + bytes.len();
                all.push(post, &bytes, false, number);
            }
        }
        all.stored = Some(Stored {
            chunks: all.intact..all.open.0 + 1,
            ..Stored::default()
        });
        all
    }

    /// The row of a post's body.
    fn find(&self, post: &EditId) -> Option<usize> {
        let is_it = |row: &usize| {
            (self.held.get(*row)).is_some_and(|held| held.post == *post && !held.is_removed)
        };
        let row_of = |arrival: &usize| arrival.wrapping_sub(self.first);
        let mut newest = self.held.len() - self.unindexed..self.held.len();
        newest.find(is_it).or_else(|| {
            let hash = self.hasher.hash_one(post);
            self.index.find(hash, |it| is_it(&row_of(it))).map(row_of)
        })
    }

    /// An index that is full is made anew, with room for at least half as many again.
    #[expect(clippy::unreachable, reason = "it has room")]
    fn index_newest(&mut self) {
        if self.index.capacity() - self.index.len() < self.unindexed {
            self.index = HashTable::with_capacity(self.held.len() * 3 / 2);
            self.unindexed = self.held.len();
        }
        for row in self.held.len() - std::mem::take(&mut self.unindexed)..self.held.len() {
            if !self.held[row].is_removed {
                let hash = self.hasher.hash_one(self.held[row].post);
                (self.index).insert_unique(hash, self.first + row, |_| unreachable!("it has room"));
            }
        }
    }

    /// Where a body lies in each of the two slices of `contents`.
    fn spans(&self, held: &Held) -> [Range<usize>; 2] {
        let start = (held.start - self.held[0].start) as usize;
        let (end, seam) = (
            start + held.size as usize,
            self.contents.as_slices().0.len(),
        );
        [
            start.min(seam)..end.min(seam),
            start.saturating_sub(seam)..end.saturating_sub(seam),
        ]
    }

    fn copy(&self, held: &Held) -> Blob {
        let ([early, late], (front, back)) = (self.spans(held), self.contents.as_slices());
        [&front[early], &back[late]].concat().into()
    }

    fn blank(&mut self, row: usize) {
        let [early, late] = self.spans(&self.held[row]);
        let (front, back) = self.contents.as_mut_slices();
        front[early].fill(0);
        back[late].fill(0);
        self.held[row].is_removed = true;
        let chunk = self.held[row].chunk;
        if let Some(stored) = self.stored.as_mut().filter(|it| it.chunks.contains(&chunk)) {
            stored.holed.insert(chunk);
        }
        self.bytes -= Self::cost(self.held[row].size as usize);
    }

    /// Begins anew once removed bodies take half as much as the others.
    fn close_gaps(&mut self) {
        if self.contents.len() + self.held.len() * OVERHEAD_BYTES > self.bytes + self.bytes / 2 {
            self.rebuild();
        }
    }

    /// Moves the bodies to new memory. Each stays in its chunk.
    fn rebuild(&mut self) {
        let new = Self {
            open: self.open,
            intact: self.intact,
            stored: self.stored.take(),
            ..Self::default()
        };
        let old = std::mem::replace(self, new);
        for held in old.held.iter().filter(|held| !held.is_removed) {
            self.push(held.post, &old.copy(held), held.uncached, held.chunk);
        }
    }

    /// Takes in `older` bodies, of other posts, as if they had come first.
    pub(crate) fn put_behind(&mut self, older: Self) {
        let old = std::mem::replace(self, older);
        for held in old.held.iter().filter(|held| !held.is_removed) {
            self.add(held.post, &old.copy(held), held.uncached);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_holds_what_a_plain_list_would_in_bounded_memory_and_stores_nothing_else() {
        const MAX_BYTES: usize = 20_000;
        let (mut rng, mut bodies) = (SmallRng::seed_from_u64(1), Bodies::default());
        let mut list = Vec::<(EditId, Blob, bool)>::new();
        let mut disk = BTreeMap::new();
        bodies.store_anew();
        for step in 0..20_000 {
            let post = EditId([rng.random_range(0..200); 28]);
            match rng.random_range(0..100) {
                // Every other thousand steps remove far more than they add.
                draw if draw < [10, 80][step / 1000 % 2] => {
                    bodies.remove(&post);
                    list.retain(|it| it.0 != post);
                }
                99 => {
                    bodies.retain(|it| it.0[0] % 5 != post.0[0] % 5);
                    list.retain(|it| it.0.0[0] % 5 != post.0[0] % 5);
                }
                draw => {
                    let body = Vec::from_iter((0..rng.random_range(0..300)).map(|_| rng.random()));
                    bodies.insert(post, &body, draw % 7 == 0);
                    list.retain(|it| it.0 != post);
                    list.push((post, body.into(), draw % 7 == 0));
                }
            }
            bodies.trim(MAX_BYTES);
            while list
                .iter()
                .map(|it| Bodies::cost(it.1.len()))
                .sum::<usize>()
                > MAX_BYTES
            {
                list.remove(0);
            }
            let asked = EditId([rng.random_range(0..200); 28]);
            let listed = list.iter().find(|it| it.0 == asked);
            assert_eq!(bodies.get(&asked), listed.map(|it| it.1.clone()));
            assert_eq!(bodies.is_cacheable(&asked), listed.is_some_and(|it| !it.2));
            let cacheable = list.iter().filter(|it| !it.2);
            assert!((bodies.cacheable()).eq(cacheable.map(|it| (it.0, it.1.clone()))));
            assert!(bodies.contents.capacity() < 2 * MAX_BYTES);

            // The disk is brought up to date now and then, and loses what is dropped at other times.
            let with_new = rng.random_ratio(1, 20);
            if with_new || rng.random_ratio(1, 3) {
                if with_new || bodies.has_lost_stored() {
                    disk.extend(bodies.take_chunks(with_new));
                }
                disk.retain(|_, chunk| !chunk.is_empty());
                let held = Vec::from_iter(bodies.cacheable());
                let stored = Vec::from_iter(disk.values().flatten().cloned());
                assert!(stored.iter().all(|it| held.contains(it)), "{step}");
                if with_new {
                    let left_out = held.strip_suffix(&stored[..]).expect("only the oldest");
                    assert!(left_out.iter().map(|it| it.1.len()).sum::<usize>() < CHUNK_BYTES);
                }
                if rng.random_ratio(1, 500) {
                    bodies = Bodies::from_chunks(disk.clone());
                    list = stored.into_iter().map(|it| (it.0, it.1, false)).collect();
                }
            }
        }
    }
}
