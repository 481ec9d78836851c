//! The group's profile, invites, channels and roles.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use hearth_core::{
    Action, ChannelNo, EditId, Effect, Entry, Invitation, Permission, Profile, PublicKey, Reason,
    RoleNo, RoleSpec, Seq, limits, text,
};

use super::{Judgment, Model, Print, Request, end_ms};

#[derive(Default)]
pub(super) struct Settings {
    /// The founding edit, which is the profile's first version.
    founding: Option<EditId>,
    pub(super) public: bool,
    pub(super) open: bool,
    invites: HashMap<EditId, Invite>,
    pub(super) channels: HashMap<EditId, Channel>,
    pub(super) roles: HashMap<EditId, Role>,
    /// The current version of the profile and of each channel and role, if it is not the first.
    versions: HashMap<EditId, (EditId, Seq)>,
}

struct Invite {
    key: PublicKey,
    /// None are left once it is revoked.
    uses: u32,
    expires_ms: u64,
    maker: Print,
    seq: Seq,
}

impl Settings {
    /// Gives the invite with this key another end.
    pub(super) fn move_invite(
        &mut self,
        key: PublicKey,
        moved: impl Fn(u64) -> u64,
    ) -> Option<Effect> {
        let invite = (self.invites.values_mut()).find(|it| it.key == key && it.uses > 0)?;
        invite.expires_ms = moved(invite.expires_ms);
        Some(Effect::CreateInvite {
            key,
            uses: invite.uses,
            expires: invite.expires_ms,
            maker: None,
        })
    }
}

pub(super) struct Channel {
    pub(super) number: ChannelNo,
    name: String,
    /// The entry that closed it.
    pub(super) closed: Option<Seq>,
    pub(super) posts: u32,
}

pub(super) struct Role {
    pub(super) number: RoleNo,
    pub(super) spec: RoleSpec,
}

impl Settings {
    pub(super) fn found(&mut self, id: EditId, profile: &Profile) {
        (self.founding, self.open) = (Some(id), profile.open);
        self.public = profile.public;
    }

    /// Objects unless the group lets in someone who shows this.
    pub(super) fn judge_entry(
        &self,
        invitation: Option<&Invitation>,
        approval: bool,
        times_ms: &RangeInclusive<u64>,
        judgment: &mut Judgment,
    ) {
        if self.open && !approval {
            return;
        }
        let Some(given) = invitation else {
            return judgment.object(if approval {
                Reason::ApprovalRequired
            } else {
                Reason::InviteRequired
            });
        };
        let invite = self.invites.get(&given.invite);
        let valid = invite.is_some_and(|invite| {
            invite.key == given.key && invite.uses > 0 && *times_ms.end() < invite.expires_ms
        });
        judgment.object_if(!valid, Reason::InviteInvalid);
    }

    /// Counts a join against its invite, and returns the invite. An open group uses none up.
    pub(super) fn use_invite(
        &mut self,
        invitation: Option<&Invitation>,
        approval: bool,
    ) -> Option<EditId> {
        let id = invitation.filter(|_| approval || !self.open)?.invite;
        let invite = self.invites.get_mut(&id)?;
        invite.uses = invite.uses.saturating_sub(1);
        Some(id)
    }

    /// Objects unless `replaces` is the current version of `object`.
    fn judge_version(&self, object: &EditId, replaces: &EditId, judgment: &mut Judgment) {
        match self.versions.get(object) {
            Some((current, seq)) if current != replaces => {
                judgment.object_naming(Reason::Conflict, *seq)
            }
            Some(_) => {}
            None => judgment.object_if(object != replaces, Reason::Conflict),
        }
    }

    /// Objects if an open channel other than `own` has this name.
    fn judge_channel_name(&self, name: &str, own: &EditId, judgment: &mut Judgment) {
        let mut others = self.channels.iter().filter(|(id, _)| *id != own);
        let taken =
            others.any(|(_, other)| other.closed.is_none() && text::same(&other.name, name));
        judgment.object_if(taken, Reason::NameTaken);
    }
}

impl Model {
    pub(super) fn judge_settings(&self, request: &Request, now_ms: u64, judgment: &mut Judgment) {
        let (settings, author) = (&self.settings, request.author);
        match &request.edit.action {
            Action::SetProfile { replaces, .. } => {
                self.require(author, Permission::Profile, judgment);
                if let Some(founding) = &settings.founding {
                    settings.judge_version(founding, replaces, judgment);
                }
            }
            Action::CreateInvite { .. } => {
                self.require(author, Permission::Invite, judgment);
                let unspent = settings.invites.values().filter(|invite| invite.uses > 0);
                if unspent.count() >= limits::INVITES {
                    judgment.tolerate(Reason::LimitReached);
                }
            }
            Action::RevokeInvite { invite } => {
                self.require(author, Permission::Invite, judgment);
                let invite = settings.invites.get(invite).filter(|it| it.uses > 0);
                judgment.object_if(invite.is_none(), Reason::InviteInvalid);
                if invite.is_some_and(|invite| invite.expires_ms <= now_ms) {
                    judgment.tolerate(Reason::InviteInvalid);
                }
            }
            Action::CreateChannel { name } => {
                self.require(author, Permission::Channels, judgment);
                settings.judge_channel_name(name, &request.id, judgment);
                let full = settings.channels.len() >= limits::CHANNELS;
                judgment.object_if(full, Reason::LimitReached);
            }
            Action::RenameChannel {
                channel,
                replaces,
                name,
            } => {
                self.require(author, Permission::Channels, judgment);
                self.judge_open(channel, judgment);
                settings.judge_version(channel, replaces, judgment);
                settings.judge_channel_name(name, channel, judgment);
            }
            Action::CloseChannel { channel } => {
                self.require(author, Permission::Channels, judgment);
                self.judge_open(channel, judgment);
            }
            Action::CreateRole { spec } => {
                self.judge_spec(request, &request.id, spec, judgment);
                let full = settings.roles.len() >= limits::ROLES;
                judgment.object_if(full, Reason::LimitReached);
            }
            Action::ChangeRole {
                role,
                replaces,
                spec,
            } => {
                self.judge_spec(request, role, spec, judgment);
                settings.judge_version(role, replaces, judgment);
                match settings.roles.get(role) {
                    Some(role) => {
                        let too_high = u32::from(role.spec.rank) >= self.rank(author);
                        judgment.object_if(too_high, Reason::NotPermitted);
                    }
                    None => judgment.object(Reason::WrongTarget),
                }
            }
            _ => {}
        }
    }

    /// Objects unless `channel` is an open channel.
    pub(super) fn judge_open(&self, channel: &EditId, judgment: &mut Judgment) {
        match self.settings.channels.get(channel).map(|it| it.closed) {
            Some(None) => {}
            Some(Some(seq)) => judgment.object_naming(Reason::ChannelClosed, seq),
            None => judgment.object(Reason::WrongTarget),
        }
    }

    /// Objects unless the author may give the role `own` this definition.
    fn judge_spec(
        &self,
        request: &Request,
        own: &EditId,
        spec: &RoleSpec,
        judgment: &mut Judgment,
    ) {
        self.require_above(request.author, spec, judgment);
        let mut others = self.settings.roles.iter().filter(|(id, _)| *id != own);
        let taken = others.any(|(_, other)| text::same(&other.spec.name, &spec.name));
        judgment.object_if(taken, Reason::NameTaken);
    }

    /// Ends the invites of those who may not invite now, and lists them in an effect on people.
    pub(super) fn end_invites(&mut self, mut effect: Effect, entry: &Entry) -> Effect {
        let (Effect::Standing { ends, .. }
        | Effect::Owner { ends, .. }
        | Effect::AssignRole { ends, .. }
        | Effect::Role { ends, .. }) = &mut effect
        else {
            return effect;
        };
        let invites = self.settings.invites.iter();
        let lost =
            invites.filter(|(_, it)| it.uses > 0 && !self.holds(it.maker, Permission::Invite));
        let mut lost: Vec<_> = lost.map(|(id, it)| (it.seq, *id, it.expires_ms)).collect();
        lost.sort_unstable();
        for (_, id, expires_ms) in lost {
            self.settings.invites.remove(&id);
            // When an expired invite leaves the core is no part of the rules.
            if expires_ms > entry.time_ms || entry.effect.ends().contains(&id) {
                ends.push(id);
            }
        }
        effect
    }

    pub(super) fn apply_to_settings(&mut self, request: &Request, entry: &Entry) -> Option<Effect> {
        let (settings, version) = (&mut self.settings, (entry.id, entry.seq));
        Some(match request.edit.action.clone() {
            Action::SetProfile { profile, .. } => {
                settings.versions.insert(settings.founding?, version);
                (settings.public, settings.open) = (profile.public, profile.open);
                Effect::Profile { profile }
            }
            Action::CreateInvite {
                key,
                uses,
                expires,
                lasts,
            } => {
                let expires = end_ms(entry.time_ms, expires, lasts);
                let invite = Invite {
                    key,
                    uses,
                    expires_ms: expires,
                    maker: request.author,
                    seq: entry.seq,
                };
                settings.invites.insert(entry.id, invite);
                Effect::CreateInvite {
                    key,
                    uses,
                    expires,
                    maker: Some(entry.author),
                }
            }
            Action::RevokeInvite { invite } => {
                settings.invites.get_mut(&invite)?.uses = 0;
                Effect::RevokeInvite { invite }
            }
            Action::CreateChannel { name } => {
                let channel = settings.channels.len() as ChannelNo;
                let made = Channel {
                    number: channel,
                    name: name.clone(),
                    closed: None,
                    posts: 0,
                };
                settings.channels.insert(entry.id, made);
                Effect::Channel {
                    channel,
                    name,
                    role: None,
                }
            }
            Action::RenameChannel { channel, name, .. } => {
                settings.versions.insert(channel, version);
                let renamed = settings.channels.get_mut(&channel)?;
                renamed.name.clone_from(&name);
                let channel = renamed.number;
                Effect::Channel {
                    channel,
                    name,
                    role: None,
                }
            }
            Action::CloseChannel { channel } => {
                let closed = settings.channels.get_mut(&channel)?;
                closed.closed = Some(entry.seq);
                let channel = closed.number;
                Effect::CloseChannel { channel }
            }
            Action::CreateRole { spec } => {
                let role = settings.roles.len() as RoleNo;
                let made = Role {
                    number: role,
                    spec: spec.clone(),
                };
                settings.roles.insert(entry.id, made);
                Effect::Role {
                    role,
                    spec,
                    ends: Vec::new(),
                }
            }
            Action::ChangeRole { role, spec, .. } => {
                settings.versions.insert(role, version);
                let changed = settings.roles.get_mut(&role)?;
                changed.spec.clone_from(&spec);
                let role = changed.number;
                Effect::Role {
                    role,
                    spec,
                    ends: Vec::new(),
                }
            }
            _ => return None,
        })
    }
}
