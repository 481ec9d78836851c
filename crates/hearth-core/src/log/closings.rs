//! The host's word on closings, which lets anyone show that a lost one is missing.

use serde::{Deserialize, Serialize};

use crate::{Action, Did, EditId, Effect, Entry, GroupId, PublicKey, Signable, Standing};

/// What a closing shuts: its kind and its subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Written", into = "Written")]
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

/// How a [`Closes`] is encoded. A seal is part of its group's core, which every reader must decode and hash, and version 1
/// of the protocol has only these kinds. So a private log's closing is written as the revocation of a key that is made of the
/// role's id and a mark.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
enum Written {
    Standing { did: Did, to: Standing },
    Profile { open: bool },
    Door {},
    Invite { invite: EditId },
    Key { did: Did, key: PublicKey },
}

const HOLDING_MARK: [u8; 4] = *b"role";
const HIDING_MARK: [u8; 4] = *b"hide";

/// Whose key a [`Closes::Hiding`] is written as.
fn nobody() -> Did {
    Did::of(&PublicKey([0; 32]))
}

impl From<Closes> for Written {
    fn from(closes: Closes) -> Self {
        let marked = |did, role: EditId, mark: [u8; 4]| {
            let mut key = PublicKey([0; 32]);
            (key.0.iter_mut().zip(role.0.into_iter().chain(mark))).for_each(|(to, it)| *to = it);
            Self::Key { did, key }
        };
        match closes {
            Closes::Standing { did, to } => Self::Standing { did, to },
            Closes::Profile { open } => Self::Profile { open },
            Closes::Door {} => Self::Door {},
            Closes::Invite { invite } => Self::Invite { invite },
            Closes::Key { did, key } => Self::Key { did, key },
            Closes::Holding { did, role } => marked(did, role, HOLDING_MARK),
            Closes::Hiding { role } => marked(nobody(), role, HIDING_MARK),
        }
    }
}

impl From<Written> for Closes {
    fn from(written: Written) -> Self {
        match written {
            Written::Standing { did, to } => Self::Standing { did, to },
            Written::Profile { open } => Self::Profile { open },
            Written::Door {} => Self::Door {},
            Written::Invite { invite } => Self::Invite { invite },
            Written::Key { did, key } => Self::of_key(did, key),
        }
    }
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
    /// What the revocation of `key` shuts. One that bears a [mark](Written) is the same here as it is once decoded.
    fn of_key(did: Did, key: PublicKey) -> Self {
        match key.0.split_first_chunk() {
            Some((&id, mark)) if mark == HOLDING_MARK => Self::Holding {
                did,
                role: EditId(id),
            },
            Some((&id, mark)) if mark == HIDING_MARK && did == nobody() => {
                Self::Hiding { role: EditId(id) }
            }
            _ => Self::Key { did, key },
        }
    }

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
            Effect::RevokeKey { key } => Some(Closes::of_key(self.author, key)),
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
            Self::RevokeKey { key, .. } => Some(Closes::of_key(author, key)),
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
