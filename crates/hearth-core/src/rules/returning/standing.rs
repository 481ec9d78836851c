//! Returning edits that set someone's standing, or that rest on it.

use super::ranking::severity;
use super::trail::{Order, Rank, Subject};
use super::wait;
use crate::rules::Ledger;
use crate::rules::decide::{Case, Ruling, ensure};
use crate::{Did, Effect, MemberNo, Reason, RoleNo, Standing};

/// The effect that takes these roles from a member, if there are any.
pub(super) fn taking(member: MemberNo, roles: &[RoleNo]) -> Option<Effect> {
    let (&role, also) = roles.split_first()?;
    Some(Effect::AssignRole {
        member,
        role,
        on: false,
        also: also.to_vec(),
        ends: Vec::new(),
    })
}

impl<L: Ledger> Case<'_, L> {
    /// Gives `did` a standing, and hides their posts or shows them.
    pub(super) fn stand_hiding(&mut self, did: Did, to: Standing, on: bool) -> Ruling<Effect, L> {
        self.stand_with(&did, to, (on, on))
    }

    /// The roles that `did` holds.
    #[expect(clippy::indexing_slicing, reason = "every number given has its row")]
    pub(super) fn holdings(&mut self, did: Did) -> Ruling<Vec<(RoleNo, Subject)>, L> {
        let Some(number) = self.number_of(&did)? else {
            return Ok(Vec::new());
        };
        let held = self.member(number)?.roles.clone();
        let roles = &self.core()?.roles;
        let holding = |role| (role, Subject::Holding(roles[usize::from(role)].id, did));
        Ok(held.into_iter().map(holding).collect())
    }

    pub(super) fn own_again(&mut self, member: MemberNo) -> Ruling<Effect, L> {
        ensure(self.core()?.owner != member, Reason::NoChange)?;
        Ok(Effect::Owner {
            member,
            lifts: self.member(member)?.timeout.is_some(),
            ends: Vec::new(),
        })
    }

    pub(super) fn assign_again(
        &mut self,
        member: MemberNo,
        role: RoleNo,
        on: bool,
    ) -> Ruling<Effect, L> {
        let holds = self.member(member)?.roles.contains(&role);
        ensure(holds != on, Reason::NoChange)?;
        Ok(Effect::AssignRole {
            member,
            role,
            on,
            also: Vec::new(),
            ends: Vec::new(),
        })
    }

    /// Gives `did` the standing that an edit left them with, whatever they had before it.
    #[expect(clippy::unreachable, reason = "it was just made so")]
    pub(super) fn stand_again(
        &mut self,
        did: Did,
        to: Standing,
        hiding: bool,
        rank: Rank,
    ) -> Ruling<Effect, L> {
        let effect = self.stand_hiding(did, to, hiding)?;
        let Effect::Standing { member, from, .. } = &effect else {
            unreachable!("it was just made so")
        };
        let hidden = self.core()?.hides(&did).is_some();
        let order = severity(Some(to), hiding).cmp(&severity(*from, hidden));
        self.must_prevail(Subject::Standing(did), rank, order)?;
        if let Some(outdone) = self.outdone_by_a_role(did, *member, *from, rank)? {
            return Ok(outdone);
        }
        // Whoever joins again has no roles, even if their removal is still to return.
        let is_so = (*from, hidden) == (Some(to), hiding) && self.member(*member)?.roles.is_empty();
        ensure(!is_so, Reason::NoChange)?;
        Ok(effect)
    }

    /// A role that was given later shows that its holder was a member again by then. All that is left
    /// of the edit is that it took their earlier roles. Under version 2 of the rules no entry
    /// could take several and leave another, so then they lose them all.
    fn outdone_by_a_role(
        &mut self,
        did: Did,
        member: MemberNo,
        from: Option<Standing>,
        rank: Rank,
    ) -> Ruling<Option<Effect>, L> {
        if from != Some(Standing::Active) {
            return Ok(None);
        }
        let held = self.member(member)?.roles.clone();
        let mut earlier = Vec::new();
        for (role, subject) in self.holdings(did)? {
            let is_earlier = self.trail(&subject)?.order_of(rank) != Order::Before;
            earlier.extend(is_earlier.then_some(role));
        }
        match earlier[..] {
            _ if earlier == held => Ok(None),
            [] => Err(Reason::Conflict.into()),
            [_, ref also @ ..] if also.is_empty() || self.rules >= 3 => {
                Ok(taking(member, &earlier))
            }
            _ => self.stand(&did, Standing::Active, None).map(Some),
        }
    }

    /// The number of `did`, whom the edit found active. It waits for their joining, and is void if
    /// their standing has changed since.
    pub(super) fn still_active(&mut self, did: &Did, rank: Rank) -> Ruling<MemberNo, L> {
        let place = self.trail(&Subject::Standing(*did))?.order_of(rank);
        ensure(place != Order::Before, Reason::NoSuchMember)?;
        let Some(number) = self.number_of(did)? else {
            return wait();
        };
        match self.member(number)?.standing {
            Standing::Active => Ok(number),
            _ if place == Order::Beside => Err(Reason::NoSuchMember.into()),
            _ => wait(),
        }
    }
}
