//! The groups that the members here have to do with.

use std::collections::HashMap;

use hearth_core::page::Channel;
use hearth_core::{Did, EditId, GroupId, Place, Seq, Standing, cbor};
use rusqlite::{Connection, Row};

use super::{damaged, did, execute, rows};
use crate::Error;

/// Where a member here stands with a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Membership {
    pub(crate) group: GroupId,
    pub(crate) member: Did,
    /// Absent for someone who only reads, or whose join has no verdict yet.
    pub(crate) standing: Option<Standing>,
    /// The entry that set the standing.
    pub(crate) since: Seq,
}

/// Every membership of every member, and where the host admitted them.
pub(crate) fn memberships(db: &Connection) -> Result<Vec<(Membership, Option<Place>)>, Error> {
    rows(db, "SELECT * FROM memberships", [], |row| {
        let epoch: Option<u32> = row.get("admitted_epoch")?;
        let admitted = epoch.zip(row.get("admitted_seq")?);
        let admitted = admitted.map(|(epoch, seq)| Place { epoch, seq });
        Ok((membership(row)?, admitted))
    })
}

/// Stores where the host admitted a member, or that this has ended.
pub(crate) fn put_admission(
    db: &Connection,
    group: GroupId,
    member: &Did,
    place: Option<Place>,
) -> Result<(), Error> {
    let sql =
        "UPDATE memberships SET admitted_epoch = ?, admitted_seq = ? WHERE grp = ? AND member = ?";
    let (epoch, seq) = place.map(|place| (place.epoch, place.seq)).unzip();
    execute(db, sql, (epoch, seq, group.0, member.as_str())).map(drop)
}

/// Stores a membership, unless a later standing is known.
#[expect(clippy::expect_used, reason = "a plain name")]
pub(crate) fn put_membership(db: &Connection, membership: &Membership) -> Result<(), Error> {
    let sql = r#"INSERT INTO memberships (grp, member, standing, since) VALUES (?1, ?2, ?3, ?4)
                 ON CONFLICT DO UPDATE SET standing = ?3, since = ?4,
                     forgotten = forgotten AND coalesce(?3, '') NOT IN ('"active"', '"requested"')
                 WHERE since < ?4"#;
    let standing = (membership.standing)
        .map(|standing| serde_json::to_string(&standing).expect("a plain name"));
    let (group, member) = (membership.group.0, membership.member.as_str());
    execute(db, sql, (group, member, standing, membership.since)).map(drop)
}

/// Lets any entry replace any standing, whatever their numbers, and has logs searched anew.
pub(crate) fn unnumber_memberships(db: &Connection) -> Result<(), Error> {
    execute(db, "UPDATE memberships SET since = 0, searched = 0", []).map(drop)
}

/// How far each of a member's groups has been searched for posts to retract.
pub(crate) fn searched(db: &Connection, member: &Did) -> Result<HashMap<GroupId, Seq>, Error> {
    let sql = "SELECT grp, searched FROM memberships WHERE member = ?";
    let marks = rows(db, sql, [member.as_str()], |row| {
        Ok((GroupId(row.get(0)?), row.get(1)?))
    })?;
    Ok(marks.into_iter().collect())
}

/// Sets one of those.
pub(crate) fn put_searched(
    db: &Connection,
    group: GroupId,
    member: &Did,
    seq: Seq,
) -> Result<(), Error> {
    let sql = "UPDATE memberships SET searched = ? WHERE grp = ? AND member = ?";
    execute(db, sql, (seq, group.0, member.as_str())).map(drop)
}

/// Forgets that a member has to do with a group.
pub(crate) fn drop_membership(db: &Connection, group: GroupId, member: &Did) -> Result<(), Error> {
    let sql = "DELETE FROM memberships WHERE grp = ? AND member = ?";
    execute(db, sql, (group.0, member.as_str())).map(drop)
}

/// Why the host would not found a group, if a member tried to and has never been in it.
pub(crate) fn refusal_to_found(
    db: &Connection,
    group: GroupId,
    member: &Did,
) -> Result<Option<String>, Error> {
    let sql = "SELECT id, refusal FROM edits INDEXED BY shaping_edits
               WHERE shapes AND author = ?1 AND grp = ?2 AND refusal <> ?3 AND NOT EXISTS
               (SELECT 1 FROM memberships WHERE member = ?1 AND grp = ?2 AND standing NOT NULL)";
    let refused = rows(
        db,
        sql,
        (member.as_str(), group.0, super::edits::LOST),
        |row| Ok((EditId(row.get(0)?), row.get(1)?)),
    )?;
    let founding = refused
        .into_iter()
        .find(|(id, _)| id.founded_group() == group);
    Ok(founding.map(|(_, refusal)| refusal))
}

/// Whether anything here came from the host's groups: a view, or a member's standing.
pub(crate) fn any_known(db: &Connection) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM views UNION ALL SELECT 1 FROM memberships WHERE standing NOT NULL";
    Ok(db.prepare_cached(sql)?.exists([])?)
}

/// Remembers the channels that a member saw last, before they lost sight of a group.
pub(crate) fn put_last_channels(
    db: &Connection,
    group: GroupId,
    member: &Did,
    channels: &[Channel],
) -> Result<(), Error> {
    let sql = "UPDATE memberships SET last_channels = ? WHERE grp = ? AND member = ?";
    execute(db, sql, (cbor::encode(&channels), group.0, member.as_str())).map(drop)
}

/// What [`put_last_channels`] stored.
pub(crate) fn last_channels(
    db: &Connection,
    group: GroupId,
    member: &Did,
) -> Result<Vec<Channel>, Error> {
    let sql = "SELECT last_channels FROM memberships
               WHERE grp = ? AND member = ? AND last_channels IS NOT NULL";
    let mut found = rows(db, sql, (group.0, member.as_str()), |row| {
        cbor::decode(&row.get::<_, Vec<u8>>(0)?).map_err(damaged)
    })?;
    Ok(found.pop().unwrap_or_default())
}

/// Remembers the name that a member saw a group have.
pub(crate) fn put_last_name(
    db: &Connection,
    group: GroupId,
    member: &Did,
    name: &str,
) -> Result<(), Error> {
    let sql = "UPDATE memberships SET last_name = ? WHERE grp = ? AND member = ?";
    execute(db, sql, (name, group.0, member.as_str())).map(drop)
}

/// What [`put_last_name`] stored, for each of a member's groups.
pub(crate) fn last_names(db: &Connection, member: &Did) -> Result<HashMap<GroupId, String>, Error> {
    let sql = "SELECT grp, last_name FROM memberships WHERE member = ? AND last_name NOT NULL";
    let names = rows(db, sql, [member.as_str()], |row| {
        Ok((GroupId(row.get(0)?), row.get(1)?))
    })?;
    Ok(names.into_iter().collect())
}

fn membership(row: &Row) -> Result<Membership, Error> {
    let standing = row.get::<_, Option<String>>("standing")?;
    let standing = standing.map(|text| serde_json::from_str(&text));
    Ok(Membership {
        group: GroupId(row.get("grp")?),
        member: did(row, "member")?,
        standing: standing.transpose().map_err(damaged)?,
        since: row.get("since")?,
    })
}
