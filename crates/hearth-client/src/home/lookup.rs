//! Asking about a post that an edit names, when no view holds it.

use hearth_core::wire::call::{FindPosts, FoundPost, FoundPosts, GetPosts};
use hearth_core::{EditId, GroupId, PostAt};

/// It finds the post's owner and place, which a relay usually knows. Only a revision needs the current version too.
#[derive(Clone, Copy, Debug)]
pub struct Lookup {
    /// The group that the post should be in.
    pub group: GroupId,
    /// The post.
    pub post: EditId,
}

impl Lookup {
    /// The call for its owner and place.
    pub fn question(self) -> FindPosts {
        let (group, ids) = (self.group, vec![self.post]);
        FindPosts { group, ids }
    }

    /// Takes that call's reply.
    pub fn hear(self, found: &FoundPosts) -> Option<FoundPost> {
        found.posts.iter().find(|it| it.id == self.post).copied()
    }

    /// The call for its current version, once its place is known.
    pub fn version_at(self, at: PostAt) -> GetPosts {
        GetPosts {
            group: self.group,
            channel: at.channel,
            before: Some(at.index.saturating_add(1)),
            limit: Some(1),
        }
    }
}
