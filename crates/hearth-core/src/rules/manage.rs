//! Changes to the core: the profile, channels and roles.

use serde::Serialize;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::decide::{Case, Halt, Ruling, Sameness, ensure, unless};
use super::{Ledger, Memo};
use crate::page::{KeyDigest, Version};
use crate::{
    Action, ChannelNo, EditId, Effect, MemberNo, PageKey, Permission, PublicKey, Reason, Rejection,
    RoleNo, RoleSpec, limits,
};

/// The object that a change is for, and the version that it replaces. `None` creates one.
type Change<'a> = Option<(&'a EditId, &'a EditId)>;

/// Names what came before an edit that only shut the group.
#[derive(Serialize)]
struct Beneath(EditId);

#[derive(Clone, Copy, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
struct Shutting {
    /// The version whose name and About it kept.
    whole: EditId,
    key: PublicKey,
    /// The version since which only that key has shut the group.
    alone_since: EditId,
}

impl Memo for Beneath {
    const KIND: &str = "beneath";
    type Value = Shutting;
}

/// Takes note of a new edit that `key` has signed, and that is about to be saved.
pub(super) fn note<L: Ledger>(
    ledger: &mut L,
    (id, key): (EditId, PublicKey),
    action: &Action,
) -> Result<(), L::Error> {
    if matches!(action, Action::SetProfile { shuts: true, .. })
        && let Some(now) = (ledger.page(PageKey::Core)?.core()).and_then(|it| it.profile_version)
    {
        let last = Beneath(now.id).get(ledger)?;
        let shutting = Shutting {
            whole: last.map_or(now.id, |it| it.whole),
            key,
            alone_since: (last.filter(|it| it.key == key)).map_or(now.id, |it| it.alone_since),
        };
        Beneath(id).put(ledger, &shutting);
    }
    Ok(())
}

impl<L: Ledger> Case<'_, L> {
    /// An author cannot know what their own pending edit that only shuts will keep. So their next change names the
    /// version before it. That is current too, unless the change would move an entrance that its author has not seen,
    /// or open what another key has shut since.
    #[expect(clippy::expect_used, reason = "the group is founded")]
    pub(super) fn set_profile(&mut self, actor: MemberNo, action: &Action) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Profile)?;
        let core = self.core()?;
        let (now, version) = (core.entrance(), core.profile_version);
        let version = version.expect("the group is founded");
        let profile = action.profile_after(&core.profile);
        let profile = profile.ok_or(Reason::WrongTarget)?;
        if let &Action::SetProfile {
            replaces,
            saw,
            shuts: false,
            ..
        } = action
            && let Err(conflict) = is_current(version, &replaces)
        {
            let mut beneath = |it| Beneath(it).get(self.ledger).map_err(Halt::Storage);
            let (last, named) = (beneath(version.id)?, beneath(replaces)?);
            let is_same =
                last.map_or(version.id, |it| it.whole) == named.map_or(replaces, |it| it.whole);
            let is_seen =
                saw == Some(now) || (profile.public, profile.open) == (now.public, now.open);
            // What its author saw may be their own shutting, which looks just like another's.
            let undoes_another = (profile.public && !now.public || profile.open && !now.open)
                && !last.is_some_and(|it| {
                    it.key == self.signer.key && (it.alone_since == replaces || named == last)
                });
            if !(is_seen && is_same) || undoes_another {
                return Err(conflict.into());
            }
        }
        Ok(Effect::Profile { profile })
    }

    pub(super) fn name_channel(
        &mut self,
        actor: MemberNo,
        change: Change,
        name: &str,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Channels)?;
        let mut same = self.sameness();
        let core = self.core()?;
        let mut channel = core.channels.len() as ChannelNo;
        if let Some((id, replaces)) = change {
            let (number, found) = core.channel(id).ok_or(Reason::WrongTarget)?;
            unless(found.closed, Reason::ChannelClosed)?;
            is_current(found.version, replaces)?;
            channel = number;
            same = sameness_after(same, &found.name, name);
        }
        let wanted = KeyDigest::of(name);
        let rival = (0..).zip(&core.channels).find(|(number, other)| {
            channel != *number
                && other.closed.is_none()
                && other.digest.get(&other.name) == wanted
                && same(&other.name, name)
        });
        unless(rival.map(|(_, other)| other.version.seq), Reason::NameTaken)?;
        ensure(
            usize::from(channel) < limits::CHANNELS,
            Reason::LimitReached,
        )?;
        Ok(Effect::Channel {
            channel,
            name: name.into(),
            role: None,
        })
    }

    /// Makes the channel that `effect` creates a private one.
    pub(super) fn for_holders(&mut self, mut effect: Effect, id: &EditId) -> Ruling<Effect, L> {
        let core = self.core()?;
        let (number, _) = core.role(id).ok_or(Reason::WrongTarget)?;
        let private = core.channels.iter().filter(|it| it.private.is_some());
        ensure(
            private.count() < limits::PRIVATE_CHANNELS,
            Reason::LimitReached,
        )?;
        if let Effect::Channel { role, .. } = &mut effect {
            *role = Some(number);
        }
        Ok(effect)
    }

    pub(super) fn close_channel(&mut self, actor: MemberNo, id: &EditId) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Channels)?;
        let (channel, found) = self.core()?.channel(id).ok_or(Reason::WrongTarget)?;
        unless(found.closed, Reason::ChannelClosed)?;
        Ok(Effect::CloseChannel { channel })
    }

    pub(super) fn limit_channel(
        &mut self,
        actor: MemberNo,
        id: &EditId,
        read_only: Option<bool>,
        slow: Option<u16>,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Channels)?;
        let (channel, found) = self.core()?.channel(id).ok_or(Reason::WrongTarget)?;
        unless(found.closed, Reason::ChannelClosed)?;
        let old = (found.read_only.is_some(), found.slow);
        let (read_only, slow) = (read_only.unwrap_or(old.0), slow.unwrap_or(old.1));
        ensure((read_only, slow) != old, Reason::NoChange)?;
        Ok(Effect::LimitChannel {
            channel,
            read_only,
            slow,
        })
    }

    pub(super) fn set_role(
        &mut self,
        actor: MemberNo,
        change: Change,
        spec: &RoleSpec,
    ) -> Ruling<Effect, L> {
        let rank = self.permitted(actor, Permission::Roles)?;
        self.may_wield(actor, rank, spec)?;
        let mut same = self.sameness();
        let core = self.core()?;
        let mut role = core.roles.len() as RoleNo;
        if let Some((id, replaces)) = change {
            let (number, found) = core.role(id).ok_or(Reason::WrongTarget)?;
            ensure(u32::from(found.spec.rank) < rank, Reason::NotPermitted)?;
            is_current(found.version, replaces)?;
            role = number;
            same = sameness_after(same, &found.spec.name, &spec.name);
        }
        let wanted = KeyDigest::of(&spec.name);
        let rival = (0..).zip(&core.roles).find(|(number, other)| {
            role != *number
                && other.digest.get(&other.spec.name) == wanted
                && same(&other.spec.name, &spec.name)
        });
        unless(rival.map(|(_, other)| other.version.seq), Reason::NameTaken)?;
        ensure(usize::from(role) < limits::ROLES, Reason::LimitReached)?;
        Ok(Effect::Role {
            role,
            spec: spec.clone(),
            ends: Vec::new(),
        })
    }

    /// Nobody defines or hands out a role that is not below their own `rank`, or that has a
    /// permission which they lack.
    pub(super) fn may_wield(
        &mut self,
        actor: MemberNo,
        rank: u32,
        spec: &RoleSpec,
    ) -> Ruling<(), L> {
        ensure(u32::from(spec.rank) < rank, Reason::NotPermitted)?;
        for &permission in &spec.permissions {
            self.permitted(actor, permission)?;
        }
        Ok(())
    }
}

/// Version 1 let two objects have names that read the same. Each may keep its own, so a change that
/// brings no new name is held only against exact rivals.
fn sameness_after(same: Sameness, old: &str, new: &str) -> Sameness {
    if same(old, new) { |a, b| a == b } else { same }
}

fn is_current(version: Version, replaces: &EditId) -> Result<(), Rejection> {
    unless(
        (version.id != *replaces).then_some(version.seq),
        Reason::Conflict,
    )
}
