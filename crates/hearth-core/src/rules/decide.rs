//! The checks that every edit passes, in their order. The first that fails gives the reason.
//!
//! 1. The group exists, the key is not revoked, and the author has not barred this edit.
//! 2. Its `after`, and the edits that it names, have verdicts; until then it waits.
//! 3. The author is an active member and not timed out.
//! 4. The edits that it names were saved, and no [guard](super::guards) of a text has failed.
//! 5. The action's own rules: permission, then the state of its object.
//! 6. Its author has [seen](super::sight) what it changes.
//!
//! Its run's [conditions](super::turns) and then a [seal](super::seal) come before them all.
//! Withdrawals skip 2 to 4, and a join or a request to join skips 3.

use super::{
    Barred, Decided, Ledger, Made, ORDER_SINCE_RULES, SIGHT_SINCE_RULES, Signer, Tombstone,
};
use crate::page::{Core, Member};
use crate::{
    Action, ChannelNo, Class, Edit, EditId, Effect, MemberNo, PageKey, Permission, Reason,
    Rejection, Seq, Standing, Wait, limits, text,
};

/// Why an edit gets no entry.
pub(super) enum Halt<E> {
    Rejected(Rejection),
    /// It waits for this edit, or else for the group's founding.
    Waiting(Option<EditId>),
    /// It is too early, and may be decided after this many milliseconds.
    Early(Wait, u64),
    /// It would be saved, but a [seal](super::seal) doubts its author's power.
    Doubted,
    Storage(E),
}

impl<E> From<Rejection> for Halt<E> {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl<E> From<Reason> for Halt<E> {
    fn from(reason: Reason) -> Self {
        Self::Rejected(reason.by(None))
    }
}

pub(super) type Ruling<T, L> = Result<T, Halt<<L as Ledger>::Error>>;

/// Rejects unless `condition` holds.
pub(super) fn ensure(condition: bool, otherwise: Reason) -> Result<(), Reason> {
    if condition { Ok(()) } else { Err(otherwise) }
}

/// Rejects if there is an entry that stands in the way.
pub(super) fn unless(cause: Option<Seq>, reason: Reason) -> Result<(), Rejection> {
    cause.map_or(Ok(()), |seq| Err(reason.by(seq)))
}

/// A saved edit that the one being decided names.
#[derive(Clone, Copy)]
pub(super) struct Named {
    pub(super) seq: Seq,
    pub(super) made: Made,
}

/// The verdicts on the edits of [`Action::names`].
pub(super) type Names = [Option<Named>; 2];

/// Whether two names count as one.
pub(super) type Sameness = fn(&str, &str) -> bool;

/// One edit being decided.
pub(super) struct Case<'a, L> {
    pub(super) ledger: &'a mut L,
    pub(super) signer: &'a Signer,
    pub(super) id: EditId,
    /// The version of the rules that decides it.
    pub(super) rules: u16,
    /// The time of its admission; of the first, if it is being taken back.
    pub(super) now_ms: u64,
    /// The present time, if it is being taken back after a loss. It then has every permission.
    pub(super) returned_ms: Option<u64>,
    /// The tombstone that this edit sets, whether it is saved or rejected.
    pub(super) bars: Option<Barred>,
    /// The slow channel in which this edit, if it is saved, uses the author's turn.
    pub(super) paces: Option<ChannelNo>,
    /// Whether it is a text that would gain a reader, since one of its [guards](super::guards) has failed.
    pub(super) is_exposed: bool,
}

impl<L: Ledger> Case<'_, L> {
    pub(super) fn decide(&mut self, edit: &Edit) -> Ruling<Effect, L> {
        let mut effect = match self.ledger.head() {
            0 => self.effect(edit)?,
            _ => {
                let outcome = self.past_the_seal(&edit.action, |case| case.effect(edit));
                match edit.action.class() {
                    Class::Withdrawal => outcome?,
                    _ => self.await_role(outcome)?,
                }
            }
        };
        self.await_vouching(&edit.action)?;
        if self.rules >= SIGHT_SINCE_RULES {
            self.check_sight(&edit.action, &effect)?;
            self.lifts_its_own(edit)?;
        }
        self.end_invites(&mut effect)?;
        if self.rules >= 2 {
            self.follow_returned(edit, &effect)?;
        }
        Ok(effect)
    }

    #[expect(clippy::unreachable, reason = "decided above")]
    pub(super) fn effect(&mut self, edit: &Edit) -> Ruling<Effect, L> {
        match (&edit.action, self.ledger.head()) {
            (Action::Found { host, profile }, 0) => {
                return Ok(Effect::Found {
                    host: *host,
                    profile: profile.clone(),
                    within: None,
                });
            }
            (_, 0) => return Err(Halt::Waiting(None)),
            (Action::Recall { closings }, _) => return self.recall(closings),
            _ => {}
        }
        if let Some(bar) = self.tombstone(Barred::Key(self.signer.key))?
            && !self.outlasts_its_key(&edit.action)?
        {
            return Err(Reason::KeyRevoked.by(bar.cause).into());
        }
        if matches!(edit.action, Action::Post { .. }) {
            self.not_retracted(edit)?;
        }
        match edit.action {
            Action::Retract { post } => return self.retract(post),
            Action::Abandon { edit } => return self.abandon(edit),
            Action::RevokeKey { key, .. } => return self.revoke_key(key),
            Action::Report { epoch, ref devices } => {
                return self.report(self.signer.key, epoch, devices);
            }
            Action::Vouch {
                epoch, ref devices, ..
            } => return self.vouch(epoch, devices),
            // It has come with no proof.
            Action::Prove { .. } => return Err(Reason::NoChange.into()),
            Action::Claim {
                epoch,
                edit: id,
                ref closes,
            } => return self.claim(epoch, id, **closes),
            Action::EndSeal {
                epoch,
                ref waive,
                ref by,
            } => return self.end_seal(epoch, waive, by.as_deref()),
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
            | Action::CloseChannel { .. }
            | Action::LimitChannel { .. }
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
            | Action::Recall { .. } => self.not_barred(Barred::Edit(self.id), Reason::Abandoned)?,
        }

        self.await_after(edit)?;
        let names = self.names(&edit.action)?;
        if let Action::Join { invitation } = &edit.action {
            return self.join(invitation.as_deref(), names);
        }
        if matches!(edit.action, Action::RequestJoin {}) {
            return self.request_join();
        }
        let actor = self.actor(&edit.action)?;
        let names = names?;
        ensure(!self.is_exposed, Reason::DependencyRejected)?;
        ensure(
            self.rules >= edit.action.least_rules(),
            Reason::NotPermitted,
        )?;
        ensure(
            self.rules < 4 || !edit.action.is_blank(),
            Reason::NotPermitted,
        )?;

        match &edit.action {
            Action::Post {
                channel, content, ..
            } => self.post(actor, channel, content, names),
            Action::Revise {
                post,
                replaces,
                content,
            } => self.revise(actor, *post, replaces, content, names),
            Action::React { emoji, on, .. } => self.react(actor, emoji, *on, names),
            Action::ClearReaction { post, emoji } => {
                self.clear_reaction(actor, *post, emoji, names)
            }
            Action::Hide { post, on } => self.hide(actor, *post, *on, names),
            Action::Pin { list, post, below } => self.pin(actor, list, *post, *below, false, names),
            Action::MovePin { list, post, below } => {
                self.pin(actor, list, *post, *below, true, names)
            }
            Action::Unpin { list, post } => self.unpin(actor, list, *post, names),
            Action::Leave {} => self.leave(actor),
            Action::Remove { member } => self.remove(actor, member),
            Action::Ban { member, on } => self.ban(actor, member, *on),
            Action::BanAndHide { member } => self.ban_and_hide(actor, member),
            Action::Approve { member, on } => self.approve(actor, member, *on),
            &Action::SetDoor {
                approval,
                joins_per_minute,
                ..
            } => self.set_door(actor, approval, joins_per_minute),
            Action::SetName { name } => self.set_name(name),
            Action::GiveReason { reason, .. } => self.give_reason(names[0], reason),
            Action::LimitChannel {
                channel,
                read_only,
                slow,
                ..
            } => self.limit_channel(actor, channel, *read_only, *slow),
            Action::Timeout {
                member,
                until,
                lasts,
                ..
            } => self.timeout(actor, member, self.end(*until, *lasts)),
            Action::HandOver { member } => self.hand_over(actor, member),
            Action::AssignRole { role, member, on } => self.assign_role(actor, role, member, *on),
            Action::SetProfile { .. } => self.set_profile(actor, &edit.action),
            &Action::CreateInvite {
                key,
                uses,
                expires,
                lasts,
            } => self.create_invite(actor, key, uses, self.end(expires, lasts)),
            Action::RevokeInvite { invite } => self.revoke_invite(actor, *invite),
            Action::CreateChannel { name } => self.name_channel(actor, None, name),
            Action::CreatePrivateChannel { name, role } => {
                let effect = self.name_channel(actor, None, name)?;
                self.for_holders(effect, role)
            }
            Action::RenameChannel {
                channel,
                replaces,
                name,
            } => self.name_channel(actor, Some((channel, replaces)), name),
            Action::CloseChannel { channel } => self.close_channel(actor, channel),
            Action::CreateRole { spec } => self.set_role(actor, None, spec),
            Action::ChangeRole {
                role,
                replaces,
                spec,
            } => self.set_role(actor, Some((role, replaces)), spec),
            Action::Found { .. } => Err(Reason::NoChange.by(1).into()),
            Action::Join { .. }
            | Action::RequestJoin {}
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::Prove { .. }
            | Action::EndSeal { .. } => {
                unreachable!("decided above")
            }
        }
    }

    /// A post that is rejected at once would let the edits behind it pass those before it. So from
    /// version 3 it keeps its turn, unless it is abandoned too.
    fn not_retracted(&mut self, edit: &Edit) -> Ruling<(), L> {
        let Some(bar) = self.tombstone(Barred::Post(self.id))? else {
            return Ok(());
        };
        if self.rules >= 3 && self.tombstone(Barred::Edit(self.id))?.is_none() {
            self.await_after(edit)?;
        }
        Err(Reason::Retracted.by(bar.cause).into())
    }

    fn await_after(&mut self, edit: &Edit) -> Ruling<(), L> {
        let last = self.signer.known.last;
        let is_copy = self.rules >= ORDER_SINCE_RULES && edit.first_sending().is_some();
        match edit.after.filter(|after| Some(*after) != last && !is_copy) {
            Some(after) => self.await_turn_of(after),
            None => Ok(()),
        }
    }

    /// When something ends that `lasts` for a length of time from now, or else `until` a time.
    pub(super) fn end(&self, until: u64, lasts: Option<u64>) -> u64 {
        lasts.map_or(until, |lasts| {
            self.now_ms.saturating_add(lasts).min(limits::TIME_MAX)
        })
    }

    pub(super) fn sameness(&self) -> Sameness {
        match self.rules {
            ..2 => |a, b| a == b,
            2 => |a, b| text::key_2(a) == text::key_2(b),
            _ => text::same,
        }
    }

    /// Waits for the edits that `action` names. The inner error says that one was rejected.
    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    fn names(&mut self, action: &Action) -> Ruling<Result<Names, Reason>, L> {
        let mut ids = action.names();
        // The core lists every channel, and a post's channel needs nothing from its verdict.
        if let Action::Post { channel, .. } = action
            && self.core()?.channel(channel).is_some()
        {
            ids[0] = None;
        }
        let mut names = Ok([None; 2]);
        for (place, id) in ids.into_iter().enumerate() {
            let Some(id) = id else { continue };
            match (self.verdict_on(id)?, &mut names) {
                (Decided::Saved { seq, made }, Ok(names)) => {
                    names[place] = Some(Named { seq, made })
                }
                _ => names = Err(Reason::DependencyRejected),
            }
        }
        Ok(names)
    }

    fn verdict_on(&mut self, id: EditId) -> Ruling<Decided, L> {
        self.decided(&id)?.ok_or(Halt::Waiting(Some(id)))
    }

    /// The author's number, if they may act now. One who is timed out, or has only asked to
    /// join, may still leave.
    pub(super) fn actor(&mut self, action: &Action) -> Ruling<MemberNo, L> {
        let number = self.signer.known.member.ok_or(Reason::NotMember)?;
        let now_ms = self.now_ms;
        let stops_reports = self.rules >= super::private::JOINED_SINCE_RULES;
        let member = self.member(number)?;
        match (member.standing, member.timeout) {
            (Standing::Banned, _) => Err(Reason::Banned.by(member.since).into()),
            (standing @ (Standing::Left | Standing::Removed), timeout) => {
                let since = member.since;
                let timeout = timeout.filter(|it| stops_reports && it.until_ms > now_ms);
                match standing == Standing::Left && self.is_report(action)? {
                    true => {
                        timeout.map_or(Ok(number), |it| Err(Reason::TimedOut.by(it.seq).into()))
                    }
                    false => Err(Reason::NotMember.by(since).into()),
                }
            }
            _ if matches!(action, Action::Leave {}) => Ok(number),
            (Standing::Requested, _) => Err(Reason::AwaitingApproval.by(member.since).into()),
            (_, Some(timeout)) if timeout.until_ms > now_ms => {
                // Version 1 could hand a group to someone in a timeout, which nobody could lift.
                match self.rules >= 2 && self.core()?.owner == number {
                    true => Ok(number),
                    false => Err(Reason::TimedOut.by(timeout.seq).into()),
                }
            }
            _ => Ok(number),
        }
    }

    /// A member's rank and whether they hold `permission`.
    pub(super) fn power(
        &mut self,
        member: MemberNo,
        permission: Permission,
    ) -> Ruling<(u32, bool), L> {
        let roles = self.member(member)?.roles.clone();
        let core = self.core()?;
        Ok((
            core.rank(member, &roles),
            core.permits(member, &roles, permission),
        ))
    }

    /// The actor's rank, if they hold `permission`.
    pub(super) fn permitted(&mut self, actor: MemberNo, permission: Permission) -> Ruling<u32, L> {
        if self.returned_ms.is_some() {
            return Ok(u32::MAX);
        }
        match self.power(actor, permission)? {
            (rank, true) => Ok(rank),
            (_, false) => Err(Reason::NotPermitted
                .by(self.member(actor)?.roles_changed)
                .into()),
        }
    }

    fn not_barred(&mut self, barred: Barred, reason: Reason) -> Ruling<(), L> {
        self.tombstone(barred)?
            .map_or(Ok(()), |tombstone| Err(reason.by(tombstone.cause).into()))
    }

    /// The author's own tombstone on `barred`.
    pub(super) fn tombstone(&mut self, barred: Barred) -> Ruling<Option<Tombstone>, L> {
        let possible = match barred {
            Barred::Post(id) | Barred::Edit(id) => self.signer.known.barred.covers(id.created_us()),
            Barred::Key(_) => self.signer.known.has_revoked,
        };
        if !possible {
            return Ok(None);
        }
        self.ledger
            .tombstone(&self.signer.did, &barred)
            .map_err(Halt::Storage)
    }

    pub(super) fn decided(&mut self, id: &EditId) -> Ruling<Option<Decided>, L> {
        self.ledger.decided(id).map_err(Halt::Storage)
    }

    pub(super) fn page(&mut self, key: PageKey) -> Ruling<&crate::Page, L> {
        self.ledger.page(key).map_err(Halt::Storage)
    }

    #[expect(clippy::expect_used, reason = "the core's key holds the core")]
    pub(super) fn core(&mut self) -> Ruling<&Core, L> {
        Ok(self
            .page(PageKey::Core)?
            .core()
            .expect("the core's key holds the core"))
    }

    #[expect(clippy::expect_used, reason = "every number given has its row")]
    pub(super) fn member(&mut self, number: MemberNo) -> Ruling<&Member, L> {
        Ok(self
            .page(PageKey::member(number))?
            .member(number)
            .expect("every number given has its row"))
    }
}
