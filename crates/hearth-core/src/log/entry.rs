//! An admitted edit.
//!
//! Its effect is *resolved*: ids have become numbers and every rule has been passed, so applying
//! it to one page needs no other page. What is stored by the million is encoded as an array.

use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use crate::page::SealStep;
use crate::{
    ChannelNo, Cid, Content, Did, EditId, MemberNo, Profile, PublicKey, RoleNo, RoleSpec, Seq,
    Within,
};

/// One item of a group's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Entry {
    /// Its place in the log.
    pub seq: Seq,
    /// When it was admitted, in milliseconds since 1970. Along a log it falls only at a
    /// [reset](crate::rules::reset).
    pub time_ms: u64,
    /// The edit's id.
    pub id: EditId,
    /// Who signed the edit.
    pub author: Did,
    /// What changes.
    pub effect: Effect,
}

/// A post's place in its group.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize_tuple, Deserialize_tuple,
)]
pub struct PostAt {
    /// The channel.
    pub channel: ChannelNo,
    /// How many posts the channel had before this one.
    pub index: u32,
}

/// Where someone stands with a group that knows them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// A current member.
    Active,
    /// Gone, but free to join: they left, or their ban was lifted.
    Left,
    /// Removed by a moderator, but free to join.
    Removed,
    /// Barred from joining.
    Banned,
    /// Waiting for an answer to their request to join.
    Requested,
}

/// What an entry changes. `ends` lists the invites that end because their makers may no longer invite.
///
/// Readers of release 0.1.0 pass over a field that they do not know, but stop at a variant. So what
/// later rules add is a field, which is left out where those rules do not use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Effect {
    /// The group begins, with the author as its owner and as member 0. With `within` it is a private channel's
    /// log, and has that channel as number 0.
    Found {
        host: PublicKey,
        profile: Profile,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        within: Option<Within>,
    },
    /// The profile is replaced.
    Profile { profile: Profile },
    /// The group has a new owner. If `lifts`, their timeout ends.
    Owner {
        member: MemberNo,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        lifts: bool,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        ends: Vec<EditId>,
    },
    /// The door is replaced.
    Door {
        approval: bool,
        #[serde(rename = "joinsPerMinute")]
        joins_per_minute: u16,
    },
    /// Someone's standing changes. `from` is null for a newcomer, and a join may use up one use of
    /// `invite`. If `hides`, all their posts are hidden until their standing next changes, and if
    /// `hides_reactions`, their reactions too.
    Standing {
        member: MemberNo,
        did: Did,
        from: Option<Standing>,
        to: Standing,
        invite: Option<EditId>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        hides: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        #[serde(rename = "hidesReactions")]
        hides_reactions: bool,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        ends: Vec<EditId>,
    },
    /// The author's display name is set, or cleared if it is empty.
    Name { name: String },
    /// An invite begins, named by the entry's id. In a reset, those with this key end by `expires`.
    /// `maker` is the author, since version 2 of the rules.
    CreateInvite {
        key: PublicKey,
        uses: u32,
        expires: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        maker: Option<Did>,
    },
    /// An invite ends.
    RevokeInvite { invite: EditId },
    /// A channel is created, if the number is new, or renamed. A new one with a `role` is private.
    Channel {
        channel: ChannelNo,
        name: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        role: Option<RoleNo>,
    },
    /// A channel is closed.
    CloseChannel { channel: ChannelNo },
    /// A channel's limits are replaced. `slow` is in seconds.
    LimitChannel {
        channel: ChannelNo,
        #[serde(rename = "readOnly")]
        read_only: bool,
        slow: u16,
    },
    /// A role is created, if the number is new, or changed.
    Role {
        role: RoleNo,
        spec: RoleSpec,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        ends: Vec<EditId>,
    },
    /// A member gains or loses a role. To a returning change of standing they may `also` lose others.
    AssignRole {
        member: MemberNo,
        role: RoleNo,
        on: bool,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        also: Vec<RoleNo>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        ends: Vec<EditId>,
    },
    /// A member is silenced until a time.
    Timeout { member: MemberNo, until: u64 },
    /// A post is pinned or moved: below `below` if the list remembers that post, else to the top.
    Pin {
        list: String,
        post: EditId,
        at: PostAt,
        below: Option<EditId>,
    },
    /// A post is unpinned.
    Unpin { list: String, post: EditId },
    /// A post is hidden, or shown again. With `clears`, it stays shown and loses a reaction.
    Hide {
        post: EditId,
        at: PostAt,
        on: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        clears: Option<Box<Cleared>>,
    },
    /// A post is made, named by the entry's id.
    Post(Posted),
    /// A post gets a new version, named by the entry's id.
    Revise(Revised),
    /// A reaction is added or taken away.
    React(Reacted),
    /// The author's post is retracted. `at` is null if the post has not arrived; the id may then
    /// be of someone else's post, which this does not touch, so erase by author and post together.
    Retract { post: EditId, at: Option<PostAt> },
    /// The author gives up on an edit that has no verdict yet. If `edit` is the entry's own, it does
    /// nothing but what `seal` or `note` says.
    Abandon {
        edit: EditId,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        seal: Option<Box<SealStep>>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        note: Option<Box<Note>>,
    },
    /// One of the author's device keys is revoked.
    RevokeKey { key: PublicKey },
}

/// What an entry says that earlier readers can do without.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Note {
    /// The group has a [log of reports](Within::reports).
    Reports {},
    /// Why the author banned, removed or timed out `did`, by the entry `of`.
    Reason { did: Did, of: Seq, text: String },
}

impl Note {
    /// The effect of the entry `id` that says this.
    pub fn into_effect(self, id: EditId) -> Effect {
        let (seal, note) = (None, Some(Box::new(self)));
        Effect::Abandon {
            edit: id,
            seal,
            note,
        }
    }
}

/// A new post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Posted {
    /// Where it goes.
    pub at: PostAt,
    /// The hash of its body.
    pub cid: Cid,
    /// The length of its body in bytes.
    pub size: u32,
    /// The index, in the same channel, of the post that it answers.
    pub parent: Option<u32>,
}

/// A new version of a post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Revised {
    /// Where the post is.
    pub at: PostAt,
    /// The post.
    pub post: EditId,
    /// The hash of the new body.
    pub cid: Cid,
    /// The length of the new body in bytes.
    pub size: u32,
}

/// A change to one member's reaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Reacted {
    /// Where the post is.
    pub at: PostAt,
    /// Who reacts.
    pub member: MemberNo,
    /// The reaction.
    pub emoji: String,
    /// Whether it is added.
    pub on: bool,
    /// Whether the member is listed in a reactors page, and not beside the count.
    pub overflow: bool,
}

/// A reaction that a moderator takes from a post, whoever gave it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cleared {
    /// Each of its spellings that the post has.
    pub emojis: Vec<String>,
    /// The post's reactors pages that list any of its givers.
    pub pages: Vec<u16>,
    /// If the clearing returns after a loss, those that were given after it and so stay.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<Reacted>,
}

impl Effect {
    /// Whether other members may bring its edit back after a loss, so that the host attests it to anyone.
    pub fn is_witnessed(&self) -> bool {
        matches!(
            self,
            Self::Retract { .. }
                | Self::Owner { .. }
                | Self::RevokeKey { .. }
                | Self::Standing {
                    invite: Some(_),
                    ..
                }
        )
    }

    /// The invites that end with their makers' right to invite.
    pub fn ends(&self) -> &[EditId] {
        match self {
            Self::Standing { ends, .. }
            | Self::Owner { ends, .. }
            | Self::AssignRole { ends, .. }
            | Self::Role { ends, .. } => ends,
            _ => &[],
        }
    }
}

impl Entry {
    /// Its note, if it has one.
    pub fn note(&self) -> Option<&Note> {
        match &self.effect {
            Effect::Abandon { note, .. } => note.as_deref(),
            _ => None,
        }
    }

    /// The channel whose section of a frame holds this entry. `None` means the common section,
    /// which every reader gets.
    pub fn section(&self) -> Option<ChannelNo> {
        match &self.effect {
            Effect::Post(Posted { at, .. })
            | Effect::Revise(Revised { at, .. })
            | Effect::React(Reacted { at, .. }) => Some(at.channel),
            _ => None,
        }
    }

    /// The post that may not be shown after this entry. A retraction with no place touches no post.
    pub fn withdraws(&self) -> Option<EditId> {
        match self.effect {
            Effect::Retract { post, at: Some(_) } | Effect::Hide { post, on: true, .. } => {
                Some(post)
            }
            _ => None,
        }
    }

    /// The member all of whose posts this entry hides.
    pub fn hides_all(&self) -> Option<&Did> {
        match &self.effect {
            Effect::Standing {
                did, hides: true, ..
            } => Some(did),
            _ => None,
        }
    }

    /// The post that this entry gives a body, and what pins that body.
    pub fn content(&self) -> Option<(EditId, Content)> {
        match self.effect {
            Effect::Post(Posted { cid, size, .. }) => Some((self.id, Content { cid, size })),
            Effect::Revise(Revised {
                post, cid, size, ..
            }) => Some((post, Content { cid, size })),
            _ => None,
        }
    }
}
