//! What the planner knows of one group: enough to choose operations, never to judge them.

use std::collections::VecDeque;

use foldhash::HashSet;
use hearth_core::{EditId, GroupId, Seq};
use serde::{Deserialize, Serialize};

use super::pool::Pool;
use super::posts::PostNumber;
use crate::population::Member;

/// A member's place in a group: their rank, less one.
pub(super) type Seat = u32;

/// A group, as its acknowledged operations left it. Toggles flip when they are planned.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct GroupState {
    pub(super) id: Option<GroupId>,
    /// The highest number that was acknowledged.
    pub(super) head: Seq,
    /// The members, by seat. A banned member keeps theirs, and keeps trying.
    pub(super) members: Vec<Member>,
    /// The members, and those whose join is planned.
    pub(super) insiders: HashSet<Member>,
    /// Each seat's posts that it has not set out to retract, oldest first.
    pub(super) own_posts: Vec<Vec<PostNumber>>,
    pub(super) posts: Pool,
    /// The open channels, oldest first.
    pub(super) channels: VecDeque<EditId>,
    /// Whether the next `channel` operation closes one.
    pub(super) closes_next: bool,
    pub(super) moderator_role: Option<EditId>,
    pub(super) ordinary_role: Option<EditId>,
    pub(super) role_holders: HashSet<Seat>,
    pub(super) pinned: HashSet<PostNumber>,
    pub(super) reactions: HashSet<(PostNumber, Seat)>,
    pub(super) banned: HashSet<Seat>,
}

impl GroupState {
    pub(super) fn new(members: Vec<Member>) -> Self {
        let insiders = members.iter().copied().collect();
        Self {
            own_posts: vec![Vec::new(); members.len()],
            members,
            insiders,
            ..Self::default()
        }
    }

    pub(super) fn seat(&mut self, member: Member) {
        self.members.push(member);
        self.own_posts.push(Vec::new());
    }
}

/// Flips `key`'s presence in `set`, and says whether it is there now.
pub(super) fn toggle<K: Copy + Eq + std::hash::Hash>(set: &mut HashSet<K>, key: K) -> bool {
    set.insert(key) || !set.remove(&key)
}
