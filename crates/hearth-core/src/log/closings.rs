//! The host's word on closings, which lets anyone show that a lost one is missing.

use serde::{Deserialize, Serialize};

use crate::{Action, Did, EditId, Effect, Entry, GroupId, PublicKey, Signable, Standing};

/// What a closing shuts: its kind and its subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Closes {
    /// Someone left, or was removed or banned.
    Standing { did: Did, to: Standing },
    /// The profile is not public, and may not be `open` either.
    Profile { open: bool },
    /// The door needs approval.
    Door {},
    /// An invite was revoked.
    Invite { invite: EditId },
    /// A member revoked a device.
    Key { did: Did, key: PublicKey },
    /// A member lost a role. Only a private log lists this.
    Holding { did: Did, role: EditId },
    /// A role lost the permission to hide posts, and so to read reports. Only their log lists this.
    Hiding { role: EditId },
}

/// A closing, by its edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedClosing {
    /// Its edit.
    pub id: EditId,
    /// What it shuts.
    pub closes: Closes,
}

/// Closings that a group's log has held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closings {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// The epoch in which it did.
    pub epoch: u32,
    /// Up to [`Closings::MOST`].
    pub closings: Vec<NamedClosing>,
}

impl Closings {
    /// The most under one signature, so that they fit in an edit.
    pub const MOST: usize = 16;
}

impl Signable for Closings {
    const LABEL: &'static [u8] = b"hearth.closings.1\0";
}

impl Closes {
    /// Whether the two are about one thing, however strict each is.
    pub(crate) fn shares_subject(&self, other: &Self) -> bool {
        match (self, other) {
            (
                Self::Standing { did, .. },
                Self::Standing { did: other, .. } | Self::Holding { did: other, .. },
            ) => did == other,
            (Self::Profile { .. }, Self::Profile { .. }) => true,
            _ => self == other,
        }
    }
}

impl Entry {
    /// Whether the host may list a new closing of this entry's log with it. A private log's are in its group's log, and show
    /// as a reader's going.
    pub fn may_close(&self) -> bool {
        let from = Some(Standing::Active);
        self.closes().is_some()
            || matches!(self.effect, Effect::Standing { from: it, .. } if it == from)
    }

    /// What this entry shuts, if it is a closing.
    pub fn closes(&self) -> Option<Closes> {
        match self.effect {
            // A sequel has no edit to bring back, and is made again when its cause returns.
            Effect::Standing { .. } | Effect::RevokeInvite { .. } if self.is_hosts() => None,
            Effect::Standing { did, from, to, .. } => {
                let leaves = to == Standing::Left && from == Some(Standing::Active);
                let closes = leaves || matches!(to, Standing::Banned | Standing::Removed);
                closes.then_some(Closes::Standing { did, to })
            }
            Effect::Profile { ref profile } if !profile.public => {
                Some(Closes::Profile { open: profile.open })
            }
            Effect::Door { approval: true, .. } => Some(Closes::Door {}),
            Effect::RevokeInvite { invite } => Some(Closes::Invite { invite }),
            Effect::RevokeKey { key } => Some(Closes::Key {
                did: self.author,
                key,
            }),
            _ => None,
        }
    }
}

impl Action {
    /// What this action of `author`'s shuts, if it is saved.
    pub fn closes(&self, author: Did) -> Option<Closes> {
        let standing = |did, to| Some(Closes::Standing { did, to });
        match *self {
            Self::Leave {} => standing(author, Standing::Left),
            Self::Remove { member } | Self::Approve { member, on: false } => {
                standing(member, Standing::Removed)
            }
            Self::Ban { member, on: true } | Self::BanAndHide { member } => {
                standing(member, Standing::Banned)
            }
            Self::SetProfile { ref profile, .. } if !profile.public => {
                Some(Closes::Profile { open: profile.open })
            }
            Self::SetDoor {
                approval: Some(true),
                ..
            } => Some(Closes::Door {}),
            Self::RevokeInvite { invite } => Some(Closes::Invite { invite }),
            Self::RevokeKey { key, .. } => Some(Closes::Key { did: author, key }),
            Self::Found { .. }
            | Self::SetProfile { .. }
            | Self::HandOver { .. }
            | Self::Join { .. }
            | Self::RequestJoin { .. }
            | Self::Approve { .. }
            | Self::SetDoor { .. }
            | Self::SetName { .. }
            | Self::CreateInvite { .. }
            | Self::CreateChannel { .. }
            | Self::CreatePrivateChannel { .. }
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
            | Self::Ban { .. }
            | Self::Timeout { .. }
            | Self::GiveReason { .. }
            | Self::Post { .. }
            | Self::Revise { .. }
            | Self::React { .. }
            | Self::ClearReaction { .. }
            | Self::Retract { .. }
            | Self::Abandon { .. }
            | Self::Recall { .. }
            | Self::Report { .. }
            | Self::Vouch { .. }
            | Self::Claim { .. }
            | Self::EndSeal { .. }
            | Self::Prove { .. } => None,
        }
    }
}
