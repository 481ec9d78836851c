//! The edits whose attachments the host's caches have yet to get.

use hearth_core::EditId;
use rusqlite::Connection;

use super::{execute, rows};
use crate::Error;

pub(crate) fn add(db: &Connection, id: EditId) -> Result<(), Error> {
    execute(db, "INSERT OR IGNORE INTO uploads VALUES (?)", [id.0]).map(drop)
}

pub(crate) fn remove(db: &Connection, id: EditId) -> Result<(), Error> {
    execute(db, "DELETE FROM uploads WHERE id = ?", [id.0]).map(drop)
}

/// Those that are no longer pending, oldest first.
pub(crate) fn due(db: &Connection) -> Result<Vec<EditId>, Error> {
    let sql = "SELECT id FROM uploads CROSS JOIN edits USING (id) WHERE NOT pending ORDER BY id";
    rows(db, sql, [], |row| Ok(EditId(row.get(0)?)))
}
