//! Who is in a group: joining, leaving, and what moderators do to members.

use super::Ledger;
use super::decide::{Case, Halt, Names, Ruling, ensure};
use crate::{Did, EditId, Effect, Invitation, MemberNo, Permission, Reason, Standing, limits};

impl<L: Ledger> Case<'_, L> {
    pub(super) fn join(
        &mut self,
        invitation: Option<&Invitation>,
        names: Result<Names, Reason>,
    ) -> Ruling<Effect, L> {
        if let Some(number) = self.signer.known.member {
            let member = self.member(number)?;
            match member.standing {
                Standing::Banned => return Err(Reason::Banned.by(member.since).into()),
                Standing::Active => return Err(Reason::NoChange.by(member.since).into()),
                Standing::Left | Standing::Removed => {}
            }
        }
        names?;
        let now_ms = self.now_ms;
        let core = self.core()?;
        let mut invite = None;
        if !core.profile.open {
            let given = invitation.ok_or(Reason::InviteRequired)?;
            let held = core.invites.iter().find(|held| held.id == given.invite);
            ensure(
                held.is_some_and(|held| held.key == given.key && held.expires > now_ms),
                Reason::InviteInvalid,
            )?;
            invite = Some(given.invite);
        }
        let did = self.signer.did;
        self.stand(&did, Standing::Active, invite)
    }

    pub(super) fn leave(&mut self, actor: MemberNo) -> Ruling<Effect, L> {
        ensure(self.core()?.owner != actor, Reason::NotPermitted)?;
        let did = self.signer.did;
        self.stand(&did, Standing::Left, None)
    }

    pub(super) fn remove(&mut self, actor: MemberNo, did: &Did) -> Ruling<Effect, L> {
        self.subject(actor, Permission::Remove, did)?;
        self.stand(did, Standing::Removed, None)
    }

    pub(super) fn timeout(&mut self, actor: MemberNo, did: &Did, until: u64) -> Ruling<Effect, L> {
        Ok(Effect::Timeout {
            member: self.subject(actor, Permission::Remove, did)?,
            until,
        })
    }

    pub(super) fn ban(&mut self, actor: MemberNo, did: &Did, on: bool) -> Ruling<Effect, L> {
        let rank = self.permitted(actor, Permission::Ban)?;
        let mut banned = None;
        if let Some(number) = self.number_of(did)? {
            ensure(
                self.power(number, Permission::Ban)?.0 < rank,
                Reason::NotPermitted,
            )?;
            let member = self.member(number)?;
            banned = (member.standing == Standing::Banned).then_some(member.since);
        }
        if banned.is_some() == on {
            return Err(Reason::NoChange.by(banned).into());
        }
        self.stand(
            did,
            if on { Standing::Banned } else { Standing::Left },
            None,
        )
    }

    pub(super) fn hand_over(&mut self, actor: MemberNo, did: &Did) -> Ruling<Effect, L> {
        ensure(self.core()?.owner == actor, Reason::NotPermitted)?;
        let member = self.active(did)?;
        ensure(member != actor, Reason::NoChange)?;
        Ok(Effect::Owner { member })
    }

    pub(super) fn assign_role(
        &mut self,
        actor: MemberNo,
        role: &EditId,
        did: &Did,
        on: bool,
    ) -> Ruling<Effect, L> {
        let rank = self.permitted(actor, Permission::Roles)?;
        let (role, found) = self.core()?.role(role).ok_or(Reason::WrongTarget)?;
        let spec = found.spec.clone();
        self.may_wield(actor, rank, &spec)?;
        let member = self.active(did)?;
        ensure(
            member == actor || self.power(member, Permission::Roles)?.0 < rank,
            Reason::NotPermitted,
        )?;
        ensure(
            self.member(member)?.roles.contains(&role) != on,
            Reason::NoChange,
        )?;
        Ok(Effect::AssignRole { member, role, on })
    }

    /// The active member `did`, if the actor holds `permission` and outranks them.
    fn subject(
        &mut self,
        actor: MemberNo,
        permission: Permission,
        did: &Did,
    ) -> Ruling<MemberNo, L> {
        let rank = self.permitted(actor, permission)?;
        let member = self.active(did)?;
        ensure(
            self.power(member, permission)?.0 < rank,
            Reason::NotPermitted,
        )?;
        Ok(member)
    }

    fn active(&mut self, did: &Did) -> Ruling<MemberNo, L> {
        let number = self.number_of(did)?.ok_or(Reason::NoSuchMember)?;
        let member = self.member(number)?;
        if member.standing != Standing::Active {
            return Err(Reason::NoSuchMember.by(member.since).into());
        }
        Ok(number)
    }

    fn number_of(&mut self, did: &Did) -> Ruling<Option<MemberNo>, L> {
        if *did == self.signer.did {
            return Ok(self.signer.known.member);
        }
        Ok(self.ledger.author(did).map_err(Halt::Storage)?.member)
    }

    /// Gives `did` a new standing, and a number if they have none.
    fn stand(&mut self, did: &Did, to: Standing, invite: Option<EditId>) -> Ruling<Effect, L> {
        let (member, from) = match self.number_of(did)? {
            Some(number) => (number, Some(self.member(number)?.standing)),
            None => (self.core()?.known, None),
        };
        ensure(member < limits::MEMBERS, Reason::LimitReached)?;
        Ok(Effect::Standing {
            member,
            did: *did,
            from,
            to,
            invite,
        })
    }
}
