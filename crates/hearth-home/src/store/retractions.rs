//! The retractions that this server has seen in a log, or been given by a peer, whoever made them.
//!
//! A view is replaced in a jump or a new epoch, and may go back in a crash. These stay, and with the
//! members' own tombstones they keep a retracted text out of every later view. One that only a peer
//! has given counts until its key is known to be revoked.

use hearth_core::{Did, EditId, GroupId, PostUri, PublicKey, Reason};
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

/// Whether the tombstone `t` is there only for retractions that the host rejected as a revoked key's.
const VOID: &str = "(SELECT min(reason IS ?1) FROM edits INDEXED BY edits_by_post
    WHERE post = t.post AND author = t.owner AND grp = t.grp AND withdraws) IS 1";
const KEY_REVOKED: u8 = Reason::KeyRevoked as u8;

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
    let sql = format!(
        "SELECT grp, owner, post FROM retractions
         UNION ALL SELECT grp, owner, post FROM tombstones AS t WHERE NOT {VOID}"
    );
    rows(db, &sql, [KEY_REVOKED], post_of)
}

/// Whether this is one of those.
pub(crate) fn counts(db: &Connection, (group, uri): &Post) -> Result<bool, Error> {
    let sql = format!(
        "SELECT 1 FROM retractions WHERE grp = ?2 AND owner = ?3 AND post = ?4 UNION ALL
         SELECT 1 FROM tombstones AS t WHERE grp = ?2 AND owner = ?3 AND post = ?4 AND NOT {VOID}"
    );
    let params = (KEY_REVOKED, group.0, uri.owner.as_str(), uri.post.0);
    Ok(db.prepare_cached(&sql)?.exists(params)?)
}

fn post_of(row: &Row) -> Result<Post, Error> {
    let (owner, post) = (did(row, "owner")?, EditId(row.get("post")?));
    Ok((GroupId(row.get("grp")?), PostUri { owner, post }))
}
