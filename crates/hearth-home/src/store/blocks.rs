//! Whom members have blocked.

use std::collections::BTreeSet;

use hearth_core::{Did, Invalid};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;

/// The people that one member may block.
const BLOCKS: usize = 1000;

pub(crate) fn of(db: &Connection, member: &Did) -> Result<BTreeSet<Did>, Error> {
    let sql = "SELECT blocked FROM blocks WHERE member = ?";
    rows(db, sql, [member.as_str()], |row| did(row, "blocked")).map(BTreeSet::from_iter)
}

pub(crate) fn set(db: &Connection, member: &Did, blocked: &Did, on: bool) -> Result<(), Error> {
    let sql = match on {
        true => "INSERT OR IGNORE INTO blocks VALUES (?, ?)",
        false => "DELETE FROM blocks WHERE member = ? AND blocked = ?",
    };
    execute(db, sql, [member.as_str(), blocked.as_str()])?;
    Ok(Invalid::within(
        "the number of people that you block",
        of(db, member)?.len(),
        BLOCKS,
    )?)
}
