//! The posts whose bodies the host may lack, and has yet to be offered.

use hearth_core::{Did, EditId, GroupId, PostUri};
use rusqlite::{Connection, Params};

use super::{did, execute, rows};
use crate::Error;

/// A post that the host has not taken after this many offers is hidden or purged, or was revised by
/// a server that this one does not meet. A reader's call still fetches it.
const MISSES: u32 = 100;

/// One post.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub(crate) place: i64,
    pub(crate) uri: PostUri,
}

/// Lists every post whose record may be cached, unless that was done in this epoch. The first epoch
/// has dropped nothing.
pub(crate) fn begin(db: &Connection, epoch: u32) -> Result<(), Error> {
    let sql = "SELECT CAST(value AS INTEGER) FROM settings WHERE name = 'offered'";
    let listed: Option<u32> = rows(db, sql, [], |row| Ok(row.get(0)?))?.pop();
    if epoch <= listed.unwrap_or(1) {
        return Ok(());
    }
    execute(db, "DELETE FROM offers", [])?;
    list(db, "post NOT NULL", [])?;
    execute(db, "REPLACE INTO settings VALUES ('offered', ?)", [epoch]).map(drop)
}

/// Lists all of a member's posts in a group.
pub(crate) fn add_all(db: &Connection, group: GroupId, owner: &Did) -> Result<(), Error> {
    let which = "post NOT NULL AND author = ? AND grp = ?";
    list(db, which, (owner.as_str(), group.0))
}

/// Lists the posts that a member's pending edits to a group make or revise.
pub(crate) fn add_pending(db: &Connection, group: GroupId, owner: &Did) -> Result<(), Error> {
    let which = "post IN (SELECT post FROM edits INDEXED BY pending_edits
                 WHERE pending AND author = ? AND grp = ?)";
    list(db, which, (owner.as_str(), group.0))
}

fn list(db: &Connection, which: &str, params: impl Params) -> Result<(), Error> {
    let sql = format!(
        "INSERT OR IGNORE INTO offers (author, grp, place, post)
         SELECT author, grp, min(place), post FROM edits WHERE {which} AND EXISTS (
             SELECT 1 FROM records AS r
             WHERE r.post = edits.post AND owner = author AND r.grp = edits.grp AND NOT uncached)
         GROUP BY author, grp, post"
    );
    execute(db, &sql, params).map(drop)
}

/// Lists the post that an edit from another server makes or revises.
pub(crate) fn add(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO offers (author, grp, place, post)
               SELECT author, grp, min(place), post FROM edits
               WHERE (post, author) = (SELECT post, author FROM edits WHERE id = ?)
               GROUP BY author, grp, post";
    execute(db, sql, [id.0]).map(drop)
}

/// The members who have such posts, each with the group.
pub(crate) fn due(db: &Connection) -> Result<Vec<(GroupId, Did)>, Error> {
    rows(db, "SELECT DISTINCT author, grp FROM offers", [], |row| {
        Ok((GroupId(row.get(1)?), did(row, "author")?))
    })
}

/// Up to `limit` of one member's in one group, newest first, from before `place`.
pub(crate) fn page(
    db: &Connection,
    (group, owner): (GroupId, Did),
    place: i64,
    limit: usize,
) -> Result<Vec<Offer>, Error> {
    let sql = "SELECT place, post FROM offers WHERE author = ? AND grp = ? AND place < ?
               ORDER BY place DESC LIMIT ?";
    rows(db, sql, (owner.as_str(), group.0, place, limit), |row| {
        let (place, post) = (row.get(0)?, EditId(row.get(1)?));
        let uri = PostUri { owner, post };
        Ok(Offer { place, uri })
    })
}

/// The host has the post's bodies, or there is nothing to offer.
pub(crate) fn remove(db: &Connection, offer: &Offer) -> Result<(), Error> {
    execute(db, "DELETE FROM offers WHERE place = ?", [offer.place]).map(drop)
}

/// The host did not take them.
pub(crate) fn miss(db: &Connection, offer: &Offer) -> Result<(), Error> {
    let sql = "UPDATE offers SET misses = misses + 1 WHERE place = ?";
    execute(db, sql, [offer.place])?;
    let sql = "DELETE FROM offers WHERE place = ? AND misses >= ?";
    execute(db, sql, (offer.place, MISSES)).map(drop)
}
