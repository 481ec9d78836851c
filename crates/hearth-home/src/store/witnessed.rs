//! The signed runs of other members' retractions, which this server [carries back](crate::link) after a loss.

use hearth_core::{Blob, EditId, GroupId};
use rusqlite::Connection;

use super::{execute, rows};
use crate::Error;

/// How many of the newest are kept for each group.
const KEPT: usize = 10_000;

/// Adds runs that are saved in `epoch`, each under its first edit's id.
pub(crate) fn add(
    db: &Connection,
    group: GroupId,
    epoch: u32,
    runs: &[(EditId, Blob)],
) -> Result<(), Error> {
    for (id, run) in runs {
        let sql = "INSERT INTO witnessed (grp, id, epoch, run) VALUES (?1, ?2, ?3, ?4)
                   ON CONFLICT DO UPDATE SET epoch = ?3, run = ?4 WHERE length(?4) >= length(run)";
        execute(db, sql, (group.0, id.0, epoch, &run[..]))?;
    }
    let sql = "DELETE FROM witnessed WHERE grp = ?1 AND place <= (SELECT place FROM witnessed
               WHERE grp = ?1 ORDER BY place DESC LIMIT 1 OFFSET ?2)";
    execute(db, sql, (group.0, KEPT)).map(drop)
}

/// The groups with runs that are not known to have verdicts in `epoch`.
pub(crate) fn groups_before(db: &Connection, epoch: u32) -> Result<Vec<GroupId>, Error> {
    let sql = "SELECT DISTINCT grp FROM witnessed INDEXED BY witnessed_by_epoch WHERE epoch < ?";
    rows(db, sql, [epoch], |row| Ok(GroupId(row.get(0)?)))
}

/// Those runs of one group.
pub(crate) fn before(db: &Connection, group: GroupId, epoch: u32) -> Result<Vec<Blob>, Error> {
    let sql = "SELECT run FROM witnessed INDEXED BY witnessed_by_epoch WHERE epoch < ? AND grp = ?";
    rows(db, sql, (epoch, group.0), |row| {
        Ok(row.get::<_, Vec<u8>>(0)?.into())
    })
}

/// These runs have verdicts in `epoch`.
pub(crate) fn renew(db: &Connection, ids: &[EditId], epoch: u32) -> Result<(), Error> {
    let sql = "UPDATE witnessed SET epoch = ? WHERE id = ?";
    (ids.iter()).try_for_each(|id| execute(db, sql, (epoch, id.0)).map(drop))
}

/// Drops a group's runs, if no member here has to do with it any more.
pub(crate) fn forget(db: &Connection, group: GroupId) -> Result<(), Error> {
    let sql = "DELETE FROM witnessed WHERE grp = ?1
               AND NOT EXISTS (SELECT 1 FROM memberships WHERE grp = ?1)";
    execute(db, sql, [group.0]).map(drop)
}
