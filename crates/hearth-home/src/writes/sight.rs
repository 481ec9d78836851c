//! Saying in a change what its author saw, so that it cannot undo one that they never heard of.

use hearth_core::page::Core;
use hearth_core::wire::call::GetMembers;
use hearth_core::{Action, Did, GroupId, Page, SeenTimeout, Seq};

use super::REFRESH_PATIENCE;
use super::Writes;
use crate::Error;
use crate::api::{Access, Change};
use crate::members::Member;
use crate::store::edits;

/// What this server could show of a thing at the moment when the member asked to change it.
pub(super) enum Shown {
    Core(Box<Core>),
    Timeout(SeenTimeout),
}

impl Shown {
    /// The member has not seen what the refresh brought. If an action would replace that, or open the group with it, it says so.
    pub(super) fn amend(self, now: Option<&Core>, action: Action) -> Action {
        let mut earlier = action.clone();
        let clashes = match (&mut earlier, self) {
            (Action::Timeout { saw: Some(saw), .. }, Self::Timeout(seen)) => {
                std::mem::replace(saw, seen) != seen
            }
            (
                Action::LimitChannel {
                    channel,
                    slow: Some(_),
                    saw: Some(saw),
                    ..
                },
                Self::Core(old),
            ) => {
                let seen = old.channel(channel).map_or(*saw, |it| it.1.limits());
                std::mem::replace(saw, seen).slow != seen.slow
            }
            (
                Action::SetProfile { saw: Some(saw), .. } | Action::SetDoor { saw: Some(saw), .. },
                Self::Core(old),
            ) => {
                let is_moved = std::mem::replace(saw, old.entrance()).joins_per_minute
                    != old.door.joins_per_minute;
                is_moved
                    && matches!(
                        action,
                        Action::SetDoor {
                            joins_per_minute: Some(_),
                            ..
                        }
                    )
                    || now.is_none_or(|it| Access::question_if_moved(&earlier, it).is_some())
            }
            _ => false,
        };
        if clashes { earlier } else { action }
    }
}

impl Writes {
    /// Call it before the view is refreshed for `change`.
    pub(super) async fn shown_before(
        &self,
        member: &Member,
        group: GroupId,
        change: &Change,
    ) -> Result<Option<Shown>, Error> {
        Ok(match *change {
            Change::SetProfile { saw, .. } | Change::SetDoor { saw, .. } => {
                let core = self.views.outlook(member, group).await?;
                core.map(|mut core| {
                    saw.unwrap_or_default().put_in(&mut core);
                    Shown::Core(core.into())
                })
            }
            Change::LimitChannel { .. } => self
                .views
                .outlook(member, group)
                .await?
                .map(|it| Shown::Core(it.into())),
            // Whoever lifts a timeout knows of one, even if this server has yet to.
            Change::Timeout {
                member: whose,
                lasts_ms,
                ..
            } => {
                let seen = self.seen_timeout(member, group, whose).await?;
                (lasts_ms > 0 || seen != SeenTimeout::Until(0)).then_some(Shown::Timeout(seen))
            }
            _ => None,
        })
    }

    /// Fills in an action's `saw` from the member's outlook.
    pub(super) async fn with_sight(
        &self,
        member: &Member,
        group: GroupId,
        core: Option<&Core>,
        mut action: Action,
    ) -> Result<Action, Error> {
        match &mut action {
            Action::SetProfile { profile, saw, .. } => {
                let entrance = core.map(Core::entrance);
                *saw = entrance.filter(|it| (it.public, it.open) != (profile.public, profile.open));
            }
            Action::SetDoor { saw, .. } => *saw = core.map(Core::entrance),
            Action::LimitChannel { channel, saw, .. } => {
                *saw = core.and_then(|it| Some(it.channel(channel)?.1.limits()));
            }
            Action::Timeout {
                member: whose, saw, ..
            } => {
                *saw = Some(self.seen_timeout(member, group, *whose).await?);
            }
            Action::Found { .. }
            | Action::HandOver { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::Leave { .. }
            | Action::SetName { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::AssignRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::GiveReason { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => {}
        }
        Ok(action)
    }

    /// Someone's timeout as the member knows it: by their own last edit, if that is the newer news.
    async fn seen_timeout(
        &self,
        member: &Member,
        group: GroupId,
        whose: Did,
    ) -> Result<SeenTimeout, Error> {
        let (until_ms, seq) = self
            .known_timeout(member, group, whose)
            .await
            .unwrap_or_default();
        let did = member.did;
        let own = self
            .db
            .read(move |db| edits::shaping(db, &did, group, seq))
            .await?;
        let last = own.iter().rfind(
            |it| matches!(it.edit.action, Action::Timeout { member, .. } if member == whose),
        );
        Ok(last.map_or(SeenTimeout::Until(until_ms), |it| {
            SeenTimeout::Edit(it.id())
        }))
    }

    /// When someone's timeout ends, and as of which entry. The host is asked if the view lacks their row.
    async fn known_timeout(
        &self,
        member: &Member,
        group: GroupId,
        whose: Did,
    ) -> Option<(u64, Seq)> {
        let held = self
            .link
            .lock()
            .view_for(group, &member.did)
            .and_then(|view| {
                let row = view.pages().find_map(|(_, page)| match page {
                    Page::Members(rows) => rows.iter().find(|it| it.did == whose),
                    _ => None,
                });
                Some((row?.timeout.map_or(0, |it| it.until_ms), view.seq()))
            });
        if held.is_some() {
            return held;
        }
        let question = GetMembers {
            group,
            did: Some(whose),
            key: None,
            from: 0,
            limit: Some(1),
        };
        let reply = self
            .link
            .call_within(REFRESH_PATIENCE, &member.device, question)
            .await
            .ok()?;
        Some((reply.members.first()?.timeout_until.unwrap_or(0), reply.seq))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_does_not_claim_to_have_seen_what_came_while_it_was_made() {
        let mut old = Core::default();
        (old.profile.public, old.profile.open, old.door.approval) = (true, true, true);
        let (mut private, mut limited) = (old.clone(), old.clone());
        (private.profile.public, limited.door.joins_per_minute) = (false, 5);
        let opening = |seen: &Core| Action::SetDoor {
            approval: Some(false),
            joins_per_minute: None,
            saw: Some(seen.entrance()),
        };
        for (now, said) in [(&private, &old), (&limited, &limited)] {
            let shown = Shown::Core(old.clone().into());
            assert_eq!(shown.amend(Some(now), opening(now)), opening(said));
        }
    }
}
