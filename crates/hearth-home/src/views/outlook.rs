//! What a member's next edit builds on.
//!
//! Offline, a member can found a group, open a channel, rename it and post there. Each edit must
//! name the ones before it, which no view shows yet. Their *outlook* is the view's core as it will
//! be if all their own edits are saved. It is used only to find ids, and is never shown as a view.

use std::time::Duration;

use hearth_core::page::{Core, Role};
use hearth_core::{Action, Did, EditId, Effect, Entry, GroupId, Page, PageKey, Seq};

use super::Views;
use crate::Error;
use crate::members::Member;
use crate::store::edits;

impl Views {
    /// A member's outlook, after waiting up to `patience` for the view to be confirmed.
    pub(crate) async fn current_outlook(
        &self,
        member: &Member,
        group: GroupId,
        patience: Duration,
    ) -> Result<Core, Error> {
        let visit = self.visit(member, group, patience).await?;
        self.outlook(member, group)
            .await?
            .ok_or_else(|| self.unseen(visit))
    }

    /// A member's outlook on a group, if they have a view of it or are founding it.
    pub(crate) async fn outlook(
        &self,
        member: &Member,
        group: GroupId,
    ) -> Result<Option<Core>, Error> {
        let did = member.did;
        let (mut page, seq) = {
            let mut link = self.link.lock();
            let view = link.view_for(group, &did);
            let held =
                view.and_then(|view| Some((view.page(PageKey::Core).ok()?.clone(), view.seq())));
            held.unwrap_or((Page::empty(PageKey::Core), 0))
        };
        let own = self
            .db
            .read(move |db| edits::shaping(db, &did, group, seq))
            .await?;
        for mut stored in own {
            // A change that directly follows an edit that only shut the group names the version before that.
            let version = page.core().and_then(|it| it.profile_version);
            if let Action::SetProfile { replaces, .. } = &mut stored.edit.action
                && let Some(version) = version.filter(|it| Some(it.id) == stored.edit.after)
            {
                *replaces = version.id;
            }
            foresee(
                &mut page,
                did,
                stored.id(),
                stored.seq(),
                &stored.edit.action,
            );
        }
        Ok(match page {
            Page::Core(core) if core.host.is_some() => Some(*core),
            _ => None,
        })
    }
}

/// Applies one of the member's edits, which has a number if it is saved.
fn foresee(page: &mut Page, author: Did, id: EditId, seq: Option<Seq>, action: &Action) {
    let Page::Core(core) = page else { return };
    if seq.is_some() {
        vacate_name(core, action);
    }
    let version = core.profile_version;
    if let Some(effect) = expected(core, id, action) {
        let entry = Entry {
            seq: seq.unwrap_or(Seq::MAX),
            time_ms: 0,
            id,
            author,
            effect,
        };
        page.apply(PageKey::Core, &entry);
    }
    // The host may have had another name or About to keep, which a change that named this edit would undo unseen.
    if let (Action::SetProfile { shuts: true, .. }, Page::Core(core)) = (action, page) {
        core.profile_version = version;
    }
}

/// A saved edit has the name that it gives. So whatever has that name in a view that is behind has lost it since.
#[expect(
    clippy::indexing_slicing,
    reason = "the numbers come from the same core"
)]
fn vacate_name(core: &mut Core, action: &Action) {
    match action {
        Action::RenameChannel { channel, name, .. }
            if is_free_for_channel(core, name, *channel) => {}
        Action::ChangeRole { role, spec, .. } if is_free_for_role(core, &spec.name, *role) => {}
        Action::CreateChannel { name }
        | Action::CreatePrivateChannel { name, .. }
        | Action::RenameChannel { name, .. } => {
            if let Some((number, _)) = core.channel_named(name) {
                core.channels[usize::from(number)].name.clear();
            }
        }
        Action::CreateRole { spec } | Action::ChangeRole { spec, .. } => {
            if let Some((number, _)) = core.role_named(&spec.name).and_then(|it| core.role(&it.id))
            {
                core.roles[usize::from(number)].spec.name.clear();
            }
        }
        Action::Found { .. }
        | Action::SetProfile { .. }
        | Action::HandOver { .. }
        | Action::Join { .. }
        | Action::RequestJoin { .. }
        | Action::Approve { .. }
        | Action::SetDoor { .. }
        | Action::Leave { .. }
        | Action::SetName { .. }
        | Action::GiveReason { .. }
        | Action::CreateInvite { .. }
        | Action::RevokeInvite { .. }
        | Action::CloseChannel { .. }
        | Action::LimitChannel { .. }
        | Action::AssignRole { .. }
        | Action::Pin { .. }
        | Action::MovePin { .. }
        | Action::Unpin { .. }
        | Action::Hide { .. }
        | Action::Remove { .. }
        | Action::Ban { .. }
        | Action::BanAndHide { .. }
        | Action::Timeout { .. }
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
}

/// The effect that an edit will have if it is saved. The view may show it before its verdict comes.
fn expected(core: &Core, id: EditId, action: &Action) -> Option<Effect> {
    Some(match action.clone() {
        Action::Found { host, profile } if core.host.is_none() => Effect::Found {
            host,
            profile,
            within: None,
        },
        Action::SetProfile { shuts: true, .. } => Effect::Profile {
            profile: action.profile_after(&core.profile)?,
        },
        Action::SetProfile {
            replaces,
            profile,
            saw,
            ..
        } if core.profile_version?.id == replaces && saw.is_none_or(|it| it == core.entrance()) => {
            Effect::Profile { profile }
        }
        Action::CreateChannel { name }
            if core.channel(&id).is_none() && is_free_for_channel(core, &name, id) =>
        {
            let channel = core.channels.len().try_into().ok()?;
            Effect::Channel {
                channel,
                name,
                role: None,
            }
        }
        Action::CreatePrivateChannel { name, role }
            if core.channel(&id).is_none() && is_free_for_channel(core, &name, id) =>
        {
            let (channel, role) = (
                core.channels.len().try_into().ok()?,
                Some(core.role(&role)?.0),
            );
            Effect::Channel {
                channel,
                name,
                role,
            }
        }
        Action::RenameChannel {
            channel,
            replaces,
            name,
        } if is_free_for_channel(core, &name, channel) => {
            let (channel, _) = core
                .channel(&channel)
                .filter(|(_, it)| it.version.id == replaces)?;
            Effect::Channel {
                channel,
                name,
                role: None,
            }
        }
        Action::CloseChannel { channel } => Effect::CloseChannel {
            channel: core.channel(&channel)?.0,
        },
        Action::LimitChannel {
            channel,
            read_only,
            slow,
            saw,
        } => {
            let (channel, old) = core
                .channel(&channel)
                .filter(|(_, old)| saw.is_none_or(|it| it == old.limits()))?;
            Effect::LimitChannel {
                channel,
                read_only: read_only.unwrap_or(old.read_only.is_some()),
                slow: slow.unwrap_or(old.slow),
            }
        }
        Action::SetDoor {
            approval,
            joins_per_minute,
            saw,
        } if saw.is_none_or(|it| it == core.entrance()) => Effect::Door {
            approval: approval.unwrap_or(core.door.approval),
            joins_per_minute: joins_per_minute.unwrap_or(core.door.joins_per_minute),
        },
        Action::CreateRole { spec }
            if core.role(&id).is_none() && is_free_for_role(core, &spec.name, id) =>
        {
            Effect::Role {
                role: core.roles.len().try_into().ok()?,
                spec,
                ends: Vec::new(),
            }
        }
        Action::ChangeRole {
            role,
            replaces,
            spec,
        } if is_free_for_role(core, &spec.name, role) => {
            let (role, _) = core
                .role(&role)
                .filter(|(_, it)| it.version.id == replaces)?;
            Effect::Role {
                role,
                spec,
                ends: Vec::new(),
            }
        }
        Action::Found { .. }
        | Action::SetProfile { .. }
        | Action::HandOver { .. }
        | Action::Join { .. }
        | Action::RequestJoin { .. }
        | Action::Approve { .. }
        | Action::SetDoor { .. }
        | Action::Leave { .. }
        | Action::SetName { .. }
        | Action::GiveReason { .. }
        | Action::CreateInvite { .. }
        | Action::RevokeInvite { .. }
        | Action::CreateChannel { .. }
        | Action::CreatePrivateChannel { .. }
        | Action::RenameChannel { .. }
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
        | Action::Timeout { .. }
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
        | Action::Prove { .. } => return None,
    })
}

/// Whether no open channel but the one with this id has the name.
fn is_free_for_channel(core: &Core, name: &str, id: EditId) -> bool {
    (core.channel_named(name)).is_none_or(|(_, it)| it.closed.is_some() || it.id == id)
}

/// The same for roles.
fn is_free_for_role(core: &Core, name: &str, id: EditId) -> bool {
    core.role_named(name).is_none_or(|it| it.id == id)
}

/// The role that a member means by an id or a name.
pub(crate) fn role_in<'a>(core: &'a Core, text: &str) -> Result<&'a Role, Error> {
    let by_id = text.parse().ok().and_then(|id| Some(core.role(&id)?.1));
    let found = by_id.or_else(|| core.role_named(text));
    if let (None, Some(found)) = (by_id, found) {
        let names = core.roles.iter().map(|it| &it.spec.name);
        crate::views::only_one("role", &found.spec.name, names)?;
    }
    found.ok_or_else(|| {
        Error::NotFound(format!(
            "the group has no role called \"{text}\"; see `hearth role list GROUP`"
        ))
    })
}

#[cfg(test)]
mod tests {
    use hearth_core::{ChannelNo, PublicKey};

    use super::*;

    /// Which of two channels "general" means, once the second is renamed to that.
    fn general_after_a_rename(seq: Option<Seq>) -> ChannelNo {
        let (mut page, author) = (Page::empty(PageKey::Core), Did::of(&PublicKey([1; 32])));
        let [general, staff, rename] = [1, 2, 3].map(|it| EditId([it; 28]));
        for (id, name) in [(general, "general"), (staff, "staff")] {
            let name = name.into();
            foresee(&mut page, author, id, None, &Action::CreateChannel { name });
        }
        let action = Action::RenameChannel {
            channel: staff,
            replaces: staff,
            name: "General".into(),
        };
        foresee(&mut page, author, rename, seq, &action);
        page.core().unwrap().channel_named("general").unwrap().0
    }

    #[test]
    fn only_a_saved_rename_takes_a_name_that_the_view_gives_to_another() {
        assert_eq!([None, Some(9)].map(general_after_a_rename), [0, 1]);
    }

    #[test]
    fn a_name_that_two_channels_have_means_neither() {
        let (mut page, author) = (Page::empty(PageKey::Core), Did::of(&PublicKey([1; 32])));
        for (id, name) in [(1, "plans"), (2, "other")] {
            let (id, name) = (EditId([id; 28]), name.into());
            foresee(&mut page, author, id, None, &Action::CreateChannel { name });
        }
        let mut core = page.core().unwrap().clone();
        core.channels[1].name = "plans".into();
        assert!(matches!(
            crate::views::channel_in(&core, "plans"),
            Err(Error::Invalid(_))
        ));
        assert!(crate::views::channel_in(&core, &EditId([2; 28]).to_string()).is_ok());
    }
}
