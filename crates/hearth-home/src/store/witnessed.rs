//! The signed runs of other members' retractions, which this server [carries back](crate::link) after a loss.

use hearth_core::{Attestation, Blob, EditId, GroupId, Seq, Signed, cbor};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{execute, rows};
use crate::Error;

/// How many of the newest are kept for each group.
const KEPT: usize = 10_000;

/// What the host said of a run, in the epoch that saved it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// Those that show any of its edits as saved.
    pub(crate) attestations: Vec<Signed<Attestation>>,
    /// The posts that it retracted before they were saved.
    pub(crate) overtaken: Vec<EditId>,
}

/// Notes entries whose runs are to be fetched.
pub(crate) fn owe(db: &Connection, group: GroupId, seqs: &[Seq]) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO unfetched VALUES (?, ?)";
    (seqs.iter()).try_for_each(|seq| execute(db, sql, (group.0, seq)).map(drop))
}

/// All of those.
pub(crate) fn owed(db: &Connection) -> Result<Vec<(GroupId, Seq)>, Error> {
    rows(db, "SELECT grp, seq FROM unfetched", [], |row| {
        Ok((GroupId(row.get(0)?), row.get(1)?))
    })
}

/// The entries from `first` to `last` have been fetched.
pub(crate) fn fetched(db: &Connection, group: GroupId, first: Seq, last: Seq) -> Result<(), Error> {
    let sql = "DELETE FROM unfetched WHERE grp = ? AND seq BETWEEN ? AND ?";
    execute(db, sql, (group.0, first, last)).map(drop)
}

/// Adds runs that are saved in `epoch`, each under its first edit's id.
pub(crate) fn add(
    db: &Connection,
    group: GroupId,
    epoch: u32,
    runs: &[(EditId, Blob, Testimony)],
) -> Result<(), Error> {
    for (id, run, testimony) in runs {
        let sql =
            "INSERT INTO witnessed (grp, id, epoch, run, testimony) VALUES (?1, ?2, ?3, ?4, ?5)
                   ON CONFLICT DO UPDATE SET epoch = ?3, run = ?4, testimony = ?5
                   WHERE epoch = ?3 AND length(?4) >= length(run)";
        let testimony = cbor::encode(testimony);
        execute(db, sql, (group.0, id.0, epoch, &run[..], testimony))?;
    }
    let sql = "DELETE FROM witnessed WHERE grp = ?1 AND place <= (SELECT place FROM witnessed
               WHERE grp = ?1 ORDER BY place DESC LIMIT 1 OFFSET ?2)";
    execute(db, sql, (group.0, KEPT)).map(drop)
}

/// The groups with runs that have verdicts in `epoch`.
pub(crate) fn groups_in(db: &Connection, epoch: u32) -> Result<Vec<GroupId>, Error> {
    let sql = "SELECT DISTINCT grp FROM witnessed INDEXED BY witnessed_by_epoch WHERE epoch = ?";
    rows(db, sql, [epoch], |row| Ok(GroupId(row.get(0)?)))
}

/// Those runs of one group that the signing key with this serial has not attested.
pub(crate) fn outdated(
    db: &Connection,
    group: GroupId,
    (epoch, serial): (u32, u32),
) -> Result<Vec<(Blob, Testimony)>, Error> {
    let mut runs = select(db, "epoch = ?", group, epoch)?;
    runs.retain(|(_, it)| !it.attestations.iter().any(|it| it.serial() >= serial));
    Ok(runs)
}

/// Replaces what the host said of some runs.
pub(crate) fn retestify(db: &Connection, runs: &[(EditId, Testimony)]) -> Result<(), Error> {
    let sql = "UPDATE witnessed SET testimony = ? WHERE id = ?";
    (runs.iter()).try_for_each(|(id, it)| execute(db, sql, (cbor::encode(it), id.0)).map(drop))
}

/// The groups with runs that are not known to have verdicts in `epoch`.
pub(crate) fn groups_before(db: &Connection, epoch: u32) -> Result<Vec<GroupId>, Error> {
    let sql = "SELECT DISTINCT grp FROM witnessed INDEXED BY witnessed_by_epoch WHERE epoch < ?";
    rows(db, sql, [epoch], |row| Ok(GroupId(row.get(0)?)))
}

/// Those runs of one group.
pub(crate) fn before(
    db: &Connection,
    group: GroupId,
    epoch: u32,
) -> Result<Vec<(Blob, Testimony)>, Error> {
    select(db, "epoch < ?", group, epoch)
}

fn select(
    db: &Connection,
    only: &str,
    group: GroupId,
    epoch: u32,
) -> Result<Vec<(Blob, Testimony)>, Error> {
    let sql = format!(
        "SELECT run, testimony FROM witnessed INDEXED BY witnessed_by_epoch WHERE {only} AND grp = ?"
    );
    rows(db, &sql, (epoch, group.0), |row| {
        let [run, testimony] = [0, 1].map(|it| row.get::<_, Vec<u8>>(it));
        Ok((run?.into(), cbor::decode(&testimony?)?))
    })
}

/// These runs have verdicts in `epoch`.
pub(crate) fn renew(db: &Connection, ids: &[EditId], epoch: u32) -> Result<(), Error> {
    let sql = "UPDATE witnessed SET epoch = ? WHERE id = ?";
    (ids.iter()).try_for_each(|id| execute(db, sql, (epoch, id.0)).map(drop))
}

/// Drops a group's runs, if no member here has to do with it any more.
pub(crate) fn forget(db: &Connection, group: GroupId) -> Result<(), Error> {
    for table in ["witnessed", "unfetched"] {
        let sql = format!(
            "DELETE FROM {table} WHERE grp = ?1 AND NOT EXISTS (SELECT 1 FROM memberships WHERE grp = ?1)"
        );
        execute(db, &sql, [group.0])?;
    }
    Ok(())
}
