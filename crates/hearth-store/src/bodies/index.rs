//! Where each cached body lies, in about 27 bytes of memory for each.
//!
//! A hash map takes up to 57, and moves all its rows when it grows, while applying waits. So the
//! index has many parts, and most of a large part's rows are in a sorted list with no spare room.

use foldhash::HashMap;

use super::label::Stamp;
use super::segment::Place;

pub(super) const PARTS: usize = 256;
/// A part's new rows are sorted in once there are this many, and a sixteenth as many as are sorted.
const NEW_ROWS: usize = 3500;
/// How far from its last guess a search expects its key.
const NEAR_ROWS: usize = 8;

/// What is known of a body without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    pub(super) place: Place,
    pub(super) stamp: Stamp,
}

/// Rows by key. Keys are spread evenly, or else finding one is slower.
pub(super) struct Index {
    parts: Vec<Part>,
    len: usize,
    /// Places that [`Index::add`] replaced, and that have come to light since.
    replaced: Vec<Place>,
}

/// A new row hides a sorted one of the same key.
#[derive(Default)]
struct Part {
    new: HashMap<u64, Row>,
    sorted: Vec<(u64, Option<Row>)>,
}

impl Default for Index {
    fn default() -> Self {
        let parts = (0..PARTS).map(|_| Part::default()).collect();
        Self {
            parts,
            len: 0,
            replaced: Vec::new(),
        }
    }
}

impl Index {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn place(&self, key: u64) -> Option<Place> {
        self.get(key).map(|row| row.place)
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(super) fn get(&self, key: u64) -> Option<Row> {
        let part = &self.parts[key as usize % PARTS];
        let sorted = || part.sorted[part.find(key)?].1;
        part.new.get(&key).copied().or_else(sorted)
    }

    /// The rows of one part. Of two with one key, the later counts.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(super) fn rows(&self, part: usize) -> impl Iterator<Item = (u64, Row)> {
        let Part { new, sorted } = &self.parts[part];
        let sorted = sorted.iter().filter_map(|(key, it)| Some((*key, (*it)?)));
        sorted.chain(new.iter().map(|(key, row)| (*key, *row)))
    }

    /// Sets or removes a key's row, and returns the place that it had.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(super) fn set(&mut self, key: u64, row: Option<Row>) -> Option<Place> {
        let part = &mut self.parts[key as usize % PARTS];
        let sorted = part.find(key).and_then(|row| part.sorted[row].1.take());
        let new = part.new.remove(&key);
        self.replaced.extend(new.and(sorted).map(|it| it.place));
        self.len -= usize::from(new.is_some()) + usize::from(sorted.is_some());
        if let Some(row) = row {
            self.add(key, row);
        }
        new.or(sorted).map(|it| it.place)
    }

    /// Sets the place of a key that is unlikely to have one, without searching the sorted rows. Any
    /// that it had is among the [replaced](Index::take_replaced) by the time the key is next set.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(super) fn add(&mut self, key: u64, row: Row) {
        let part = &mut self.parts[key as usize % PARTS];
        let known = self.replaced.len();
        self.replaced
            .extend(part.new.insert(key, row).map(|it| it.place));
        if part.new.len() >= NEW_ROWS.max(part.sorted.len() / 16) {
            part.sort_in(&mut self.replaced);
        }
        self.len = self.len + 1 - (self.replaced.len() - known);
    }

    pub(super) fn take_replaced(&mut self) -> Vec<Place> {
        std::mem::take(&mut self.replaced)
    }

    /// Forgets the places in file `number` from `offset` on.
    pub(super) fn cut(&mut self, number: u32, offset: usize) {
        let stays = |place: &Place| !place.is_cut_off(number, offset);
        self.replaced.retain(stays);
        for part in &mut self.parts {
            part.new.retain(|_, row| stays(&row.place));
            part.sorted
                .retain(|row| row.1.is_some_and(|it| stays(&it.place)));
        }
        let len = |part: &Part| part.new.len() + part.sorted.len();
        self.len = self.parts.iter().map(len).sum();
    }
}

impl Part {
    /// A key's row in the sorted list. Each guess is better than the last, and costs a cache miss.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    fn find(&self, key: u64) -> Option<usize> {
        let (rows, last) = (&self.sorted, self.sorted.len().checked_sub(1)?);
        let (mut guess, mut seen) = (0_usize, 0);
        for _ in 0..3 {
            let distance = ((i128::from(key) - i128::from(seen)) * rows.len() as i128) >> 64;
            guess = guess.saturating_add_signed(distance as isize).min(last);
            seen = rows[guess].0;
        }
        let (mut low, mut high) = (guess.saturating_sub(NEAR_ROWS), last.min(guess + NEAR_ROWS));
        if !(rows[low].0..=rows[high].0).contains(&key) {
            (low, high) = (0, last);
        }
        let found = rows[low..=high].binary_search_by_key(&key, |row| row.0);
        found.ok().map(|row| low + row)
    }

    fn sort_in(&mut self, replaced: &mut Vec<Place>) {
        let mut new: Vec<_> = self.new.drain().map(|(key, it)| (key, Some(it))).collect();
        new.sort_unstable_by_key(|row| row.0);
        let mut all = Vec::with_capacity(self.sorted.len() + new.len());
        let mut new = new.into_iter().peekable();
        for &row in self.sorted.iter().filter(|row| row.1.is_some()) {
            all.extend(std::iter::from_fn(|| new.next_if(|new| new.0 < row.0)));
            match new.peek() {
                Some(new) if new.0 == row.0 => replaced.extend(row.1.map(|it| it.place)),
                _ => all.push(row),
            }
        }
        all.extend(new);
        self.sorted = all;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn row(place: Place) -> Row {
        let stamp = Stamp::default();
        Row { place, stamp }
    }

    #[test]
    fn it_holds_what_a_map_does_whether_keys_are_spread_or_not() {
        for factor in [0x9e37_79b9_7f4a_7c15, 1] {
            let (mut index, mut model) = (Index::default(), HashMap::default());
            let mut rng = SmallRng::seed_from_u64(1);
            for step in 0..60_000 {
                let key = rng.random_range(0..30_000_u64).wrapping_mul(factor) << 8;
                let place = rng.random_bool(0.8).then(|| Place::new(step % 4, 0, 40));
                assert_eq!(index.place(key), model.get(&key).copied());
                let old = match place {
                    Some(place) => model.insert(key, place),
                    None => model.remove(&key),
                };
                assert_eq!(index.set(key, place.map(row)), old);
                if step == 40_000 {
                    index.cut(1, 0);
                    model.retain(|_, place| place.segment() != 1);
                }
                assert_eq!(index.len(), model.len());
            }
            assert!(index.parts[0].sorted.len() > 2 * NEW_ROWS);
        }
    }

    #[test]
    fn every_place_that_was_added_comes_back_once_by_the_time_its_key_is_removed() {
        let (mut index, mut back) = (Index::default(), Vec::new());
        let mut rng = SmallRng::seed_from_u64(1);
        let key = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15) << 8;
        for offset in 0..30_000 {
            let (key, place) = (key(rng.random_range(0..10_000)), Place::new(0, offset, 40));
            index.add(key, row(place));
            assert_eq!(index.place(key), Some(place));
        }
        back.extend((0..10_000).filter_map(|number| index.set(key(number), None)));
        back.extend(index.take_replaced());
        back.sort_by_key(|place| place.offset());
        assert!(back.iter().map(|place| place.offset()).eq(0..30_000));
        assert_eq!(index.len(), 0);
    }
}
