//! Invites, which last only as long as their maker's right to invite.
//!
//! The entry that takes that right away lists the invites that it ends, so they leave the core, and
//! do not return with the right. An invite of version 1 names no maker, and its maker may have lost
//! the right before version 2. So its maker is found in the audit log, and judged when it is used.

use super::decide::{Case, Ruling, ensure};
use super::{Decided, Ledger};
use crate::page::{Core, Invite};
use crate::{
    EditId, Effect, Invitation, MemberNo, PageKey, Permission, PublicKey, Reason, RoleNo, limits,
};

impl<L: Ledger> Case<'_, L> {
    pub(super) fn create_invite(
        &mut self,
        actor: MemberNo,
        key: PublicKey,
        uses: u32,
        expires: u64,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Invite)?;
        let now_ms = self.now_ms;
        let invites = &self.core()?.invites;
        let unexpired = || invites.iter().filter(|held| held.expires > now_ms);
        if unexpired().count() >= limits::INVITES {
            let mut in_force = 0;
            for invite in unexpired().cloned().collect::<Vec<_>>() {
                in_force += usize::from(self.is_backed(&invite)?);
            }
            self.needs_room(in_force, limits::INVITES)?;
        }
        let maker = (self.rules >= 2).then_some(self.signer.did);
        Ok(Effect::CreateInvite {
            key,
            uses,
            expires,
            maker,
        })
    }

    pub(super) fn revoke_invite(&mut self, actor: MemberNo, invite: EditId) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Invite)?;
        ensure(
            self.core()?.invites.iter().any(|held| held.id == invite),
            Reason::InviteInvalid,
        )?;
        Ok(Effect::RevokeInvite { invite })
    }

    /// Rejects an invitation unless its invite is in force.
    pub(super) fn honour(&mut self, given: &Invitation) -> Ruling<(), L> {
        let now_ms = self.now_ms;
        let held = self
            .core()?
            .invites
            .iter()
            .find(|held| held.id == given.invite);
        let held = held.filter(|held| held.key == given.key && held.expires > now_ms);
        let held = held.cloned().ok_or(Reason::InviteInvalid)?;
        Ok(ensure(self.is_backed(&held)?, Reason::InviteInvalid)?)
    }

    /// Adds to an effect the invites whose makers it leaves with no right to invite.
    pub(super) fn end_invites(&mut self, effect: &mut Effect) -> Ruling<(), L> {
        let may_end = self.rules >= 2
            && match *effect {
                Effect::Standing {
                    member,
                    from: Some(_),
                    ..
                } => self.power(member, Permission::Invite)?.1,
                Effect::Owner { .. } | Effect::AssignRole { .. } | Effect::Role { .. } => true,
                _ => false,
            };
        if !may_end {
            return Ok(());
        }
        let (mut ended, mut judged) = (Vec::new(), foldhash::HashMap::default());
        for invite in self.core()?.invites.clone() {
            let lasts = match invite.maker.and_then(|maker| judged.get(&maker)) {
                Some(&lasts) => lasts,
                None => self.outlasts(&invite, effect)?,
            };
            judged.extend(invite.maker.map(|maker| (maker, lasts)));
            ended.extend((!lasts).then_some(invite.id));
        }
        if let Effect::Standing { ends, .. }
        | Effect::Owner { ends, .. }
        | Effect::AssignRole { ends, .. }
        | Effect::Role { ends, .. } = effect
        {
            *ends = ended;
        }
        Ok(())
    }

    fn outlasts(&mut self, invite: &Invite, effect: &Effect) -> Ruling<bool, L> {
        let Some(maker) = self.backer(invite)? else {
            return Ok(false);
        };
        let roles = self.member(maker)?.roles.clone();
        Ok(invites_after(effect, self.core()?, maker, roles))
    }

    fn is_backed(&mut self, invite: &Invite) -> Ruling<bool, L> {
        Ok(self.rules < 2 || invite.maker.is_some() || self.backer(invite)?.is_some())
    }

    /// The invite's maker, if they still have the right to invite.
    #[expect(
        clippy::expect_used,
        reason = "making an invite is audited, and only members invite"
    )]
    pub(super) fn backer(&mut self, invite: &Invite) -> Ruling<Option<MemberNo>, L> {
        let Some(Decided::Saved { seq, .. }) = self.decided(&invite.id)? else {
            return Ok(None);
        };
        let maker = match invite.maker {
            Some(maker) => maker,
            None => {
                let act = self.page(PageKey::audit(seq))?.act(seq);
                act.expect("making an invite is audited").author
            }
        };
        let number = self.number_of(&maker)?.expect("only members invite");
        let member = self.member(number)?.clone();
        let backs = self
            .core()?
            .backs_invite(seq, number, member.since, &member.roles);
        Ok(backs.then_some(number))
    }
}

/// Whether a member who may invite still may after `effect`.
fn invites_after(effect: &Effect, core: &Core, number: MemberNo, mut roles: Vec<RoleNo>) -> bool {
    let mut owner = core.owner;
    match *effect {
        Effect::Standing { member, .. } => return member != number,
        Effect::Owner { member, .. } => owner = member,
        Effect::AssignRole {
            member,
            role,
            on: false,
            ref also,
            ..
        } if member == number => roles.retain(|held| *held != role && !also.contains(held)),
        Effect::Role { role, ref spec, .. } if !spec.permissions.contains(&Permission::Invite) => {
            roles.retain(|held| *held != role)
        }
        _ => {}
    }
    number == owner || core.grants(&roles, Permission::Invite)
}
