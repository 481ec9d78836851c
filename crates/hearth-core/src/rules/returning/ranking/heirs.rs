//! A proved hand-over prevails over what was done in ignorance of it.
//!
//! While it is lost, the earlier owner still rules, and may put the new one out or hand the group to someone else.
//! So of two hand-overs that no log held together the older prevails, and it brings its *heir* back in. The edit that
//! put them out still counts, and takes effect again if another returning hand-over takes the group from them.
//! An heir's own hand-over counts in whichever log they made it, so nobody takes back what they have given away.

use serde::Serialize;

use super::{Contest, Ranking, Stamp, Value};
use crate::rules::decide::{Case, Halt, Ruling};
use crate::rules::returning::trail::Subject;
use crate::rules::{Ledger, Memo, sequel};
use crate::{Did, MemberNo, Standing};

/// Names a member whom a hand-over has brought back in, so that their row may differ from the edit that prevails.
#[derive(Serialize)]
struct Reinstated(Did);

impl Memo for Reinstated {
    const KIND: &str = "reinstated";
    type Value = bool;
}

impl<L: Ledger> Case<'_, L> {
    /// The number of the member to whom `hand_over` gave the group, if only others have changed their standing
    /// since, and did not know of it. If that left them out, a sequel brings them back.
    pub(super) fn reinstate(
        &mut self,
        ranking: &Ranking,
        did: Did,
        hand_over: &Stamp,
    ) -> Ruling<Option<MemberNo>, L> {
        let Some(number) = self.wronged_heir(ranking, did, hand_over)? else {
            return Ok(None);
        };
        if self.member(number)?.standing != Standing::Active {
            Reinstated(did).put(self.ledger, &true);
            let rest = sequel::Rest::Reinstatement(did);
            rest.leave(self.ledger).map_err(Halt::Storage)?;
        }
        Ok(Some(number))
    }

    /// The same, and it changes nothing.
    pub(super) fn wronged_heir(
        &mut self,
        ranking: &Ranking,
        did: Did,
        hand_over: &Stamp,
    ) -> Ruling<Option<MemberNo>, L> {
        if self.rules < sequel::SINCE_RULES {
            return Ok(None);
        }
        let standings = self.contest(ranking, Subject::Standing(did))?;
        match is_wronged(&standings, did, hand_over) {
            true => self.number_of(&did),
            false => Ok(None),
        }
    }

    /// The owner is about to lose the group by `hand_over`. If they were brought back in only to own it, and that
    /// edit knew nothing of what had put them out, a sequel puts them out again.
    pub(super) fn expel(&mut self, ranking: &Ranking, hand_over: &Stamp) -> Ruling<(), L> {
        let owner = self.core()?.owner;
        let did = self.member(owner)?.did;
        if (Reinstated(did).get(self.ledger).map_err(Halt::Storage)?).is_none() {
            return Ok(());
        }
        let standings = self.contest(ranking, Subject::Standing(did))?;
        if let Some((out, &Value::Standing(to, hides))) = standings.winner()
            && to != Standing::Active
            && !hand_over.follows(out)
            && self.member(owner)?.standing == Standing::Active
        {
            let mut effect = self.stand_hiding(did, to, hides)?;
            self.end_invites(&mut effect)?;
            (sequel::Rest::Expulsion(effect).leave(self.ledger)).map_err(Halt::Storage)?;
        }
        Ok(())
    }

    /// The change of standing that the row of `did` must now take, if any.
    pub(super) fn due_standing<'c>(
        &mut self,
        ranking: &Ranking,
        did: Did,
        standings: &'c Contest,
    ) -> Ruling<Option<(&'c Stamp, &'c Value)>, L> {
        if self.rules < sequel::SINCE_RULES {
            return Ok(standings.new_winner());
        }
        let owners = self.contest(ranking, Subject::Owner)?;
        let is_spared = self.number_of(&did)? == Some(self.core()?.owner)
            && (owners.winner())
                .is_some_and(|(it, to)| *to == Value::Owner(did) && is_wronged(standings, did, it));
        let was_reinstated = Reinstated(did).get(self.ledger).map_err(Halt::Storage)?;
        Ok(match was_reinstated {
            _ if is_spared => {
                Reinstated(did).put(self.ledger, &true);
                None
            }
            Some(_) => standings.winner(),
            None => standings.new_winner(),
        })
    }
}

/// Whether someone else has put out the heir `did` since a proved `hand_over` was lost, and nothing says that
/// they had a right to. A closing that is not back has no author, and may have come after the hand-over.
fn is_wronged(standings: &Contest, did: Did, hand_over: &Stamp) -> bool {
    let is_out = |it: &Value| !matches!(it, Value::Standing(Standing::Active, _));
    let outs = Vec::from_iter(standings.not_before(hand_over).filter(|it| is_out(it.1)));
    let is_ignorant = |it: &Stamp| {
        it.place.epoch > hand_over.place.epoch && it.past.author.is_some_and(|it| it != did)
    };
    hand_over.is_proved()
        && !standings.replaces(hand_over)
        && !outs.is_empty()
        && outs.iter().all(|it| is_ignorant(it.0))
}
