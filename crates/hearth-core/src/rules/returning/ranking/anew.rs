//! Ranking an edit that the usual rules save. It comes after all that this log holds, until a proof shows
//! that it is a copy of a lost one.

use serde::Serialize;

use super::{Contest, Past, SINCE_RULES, Value, pins};
use crate::rules::decide::{Case, Halt, Ruling, ensure};
use crate::rules::returning::trail::{Subject, may_lift};
use crate::rules::seal::vouching;
use crate::rules::{Ledger, Memo};
use crate::{Action, Earlier, Edit, EditId, Entry, Origin, Reason};

/// Names the time at which a member last took a step in a seal. Any lost edit was written before that.
#[derive(Serialize)]
pub(super) struct Resumed;

impl Memo for Resumed {
    const KIND: &str = "resumed";
    type Value = u64;
}

/// Remembers the time of an edit about the seal.
pub(in crate::rules) fn note_resumption(ledger: &mut impl Ledger, entry: &Entry, rules: u16) {
    if rules >= SINCE_RULES && entry.moves_seal() {
        Resumed.put(ledger, &entry.time_ms);
    }
}

impl<L: Ledger> Case<'_, L> {
    /// Checks a new edit against those that have set the same things since a loss, and notes what it sets.
    pub(in crate::rules::returning) fn rank_anew(
        &mut self,
        edit: &Edit,
        is_void: bool,
        unused_invite: Option<EditId>,
    ) -> Ruling<(), L> {
        let mut ranking = self.ranking()?;
        let mut contests = Vec::new();
        for (subject, value) in self.settings(&edit.action) {
            contests.push((self.contest(&ranking, subject)?, value));
        }
        if let Some(loss) = ranking.lineage.latest() {
            for (contest, value) in &contests {
                self.not_outdated(edit, contest, value, loss.seq)?;
            }
            for (contest, _) in &contests {
                self.keep_tight(&contest.subject, edit, is_void)?;
            }
        }
        let mut named = Vec::from_iter(contests.iter().flat_map(|it| it.0.names()));
        for subject in self.supports(&edit.action)? {
            named.extend(self.contest(&ranking, subject)?.names());
        }
        named.extend(self.deeds_ended_by(&ranking, &edit.action)?);
        if let Some(id) = unused_invite {
            let seq = self.needs(id)?.seq;
            let invite = ranking.invite(self.ledger, id, seq, self.rules);
            named.push(Earlier::at(id, invite.map_err(Halt::Storage)?.place));
        }
        let mut after = Vec::new();
        for name in named {
            if self.rules >= vouching::VOUCHERS_SINCE_RULES
                && !(ranking.past(self.ledger, name.id).map_err(Halt::Storage)?).is_attestable()
            {
                continue;
            }
            after.extend((after.len() < Origin::NAMES && !after.contains(&name)).then_some(name));
        }
        let past = Past {
            time_ms: self.now_ms,
            after: Some(after),
            ..Past::default()
        };
        let stamp = self.arrive(&mut ranking, &edit.action, past);
        self.note_deed(&mut ranking, &edit.action)?;
        for (mut contest, value) in contests {
            self.note_slot(&mut ranking, &stamp, (&contest.subject, &value))?;
            contest.enter(stamp.clone(), value);
            ranking.settle(contest);
        }
        ranking.store(self.ledger);
        Ok(())
    }

    /// Any member can keep a signed run, and nothing may ever prove that it is a copy of a lost edit. So an
    /// edit that may be one does not loosen what was written after it, and has come since the entry `survived`.
    fn not_outdated(
        &mut self,
        edit: &Edit,
        contest: &Contest,
        value: &Value,
        survived: u64,
    ) -> Ruling<(), L> {
        let Some((winner, in_force)) = contest.winner() else {
            return Ok(());
        };
        let (created_ms, admitted_ms) = (edit.created_us / 1000, winner.past.time_ms);
        let mut least_ms = 0;
        if winner.was_lost() && may_lift(&edit.action) {
            least_ms = admitted_ms;
        } else if winner.past.seq > survived && in_force.is_stricter(value) && self.may_be_lost()? {
            least_ms = (winner.id.created_us() / 1000).min(admitted_ms);
        }
        Ok(ensure(created_ms >= least_ms, Reason::Conflict)?)
    }

    /// Whether the edit was written before the group's last seal went, by its author's clock.
    pub(in crate::rules) fn may_be_lost(&mut self) -> Ruling<bool, L> {
        let resumed_ms = Resumed.get(self.ledger).map_err(Halt::Storage)?;
        Ok(Some(self.id.created_us() / 1000) < resumed_ms)
    }

    /// The things that an edit's effect rests on, or that it changes in passing.
    fn supports(&mut self, action: &Action) -> Ruling<Vec<Subject>, L> {
        let author = self.signer.did;
        let (mut supports, holder) = match (action, Subject::all_of(action, author)) {
            (&Action::AssignRole { member, .. } | &Action::HandOver { member }, _) => {
                return Ok(vec![Subject::Standing(member)]);
            }
            (Action::Timeout { .. }, _) => return Ok(vec![Subject::Owner]),
            (Action::Pin { list, below, .. } | Action::MovePin { list, below, .. }, _) => {
                let above = below.filter(|_| self.rules >= pins::SINCE_RULES);
                return Ok(Vec::from_iter(above.map(|it| Subject::pin(list, it))));
            }
            (Action::CreateInvite { .. }, _) => {
                (vec![Subject::Standing(author), Subject::Owner], author)
            }
            (_, [Some(Subject::Standing(did)), _]) => (Vec::new(), did),
            _ => return Ok(Vec::new()),
        };
        supports.extend(self.holdings(holder)?.into_iter().map(|it| it.1));
        Ok(supports)
    }
}
