//! The entries that take back bodies which have been through the door.
//!
//! A frame is cleared once, and then shared by readers for up to half a minute, and on relays for ten. So
//! whoever keeps one hears of each later entry, and takes out what that entry withdraws.

use hearth_core::{Did, EditId, Effect, Entry};

/// The bodies that may no longer be sent after some entry.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Withdrawal {
    /// Those of one post. A revision takes back the versions before it.
    Post(EditId),
    /// Those of all one member's posts.
    Owner(Did),
    /// All of them, since the group's seal has changed, and only a door can tell what that withholds now.
    All,
}

impl Withdrawal {
    pub(crate) fn by(entry: &Entry) -> Option<Self> {
        let owner = || entry.hides_all().copied().map(Self::Owner);
        let all = entry.moves_seal().then_some(Self::All);
        let replaced = match entry.effect {
            Effect::Revise(revised) => Some(revised.post),
            _ => None,
        };
        entry
            .withdraws()
            .or(replaced)
            .map(Self::Post)
            .or_else(owner)
            .or(all)
    }

    /// Every withdrawal that takes back a body of this post.
    pub(crate) fn of(post: EditId, owner: Did) -> impl Iterator<Item = Self> {
        [Self::Post(post), Self::Owner(owner), Self::All].into_iter()
    }
}
