//! Making edits, and learning what became of them.
//!
//! A group is named by its id or its name, and a channel or role by its name or its id.

use hearth_core::{Did, EditId, GroupId, Permission, PostUri, Profile, RoleSpec, Seq};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::File;

/// Makes an edit. The reply comes once it is synced to the server's disk, with or without a network.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Write {
    /// The group. A change that names a post or an edit can do without, and a founding has none.
    pub group: Option<String>,
    /// What to do.
    pub change: Change,
}

/// Makes an edit, and replies once it is on the server's disk. With `once`, it is safe to repeat when that reply is lost.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct WriteOnce {
    /// The group, as in a [`Write`].
    pub group: Option<String>,
    /// What to do.
    pub change: Change,
    /// A random text. If an edit was made for it already, that is the reply, and no other is made.
    pub once: Option<String>,
    /// Whether this `once` has never been sent before. A server that was restored from a backup then need not ask its host.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first: bool,
}

/// What a member wants, in their own terms. The server finds the ids that the edit must name.
///
/// `replaces` is the version that the member saw. If it is given, and there is a newer one, the
/// change is refused. `saw` is who could read the group when they were asked. If it is given, a change that would open
/// the group together with a later one is a conflict. The `reason` for a removal, a ban or a timeout is a second edit, which stays in the group's log.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Change {
    /// Founds a group with a channel called `general`.
    Found { profile: Profile },
    /// Changes the given parts of the profile.
    SetProfile {
        name: Option<String>,
        about: Option<String>,
        public: Option<bool>,
        open: Option<bool>,
        replaces: Option<EditId>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        saw: Option<Access>,
    },
    /// Makes another member the owner.
    HandOver { member: Did },
    /// Joins, or asks to if the group is seen to need approval. The group may be given as an invite's
    /// code or link.
    Join {},
    /// Asks to be let in.
    RequestJoin {},
    /// Lets in someone who asked, or turns them away.
    Approve { member: Did, on: bool },
    /// Changes the given parts of who is let in, and how fast. Zero lifts the limit.
    SetDoor {
        approval: Option<bool>,
        joins_per_minute: Option<u16>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        saw: Option<Access>,
    },
    /// Sets one's display name in the group. An empty one clears it.
    SetName { name: String },
    /// Leaves.
    Leave {},
    /// Makes an invite code.
    CreateInvite { uses: u32, lasts_ms: u64 },
    /// Ends an invite, given as its id or its code.
    RevokeInvite { invite: String },
    /// Opens a channel. With a `role` that is not empty it is private, for the owner and that role's holders.
    CreateChannel {
        name: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        role: Option<String>,
    },
    /// Renames a channel.
    RenameChannel {
        channel: String,
        name: String,
        replaces: Option<EditId>,
    },
    /// Closes a channel for good.
    CloseChannel { channel: String },
    /// Changes the given limits of a channel. Zero ends slow mode.
    LimitChannel {
        channel: String,
        read_only: Option<bool>,
        slow_seconds: Option<u16>,
    },
    /// Defines a role.
    CreateRole { spec: RoleSpec },
    /// Changes the given parts of a role.
    ChangeRole {
        role: String,
        name: Option<String>,
        rank: Option<u16>,
        permissions: Option<Vec<Permission>>,
        replaces: Option<EditId>,
    },
    /// Gives a role, or takes it away.
    AssignRole { role: String, member: Did, on: bool },
    /// Pins a post below another, or at the top.
    Pin {
        list: String,
        post: PostUri,
        below: Option<PostUri>,
    },
    /// Moves a pinned post below another, or to the top.
    MovePin {
        list: String,
        post: PostUri,
        below: Option<PostUri>,
    },
    /// Unpins a post.
    Unpin { list: String, post: PostUri },
    /// Hides a post, or shows it again.
    Hide { post: PostUri, on: bool },
    /// Takes a reaction from a post, whoever gave it.
    ClearReaction { post: PostUri, emoji: String },
    /// Ends a membership.
    Remove {
        member: Did,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
    },
    /// Bans someone, or lifts the ban.
    Ban {
        member: Did,
        on: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
    },
    /// Bans someone, and hides all their posts and reactions until the ban is lifted.
    BanAndHide {
        member: Did,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
    },
    /// Silences a member. Zero lifts a timeout.
    Timeout {
        member: Did,
        lasts_ms: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
    },
    /// Tells the group's moderators, and nobody else, what is wrong with a post.
    Report { post: PostUri, reason: String },
    /// Posts. `uncached` forbids other servers to keep the text and the files. `bot` gives the post and its
    /// revisions a badge, as a member's token always does.
    Post {
        channel: String,
        text: String,
        parent: Option<PostUri>,
        #[serde(default)]
        uncached: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        bot: bool,
        #[serde(default)]
        files: Vec<File>,
    },
    /// Posts the address where this server listens for peers.
    Publish {},
    /// Gives one's own post a new text. Its attachments stay, and so does its badge. `bot` gives it one.
    Revise {
        post: PostUri,
        text: String,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        bot: bool,
    },
    /// Adds a reaction, or takes it away.
    React {
        post: PostUri,
        emoji: String,
        on: bool,
    },
    /// Retracts one's own post, and erases its text from this server at once.
    Retract { post: PostUri },
    /// Gives up on a pending edit that waits for one that is lost.
    Abandon { edit: EditId },
}

/// Some of the three settings that together decide who can read a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Access {
    /// Whether anyone can read it.
    pub public: Option<bool>,
    /// Whether joining takes no invite.
    pub open: Option<bool>,
    /// Whether someone without an invite must be approved.
    pub approval: Option<bool>,
}

/// The edits that one request made.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Written {
    /// The edit that was asked for, and then any that go with it.
    pub edits: Vec<EditState>,
    /// The code of a new invite. The server does not keep it.
    pub code: Option<String>,
    /// The same as a link.
    pub link: Option<String>,
}

impl From<Vec<EditState>> for Written {
    fn from(edits: Vec<EditState>) -> Self {
        Self {
            edits,
            code: None,
            link: None,
        }
    }
}

/// Where an edit stands.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// It is in the group's log, for good.
    Saved,
    /// It is in the outbox, and will be sent until it has a verdict.
    Pending,
    /// It has no verdict, and waits for an edit that the host lost. It is sent again if that returns.
    Lost,
    /// It will never be in the log.
    Rejected,
}

/// One edit in the outbox.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct EditState {
    /// Its id.
    pub id: EditId,
    /// Its group.
    pub group: GroupId,
    /// The name of its action.
    pub action: String,
    /// What it asks for in words, in a list of the outbox, if it is not saved and brings no record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary: Option<String>,
    /// The member's post that it makes, revises or retracts.
    pub uri: Option<PostUri>,
    /// Where it stands.
    pub status: Status,
    /// Its number, once it is saved.
    pub seq: Option<Seq>,
    /// The code of its rejection.
    pub reason: Option<String>,
    /// The entry that caused its rejection.
    pub cause: Option<Seq>,
    /// The code of what keeps it pending, or of what else there is to know. `done` marks a retraction
    /// that has no entry because its post has none.
    pub why: Option<String>,
    /// `reason` or `why`, as a sentence.
    pub message: Option<String>,
    /// The edit that was sent in its place, if it is rejected.
    pub resent: Option<EditId>,
}

/// Sends a rejected edit again, as a new one. That is refused once such an edit is pending or saved.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Resend {
    /// The rejected edit.
    pub edit: EditId,
    /// Another channel for a post.
    pub channel: Option<String>,
    /// Whether to send it even if it would replace someone's change, or gain readers. If not, that is refused.
    #[serde(default)]
    pub yes: bool,
    /// The questions that the member has agreed to. If there are no others, that does in place of `yes`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub agreed: Vec<String>,
}

/// Retracts all the member's posts.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RetractAll {
    /// Only those in this group.
    pub group: Option<String>,
}

/// The retractions that are under way.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Retracting {
    /// One for each post.
    pub edits: Vec<EditState>,
    /// Groups that could not be searched for posts that were made on other devices.
    pub unsearched: Vec<GroupId>,
    /// Those of them where asking again will not help: the host has no such group, the member never
    /// joined it, or this device is revoked there.
    #[serde(default)]
    pub refused: Vec<GroupId>,
}

/// Waits until edits are no longer pending.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Settle {
    /// The edits.
    pub edits: Vec<EditId>,
    /// How long to wait at most.
    pub wait_ms: u32,
}

/// Waits until the host has the texts and files of the member's saved posts on a majority of its disks.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PayTexts {
    /// How long to wait at most.
    pub wait_ms: u32,
}

/// What the member still owes the host.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct OwedTexts {
    /// How many saved posts the host has yet to call safe.
    pub owed: u32,
    /// The groups whose views the host has not confirmed, so that more may be owed there.
    #[serde(default)]
    pub behind: Vec<GroupId>,
}

/// Asks for the member's edits.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct ListOutbox {
    /// Only those that stand so.
    pub status: Option<Status>,
    /// Only the newest.
    pub limit: Option<u32>,
}

/// Edits, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Outbox {
    /// The edits.
    pub edits: Vec<EditState>,
}
