//! The edits that the host may have lost, and those that wait for one which it did lose.

use hearth_core::rules::Exclusion;
use hearth_core::{Action, Class, Did, EditId, GroupId, limits};
use rusqlite::Connection;

use super::edits::{self, Fate, LOST, Stored};
use super::{attestations, did, execute, rows};
use crate::Error;

/// Whether an edit is still to be sent. One that waits in vain is not, once its member has sent it
/// again as a new one, or dismissed it, until that is [abandoned](abandoned_by).
const WANTED: &str = "(refusal IS NULL OR refusal = ?1 AND dismissed <> 1)";

/// An edit in [`page`].
pub(crate) struct Returning {
    pub(crate) place: u64,
    pub(crate) id: EditId,
    /// Whether it was rejected, and is not attested ever to have been saved.
    pub(crate) is_rejected: bool,
}

/// A new epoch has begun, so any edit that has had a verdict may be gone. Those that took effect are
/// pending again. The rejected ones stay so, but their verdicts are taken back to the host too, or a
/// carrier's copy could be saved.
pub(crate) fn reopen_all(db: &Connection) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO returns SELECT author, grp, place FROM edits
               WHERE coalesce(seq, reason) IS NOT NULL OR id IN (SELECT id FROM attested)";
    execute(db, sql, [])?;
    let sql = "INSERT OR IGNORE INTO unreported SELECT member, grp FROM memberships
               WHERE standing IS NOT NULL UNION SELECT author, grp FROM returns";
    execute(db, sql, [])?;
    execute(db, "UPDATE devices SET enforced = 0, logged_in = NULL", [])?;
    super::unmet::reopen(db)?;
    edits::reopen(db)
}

/// Whether the host has refused a lost edit that it is proved to have saved. That is no reason to give
/// it up, since the operator can put the cause right. The steps of a seal hold only for their own epoch.
pub(crate) fn outlasts(db: &Connection, id: EditId, fate: &Fate) -> Result<bool, Error> {
    if !fate.is_hosts_refusal() || !attestations::says_saved(db, id)? {
        return Ok(false);
    }
    Ok(edits::get(db, id)?.is_some_and(|it| {
        let is_step = matches!(
            it.edit.action,
            Action::Recall { .. } | Action::EndSeal { .. }
        );
        !is_step && !matches!(it.fate, Fate::Decided(_))
    }))
}

/// Takes up again the edits that an earlier release gave up for such a refusal.
pub(crate) fn revive(db: &Connection) -> Result<(), Error> {
    let sql =
        "WHERE refusal NOT NULL AND NOT dismissed AND id IN (SELECT id FROM attested WHERE saved)";
    for stored in edits::select(db, sql, [])? {
        if outlasts(db, stored.id(), &stored.fate)? {
            execute(
                db,
                "UPDATE edits SET refusal = NULL WHERE id = ?",
                [stored.id().0],
            )?;
            add(db, stored.id())?;
        }
    }
    Ok(())
}

/// A member has reported to a group, or has no need to.
pub(crate) fn reported(db: &Connection, group: GroupId, author: &Did) -> Result<(), Error> {
    let sql = "DELETE FROM unreported WHERE author = ? AND grp = ?";
    execute(db, sql, (author.as_str(), group.0)).map(drop)
}

/// Adds one edit.
pub(crate) fn add(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO returns SELECT author, grp, place FROM edits WHERE id = ?";
    execute(db, sql, [id.0]).map(drop)
}

/// An edit has waited so long for a lost one that it no longer counts as pending.
pub(crate) fn strand(db: &Connection, id: EditId) -> Result<(), Error> {
    edits::settle(db, id, &Fate::Refused(LOST.into()))?;
    add(db, id)
}

/// The same for a member's edits to a group whose shard is given up. Withdrawals stay pending, since what
/// they take back must stay barred here.
pub(crate) fn strand_all(db: &Connection, group: GroupId, author: &Did) -> Result<(), Error> {
    let mut pending = edits::pending_in(db, author, group)?;
    pending.retain(|it| it.edit.action.class() != Class::Withdrawal);
    pending.iter().try_for_each(|it| strand(db, it.id()))
}

/// Gives a saved edit and the lost one that it abandons, if it does. That is to be sent once more, since
/// others' edits that name it wait until the host has rejected it.
pub(crate) fn abandoned_by(db: &Connection, id: EditId) -> Result<Option<(Stored, EditId)>, Error> {
    let sql = "SELECT 1 FROM edits WHERE id = ? AND withdraws AND post IS NULL";
    if !db.prepare_cached(sql)?.exists([id.0])? {
        return Ok(None);
    }
    let Some(stored) = edits::get(db, id)? else {
        return Ok(None);
    };
    let Action::Abandon { edit } = stored.edit.action else {
        return Ok(None);
    };
    let sql = "UPDATE edits SET dismissed = 2 WHERE id = ? AND author = ? AND refusal = ?";
    let is_lost = execute(db, sql, (edit.0, stored.author.as_str(), LOST))? > 0;
    Ok(is_lost.then_some((stored, edit)))
}

/// An edit has a verdict in this epoch, or can get none.
pub(crate) fn remove(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = "DELETE FROM returns WHERE place = (SELECT place FROM edits WHERE id = ?)";
    execute(db, sql, [id.0]).map(drop)
}

/// Whether an edit is here.
pub(crate) fn holds(db: &Connection, id: EditId) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM edits JOIN returns USING (place) WHERE id = ?";
    Ok(db.prepare_cached(sql)?.exists([id.0])?)
}

/// A member's edits that were saved in a group before a loss, and are not now.
pub(crate) fn unreturned(
    db: &Connection,
    group: GroupId,
    author: &Did,
) -> Result<Vec<EditId>, Error> {
    let sql = "SELECT id FROM edits WHERE author = ? AND grp = ? AND seq IS NULL
               AND (EXISTS (SELECT 1 FROM attested WHERE attested.id = edits.id AND saved)
                   OR pending AND place IN (SELECT place FROM returns))";
    rows(db, sql, (author.as_str(), group.0), |row| {
        Ok(EditId(row.get(0)?))
    })
}

/// The oldest of a member's edits in a group that a new epoch has made pending again.
pub(crate) fn reopened(
    db: &Connection,
    group: GroupId,
    author: &Did,
    most: usize,
) -> Result<Vec<EditId>, Error> {
    let sql = "SELECT id FROM returns JOIN edits USING (place)
               WHERE returns.author = ? AND returns.grp = ? AND pending ORDER BY place LIMIT ?";
    rows(db, sql, (author.as_str(), group.0, most), |row| {
        Ok(EditId(row.get(0)?))
    })
}

/// Whether an edit is still to be sent.
pub(crate) fn is_wanted(db: &Connection, id: EditId) -> Result<bool, Error> {
    let sql = format!("SELECT 1 FROM edits WHERE {WANTED} AND id = ?");
    Ok(db.prepare_cached(&sql)?.exists((LOST, id.0))?)
}

/// The members who have such edits or have yet to report, each with the group.
pub(crate) fn due(db: &Connection) -> Result<Vec<(GroupId, Did)>, Error> {
    let sql = format!(
        "SELECT returns.grp, returns.author FROM returns JOIN edits USING (place) WHERE {WANTED}
         UNION SELECT grp, author FROM unreported"
    );
    rows(db, &sql, [LOST], |row| {
        Ok((GroupId(row.get(0)?), did(row, "author")?))
    })
}

/// A call's worth of one member's in one group, after the one at `place`.
pub(crate) fn page(
    db: &Connection,
    group: GroupId,
    author: &Did,
    place: u64,
) -> Result<Vec<Returning>, Error> {
    let sql = format!(
        "SELECT place, id, reason IS NOT NULL
             AND NOT EXISTS (SELECT 1 FROM attested WHERE attested.id = edits.id AND saved)
         FROM returns JOIN edits USING (place) WHERE {WANTED} AND returns.author = ? AND returns.grp = ? AND place > ?
         ORDER BY place LIMIT ?"
    );
    let params = (LOST, author.as_str(), group.0, place, limits::CALL_ITEMS);
    rows(db, &sql, params, |row| {
        Ok(Returning {
            place: row.get(0)?,
            id: EditId(row.get(1)?),
            is_rejected: row.get(2)?,
        })
    })
}

/// Whether an edit has a change to private after it that has no verdict yet, and no such closing before it.
/// A closing counts as after it only if both this server's order and their clocks say so.
pub(crate) fn precedes_closings(db: &Connection, stored: &Stored) -> Result<bool, Error> {
    let has_closing = |index: &str, which: &str| {
        let sql = format!(
            "INDEXED BY {index} WHERE author = ?1 AND grp = ?2 AND (pending OR refusal = ?3) AND {which}"
        );
        let params = (stored.author.as_str(), stored.group.0, LOST, stored.id().0);
        let found = edits::select(db, &sql, params)?;
        Ok::<_, Error>(
            found
                .iter()
                .any(|it| Exclusion::of(&it.edit.action).is_some()),
        )
    };
    let earlier = "seq IS NULL AND NOT withdraws AND post IS NULL
                   AND (id < ?4 OR place < (SELECT place FROM edits WHERE id = ?4))";
    Ok(has_closing("shaping_edits", "shapes AND id > ?4")?
        && !has_closing("resendable_edits", earlier)?)
}
