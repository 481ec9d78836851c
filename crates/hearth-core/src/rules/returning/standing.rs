//! Returning edits that set someone's standing, or that rest on it.

use super::trail::{Place, Rank, Subject};
use super::wait;
use crate::rules::Ledger;
use crate::rules::decide::{Case, Ruling, ensure};
use crate::{Did, Effect, MemberNo, Reason, Standing};

/// How far a standing keeps someone out against their will.
fn strictness(standing: Option<Standing>, hides: bool) -> u8 {
    match standing {
        Some(Standing::Banned) => 2 + u8::from(hides),
        Some(Standing::Removed) => 1,
        _ => 0,
    }
}

impl<L: Ledger> Case<'_, L> {
    /// Gives `did` the standing that an edit left them with, whatever they had before it.
    pub(super) fn stand_again(
        &mut self,
        did: Did,
        to: Standing,
        hiding: bool,
        rank: Rank,
    ) -> Ruling<Effect, L> {
        let mut effect = self.stand(&did, to, None)?;
        let Effect::Standing {
            member,
            from,
            hides,
            hides_reactions,
            ..
        } = &mut effect
        else {
            unreachable!("it was just made so")
        };
        (*hides, *hides_reactions) = (hiding, hiding);
        let hidden = self.core()?.hides(&did).is_some();
        let order = strictness(Some(to), hiding).cmp(&strictness(*from, hidden));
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
        for &role in &held {
            let subject = Subject::Holding(self.core()?.roles[usize::from(role)].id, did);
            let is_earlier = self.trail(&subject)?.place_of(rank) != Place::Before;
            earlier.extend(is_earlier.then_some(role));
        }
        match earlier[..] {
            _ if earlier == held => Ok(None),
            [] => Err(Reason::Conflict.into()),
            [role, ref also @ ..] if also.is_empty() || self.rules >= 3 => {
                Ok(Some(Effect::AssignRole {
                    member,
                    role,
                    on: false,
                    also: also.to_vec(),
                    ends: Vec::new(),
                }))
            }
            _ => self.stand(&did, Standing::Active, None).map(Some),
        }
    }

    /// The number of `did`, whom the edit found active. It waits for their joining, and is void if
    /// their standing has changed since.
    pub(super) fn still_active(&mut self, did: &Did, rank: Rank) -> Ruling<MemberNo, L> {
        let place = self.trail(&Subject::Standing(*did))?.place_of(rank);
        ensure(place != Place::Before, Reason::NoSuchMember)?;
        let Some(number) = self.number_of(did)? else {
            return wait();
        };
        match self.member(number)?.standing {
            Standing::Active => Ok(number),
            _ if place == Place::Beside => Err(Reason::NoSuchMember.into()),
            _ => wait(),
        }
    }
}
