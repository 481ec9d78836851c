//! The peers that members here chose.

use hearth_client::peer::{Card, Peer};
use hearth_core::{Did, Invalid, PublicKey};
use rusqlite::Connection;

use super::{damaged, did, execute, members, rows};
use crate::Error;
use crate::api::KnownDevice;

/// The peers that one member may add.
const PEERS: usize = 64;

/// A member, their peer, its owner if that is known, and whether its address is guarded.
pub(crate) type Chosen = (Did, Card, Option<Did>, bool);

/// Every member's peers.
pub(crate) fn all(db: &Connection) -> Result<Vec<Chosen>, Error> {
    rows(db, "SELECT * FROM peers", [], |row| {
        let endpoint = row.get::<_, String>("endpoint")?.parse().map_err(damaged)?;
        let card = Card {
            key: PublicKey(row.get("key")?),
            endpoint,
        };
        Ok((
            did(row, "member")?,
            card,
            did(row, "did").ok(),
            row.get("guarded")?,
        ))
    })
}

/// Adds a peer, or gives one a new address.
pub(crate) fn put(db: &Connection, member: &Did, card: &Card, guarded: bool) -> Result<(), Error> {
    let sql = "INSERT INTO peers VALUES (?1, ?2, ?3, NULL, ?4, 1)
               ON CONFLICT DO UPDATE SET endpoint = ?3, guarded = ?4";
    execute(
        db,
        sql,
        (
            member.as_str(),
            card.key.0,
            card.endpoint.to_string(),
            guarded,
        ),
    )?;
    let sql = "SELECT count(*) FROM peers WHERE member = ?";
    let count = db.query_row(sql, [member.as_str()], |row| row.get(0))?;
    Ok(Invalid::within("the number of your peers", count, PEERS)?)
}

/// Whether a member chose this peer, and if so, whether it has answered before.
pub(crate) fn chosen(db: &Connection, member: &Did, key: PublicKey) -> Result<Option<bool>, Error> {
    let sql = "SELECT did IS NOT NULL FROM peers WHERE key = ? AND member = ?";
    Ok(rows(db, sql, (key.0, member.as_str()), |row| Ok(row.get(0)?))?.pop())
}

/// Remembers whose device a peer is.
pub(crate) fn identify(db: &Connection, peer: Peer) -> Result<(), Error> {
    let sql = "UPDATE peers SET did = ? WHERE key = ? AND did IS NULL";
    execute(db, sql, (peer.did.as_str(), peer.key.0)).map(drop)
}

/// The member's own devices among their peers, with which no sync has yet reached its end.
pub(crate) fn unfinished(db: &Connection, member: &Did) -> Result<Vec<PublicKey>, Error> {
    let sql = "SELECT key FROM peers WHERE member = ?1 AND unfinished
               AND (did = ?1 OR key IN (SELECT key FROM devices WHERE member = ?1))";
    rows(db, sql, [member.as_str()], |row| Ok(PublicKey(row.get(0)?)))
}

/// Notes that a sync with one of those has.
pub(crate) fn finish(db: &Connection, peer: Peer) -> Result<(), Error> {
    let sql = "UPDATE peers SET unfinished = 0 WHERE key = ? AND member = ?";
    execute(db, sql, (peer.key.0, peer.did.as_str())).map(drop)
}

/// Removes one of a member's peers, and returns whether there was one.
pub(crate) fn remove(db: &Connection, member: &Did, key: PublicKey) -> Result<bool, Error> {
    let params = (key.0, member.as_str());
    let sql = "UPDATE devices SET calls = 0 WHERE key = ? AND member = ? AND calls";
    let callers = execute(db, sql, params)?;
    super::unmet::meet(db, Peer { did: *member, key })?;
    let sql = "DELETE FROM peers WHERE key = ? AND member = ?";
    Ok(callers + execute(db, sql, params)? > 0)
}

/// The member's own devices that sync with this server, and that it cannot dial.
pub(crate) fn callers(db: &Connection, member: &Did) -> Result<Vec<PublicKey>, Error> {
    let sql = "SELECT key FROM devices WHERE member = ?1 AND calls AND NOT revoked
               AND key NOT IN (SELECT key FROM peers WHERE member = ?1)";
    rows(db, sql, [member.as_str()], |row| Ok(PublicKey(row.get(0)?)))
}

/// Notes that a device is one of those.
pub(crate) fn add_caller(db: &Connection, Peer { did, key }: Peer) -> Result<(), Error> {
    let (name, revoked) = (String::new(), false);
    members::note_device(db, &did, &KnownDevice { key, name, revoked })?;
    let sql = "UPDATE devices SET calls = 1 WHERE key = ? AND member = ?";
    execute(db, sql, (key.0, did.as_str())).map(drop)
}

/// Removes a device that its owner revoked from everyone's peers.
pub(crate) fn revoke(db: &Connection, owner: &Did, key: PublicKey) -> Result<(), Error> {
    let sql = "DELETE FROM peers WHERE key = ?1 AND (did = ?2 OR member = ?2)";
    execute(db, sql, (key.0, owner.as_str())).map(drop)
}
