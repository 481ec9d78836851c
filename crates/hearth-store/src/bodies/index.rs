//! Where each cached body lies.

use foldhash::HashMap;

use super::segment::Place;

/// A map moves all its rows when it grows, and applying waits for that. So there are many.
const PARTS: usize = 64;

/// Places by key.
pub(super) struct Index([HashMap<u64, Place>; PARTS]);

impl Default for Index {
    fn default() -> Self {
        Self(std::array::from_fn(|_| HashMap::default()))
    }
}

impl Index {
    /// The map that holds `key`.
    pub(super) fn part(&mut self, key: u64) -> &mut HashMap<u64, Place> {
        &mut self.0[key as usize % PARTS]
    }

    pub(super) fn len(&self) -> usize {
        self.0.iter().map(HashMap::len).sum()
    }

    pub(super) fn remove_segment(&mut self, number: u32) {
        for part in &mut self.0 {
            part.retain(|_, place| place.segment() != number);
        }
    }
}
