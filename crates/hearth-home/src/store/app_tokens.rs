//! The hashes of the tokens with which programs act for one member.

use hearth_core::{Did, GroupId, Hash, Invalid};
use rusqlite::{Connection, Row};

use super::{did, execute, rows};
use crate::Error;
use crate::api::TokenLimits;

/// The tokens that one member may have.
const TOKENS: usize = 64;

/// Adds a token in place of any of that name, and drops the member's tokens of other eras.
pub(crate) fn put(
    db: &Connection,
    era: Hash,
    member: &Did,
    name: &str,
    hash: Hash,
    limits: TokenLimits,
) -> Result<(), Error> {
    execute(
        db,
        "DELETE FROM app_tokens WHERE member = ? AND era != ?",
        (member.as_str(), era.0),
    )?;
    execute(
        db,
        "REPLACE INTO app_tokens VALUES (?, ?, ?, ?, ?, ?)",
        (
            hash.0,
            member.as_str(),
            name,
            era.0,
            limits.read_only,
            limits.group.map(|it| it.0),
        ),
    )?;
    Ok(Invalid::within(
        "the number of your tokens",
        all_of(db, era, member)?.len(),
        TOKENS,
    )?)
}

fn limits(row: &Row) -> Result<TokenLimits, Error> {
    Ok(TokenLimits {
        read_only: row.get("read_only")?,
        group: row.get::<_, Option<_>>("only_group")?.map(GroupId),
    })
}

/// The name and the limits of each of a member's tokens.
pub(crate) fn all_of(
    db: &Connection,
    era: Hash,
    member: &Did,
) -> Result<Vec<(String, TokenLimits)>, Error> {
    let sql = "SELECT * FROM app_tokens WHERE member = ? AND era = ? ORDER BY name";
    rows(db, sql, (member.as_str(), era.0), |row| {
        Ok((row.get("name")?, limits(row)?))
    })
}

/// The member whom a token acts for, and its limits.
pub(crate) fn member(
    db: &Connection,
    era: Hash,
    hash: Hash,
) -> Result<Option<(Did, TokenLimits)>, Error> {
    let sql = "SELECT * FROM app_tokens WHERE hash = ? AND era = ?";
    Ok(rows(db, sql, (hash.0, era.0), |row| {
        Ok((did(row, "member")?, limits(row)?))
    })?
    .pop())
}

/// Returns whether there was such a token.
pub(crate) fn remove(db: &Connection, member: &Did, name: &str) -> Result<bool, Error> {
    let sql = "DELETE FROM app_tokens WHERE member = ? AND name = ?";
    Ok(execute(db, sql, [member.as_str(), name])? > 0)
}
