//! A member's edits as peers compare them.
//!
//! A member's whole set is read once and then kept in memory. From then on triggers note each edit
//! of theirs that changes, in a table that is never on disk and is undone with its transaction.

use hearth_client::peer::Stamp;
use hearth_core::{Did, EditId, GroupId, Reason};
use rusqlite::{Connection, Row};

use super::{edits, execute, rows, settings, textless};
use crate::Error;

/// Run at every start.
pub(super) const WATCH: &str = "
    CREATE TEMP TABLE watched (author TEXT PRIMARY KEY) WITHOUT ROWID;
    CREATE TEMP TABLE touched (author TEXT, place INTEGER, PRIMARY KEY (author, place)) WITHOUT ROWID;
    CREATE TEMP TRIGGER added AFTER INSERT ON edits WHEN new.author IN watched
        BEGIN INSERT OR IGNORE INTO touched VALUES (new.author, new.place); END;
    CREATE TEMP TRIGGER settled AFTER UPDATE ON edits WHEN new.author IN watched
        BEGIN INSERT OR IGNORE INTO touched VALUES (new.author, new.place); END;
    CREATE TEMP TRIGGER erased AFTER INSERT ON tombstones WHEN new.owner IN watched
        BEGIN INSERT OR IGNORE INTO touched SELECT author, place FROM edits INDEXED BY edits_by_post
            WHERE post = new.post AND author = new.owner; END;
    CREATE TEMP TRIGGER confirmed AFTER UPDATE ON tombstones WHEN new.owner IN watched
        BEGIN INSERT OR IGNORE INTO touched SELECT author, place FROM edits INDEXED BY edits_by_post
            WHERE post = new.post AND author = new.owner; END;
    CREATE TEMP TRIGGER returned AFTER INSERT ON records WHEN new.owner IN watched
        BEGIN INSERT OR IGNORE INTO touched SELECT author, place FROM edits INDEXED BY edits_by_post
            WHERE post = new.post AND author = new.owner; END;
    CREATE TEMP TRIGGER withdrawn AFTER INSERT ON edits WHEN new.withdraws AND new.author IN watched
        BEGIN INSERT OR IGNORE INTO touched SELECT author, place FROM edits INDEXED BY edits_by_post
            WHERE post = new.post AND author = new.author; END;
    CREATE TEMP TRIGGER judged AFTER UPDATE ON edits WHEN new.withdraws AND new.author IN watched
        BEGIN INSERT OR IGNORE INTO touched SELECT author, place FROM edits INDEXED BY edits_by_post
            WHERE post = new.post AND author = new.author; END;
";

/// Whether an edit pins a record of a post that is retracted.
const ERASED: &str = "NOT withdraws AND EXISTS (SELECT 1 FROM retracted AS t
    WHERE t.post = edits.post AND t.owner = edits.author AND t.grp = edits.grp)";

/// Whether it pins a record of a post that a revoked device tried to retract.
const DISPUTED: &str = "NOT withdraws AND EXISTS (SELECT 1 FROM edits AS r INDEXED BY edits_by_post
    WHERE r.post = edits.post AND r.author = edits.author AND r.withdraws AND r.reason = ?3)";

/// A member's edits that have changed since the last call. The first gives them all.
pub(crate) fn changed(db: &Connection, author: &Did) -> Result<Vec<Stamp>, Error> {
    let only = match db
        .prepare_cached("SELECT 1 FROM watched WHERE author = ?")?
        .exists([author.as_str()])?
    {
        true => "place IN (SELECT place FROM touched WHERE author = ?1)",
        false => "author = ?1",
    };
    let sql = format!(
        "SELECT id, withdraws, seq IS NOT NULL AND NOT unconfirmed AND ?2,
         seq IS NOT NULL AND NOT unconfirmed OR reason IS NOT NULL, {ERASED},
         {DISPUTED} FROM edits WHERE {only}"
    );
    let marks = [
        Stamp::WITHDRAWS,
        Stamp::SAVED_LATE,
        Stamp::DECIDED,
        Stamp::ERASED,
    ];
    let is_late = settings::host(db)?.epoch > Some(1);
    let params = (author.as_str(), is_late, Reason::KeyRevoked as u8);
    let stamps = rows(db, &sql, params, |row| {
        let mut stamp = stamp(row, &marks)?;
        if row.get(1 + marks.len())?
            && !stamp.has(Stamp::ERASED)
            && let Some(stored) = edits::get(db, stamp.id)?
            && stored.record(db)?.is_none()
        {
            stamp.marks |= Stamp::LACKING;
        }
        Ok(stamp)
    })?;
    execute(
        db,
        "DELETE FROM touched WHERE author = ?",
        [author.as_str()],
    )?;
    execute(
        db,
        "INSERT OR IGNORE INTO watched VALUES (?)",
        [author.as_str()],
    )?;
    Ok(stamps)
}

/// Has the next call of [`changed`] give all of a member's edits again.
pub(super) fn forget(db: &Connection) -> Result<(), Error> {
    execute(db, "DELETE FROM watched", []).map(drop)
}

/// A member's pending edits to a group, as a fellow member sees them. One that is
/// [returning](super::returning) is left out, since a carrier would send it with no attestation. So is one
/// that is [textless](super::textless), unless a retraction goes with it, for whose verdict the carrier waits.
pub(crate) fn queued(db: &Connection, author: &Did, group: GroupId) -> Result<Vec<Stamp>, Error> {
    let sql = "SELECT id, withdraws, NOT withdraws AND EXISTS (SELECT 1 FROM records AS r
                   WHERE r.post = edits.post AND r.owner = author AND r.grp = edits.grp AND NOT uncached)
               FROM edits INDEXED BY pending_edits WHERE pending AND author = ? AND grp = ?
                   AND place NOT IN (SELECT place FROM returns)";
    let stamps = rows(db, sql, (author.as_str(), group.0), |row| {
        let stamp = stamp(row, &[Stamp::WITHDRAWS, Stamp::BODY])?;
        let stays = stamp.marks == 0 && textless::bars_carriers(db, stamp.id)?;
        Ok((!stays).then_some(stamp))
    })?;
    Ok(stamps.into_iter().flatten().collect())
}

/// The private logs of a group for which a member has pending edits.
pub(crate) fn queued_within(
    db: &Connection,
    author: &Did,
    group: GroupId,
) -> Result<Vec<GroupId>, Error> {
    let sql = "SELECT DISTINCT grp FROM edits INDEXED BY pending_edits
               WHERE pending AND author = ? AND grp BETWEEN ? AND ?";
    let (first, last) = group.family().into_inner();
    let mut logs = rows(db, sql, (author.as_str(), first.0, last.0), |row| {
        Ok(GroupId(row.get(0)?))
    })?;
    logs.retain(|it| *it != group && group.contains_log(it));
    Ok(logs)
}

/// Reads an id, and then a column for each of `marks`.
fn stamp(row: &Row, marks: &[u8]) -> Result<Stamp, Error> {
    let mut stamp = Stamp {
        id: EditId(row.get(0)?),
        marks: 0,
    };
    for (mark, column) in marks.iter().zip(1..) {
        stamp.marks |= mark * row.get::<_, u8>(column)?;
    }
    Ok(stamp)
}
