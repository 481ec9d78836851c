//! What may pass a seal. The rest waits, and gets no verdict from a state that is known to be partial.

use super::{Vouched, doubt};
use crate::page::{Core, Seal};
use crate::rules::decide::{Case, Halt, Ruling};
use crate::rules::returning::{tightened, twins, void};
use crate::rules::{Ledger, Memo};
use crate::{
    Action, Class, Closes, Did, Effect, Permission, Profile, PublicKey, Reason, RoleSpec, Wait,
};

/// How long an edit that meets a seal is told to stay away.
pub(in crate::rules) const DELAY_MS: u32 = 1000;

pub(super) fn sealed<E>() -> Halt<E> {
    Halt::Early(Wait::Sealed, DELAY_MS.into())
}

/// Whether a closing that the seal waits for would stop an edit, were it back.
fn would_stop(seal: &Seal, did: Did, key: PublicKey, action: &Action) -> bool {
    let is_revoked = seal.misses_revocation_of(did, key);
    match action {
        // These only bring a closing back, and a doubted device's `endSeal` is told so at once.
        Action::Recall { .. } | Action::RevokeKey { .. } | Action::EndSeal { .. } => false,
        Action::Leave {} => is_revoked,
        _ if action.class() == Class::Withdrawal => is_revoked,
        Action::Found { .. }
        | Action::SetProfile { .. }
        | Action::HandOver { .. }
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
        | Action::Retract { .. }
        | Action::Abandon { .. }
        | Action::Report { .. }
        | Action::Vouch { .. }
        | Action::Claim { .. }
        | Action::Prove { .. } => is_revoked || seal.misses_parting_of(did),
    }
}

/// Whether an action lets someone read or rule, or cannot be undone. A closing that returned after it
/// would come too late, so it waits for as long as one may, even if the seal has ended.
pub fn outlasts_a_closing(action: &Action, old: &Profile) -> bool {
    match *action {
        Action::Join { .. }
        | Action::CreateInvite { .. }
        | Action::HandOver { .. }
        | Action::ChangeRole { .. }
        | Action::CloseChannel { .. } => true,
        Action::Approve { on, .. } | Action::AssignRole { on, .. } => on,
        Action::Ban { on, .. } => !on,
        Action::SetDoor { approval, .. } => approval == Some(false),
        Action::SetProfile { .. } => (action.profile_after(old))
            .is_some_and(|new| new.public && !old.public || new.open && !old.open),
        Action::Found { .. }
        | Action::RequestJoin { .. }
        | Action::Leave { .. }
        | Action::SetName { .. }
        | Action::GiveReason { .. }
        | Action::RevokeInvite { .. }
        | Action::CreateChannel { .. }
        | Action::CreatePrivateChannel { .. }
        | Action::RenameChannel { .. }
        | Action::LimitChannel { .. }
        | Action::CreateRole { .. }
        | Action::Pin { .. }
        | Action::MovePin { .. }
        | Action::Unpin { .. }
        | Action::Hide { .. }
        | Action::Remove { .. }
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
        | Action::Prove { .. } => false,
    }
}

/// Whether an action leaves a role unable to hide posts, as a missing closing did, and gives it nothing new.
fn repeats_end_of_hiding(core: &Core, action: &Action) -> bool {
    let &Action::ChangeRole { role, ref spec, .. } = action else {
        return false;
    };
    let mut missing = core.seal.iter().flat_map(|it| &it.missing);
    let only_takes = |old: &RoleSpec| {
        let was_held = |it: &Permission| *it != Permission::Hide && old.permissions.contains(it);
        (&spec.name, spec.rank) == (&old.name, old.rank) && spec.permissions.iter().all(was_held)
    };
    missing.any(|it| it.closes == Closes::Hiding { role })
        && core.role(&role).is_some_and(|(_, it)| only_takes(&it.spec))
}

/// Whether another edit can set back what this one sets, without naming it.
fn can_be_undone(action: &Action) -> bool {
    matches!(
        action,
        Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::Hide { .. }
            | Action::AssignRole { .. }
            | Action::SetDoor { .. }
            | Action::LimitChannel { .. }
    )
}

impl<L: Ledger> Case<'_, L> {
    /// Decides a new edit by `usual` rules, unless the seal is in its way.
    pub(in crate::rules) fn past_the_seal(
        &mut self,
        action: &Action,
        usual: impl FnOnce(&mut Self) -> Ruling<Effect, L>,
    ) -> Ruling<Effect, L> {
        let (id, did, key) = (self.id, self.signer.did, self.signer.key);
        let is_shut_out = self.would_be_shut_out(action)? && !self.is_welcome(id)?;
        let core = self.core()?;
        let Some(seal) = core.seal.as_deref() else {
            return usual(self).or_else(|halt| self.void_if_needless(action, halt));
        };
        if would_stop(seal, did, key, action) || is_shut_out {
            return Err(sealed());
        }
        if action.class() == Class::Withdrawal {
            return usual(self);
        }
        let (is_in_doubt, is_ended) = (seal.is_in_doubt(), seal.ended.is_some());
        let lasts = outlasts_a_closing(action, &core.profile);
        // Its author may have no proof, and an earlier closing may have left it nothing to tighten.
        let is_missing = seal.missing.iter().any(|it| it.id == id);
        if is_in_doubt
            && !repeats_end_of_hiding(core, action)
            && (lasts || !is_ended && !is_missing && !self.tightens(action)?)
        {
            return Err(sealed());
        }
        let may_lack = !is_ended || lasts || action.closes(did).is_some();
        let is_doubted = self.rules >= doubt::SINCE_RULES
            && !(is_ended || is_missing || matches!(action, Action::Leave {}));
        match usual(self).or_else(|halt| self.void_if_needless(action, halt)) {
            Ok(effect) if is_doubted => self.await_superiors().map(|()| effect),
            // The joining or the role that it lacks may be on its way back.
            Err(Halt::Rejected(it))
                if may_lack
                    && matches!(
                        it.reason,
                        Reason::NotMember | Reason::NotPermitted | Reason::NoSuchMember
                    ) =>
            {
                Err(sealed())
            }
            other => other,
        }
    }

    /// Whether an action is a join by a way that a claimed closing would shut.
    fn would_be_shut_out(&mut self, action: &Action) -> Ruling<bool, L> {
        let Action::Join { invitation } = action else {
            return Ok(false);
        };
        let core = self.core()?;
        let (is_open, needs_approval) = (core.profile.open, core.door.approval);
        let claimed = core.seal.iter().flat_map(|it| &it.claimed);
        for closes in Vec::from_iter(claimed.map(|it| it.closing.closes)) {
            let shuts = match (closes, invitation) {
                (Closes::Profile { open }, _) => is_open && !open,
                (Closes::Door {}, _) => !needs_approval,
                (Closes::Invite { invite }, Some(given)) => {
                    twins::resolve(self.ledger, invite).map_err(Halt::Storage)? == given.invite
                }
                _ => false,
            };
            if shuts {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// An edit that tightens, and finds that so already, may answer a lost one that is still to come. So it
    /// must leave a trace.
    fn void_if_needless(&mut self, action: &Action, halt: Halt<L::Error>) -> Ruling<Effect, L> {
        let is_kept = matches!(halt, Halt::Rejected(it) if it.reason == Reason::NoChange)
            && self.rules >= tightened::SINCE_RULES
            && can_be_undone(action)
            && self.tightens(action)?
            && (self.core()?.seal.is_some() || self.may_be_lost()?);
        if is_kept {
            Ok(void(self.id))
        } else {
            Err(halt)
        }
    }

    /// Whether a revoked key's edit is a closing that was saved before a loss, by the word of the host or of
    /// another device of its author's. It waits for as long as such a device may still say so.
    pub(in crate::rules) fn outlasts_its_key(&mut self, action: &Action) -> Ruling<bool, L> {
        let (id, did) = (self.id, self.signer.did);
        let Some(closes) = action.closes(did).filter(|_| self.rules >= 4) else {
            return Ok(false);
        };
        let is_vouched = Vouched(did, id).get(self.ledger).map_err(Halt::Storage)?;
        let Some(seal) = self.core()?.seal.as_deref() else {
            return Ok(false);
        };
        let mut claimed = seal.claimed.iter().map(|it| it.closing);
        let is_claimed =
            is_vouched.is_some() && claimed.any(|it| it.id == id && it.closes == closes);
        if is_claimed || seal.missing.iter().any(|it| it.id == id) {
            return Ok(true);
        }
        let is_claimable = !matches!(action, Action::Leave {} | Action::RevokeKey { .. });
        match is_claimable && seal.awaits(&did) {
            true => Err(sealed()),
            false => Ok(false),
        }
    }

    /// Once a seal has ended, a new entry's body is shown. So one that returns must wait for as long
    /// as anyone is awaited.
    pub(in crate::rules) fn return_past_the_seal(&mut self, action: &Action) -> Ruling<(), L> {
        let seal = self.core()?.seal.as_ref();
        let waits =
            seal.is_some_and(|it| it.ended.is_some() && (it.more || !it.awaited.is_empty()));
        match waits && action.content().is_some() {
            true => Err(sealed()),
            false => Ok(()),
        }
    }

    /// Whether an action can only take something from someone.
    pub(in crate::rules) fn tightens(&mut self, action: &Action) -> Ruling<bool, L> {
        Ok(match *action {
            Action::Ban { on, .. } | Action::Hide { on, .. } => on,
            Action::Approve { on, .. } | Action::AssignRole { on, .. } => !on,
            Action::BanAndHide { .. }
            | Action::Remove { .. }
            | Action::Leave {}
            | Action::RevokeInvite { .. }
            | Action::ClearReaction { .. } => true,
            Action::Timeout {
                ref member,
                until,
                lasts,
                ..
            } => {
                let number = self.number_of(member)?;
                let old = number.map(|it| self.member(it).map(|row| row.timeout));
                let old_ms = old.transpose()?.flatten().map_or(0, |it| it.until_ms);
                self.end(until, lasts) > old_ms.max(self.now_ms)
            }
            Action::SetProfile { .. } => {
                let old = &self.core()?.profile;
                let profile = action.profile_after(old).ok_or(Reason::WrongTarget)?;
                let (old, new) = ((old.public, old.open), (profile.public, profile.open));
                new != old && new.0 <= old.0 && new.1 <= old.1
            }
            Action::SetDoor {
                approval,
                joins_per_minute,
                ..
            } => {
                let old = self.core()?.door.joins_per_minute;
                let is_lower = |new| new > 0 && (old == 0 || new <= old);
                approval != Some(false) && joins_per_minute.is_none_or(is_lower)
            }
            Action::LimitChannel {
                ref channel,
                read_only,
                slow,
                ..
            } => {
                let old = self.core()?.channel(channel).map_or(0, |(_, it)| it.slow);
                read_only != Some(false) && slow.is_none_or(|slow| slow > 0 && slow >= old)
            }
            Action::Found { .. }
            | Action::HandOver { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::SetName { .. }
            | Action::GiveReason { .. }
            | Action::CreateInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => false,
        })
    }
}
