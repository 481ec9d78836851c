//! The retractions that this server has seen in a log, or been given by a peer, whoever made them.
//!
//! A view is replaced in a jump or a new epoch, and may go back in a crash. These stay, and with the
//! members' own tombstones they keep a retracted text out of every later view. One that only a peer
//! has given counts until its key is known to be revoked.

use hearth_core::{Did, EditId, GroupId, PostUri, PublicKey};
use rusqlite::{Connection, Row};

use super::{did, execute, rows};
use crate::Error;

/// How many of the newest are kept for each group.
const KEPT: usize = 50_000;
/// How often, of all that are added, older ones are looked for.
const PRUNE_PERIOD: i64 = 256;

/// A post, in its group.
pub(crate) type Post = (GroupId, PostUri);

/// A retraction, with its key unless the host has saved it.
#[derive(Clone, Copy)]
pub(crate) struct Known {
    pub(crate) post: Post,
    pub(crate) signer: Option<PublicKey>,
}

/// A key that has signed retractions in a group.
pub(crate) type Signer = (GroupId, Did, PublicKey);

/// Adds one, unless its key is revoked. Returns the posts whose retractions have made way for it.
pub(crate) fn add(db: &Connection, known: &Known) -> Result<Vec<Post>, Error> {
    let (group, PostUri { owner, post }) = known.post;
    let signer = known.signer.as_ref().map_or(&[][..], |key| &key.0);
    let sql = "INSERT OR IGNORE INTO retractions (grp, owner, post, signer) SELECT ?1, ?2, ?3, ?4
               WHERE NOT EXISTS (SELECT 1 FROM revoked_keys WHERE owner = ?2 AND key = ?4)";
    let added = execute(db, sql, (group.0, owner.as_str(), post.0, signer))? > 0;
    if !added || db.last_insert_rowid() % PRUNE_PERIOD != 0 {
        return Ok(Vec::new());
    }
    let sql = "DELETE FROM retractions WHERE grp = ?1 AND place <= (SELECT place FROM retractions
               WHERE grp = ?1 ORDER BY place DESC LIMIT 1 OFFSET ?2) RETURNING grp, owner, post";
    rows(db, sql, (group.0, KEPT), post_of)
}

/// Remembers that a key is revoked. Returns the posts of which it has signed retractions that the
/// host has not saved.
pub(crate) fn revoke(db: &Connection, owner: &Did, key: PublicKey) -> Result<Vec<Post>, Error> {
    let params = (owner.as_str(), key.0);
    execute(
        db,
        "INSERT OR IGNORE INTO revoked_keys VALUES (?, ?)",
        params,
    )?;
    let sql = "DELETE FROM retractions WHERE owner = ? AND signer = ? AND length(signer)
               RETURNING grp, owner, post";
    rows(db, sql, params, post_of)
}

/// Whether anyone's key is known to be revoked.
pub(crate) fn is_revoked(db: &Connection, owner: &Did, key: PublicKey) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM revoked_keys WHERE owner = ? AND key = ?";
    let is_listed = db.prepare_cached(sql)?.exists((owner.as_str(), key.0))?;
    Ok(is_listed || super::members::is_revoked(db, owner, key)?)
}

/// Every post that has a retraction which counts.
pub(crate) fn all(db: &Connection) -> Result<Vec<Post>, Error> {
    let sql = "SELECT grp, owner, post FROM retractions
               UNION ALL SELECT grp, owner, post FROM retracted";
    rows(db, sql, [], post_of)
}

/// Whether this is one of those.
pub(crate) fn counts(db: &Connection, (group, uri): &Post) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM retractions WHERE grp = ?1 AND owner = ?2 AND post = ?3
               UNION ALL SELECT 1 FROM retracted WHERE grp = ?1 AND owner = ?2 AND post = ?3";
    let params = (group.0, uri.owner.as_str(), uri.post.0);
    Ok(db.prepare_cached(sql)?.exists(params)?)
}

/// The keys of the retractions that only a peer has given.
pub(crate) fn unproven_signers(db: &Connection) -> Result<Vec<Signer>, Error> {
    let sql =
        "SELECT DISTINCT grp, owner, signer FROM retractions AS r INDEXED BY unsaved_retractions
               WHERE length(signer) AND NOT EXISTS (SELECT 1 FROM retractions
                   WHERE (post, owner, grp, signer) = (r.post, r.owner, r.grp, x''))";
    rows(db, sql, [], |row| {
        let (group, key) = (GroupId(row.get(0)?), PublicKey(row.get(2)?));
        Ok((group, did(row, "owner")?, key))
    })
}

pub(super) fn post_of(row: &Row) -> Result<Post, Error> {
    let (owner, post) = (did(row, "owner")?, EditId(row.get("post")?));
    Ok((GroupId(row.get("grp")?), PostUri { owner, post }))
}
