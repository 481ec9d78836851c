//! What a member asks of a group.
//!
//! An edit names every object by the id of the edit that made it, never by a number, so it can be
//! written offline, about objects that have no number yet.

use serde::{Deserialize, Serialize};

use crate::page::Waivers;
use crate::{
    ChannelLimits, Cid, Claim, Closes, Closings, Did, EditId, Entrance, GroupId, Hash, Invalid,
    Nonce, PublicKey, SecretKey, SeenTimeout, Signature, Signed, Warrant, limits,
};

/// One request. Its group, author and key are stated once, by the [`Run`](crate::Run) around it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// The author's clock, in microseconds since 1970. It changes no order and no verdict.
    #[serde(rename = "created")]
    pub created_us: u64,
    /// Fresh for each edit.
    pub nonce: Nonce,
    /// An edit that must have a verdict, of either kind, before this one gets its own. In a copy it
    /// is the [first sending](Edit::first_sending) instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<EditId>,
    /// What is asked.
    pub action: Action,
}

/// What an edit asks for. In every variant, `replaces` is the edit that last set the object,
/// and `saw` is what the author [saw](super::seen) of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Action {
    /// Founds a group, owned by the author, whose frames `host` will sign.
    Found { host: PublicKey, profile: Profile },
    /// Changes the group's profile. One that only `shuts` makes the group private, and not open unless `profile` is.
    /// It keeps the rest as that is by then, so it cannot lose to another change.
    SetProfile {
        replaces: EditId,
        profile: Profile,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        saw: Option<Entrance>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        shuts: bool,
    },
    /// Makes another current member the owner.
    HandOver { member: Did },
    /// Joins the group. A group that is not open needs an invitation.
    Join {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        invitation: Option<Box<Invitation>>,
    },
    /// Asks to be let into a group that needs approval.
    RequestJoin {},
    /// Lets in someone who asked, or turns them away.
    Approve { member: Did, on: bool },
    /// Changes whether joining needs approval, and how many may join or ask in a minute (0: any
    /// number). What is left out stays as it is.
    SetDoor {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        approval: Option<bool>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[serde(rename = "joinsPerMinute")]
        joins_per_minute: Option<u16>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        saw: Option<Entrance>,
    },
    /// Leaves the group, or takes back a request to join it.
    Leave {},
    /// Sets what the author is called in this group. An empty name clears it.
    SetName { name: String },
    /// Lets up to `uses` holders of `key`'s secret join, for `lasts` milliseconds from admission, or
    /// without that until `expires` (milliseconds since 1970).
    CreateInvite {
        key: PublicKey,
        uses: u32,
        #[serde(default)]
        expires: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lasts: Option<u64>,
    },
    /// Ends an invite.
    RevokeInvite { invite: EditId },
    /// Opens a channel.
    CreateChannel { name: String },
    /// Opens a channel for the owner and the holders of a role, whose posts have a [log of their own](crate::Within).
    CreatePrivateChannel { name: String, role: EditId },
    /// Renames a channel.
    RenameChannel {
        channel: EditId,
        replaces: EditId,
        name: String,
    },
    /// Closes a channel to new posts, for good.
    CloseChannel { channel: EditId },
    /// Changes whether a channel is read-only, and how many seconds must pass between one member's
    /// posts there. What is left out stays as it is.
    LimitChannel {
        channel: EditId,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[serde(rename = "readOnly")]
        read_only: Option<bool>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        slow: Option<u16>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        saw: Option<ChannelLimits>,
    },
    /// Defines a role.
    CreateRole { spec: RoleSpec },
    /// Changes a role.
    ChangeRole {
        role: EditId,
        replaces: EditId,
        spec: RoleSpec,
    },
    /// Gives a member a role, or takes it away.
    AssignRole { role: EditId, member: Did, on: bool },
    /// Pins a post in a named list, below the post `below` or else at the top.
    Pin {
        list: String,
        post: EditId,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        below: Option<EditId>,
    },
    /// Moves a pinned post below the post `below`, or else to the top.
    MovePin {
        list: String,
        post: EditId,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        below: Option<EditId>,
    },
    /// Takes a post off a list.
    Unpin { list: String, post: EditId },
    /// Hides a post, or shows it again.
    Hide { post: EditId, on: bool },
    /// Ends a membership. The member may join again.
    Remove { member: Did },
    /// Bans someone, member or not, or lifts the ban.
    Ban { member: Did, on: bool },
    /// Bans someone and hides all their posts, until the ban is lifted.
    BanAndHide { member: Did },
    /// Silences a member for `lasts` milliseconds from admission, or without that until `until`
    /// (milliseconds since 1970). A past time lifts it.
    Timeout {
        member: Did,
        #[serde(default)]
        until: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lasts: Option<u64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        saw: Option<SeenTimeout>,
    },
    /// Says why the author made `edit`, which is a ban, a removal or a timeout.
    GiveReason { edit: EditId, reason: String },
    /// Posts a record, as a reply if it has a `parent` (in the same channel).
    Post {
        channel: EditId,
        content: Content,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        parent: Option<EditId>,
    },
    /// Gives the author's own post a new version.
    Revise {
        post: EditId,
        replaces: EditId,
        content: Content,
    },
    /// Adds the author's reaction to a post, or takes it away.
    React {
        post: EditId,
        emoji: String,
        on: bool,
    },
    /// Takes a reaction from a post, whoever gave it.
    ClearReaction { post: EditId, emoji: String },
    /// Retracts every version of the author's own post, for good, even before the post arrives.
    Retract { post: EditId },
    /// Gives up on the author's own edit, which waits for one that is lost.
    Abandon { edit: EditId },
    /// Revokes one of the author's device keys, for good. Only the root key may sign this, unless
    /// `sig` is its [revocation](crate::Device::revocation), which any device can take to any group.
    RevokeKey {
        key: PublicKey,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sig: Option<Box<Signature>>,
    },
    /// Shows the host's word on closings that it may have lost, so that the seal waits for them.
    Recall { closings: Box<Signed<Closings>> },
    /// Says that this device has sent all that it has to bring back in `epoch`. `devices` are the
    /// author's others.
    Report { epoch: u32, devices: Vec<PublicKey> },
    /// Says that the author's `devices` were not revoked before `epoch`. `sig` is the root key's
    /// [word](Action::vouch), which any device can take to any group.
    Vouch {
        epoch: u32,
        devices: Vec<PublicKey>,
        sig: Box<Signature>,
    },
    /// Says with no proof that the author's closing `edit` was saved before `epoch`, and is not back.
    Claim {
        epoch: u32,
        edit: EditId,
        closes: Box<Closes>,
    },
    /// Reopens a group that was sealed in `epoch` to writes, and stops waiting for what it waives.
    /// The operator signs it with the key that the host has warranted `by` this.
    EndSeal {
        epoch: u32,
        waive: Box<Waivers>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        by: Option<Box<Warrant>>,
    },
    /// Brings the proof that the author's `edit` was saved before a loss. The proof travels beside it, as
    /// its [`Grounds`](crate::Grounds).
    Prove { edit: EditId },
}

/// How a group presents itself, and whom it lets in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// The group's name.
    pub name: String,
    /// What the group is for.
    pub about: String,
    /// Whether people who are not members may read.
    pub public: bool,
    /// Whether people may join without an invite.
    pub open: bool,
}

/// One version of a post, pinned by hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Content {
    /// The hash of the body.
    pub cid: Cid,
    /// The body's length in bytes.
    pub size: u32,
}

impl Content {
    /// What pins `body`.
    pub fn of(body: &[u8]) -> Self {
        Self {
            cid: Cid::of(body),
            size: body.len().try_into().unwrap_or(u32::MAX),
        }
    }

    /// Whether `body` is the one that is pinned.
    pub fn matches(&self, body: &[u8]) -> bool {
        self.size as usize == body.len() && self.cid == Cid::of(body)
    }
}

/// What a role is called and what its holders may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct RoleSpec {
    /// The role's name.
    pub name: String,
    /// At least 1, since a member with no role has rank 0. Members act only on lower ranks.
    pub rank: u16,
    /// What holders may do, beyond what every member may.
    pub permissions: Vec<Permission>,
}

/// Something that only the owner and the holders of a role may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Permission {
    /// Change the profile and the door.
    Profile,
    /// Create, rename, limit and close channels.
    Channels,
    /// Create, change and assign roles.
    Roles,
    /// Create and revoke invites, and answer requests to join.
    Invite,
    /// Change pinned lists.
    Pin,
    /// Hide posts, show them again, and clear reactions.
    Hide,
    /// Remove members and time them out.
    Remove,
    /// Ban and lift bans.
    Ban,
    /// Post in read-only channels, and without waiting in slow ones.
    Announce,
}

impl Permission {
    /// Every permission.
    pub const ALL: [Self; 9] = [
        Self::Profile,
        Self::Channels,
        Self::Roles,
        Self::Invite,
        Self::Pin,
        Self::Hide,
        Self::Remove,
        Self::Ban,
        Self::Announce,
    ];
}

/// Proof that the author holds an invite's secret. It is useless to anyone who copies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invitation {
    /// The edit that created the invite.
    pub invite: EditId,
    /// The invite's public key.
    pub key: PublicKey,
    /// That key's signature over the group and the author.
    pub sig: Signature,
}

impl Invitation {
    /// Uses an invite's secret to let `author` into `group`.
    pub fn new(invite: EditId, secret: &SecretKey, group: GroupId, author: &Did) -> Self {
        Self {
            invite,
            key: secret.public(),
            sig: secret.sign(&Self::message(group, author)),
        }
    }

    pub(crate) fn claim(&self, group: GroupId, author: &Did) -> Claim {
        Claim {
            key: self.key,
            message: Self::message(group, author),
            sig: self.sig,
        }
    }

    fn message(group: GroupId, author: &Did) -> Hash {
        Hash::of(&[b"hearth.invite.1\0", &group.0, author.as_str().as_bytes()])
    }
}

/// How an action is served under overload. The first comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Takes something of the author's back, or is about the seal. It waits for no other edit, and ignores `after`.
    Withdrawal,
    /// Protects the group.
    Moderation,
    /// Everything else.
    Ordinary,
}

impl Action {
    /// How this action is served under overload.
    pub fn class(&self) -> Class {
        match self {
            Self::Retract { .. }
            | Self::Abandon { .. }
            | Self::RevokeKey { .. }
            | Self::Recall { .. }
            | Self::Report { .. }
            | Self::Vouch { .. }
            | Self::Claim { .. }
            | Self::Prove { .. }
            | Self::EndSeal { .. } => Class::Withdrawal,
            Self::Hide { .. }
            | Self::ClearReaction { .. }
            | Self::Remove { .. }
            | Self::Ban { .. }
            | Self::BanAndHide { .. }
            | Self::Timeout { .. }
            | Self::SetDoor { .. }
            | Self::LimitChannel { .. }
            | Self::RevokeInvite { .. } => Class::Moderation,
            Self::Found { .. }
            | Self::SetProfile { .. }
            | Self::HandOver { .. }
            | Self::Join { .. }
            | Self::RequestJoin { .. }
            | Self::Approve { .. }
            | Self::Leave { .. }
            | Self::SetName { .. }
            | Self::CreateInvite { .. }
            | Self::CreateChannel { .. }
            | Self::CreatePrivateChannel { .. }
            | Self::RenameChannel { .. }
            | Self::CloseChannel { .. }
            | Self::CreateRole { .. }
            | Self::ChangeRole { .. }
            | Self::AssignRole { .. }
            | Self::Pin { .. }
            | Self::MovePin { .. }
            | Self::Unpin { .. }
            | Self::Post { .. }
            | Self::Revise { .. }
            | Self::GiveReason { .. }
            | Self::React { .. } => Class::Ordinary,
        }
    }

    /// The first version of the rules that knows this action.
    pub fn least_rules(&self) -> u16 {
        match self {
            Self::Vouch { .. } | Self::CreatePrivateChannel { .. } | Self::GiveReason { .. } => 7,
            Self::EndSeal { waive, .. } if waive.devices.is_some() => 7,
            Self::SetProfile { shuts: true, .. } => 7,
            Self::SetProfile { saw: Some(_), .. }
            | Self::SetDoor { saw: Some(_), .. }
            | Self::LimitChannel { saw: Some(_), .. }
            | Self::Timeout { saw: Some(_), .. } => 6,
            Self::ClearReaction { .. }
            | Self::CreateInvite { lasts: Some(_), .. }
            | Self::Timeout { lasts: Some(_), .. } => 2,
            Self::Recall { .. }
            | Self::Report { .. }
            | Self::Claim { .. }
            | Self::EndSeal { .. } => 3,
            Self::Prove { .. } => 5,
            Self::Found { .. }
            | Self::SetProfile { .. }
            | Self::HandOver { .. }
            | Self::Join { .. }
            | Self::RequestJoin { .. }
            | Self::Approve { .. }
            | Self::SetDoor { .. }
            | Self::Leave { .. }
            | Self::SetName { .. }
            | Self::CreateInvite { .. }
            | Self::RevokeInvite { .. }
            | Self::CreateChannel { .. }
            | Self::RenameChannel { .. }
            | Self::CloseChannel { .. }
            | Self::LimitChannel { .. }
            | Self::CreateRole { .. }
            | Self::ChangeRole { .. }
            | Self::AssignRole { .. }
            | Self::Pin { .. }
            | Self::MovePin { .. }
            | Self::Unpin { .. }
            | Self::Hide { .. }
            | Self::Remove { .. }
            | Self::Ban { .. }
            | Self::BanAndHide { .. }
            | Self::Timeout { .. }
            | Self::Post { .. }
            | Self::Revise { .. }
            | Self::React { .. }
            | Self::Retract { .. }
            | Self::Abandon { .. }
            | Self::RevokeKey { .. } => 1,
        }
    }

    /// Whether it gives a name or a reaction that would show nothing. The format allows that, and
    /// must, since logs may hold one already.
    pub fn is_blank(&self) -> bool {
        let name = match self {
            Self::Found { profile, .. } | Self::SetProfile { profile, .. } => &profile.name,
            Self::CreateRole { spec } | Self::ChangeRole { spec, .. } => &spec.name,
            Self::CreateChannel { name }
            | Self::CreatePrivateChannel { name, .. }
            | Self::GiveReason { reason: name, .. }
            | Self::RenameChannel { name, .. }
            | Self::SetName { name }
            | Self::Pin { list: name, .. }
            | Self::React {
                emoji: name,
                on: true,
                ..
            } => name,
            Self::HandOver { .. }
            | Self::Join { .. }
            | Self::RequestJoin { .. }
            | Self::Approve { .. }
            | Self::SetDoor { .. }
            | Self::Leave { .. }
            | Self::CreateInvite { .. }
            | Self::RevokeInvite { .. }
            | Self::CloseChannel { .. }
            | Self::LimitChannel { .. }
            | Self::AssignRole { .. }
            | Self::MovePin { .. }
            | Self::Unpin { .. }
            | Self::Hide { .. }
            | Self::Remove { .. }
            | Self::Ban { .. }
            | Self::BanAndHide { .. }
            | Self::Timeout { .. }
            | Self::Post { .. }
            | Self::Revise { .. }
            | Self::React { .. }
            | Self::ClearReaction { .. }
            | Self::Retract { .. }
            | Self::Abandon { .. }
            | Self::RevokeKey { .. }
            | Self::Recall { .. }
            | Self::Report { .. }
            | Self::Vouch { .. }
            | Self::Claim { .. }
            | Self::EndSeal { .. }
            | Self::Prove { .. } => return false,
        };
        !name.is_empty() && crate::text::is_blank(name)
    }

    /// The profile that this action leaves, if it sets one in place of `old`.
    pub fn profile_after(&self, old: &Profile) -> Option<Profile> {
        let Self::SetProfile { profile, shuts, .. } = self else {
            return None;
        };
        Some(match shuts {
            true => Profile {
                public: false,
                open: old.open && profile.open,
                ..old.clone()
            },
            false => profile.clone(),
        })
    }

    /// The edits that this action waits for, and that must have been saved.
    pub fn names(&self) -> [Option<EditId>; 2] {
        match *self {
            Self::SetProfile { shuts: true, .. } => [None, None],
            Self::SetProfile { replaces: a, .. }
            | Self::RevokeInvite { invite: a }
            | Self::CloseChannel { channel: a }
            | Self::LimitChannel { channel: a, .. }
            | Self::AssignRole { role: a, .. }
            | Self::CreatePrivateChannel { role: a, .. }
            | Self::GiveReason { edit: a, .. }
            | Self::Unpin { post: a, .. }
            | Self::Hide { post: a, .. }
            | Self::ClearReaction { post: a, .. }
            | Self::React { post: a, .. } => [Some(a), None],
            Self::RenameChannel {
                channel: a,
                replaces: b,
                ..
            }
            | Self::ChangeRole {
                role: a,
                replaces: b,
                ..
            }
            | Self::Revise {
                post: a,
                replaces: b,
                ..
            } => [Some(a), Some(b)],
            Self::Pin {
                post: a, below: b, ..
            }
            | Self::MovePin {
                post: a, below: b, ..
            }
            | Self::Post {
                channel: a,
                parent: b,
                ..
            } => [Some(a), b],
            Self::Join { ref invitation } => [invitation.as_ref().map(|given| given.invite), None],
            Self::Found { .. }
            | Self::HandOver { .. }
            | Self::RequestJoin { .. }
            | Self::Approve { .. }
            | Self::SetDoor { .. }
            | Self::Leave { .. }
            | Self::SetName { .. }
            | Self::CreateInvite { .. }
            | Self::CreateChannel { .. }
            | Self::CreateRole { .. }
            | Self::Remove { .. }
            | Self::Ban { .. }
            | Self::BanAndHide { .. }
            | Self::Timeout { .. }
            | Self::Retract { .. }
            | Self::Abandon { .. }
            | Self::RevokeKey { .. }
            | Self::Recall { .. }
            | Self::Report { .. }
            | Self::Vouch { .. }
            | Self::Claim { .. }
            | Self::EndSeal { .. }
            | Self::Prove { .. } => [None, None],
        }
    }

    /// The ids of all the things that this action is about: its [names](Self::names), or what it retracts.
    pub(crate) fn things_mut(&mut self) -> [Option<&mut EditId>; 2] {
        match self {
            Self::SetProfile { replaces: a, .. }
            | Self::RevokeInvite { invite: a }
            | Self::CloseChannel { channel: a }
            | Self::LimitChannel { channel: a, .. }
            | Self::AssignRole { role: a, .. }
            | Self::CreatePrivateChannel { role: a, .. }
            | Self::GiveReason { edit: a, .. }
            | Self::Unpin { post: a, .. }
            | Self::Hide { post: a, .. }
            | Self::ClearReaction { post: a, .. }
            | Self::React { post: a, .. }
            | Self::Retract { post: a } => [Some(a), None],
            Self::RenameChannel {
                channel: a,
                replaces: b,
                ..
            }
            | Self::ChangeRole {
                role: a,
                replaces: b,
                ..
            }
            | Self::Revise {
                post: a,
                replaces: b,
                ..
            } => [Some(a), Some(b)],
            Self::Pin {
                post: a, below: b, ..
            }
            | Self::MovePin {
                post: a, below: b, ..
            }
            | Self::Post {
                channel: a,
                parent: b,
                ..
            } => [Some(a), b.as_mut()],
            Self::Join { invitation } => [invitation.as_mut().map(|given| &mut given.invite), None],
            Self::Found { .. }
            | Self::HandOver { .. }
            | Self::RequestJoin { .. }
            | Self::Approve { .. }
            | Self::SetDoor { .. }
            | Self::Leave { .. }
            | Self::SetName { .. }
            | Self::CreateInvite { .. }
            | Self::CreateChannel { .. }
            | Self::CreateRole { .. }
            | Self::Remove { .. }
            | Self::Ban { .. }
            | Self::BanAndHide { .. }
            | Self::Timeout { .. }
            | Self::Abandon { .. }
            | Self::RevokeKey { .. }
            | Self::Recall { .. }
            | Self::Report { .. }
            | Self::Vouch { .. }
            | Self::Claim { .. }
            | Self::EndSeal { .. }
            | Self::Prove { .. } => [None, None],
        }
    }
}

impl Nonce {
    /// The nonce of every copy that is sent in place of the edit `first`.
    #[expect(clippy::expect_used, reason = "an id is longer")]
    pub fn of_copies(first: EditId) -> Self {
        Self(*first.0.last_chunk().expect("an id is longer"))
    }
}

impl Edit {
    /// The `after` of an abandonment whose author can unchain edits. It is the id of none.
    pub const KEEPING_ORDER: EditId = EditId([0; 28]);

    /// Whether this is an abandonment as earlier releases write it. The first of them has no other way to
    /// free the edits behind one that waits for good.
    pub fn is_old_abandonment(&self) -> bool {
        matches!(self.action, Action::Abandon { .. }) && self.after != Some(Self::KEEPING_ORDER)
    }

    /// The edit that this one is sent in place of. A copy names that as its `after`, and has the end
    /// of that id as its nonce. So the tie is signed, and passes through a carrier of any release.
    pub fn first_sending(&self) -> Option<EditId> {
        self.after.filter(|it| self.is_copy_of(*it))
    }

    pub(super) fn is_copy_of(&self, after: EditId) -> bool {
        self.nonce == Nonce::of_copies(after) && self.action.class() != Class::Withdrawal
    }

    /// Checks everything that needs no state and no signature.
    pub fn validate(&self) -> Result<(), Invalid> {
        time(self.created_us)?;
        if let Some(content) = self.action.content() {
            Invalid::within(
                "a record's size in bytes",
                content.size as usize,
                limits::BODY_BYTES,
            )?;
        }
        if let Action::Timeout {
            saw: Some(SeenTimeout::Until(until_ms)),
            ..
        } = self.action
        {
            time(until_ms)?;
        }
        match &self.action {
            Action::SetProfile {
                profile,
                shuts: true,
                ..
            } if profile.public => {
                Err(Invalid::Shape("a profile that shuts a group is not public"))
            }
            Action::Found { profile, .. } | Action::SetProfile { profile, .. } => {
                Invalid::within(
                    "a description's length in bytes",
                    profile.about.len(),
                    limits::ABOUT_BYTES,
                )?;
                name(&profile.name)
            }
            Action::CreateChannel { name: text }
            | Action::CreatePrivateChannel { name: text, .. }
            | Action::RenameChannel { name: text, .. }
            | Action::Pin { list: text, .. }
            | Action::MovePin { list: text, .. }
            | Action::Unpin { list: text, .. } => name(text),
            Action::CreateRole { spec } | Action::ChangeRole { spec, .. } => {
                Invalid::within(
                    "a role's number of permissions",
                    spec.permissions.len(),
                    Permission::ALL.len(),
                )?;
                if spec.rank == 0 {
                    return Err(Invalid::Shape(
                        "a role's rank is at least 1; 0 is the rank of members with no role",
                    ));
                }
                name(&spec.name)
            }
            Action::React { emoji, .. } | Action::ClearReaction { emoji, .. } => {
                Invalid::within(
                    "a reaction's length in bytes",
                    emoji.len(),
                    limits::EMOJI_BYTES,
                )?;
                name(emoji)
            }
            Action::GiveReason { reason, .. }
                if reason.is_empty() || reason.contains(char::is_control) =>
            {
                Err(Invalid::Shape(
                    "a reason must not be empty, or hold a control character",
                ))
            }
            Action::GiveReason { reason, .. } => Invalid::within(
                "a reason's length in bytes",
                reason.len(),
                limits::REASON_BYTES,
            ),
            Action::SetName { name: text } if !text.is_empty() => {
                Invalid::within(
                    "a display name's length in bytes",
                    text.len(),
                    limits::DISPLAY_NAME_BYTES,
                )?;
                name(text)
            }
            &Action::SetDoor {
                joins_per_minute: Some(joins),
                ..
            } => Invalid::within("joins a minute", joins.into(), limits::JOINS_PER_MINUTE),
            &Action::LimitChannel {
                slow: Some(seconds),
                ..
            } => Invalid::within("slow mode in seconds", seconds.into(), limits::SLOW_SECONDS),
            Action::Recall { closings } => Invalid::within(
                "the closings in a recall",
                closings.unverified()?.closings.len(),
                Closings::MOST,
            ),
            Action::Report { devices, .. } | Action::Vouch { devices, .. } => Invalid::within(
                "the devices that an edit names",
                devices.len(),
                limits::REPORTED_DEVICES,
            ),
            Action::EndSeal { waive, .. } => Invalid::within(
                "the members and closings that are waived at once",
                waive.members.len()
                    + waive.closings.len()
                    + waive.devices.as_ref().map_or(0, Vec::len),
                limits::WAIVERS,
            ),
            Action::CreateInvite { uses: 0, .. } => {
                Err(Invalid::Shape("an invite needs at least one use"))
            }
            Action::CreateInvite {
                expires: at, lasts, ..
            }
            | Action::Timeout {
                until: at, lasts, ..
            } => time(lasts.unwrap_or(0).max(*at)),
            Action::HandOver { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::SetDoor { .. }
            | Action::Leave { .. }
            | Action::SetName { .. }
            | Action::RevokeInvite { .. }
            | Action::CloseChannel { .. }
            | Action::LimitChannel { .. }
            | Action::AssignRole { .. }
            | Action::Hide { .. }
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Claim { .. }
            | Action::Prove { .. } => Ok(()),
        }
    }
}

fn time(value: u64) -> Result<(), Invalid> {
    if value > limits::TIME_MAX {
        return Err(Invalid::Shape("a time must be less than 2^53"));
    }
    Ok(())
}

pub(super) fn name(text: &str) -> Result<(), Invalid> {
    Invalid::within("a name's length in bytes", text.len(), limits::NAME_BYTES)?;
    if text.is_empty() || text.trim() != text || text.contains(char::is_control) {
        return Err(Invalid::Shape(
            "a name must not be empty, start or end with a space, or hold a control character",
        ));
    }
    Ok(())
}
