//! What a server that was restored from a backup may not rely on until it has heard the host.
//!
//! Any post in a backup may have been retracted since. So reading its record *fails* until the host has listed that
//! member's retractions in that group. It does not merely find nothing, since callers take that for an erasure, and
//! would send an edit or write an export without its text. Queued posts wait as [textless](super::textless) ones do.

use std::collections::HashSet;

use hearth_core::{Did, GroupId, PostUri};
use rusqlite::Connection;

use super::{did, execute, members, rows};
use crate::Error;

/// Marks every post and every member.
pub(super) fn mark_all(db: &Connection) -> Result<(), Error> {
    Ok(db.execute_batch(
        "INSERT OR IGNORE INTO restored_posts SELECT owner, grp, post FROM records;
         REPLACE INTO catching_up SELECT did, 1 FROM members;",
    )?)
}

/// Takes every mark away, also those that the backup was made with.
pub(super) fn trust_all(db: &Connection) -> Result<(), Error> {
    Ok(db.execute_batch("DELETE FROM restored_posts; UPDATE catching_up SET is_restored = 0;")?)
}

/// Whether a post's records are held back.
pub(crate) fn is_unchecked(db: &Connection, group: GroupId, uri: &PostUri) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM restored_posts WHERE member = ? AND grp = ? AND post = ?";
    Ok((db.prepare_cached(sql)?).exists((uri.owner.as_str(), group.0, uri.post.0))?)
}

/// Fails if they are.
pub(super) fn ensure_checked(db: &Connection, group: GroupId, uri: &PostUri) -> Result<(), Error> {
    match is_unchecked(db, group, uri)? {
        false => Ok(()),
        true => Err(Error::Unavailable(
            "this server was restored from a backup, and shows none of your earlier texts until the host has said \
             which were retracted since; if that lasts, see whether you have revoked this server's key"
                .into(),
        )),
    }
}

/// The groups in which a member has such posts.
pub(crate) fn groups_of(db: &Connection, member: &Did) -> Result<Vec<GroupId>, Error> {
    let sql = "SELECT DISTINCT grp FROM restored_posts WHERE member = ?";
    rows(db, sql, [member.as_str()], |row| Ok(GroupId(row.get(0)?)))
}

/// Lets a member's posts in a group be read, once those that are retracted have been erased.
pub(crate) fn release(db: &Connection, group: GroupId, member: &Did) -> Result<(), Error> {
    let sql = "DELETE FROM restored_posts WHERE member = ? AND grp = ?";
    execute(db, sql, (member.as_str(), group.0)).map(drop)
}

/// How many posts are held back.
pub(crate) fn count(db: &Connection) -> Result<u64, Error> {
    Ok(db.query_row("SELECT count(*) FROM restored_posts", [], |row| row.get(0))?)
}

/// The members who have yet to catch up with the host.
pub(crate) fn catching_up(db: &Connection) -> Result<Vec<Did>, Error> {
    rows(db, "SELECT member FROM catching_up", [], |row| {
        did(row, "member")
    })
}

/// How many of those still live here, and so may have posts of which no personal server has the text.
pub(crate) fn count_behind(db: &Connection) -> Result<u64, Error> {
    let departed = HashSet::<Did>::from_iter(members::departed(db)?);
    let behind = catching_up(db)?.into_iter();
    Ok(behind.filter(|it| !departed.contains(it)).count() as u64)
}

/// Has a member's groups and posts fetched from the host.
pub(crate) fn begin_catching_up(db: &Connection, member: &Did) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO catching_up VALUES (?, 0)";
    execute(db, sql, [member.as_str()]).map(drop)
}

pub(crate) fn end_catching_up(db: &Connection, member: &Did) -> Result<(), Error> {
    let sql = "DELETE FROM catching_up WHERE member = ?";
    execute(db, sql, [member.as_str()]).map(drop)
}

/// Whether any device that a member is known to have may have been revoked since the backup.
pub(crate) fn doubts_devices(db: &Connection, member: &Did) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM catching_up WHERE member = ? AND is_restored";
    Ok(db.prepare_cached(sql)?.exists([member.as_str()])?)
}

/// The host has said which were.
pub(crate) fn trust_devices(db: &Connection, member: &Did) -> Result<(), Error> {
    let sql = "UPDATE catching_up SET is_restored = 0 WHERE member = ?";
    execute(db, sql, [member.as_str()]).map(drop)
}
