//! Keeping a lost invite, or a lost use of one, from letting in more people than it did.
//!
//! From version 7 of the rules no invite [outlasts a loss](crate::rules::sequel), so this bears only on one that
//! returns with no proof.

use serde::Serialize;

use super::trail::{Order, Subject};
use super::{ranking, wait};
use crate::rules::decide::{Case, Halt, Ruling, ensure};
use crate::rules::{Ledger, Memo, seal};
use crate::{Action, Did, EditId, Effect, MemberNo, Permission, PublicKey, Reason, Standing};

/// Names the uses of an invite that returning edits have shown, and that the core does not count.
#[derive(Serialize)]
pub(super) struct Spent(pub(super) EditId);

impl Memo for Spent {
    const KIND: &str = "spent";
    type Value = u32;
}

/// The first version of the rules under which an invite returns with exactly the uses that it had.
const EXACT_SINCE_RULES: u16 = 6;

impl<L: Ledger> Case<'_, L> {
    /// The invite that a new join has shown and not needed. Its origin names that, as proof that it was free.
    pub(super) fn unused_invite(
        &mut self,
        action: &Action,
        effect: &Effect,
    ) -> Ruling<Option<EditId>, L> {
        match (action, effect) {
            (
                Action::Join {
                    invitation: Some(given),
                },
                Effect::Standing { invite: None, .. },
            ) if self.rules >= EXACT_SINCE_RULES => {
                let mut held = self.core()?.invites.iter().map(|it| it.id);
                Ok(held.find(|it| *it == given.invite))
            }
            _ => Ok(None),
        }
    }

    /// Whether a returning `join` is proved to have taken no use of its `invite`.
    pub(super) fn was_free(&self, join: &ranking::Stamp, invite: EditId) -> bool {
        self.rules >= EXACT_SINCE_RULES && join.names(invite)
    }

    /// An invite returns without the uses that came back before it. From then on the core counts those.
    pub(super) fn invite_again(
        &mut self,
        maker: MemberNo,
        key: PublicKey,
        uses: u32,
        expires: u64,
    ) -> Ruling<Effect, L> {
        let spent = if self.rules >= EXACT_SINCE_RULES {
            self.spent(self.id)?
        } else {
            0
        };
        let effect = self.create_invite(maker, key, uses.saturating_sub(spent), expires)?;
        if spent > 0 {
            Spent(self.id).put(self.ledger, &0);
        }
        Ok(effect)
    }

    /// A join is complete without its invite, whose maker may never return.
    pub(super) fn use_again(
        &mut self,
        id: EditId,
        mut joined: Ruling<Effect, L>,
    ) -> Ruling<Effect, L> {
        let is_held = self.core()?.invites.iter().any(|held| held.id == id);
        match &mut joined {
            Ok(Effect::Standing { invite, .. }) if is_held => *invite = Some(id),
            _ => self.spend(id, 1)?,
        }
        joined
    }

    /// An invite ends with its maker's right to invite, and does not return with that right. So the
    /// maker must have the right by something that has not changed since. If they lack it though
    /// nothing has changed, what gave it to them is still to return.
    pub(super) fn still_invites(
        &mut self,
        maker: MemberNo,
        order_to: impl Fn(&mut Self, Subject) -> Ruling<Order, L>,
    ) -> Ruling<(), L> {
        let is_as_then = |case: &mut Self, it| order_to(case, it).map(|it| it == Order::After);
        let (did, held) = (self.signer.did, self.member(maker)?.roles.clone());
        ensure(
            is_as_then(self, Subject::Standing(did))?,
            Reason::InviteInvalid,
        )?;
        let core = self.core()?;
        let (is_owner, roles) = (core.owner == maker, core.roles.clone());
        let mut is_unchanged = is_as_then(self, Subject::Owner)?;
        if is_owner && is_unchanged {
            return Ok(());
        }
        for (number, role) in (0..).zip(roles) {
            let (holds, is_kept) = (
                held.contains(&number),
                is_as_then(self, Subject::Holding(role.id, did))?,
            );
            if holds && is_kept && role.spec.permissions.contains(&Permission::Invite) {
                return Ok(());
            }
            is_unchanged &= is_kept && (!holds || is_as_then(self, Subject::Version(role.id))?);
        }
        ensure(is_unchanged, Reason::InviteInvalid)?;
        wait()
    }

    /// Takes uses from an invite, which need not be back yet.
    pub(super) fn spend(&mut self, invite: EditId, uses: u32) -> Ruling<(), L> {
        let spent = self.spent(invite)?.saturating_add(uses);
        Spent(invite).put(self.ledger, &spent);
        Ok(())
    }

    /// Takes from its twin what has been taken from the returning invite, and ends that if it was revoked.
    pub(super) fn hand_on_uses(&mut self, twin: EditId) -> Ruling<Effect, L> {
        let spent = self.spent(self.id)?;
        self.spend(twin, spent)?;
        let is_held = self.core()?.invites.iter().any(|held| held.id == twin);
        ensure(spent == u32::MAX && is_held, Reason::NoChange)?;
        Ok(Effect::RevokeInvite { invite: twin })
    }

    pub(super) fn spent(&mut self, invite: EditId) -> Ruling<u32, L> {
        let spent = Spent(invite).get(self.ledger).map_err(Halt::Storage)?;
        Ok(spent.unwrap_or(0))
    }

    /// Rejects a new join by an invite that is used up or has ended. Someone whose removal has returned needs a
    /// newer invite too, since they could be keeping back the join that used theirs.
    pub(super) fn check_invite(&mut self, effect: &Effect) -> Ruling<(), L> {
        let &Effect::Standing {
            did,
            from,
            invite: Some(id),
            ..
        } = effect
        else {
            return Ok(());
        };
        let spent = self.spent(id)?;
        let mut invites = self.core()?.invites.iter();
        let has_uses = invites.any(|held| held.id == id && held.uses > spent);
        let predates = from == Some(Standing::Removed) && self.may_precede_removal(id, did)?;
        let admits = has_uses && !predates && !self.has_lapsed(id)?;
        Ok(ensure(admits, Reason::InviteInvalid)?)
    }

    /// Whether the removal of `did` was lost, and is not known to have come before the invite `id`.
    fn may_precede_removal(&mut self, id: EditId, did: Did) -> Ruling<bool, L> {
        if self.rules >= ranking::SINCE_RULES {
            let (ranking, seq) = (self.ranking()?, self.needs(id)?.seq);
            let invite =
                (ranking.invite(self.ledger, id, seq, self.rules)).map_err(Halt::Storage)?;
            let standings = self.contest(&ranking, Subject::Standing(did))?;
            let removal = standings.winner().map(|it| it.0);
            return Ok(removal.is_some_and(|it| it.was_lost() && !invite.follows(it)));
        }
        let removal = self.trail(&Subject::Standing(did))?;
        Ok(match self.rules >= seal::SINCE_RULES {
            true => removal.may_follow(&self.trail(&Subject::Version(id))?, self.needs(id)?.seq),
            false => removal.returned_from_ms() > Some(id.created_us() / 1000),
        })
    }
}
