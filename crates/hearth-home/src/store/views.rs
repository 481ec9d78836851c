//! The stored views. Each part of one is in a [slot](super::slots) of its own.

use hearth_client::{Changes, View};
use hearth_core::GroupId;
use rusqlite::Connection;

use super::{execute, journal, rows, slots};
use crate::Error;

const DELETE_VIEW: &str = "DELETE FROM views WHERE grp = ? RETURNING slot, size";
const DELETE_PART: &str = "DELETE FROM views WHERE grp = ? AND part = ? RETURNING slot, size";

/// A group's view. One that is damaged counts as none, and is replaced whole once the group is loaded.
pub(crate) fn load(db: &Connection, group: GroupId) -> Result<Option<View>, Error> {
    let sql =
        "SELECT part, substr(bytes, 1, size) FROM views JOIN slots USING (slot) WHERE grp = ?";
    let parts: Vec<(Vec<u8>, Vec<u8>)> =
        rows(db, sql, [group.0], |row| Ok((row.get(0)?, row.get(1)?)))?;
    let view = match &parts[..] {
        [] => return Ok(None),
        [(name, whole)] if name.is_empty() => View::restore(whole),
        _ => View::from_parts(parts),
    };
    let damaged = |error: &_| tracing::warn!("the view of {group} is loaded anew: {error}");
    Ok(view.inspect_err(damaged).ok())
}

/// Brings a group's view up to date.
pub(crate) fn change(db: &Connection, group: GroupId, changes: &Changes) -> Result<(), Error> {
    if changes.erases {
        journal::wipe_after_commit(db)?;
    }
    if changes.is_whole {
        slots::vacate(db, DELETE_VIEW, [group.0])?;
    }
    for (part, bytes) in &changes.parts {
        slots::vacate(db, DELETE_PART, (group.0, part))?;
        if let Some(bytes) = bytes {
            let row = (group.0, part, slots::fill(db, bytes)?, bytes.len());
            execute(db, "INSERT INTO views VALUES (?, ?, ?, ?)", row)?;
        }
    }
    Ok(())
}

/// Erases a group's view, and the bodies in it.
pub(crate) fn erase(db: &Connection, group: GroupId) -> Result<(), Error> {
    slots::erase(db, DELETE_VIEW, [group.0])
}

/// The groups that have one.
pub(crate) fn groups(db: &Connection) -> Result<Vec<GroupId>, Error> {
    rows(db, "SELECT DISTINCT grp FROM views", [], |row| {
        Ok(GroupId(row.get(0)?))
    })
}
