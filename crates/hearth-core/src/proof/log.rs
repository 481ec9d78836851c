//! The RFC 6962 root of a log, kept as the roots of its full subtrees.

use serde::{Deserialize, Serialize};

use crate::{Hash, Invalid, Seq};

/// Enough of a log's Merkle tree to go on adding entries: one hash for each set bit of its length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTree {
    seq: Seq,
    peaks: Vec<Hash>,
}

impl LogTree {
    /// The tree of `seq` entries whose full subtrees have these roots, largest first.
    pub fn from_peaks(seq: Seq, peaks: Vec<Hash>) -> Result<Self, Invalid> {
        if peaks.len() != seq.count_ones() as usize {
            return Err(Invalid::Shape("a log's peaks do not fit its length"));
        }
        Ok(Self { seq, peaks })
    }

    /// The number of entries.
    pub fn seq(&self) -> Seq {
        self.seq
    }

    /// The roots of the full subtrees, largest first.
    pub fn peaks(&self) -> &[Hash] {
        &self.peaks
    }

    /// The tree of as many of the first `seq` entries as this one's full subtrees give.
    pub fn shared_with(mut self, seq: Seq) -> Self {
        while self.seq > seq {
            self.peaks.pop();
            self.seq &= self.seq - 1;
        }
        self
    }

    /// The hash of an encoded entry, for [`LogTree::push_leaf`].
    pub fn leaf(entry: &[u8]) -> Hash {
        Hash::of(&[&[0], entry])
    }

    /// Adds the next encoded entry.
    pub fn push(&mut self, entry: &[u8]) {
        self.push_leaf(Self::leaf(entry));
    }

    /// Adds the next entry by its [leaf](LogTree::leaf), which another thread may have hashed.
    pub fn push_leaf(&mut self, leaf: Hash) {
        let kept = self.peaks.len() - self.seq.trailing_ones() as usize;
        let peak = self.peaks.drain(kept..).rfold(leaf, join);
        self.peaks.push(peak);
        self.seq += 1;
    }

    /// The root.
    pub fn root(&self) -> Hash {
        let peaks = self.peaks.iter().rev().copied();
        peaks.reduce(join).unwrap_or_else(|| Hash::of(&[]))
    }
}

fn join(right: Hash, left: Hash) -> Hash {
    let mut bytes = [1; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    Hash::of(&[&bytes])
}
