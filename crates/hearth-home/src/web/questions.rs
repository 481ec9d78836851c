//! What a member must agree to before an edit is made. A question follows from the edit, and not
//! from the button, so it is the same the first time and when the edit is sent again.

use std::collections::HashMap;

use hearth_core::page::Core;
use hearth_core::{Action, Did, GroupId};

use super::gather::Group;
use crate::Error;
use crate::api::{Access, Change, Intended, Questions, Weigh};
use crate::members::Member;
use crate::views::{CONFIRM_PATIENCE, Visit};
use crate::web::App;

/// Requests that are weighed together.
const REQUESTS: usize = 8;

impl App {
    pub(crate) async fn weigh(&self, member: &Member, request: Weigh) -> Result<Questions, Error> {
        hearth_core::Invalid::within("the number of requests", request.requests.len(), REQUESTS)?;
        let (mut questions, mut changes) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        let mut saw = vec![None; request.requests.len()];
        for (intended, saw) in request.requests.into_iter().zip(&mut saw) {
            let (group, access) = match intended {
                Intended::Write(ref write) if let Change::Found { profile } = &write.change => {
                    questions.extend(Access::question_on_founding(profile));
                    continue;
                }
                Intended::Write(write) => {
                    let group = write.group.unwrap_or_default();
                    (
                        self.views.group_named(member, &group).await?,
                        Access::set_by(&write.change),
                    )
                }
                Intended::Resend(resend) => {
                    let again = self.writes.again(member, resend).await?;
                    questions.extend(self.question(member, again.group, again.action()).await?);
                    questions.extend_from_slice(&again.questions);
                    (again.group, Access::set_in(again.action()))
                }
            };
            if access != Access::default() {
                changes.entry(group).or_default().push((access, saw));
            }
        }
        for (group, changes) in changes {
            // The host is not waited for. An edit says what its author saw, and fails if that has changed.
            let core = match self.views.outlook(member, group).await? {
                Some(core) => core,
                None => (self.views.current_outlook(member, group, CONFIRM_PATIENCE)).await?,
            };
            let (mut seen, (changes, slots)): (_, (Vec<_>, Vec<_>)) =
                (Access::held_in(&core), changes.into_iter().unzip());
            questions.extend(Access::question_on_all(&changes, &core));
            // Each is made after those before it.
            for (change, saw) in changes.iter().zip(slots) {
                (*saw, seen) = (Some(seen), change.over(seen));
            }
        }
        questions.dedup();
        Ok(Questions { questions, saw })
    }

    async fn question(
        &self,
        member: &Member,
        group: GroupId,
        action: &Action,
    ) -> Result<Option<String>, Error> {
        let mut names = Default::default();
        if let Action::HandOver { member: did }
        | Action::Remove { member: did }
        | Action::Ban { member: did, .. }
        | Action::BanAndHide { member: did } = action
        {
            let confirmed = false;
            names = self
                .views
                .names(
                    Visit {
                        member,
                        group,
                        confirmed,
                    },
                    &[*did],
                )
                .await;
        }
        let core = self.views.outlook(member, group).await?.unwrap_or_default();
        let name = |did: &Did| {
            names
                .get(did)
                .cloned()
                .unwrap_or_else(|| Group::tag(did).into())
        };
        Ok(on(action, &core, name))
    }
}

/// The question before an action that is hard to undo.
pub(super) fn on(action: &Action, core: &Core, name: impl Fn(&Did) -> String) -> Option<String> {
    let fate = |did, fate| format!("{} {fate}", Group::with_tag(name(did), did));
    Some(match action {
        Action::Remove { member } => fate(member, "will be out of the group, but may join again."),
        Action::Ban { member, on: true } => {
            fate(member, "will be out of the group, and cannot join again.")
        }
        Action::BanAndHide { member } => fate(
            member,
            "will be banned, and all their posts, reactions and reports hidden until the ban is lifted.",
        ),
        Action::HandOver { member } => fate(
            member,
            "will own the group, which ends their timeout if they have one. Only they can hand it back. Your invites end, unless a role lets you invite. You can then read only those private channels whose roles you hold, and the reports only if a role lets you hide posts.",
        ),
        Action::Leave {} => format!(
            "Leave “{}”? Your posts stay until you retract them.",
            core.profile.name
        ),
        Action::CloseChannel { channel } => format!(
            "Close #{} for good? Its posts can still be read.",
            core.channel(channel).map_or("", |(_, it)| &it.name)
        ),
        Action::ClearReaction { emoji, .. } => {
            format!("Clear the reaction {emoji} from this post, whoever gave it?")
        }
        Action::Retract { .. } => RETRACT.into(),
        Action::Found { .. }
        | Action::SetProfile { .. }
        | Action::Join { .. }
        | Action::RequestJoin { .. }
        | Action::Approve { .. }
        | Action::SetDoor { .. }
        | Action::SetName { .. }
        | Action::GiveReason { .. }
        | Action::CreateInvite { .. }
        | Action::RevokeInvite { .. }
        | Action::CreateChannel { .. }
        | Action::CreatePrivateChannel { .. }
        | Action::RenameChannel { .. }
        | Action::LimitChannel { .. }
        | Action::CreateRole { .. }
        | Action::ChangeRole { .. }
        | Action::AssignRole { .. }
        | Action::Pin { .. }
        | Action::MovePin { .. }
        | Action::Unpin { .. }
        | Action::Hide { .. }
        | Action::Ban { .. }
        | Action::Timeout { .. }
        | Action::Post { .. }
        | Action::Revise { .. }
        | Action::React { .. }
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

pub(super) const RETRACT: &str = "Retract this post? Every version of it is erased for good.";
