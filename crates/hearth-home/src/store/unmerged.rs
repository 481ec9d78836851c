//! The changes that have been rejected, and that nobody has yet considered sending again. A trigger adds them.

use hearth_core::EditId;
use rusqlite::Connection;

use super::{execute, rows};
use crate::Error;

pub(crate) fn all(db: &Connection) -> Result<Vec<EditId>, Error> {
    rows(db, "SELECT id FROM unmerged", [], |row| {
        Ok(EditId(row.get(0)?))
    })
}

pub(crate) fn remove(db: &Connection, id: EditId) -> Result<(), Error> {
    execute(db, "DELETE FROM unmerged WHERE id = ?", [id.0]).map(drop)
}
