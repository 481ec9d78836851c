//! The call by which an author finds their own posts, even in a group that they may no longer read.

use serde::{Deserialize, Serialize};

use super::call::EditVerdict;
use crate::{Blob, Cid, Did, EditId, GroupId, Seq, Signable, Signed};

/// Asks for the posts of the member whose pass comes with the call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetOwnPosts {
    /// The group.
    pub group: GroupId,
    /// The `cursor` of the last reply. Entries up to this number are not searched.
    #[serde(default)]
    pub cursor: Seq,
    /// Posts of theirs, which may have been rejected. Those that they have retracted are added to the end of the list.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rejected: Vec<EditId>,
    /// Whether to name the current version of each post that is not retracted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub versions: bool,
    /// Whether to list all their saved edits too, with the runs that hold them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub edits: bool,
}

impl GetOwnPosts {
    /// Asks only for the ids of those after an entry.
    pub fn after(group: GroupId, cursor: Seq) -> Self {
        Self {
            group,
            cursor,
            rejected: Vec::new(),
            versions: false,
            edits: false,
        }
    }

    /// Asks only which of these posts are retracted.
    pub fn named(group: GroupId, posts: Vec<EditId>) -> Self {
        Self {
            rejected: posts,
            ..Self::after(group, Seq::MAX)
        }
    }

    /// Whether it asks only that. Whoever may hold a text must be able to learn of its retraction, so any of
    /// its author's keys may ask, though it is revoked or they never joined.
    pub fn is_named(&self) -> bool {
        self.cursor == Seq::MAX && !self.rejected.is_empty()
    }
}

/// The author's posts in one stretch of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnPosts {
    /// Whether the server could not confirm that it is current.
    pub stale: bool,
    /// The posts, oldest first. There may be none, and yet a cursor.
    pub posts: Vec<OwnPost>,
    /// Where to go on, unless this is the end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<Seq>,
    /// The same, under the host's signature.
    pub signed: Signed<PostList>,
    /// Encoded runs that between them hold the [edits](PostList::edits) in that list.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub runs: Vec<Blob>,
}

/// One post of the asker's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnPost {
    /// The edit that made it.
    pub id: EditId,
    /// Whether it is retracted by now.
    pub retracted: bool,
    /// Its current version, if that was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<OwnVersion>,
}

/// One version of a post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnVersion {
    /// The edit that made it.
    pub edit: EditId,
    /// That edit's number.
    pub seq: Seq,
    /// Its record's hash.
    pub cid: Cid,
    /// That record's length.
    pub size: u32,
}

/// The host's statement of all that one author posted in a stretch of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostList {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// The epoch in which the list holds.
    pub epoch: u32,
    /// Whose posts they are.
    pub author: Did,
    /// The stretch begins after this entry.
    pub after: Seq,
    /// It ends with this one.
    pub last: Seq,
    /// Whether the author may have posts after it.
    pub more: bool,
    /// The posts, oldest first.
    pub posts: Vec<OwnPost>,
    /// All the author's edits that are saved there, oldest first, if that was asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edits: Vec<EditVerdict>,
}

impl Signable for PostList {
    const LABEL: &'static [u8] = b"hearth.posts.1\0";
}
