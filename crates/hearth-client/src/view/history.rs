//! The log's root, as a view computes it.
//!
//! A checkpoint arrives after the frames have moved past its number. So the leaves since the last
//! checkpoint are kept, in stretches that each begin with the tree as it then was.

use std::collections::VecDeque;

use hearth_core::proof::LogTree;
use hearth_core::{Hash, Seq};

/// The leaves in a stretch.
const STRETCH_LEAVES: usize = 256;
/// The most stretches kept. A checkpoint from before them cannot be checked.
const STRETCHES: usize = 256;

#[derive(Clone, Debug, Default)]
pub(crate) struct History {
    tree: LogTree,
    stretches: VecDeque<(LogTree, Vec<Hash>)>,
}

impl History {
    pub(crate) fn new(tree: LogTree) -> Self {
        let stretches = VecDeque::new();
        Self { tree, stretches }
    }

    pub(crate) fn push(&mut self, entry: &[u8]) {
        let leaf = LogTree::leaf(entry);
        match self.stretches.back_mut() {
            Some((_, leaves)) if leaves.len() < STRETCH_LEAVES => leaves.push(leaf),
            _ => {
                if self.stretches.len() == STRETCHES {
                    self.stretches.pop_front();
                }
                // Only a log that has filled a stretch gets all the room at once.
                let room = self.stretches.back().map_or(1, |_| STRETCH_LEAVES);
                let mut leaves = Vec::with_capacity(room);
                leaves.push(leaf);
                self.stretches.push_back((self.tree.clone(), leaves));
            }
        }
        self.tree.push_leaf(leaf);
    }

    /// The root at `seq`, if that is still in reach. Earlier numbers may then no longer be.
    pub(crate) fn root_at(&mut self, seq: Seq) -> Option<Hash> {
        if seq >= self.tree.seq() {
            return (seq == self.tree.seq()).then(|| self.tree.root());
        }
        let begun = self.stretches.partition_point(|(at, _)| at.seq() <= seq);
        self.stretches.drain(..begun.checked_sub(1)?);
        let (mut tree, leaves) = self.stretches.front()?.clone();
        let steps = (seq - tree.seq()) as usize;
        leaves
            .get(..steps)?
            .iter()
            .for_each(|leaf| tree.push_leaf(*leaf));
        Some(tree.root())
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let leaves = self.stretches.iter().map(|(_, leaves)| leaves.capacity());
        leaves.sum::<usize>() * size_of::<Hash>()
    }

    /// The tree of every entry so far.
    pub(crate) fn tree(&self) -> LogTree {
        self.tree.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_root_since_the_start_is_in_reach_until_a_later_one_is_taken() {
        let (mut tree, mut history) = (LogTree::default(), History::default());
        let mut roots = vec![tree.root()];
        for entry in 0..1000_u32 {
            tree.push(&entry.to_be_bytes());
            history.push(&entry.to_be_bytes());
            roots.push(tree.root());
        }
        for (seq, root) in (0..).zip(roots) {
            assert_eq!(history.root_at(seq), Some(root));
        }
        assert_eq!((history.root_at(5), history.root_at(1001)), (None, None));
    }
}
