//! Members: leaving, names, and what moderators do to them.

use super::Ledger;
use super::decide::{Case, Halt, Ruling, ensure, unless};
use crate::{Did, EditId, Effect, MemberNo, PageKey, Permission, Reason, Seq, Standing, limits};

impl<L: Ledger> Case<'_, L> {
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
        let banned = self.ban_on(actor, did)?;
        if banned.is_some() == on {
            return Err(Reason::NoChange.by(banned).into());
        }
        self.stand(
            did,
            if on { Standing::Banned } else { Standing::Left },
            None,
        )
    }

    pub(super) fn ban_and_hide(&mut self, actor: MemberNo, did: &Did) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Hide)?;
        self.ban_on(actor, did)?;
        let with_reactions = self.rules >= 2;
        let core = self.core()?;
        // A ban of version 1 left reactions alone, and can be given again to take them away.
        let ban = core.hidden_author(did);
        let whole = ban.filter(|ban| ban.member.is_some() == with_reactions);
        unless(whole.map(|ban| ban.seq), Reason::NoChange)?;
        ensure(
            ban.is_some() || core.hidden.len() < limits::HIDING_BANS,
            Reason::LimitReached,
        )?;
        self.stand_with(did, Standing::Banned, (true, with_reactions))
    }

    /// Gives `did` a standing, and says whether their posts and their reactions are `hidden`.
    pub(super) fn stand_with(
        &mut self,
        did: &Did,
        to: Standing,
        hidden: (bool, bool),
    ) -> Ruling<Effect, L> {
        let mut effect = self.stand(did, to, None)?;
        if let Effect::Standing {
            hides,
            hides_reactions,
            ..
        } = &mut effect
        {
            (*hides, *hides_reactions) = hidden;
        }
        Ok(effect)
    }

    /// The ban that `did` is under, if any, provided that the actor may ban them.
    pub(super) fn ban_on(&mut self, actor: MemberNo, did: &Did) -> Ruling<Option<Seq>, L> {
        let rank = self.permitted(actor, Permission::Ban)?;
        let Some(number) = self.number_of(did)? else {
            return Ok(None);
        };
        ensure(
            self.power(number, Permission::Ban)?.0 < rank,
            Reason::NotPermitted,
        )?;
        let member = self.member(number)?;
        Ok((member.standing == Standing::Banned).then_some(member.since))
    }

    pub(super) fn set_name(&mut self, name: &str) -> Ruling<Effect, L> {
        let did = self.signer.did;
        let page = self.page(PageKey::names(&did))?;
        let old = page.name(&did);
        ensure(old.unwrap_or_default() != name, Reason::NoChange)?;
        if old.is_none() {
            let held = page.names().len();
            self.needs_room(held, limits::PAGE_NAMES)?;
        }
        Ok(Effect::Name { name: name.into() })
    }

    pub(super) fn hand_over(&mut self, actor: MemberNo, did: &Did) -> Ruling<Effect, L> {
        ensure(self.core()?.owner == actor, Reason::NotPermitted)?;
        let member = self.active(did)?;
        ensure(member != actor, Reason::NoChange)?;
        let timeout = self.member(member)?.timeout;
        let lifts = self.rules >= 2 && timeout.is_some_and(|it| it.until_ms > self.now_ms);
        Ok(Effect::Owner {
            member,
            lifts,
            ends: Vec::new(),
        })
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
        Ok(Effect::AssignRole {
            member,
            role,
            on,
            also: Vec::new(),
            ends: Vec::new(),
        })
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
        self.standing_as(did, Standing::Active)
    }

    /// The number of `did`, who must stand so.
    pub(super) fn standing_as(&mut self, did: &Did, standing: Standing) -> Ruling<MemberNo, L> {
        let number = self.number_of(did)?.ok_or(Reason::NoSuchMember)?;
        let member = self.member(number)?;
        if member.standing != standing {
            return Err(Reason::NoSuchMember.by(member.since).into());
        }
        Ok(number)
    }

    pub(super) fn number_of(&mut self, did: &Did) -> Ruling<Option<MemberNo>, L> {
        if *did == self.signer.did {
            return Ok(self.signer.known.member);
        }
        Ok(self.ledger.author(did).map_err(Halt::Storage)?.member)
    }

    /// Gives `did` a new standing, and a number if they have none.
    pub(super) fn stand(
        &mut self,
        did: &Did,
        to: Standing,
        invite: Option<EditId>,
    ) -> Ruling<Effect, L> {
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
            hides: false,
            hides_reactions: false,
            ends: Vec::new(),
        })
    }
}
