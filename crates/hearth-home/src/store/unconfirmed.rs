//! The edits whose texts the host has never said that it has safely, or whose proofs have yet to come.
//!
//! A verdict can come by ways that say nothing of either: a look-up, an entry, or a carrier's receipt.
//! So an edit is marked when its text is stored, and when it gets a number with no proof. Its member is not told
//! "saved" while a mark stays. The column `unconfirmed` has a bit for each mark.

use std::collections::HashSet;

use hearth_core::{Did, EditId, GroupId};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;

/// The marks.
pub(super) const TEXT: u8 = 1;
pub(super) const PROOF: u8 = 2;

/// No more of a member's pending edits than this are on their way, and so may be in a view already.
const ON_THEIR_WAY: u32 = 4096;

/// Marks an edit for its text, unless it has a number already.
pub(crate) fn add(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = "UPDATE edits SET unconfirmed = unconfirmed | ?2 WHERE id = ?1 AND seq IS NULL
                   AND NOT unconfirmed & ?2 AND place NOT IN (SELECT place FROM returns)";
    execute(db, sql, (id.0, TEXT)).map(drop)
}

/// Takes that mark away.
pub(crate) fn remove(db: &Connection, ids: &[EditId]) -> Result<(), Error> {
    ids.iter().try_for_each(|id| lift(db, *id, TEXT))
}

pub(super) fn lift(db: &Connection, id: EditId, mark: u8) -> Result<(), Error> {
    let sql = "UPDATE edits SET unconfirmed = unconfirmed & ~?2 WHERE id = ?1 AND unconfirmed & ?2";
    execute(db, sql, (id.0, mark)).map(drop)
}

/// Those that have numbers and either mark, each with its group and its member.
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
