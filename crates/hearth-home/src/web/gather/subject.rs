//! What an edit is about. Whatever shows a subject also marks the member's pending edits to it.

use hearth_core::{Action, Did, EditId};

/// Something that a page shows, and that an edit can change.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::web) enum Subject {
    Profile,
    Door,
    Seal,
    Member(Did),
    /// A post, a channel, a role or an invite, by the edit that made it.
    Made(EditId),
}

impl Subject {
    /// The subject of the edit `id`. One that no page shows has none.
    pub(super) fn of(id: EditId, author: Did, action: &Action) -> Option<Self> {
        Some(match *action {
            Action::Found { .. } | Action::SetProfile { .. } => Self::Profile,
            Action::SetDoor { .. } => Self::Door,
            Action::EndSeal { .. } => Self::Seal,
            Action::Join { .. }
            | Action::RequestJoin {}
            | Action::Leave {}
            | Action::SetName { .. } => Self::Member(author),
            Action::HandOver { member }
            | Action::Approve { member, .. }
            | Action::AssignRole { member, .. }
            | Action::Remove { member }
            | Action::Ban { member, .. }
            | Action::BanAndHide { member }
            | Action::Timeout { member, .. } => Self::Member(member),
            Action::Post { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::CreateRole { .. }
            | Action::GiveReason { .. }
            | Action::CreateInvite { .. } => Self::Made(id),
            Action::RenameChannel { channel: it, .. }
            | Action::CloseChannel { channel: it }
            | Action::LimitChannel { channel: it, .. }
            | Action::ChangeRole { role: it, .. }
            | Action::RevokeInvite { invite: it }
            | Action::Revise { post: it, .. }
            | Action::React { post: it, .. }
            | Action::ClearReaction { post: it, .. }
            | Action::Hide { post: it, .. }
            | Action::Pin { post: it, .. }
            | Action::MovePin { post: it, .. }
            | Action::Unpin { post: it, .. } => Self::Made(it),
            Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::Prove { .. } => return None,
        })
    }
}
