//! An edit that is sent again comes last in the log, so it must not undo one that was written after it.

use hearth_core::{Action, Did, EditId, Reason, Verdict, text};

use super::Writes;
use super::rebasing::Base;
use super::resending::objects;
use crate::Error;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::resends;

/// Something that the last edit to set it decides.
#[derive(PartialEq)]
enum Setting {
    Profile,
    Door,
    Owner,
    OwnName,
    OwnStanding,
    Standing(Did),
    Timeout(Did),
    Role(EditId),
    HasRole(EditId, Did),
    ChannelName(EditId),
    Limits(EditId),
    Text(EditId),
    Hidden(EditId),
    Pinned(EditId, String),
    Reaction(EditId, String),
}

impl Setting {
    fn of(action: Action) -> Option<Self> {
        Some(match action {
            Action::SetProfile { .. } => Self::Profile,
            Action::SetDoor { .. } => Self::Door,
            Action::HandOver { .. } => Self::Owner,
            Action::SetName { .. } => Self::OwnName,
            Action::Join { .. } | Action::RequestJoin {} | Action::Leave {} => Self::OwnStanding,
            Action::Approve { member, .. }
            | Action::Remove { member }
            | Action::Ban { member, .. }
            | Action::BanAndHide { member } => Self::Standing(member),
            Action::Timeout { member, .. } => Self::Timeout(member),
            Action::ChangeRole { role, .. } => Self::Role(role),
            Action::AssignRole { role, member, .. } => Self::HasRole(role, member),
            Action::RenameChannel { channel, .. } => Self::ChannelName(channel),
            Action::LimitChannel { channel, .. } => Self::Limits(channel),
            Action::Revise { post, .. } => Self::Text(post),
            Action::Hide { post, .. } => Self::Hidden(post),
            Action::Pin { list, post, .. }
            | Action::MovePin { list, post, .. }
            | Action::Unpin { list, post } => Self::Pinned(post, text::key(&list).into()),
            Action::React { post, emoji, .. } => Self::Reaction(post, text::key(&emoji).into()),
            Action::Found { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::CloseChannel { .. }
            | Action::CreateRole { .. }
            | Action::GiveReason { .. }
            | Action::Post { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => return None,
        })
    }

    /// What an edit sets. An object that was sent again goes by its last copy.
    fn stored(db: &rusqlite::Connection, stored: &Stored) -> Result<Option<Self>, Error> {
        let mut action = stored.edit.action.clone();
        for id in objects(&mut action) {
            if let Some(own) = edits::get(db, *id)? {
                *id = resends::latest(db, own)?.id();
            }
        }
        Ok(Self::of(action))
    }
}

impl Writes {
    /// Refuses a rejected edit if the member has set the same thing since, and that stands.
    pub(super) async fn check_not_superseded(
        &self,
        member: &Member,
        rejected: &Stored,
    ) -> Result<(), Error> {
        let old = rejected.clone();
        for later in self.db.read(move |db| rivals(db, old)).await? {
            let (ours, theirs) = (self.parts(member, rejected), self.parts(member, &later));
            if ours
                .await?
                .into_iter()
                .zip(theirs.await?)
                .any(|(a, b)| a && b)
            {
                return Err(Error::Invalid(format!(
                    "you changed this again later, and this older edit would undo that ({}); make \
                     the change anew if you want it back",
                    later.id()
                )));
            }
        }
        Ok(())
    }

    /// Which parts of its setting an edit changes.
    async fn parts(&self, member: &Member, stored: &Stored) -> Result<Vec<bool>, Error> {
        Ok(
            match (&stored.edit.action, self.base(member, stored).await?) {
                (Action::SetProfile { profile: new, .. }, Base::Profile(old)) => vec![
                    new.name != old.name,
                    new.about != old.about,
                    new.public != old.public,
                    new.open != old.open,
                ],
                (Action::ChangeRole { spec: new, .. }, Base::Role(old)) => {
                    let differs =
                        |it| new.permissions.contains(&it) != old.permissions.contains(&it);
                    let permissions = hearth_core::Permission::ALL.map(differs);
                    [
                        &[new.name != old.name, new.rank != old.rank][..],
                        &permissions,
                    ]
                    .concat()
                }
                (
                    Action::SetDoor {
                        approval,
                        joins_per_minute,
                        ..
                    },
                    _,
                ) => {
                    vec![approval.is_some(), joins_per_minute.is_some()]
                }
                (
                    Action::LimitChannel {
                        read_only, slow, ..
                    },
                    _,
                ) => {
                    vec![read_only.is_some(), slow.is_some()]
                }
                _ => vec![true],
            },
        )
    }
}

/// The edits that stand, of the same setting as `rejected`, and that were first written after it.
///
/// After a conflict, what was simply saved from another device is left out. That may be the winner,
/// and sending the loser again is how a member overrules it.
fn rivals(db: &rusqlite::Connection, rejected: Stored) -> Result<Vec<Stored>, Error> {
    let Some(setting) = Setting::stored(db, &rejected)? else {
        return Ok(Vec::new());
    };
    let has_lost = matches!(rejected.fate, Fate::Decided(Verdict::Rejected(why)) if why.reason == Reason::Conflict);
    let first = resends::earliest(db, rejected)?;
    let mut found = Vec::new();
    let later = resends::written_after(db, &first)?.into_iter();
    for stored in later.filter(|it| !has_lost || it.key == first.key || it.resent.is_some()) {
        let is_first =
            || Ok::<_, Error>(resends::earliest(db, stored.clone())?.id() == stored.id());
        if Setting::stored(db, &stored)?.as_ref() == Some(&setting) && is_first()? {
            found.extend(Some(resends::latest(db, stored)?).filter(Stored::stands));
        }
    }
    Ok(found)
}
