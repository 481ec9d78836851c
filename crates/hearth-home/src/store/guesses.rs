//! The retractions and reactions whose log is not known to hold their post.

use std::collections::{HashMap, HashSet};

use hearth_core::{Action, Did, EditId, GroupId, text};
use rusqlite::Connection;

use super::edits::{self, Stored};
use super::{execute, rows};
use crate::Error;

/// Whether the post of the retraction in `edits` is here, in the same group.
const IS_PLACED: &str =
    "EXISTS (SELECT 1 FROM edits AS made WHERE made.id = edits.post AND made.grp = edits.grp)";

/// What the check of one has found.
#[derive(Clone, Copy)]
pub(crate) enum Finding {
    /// There is nothing to follow up.
    Sound,
    /// It has missed its post, and every other group has answered, or one has the post.
    Missed,
    /// It has missed its post, and a group that may have it has yet to answer.
    Sought,
}

/// Adds an edit that is stored, unless its post is here.
pub(crate) fn add(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = format!(
        "INSERT OR IGNORE INTO guesses (id) SELECT id FROM edits WHERE id = ? AND NOT {IS_PLACED}"
    );
    execute(db, &sql, [id.0]).map(drop)
}

/// Forgets those whose posts have come since.
pub(crate) fn forget_placed(db: &Connection) -> Result<(), Error> {
    let sql = format!(
        "DELETE FROM guesses WHERE EXISTS (SELECT 1 FROM edits WHERE id = guesses.id AND {IS_PLACED})"
    );
    execute(db, &sql, []).map(drop)
}

/// Notes what was found of one. One that is sound is forgotten.
pub(crate) fn settle(db: &Connection, id: EditId, finding: Finding) -> Result<(), Error> {
    let sql = match finding {
        Finding::Sound => "DELETE FROM guesses WHERE id = ? AND missed != 1",
        Finding::Missed => "UPDATE guesses SET missed = 1 WHERE id = ?",
        Finding::Sought => "UPDATE guesses SET missed = 2 WHERE id = ? AND missed = 0",
    };
    execute(db, sql, [id.0]).map(drop)
}

/// Those that have yet to be checked or are still sought. A retraction has its verdict first.
pub(crate) fn due(db: &Connection) -> Result<Vec<EditId>, Error> {
    let sql = "SELECT id FROM guesses CROSS JOIN edits USING (id)
               WHERE NOT (pending AND withdraws) AND missed != 1 ORDER BY id";
    rows(db, sql, [], |row| Ok(EditId(row.get(0)?)))
}

/// Notes that another edit stands for a reaction that missed, which so calls for no attention.
pub(crate) fn note_moved(db: &Connection, id: EditId) -> Result<(), Error> {
    settle(db, id, Finding::Missed)?;
    execute(db, "UPDATE edits SET dismissed = 2 WHERE id = ?", [id.0]).map(drop)
}

/// Those reactions.
pub(crate) fn moved(db: &Connection) -> Result<HashSet<EditId>, Error> {
    let sql = "SELECT id FROM guesses CROSS JOIN edits USING (id)
               WHERE missed = 1 AND dismissed = 2 AND NOT withdraws";
    Ok(HashSet::from_iter(rows(db, sql, [], |row| {
        Ok(EditId(row.get(0)?))
    })?))
}

/// Whether the author of a reaction to `post` has since abandoned it, or given or taken back the same one.
pub(crate) fn is_outdone(db: &Connection, guess: &Stored, post: EditId) -> Result<bool, Error> {
    let sql = "WHERE place > (SELECT place FROM edits WHERE id = ?1) AND +author = ?2
               AND (instr(run, ?1) OR instr(run, ?3))";
    let later = edits::select(db, sql, (guess.id().0, guess.author.as_str(), post.0))?;
    let subject = |it: &Stored| {
        let Action::React { post, emoji, .. } = &it.edit.action else {
            return None;
        };
        Some((*post, text::key(emoji).to_string()))
    };
    let abandonment = Action::Abandon { edit: guess.id() };
    Ok((later.iter()).any(|it| it.edit.action == abandonment || subject(it) == subject(guess)))
}

/// Each of them, with whether it is known to have missed.
pub(crate) fn all(db: &Connection) -> Result<HashMap<EditId, bool>, Error> {
    let read = |row: &rusqlite::Row| Ok((EditId(row.get(0)?), row.get(1)?));
    let all = rows(db, "SELECT id, missed FROM guesses", [], read)?;
    Ok(all.into_iter().collect())
}

/// A member's guesses that are due, and the pending edits that may repeat one elsewhere.
pub(crate) fn open(db: &Connection, author: &Did) -> Result<HashMap<EditId, GroupId>, Error> {
    let sql =
        "SELECT id, grp FROM guesses CROSS JOIN edits USING (id) WHERE +author = ?1 AND missed != 1
               UNION ALL SELECT id, grp FROM edits INDEXED BY pending_edits
               WHERE pending AND author = ?1 AND withdraws AND post NOT NULL
               UNION ALL SELECT again.id, again.grp FROM guesses CROSS JOIN edits AS old USING (id)
               CROSS JOIN edits AS again INDEXED BY edits_by_nonce ON again.nonce = old.nonce
               WHERE again.pending AND again.author = ?1 AND again.grp != old.grp";
    let read = |row: &rusqlite::Row| Ok((EditId(row.get(0)?), GroupId(row.get(1)?)));
    Ok(rows(db, sql, [author.as_str()], read)?
        .into_iter()
        .collect())
}
