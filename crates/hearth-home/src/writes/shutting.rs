//! Making a group private by an edit that cannot lose to another change of its profile.
//!
//! That edit only shuts. Whatever else the member changes in the same request follows as a second edit, which may lose.

use hearth_client::Writing;
use hearth_core::page::Version;
use hearth_core::{Action, EditId, GroupId, Profile, Seq};

use super::changes::is_visible;
use super::{Writes, writing};
use crate::Error;
use crate::api::EditState;
use crate::members::Member;
use crate::store::edits::{self, Stored};

/// The edit that shuts, and whether the request asks for more.
pub(super) struct Shut {
    action: Action,
    leaves_more: bool,
}

impl Writes {
    /// The newest version of a profile. An outlook's is `seen`, which stays behind a saved edit that shuts until the view shows that.
    pub(super) async fn saved_version(
        &self,
        member: &Member,
        group: GroupId,
        seen: Version,
    ) -> Result<EditId, Error> {
        let (did, seq) = (member.did, seen.seq.min(i64::MAX as Seq));
        let own = self.db.read(move |db| edits::shaping(db, &did, group, seq));
        let shuts = |it: &Stored| {
            it.seq().is_some() && matches!(it.edit.action, Action::SetProfile { shuts: true, .. })
        };
        Ok(own
            .await?
            .into_iter()
            .rfind(shuts)
            .map_or(seen.id, |it| it.id()))
    }

    /// The part of an action that makes a group private, or a private one no longer open. If that `is_asked`
    /// for, it has one whatever the view says, since the group may have been opened unseen.
    pub(super) async fn shutting_in(
        &self,
        member: &Member,
        group: GroupId,
        action: &Action,
        is_asked: bool,
    ) -> Result<Option<Shut>, Error> {
        let &Action::SetProfile {
            replaces,
            ref profile,
            saw,
            ..
        } = action
        else {
            return Ok(None);
        };
        let moves = saw.is_some_and(|it| it.public || it.open && !profile.open);
        if profile.public || !(moves || is_asked) {
            return Ok(None);
        }
        Ok(self.views.outlook(member, group).await?.map(|core| {
            // Without this, the host could not tell that its author counts on the door's approval.
            let saw = saw.or(Some(core.entrance()));
            let shut = Profile {
                public: false,
                open: core.profile.open && profile.open,
                ..core.profile
            };
            Shut {
                leaves_more: shut != *profile,
                action: Action::SetProfile {
                    replaces,
                    profile: shut,
                    saw,
                    shuts: true,
                },
            }
        }))
    }

    /// Accepts `shut`, and then what is left of the `whole` change.
    pub(super) async fn submit_shutting(
        &self,
        member: &Member,
        group: GroupId,
        shut: Shut,
        whole: Writing,
    ) -> Result<Vec<EditState>, Error> {
        is_visible(&whole.action)?;
        let mut rest = whole.action.clone();
        if let (Action::SetProfile { profile, saw, .. }, Action::SetProfile { profile: left, .. }) =
            (&mut rest, &shut.action)
        {
            // It sees the entrance that the first edit leaves, and says so only if it changes that.
            *saw = saw.filter(|_| profile.open != left.open);
            saw.iter_mut()
                .for_each(|it| (it.public, it.open) = (false, left.open));
        }
        let rest = Writing {
            nonce: whole.nonce,
            ..writing(rest)
        };
        let first = Writing {
            action: shut.action,
            ..whole
        };
        let both = [Some(first), shut.leaves_more.then_some(rest)];
        let prepare = |it| self.intake.prepare(&member.device, Some(group), it);
        let edits = both.into_iter().flatten().map(prepare);
        self.intake.accept(edits.collect::<Result<_, _>>()?).await
    }
}
