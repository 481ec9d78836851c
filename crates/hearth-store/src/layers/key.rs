//! A row's key.

use std::cmp::Ordering;
use std::ops::Deref;

const KEY_BYTES: usize = 48;

/// Up to 48 bytes. Few keys should share their first 16, which are all that an index holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Key {
    /// Padded with zeros, so that keys are compared a word at a time.
    bytes: [u8; KEY_BYTES],
    length: usize,
}

impl Key {
    pub(crate) const EMPTY: Self = Self {
        bytes: [0; KEY_BYTES],
        length: 0,
    };

    /// `parts`, one after another. They must fit.
    #[inline]
    #[expect(clippy::indexing_slicing, reason = "a key fits its array")]
    pub(crate) fn of(parts: &[&[u8]]) -> Self {
        let mut key = Self::EMPTY;
        for part in parts {
            key.bytes[key.length..][..part.len()].copy_from_slice(part);
            key.length += part.len();
        }
        key
    }

    /// Puts `rest` in the place of all but its first `kept` bytes, if that fits.
    #[inline]
    #[expect(clippy::indexing_slicing, reason = "a key fits its array")]
    pub(super) fn replace_end(&mut self, kept: usize, rest: &[u8]) -> Option<()> {
        let length = kept + rest.len();
        self.bytes.get_mut(kept..length)?.copy_from_slice(rest);
        if length < self.length {
            self.bytes[length..].fill(0);
        }
        self.length = length;
        Some(())
    }

    /// Its first 16 bytes, which sort as keys do.
    #[inline]
    pub(super) fn lead(&self) -> u128 {
        self.word(0)
    }

    /// How many bytes it begins with alike to `other`.
    #[inline]
    pub(super) fn shared_bytes(&self, other: &Self) -> usize {
        let differs = |place: usize| {
            let bits = self.word(place) ^ other.word(place);
            (bits != 0).then(|| 16 * place + bits.leading_zeros() as usize / 8)
        };
        let alike = (0..KEY_BYTES / 16).find_map(differs).unwrap_or(KEY_BYTES);
        alike.min(self.length).min(other.length)
    }

    #[inline]
    #[expect(clippy::indexing_slicing, reason = "a key fits its array")]
    fn word(&self, place: usize) -> u128 {
        u128::from_be_bytes(self.bytes.as_chunks().0[place])
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    #[expect(clippy::indexing_slicing, reason = "a key fits its array")]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let rest = |key: &Self| (key.word(1), key.word(2), key.length);
        let lead = self.lead().cmp(&other.lead());
        lead.then_with(|| rest(self).cmp(&rest(other)))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
