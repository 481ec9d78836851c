//! The core page: what every reader of a group holds.

use serde::{Deserialize, Serialize};

use super::{Door, KeyDigest, Member, PinList, Seal, pins, put, seal};
use crate::{
    ChannelNo, Did, EditId, Effect, Entry, GroupId, MemberNo, Note, Permission, Profile, PublicKey,
    RoleNo, RoleSpec, Seq, Standing, Within, text,
};

/// Everything about a group but its members and its posts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Core {
    /// The key that signs frames and checkpoints; null before the founding entry.
    pub host: Option<PublicKey>,
    /// The profile.
    pub profile: Profile,
    /// The entry that last set the profile; null before the founding entry.
    pub profile_version: Option<Version>,
    /// The owner, who has every permission and outranks everyone.
    pub owner: MemberNo,
    /// How many member numbers have been given.
    pub known: u32,
    /// How many members are active.
    pub active: u32,
    /// The channels, by number.
    pub channels: Vec<Channel>,
    /// The roles, by number.
    pub roles: Vec<Role>,
    /// The invites that are not revoked, ended or used up, oldest first.
    pub invites: Vec<Invite>,
    /// The pinned lists, oldest first.
    pub lists: Vec<PinList>,
    /// Who is let in, and how fast.
    pub door: Door,
    /// Those whose ban hides all their posts, sorted by DID. Every reader holds the core, so no page
    /// of posts has to change, however old it is and whenever it is loaded.
    pub hidden: Vec<HiddenAuthor>,
    /// What the group waits for, since its host lost data.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<Box<Seal>>,
    /// The private channel whose log this is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub within: Option<Within>,
    /// Whether the group has a [log of reports](Within::reports).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_reports: bool,
}

/// Someone all of whose posts are hidden.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenAuthor {
    /// Who they are.
    pub did: Did,
    /// The ban.
    pub seq: Seq,
    /// Their number, if the ban hides their reactions too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<MemberNo>,
}

/// The entry that last set an object. A change must name its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The entry's id.
    pub id: EditId,
    /// The entry's number.
    pub seq: Seq,
}

/// A channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Channel {
    /// The edit that created it.
    pub id: EditId,
    /// Its name, which no other open channel has.
    pub name: String,
    /// The entry that last named it.
    pub version: Version,
    /// The entry that closed it.
    pub closed: Option<Seq>,
    /// The entry that last limited it, while it is read-only.
    pub read_only: Option<Seq>,
    /// How many seconds must pass between one member's posts.
    pub slow: u16,
    /// If it is private, the role whose holders are in it. Its posts are then in a log of their own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private: Option<RoleNo>,
    #[serde(skip)]
    pub(crate) digest: KeyDigest,
}

impl Channel {
    /// The log that has its posts, if it is a private channel of `group`.
    pub fn private_log(&self, group: GroupId) -> Option<GroupId> {
        let channel = self.id;
        self.private.map(|_| Within { group, channel }.log())
    }
}

/// Who reads a private log, besides the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Readership {
    /// The holders of a role.
    Holders(RoleNo),
    /// Those who may hide posts.
    Moderators,
}

/// A role.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    /// The edit that created it.
    pub id: EditId,
    /// Its name, rank and permissions.
    pub spec: RoleSpec,
    /// The entry that last set those.
    pub version: Version,
    #[serde(skip)]
    pub(crate) digest: KeyDigest,
}

/// An invite.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    /// The edit that created it.
    pub id: EditId,
    /// Whoever holds this key's secret may join.
    pub key: PublicKey,
    /// How many more may join.
    pub uses: u32,
    /// When it ends, in milliseconds since 1970.
    pub expires: u64,
    /// Who made it. Version 1 of the rules did not say, and let it outlast their right to invite:
    /// see [`Core::backs_invite`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maker: Option<Did>,
}

impl Core {
    /// The channel that the edit `id` created.
    pub fn channel(&self, id: &EditId) -> Option<(ChannelNo, &Channel)> {
        (0..)
            .zip(&self.channels)
            .find(|(_, channel)| channel.id == *id)
    }

    /// The open channel whose name reads as this one does, or else the newest closed one.
    pub fn channel_named(&self, name: &str) -> Option<(ChannelNo, &Channel)> {
        let wanted = KeyDigest::of(name);
        [true, false].into_iter().find_map(|open| {
            let all = (0..self.channels.len() as ChannelNo)
                .zip(&self.channels)
                .rev();
            let alike = all.filter(|(_, channel)| {
                channel.closed.is_none() == open && channel.digest.get(&channel.name) == wanted
            });
            text::find(alike, name, |(_, channel)| &channel.name)
        })
    }

    /// The role that the edit `id` created.
    pub fn role(&self, id: &EditId) -> Option<(RoleNo, &Role)> {
        (0..).zip(&self.roles).find(|(_, role)| role.id == *id)
    }

    /// The role whose name reads as this one does.
    pub fn role_named(&self, name: &str) -> Option<&Role> {
        text::find(&self.roles, name, |role| &role.spec.name)
    }

    /// The list whose name reads as this one does.
    pub fn list_named(&self, name: &str) -> Option<&PinList> {
        self.list_like(name, text::same)
    }

    /// The same, where `same` says which names a version of the rules takes for one.
    pub(crate) fn list_like(&self, name: &str, same: fn(&str, &str) -> bool) -> Option<&PinList> {
        self.list(name).or_else(|| {
            let wanted = KeyDigest::of(name);
            let mut lists = self.lists.iter();
            lists.find(|list| list.digest.get(&list.name) == wanted && same(&list.name, name))
        })
    }

    /// The list of exactly this name.
    pub fn list(&self, name: &str) -> Option<&PinList> {
        self.lists.iter().find(|list| list.name == name)
    }

    /// The ban that hides all of `owner`'s posts.
    pub fn hides(&self, owner: &Did) -> Option<Seq> {
        Some(self.hidden_author(owner)?.seq)
    }

    /// Whether anyone may read the group. A seal that lists a lost change to private stands in for that.
    pub fn is_public(&self) -> bool {
        self.profile.public && !self.seal.as_ref().is_some_and(|it| it.misses_privacy())
    }

    /// Whether anything in the group is only for some members: all of it, a private channel, or its reports.
    pub fn has_secrets(&self) -> bool {
        !self.is_public() || self.has_reports || self.channels.iter().any(|it| it.private.is_some())
    }

    /// The logs of the private channels and the reports of `group`, whose core this is, each with who reads it.
    pub fn private_logs(&self, group: GroupId) -> impl Iterator<Item = (Within, Readership)> {
        let of = move |it: &Channel| {
            let within = Within {
                group,
                channel: it.id,
            };
            Some((within, Readership::Holders(it.private?)))
        };
        let reports = (Within::reports(group), Readership::Moderators);
        (self.channels.iter().filter_map(of)).chain(self.has_reports.then_some(reports))
    }

    /// Who reads a private log of this group's, if it is one.
    pub fn readership(&self, within: Within) -> Option<Readership> {
        match within.is_reports() {
            true => self.has_reports.then_some(Readership::Moderators),
            false => Some(Readership::Holders(
                self.channel(&within.channel)?.1.private?,
            )),
        }
    }

    /// Whether the member with this number and row reads that log. Its own rows may be [behind](crate::rules::private::arrears).
    pub fn lets_read(&self, within: Within, number: MemberNo, row: &Member) -> bool {
        let holds = |readers| match readers {
            Readership::Holders(role) => row.roles.contains(&role),
            Readership::Moderators => self.grants(&row.roles, Permission::Hide),
        };
        row.standing == Standing::Active
            && (self.readership(within)).is_some_and(|it| number == self.owner || holds(it))
    }

    /// The roles whose holders read a private log, as the owner does.
    pub fn roles_of(&self, readers: Readership) -> Vec<RoleNo> {
        match readers {
            Readership::Holders(role) => vec![role],
            Readership::Moderators => {
                let roles = 0..self.roles.len() as RoleNo;
                roles
                    .filter(|it| self.grants(&[*it], Permission::Hide))
                    .collect()
            }
        }
    }

    /// Whether a seal withholds the body that entry `version` pins.
    pub fn withholds(&self, version: Seq) -> bool {
        self.seal.as_ref().is_some_and(|it| it.withholds(version))
    }

    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub(crate) fn hidden_author(&self, did: &Did) -> Option<&HiddenAuthor> {
        Some(&self.hidden[self.hidden_place(did).ok()?])
    }

    /// The members whose reactions a ban hides, sorted.
    pub fn hidden_reactors(&self) -> Vec<MemberNo> {
        let mut members: Vec<_> = self.hidden.iter().filter_map(|it| it.member).collect();
        members.sort_unstable();
        members
    }

    /// Whether the invite that is entry `made` still has its maker behind it, given their number,
    /// the entry that last set their standing, and their roles.
    pub fn backs_invite(&self, made: Seq, maker: MemberNo, since: Seq, roles: &[RoleNo]) -> bool {
        since < made && self.permits(maker, roles, Permission::Invite)
    }

    fn hidden_place(&self, did: &Did) -> Result<usize, usize> {
        (self.hidden).binary_search_by(|held| held.did.as_str().cmp(did.as_str()))
    }

    /// The rank of the member with this number and these roles. The owner outranks every role.
    pub fn rank(&self, number: MemberNo, roles: &[RoleNo]) -> u32 {
        if number == self.owner {
            return u32::MAX;
        }
        let ranks = self.specs(roles).map(|spec| spec.rank);
        ranks.max().unwrap_or(0).into()
    }

    /// Whether the member with this number and these roles holds `permission`.
    pub fn permits(&self, number: MemberNo, roles: &[RoleNo], permission: Permission) -> bool {
        number == self.owner || self.grants(roles, permission)
    }

    /// Whether any of these roles has `permission`.
    pub(crate) fn grants(&self, roles: &[RoleNo], permission: Permission) -> bool {
        let mut specs = self.specs(roles);
        specs.any(|spec| spec.permissions.contains(&permission))
    }

    fn specs(&self, roles: &[RoleNo]) -> impl Iterator<Item = &RoleSpec> {
        (roles.iter()).filter_map(|&role| Some(&self.roles.get(usize::from(role))?.spec))
    }

    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub(super) fn apply(&mut self, entry: &Entry) {
        let version = Version {
            id: entry.id,
            seq: entry.seq,
        };
        self.door.apply(entry);
        self.has_reports |= entry.note() == Some(&Note::Reports {});
        if let ends @ [_, ..] = entry.effect.ends() {
            self.invites.retain(|held| !ends.contains(&held.id));
        }
        match &entry.effect {
            Effect::Found {
                host,
                profile,
                within,
            } => {
                self.within = *within;
                self.channels.extend(within.map(|it| Channel {
                    id: it.channel,
                    name: profile.name.clone(),
                    version,
                    closed: None,
                    read_only: None,
                    slow: 0,
                    private: None,
                    digest: KeyDigest::default(),
                }));
                (self.host, self.known, self.active) = (Some(*host), 1, 1);
                (self.profile, self.profile_version) = (profile.clone(), Some(version));
            }
            Effect::Profile { profile } => {
                (self.profile, self.profile_version) = (profile.clone(), Some(version))
            }
            Effect::Owner { member, .. } => self.owner = *member,
            Effect::Standing {
                did,
                from,
                to,
                invite,
                hides,
                hides_reactions,
                member,
                ..
            } => {
                let (did, seq) = (*did, entry.seq);
                let member = hides_reactions.then_some(*member);
                match (self.hidden_place(&did), hides) {
                    (Err(place), true) => {
                        self.hidden.insert(place, HiddenAuthor { did, seq, member })
                    }
                    (Ok(place), true) => self.hidden[place].member = member,
                    (Ok(place), false) => _ = self.hidden.remove(place),
                    _ => {}
                }
                self.known = self.known.saturating_add(from.is_none().into());
                let change =
                    i32::from(*to == Standing::Active) - i32::from(*from == Some(Standing::Active));
                self.active = self.active.saturating_add_signed(change);
                if let Some(used) = self
                    .invites
                    .iter_mut()
                    .find(|held| Some(held.id) == *invite)
                {
                    used.uses = used.uses.saturating_sub(1);
                    self.invites.retain(|held| held.uses > 0);
                }
            }
            &Effect::CreateInvite { key, expires, .. } if entry.is_reset() => {
                for held in self.invites.iter_mut().filter(|held| held.key == key) {
                    held.expires = held.expires.min(expires);
                }
            }
            &Effect::CreateInvite {
                key,
                uses,
                expires,
                maker,
            } => {
                self.invites.retain(|held| held.expires > entry.time_ms);
                self.invites.push(Invite {
                    id: entry.id,
                    key,
                    uses,
                    expires,
                    maker,
                });
            }
            Effect::RevokeInvite { invite } => self.invites.retain(|held| held.id != *invite),
            Effect::Channel {
                channel,
                name,
                role,
            } => {
                if self.within.is_some() {
                    self.profile.name.clone_from(name);
                }
                put(&mut self.channels, usize::from(*channel), |old| Channel {
                    id: old.map_or(entry.id, |old| old.id),
                    name: name.clone(),
                    version,
                    closed: old.and_then(|old| old.closed),
                    read_only: old.and_then(|old| old.read_only),
                    slow: old.map_or(0, |old| old.slow),
                    private: old.map_or(*role, |old| old.private),
                    digest: KeyDigest::default(),
                })
            }
            &Effect::LimitChannel {
                channel,
                read_only,
                slow,
            } => {
                if let Some(channel) = self.channels.get_mut(usize::from(channel)) {
                    (channel.read_only, channel.slow) = (read_only.then_some(entry.seq), slow);
                }
            }
            Effect::CloseChannel { channel } => {
                if let Some(channel) = self.channels.get_mut(usize::from(*channel)) {
                    channel.closed = Some(entry.seq);
                }
            }
            Effect::Role { role, spec, .. } => {
                put(&mut self.roles, usize::from(*role), |old| Role {
                    id: old.map_or(entry.id, |old| old.id),
                    spec: spec.clone(),
                    digest: KeyDigest::default(),
                    version,
                })
            }
            Effect::Abandon {
                seal: Some(step), ..
            } => seal::apply(&mut self.seal, entry, step),
            _ => pins::apply(&mut self.lists, entry),
        }
    }
}
