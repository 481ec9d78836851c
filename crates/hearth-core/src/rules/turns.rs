//! Keeping one author's edits in the order in which they were written.
//!
//! An edit waits for its `after`, and for what its run is [behind](crate::Conditions). A verdict on those
//! is not always enough: an edit that is abandoned, or whose key is revoked, is rejected ahead of its
//! turn. It leaves a *note* of its own `after`, and whatever waits for it goes on to wait for that one.
//!
//! Notes are written for rejected edits, which an audit never sees. That is sound because a note can
//! only make an edit wait.

use serde::Serialize;

use super::decide::{Case, Halt, Ruling};
use super::{Barred, Decided, Ledger, Memo, Signer, guards, private, resends};
use crate::{Class, Did, EditId, Effect, OpenRun, Wait};

/// The first version of the rules that keeps notes, and heeds conditions and resends.
pub const ORDER_SINCE_RULES: u16 = 5;

/// The first version of the rules whose short cuts are the same on every replica.
const SHORT_CUTS_SINCE_RULES: u16 = 6;

/// The most notes that one wait reads. A longer way is shortened, and goes on at the next try.
const STEPS: usize = 16;

/// Names an earlier edit in the chain of one that was rejected ahead of its turn.
#[derive(Serialize)]
struct Ahead(EditId);

impl Memo for Ahead {
    const KIND: &str = "ahead 6";
    type Value = EditId;
}

/// The same under version 5, whose program could lose a short cut. So replicas may differ in how many
/// of these lie on a way, though not in where it ends.
#[derive(Serialize)]
struct OldAhead(EditId);

impl Memo for OldAhead {
    const KIND: &str = "ahead";
    type Value = EditId;
}

fn leave_note(ledger: &mut impl Ledger, id: EditId, earlier: EditId, rules: u16) {
    match rules >= SHORT_CUTS_SINCE_RULES {
        true => Ahead(id).put(ledger, &earlier),
        false => OldAhead(id).put(ledger, &earlier),
    }
}

/// Names an edit that its author has abandoned in order to free the edits behind it, so that it leaves no
/// note. A personal server of the first release cannot unchain them, and names no epoch.
#[derive(Serialize)]
struct Freeing(Did, EditId);

impl Memo for Freeing {
    const KIND: &str = "freeing";
    type Value = bool;
}

/// Whether a run has conditions that no live device of its author's has signed. A revoked key may sign
/// those of its own runs, which are rejected anyway.
pub(super) fn has_foreign_conditions<L: Ledger>(
    ledger: &mut L,
    run: &OpenRun,
) -> Result<bool, L::Error> {
    match &run.conditions.by {
        None => Ok(!run.conditions.is_empty()),
        Some(by) if by.key == run.run.key => Ok(false),
        Some(by) => Ok((ledger.tombstone(&run.run.author, &Barred::Key(by.key))?).is_some()),
    }
}

/// Holds back a revision that would be saved though its text has not come, since it would erase the only one.
pub(super) fn with_text<E>(run: &OpenRun, place: usize, effect: Effect) -> Result<Effect, Halt<E>> {
    const DELAY_MS: u64 = 2_000;
    let is_bare = run
        .conditions
        .bare
        .iter()
        .any(|it| usize::from(*it) == place);
    match effect {
        Effect::Revise(_) if is_bare => Err(Halt::Early(Wait::Waiting, DELAY_MS)),
        effect => Ok(effect),
    }
}

/// Whether an edit has a verdict, and so have all those that it was rejected ahead of.
fn has_had_its_turn<L: Ledger>(ledger: &mut L, id: EditId, rules: u16) -> Result<bool, L::Error> {
    if rules >= private::JOINED_SINCE_RULES && id == id.as_heard_of() {
        return Ok(true);
    }
    let (mut link, mut steps) = (id, 0);
    while steps < STEPS {
        let decided = ledger.decided(&link)?;
        if !matches!(decided, Some(Decided::Rejected(_))) {
            return Ok(decided.is_some());
        }
        if let Some(ahead) = Ahead(link).get(ledger)? {
            (link, steps) = (ahead, steps + 1);
        } else if let Some(ahead) = OldAhead(link).get(ledger)? {
            link = ahead;
            steps += usize::from(rules < SHORT_CUTS_SINCE_RULES);
        } else {
            return Ok(true);
        }
    }
    leave_note(ledger, id, link, rules);
    Ok(false)
}

/// Remembers what later edits need to know of the verdict on the edit at `place`.
#[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
pub(super) fn note<L: Ledger>(
    ledger: &mut L,
    signer: &mut Signer,
    (run, place): (&OpenRun, usize),
    decided: Decided,
    bars: Option<Barred>,
    rules: u16,
) -> Result<(), L::Error> {
    let (id, edit) = &run.edits[place];
    let first = run.first_sending(place);
    if let Some(Barred::Edit(link)) = bars
        && run.is_epochless
        && edit.is_old_abandonment()
    {
        Freeing(signer.did, link).put(ledger, &true);
    }
    match decided {
        Decided::Saved { seq, .. } => {
            if let Some(first) = first {
                resends::note(ledger, signer, first, seq);
            }
        }
        Decided::Rejected(why) => {
            guards::note(
                ledger,
                (signer.did, *id),
                &edit.action,
                why,
                first.is_some(),
                rules,
            );
            if let Some(after) = edit.after
                && first.is_none()
                && edit.action.class() != Class::Withdrawal
                && !has_had_its_turn(ledger, after, rules)?
                && Freeing(signer.did, *id).get(ledger)?.is_none()
            {
                leave_note(ledger, *id, after, rules);
                // An edit that follows the author's last one looks nothing up.
                signer.known.last = None;
            }
        }
    }
    Ok(())
}

impl<L: Ledger> Case<'_, L> {
    /// The checks of the edit at `place` that come before all others. Until it has passed them, it is
    /// as if its sender had held it back.
    #[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
    pub(super) fn await_conditions(&mut self, run: &OpenRun, place: usize) -> Ruling<(), L> {
        if self.rules < ORDER_SINCE_RULES || self.ledger.head() == 0 {
            return Ok(());
        }
        for id in run.conditions.behind(place) {
            self.await_turn_of(id)?;
        }
        if run.edits[place].1.action.content().is_some() {
            for guard in run.conditions.guards(place) {
                if self.has_failed(guard)? {
                    if has_foreign_conditions(self.ledger, run).map_err(Halt::Storage)? {
                        return Err(Halt::Waiting(Some(guard)));
                    }
                    self.is_exposed = true;
                }
            }
            if !self.is_sent_in_spite(run.first_sending(place))?
                && self.is_behind_unheard_failure(run, place)?
            {
                self.is_exposed = true;
            }
        }
        // Any edit can call itself a copy of any other, and nothing may stop a withdrawal.
        if self.rules >= 6 && run.edits[place].1.action.class() == Class::Withdrawal {
            return Ok(());
        }
        self.not_sent_twice(run.first_sending(place))
    }

    /// Waits for an earlier edit. The retry names that one, since its sender may know of no other.
    pub(super) fn await_turn_of(&mut self, id: EditId) -> Ruling<(), L> {
        match has_had_its_turn(self.ledger, id, self.rules).map_err(Halt::Storage)? {
            true => Ok(()),
            false => Err(Halt::Waiting(Some(id))),
        }
    }
}
