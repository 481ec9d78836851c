//! What an edit does to things of its author's own.

use crate::{Action, Content, EditId, PublicKey};

/// What an edit does to a post, an edit or a key of its author's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Own<'a> {
    /// Makes a post in this channel.
    Posts(EditId, &'a Content),
    /// Gives this post a new version.
    Revises(EditId, &'a Content),
    /// Retracts this post.
    Retracts(EditId),
    /// Gives up on this edit.
    Abandons(EditId),
    /// Revokes this device key.
    Revokes(PublicKey),
}

impl Action {
    /// What it does to a post, an edit or a key of its author's, if anything.
    #[inline]
    pub fn own(&self) -> Option<Own<'_>> {
        Some(match *self {
            Self::Post {
                channel,
                ref content,
                ..
            } => Own::Posts(channel, content),
            Self::Revise {
                post, ref content, ..
            } => Own::Revises(post, content),
            Self::Retract { post } => Own::Retracts(post),
            Self::Abandon { edit } => Own::Abandons(edit),
            Self::RevokeKey { key, .. } => Own::Revokes(key),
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
            | Self::Remove { .. }
            | Self::Ban { .. }
            | Self::BanAndHide { .. }
            | Self::Timeout { .. }
            | Self::GiveReason { .. }
            | Self::React { .. }
            | Self::ClearReaction { .. }
            | Self::Recall { .. }
            | Self::Report { .. }
            | Self::Vouch { .. }
            | Self::Claim { .. }
            | Self::EndSeal { .. }
            | Self::Prove { .. } => return None,
        })
    }

    /// The body that it pins, if any.
    pub fn content(&self) -> Option<&Content> {
        match self.own()? {
            Own::Posts(_, content) | Own::Revises(_, content) => Some(content),
            Own::Retracts(_) | Own::Abandons(_) | Own::Revokes(_) => None,
        }
    }

    /// The channel that it posts to, if it is a post.
    pub fn posts_to(&self) -> Option<EditId> {
        let Self::Post { channel, .. } = *self else {
            return None;
        };
        Some(channel)
    }
}
