//! Members' passkeys.

use hearth_core::{Did, Invalid};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;

/// The passkeys that one member may have.
const PASSKEYS: usize = 16;

pub(crate) fn add(
    db: &Connection,
    member: &Did,
    id: &str,
    key: &[u8],
    now_ms: u64,
) -> Result<(), Error> {
    Invalid::within(
        "the number of your passkeys",
        of(db, member)?.len() + 1,
        PASSKEYS,
    )?;
    let sql = "INSERT OR IGNORE INTO passkeys VALUES (?, ?, ?, ?)";
    match execute(db, sql, (id, member.as_str(), key, now_ms))? {
        0 => Err(Error::Invalid(
            "this passkey is in use already; make another".into(),
        )),
        _ => Ok(()),
    }
}

/// The id of each of a member's passkeys, and when it was made, oldest first.
pub(crate) fn of(db: &Connection, member: &Did) -> Result<Vec<(String, u64)>, Error> {
    let sql = "SELECT id, made_ms FROM passkeys WHERE member = ? ORDER BY made_ms";
    rows(db, sql, [member.as_str()], |row| Ok(row.try_into()?))
}

/// A passkey's member and its public key.
pub(crate) fn get(db: &Connection, id: &str) -> Result<Option<(Did, Vec<u8>)>, Error> {
    let sql = "SELECT member, key FROM passkeys WHERE id = ?";
    Ok(rows(db, sql, [id], |row| {
        Ok((did(row, "member")?, row.get("key")?))
    })?
    .pop())
}

/// Removes one of a member's passkeys, or else all.
pub(crate) fn remove(db: &Connection, member: &Did, id: Option<&str>) -> Result<(), Error> {
    let sql = "DELETE FROM passkeys WHERE member = ? AND (?2 IS NULL OR id = ?2)";
    execute(db, sql, (member.as_str(), id)).map(drop)
}
