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

/// Adds those of an export, as far as there is room, since they must not keep its records out.
pub(crate) fn add_all(db: &Connection, member: &Did, blocked: &[Did]) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO blocks SELECT ?1, ?2
               WHERE ?1 != ?2 AND (SELECT count(*) FROM blocks WHERE member = ?1) < ?3";
    let add = |it: &Did| execute(db, sql, (member.as_str(), it.as_str(), BLOCKS)).map(drop);
    blocked.iter().try_for_each(add)
}
