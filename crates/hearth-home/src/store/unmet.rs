//! Withholding the texts that a paired device may have retracted.
//!
//! The host may have lost that retraction, and this device may have missed it. So in a new epoch, this device
//! gives nobody a text that was saved before, until it has synced with each paired device. One that is
//! revoked or removed is not waited for.

use hearth_client::peer::Peer;
use hearth_core::PostUri;
use rusqlite::Connection;

use super::execute;
use crate::Error;

/// A new epoch has begun, and the edits that it may have lost are [listed](super::returning::reopen_all).
pub(super) fn reopen(db: &Connection) -> Result<(), Error> {
    let sql = "UPDATE devices SET unmet = coalesce((SELECT max(place) FROM returns WHERE author = devices.member), 0)
               WHERE calls OR key IN (SELECT key FROM peers WHERE peers.member = devices.member)";
    execute(db, sql, []).map(drop)
}

/// Whether a device is waited for.
pub(crate) fn has(db: &Connection, Peer { did, key }: Peer) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM devices WHERE key = ? AND member = ? AND unmet";
    Ok(db.prepare_cached(sql)?.exists((key.0, did.as_str()))?)
}

/// A device has given all its retractions.
pub(crate) fn meet(db: &Connection, Peer { did, key }: Peer) -> Result<(), Error> {
    let sql = "UPDATE devices SET unmet = 0 WHERE key = ? AND member = ?";
    execute(db, sql, (key.0, did.as_str())).map(drop)
}

/// Whether a post's text waits for some device.
pub(super) fn withholds(db: &Connection, uri: &PostUri) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM devices WHERE member = ?1 AND NOT revoked AND unmet AND unmet >= coalesce(
               (SELECT max(place) FROM edits INDEXED BY edits_by_post WHERE post = ?2 AND author = ?1), 0)";
    Ok(db
        .prepare_cached(sql)?
        .exists((uri.owner.as_str(), uri.post.0))?)
}
