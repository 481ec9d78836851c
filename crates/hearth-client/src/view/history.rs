//! The log's root, as a view computes it.
//!
//! A checkpoint arrives after the frames have moved past its number. So the tree is kept at the last
//! checkpoint, with the leaves since then beside it.

use std::collections::VecDeque;

use hearth_core::proof::LogTree;
use hearth_core::{Hash, Seq};

/// The most leaves kept. A checkpoint from before them cannot be checked.
const LEAVES: usize = 1 << 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct History {
    tree: LogTree,
    leaves: VecDeque<Hash>,
}

impl History {
    pub(crate) fn new(tree: LogTree) -> Self {
        let leaves = VecDeque::new();
        Self { tree, leaves }
    }

    pub(crate) fn push(&mut self, entry: &[u8]) {
        if self.leaves.len() == LEAVES {
            self.tree.push_leaf(self.leaves.pop_front().expect("full"));
        }
        self.leaves.push_back(LogTree::leaf(entry));
    }

    /// The root at `seq`, if that is still in reach. Earlier numbers then no longer are.
    pub(crate) fn root_at(&mut self, seq: Seq) -> Option<Hash> {
        let steps = usize::try_from(seq.checked_sub(self.tree.seq())?).ok()?;
        if steps > self.leaves.len() {
            return None;
        }
        for leaf in self.leaves.drain(..steps) {
            self.tree.push_leaf(leaf);
        }
        Some(self.tree.root())
    }

    /// The tree of every entry so far.
    pub(crate) fn tree(&self) -> LogTree {
        let mut tree = self.tree.clone();
        self.leaves.iter().for_each(|leaf| tree.push_leaf(*leaf));
        tree
    }
}
