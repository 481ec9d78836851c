//! Whether a closing that was lost is in force again.

use super::invites::Spent;
use super::ranking::{Contest, PastOf, Ranking, Value};
use super::trail::Subject;
use super::twins;
use crate::rules::{Barred, Decided, Ledger, Memo};
use crate::{
    Action, Closes, EditId, NamedClosing, OpenRun, PageKey, Permission, Reason, Seq, Standing,
};

/// The same as [`is_met`] for a closing with no proof, which is decided anew and may be found needless.
pub(in crate::rules) fn is_claim_met<L: Ledger>(
    ledger: &mut L,
    closing: &NamedClosing,
    after: Seq,
) -> Result<bool, L::Error> {
    let is_needless = match ledger.decided(&closing.id)? {
        Some(Decided::Rejected(it)) => match closing.closes {
            Closes::Invite { .. } if it.reason == Reason::DependencyRejected => true,
            _ => it.reason == Reason::NoChange,
        },
        _ => false,
    };
    Ok(is_needless || is_met(ledger, closing, after)?)
}

/// Whether a closing is back or replaced, or something as strict is so for good.
pub(in crate::rules) fn is_met<L: Ledger>(
    ledger: &mut L,
    closing: &NamedClosing,
    after: Seq,
) -> Result<bool, L::Error> {
    if is_saved(ledger, &closing.id)? {
        return Ok(true);
    }
    match closing.closes {
        Closes::Key { did, key } => {
            let bar = ledger.tombstone(&did, &Barred::Key(key))?;
            Ok(bar.is_some_and(|it| it.cause.is_some()))
        }
        Closes::Invite { invite } => {
            let invite = twins::resolve(ledger, invite)?;
            let core = ledger.page(PageKey::Core)?.core();
            let is_held = core.is_some_and(|core| core.invites.iter().any(|it| it.id == invite));
            let is_spent = Spent(invite).get(ledger)? == Some(u32::MAX);
            Ok(is_spent || !is_held && is_saved(ledger, &invite)?)
        }
        // Whoever is put out loses all their roles.
        Closes::Holding { did, .. }
            if is_outdone(
                ledger,
                Closes::Standing {
                    did,
                    to: Standing::Removed,
                },
                after,
            )? =>
        {
            Ok(true)
        }
        _ => Ok(is_replaced(ledger, closing)? || is_outdone(ledger, closing.closes, after)?),
    }
}

/// What a closing sets, if that can be set back.
fn subject_of(closes: Closes) -> Option<Subject> {
    match closes {
        Closes::Hiding { role } => Some(Subject::Version(role)),
        other => Value::of_closing(other).map(|it| it.0),
    }
}

fn is_saved<L: Ledger>(ledger: &mut L, id: &EditId) -> Result<bool, L::Error> {
    Ok(matches!(ledger.decided(id)?, Some(Decided::Saved { .. })))
}

/// Whether a new edit after the entry `after` has made things as strict as a closing did. An older one
/// could be undone by a lost edit that returns.
fn is_outdone<L: Ledger>(ledger: &mut L, closes: Closes, after: Seq) -> Result<bool, L::Error> {
    let set = match closes {
        // Any definition of the role that cannot hide will do.
        Closes::Hiding { role } => Value::present(ledger, &Subject::Version(role))?
            .filter(|it| matches!(it, Value::Role(spec) if !spec.permissions.contains(&Permission::Hide)))
            .map(|it| (Subject::Version(role), it)),
        other => Value::of_closing(other),
    };
    let Some((subject, value)) = set else {
        return Ok(false);
    };
    let is_as_strict = Value::present(ledger, &subject)?.is_some_and(|now| {
        let is_same_profile = now.openness().is_some() && now.openness() == value.openness();
        now == value || is_same_profile || now.is_stricter(&value)
    });
    if is_as_strict && Contest::has_begun(ledger, &subject)? {
        let contest = Ranking::of(ledger)?.contest(ledger, subject)?;
        return Ok(contest.has_new(&value, after));
    }
    Ok(is_as_strict && (subject.get(ledger)?).is_some_and(|it| it.is_new_after(after)))
}

/// Whether an edit is back that came after a closing, and set the same thing.
fn is_replaced<L: Ledger>(ledger: &mut L, closing: &NamedClosing) -> Result<bool, L::Error> {
    let ranking = Ranking::of(ledger)?;
    let stamp = ranking.stamp(ledger, closing.id)?;
    match subject_of(closing.closes).filter(|_| stamp.was_lost()) {
        Some(subject) => Ok(ranking.contest(ledger, subject)?.replaces(&stamp)),
        None => Ok(false),
    }
}

/// The same, if a run can have made that so.
pub(in crate::rules) fn is_replaced_by<L: Ledger>(
    ledger: &mut L,
    closing: &NamedClosing,
    run: &OpenRun,
) -> Result<bool, L::Error> {
    let subject = subject_of(closing.closes);
    let sets_it = |action: &Action| {
        matches!(action, Action::Prove { .. })
            || Subject::all_of(action, run.run.author).contains(&subject)
    };
    let may_be = subject.is_some() && run.edits.iter().any(|(_, it)| sets_it(&it.action));
    Ok(may_be && is_replaced(ledger, closing)?)
}

/// Has a closing that a new edit has met count among the edits that set the same thing. Nothing waits
/// for it any longer, and that new edit may yet prove to be an old one which was lifted.
pub(in crate::rules) fn stand_in<L: Ledger>(
    ledger: &mut L,
    closing: &NamedClosing,
    after: Seq,
) -> Result<(), L::Error> {
    if let Some((subject, value)) = Value::of_closing(closing.closes)
        && !matches!(
            value,
            Value::Standing(Standing::Active | Standing::Requested, _)
        )
        && Contest::has_begun(ledger, &subject)?
        && !is_saved(ledger, &closing.id)?
        && is_outdone(ledger, closing.closes, after)?
    {
        let mut ranking = Ranking::of(ledger)?;
        let contest = ranking.contest(ledger, subject)?;
        ranking.stand_in(ledger, contest, closing.id, value)?;
        ranking.store(ledger);
    }
    Ok(())
}

/// The edit that has to return for a closing to be back. A `prove` never does, so for that it is the one
/// which the proof put in force.
pub(in crate::rules) fn closing_behind<L: Ledger>(
    ledger: &mut L,
    NamedClosing { id, closes }: NamedClosing,
) -> Result<EditId, L::Error> {
    if let Some(subject) = subject_of(closes)
        && PastOf(id).get(ledger)?.is_none()
        && Contest::has_begun(ledger, &subject)?
    {
        let contest = Ranking::of(ledger)?.contest(ledger, subject)?;
        return Ok(contest.winner().map_or(id, |it| it.0.id));
    }
    Ok(id)
}
