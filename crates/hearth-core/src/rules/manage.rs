//! Changes to the core: the profile, invites, channels and roles.

use super::Ledger;
use super::decide::{Case, Ruling, ensure, unless};
use crate::page::Version;
use crate::{
    ChannelNo, EditId, Effect, MemberNo, Permission, Profile, PublicKey, Reason, Rejection, RoleNo,
    RoleSpec, limits,
};

/// The object that a change is for, and the version that it replaces. `None` creates one.
type Change<'a> = Option<(&'a EditId, &'a EditId)>;

impl<L: Ledger> Case<'_, L> {
    pub(super) fn set_profile(
        &mut self,
        actor: MemberNo,
        replaces: &EditId,
        profile: &Profile,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Profile)?;
        is_current(
            self.core()?.profile_version.expect("the group is founded"),
            replaces,
        )?;
        Ok(Effect::Profile {
            profile: profile.clone(),
        })
    }

    pub(super) fn create_invite(
        &mut self,
        actor: MemberNo,
        key: PublicKey,
        uses: u32,
        expires: u64,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Invite)?;
        let now_ms = self.now_ms;
        let in_force = self
            .core()?
            .invites
            .iter()
            .filter(|held| held.expires > now_ms)
            .count();
        ensure(in_force < limits::INVITES, Reason::LimitReached)?;
        Ok(Effect::CreateInvite { key, uses, expires })
    }

    pub(super) fn revoke_invite(&mut self, actor: MemberNo, invite: EditId) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Invite)?;
        ensure(
            self.core()?.invites.iter().any(|held| held.id == invite),
            Reason::InviteInvalid,
        )?;
        Ok(Effect::RevokeInvite { invite })
    }

    pub(super) fn name_channel(
        &mut self,
        actor: MemberNo,
        change: Change,
        name: &str,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Channels)?;
        let core = self.core()?;
        let mut channel = core.channels.len() as ChannelNo;
        if let Some((id, replaces)) = change {
            let (number, found) = core.channel(id).ok_or(Reason::WrongTarget)?;
            unless(found.closed, Reason::ChannelClosed)?;
            is_current(found.version, replaces)?;
            channel = number;
        }
        let rival = core
            .channel_named(name)
            .filter(|(number, other)| *number != channel && other.closed.is_none());
        unless(rival.map(|(_, other)| other.version.seq), Reason::NameTaken)?;
        ensure(
            usize::from(channel) < limits::CHANNELS,
            Reason::LimitReached,
        )?;
        Ok(Effect::Channel {
            channel,
            name: name.into(),
        })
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
        let core = self.core()?;
        let mut role = core.roles.len() as RoleNo;
        if let Some((id, replaces)) = change {
            let (number, found) = core.role(id).ok_or(Reason::WrongTarget)?;
            ensure(u32::from(found.spec.rank) < rank, Reason::NotPermitted)?;
            is_current(found.version, replaces)?;
            role = number;
        }
        let rival = (0..)
            .zip(&core.roles)
            .find(|(number, other)| role != *number && other.spec.name == spec.name);
        unless(rival.map(|(_, other)| other.version.seq), Reason::NameTaken)?;
        ensure(usize::from(role) < limits::ROLES, Reason::LimitReached)?;
        Ok(Effect::Role {
            role,
            spec: spec.clone(),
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

fn is_current(version: Version, replaces: &EditId) -> Result<(), Rejection> {
    unless(
        (version.id != *replaces).then_some(version.seq),
        Reason::Conflict,
    )
}
