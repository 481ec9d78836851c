//! One hash that stands for the nonces of many readers.
//!
//! Whoever knows the root must have come by it after each of those nonces was drawn. So a signature over the root is
//! newer than every reader's question. The tree proves nothing else, so its pairs are sorted and a path needs no
//! directions. A root is itself a nonce, which lets relays stand behind relays.

use crate::Hash;

/// A Merkle tree of at least one nonce.
#[derive(Clone, Debug)]
pub struct NonceTree {
    /// The sorted nonces come first, and the last level holds only the root.
    levels: Vec<Vec<Hash>>,
    root: Hash,
}

impl NonceTree {
    /// The tree of these nonces, if there are any.
    pub fn of(mut nonces: Vec<Hash>) -> Option<Self> {
        nonces.sort_unstable();
        nonces.dedup();
        let mut levels = Vec::new();
        while nonces.len() > 1 {
            let pairs = nonces.chunks(2);
            let parents = pairs.filter_map(|pair| pair.iter().copied().reduce(parent));
            let parents = parents.collect();
            levels.push(std::mem::replace(&mut nonces, parents));
        }
        let root = *nonces.first()?;
        levels.push(nonces);
        Some(Self { levels, root })
    }

    /// The hash that stands for them all.
    pub fn root(&self) -> Hash {
        self.root
    }

    /// The hashes that [lead](climb) from `nonce` to the root, if it is in the tree.
    pub fn path(&self, nonce: Hash) -> Option<Vec<Hash>> {
        let place = self.levels.first()?.binary_search(&nonce).ok()?;
        let levels = self.levels.iter().enumerate();
        let siblings = levels.filter_map(|(height, level)| level.get((place >> height) ^ 1));
        Some(siblings.copied().collect())
    }
}

/// The root that `path` leads to from `nonce`.
pub(super) fn climb(nonce: Hash, path: &[Hash]) -> Hash {
    path.iter().copied().fold(nonce, parent)
}

fn parent(one: Hash, other: Hash) -> Hash {
    Hash::of(&[&one.min(other).0, &one.max(other).0])
}
