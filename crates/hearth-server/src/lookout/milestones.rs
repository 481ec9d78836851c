//! A log's root at an earlier number, without reading the same entries for every client that shows one.
//!
//! The head's tree has only a few large subtrees, so that root may need most of the log. The trees
//! on the way are kept, and so is the last. Each is filed under the root of the head's subtrees that cover it, which names its entries
//! whatever the group or epoch. So a log that has been replaced finds none of the old one's.

use hearth_core::proof::LogTree;
use hearth_core::{Hash, Seq};
use quick_cache::sync::Cache;

/// Entries between two trees that are kept, near the number that was asked about.
const STEP: Seq = 128;
/// And further from it than this, so that a long log does not push out the trees of all others.
const STRIDE: Seq = 1 << 16;
/// How many are kept, of about 400 bytes each.
const KEPT: usize = 16 << 10;

pub(super) struct Milestones(Cache<(Hash, Seq), LogTree>);

impl Milestones {
    pub(super) fn new() -> Self {
        Self(Cache::new(KEPT))
    }

    /// Whether the log whose tree is `head` had this root at `seq`. `leaves` reads the next after a number, up to `seq`.
    pub(super) fn has_root<E>(
        &self,
        head: &LogTree,
        seq: Seq,
        root: Hash,
        mut leaves: impl FnMut(Seq) -> Result<Vec<Hash>, E>,
    ) -> Result<bool, E> {
        let shared = head.clone().shared_with(seq);
        let next_size = (head.seq() - shared.seq())
            .checked_ilog2()
            .map_or(0, |it| 1 << it);
        let cover = head.clone().shared_with(shared.seq() + next_size);
        let (name, covered) = (cover.root(), cover.seq());
        let steps = (shared.seq() / STEP + 1..=seq.min(covered) / STEP).rev();
        let mut places = [seq].into_iter().chain(steps.map(|it| it * STEP));
        let nearest = places.find_map(|at| self.0.get(&(name, at)));
        // A "no" halts the host, so that is never said on the cache's word.
        for mut tree in nearest.into_iter().chain([shared]) {
            let mut after = None;
            while tree.seq() < seq && after.replace(tree.seq()) != Some(tree.seq()) {
                for leaf in leaves(tree.seq())? {
                    tree.push_leaf(leaf);
                    let (at, is_near) = (tree.seq(), tree.seq() + STRIDE > seq);
                    let is_milestone = at == seq || at % if is_near { STEP } else { STRIDE } == 0;
                    if is_milestone && at <= covered {
                        self.0.insert((name, at), tree.clone());
                    }
                }
            }
            if tree.root() == root {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tree_of(leaves: &[Hash]) -> LogTree {
        let mut tree = LogTree::default();
        leaves.iter().for_each(|it| tree.push_leaf(*it));
        tree
    }

    #[test]
    fn a_log_is_read_once_and_another_that_took_its_place_is_not_mistaken_for_it() {
        let milestones = Milestones::new();
        let old = Vec::from_iter((0..3000u32).map(|it| LogTree::leaf(&it.to_be_bytes())));
        let judge = |log: &[Hash], seq: usize| {
            let (mut read, root) = (0, tree_of(&old[..seq]).root());
            let leaves = |after| {
                let leaves = &log[after as usize..seq.min(log.len())];
                read += leaves.len();
                Ok::<_, ()>(leaves.to_vec())
            };
            (
                milestones
                    .has_root(&tree_of(log), seq as Seq, root, leaves)
                    .unwrap(),
                read,
            )
        };
        assert_eq!(judge(&old[..2500], 2000), (true, 2000));
        assert_eq!(judge(&old, 1000), (true, 1000 % 128));
        assert_eq!(judge(&old, 1000), (true, 0));
        assert_eq!(judge(&old, 3000), (true, 0));
        assert!(!judge(&old[..900], 1000).0);
        let mut new = old.clone();
        new.swap(5, 6);
        assert!(!judge(&new, 1000).0);
        assert!(judge(&new, 5).0);
    }
}
