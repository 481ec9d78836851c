//! The edits whose attachments the host's caches have yet to get.

use hearth_core::{EditId, GroupId};
use rusqlite::Connection;

use super::{execute, rows};
use crate::Error;

pub(crate) fn add(db: &Connection, id: EditId) -> Result<(), Error> {
    execute(db, "INSERT OR IGNORE INTO uploads VALUES (?)", [id.0]).map(drop)
}

pub(crate) fn remove(db: &Connection, id: EditId) -> Result<(), Error> {
    execute(db, "DELETE FROM uploads WHERE id = ?", [id.0]).map(drop)
}

/// Owes a post's text and files again.
pub(crate) fn renew(db: &Connection, group: GroupId, post: EditId) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO uploads SELECT id FROM edits
               WHERE post = ?1 AND grp = ?2 AND seq NOT NULL AND NOT withdraws";
    execute(db, sql, (post.0, group.0)).map(drop)
}

/// Owes a post's files again, unless the revision that took them from the caches is here.
pub(crate) fn take_over(db: &Connection, revision: EditId, post: EditId) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO uploads SELECT id FROM edits INDEXED BY edits_by_post
               WHERE post = ?2 AND NOT withdraws AND coalesce(reason, refusal) IS NULL
                   AND NOT EXISTS (SELECT 1 FROM edits WHERE id = ?1)";
    execute(db, sql, (revision.0, post.0)).map(drop)
}

/// Those that have verdicts, newest first.
pub(crate) fn due(db: &Connection) -> Result<Vec<EditId>, Error> {
    let sql = "SELECT id FROM uploads CROSS JOIN edits USING (id)
               WHERE coalesce(seq, reason) NOT NULL ORDER BY id DESC";
    rows(db, sql, [], |row| Ok(EditId(row.get(0)?)))
}
