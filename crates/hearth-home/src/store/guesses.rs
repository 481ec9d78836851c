//! The retractions whose group is not known to hold their post.

use std::collections::HashMap;

use hearth_core::{Did, EditId, GroupId};
use rusqlite::Connection;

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

/// Adds a retraction that is stored, unless its post is here.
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
        Finding::Sound => "DELETE FROM guesses WHERE id = ?",
        Finding::Missed => "UPDATE guesses SET missed = 1 WHERE id = ?",
        Finding::Sought => "UPDATE guesses SET missed = 2 WHERE id = ? AND missed = 0",
    };
    execute(db, sql, [id.0]).map(drop)
}

/// Those that have verdicts, and have yet to be checked or are still sought.
pub(crate) fn due(db: &Connection) -> Result<Vec<EditId>, Error> {
    let sql =
        "SELECT id FROM guesses CROSS JOIN edits USING (id) WHERE NOT pending AND missed != 1";
    rows(db, sql, [], |row| Ok(EditId(row.get(0)?)))
}

/// Each of them, with whether it is known to have missed.
pub(crate) fn all(db: &Connection) -> Result<HashMap<EditId, bool>, Error> {
    let read = |row: &rusqlite::Row| Ok((EditId(row.get(0)?), row.get(1)?));
    let all = rows(db, "SELECT id, missed FROM guesses", [], read)?;
    Ok(all.into_iter().collect())
}

/// A member's retractions that are among those or are pending, as one that is repeated elsewhere may be.
pub(crate) fn open(db: &Connection, author: &Did) -> Result<HashMap<EditId, GroupId>, Error> {
    let sql =
        "SELECT id, grp FROM guesses CROSS JOIN edits USING (id) WHERE +author = ?1 AND missed != 1
               UNION ALL SELECT id, grp FROM edits INDEXED BY pending_edits
               WHERE pending AND author = ?1 AND withdraws AND post NOT NULL";
    let read = |row: &rusqlite::Row| Ok((EditId(row.get(0)?), GroupId(row.get(1)?)));
    Ok(rows(db, sql, [author.as_str()], read)?
        .into_iter()
        .collect())
}
