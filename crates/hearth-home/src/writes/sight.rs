//! Saying in a change what its author saw, so that it cannot undo one that they never heard of.

use hearth_core::page::Core;
use hearth_core::wire::call::GetMembers;
use hearth_core::{Action, Did, GroupId, Page, SeenTimeout, Seq};

use super::REFRESH_PATIENCE;
use crate::Error;
use crate::home::Home;
use crate::members::Member;
use crate::store::edits;

impl Home {
    /// Fills in an action's `saw` from the member's outlook. A host that is too old for that would keep the
    /// edit waiting, so it is sent none.
    pub(super) async fn with_sight(
        &self,
        member: &Member,
        group: GroupId,
        outlook: Option<&Core>,
        mut action: Action,
    ) -> Result<Action, Error> {
        let is_heeded = !self.link.lock().host().ignores_sight;
        let core = outlook.filter(|_| is_heeded);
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
            } if is_heeded => {
                *saw = Some(self.seen_timeout(member, group, *whose).await?);
            }
            _ => {}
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
            .call_within(REFRESH_PATIENCE, &member.device, question)
            .await
            .ok()?;
        Some((reply.members.first()?.timeout_until.unwrap_or(0), reply.seq))
    }
}
