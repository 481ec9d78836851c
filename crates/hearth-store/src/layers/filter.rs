//! A Bloom filter whose bits for one key share a word, so that asking costs one cache miss.

/// With 12 bits for each key, about one absent key in a hundred gets through.
const KEYS_PER_WORD: u64 = 5;

/// One with no words lets every key through.
#[derive(Default)]
pub(super) struct Filter(pub(super) Vec<u64>);

impl Filter {
    pub(super) fn with_room(keys: u64) -> Self {
        Self(vec![0; (keys / KEYS_PER_WORD + 1) as usize])
    }

    #[inline]
    pub(super) fn hash(key: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64(key)
    }

    #[inline]
    pub(super) fn add(&mut self, hash: u64) {
        let (word, bits) = self.place(hash);
        if let Some(word) = self.0.get_mut(word) {
            *word |= bits;
        }
    }

    #[inline]
    pub(super) fn may_hold(&self, hash: u64) -> bool {
        let (word, bits) = self.place(hash);
        self.0.get(word).is_none_or(|word| word & bits == bits)
    }

    #[inline]
    fn place(&self, hash: u64) -> (usize, u64) {
        let word = (u128::from(hash) * self.0.len() as u128) >> 64;
        let bits = (0..5).fold(0, |bits, turn| bits | 1 << (hash >> (6 * turn) & 63));
        (word as usize, bits)
    }
}
