//! A group's unretracted posts, in the order of their acknowledgment.
//!
//! Drawing a target means finding the k-th post that is still there, among tens of millions.
//! Posts sit in short blocks, and a Fenwick tree over the blocks' lengths finds the right one.

use serde::{Deserialize, Serialize};

use super::posts::PostNumber;

const BLOCK_POSTS: usize = 512;

/// An ordered set of posts that only grows at its end.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Pool {
    blocks: Vec<Vec<PostNumber>>,
    /// The first post that each block ever held.
    firsts: Vec<PostNumber>,
    /// `sums[i - 1]` counts the posts in the `i & -i` blocks that end with block `i - 1`.
    sums: Vec<u32>,
    len: usize,
}

impl Pool {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// Adds a post with a higher number than any before it.
    pub(super) fn push(&mut self, post: PostNumber) {
        if self
            .blocks
            .last()
            .is_none_or(|block| block.len() == BLOCK_POSTS)
        {
            let node = self.blocks.len() + 1;
            let children = (0..node.trailing_zeros()).map(|bit| self.sums[node - (1 << bit) - 1]);
            self.sums.push(children.sum());
            self.blocks.push(Vec::new());
            self.firsts.push(post);
        }
        let last = self.blocks.len() - 1;
        self.blocks[last].push(post);
        self.sums[last] += 1;
        self.len += 1;
    }

    pub(super) fn remove(&mut self, post: PostNumber) {
        let mut node = self.firsts.partition_point(|&first| first <= post);
        let Some(block) = node.checked_sub(1).map(|place| &mut self.blocks[place]) else {
            return;
        };
        let Ok(place) = block.binary_search(&post) else {
            return;
        };
        block.remove(place);
        self.len -= 1;
        while node <= self.sums.len() {
            self.sums[node - 1] -= 1;
            node += 1 << node.trailing_zeros();
        }
    }

    /// The post with `older` posts before it.
    pub(super) fn get(&self, mut older: usize) -> PostNumber {
        let mut block = 0;
        for bit in (0..=self.sums.len().ilog2()).rev() {
            let node = block + (1 << bit);
            if let Some(&sum) = self
                .sums
                .get(node - 1)
                .filter(|&&sum| sum as usize <= older)
            {
                older -= sum as usize;
                block = node;
            }
        }
        self.blocks[block][older]
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;
    use crate::draw;

    #[test]
    fn a_pool_agrees_with_a_plain_list() {
        let mut rng = draw::stream(1, "test", 0);
        let (mut pool, mut list) = (Pool::default(), Vec::new());
        for post in 0..20_000 {
            pool.push(post * 2);
            list.push(post * 2);
            let place = rng.random_range(0..list.len());
            assert_eq!(pool.get(place), list[place]);
            pool.remove(list[place] + 1);
            if rng.random_bool(0.4) {
                pool.remove(list.remove(place));
            }
            assert_eq!(pool.len(), list.len());
        }
    }
}
