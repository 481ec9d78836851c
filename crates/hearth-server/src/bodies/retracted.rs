//! The posts that are lately known to be retracted, so that their texts are not taken again.
//!
//! An edit that has no verdict may be sent every few seconds for days, as under a seal, and texts come on a thread
//! that cannot read the state. A post that has dropped out of this list is put back when its text is next looked at.

use std::mem::take;

use foldhash::HashSet;
use hearth_core::{Did, EditId, GroupId};

/// At least this many are remembered, and at most twice as many.
const POSTS: usize = 8192;

/// A post with its group and its owner. Anyone can retract an id ahead, but that holds only for a post of their own.
pub(super) type OwnedPost = (GroupId, Did, EditId);

#[derive(Default)]
pub(super) struct Retracted {
    newer: HashSet<OwnedPost>,
    older: HashSet<OwnedPost>,
    has_grown: bool,
}

impl Retracted {
    pub(super) fn add(&mut self, post: OwnedPost) {
        if self.newer.len() >= POSTS {
            self.older = take(&mut self.newer);
        }
        self.has_grown |= self.newer.insert(post);
    }

    pub(super) fn has(&self, post: &OwnedPost) -> bool {
        self.newer.contains(post) || self.older.contains(post)
    }

    /// Whether any was added since the last call.
    pub(super) fn take_news(&mut self) -> bool {
        take(&mut self.has_grown)
    }
}
