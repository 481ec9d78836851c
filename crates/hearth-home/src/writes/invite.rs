//! Invite codes: one word that holds all it takes to join.

use std::fmt;

use hearth_client::View;
use hearth_core::{Did, EditId, GroupId, Invitation};

use crate::Error;
use crate::api::{EditState, Written};
use crate::home::Home;
use crate::keys::Seed;
use crate::members::Member;
use crate::store::edits;

/// `GROUP-INVITE-SECRET`. The secret never reaches the host, which knows only its public key.
pub(crate) struct InviteCode {
    pub(crate) group: GroupId,
    /// The edit that created the invite.
    pub(crate) invite: EditId,
    pub(crate) secret: Seed,
}

impl InviteCode {
    /// Reads a code, or a link that ends in one, with any spaces or punctuation that were copied with it.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let text = text.rsplit(['/', '#']).next()?;
        let text = text.trim_matches(|it: char| !it.is_alphanumeric());
        let mut parts = text.splitn(3, '-');
        Some(Self {
            group: parts.next()?.parse().ok()?,
            invite: parts.next()?.parse().ok()?,
            secret: Seed::from_text(parts.next()?)?,
        })
    }

    /// The reply to the write that made the invite.
    pub(super) fn with(&self, edits: Vec<EditState>) -> Written {
        Written {
            edits,
            link: Some(format!("web+hearth://join/{self}")),
            code: Some(self.to_string()),
        }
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

impl Home {
    /// The invite that a member means by its code or id, unless it is known to be of another group.
    /// Its revocation would wait in this one for ever, and leave it valid.
    pub(super) async fn invite_in(
        &self,
        member: &Member,
        group: GroupId,
        text: &str,
    ) -> Result<EditId, Error> {
        let (invite, known) = match InviteCode::parse(text) {
            Some(code) => (code.invite, Some(code.group)),
            None => {
                let id = text.parse()?;
                let made = self.db.read(move |db| edits::get(db, id)).await?;
                let own = made.filter(|it| it.author == member.did);
                let known = own.map(|it| it.group);
                (id, known.or_else(|| self.group_listing(member, id)))
            }
        };
        match known.filter(|it| *it != group) {
            Some(other) => Err(Error::Invalid(format!(
                "the invite {invite} is of the group {other}, and not of {group}; name that one"
            ))),
            None => Ok(invite),
        }
    }

    /// The group whose view shows a member that this invite is in force.
    fn group_listing(&self, member: &Member, invite: EditId) -> Option<GroupId> {
        let mut link = self.link.lock();
        link.visible(&member.did).into_iter().find(|&group| {
            let core = link.view_for(group, &member.did).and_then(View::core);
            core.is_some_and(|core| core.invites.iter().any(|it| it.id == invite))
        })
    }
}

impl fmt::Display for InviteCode {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}-{}", self.group, self.invite, self.secret.text())
    }
}
