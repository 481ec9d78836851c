//! The groups that members have [forgotten](crate::views::Views::forget_group).

use hearth_core::{Did, EditId, GroupId};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;

/// The refusal of an edit that was dropped with its group.
pub(crate) const NO_SUCH_GROUP: &str = "The host knows of no such group.";
/// How many of those one device tells another of.
pub(crate) const TOLD: usize = 1024;

/// Notes whether a former member has forgotten a group.
pub(crate) fn set(db: &Connection, group: GroupId, member: &Did, on: bool) -> Result<(), Error> {
    let sql = "UPDATE memberships SET forgotten = ? WHERE grp = ? AND member = ?";
    execute(db, sql, (on, group.0, member.as_str())).map(drop)
}

/// All who have.
pub(crate) fn all(db: &Connection) -> Result<Vec<(GroupId, Did)>, Error> {
    let sql = "SELECT grp, member FROM memberships WHERE forgotten";
    rows(db, sql, [], |row| {
        Ok((GroupId(row.get(0)?), did(row, "member")?))
    })
}

/// The newest of a member's edits that were dropped with groups that have stayed dropped.
pub(crate) fn dropped_edits(
    db: &Connection,
    author: &Did,
) -> Result<Vec<(GroupId, EditId)>, Error> {
    let sql =
        "SELECT grp, id FROM edits INDEXED BY refused_edits WHERE author = ?1 AND refusal = ?2
               AND grp NOT IN (SELECT grp FROM memberships WHERE member = ?1)
               ORDER BY place DESC LIMIT ?3";
    rows(db, sql, (author.as_str(), NO_SUCH_GROUP, TOLD), |row| {
        Ok((GroupId(row.get(0)?), EditId(row.get(1)?)))
    })
}
