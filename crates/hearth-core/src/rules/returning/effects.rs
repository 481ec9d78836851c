//! What each kind of returning edit does. A rejection here makes it void.
//!
//! Where the usual rule does the right thing with permission waived, it is used as it is. From version 5
//! of the rules, the kinds that are [ranked](super::ranking) do not come here.

use std::cmp::Ordering::{self, Equal};

use super::trail::{Order, Rank, Subject};
use super::wait;
use crate::log::entry::{Posted, Revised};
use crate::rules::decide::{Case, Halt, Names, Ruling, ensure, unless};
use crate::rules::posts::as_post;
use crate::rules::{Ledger, Made, seal};
use crate::{
    Action, ChannelNo, Content, EditId, Effect, MemberNo, PageKey, PostAt, Profile, Reason, RoleNo,
    RoleSpec, Standing, limits, text,
};

impl<L: Ledger> Case<'_, L> {
    pub(super) fn effect_again(&mut self, action: &Action, rank: Rank) -> Ruling<Effect, L> {
        let author = self.signer.did;
        let (did, to) = match *action {
            Action::Retract { post } => return self.retract(post),
            Action::Abandon { edit } => return self.abandon(edit),
            Action::RevokeKey { key, .. } => return self.revoke_key(key),
            // What was asked of one seal means nothing to the next.
            Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::Prove { .. }
            | Action::EndSeal { .. } => {
                return Err(Reason::NoChange.into());
            }
            Action::Join { ref invitation } => {
                let joined = self.stand_again(author, Standing::Active, false, rank);
                return match invitation {
                    Some(given) => self.use_again(given.invite, joined),
                    None => joined,
                };
            }
            Action::RequestJoin {} => (author, Standing::Requested),
            Action::Leave {} => (author, Standing::Left),
            Action::Approve { member, on: true } => (member, Standing::Active),
            Action::Approve { member, .. } | Action::Remove { member } => {
                (member, Standing::Removed)
            }
            Action::Ban { member, on: false } => (member, Standing::Left),
            Action::Ban { member, .. } | Action::BanAndHide { member } => {
                (member, Standing::Banned)
            }
            Action::Found { .. }
            | Action::SetProfile { .. }
            | Action::HandOver { .. }
            | Action::SetDoor { .. }
            | Action::SetName { .. }
            | Action::GiveReason { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::LimitChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::AssignRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Timeout { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. } => {
                let Some(actor) = self.signer.known.member else {
                    return wait();
                };
                return self.members_effect_again(actor, action, rank);
            }
        };
        self.stand_again(did, to, matches!(action, Action::BanAndHide { .. }), rank)
    }

    /// The kinds whose author must have a number, whatever their standing is now.
    #[expect(
        clippy::indexing_slicing,
        clippy::unreachable,
        reason = "every number given has its row, and these need no number"
    )]
    fn members_effect_again(
        &mut self,
        actor: MemberNo,
        action: &Action,
        rank: Rank,
    ) -> Ruling<Effect, L> {
        let author = self.signer.did;
        match *action {
            Action::Post {
                channel,
                content,
                parent,
            } => self.post_again(channel, content, parent),
            Action::Revise {
                post,
                replaces,
                content,
            } => self.revise_again(post, replaces, content),
            Action::React {
                post,
                ref emoji,
                on,
            } => {
                let names = self.needs_post(post)?;
                let key = text::key_2(emoji).into_owned();
                let cleared = self.trail(&Subject::Clearing(post, key.clone()))?;
                ensure(cleared.order_of(rank) == Order::After, Reason::Conflict)?;
                let effect = self.react(actor, emoji, on, names);
                if matches!(effect, Ok(_) | Err(Halt::Rejected(_))) {
                    self.must_prevail(Subject::Reaction(post, author, key), rank, Equal)?;
                }
                effect
            }
            Action::ClearReaction { post, ref emoji } => {
                let names = self.needs_post(post)?;
                let subject = Subject::Clearing(post, text::key_2(emoji).into());
                self.must_prevail(subject, rank, Ordering::Greater)?;
                let effect = self.clear_reaction(actor, post, emoji, names)?;
                self.spare_later_reactions(effect, emoji, rank)
            }
            Action::Hide { post, on } => {
                let names = self.needs_post(post)?;
                let mark = self.mark(as_post(names[0])?.0)?;
                let is_hidden = mark.is_some_and(|mark| mark.hidden.is_some());
                self.must_prevail(Subject::Hiding(post), rank, on.cmp(&is_hidden))?;
                self.hide(actor, post, on, names)
            }
            Action::Pin {
                ref list,
                post,
                below,
            }
            | Action::MovePin {
                ref list,
                post,
                below,
            } => {
                self.needs_post(post)?;
                self.must_prevail(Subject::pin(list, post), rank, Equal)?;
                self.pin_again(actor, list, post, below)
            }
            Action::Unpin { ref list, post } => {
                let names = self.needs_post(post)?;
                self.must_prevail(Subject::pin(list, post), rank, Equal)?;
                self.unpin(actor, list, post, names)
            }
            Action::SetName { ref name } => {
                self.must_prevail(Subject::Name(author), rank, Equal)?;
                self.set_name(name)
            }
            Action::Timeout {
                member: did,
                until,
                lasts,
                ..
            } => {
                // It outlasts leaving and joining again. Only becoming the owner lifts it.
                let Some(member) = self.number_of(&did)? else {
                    return wait();
                };
                let is_lifted = self.core()?.owner == member
                    && self.trail(&Subject::Owner)?.order_of(rank) != Order::After;
                ensure(!is_lifted, Reason::Conflict)?;
                let until = self.end(until, lasts);
                let old = self.member(member)?.timeout.map_or(0, |it| it.until_ms);
                self.must_prevail(Subject::Timeout(did), rank, until.cmp(&old))?;
                Ok(Effect::Timeout { member, until })
            }
            Action::HandOver { member } => {
                let is_past = self.trail(&Subject::Owner)?.order_of(rank) == Order::Before;
                ensure(!is_past, Reason::Conflict)?;
                let member = self.still_active(&member, rank)?;
                self.must_prevail(Subject::Owner, rank, Equal)?;
                self.own_again(member)
            }
            Action::AssignRole {
                role: id,
                member: did,
                on,
            } => {
                let role = self.needs_role(id)?;
                let member = self.still_active(&did, rank)?;
                let holds = self.member(member)?.roles.contains(&role);
                self.must_prevail(Subject::Holding(id, did), rank, holds.cmp(&on))?;
                self.assign_again(member, role, on)
            }
            Action::SetProfile { ref profile, .. } => self.set_profile_again(profile, rank),
            Action::SetDoor {
                approval,
                joins_per_minute,
                ..
            } => {
                let old = self.core()?.door.approval;
                let approval = self.field(Subject::Approval, rank, approval, |on| on.cmp(&old))?;
                let joins = self.field(Subject::JoinLimit, rank, joins_per_minute, |_| Equal)?;
                self.set_door(actor, approval, joins)
            }
            Action::CreateInvite {
                key,
                uses,
                expires,
                lasts,
            } => {
                ensure(self.spent(self.id)? < uses, Reason::InviteInvalid)?;
                self.still_invites(actor, |case, it| Ok(case.trail(&it)?.order_of(rank)))?;
                if self.rules >= seal::SINCE_RULES {
                    self.must_prevail(Subject::Version(self.id), rank, Equal)?;
                }
                self.create_invite(actor, key, uses, self.end(expires, lasts))
            }
            Action::RevokeInvite { invite } => {
                self.spend(invite, u32::MAX)?;
                self.revoke_invite(actor, invite)
            }
            // Its name may be taken by a channel whose renaming is still to return, so both keep it.
            Action::GiveReason { edit, ref reason } => {
                let act = self.needs(edit)?;
                self.give_reason(Some(act), reason)
            }
            Action::CreateChannel { ref name } => self.channel_again(name),
            Action::CreatePrivateChannel { ref name, role } => {
                self.needs_role(role)?;
                let effect = self.channel_again(name)?;
                self.for_holders(effect, &role)
            }
            Action::RenameChannel {
                channel: id,
                ref name,
                ..
            } => {
                let channel = self.needs_channel(id)?;
                self.must_prevail(Subject::Version(id), rank, Equal)?;
                let closed = self.core()?.channels[usize::from(channel)].closed;
                unless(closed, Reason::ChannelClosed)?;
                let name = name.clone();
                Ok(Effect::Channel {
                    channel,
                    name,
                    role: None,
                })
            }
            Action::CloseChannel { channel } => {
                self.needs_channel(channel)?;
                self.close_channel(actor, &channel)
            }
            Action::LimitChannel {
                channel: id,
                read_only,
                slow,
                ..
            } => {
                let channel = usize::from(self.needs_channel(id)?);
                let old = &self.core()?.channels[channel];
                let old = (old.read_only.is_some(), old.slow);
                let read_only =
                    self.field(Subject::ReadOnly(id), rank, read_only, |on| on.cmp(&old.0))?;
                let slow = self.field(Subject::Slow(id), rank, slow, |slow| slow.cmp(&old.1))?;
                self.limit_channel(actor, &id, read_only, slow)
            }
            Action::CreateRole { ref spec } => {
                let role = self.core()?.roles.len();
                ensure(role < limits::ROLES, Reason::LimitReached)?;
                let (role, spec) = (role as RoleNo, spec.clone());
                Ok(Effect::Role {
                    role,
                    spec,
                    ends: Vec::new(),
                })
            }
            Action::ChangeRole { role, ref spec, .. } => self.change_role_again(role, spec, rank),
            Action::Found { .. } => Err(Reason::NoChange.into()),
            Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::Prove { .. }
            | Action::EndSeal { .. }
            | Action::Join { .. }
            | Action::RequestJoin {}
            | Action::Leave {}
            | Action::Approve { .. }
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. } => unreachable!("these need no number"),
        }
    }

    fn channel_again(&mut self, name: &str) -> Ruling<Effect, L> {
        let channel = self.core()?.channels.len();
        ensure(channel < limits::CHANNELS, Reason::LimitReached)?;
        let (channel, name, role) = (channel as ChannelNo, name.into(), None);
        Ok(Effect::Channel {
            channel,
            name,
            role,
        })
    }

    /// Pins a post, or moves it if it is pinned.
    pub(super) fn pin_again(
        &mut self,
        actor: MemberNo,
        list: &str,
        post: EditId,
        below: Option<EditId>,
    ) -> Ruling<Effect, L> {
        let names = self.needs_post(post)?;
        let place = self.core()?.list(list).and_then(|list| list.place(&post));
        let is_pinned = place.is_some_and(|place| place.unpinned.is_none());
        self.pin(actor, list, post, below, is_pinned, names)
    }

    /// A reply stands alone if its parent is abandoned or void, or is a twin in another channel.
    #[expect(clippy::expect_used, reason = "a count's key holds a count")]
    fn post_again(
        &mut self,
        channel: EditId,
        Content { cid, size }: Content,
        parent: Option<EditId>,
    ) -> Ruling<Effect, L> {
        let channel = self.needs_channel(channel)?;
        let named = parent.map(|id| self.awaits(id)).transpose()?.flatten();
        let parent = as_post(named).ok().filter(|(at, _)| at.channel == channel);
        let parent = parent.map(|(at, _)| at.index);
        let index = self.page(PageKey::Count(channel))?.count();
        let index = index.expect("a count's key holds a count");
        ensure(index < limits::POSTS, Reason::LimitReached)?;
        Ok(Effect::Post(Posted {
            at: PostAt { channel, index },
            cid,
            size,
            parent,
        }))
    }

    /// Versions name each other, so they need no trail. A hidden post is revised too, or its old text
    /// would show once it is shown again.
    fn revise_again(
        &mut self,
        post: EditId,
        replaces: EditId,
        Content { cid, size }: Content,
    ) -> Ruling<Effect, L> {
        let (at, _) = as_post(self.needs_post(post)?[0])?;
        let replaced = self.needs(replaces)?;
        let mark = self.mark(at)?;
        unless(mark.and_then(|mark| mark.retracted), Reason::Retracted)?;
        let revision = mark.and_then(|mark| mark.revision.as_ref());
        let history = revision.map_or(&[][..], |revision| &revision.history);
        let is_current = replaced.made != Made::Other && history.last() <= Some(&replaced.seq);
        ensure(is_current, Reason::Conflict)?;
        ensure(history.len() < limits::REVISIONS, Reason::LimitReached)?;
        Ok(Effect::Revise(Revised {
            at,
            post,
            cid,
            size,
        }))
    }

    /// Beside a newer profile, it only makes the group private, or shuts its door.
    fn set_profile_again(&mut self, profile: &Profile, rank: Rank) -> Ruling<Effect, L> {
        let old = self.core()?.profile.clone();
        let narrowed = Profile {
            public: old.public && profile.public,
            open: old.open && profile.open,
            ..old.clone()
        };
        let is_beside = self.trail(&Subject::Profile)?.order_of(rank) == Order::Beside;
        let widens = profile.public && !old.public || profile.open && !old.open;
        let (strictness, profile) = match is_beside {
            true if narrowed != old => (Ordering::Greater, narrowed),
            true if widens => (Ordering::Less, narrowed),
            _ => (Equal, profile.clone()),
        };
        self.must_prevail(Subject::Profile, rank, strictness)?;
        Ok(Effect::Profile { profile })
    }

    #[expect(clippy::indexing_slicing, reason = "every number given has its row")]
    fn change_role_again(&mut self, id: EditId, spec: &RoleSpec, rank: Rank) -> Ruling<Effect, L> {
        let role = self.needs_role(id)?;
        let old = &self.core()?.roles[usize::from(role)].spec.permissions;
        let adds = spec.permissions.iter().any(|it| !old.contains(it));
        let drops = old.iter().any(|it| !spec.permissions.contains(it));
        self.must_prevail(Subject::Version(id), rank, drops.cmp(&adds))?;
        let spec = spec.clone();
        Ok(Effect::Role {
            role,
            spec,
            ends: Vec::new(),
        })
    }

    /// One of the things that an edit may set, if it does and prevails.
    fn field<T: Copy>(
        &mut self,
        subject: Subject,
        rank: Rank,
        value: Option<T>,
        strictness: impl FnOnce(T) -> Ordering,
    ) -> Ruling<Option<T>, L> {
        let Some(value) = value else { return Ok(None) };
        let prevails = self.prevails(subject, rank, strictness(value))?;
        Ok(prevails.then_some(value))
    }

    pub(super) fn needs_post(&mut self, id: EditId) -> Ruling<Names, L> {
        Ok([Some(self.needs(id)?), None])
    }

    pub(super) fn needs_channel(&mut self, id: EditId) -> Ruling<ChannelNo, L> {
        // A private channel's log has its channel, and no verdict on the edit that made that.
        if self.core()?.channel(&id).is_none() {
            self.needs(id)?;
        }
        Ok(self.core()?.channel(&id).ok_or(Reason::WrongTarget)?.0)
    }

    pub(super) fn needs_role(&mut self, id: EditId) -> Ruling<RoleNo, L> {
        self.needs(id)?;
        Ok(self.core()?.role(&id).ok_or(Reason::WrongTarget)?.0)
    }
}
