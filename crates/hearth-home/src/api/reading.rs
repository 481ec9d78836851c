//! Reading the members' views. Every reply about a group states its number, and is stale unless a
//! majority of the group's replicas confirmed it after the request arrived.

use hearth_core::page::{Seal, Waiver};
use hearth_core::wire::{PostStatus, ReactionCount};
use hearth_core::{
    Cid, Did, EditId, Effect, Entry, GroupId, MemberNo, PostUri, Profile, PublicKey, RoleSpec, Seq,
    Standing,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{EditState, FileInfo};

/// How current a reply is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AsOf {
    /// The last entry that the view holds.
    pub seq: Seq,
    /// Whether there may be later entries.
    pub stale: bool,
    /// The epoch that the view's numbers belong to. In a later one they may be given again.
    #[serde(default)]
    pub epoch: Option<u32>,
    /// When the server looked at the view, on its own clock. It is not sent.
    #[serde(skip)]
    pub looked_ms: u64,
}

impl AsOf {
    /// There is no view.
    pub const NOTHING: Self = Self {
        seq: 0,
        stale: true,
        epoch: None,
        looked_ms: 0,
    };
}

/// Asks how the server is doing.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GetStatus {}

/// How the server is doing.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ServerStatus {
    /// The acting member.
    pub did: Did,
    /// How many members live here.
    pub members: usize,
    /// The host's key, once it is known.
    pub host: Option<PublicKey>,
    /// The host's newest epoch that is known.
    #[serde(default)]
    pub epoch: Option<u32>,
    /// The host's addresses.
    pub servers: Vec<String>,
    /// The one that last showed the host's key, since this server started.
    #[serde(default)]
    pub reached: Option<String>,
    /// The addresses that this server was started with, and has dropped since they are another host's.
    #[serde(default)]
    pub foreign: Vec<String>,
    /// Whether one of them is connected.
    pub connected: bool,
    /// Why none is.
    pub trouble: Option<String>,
    /// How many of the member's edits are pending.
    pub pending: u64,
    /// How many retractions by revoked devices wait to be signed again.
    pub retractions_to_sign: usize,
    /// The member's groups.
    pub groups: Vec<GroupSummary>,
}

/// Asks for the groups that the member has joined, written to or read.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListGroups {}

/// Groups.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Groups {
    /// By name.
    pub groups: Vec<GroupSummary>,
}

/// One of the member's groups.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GroupSummary {
    /// Its id.
    pub group: GroupId,
    /// Its name, if the member may see that.
    pub name: Option<String>,
    /// Where the member stands, if they ever joined.
    pub standing: Option<Standing>,
    /// How current the view is.
    #[serde(flatten)]
    pub as_of: AsOf,
}

/// Asks for the host's public groups.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FindGroups(pub hearth_core::wire::call::ListGroups);

/// Stops following a group that the member never joined, and drops their pending edits to it if
/// the host knows of no such group.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ForgetGroup {
    /// The group.
    pub group: String,
}

/// Has the member's root key vouch for this device, and report to a group's seal.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct ConfirmOwner {
    /// The group.
    pub group: String,
    /// Needed if the root key is not on this server.
    pub phrase: Option<String>,
}

/// Asks for a group's profile, channels, roles and invites.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ShowGroup {
    /// The group.
    pub group: String,
}

/// A group's profile, channels, roles and invites.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GroupInfo {
    /// Its id.
    pub group: GroupId,
    /// How current this is.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// Its profile.
    #[serde(flatten)]
    pub profile: Profile,
    /// How many members it has.
    pub members: u32,
    /// Whether someone without an invite must ask to join, and be approved.
    pub approval: bool,
    /// How many may join or ask in a minute; 0 means any number.
    pub joins_per_minute: u16,
    /// How many requests to join wait for an answer.
    pub requests: usize,
    /// Its channels, oldest first.
    pub channels: Vec<ChannelInfo>,
    /// Its roles, oldest first.
    pub roles: Vec<RoleInfo>,
    /// Its invites that are in force, oldest first.
    pub invites: Vec<InviteInfo>,
    /// What it waits for, if its host has lost data.
    pub seal: Option<SealInfo>,
}

/// A group's seal.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SealInfo {
    /// Whether the owner or the operator has ended it, so that it only withholds posts.
    pub ended: bool,
    /// What it waits for.
    pub waits_for: Vec<Wanted>,
}

/// Something that a seal waits for.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Wanted {
    /// What to waive it by.
    pub name: Waiver,
    /// What it is, in words.
    pub what: String,
}

impl SealInfo {
    pub(crate) fn of(seal: &Seal, call: impl Fn(&Did) -> String) -> Self {
        let wants = seal.wants(call).into_iter();
        Self {
            ended: seal.ended.is_some(),
            waits_for: wants.map(|(name, what)| Wanted { name, what }).collect(),
        }
    }

    /// What it means for members.
    pub fn sentence(&self) -> &'static str {
        match self.ended {
            false => {
                "The host lost data, so this group is sealed. New edits wait, and posts may have no text yet."
            }
            true => {
                "The host lost data. This group takes edits again, but some posts have no text yet."
            }
        }
    }
}

/// A channel.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ChannelInfo {
    /// The edit that created it.
    pub id: EditId,
    /// Its name.
    pub name: String,
    /// Whether it is closed to new posts.
    pub closed: bool,
    /// Whether only those who may announce can post.
    pub read_only: bool,
    /// How long others wait between their posts.
    pub slow_seconds: u16,
    /// If it is private, the role whose holders are in it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<EditId>,
    /// If it is private, the id of the log that has its posts, which any call takes in place of a group's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log: Option<GroupId>,
}

/// A role.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RoleInfo {
    /// The edit that created it.
    pub id: EditId,
    /// Its name, rank and permissions.
    #[serde(flatten)]
    pub spec: RoleSpec,
}

/// An invite, without its secret.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct InviteInfo {
    /// The edit that created it.
    pub id: EditId,
    /// How many more may join with it.
    pub uses: u32,
    /// When it ends, in milliseconds since 1970.
    pub expires: u64,
    /// Who made it. For an invite from release 0.1.0, this is known only while the host answers.
    pub maker: Option<Did>,
}

/// Asks for those who ever joined or were banned from a group.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListMembers {
    /// The group.
    pub group: String,
    /// The first member's number.
    pub from: MemberNo,
    /// How many at most.
    pub limit: u32,
}

/// Asks for those of them whose display name or DID has all of some words, in any case and with any accents.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FindMembers {
    /// The group.
    pub group: String,
    /// The words. One may be a part of a name's word, or the end of a DID.
    pub query: String,
    /// The number to search from.
    #[serde(default)]
    pub from: MemberNo,
    /// How many at most.
    pub limit: u32,
}

/// Members, by number.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Members {
    /// How current this is.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// The members.
    pub members: Vec<MemberInfo>,
    /// The `from` of the next page, if there is one.
    pub next: Option<MemberNo>,
}

/// One member of a group.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct MemberInfo {
    /// Who they are.
    pub did: Did,
    /// Their display name.
    pub name: Option<String>,
    /// Where they stand.
    pub standing: Standing,
    /// Whether they own the group.
    pub owner: bool,
    /// The names of their roles.
    pub roles: Vec<String>,
    /// When their timeout ends, in milliseconds since 1970.
    pub timeout_until: Option<u64>,
}

/// Asks for a group's pinned lists.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListPins {
    /// The group.
    pub group: String,
    /// Only this list.
    pub list: Option<String>,
}

/// Pinned lists.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Pins {
    /// How current this is.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// The lists, oldest first.
    pub lists: Vec<PinnedList>,
}

/// One pinned list.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PinnedList {
    /// Its name.
    pub name: String,
    /// Its posts, from the top.
    pub posts: Vec<Post>,
    /// How many more it has, which could not be fetched or had no room. The answer is then stale.
    pub missing: usize,
}

/// Asks for the newest posts of a channel, or the newest before an index.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Read {
    /// The group.
    pub group: String,
    /// The channel.
    pub channel: String,
    /// Only posts with a lower index.
    pub before: Option<u32>,
    /// How many at most.
    pub limit: u32,
}

/// Consecutive posts of a channel.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Timeline {
    /// How current this is.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// The posts, oldest first.
    pub posts: Vec<Post>,
    /// The `before` of the next older page, if there is one.
    pub before: Option<u32>,
    /// The member's own posts to this channel that have no verdict. They are no part of the view.
    pub pending: Vec<PendingPost>,
}

/// A post as it is shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Post {
    /// Its address.
    pub uri: PostUri,
    /// The number of its entry.
    pub seq: Seq,
    /// Whether its text can be shown.
    pub status: PostStatus,
    /// Whether it is unavailable because the group's seal withholds it.
    #[serde(default)]
    pub withheld: bool,
    /// Its text, if it is available and has any.
    pub text: Option<String>,
    /// Its attachments, if it is available.
    pub attachments: Vec<FileInfo>,
    /// Whether it is available, and says that a program wrote it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bot: bool,
    /// Its owner.
    pub author: Did,
    /// Its owner's display name.
    pub name: Option<String>,
    /// The hash of its current version.
    pub cid: Cid,
    /// Its place in its channel.
    pub index: u32,
    /// When it was admitted, in milliseconds since 1970.
    pub time: u64,
    /// Whether it was revised.
    pub revised: bool,
    /// The index of the post that it answers.
    pub parent: Option<u32>,
    /// How many posts answer it.
    pub replies: u32,
    /// Its reactions.
    pub reactions: Vec<ReactionCount>,
    /// Whether there may be more of them, since a stale view cannot tell whose a ban hides.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uncounted: bool,
}

/// A post that is still in its author's outbox.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PendingPost {
    /// Its edit.
    #[serde(flatten)]
    pub edit: EditState,
    /// Its newest text.
    pub text: String,
    /// Its attachments.
    pub attachments: Vec<FileInfo>,
}

/// Asks for a group's entries as they come. The reply is one [`Line`](super::Line) on each line.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Follow {
    /// The group.
    pub group: String,
    /// Only this channel, and what every reader gets.
    pub channel: Option<String>,
    /// The last entry that the caller has handled. Without it, the stream begins at the newest.
    pub after: Option<Seq>,
    /// That entry's epoch. It is needed once the host has been restored or recovered.
    pub epoch: Option<u32>,
    /// Whether to repeat the `view` line after each quiet second, so that a reader that has lagged
    /// can tell when it has caught up.
    #[serde(default)]
    pub beats: bool,
    /// Whether to tell of a text that comes after its entry, as [`Update::Text`].
    #[serde(default)]
    pub late_texts: bool,
}

/// News of a followed group.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Update {
    /// The stream begins, or the view turns stale or fresh.
    View {
        /// The last entry that the stream accounts for.
        seq: Seq,
        /// Whether there may be later entries.
        stale: bool,
    },
    /// The next entry.
    Entry(Box<NewEntry>),
    /// An earlier entry that was told without its text, now with it.
    Text(Box<NewEntry>),
    /// Entries up to this number were skipped. Read again to see what they did.
    Skipped {
        /// The number.
        seq: Seq,
    },
    /// The host lost data and began a new epoch, in which the log ends here. Read again.
    Rewound {
        /// The number. Later ones may have been told before, for other entries.
        seq: Seq,
    },
    /// The stream ends.
    Ended {
        /// Why.
        message: String,
    },
}

impl From<AsOf> for Update {
    fn from(AsOf { seq, stale, .. }: AsOf) -> Self {
        Self::View { seq, stale }
    }
}

/// An entry, with what it takes to show it.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct NewEntry {
    /// Its number.
    pub seq: Seq,
    /// When it was admitted, in milliseconds since 1970.
    pub time: u64,
    /// Who made it.
    pub author: Did,
    /// What it does.
    #[serde(default)]
    pub kind: Kind,
    /// The name of its channel, if it has one.
    pub channel: Option<String>,
    /// That channel's id, which outlasts a change of name.
    pub channel_id: Option<EditId>,
    /// The post that it makes, revises or retracts.
    pub uri: Option<PostUri>,
    /// The post that a new post replies to, if that could be looked up.
    pub parent: Option<PostUri>,
    /// The emoji of a reaction.
    pub emoji: Option<String>,
    /// The member who joins or leaves.
    pub member: Option<Did>,
    /// The post that it reacts to, pins, unpins, hides or shows again, if that could be looked up.
    pub subject: Option<PostUri>,
    /// The text that it brings.
    pub text: Option<String>,
    /// Whether it has a text that is left out here, though that is not known to be withdrawn or replaced.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub text_missing: bool,
    /// The attachments that go with that text.
    pub attachments: Vec<FileInfo>,
    /// Whether that text says that a program wrote it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bot: bool,
    /// What its author did, in words.
    pub summary: String,
    /// What it changes, in the terms of the protocol.
    #[schemars(with = "serde_json::Value")]
    pub effect: Effect,
}

/// What an entry does, as far as most programs care. A later release may name more of the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// It makes the post `uri`.
    Post,
    /// It gives the post `uri` a new text.
    Revise,
    /// It retracts the post `uri`.
    Retract,
    /// It adds `emoji` to the post `subject`.
    React,
    /// It takes that back.
    Unreact,
    /// It hides the post `subject`.
    Hide,
    /// It shows that again.
    Unhide,
    /// `member` is now in the group.
    Join,
    /// `member` has left, or was removed or banned.
    Leave,
    /// It does something else, which `summary` and `effect` tell.
    #[default]
    #[serde(other)]
    Other,
}

impl Kind {
    fn of(effect: &Effect) -> Self {
        const IN: Option<Standing> = Some(Standing::Active);
        match effect {
            Effect::Post(_) => Self::Post,
            Effect::Revise(_) => Self::Revise,
            Effect::Retract { .. } => Self::Retract,
            Effect::React(it) if it.on => Self::React,
            Effect::React(_) => Self::Unreact,
            Effect::Hide { on: true, .. } => Self::Hide,
            Effect::Hide { on: false, .. } => Self::Unhide,
            Effect::Standing { from, to, .. } if *from != IN && Some(*to) == IN => Self::Join,
            Effect::Standing { from, to, .. } if *from == IN && Some(*to) != IN => Self::Leave,
            _ => Self::Other,
        }
    }
}

impl NewEntry {
    /// The entry, without what it takes a view to tell.
    pub(crate) fn of(entry: &Entry) -> Self {
        let post = match entry.effect {
            Effect::Retract { post, .. } => Some(post),
            _ => entry.content().map(|(post, _)| post),
        };
        let (owner, kind) = (entry.author, Kind::of(&entry.effect));
        Self {
            seq: entry.seq,
            time: entry.time_ms,
            author: owner,
            kind,
            channel: None,
            channel_id: None,
            parent: None,
            emoji: match &entry.effect {
                Effect::React(reaction) => Some(reaction.emoji.clone()),
                _ => None,
            },
            member: match entry.effect {
                Effect::Standing { did, .. } if kind != Kind::Other => Some(did),
                _ => None,
            },
            uri: post.map(|post| PostUri { owner, post }),
            bot: false,
            subject: None,
            text: None,
            text_missing: false,
            attachments: Vec::new(),
            summary: String::new(),
            effect: entry.effect.clone(),
        }
    }
}
