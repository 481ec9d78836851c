//! Withholding the texts that a paired device may have retracted.
//!
//! The host may have lost that retraction, and this device may have missed it. So in a new epoch, this device
//! gives nobody a text that was saved before, until it has synced with each paired device. One that is
//! revoked or removed is not waited for.
//!
//! That goes by the post, for all its versions and files, however its record came here. Only a post that was
//! stored and is dated after this server heard of the loss is known not to have been saved before. One that was
//! pending then may have been delivered by a paired device or a carrier, or its verdict may have gone astray.
//!
//! Such a device may also hold the proof that an edit was saved, which overrules a rejection. So an edit from before
//! the loss that is rejected with no proof is *doubted*, and its member is told that it is pending until that sync.

use std::time::UNIX_EPOCH;

use hearth_client::peer::Peer;
use hearth_core::{Did, EditId, GroupId, PostUri, PublicKey};
use rusqlite::Connection;

use super::{execute, returning, rows};
use crate::Error;

/// An SQL condition: whether the texts of this owner's post wait for some device.
macro_rules! waits {
    ($owner:literal, $post:literal) => {
        concat!(
            "EXISTS (SELECT 1 FROM devices WHERE devices.member = ", $owner,
            " AND NOT revoked AND unmet AND NOT EXISTS (SELECT 1 FROM edits AS first WHERE first.id = ", $post,
            " AND first.place >= unmet AND first.place > loss_place AND first.id > loss_time))"
        )
    };
}
pub(super) use waits;

/// An SQL condition: whether the rejection in this row of `edits` is still in doubt.
macro_rules! doubts {
    () => {
        concat!(
            "(doubted AND seq IS NULL AND ",
            $crate::store::unmet::waits!("edits.author", "edits.id"),
            ")"
        )
    };
}
pub(super) use doubts;

/// Notes that an edit is about to get a rejection, if that is its first verdict in this epoch and may be overruled.
pub(super) fn doubt_rejection(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = concat!(
        "UPDATE edits SET doubted = 1 WHERE id = ?1 AND coalesce(seq, reason) IS NULL AND NOT withdraws
         AND NOT EXISTS (SELECT 1 FROM attested WHERE id = ?1) AND ",
        waits!("edits.author", "edits.id")
    );
    execute(db, sql, [id.0]).map(drop)
}

/// Makes a member's doubted edits pending again if a proof has come for them. Returns their groups.
pub(crate) fn reopen_proved(db: &Connection, member: &Did) -> Result<Vec<GroupId>, Error> {
    let sql = "UPDATE edits SET reason = NULL, cause = NULL, hearsay = 0, doubted = 0
               WHERE doubted AND author = ? AND seq IS NULL
                   AND EXISTS (SELECT 1 FROM attested WHERE attested.id = edits.id AND saved) RETURNING id, grp";
    let reopened = rows(db, sql, [member.as_str()], |row| {
        Ok((EditId(row.get(0)?), GroupId(row.get(1)?)))
    })?;
    let send_again = |(id, group)| returning::add(db, id).map(|()| group);
    reopened.into_iter().map(send_again).collect()
}

/// A new epoch has begun, and the edits that it may have lost are [listed](super::returning::reopen_all).
pub(super) fn reopen(db: &Connection) -> Result<(), Error> {
    let end_old_doubts = concat!(
        "UPDATE edits SET doubted = 0 WHERE doubted AND NOT ",
        doubts!()
    );
    execute(db, end_old_doubts, [])?;
    let sql = "UPDATE devices SET unmet = 1 + coalesce((SELECT max(place) FROM returns WHERE author = devices.member), 0),
                   loss_place = (SELECT max(place) FROM edits), loss_time = ?
               WHERE calls OR key IN (SELECT key FROM peers WHERE peers.member = devices.member)";
    let now_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    execute(db, sql, [now_us.to_be_bytes()]).map(drop)
}

/// Whether a device is waited for.
pub(crate) fn has(db: &Connection, Peer { did, key }: Peer) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM devices WHERE key = ? AND member = ? AND unmet";
    Ok(db.prepare_cached(sql)?.exists((key.0, did.as_str()))?)
}

/// A member's devices that are waited for.
pub(crate) fn devices(db: &Connection, member: &Did) -> Result<Vec<PublicKey>, Error> {
    let sql = "SELECT key FROM devices WHERE member = ? AND unmet AND NOT revoked";
    rows(db, sql, [member.as_str()], |row| Ok(PublicKey(row.get(0)?)))
}

/// A device has given all its retractions.
pub(crate) fn meet(db: &Connection, Peer { did, key }: Peer) -> Result<(), Error> {
    let sql = "UPDATE devices SET unmet = 0 WHERE key = ? AND member = ?";
    execute(db, sql, (key.0, did.as_str())).map(drop)
}

/// Whether a post's text waits for some device.
pub(crate) fn withholds(db: &Connection, uri: &PostUri) -> Result<bool, Error> {
    let sql = concat!("SELECT 1 WHERE ", waits!("?1", "?2"));
    Ok(db
        .prepare_cached(sql)?
        .exists((uri.owner.as_str(), uri.post.0))?)
}
