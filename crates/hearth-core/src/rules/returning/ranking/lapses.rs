//! Whether an invite's maker has lost the right to invite at any time, though they have it again.
//!
//! The entry that takes the right ends their invites. But that edit is void if it returns after the one
//! that gave the right back. So each use looks at how the maker stood at the place of each lost edit.

use super::{Contest, Stamp, Value};
use crate::rules::Ledger;
use crate::rules::decide::{Case, Halt, Ruling};
use crate::rules::returning::trail::Subject;
use crate::{EditId, MemberNo, Permission, Standing};

/// The first version of the rules that does this.
const SINCE_RULES: u16 = 6;

impl<L: Ledger> Case<'_, L> {
    /// Whether a lost edit had ended the invite `id`, which the core still holds.
    pub(in crate::rules::returning) fn has_lapsed(&mut self, id: EditId) -> Ruling<bool, L> {
        if self.rules < SINCE_RULES {
            return Ok(false);
        }
        let ranking = self.ranking()?;
        let held = self.core()?.invites.iter().find(|it| it.id == id);
        let Some(held) = held.filter(|_| ranking.lineage.latest().is_some()).cloned() else {
            return Ok(false);
        };
        let number = match held.maker {
            Some(did) => self.number_of(&did)?,
            None => self.backer(&held)?,
        };
        let Some(number) = number else {
            return Ok(true);
        };
        let (maker, seq) = (self.member(number)?.clone(), self.needs(id)?.seq);
        let invite = (ranking.invite(self.ledger, id, seq, self.rules)).map_err(Halt::Storage)?;
        let standings = self.contest(&ranking, Subject::Standing(maker.did))?;
        let is_out = |it: &Value| !matches!(it, Value::Standing(Standing::Active, _));
        if standings.lost_since(&invite).any(|it| is_out(it.1)) {
            return Ok(true);
        }
        let (owners, mut roles) = (self.contest(&ranking, Subject::Owner)?, Vec::new());
        let owner = self.core()?.owner;
        for (place, role) in (0..).zip(self.core()?.roles.clone()) {
            let holdings = self.contest(&ranking, Subject::Holding(role.id, maker.did))?;
            let at_first = match holdings.oldest() {
                Some(value) => *value == Value::Forbids(true),
                None if maker.roles.contains(&place) => true,
                None => continue,
            };
            let versions = self.contest(&ranking, Subject::Version(role.id))?;
            roles.push((holdings, versions, at_first, role.spec));
        }
        let first_owner: MemberNo = if owners.oldest().is_some() { 0 } else { owner };
        let invited_at = |edit: &Stamp| {
            let owned = owners
                .value_at(edit)
                .map(|it| *it == Value::Owner(maker.did));
            owned.unwrap_or(number == first_owner)
                || roles.iter().any(|(holdings, versions, at_first, present)| {
                    let held = holdings
                        .value_at(edit)
                        .map(|it| *it == Value::Forbids(false));
                    let spec = match versions.value_at(edit) {
                        Some(Value::Role(spec)) => spec,
                        _ => present,
                    };
                    held.unwrap_or(*at_first) && spec.permissions.contains(&Permission::Invite)
                })
        };
        let lapses = |it: &Contest| it.lost_since(&invite).any(|it| !invited_at(it.0));
        Ok(lapses(&owners) || roles.iter().any(|it| lapses(&it.0) || lapses(&it.1)))
    }
}
