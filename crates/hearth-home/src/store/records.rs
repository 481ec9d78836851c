//! The members' own records. Only a retraction or a [purge](directives) erases one, never a rejection or a ban.
//!
//! A record is kept and found by (group, owner, post, CID), never by its CID alone. Retracting
//! leaves a tombstone, so that an old export cannot bring the text back.
//!
//! A tombstone is *firm* once the host has said that its post is retracted. Any other is *void* if
//! the host has rejected every retraction of the post as a revoked key's. The record may then return.

use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{Blob, Cid, Did, EditId, GroupId, PostUri, Reason, Record};
use rusqlite::Connection;

use super::edits::Stored;
use super::{closings, directives, execute, resends, restored, retractions, rows, slots};
use crate::Error;

/// Run at every start. The view `retracted` has the tombstones that are not void.
pub(super) fn watch() -> String {
    format!(
        "{} CREATE TEMP VIEW retracted AS SELECT post, owner, grp FROM tombstones AS t
         WHERE firm OR (SELECT min(reason IS {revoked}) FROM edits INDEXED BY edits_by_post
             WHERE post = t.post AND author = t.owner AND grp = t.grp AND withdraws
                 AND refusal IS NULL) IS NOT 1",
        directives::TABLES,
        revoked = Reason::KeyRevoked as u8
    )
}

/// Stores a record or a part, unless it is here already or its post is retracted or purged. A tombstone whose
/// retraction does not count is lifted, so that a later one erases the post afresh.
pub(crate) fn put(db: &Connection, group: GroupId, body: &Body) -> Result<(), Error> {
    let (uri, cid) = (body.uri, Cid::of(&body.bytes));
    if directives::is_purged(db, &uri.post)? {
        return Ok(());
    }
    let sql = "SELECT 1 FROM tombstones WHERE post = ? AND owner = ? AND grp = ?";
    if db.prepare_cached(sql)?.exists(key(group, &uri))? {
        if retractions::counts(db, &(group, uri))? {
            return Ok(());
        }
        let sql = "DELETE FROM tombstones WHERE post = ? AND owner = ? AND grp = ?";
        execute(db, sql, key(group, &uri))?;
    }
    if get_as_filed(db, group, &BodyRef { uri, cid })?.is_some() {
        return Ok(());
    }
    let (post, owner, group) = key(group, &uri);
    let (slot, size) = (slots::fill(db, &body.bytes)?, body.bytes.len());
    let row = (post, owner, group, cid.0.0, slot, size, body.uncached);
    let sql = "INSERT INTO records VALUES (?, ?, ?, ?, ?, ?, ?, NULL, NULL)";
    execute(db, sql, row).map(drop)
}

/// One version of one post. It may have been written for a sending whose [twin](resends::twins) that is.
/// It is for sending to the host. What goes to anyone else must pass the [directives] too.
pub(crate) fn get(db: &Connection, group: GroupId, at: &BodyRef) -> Result<Option<Body>, Error> {
    let filed = get_as_filed(db, group, at)?;
    if filed.is_some() || is_retracted(db, group, &at.uri)? {
        return Ok(filed);
    }
    for uri in resends::twins(db, &at.uri)? {
        if let Some(body) = get_as_filed(db, group, &BodyRef { uri, ..*at })? {
            let uri = at.uri;
            return Ok(Some(Body { uri, ..body }));
        }
    }
    Ok(None)
}

pub(super) fn get_as_filed(
    db: &Connection,
    group: GroupId,
    at: &BodyRef,
) -> Result<Option<Body>, Error> {
    let sql = "SELECT substr(bytes, 1, size), uncached FROM records JOIN slots USING (slot)
               WHERE post = ? AND owner = ? AND grp = ? AND cid = ?";
    let (post, owner, group) = key(group, &at.uri);
    let mut found = rows(db, sql, (post, owner, group, at.cid.0.0), |row| {
        restored::ensure_checked(db, GroupId(group), &at.uri)?;
        Ok(Body {
            uri: at.uri,
            bytes: row.get::<_, Vec<u8>>(0)?.into(),
            uncached: row.get(1)?,
        })
    })?;
    Ok(found.pop())
}

/// Whether any is in no cache.
pub(crate) fn any_uncached(db: &Connection) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM records WHERE uncached LIMIT 1";
    Ok(!rows(db, sql, (), |_| Ok(()))?.is_empty())
}

/// One version of one post, if its owner may see it.
pub(crate) fn get_own(
    db: &Connection,
    group: GroupId,
    at: &BodyRef,
) -> Result<Option<Body>, Error> {
    match directives::withhold(db, group, &at.uri)? {
        true => Ok(None),
        false => get(db, group, at),
    }
}

/// The same for the record that an edit pins. One that has yet to be saved is nothing that the host may not host.
pub(crate) fn own_of(db: &Connection, edit: &Stored) -> Result<Option<Body>, Error> {
    match edit.uri().filter(|_| edit.seq().is_some()) {
        Some(uri) if directives::withhold(db, edit.group, &uri)? => Ok(None),
        _ => edit.record(db),
    }
}

/// One version of one post, if others may see it.
pub(crate) fn get_shown(
    db: &Connection,
    group: GroupId,
    at: &BodyRef,
) -> Result<Option<Body>, Error> {
    if restored::is_unchecked(db, group, &at.uri)? {
        return Ok(None);
    }
    let is_withheld = closings::withhold(db, group)? || super::unmet::withholds(db, &at.uri)?;
    Ok(get_own(db, group, at)?.filter(|_| !is_withheld))
}

/// Those of these versions that are here, and that others may see.
pub(crate) fn get_all(
    db: &Connection,
    group: GroupId,
    refs: &[BodyRef],
) -> Result<Vec<Body>, Error> {
    refs.iter()
        .filter_map(|at| get_shown(db, group, at).transpose())
        .collect()
}

/// The same for the host, which asks only for what its log pins. It may name a twin that another device
/// has sent and that is unknown here, so a record that no cache holds is also found by its hash alone.
pub(crate) fn get_wanted(
    db: &Connection,
    group: GroupId,
    refs: &[BodyRef],
) -> Result<Vec<Body>, Error> {
    let get = |&BodyRef { uri, cid }: &BodyRef| {
        let found = get_shown(db, group, &BodyRef { uri, cid })?;
        if found.is_some() || is_retracted(db, group, &uri)? {
            return Ok(found);
        }
        let sql = "SELECT post FROM records WHERE uncached AND cid = ? AND owner = ? AND grp = ?";
        let params = (cid.0.0, uri.owner.as_str(), group.0);
        let Some(post) = rows(db, sql, params, |row| Ok(EditId(row.get(0)?)))?.pop() else {
            return Ok(None);
        };
        let filed = PostUri { post, ..uri };
        let found = get_shown(db, group, &BodyRef { uri: filed, cid })?;
        Ok(found.map(|body| Body { uri, ..body }))
    };
    refs.iter().filter_map(|at| get(at).transpose()).collect()
}

/// Those of the parts of a record's attachments that are here.
pub(crate) fn parts(db: &Connection, group: GroupId, record: &Body) -> Result<Vec<Blob>, Error> {
    let (uri, pinned) = (record.uri, Record::parts_of(&record.bytes));
    let part = |cid| Ok(get(db, group, &BodyRef { uri, cid })?.map(|part| part.bytes));
    let found = pinned.iter().filter_map(|it| part(it.cid).transpose());
    found.collect()
}

/// Whether a version is here with all its attachments.
pub(crate) fn is_whole(db: &Connection, group: GroupId, at: &BodyRef) -> Result<bool, Error> {
    get(db, group, at)?.map_or(Ok(false), |record| {
        Ok(parts(db, group, &record)?.len() == Record::parts_of(&record.bytes).len())
    })
}

/// Erases a post that the host has said is retracted, for good.
pub(crate) fn retract(db: &Connection, group: GroupId, uri: &PostUri) -> Result<(), Error> {
    obey(db, group, uri)?;
    let sql =
        "UPDATE tombstones SET firm = 1 WHERE post = ? AND owner = ? AND grp = ? AND NOT firm";
    execute(db, sql, key(group, uri)).map(drop)
}

/// Erases every version of a post, with its attachments, on the word of one of its owner's devices.
/// So go its [copies](resends::copies) and [twins](resends::twins), if it was sent again.
pub(crate) fn obey(db: &Connection, group: GroupId, uri: &PostUri) -> Result<(), Error> {
    erase(db, group, uri)?;
    let others = [resends::copies(db, uri)?, resends::twins(db, uri)?];
    (others.iter().flatten()).try_for_each(|other| erase(db, group, other))
}

fn erase(db: &Connection, group: GroupId, uri: &PostUri) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO tombstones VALUES (?, ?, ?, 0)";
    execute(db, sql, key(group, uri))?;
    let sql = "DELETE FROM records WHERE post = ? AND owner = ? AND grp = ? RETURNING slot, size";
    slots::erase(db, sql, key(group, uri))
}

/// Whether a post is known to be retracted.
pub(crate) fn is_retracted(db: &Connection, group: GroupId, uri: &PostUri) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM retracted WHERE post = ? AND owner = ? AND grp = ?";
    Ok(db.prepare_cached(sql)?.exists(key(group, uri))?)
}

/// Every post of `owner` that is known to be retracted.
pub(crate) fn tombstones(db: &Connection, owner: &Did) -> Result<Vec<(GroupId, EditId)>, Error> {
    let sql = "SELECT grp, post FROM retracted WHERE owner = ?";
    rows(db, sql, [owner.as_str()], |row| {
        Ok((GroupId(row.get(0)?), EditId(row.get(1)?)))
    })
}

/// The posts that were erased for a revoked device, and of which no record has returned.
pub(crate) fn wrongly_erased(db: &Connection) -> Result<Vec<(GroupId, PostUri)>, Error> {
    let sql = "SELECT DISTINCT t.grp, t.owner, t.post FROM edits INDEXED BY rejected_withdrawals
               CROSS JOIN tombstones AS t ON (t.post, t.owner, t.grp) = (edits.post, author, edits.grp)
               WHERE withdraws AND reason = ? AND NOT EXISTS (SELECT 1 FROM retracted AS r
                   WHERE (r.post, r.owner, r.grp) = (t.post, t.owner, t.grp))";
    rows(db, sql, [Reason::KeyRevoked as u8], retractions::post_of)
}

fn key(group: GroupId, uri: &PostUri) -> ([u8; 28], &str, [u8; 20]) {
    (uri.post.0, uri.owner.as_str(), group.0)
}
