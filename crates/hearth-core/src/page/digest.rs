//! Comparing a text with many that a page holds, without folding each of them every time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{Hash, text};

/// A hash of the [key](text::key) of the text beside it, worked out when it is first needed. It is no
/// part of the page's value or encoding. Without it, one edit could make every replica fold the names
/// of 4,000 channels.
#[derive(Debug, Default)]
pub(crate) struct KeyDigest(AtomicU64);

impl KeyDigest {
    /// What texts that read the same share, and others all but never do. It is not 0. Texts
    /// that were the same under an earlier version of the rules share it too.
    pub(crate) fn of(text: &str) -> u64 {
        Self::of_key(&text::key(text))
    }

    #[expect(clippy::expect_used, reason = "8 of 32 bytes")]
    pub(crate) fn of_key(key: &str) -> u64 {
        let Hash(hash) = Hash::of(&[key.as_bytes()]);
        u64::from_le_bytes(*hash.first_chunk().expect("8 of 32 bytes")) | 1
    }

    /// The same for `beside`, which must be the text that this is kept with.
    pub(crate) fn get(&self, beside: &str) -> u64 {
        if self.0.load(Relaxed) == 0 {
            self.0.store(Self::of(beside), Relaxed);
        }
        self.0.load(Relaxed)
    }
}

impl Clone for KeyDigest {
    fn clone(&self) -> Self {
        Self(self.0.load(Relaxed).into())
    }
}

impl PartialEq for KeyDigest {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for KeyDigest {}
