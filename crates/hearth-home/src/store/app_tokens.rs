//! The hashes of the tokens with which programs act for one member.

use hearth_core::{Did, Hash, Invalid};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;

/// The tokens that one member may have.
const TOKENS: usize = 64;

/// Adds a token in place of any of that name, and drops the member's tokens of other eras.
pub(crate) fn put(
    db: &Connection,
    era: Hash,
    member: &Did,
    name: &str,
    hash: Hash,
) -> Result<(), Error> {
    execute(
        db,
        "DELETE FROM app_tokens WHERE member = ? AND era != ?",
        (member.as_str(), era.0),
    )?;
    execute(
        db,
        "REPLACE INTO app_tokens VALUES (?, ?, ?, ?)",
        (hash.0, member.as_str(), name, era.0),
    )?;
    Ok(Invalid::within(
        "the number of your tokens",
        names(db, era, member)?.len(),
        TOKENS,
    )?)
}

pub(crate) fn names(db: &Connection, era: Hash, member: &Did) -> Result<Vec<String>, Error> {
    let sql = "SELECT name FROM app_tokens WHERE member = ? AND era = ? ORDER BY name";
    rows(db, sql, (member.as_str(), era.0), |row| Ok(row.get(0)?))
}

pub(crate) fn member(db: &Connection, era: Hash, hash: Hash) -> Result<Option<Did>, Error> {
    let sql = "SELECT member FROM app_tokens WHERE hash = ? AND era = ?";
    Ok(rows(db, sql, (hash.0, era.0), |row| did(row, "member"))?.pop())
}

/// Returns whether there was such a token.
pub(crate) fn remove(db: &Connection, member: &Did, name: &str) -> Result<bool, Error> {
    let sql = "DELETE FROM app_tokens WHERE member = ? AND name = ?";
    Ok(execute(db, sql, [member.as_str(), name])? > 0)
}
