//! The closings of private groups, with the host's word on them.
//!
//! A host that has lost a ban, or the edit that made a group private, would show later posts to people
//! who never had them. So in a new epoch this server *recalls* the closings that it knows of to the
//! host, whose seal then waits for them. Until it has, it gives out no body in that group.

use hearth_core::rules::Closing;
use hearth_core::wire::call::Readers;
use hearth_core::{Closings, EditId, GroupId, Seq, Signed, cbor};
use rusqlite::Connection;

use super::{damaged, execute, rows};
use crate::Error;

/// The closings that are kept of one group in one epoch.
const CLOSINGS: usize = 1000;

/// A group in an epoch.
type Log = (GroupId, u32);

/// Takes in the closings that the host has listed. If it left out some that are not here, it is asked
/// for those, unless this `is_asked` already.
pub(crate) fn learn(
    db: &Connection,
    log: Log,
    readers: &Readers,
    is_asked: bool,
) -> Result<(), Error> {
    let (group, epoch) = log;
    let (listed, _) = listing(db, log)?;
    let new = Vec::from_iter(readers.closings.iter().filter(|it| it.seq > listed));
    let covers = |word: &Signed<Closings>, id| {
        (word.unverified()).is_ok_and(|it| it.closings.iter().any(|it| it.id == id))
    };
    let mut words = Vec::from_iter(&readers.words);
    for &Closing { id, seq } in new.iter().rev().copied() {
        let place = words.iter().position(|it| covers(it, id));
        let word = place.map(|place| cbor::encode(words.remove(place)));
        let sql = "INSERT INTO closings (grp, epoch, seq, id, word) VALUES (?, ?, ?, ?, ?5)
                   ON CONFLICT DO UPDATE SET word = coalesce(?5, word)";
        execute(db, sql, (group.0, epoch, seq, id.0, word))?;
    }
    let Some(last) = new.last() else {
        return Ok(());
    };
    let sql =
        "DELETE FROM closings WHERE grp = ?1 AND epoch = ?2 AND seq <= (SELECT seq FROM closings
               WHERE grp = ?1 AND epoch = ?2 ORDER BY seq DESC LIMIT 1 OFFSET ?3)";
    execute(db, sql, (group.0, epoch, CLOSINGS))?;
    if readers.before > listed && !is_asked {
        return see(db, log, readers.seq, 0);
    }
    let sql = "INSERT INTO listings (grp, epoch, listed, heard) VALUES (?, ?, ?3, ?4)
               ON CONFLICT DO UPDATE SET listed = ?3, heard = max(heard, ?4)";
    execute(db, sql, (group.0, epoch, last.seq, readers.seq)).map(drop)
}

/// There may be closings up to entry `seq` that the host has not listed, so it is to be asked by `due_ms`.
pub(crate) fn see(
    db: &Connection,
    (group, epoch): Log,
    seq: Seq,
    due_ms: u64,
) -> Result<(), Error> {
    let sql = "INSERT INTO listings (grp, epoch, seen, due_ms) VALUES (?, ?, ?3, ?4) ON CONFLICT DO UPDATE
               SET due_ms = iif(seen > heard, min(due_ms, ?4), ?4), seen = max(seen, ?3)";
    execute(db, sql, (group.0, epoch, seq, due_ms)).map(drop)
}

/// The host has said all that it will of the closings up to entry `seq`.
pub(crate) fn hear(db: &Connection, (group, epoch): Log, seq: Seq) -> Result<(), Error> {
    let sql = "UPDATE listings SET heard = ?3 WHERE grp = ?1 AND epoch = ?2 AND heard < ?3";
    execute(db, sql, (group.0, epoch, seq)).map(drop)
}

/// The entry up to which the host has listed a group's closings, and that up to which there may be more.
pub(crate) fn listing(db: &Connection, (group, epoch): Log) -> Result<(Seq, Seq), Error> {
    let sql = "SELECT listed, seen FROM listings WHERE grp = ? AND epoch = ?";
    let found = rows(db, sql, (group.0, epoch), |row| {
        Ok((row.get(0)?, row.get(1)?))
    })?;
    Ok(found.into_iter().next().unwrap_or_default())
}

/// The groups whose closings are to be asked for.
pub(crate) fn due(db: &Connection, now_ms: u64) -> Result<Vec<GroupId>, Error> {
    let sql = "SELECT DISTINCT grp FROM listings WHERE seen > heard AND due_ms <= ?";
    rows(db, sql, [now_ms], |row| Ok(GroupId(row.get(0)?)))
}

/// Drops those of the groups that nobody here has to do with, since nobody could recall them.
pub(super) fn drop_orphans(db: &Connection) -> Result<(), Error> {
    for table in ["closings", "listings"] {
        let sql = format!("DELETE FROM {table} WHERE grp NOT IN (SELECT grp FROM memberships)");
        execute(db, &sql, [])?;
    }
    Ok(())
}

/// The host signs with a new key, so its word is needed again.
pub(crate) fn renew(db: &Connection) -> Result<(), Error> {
    let sql = "UPDATE listings SET seen = max(seen, heard), listed = 0, heard = 0, due_ms = 0";
    execute(db, sql, []).map(drop)
}

/// Whether the host has ever listed an edit as a closing.
pub(crate) fn has(db: &Connection, group: GroupId, id: EditId) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM closings WHERE grp = ? AND id = ?";
    Ok(db.prepare_cached(sql)?.exists((group.0, id.0))?)
}

/// A new epoch has begun. What was back after an earlier loss may be gone again.
pub(crate) fn reopen(db: &Connection) -> Result<(), Error> {
    drop_orphans(db)?;
    execute(db, "DELETE FROM listings", [])?;
    execute(db, "UPDATE closings SET unrecalled = 1", []).map(drop)
}

/// The closings of a group that the host is still to be shown, and its words on them.
pub(crate) fn unrecalled(
    db: &Connection,
    group: GroupId,
) -> Result<(Vec<EditId>, Vec<Signed<Closings>>), Error> {
    let sql = "SELECT id, word FROM closings WHERE grp = ? AND unrecalled";
    let found = rows(db, sql, [group.0], |row| {
        let word = row.get::<_, Option<Vec<u8>>>(1)?;
        let word = word.map(|it| cbor::decode(&it)).transpose();
        Ok((EditId(row.get(0)?), word.map_err(damaged)?))
    })?;
    let (ids, words): (_, Vec<_>) = found.into_iter().unzip();
    Ok((ids, words.into_iter().flatten().collect()))
}

/// The host has been shown them.
pub(crate) fn recalled(db: &Connection, group: GroupId) -> Result<(), Error> {
    let sql = "UPDATE closings SET unrecalled = 0 WHERE grp = ? AND unrecalled";
    execute(db, sql, [group.0]).map(drop)
}

/// One of them is known to be saved.
pub(crate) fn survived(db: &Connection, group: GroupId, id: EditId) -> Result<(), Error> {
    let sql = "UPDATE closings SET unrecalled = 0 WHERE grp = ? AND id = ?";
    execute(db, sql, (group.0, id.0)).map(drop)
}

/// Whether the bodies in a group may be given to nobody yet.
pub(crate) fn withhold(db: &Connection, group: GroupId) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM closings WHERE grp = ? AND unrecalled";
    Ok(db.prepare_cached(sql)?.exists([group.0])?)
}
