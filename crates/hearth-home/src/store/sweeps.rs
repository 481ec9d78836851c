//! How far members' records have been held against the retractions that their host knows of.

pub(crate) use hearth_client::home::Swept;
use hearth_core::{Did, EditId, GroupId, Place, Seq};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;

/// The last sweep of each member in each group.
pub(crate) fn all(db: &Connection) -> Result<Vec<(GroupId, Did, Swept)>, Error> {
    let sql = "SELECT grp, member, swept_after, swept_epoch, swept_seq FROM memberships
               WHERE swept_after NOT NULL";
    rows(db, sql, [], |row| {
        let (after, epoch, seq) = (row.get(2)?, row.get(3)?, row.get(4)?);
        let swept = Swept {
            after,
            through: Place { epoch, seq },
        };
        Ok((GroupId(row.get(0)?), did(row, "member")?, swept))
    })
}

/// Remembers a sweep.
pub(crate) fn put(
    db: &Connection,
    group: GroupId,
    member: &Did,
    swept: Swept,
) -> Result<(), Error> {
    let sql = "UPDATE memberships SET swept_after = ?, swept_epoch = ?, swept_seq = ?
               WHERE grp = ? AND member = ?";
    let (after, Place { epoch, seq }) = (swept.after, swept.through);
    execute(db, sql, (after, epoch, seq, group.0, member.as_str())).map(drop)
}

/// The number of a member's oldest saved post that has a record here, or 0 if that is not known
/// because only a revision of it is here.
pub(crate) fn oldest_post(
    db: &Connection,
    group: GroupId,
    owner: &Did,
) -> Result<Option<Seq>, Error> {
    let sql =
        "SELECT min(iif(id IS NULL, 0, seq)) FROM records LEFT JOIN edits ON id = records.post
               WHERE owner = ? AND records.grp = ?";
    Ok(db.query_row(sql, (owner.as_str(), group.0), |row| row.get(0))?)
}

/// A member's posts that have records here.
pub(crate) fn held_posts(
    db: &Connection,
    group: GroupId,
    owner: &Did,
) -> Result<Vec<EditId>, Error> {
    let sql = "SELECT DISTINCT post FROM records WHERE owner = ? AND grp = ?";
    rows(db, sql, (owner.as_str(), group.0), |row| {
        Ok(EditId(row.get(0)?))
    })
}

/// A member's posts that have records here, and that the host's list of their posts may lack: those that are
/// rejected or given up on, and after a disaster any, since one that returns behind its retraction makes no post.
pub(crate) fn unlisted_posts(
    db: &Connection,
    group: GroupId,
    owner: &Did,
) -> Result<Vec<EditId>, Error> {
    let sql = "SELECT DISTINCT id FROM records JOIN edits ON id = records.post
               WHERE owner = ? AND records.grp = ? AND (coalesce(reason, refusal) NOT NULL OR ?)";
    let has_lost_data = super::settings::host(db)?.epoch > Some(1);
    rows(db, sql, (owner.as_str(), group.0, has_lost_data), |row| {
        Ok(EditId(row.get(0)?))
    })
}

/// The members who have records of posts that are rejected or given up on, each with the group.
pub(crate) fn with_failed_posts(db: &Connection) -> Result<Vec<(GroupId, Did)>, Error> {
    let sql = "SELECT DISTINCT grp, author FROM edits INDEXED BY unsaved_edits
               WHERE seq IS NULL AND NOT pending AND EXISTS (SELECT 1 FROM records WHERE records.post = edits.id)";
    rows(db, sql, [], |row| {
        Ok((GroupId(row.get(0)?), did(row, "author")?))
    })
}
