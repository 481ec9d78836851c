//! Records that have come back from the host without their edits.
//!
//! They are [records](super::records) like any other, so they are supplied and erased in the same way.
//! Their rows only name the edit too, so that they can be listed.

use hearth_core::wire::call::Body;
use hearth_core::{
    Blob, Cid, Content, Did, EditId, GroupId, Invalid, PostUri, Record, Seq, limits,
};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{directives, execute, records, rooms, rows};
use crate::Error;

/// One version of a post.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Recovered {
    pub(crate) group: GroupId,
    /// The edit that made it, and the number which the host last gave for that, or 0 if it has lost it.
    pub(crate) edit: EditId,
    pub(crate) seq: Seq,
    pub(crate) record: Body,
    /// The parts of its attachments that are to be stored with it.
    pub(crate) parts: Vec<Blob>,
}

impl Recovered {
    /// Checks one that comes from a file or from another device.
    pub(crate) fn checked(mut self) -> Result<Self, Invalid> {
        let bytes = &self.record.bytes;
        Invalid::within("a record's size in bytes", bytes.len(), limits::BODY_BYTES)?;
        let pinned = Record::parts_of(bytes);
        if !self
            .parts
            .iter()
            .all(|it| pinned.contains(&Content::of(it)))
        {
            return Err(Invalid::Mismatch("a part of an attachment"));
        }
        self.record.uncached = Record::forbids_caching(bytes);
        Ok(self)
    }
}

/// The edits that made a member's, in order, each with how many records and parts of its post are here.
pub(crate) fn edits(db: &Connection, owner: &Did) -> Result<Vec<(EditId, u32)>, Error> {
    let sql =
        "SELECT made_by, (SELECT count(*) FROM records AS same WHERE same.post = records.post)
               FROM records INDEXED BY recovered_records WHERE owner = ? AND made_by NOT NULL
               AND NOT EXISTS (SELECT 1 FROM edits WHERE id = made_by) ORDER BY made_by";
    rows(db, sql, [owner.as_str()], |row| {
        Ok((EditId(row.get(0)?), row.get(1)?))
    })
}

/// The log and the post of each of a member's, with its number. It reads no text, so a restore holds none of it back.
pub(crate) fn places(db: &Connection, owner: &Did) -> Result<Vec<(GroupId, EditId, Seq)>, Error> {
    let sql = "SELECT grp, post, made_at FROM records INDEXED BY recovered_records
               WHERE owner = ? AND made_by NOT NULL";
    rows(db, sql, [owner.as_str()], |row| {
        Ok((GroupId(row.get(0)?), EditId(row.get(1)?), row.get(2)?))
    })
}

/// The same for the log of one post.
pub(crate) fn log_of(db: &Connection, uri: &PostUri) -> Result<Option<GroupId>, Error> {
    let sql = "SELECT grp FROM records WHERE post = ? AND +owner = ? AND made_by NOT NULL";
    let log = |row: &rusqlite::Row| Ok(GroupId(row.get(0)?));
    Ok(rows(db, sql, (uri.post.0, uri.owner.as_str()), log)?.pop())
}

/// Who owns the one that an edit made.
pub(crate) fn owner(db: &Connection, edit: EditId) -> Result<Option<Did>, Error> {
    let sql = "SELECT owner FROM members CROSS JOIN records INDEXED BY recovered_records ON owner = did AND made_by = ?";
    Ok(rows(db, sql, [edit.0], |row| super::did(row, "owner"))?.pop())
}

/// Stores one, unless its post is retracted.
pub(crate) fn put(db: &Connection, it: &Recovered) -> Result<(), Error> {
    let (record, PostUri { owner, post }) = (&it.record, &it.record.uri);
    records::put(db, it.group, record)?;
    for bytes in it.parts.iter().cloned() {
        records::put(db, it.group, &Body { bytes, ..*record })?;
    }
    let sql = "UPDATE records SET made_by = ?, made_at = ?
               WHERE post = ? AND owner = ? AND grp = ? AND cid = ?";
    let cid = Cid::of(&record.bytes).0.0;
    execute(
        db,
        sql,
        (it.edit.0, it.seq, post.0, owner.as_str(), it.group.0, cid),
    )?;
    match rooms::of(db, owner)? {
        Some(room) if room.used() > room.limit => Err(rooms::full()),
        _ => Ok(()),
    }
}

/// Notes the number that the host now gives an edit, which may be that of such a record.
pub(crate) fn renumber(db: &Connection, owner: &Did, edit: EditId, seq: Seq) -> Result<(), Error> {
    let sql = "UPDATE records INDEXED BY recovered_records SET made_at = ? WHERE owner = ? AND made_by = ?";
    execute(db, sql, (seq, owner.as_str(), edit.0)).map(drop)
}

/// The first of a member's whose edit is later than `after` and is not here. It comes with no parts.
pub(crate) fn next(
    db: &Connection,
    owner: &Did,
    after: Option<EditId>,
) -> Result<Option<Recovered>, Error> {
    first(db, owner, "made_by > coalesce(?, x'')", after)
}

/// The same for the one that an edit made.
pub(crate) fn get(db: &Connection, owner: &Did, edit: EditId) -> Result<Option<Recovered>, Error> {
    first(db, owner, "made_by = ?", Some(edit))
}

/// The same, if its owner may see it.
pub(crate) fn get_own(
    db: &Connection,
    owner: &Did,
    edit: EditId,
) -> Result<Option<Recovered>, Error> {
    match get(db, owner, edit)? {
        Some(it) if directives::withhold(db, it.group, &it.record.uri)? => Ok(None),
        found => Ok(found),
    }
}

fn first(
    db: &Connection,
    owner: &Did,
    which: &str,
    edit: Option<EditId>,
) -> Result<Option<Recovered>, Error> {
    let sql = format!(
        "SELECT grp, made_by, made_at, post, substr(bytes, 1, size), uncached
               FROM records INDEXED BY recovered_records JOIN slots USING (slot)
               WHERE owner = ? AND {which}
               AND NOT EXISTS (SELECT 1 FROM edits WHERE id = made_by) ORDER BY made_by LIMIT 1"
    );
    let mut found = rows(db, &sql, (owner.as_str(), edit.map(|it| it.0)), |row| {
        let (owner, post) = (*owner, EditId(row.get(3)?));
        super::restored::ensure_checked(db, GroupId(row.get(0)?), &PostUri { owner, post })?;
        Ok(Recovered {
            group: GroupId(row.get(0)?),
            edit: EditId(row.get(1)?),
            seq: row.get(2)?,
            record: Body {
                uri: PostUri { owner, post },
                bytes: row.get::<_, Vec<u8>>(4)?.into(),
                uncached: row.get(5)?,
            },
            parts: Vec::new(),
        })
    })?;
    Ok(found.pop())
}

/// All such records of a member's, oldest first.
pub(crate) fn all(db: &Connection, owner: &Did) -> Result<Vec<Recovered>, Error> {
    let mut all: Vec<Recovered> = Vec::new();
    while let Some(found) = next(db, owner, all.last().map(|it| it.edit))? {
        all.push(found);
    }
    Ok(all)
}

/// The newest such version of a post.
pub(crate) fn of_post(db: &Connection, uri: &PostUri) -> Result<Option<Recovered>, Error> {
    let sql = "SELECT max(made_by) FROM records WHERE post = ? AND +owner = ?";
    let edit: Option<_> = db.query_row(sql, (uri.post.0, uri.owner.as_str()), |row| row.get(0))?;
    edit.map_or(Ok(None), |edit| get(db, &uri.owner, EditId(edit)))
}
