//! Finding how two sets of edits differ, at a cost that follows the difference.
//!
//! The sets are compared by negentropy, which splits ranges of time until their
//! fingerprints agree. An element is an edit's id with what is known of it, so an edit that has a
//! verdict on one side only is a difference too.

use std::collections::BTreeSet;

use hearth_core::{EditId, Invalid};
use negentropy::{Bound, Id, Item, Negentropy, NegentropyStorageBase};

/// The most bytes in one message of ranges.
const MESSAGE_BYTES: u64 = 256 << 10;
const MALFORMED: Invalid = Invalid::Shape("its ranges are malformed");

/// An edit, and what its holder has of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// The edit.
    pub id: EditId,
    /// A sum of the constants below.
    pub marks: u8,
}

impl Stamp {
    /// It is a retraction, an abandonment or a revocation.
    pub const WITHDRAWS: u8 = 1;
    /// Its body can be had.
    pub const BODY: u8 = 2;
    /// Between one member's servers instead: it is saved, in an epoch after the first. One of them may
    /// hold a rejection which that overruled.
    pub const SAVED_LATE: u8 = 2;
    /// It has a verdict.
    pub const DECIDED: u8 = 4;
    /// It made or revised a post that is retracted.
    pub const ERASED: u8 = 8;
    /// Its record was erased for a revoked device. The peer cannot read this mark, which only makes
    /// the edit differ from one whose record is there.
    pub const LACKING: u8 = 16;

    /// Whether it has any of `marks`.
    pub fn has(self, marks: u8) -> bool {
        self.marks & marks != 0
    }

    /// Sorts what takes something back first, and the rest by time.
    pub(super) fn urgency(&self) -> (bool, EditId) {
        (!self.has(Self::WITHDRAWS | Self::ERASED), self.id)
    }

    /// Fingerprints are sums. So the marks are mixed with the id's hash, or one edit's gaining a
    /// mark would hide another's lacking it.
    #[expect(clippy::expect_used, reason = "4 of 28 bytes")]
    fn element(self) -> Item {
        let hash = u32::from_be_bytes(*self.id.0.last_chunk().expect("4 of 28 bytes"));
        let marks = u32::from(self.marks);
        let tag = hash.wrapping_mul(2 * marks + 1) << 4 | marks & 0xf;
        let mut bytes = [0; 32];
        bytes[..28].copy_from_slice(&self.id.0);
        bytes[28..].copy_from_slice(&tag.to_be_bytes());
        Item::with_timestamp_and_id(self.id.created_us(), Id::from_byte_array(bytes))
    }

    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        reason = "an element has 32 bytes; 28 of 32 bytes"
    )]
    fn of(element: Id) -> Self {
        Self {
            id: EditId(*element.first_chunk().expect("28 of 32 bytes")),
            marks: element[31] & 0xf,
        }
    }
}

/// A set of edits, in order of id, with one stamp each.
#[derive(Clone, Debug, Default)]
pub struct Index(Vec<Stamp>);

/// How a peer's set differs from this one, as far as is known.
#[derive(Default)]
pub(super) struct Difference {
    /// Stamps that only the peer has.
    pub(super) theirs: Vec<Stamp>,
    /// Stamps that only this side has.
    pub(super) ours: Vec<Stamp>,
}

impl Index {
    /// Adds edits, and replaces the marks of those that are here.
    #[expect(clippy::indexing_slicing, reason = "the places come from searching it")]
    pub fn update(&mut self, stamps: impl IntoIterator<Item = Stamp>) {
        let mut new = Vec::new();
        for stamp in stamps {
            match self.place(stamp.id) {
                Ok(place) => self.0[place] = stamp,
                Err(_) => new.push(stamp),
            }
        }
        new.sort_unstable();
        new.dedup_by_key(|stamp| stamp.id);
        if let Some(oldest) = new.first() {
            let from = self.0.partition_point(|stamp| stamp < oldest);
            self.0.append(&mut new);
            self.0[from..].sort();
        }
    }

    /// The edits that have no verdict on the side whose stamps differ from these by `theirs`.
    pub(super) fn undecided_with(&self, theirs: &[Stamp]) -> BTreeSet<EditId> {
        let open = self
            .0
            .iter()
            .chain(theirs)
            .filter(|it| !it.has(Stamp::DECIDED));
        let mut open = BTreeSet::from_iter(open.map(|it| it.id));
        for stamp in theirs.iter().filter(|it| it.has(Stamp::DECIDED)) {
            open.remove(&stamp.id);
        }
        open
    }

    pub(super) fn get(&self, id: EditId) -> Option<Stamp> {
        self.0.get(self.place(id).ok()?).copied()
    }

    fn place(&self, id: EditId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&id, |stamp| stamp.id)
    }

    /// The first ranges that the taker sends.
    #[expect(clippy::expect_used, reason = "a new comparison")]
    pub fn open(&self) -> Vec<u8> {
        self.negentropy().initiate().expect("a new comparison")
    }

    /// The giver's answer to some ranges.
    pub fn answer(&self, ranges: &[u8]) -> Result<Vec<u8>, Invalid> {
        self.negentropy().reconcile(ranges).map_err(|_| MALFORMED)
    }

    /// Takes in the giver's answer. Returns the next ranges to send, unless all is known.
    pub(super) fn narrow(
        &self,
        answer: &[u8],
        found: &mut Difference,
    ) -> Result<Option<Vec<u8>>, Invalid> {
        let (mut negentropy, mut ours, mut theirs) = (self.negentropy(), Vec::new(), Vec::new());
        negentropy.set_initiator();
        let next = negentropy.reconcile_with_ids(answer, &mut ours, &mut theirs);
        found.ours.extend(ours.into_iter().map(Stamp::of));
        found.theirs.extend(theirs.into_iter().map(Stamp::of));
        next.map_err(|_| MALFORMED)
    }

    #[expect(clippy::expect_used, reason = "a large enough limit")]
    fn negentropy(&self) -> Negentropy<'_, Self> {
        Negentropy::borrowed(self, MESSAGE_BYTES).expect("a large enough limit")
    }
}

impl FromIterator<Stamp> for Index {
    fn from_iter<T: IntoIterator<Item = Stamp>>(stamps: T) -> Self {
        let mut index = Self::default();
        index.update(stamps);
        index
    }
}

impl NegentropyStorageBase for Index {
    fn size(&self) -> Result<usize, negentropy::Error> {
        Ok(self.0.len())
    }

    fn get_item(&self, place: usize) -> Result<Option<Item>, negentropy::Error> {
        Ok(self.0.get(place).map(|stamp| stamp.element()))
    }

    fn iterate(
        &self,
        begin: usize,
        end: usize,
        visit: &mut dyn FnMut(Item, usize) -> Result<bool, negentropy::Error>,
    ) -> Result<(), negentropy::Error> {
        let stamps = self.0.get(begin..end).ok_or(negentropy::Error::BadRange)?;
        for (stamp, place) in stamps.iter().zip(begin..) {
            if !visit(stamp.element(), place)? {
                break;
            }
        }
        Ok(())
    }

    fn find_lower_bound(&self, first: usize, last: usize, bound: &Bound) -> usize {
        first
            + self
                .0
                .get(first..last)
                .unwrap_or_default()
                .partition_point(|stamp| stamp.element() < bound.item)
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::Hash;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    fn stamp(number: u64, marks: u8) -> Stamp {
        let mut id = *Hash::of(&[&number.to_be_bytes()])
            .0
            .first_chunk::<28>()
            .unwrap();
        id[..8].copy_from_slice(&(number / 3).to_be_bytes());
        Stamp {
            id: EditId(id),
            marks,
        }
    }

    /// The difference, and the bytes that it took to find.
    fn compare(taker: &Index, giver: &Index) -> (Difference, usize) {
        let (mut found, mut bytes, mut next) = (Difference::default(), 0, Some(taker.open()));
        while let Some(ranges) = next {
            let answer = giver.answer(&ranges).unwrap();
            bytes += ranges.len() + answer.len();
            next = taker.narrow(&answer, &mut found).unwrap();
        }
        (found, bytes)
    }

    #[test]
    fn exactly_the_difference_is_found() {
        for seed in 0..40 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let (size, odds) = (rng.random_range(0..20_000), rng.random_range(1..2_000));
            let mut side = || -> BTreeSet<_> {
                let draw = |number| match rng.random_range(0..2 * odds) {
                    0 => None,
                    1 => Some(stamp(number, Stamp::DECIDED)),
                    _ => Some(stamp(number, 0)),
                };
                (0..size).filter_map(draw).collect()
            };
            let (ours, theirs) = (side(), side());
            let index = |set: &BTreeSet<_>| set.iter().copied().collect();
            let (found, _) = compare(&index(&ours), &index(&theirs));
            assert_eq!(
                BTreeSet::from_iter(found.ours),
                &ours - &theirs,
                "seed {seed}"
            );
            assert_eq!(
                BTreeSet::from_iter(found.theirs),
                &theirs - &ours,
                "seed {seed}"
            );
        }
    }

    #[test]
    fn one_edits_mark_does_not_hide_anothers() {
        let mut ours: Index = (0..1000).map(|number| stamp(number, 0)).collect();
        let mut theirs = ours.clone();
        ours.update([stamp(500, Stamp::DECIDED)]);
        theirs.update([stamp(501, Stamp::DECIDED)]);
        assert_eq!(compare(&ours, &theirs).0.theirs.len(), 2);
    }

    #[test]
    fn the_bytes_follow_the_difference_and_not_the_history() {
        for size in [1_000, 100_000] {
            let all = || (0..size).map(|number| stamp(number, 0));
            let most = all()
                .enumerate()
                .filter(|(place, _)| *place as u64 % (size / 10) != 7);
            let (found, bytes) = compare(&most.map(|(_, it)| it).collect(), &all().collect());
            assert_eq!(found.theirs.len(), 10);
            assert!(bytes < 20_000, "{bytes} bytes for {size} edits");
        }
    }

    #[test]
    fn damaged_ranges_never_panic() {
        let index: Index = (0..500).map(|number| stamp(number, 0)).collect();
        let other: Index = (0..400).map(|number| stamp(2 * number, 0)).collect();
        let samples = [other.open(), index.answer(&other.open()).unwrap()];
        let (mut rng, mut refused) = (SmallRng::seed_from_u64(1), 0);
        for round in 0..4000 {
            let mut ranges = samples[round % 2].clone();
            ranges.truncate(rng.random_range(1..2 * ranges.len()));
            for _ in 0..rng.random_range(1..8) {
                let place = rng.random_range(0..ranges.len());
                ranges[place] = [0, 0xff, rng.random()][round % 3];
            }
            refused += usize::from(index.answer(&ranges).is_err());
            refused += usize::from(index.narrow(&ranges, &mut Difference::default()).is_err());
        }
        assert!(refused > 0);
    }
}
