//! Invite codes: one word that holds all it takes to join.

use std::fmt;

use hearth_core::{Did, EditId, GroupId, Invitation};

use crate::keys::Seed;

/// `GROUP-INVITE-SECRET`. The secret never reaches the host, which knows only its public key.
pub(super) struct InviteCode {
    pub(super) group: GroupId,
    /// The edit that created the invite.
    pub(super) invite: EditId,
    pub(super) secret: Seed,
}

impl InviteCode {
    /// Reads a code, or a link that ends in one.
    pub(super) fn parse(text: &str) -> Option<Self> {
        let text = text.rsplit(['/', '#']).next()?;
        let mut parts = text.splitn(3, '-');
        Some(Self {
            group: parts.next()?.parse().ok()?,
            invite: parts.next()?.parse().ok()?,
            secret: Seed::from_text(parts.next()?)?,
        })
    }

    pub(super) fn link(&self) -> String {
        format!("web+hearth://join/{self}")
    }

    /// What lets `member`, and nobody else, join.
    pub(super) fn invitation(&self, member: &Did) -> Box<Invitation> {
        Box::new(Invitation::new(
            self.invite,
            &self.secret.key(),
            self.group,
            member,
        ))
    }
}

impl fmt::Display for InviteCode {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}-{}", self.group, self.invite, self.secret.text())
    }
}
