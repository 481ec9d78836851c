//! Searching a group, and reading one post or one thread.

use hearth_core::wire::PostStatus;
use hearth_core::{PostUri, Seq};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{AsOf, Post};

fn usual_limit() -> u32 {
    50
}

/// Asks for the newest posts of a group that match a query.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SearchPosts {
    /// The group.
    pub group: String,
    /// Words that a post must all have. `from:NAME` and `in:CHANNEL` narrow it.
    pub query: String,
    /// Only posts before this entry.
    pub before: Option<Seq>,
    /// How many at most.
    #[serde(default = "usual_limit")]
    pub limit: u32,
}

/// One page of a search's results.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FoundPosts {
    /// How current this is.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// The posts, newest first.
    pub posts: Vec<PlacedPost>,
    /// The `before` of the next page, if there may be one.
    pub before: Option<Seq>,
    /// How many more posts of this page match, but cannot be fetched now.
    pub unshown: u32,
    /// Which posts were searched.
    pub coverage: Coverage,
}

/// How much of a group its index covers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Coverage {
    /// Whether every post was searched.
    pub complete: bool,
    /// Whether the index is still being filled, so that a later search may find more.
    pub indexing: bool,
    /// How much of the group's log it has been through.
    pub percent: u8,
    /// How many posts it has the words of.
    pub posts: u64,
    /// When the oldest of them was admitted, in milliseconds since 1970, unless it goes back to the first.
    pub since: Option<u64>,
    /// How many posts since then were not searched, because their texts could not be had.
    pub unavailable: u64,
}

/// A post, and where it is.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PlacedPost {
    /// Its channel's name.
    pub channel: String,
    /// The post.
    #[serde(flatten)]
    pub post: Post,
}

/// Asks for one post.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GetPost {
    /// Its address.
    pub post: PostUri,
    /// Its group. Without it, the member's groups are asked.
    pub group: Option<String>,
}

/// One post.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct OnePost {
    /// How current this is.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// The post.
    pub post: PlacedPost,
}

/// Asks for a post with its replies, and the replies to those.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GetThread {
    /// The post's address.
    pub post: PostUri,
    /// Its group. Without it, the member's groups are asked.
    pub group: Option<String>,
    /// Only replies with a higher index.
    pub after: Option<u32>,
    /// How many replies at most.
    #[serde(default = "usual_limit")]
    pub limit: u32,
}

/// A post, and one page of the replies under it.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Thread {
    /// How current this is. It is stale if replies may be lacking.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// The post.
    pub post: PlacedPost,
    /// The replies, oldest first.
    pub replies: Vec<Post>,
    /// The `after` of the next page, if there is one.
    pub after: Option<u32>,
}

impl Post {
    pub(crate) fn is_available(&self) -> bool {
        self.status == PostStatus::Available
    }

    /// Whether it is retracted or hidden.
    pub(crate) fn is_taken_down(&self) -> bool {
        matches!(self.status, PostStatus::Retracted | PostStatus::Hidden)
    }

    /// Whether it is that, or withheld.
    pub(crate) fn is_withdrawn(&self) -> bool {
        self.withheld || self.is_taken_down()
    }

    /// Its files' names and its text.
    pub(crate) fn texts(&self) -> impl Iterator<Item = &str> {
        let names = self.attachments.iter().map(|it| &*it.name);
        names.chain(self.text.as_deref())
    }
}
