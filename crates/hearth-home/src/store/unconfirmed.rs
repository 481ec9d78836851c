//! The edits whose texts the host has never said that it has safely.
//!
//! A verdict can come by ways that say nothing of the text: a look-up, an entry, or a carrier's receipt.
//! So an edit is marked when its text is stored, and its member is not told "saved" while the mark stays.

use std::collections::HashSet;

use hearth_core::{Did, EditId, GroupId};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;

/// No more of a member's pending edits than this are on their way, and so may be in a view already.
const ON_THEIR_WAY: u32 = 4096;

/// Marks an edit, unless it has a number already.
pub(crate) fn add(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = "UPDATE edits SET unconfirmed = 1 WHERE id = ? AND seq IS NULL AND NOT unconfirmed
                   AND place NOT IN (SELECT place FROM returns)";
    execute(db, sql, [id.0]).map(drop)
}

pub(crate) fn remove(db: &Connection, ids: &[EditId]) -> Result<(), Error> {
    let sql = "UPDATE edits SET unconfirmed = 0 WHERE id = ? AND unconfirmed";
    (ids.iter()).try_for_each(|id| execute(db, sql, [id.0]).map(drop))
}

/// Those that have numbers, each with its group and its member.
pub(crate) fn numbered(db: &Connection) -> Result<Vec<(EditId, GroupId, Did)>, Error> {
    let sql = "SELECT id, grp, author FROM edits INDEXED BY unconfirmed_edits
               WHERE unconfirmed AND seq IS NOT NULL";
    rows(db, sql, [], |row| {
        Ok((
            EditId(row.get(0)?),
            GroupId(row.get(1)?),
            did(row, "author")?,
        ))
    })
}

/// Those of a member's that a view of the group may show.
pub(crate) fn in_sight(
    db: &Connection,
    author: &Did,
    group: GroupId,
) -> Result<HashSet<EditId>, Error> {
    let sql = "SELECT id FROM edits INDEXED BY unconfirmed_edits
               WHERE unconfirmed AND seq IS NOT NULL AND author = ?1 AND grp = ?2
               UNION ALL SELECT id FROM (SELECT id, unconfirmed FROM edits INDEXED BY pending_edits
                   WHERE pending AND author = ?1 AND grp = ?2 ORDER BY place LIMIT ?3)
               WHERE unconfirmed";
    let params = (author.as_str(), group.0, ON_THEIR_WAY);
    Ok(HashSet::from_iter(rows(db, sql, params, |row| {
        Ok(EditId(row.get(0)?))
    })?))
}
