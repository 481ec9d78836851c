//! The posts whose texts are owed to the host.

use hearth_core::{Did, EditId, GroupId, PostUri};
use rusqlite::{Connection, Params};

use super::{did, execute, rows, settings, uploads};
use crate::Error;

/// A post is struck off once the host has given no word on it this often: its group is gone, this
/// device is revoked, or an earlier host does not want it. A reader's call still fetches it.
const MISSES: u32 = 100;

/// One post.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub(crate) place: i64,
    pub(crate) uri: PostUri,
    /// How often in a row the host has given no word on it.
    pub(crate) misses: u32,
}

/// Lists every post whose record may be cached, unless that was done in this epoch. The first epoch
/// has dropped nothing.
pub(crate) fn begin(db: &Connection, epoch: u32) -> Result<(), Error> {
    if epoch <= listed_epoch(db)? {
        return Ok(());
    }
    execute(db, "DELETE FROM offers", [])?;
    list(db, "post NOT NULL", [])?;
    uploads::add_recovered(db, "true", [])?;
    execute(db, "REPLACE INTO settings VALUES ('offered', ?)", [epoch]).map(drop)
}

fn listed_epoch(db: &Connection) -> Result<u32, Error> {
    let sql = "SELECT CAST(value AS INTEGER) FROM settings WHERE name = 'offered'";
    Ok(rows(db, sql, [], |row| Ok(row.get(0)?))?.pop().unwrap_or(1))
}

/// Lists all of a member's posts in a group.
pub(crate) fn add_all(db: &Connection, group: GroupId, owner: &Did) -> Result<(), Error> {
    let which = "post NOT NULL AND author = ? AND grp = ?";
    list(db, which, (owner.as_str(), group.0))?;
    uploads::add_recovered(db, "owner = ? AND +grp = ?", (owner.as_str(), group.0))
}

fn list(db: &Connection, which: &str, params: impl Params) -> Result<(), Error> {
    let sql = format!(
        "INSERT OR IGNORE INTO offers (author, grp, place, post)
         SELECT author, grp, min(place), post FROM edits WHERE {which} AND EXISTS (
             SELECT 1 FROM records AS r
             WHERE r.post = edits.post AND owner = author AND r.grp = edits.grp AND NOT uncached)
         GROUP BY author, grp, post"
    );
    execute(db, &sql, params)?;
    let sql = "REPLACE INTO settings SELECT 'relisted', coalesce(max(place), 0) FROM edits";
    execute(db, sql, []).map(drop)
}

/// Lists the post that an edit makes or revises. It gets a row of its own, so that the host's word on
/// an earlier version cannot strike it off.
pub(crate) fn add(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO offers (author, grp, place, post)
               SELECT author, grp, place, post FROM edits WHERE id = ? AND post NOT NULL";
    execute(db, sql, [id.0]).map(drop)
}

/// A number that changes when a listed edit gets its verdict: the sum of the places of those with one.
pub(crate) fn digest(db: &Connection) -> Result<i64, Error> {
    let sql = "SELECT coalesce(sum(place), 0) FROM offers CROSS JOIN edits USING (place)
               WHERE NOT pending";
    Ok(db.query_row(sql, [], |row| row.get(0))?)
}

/// How many of a member's saved posts are listed, but for those that the host refuses to speak of.
pub(crate) fn count(db: &Connection, owner: &Did) -> Result<u32, Error> {
    let sql = "SELECT count(DISTINCT o.post) FROM offers AS o CROSS JOIN edits USING (place)
               WHERE o.author = ? AND seq NOT NULL AND misses = 0";
    Ok(db.query_row(sql, [owner.as_str()], |row| row.get(0))?)
}

/// How many more a new epoch may come to add: the member's edits that have yet to return, and all
/// their posts until those are [listed](begin).
pub(crate) fn count_in_doubt(db: &Connection, owner: &Did) -> Result<u32, Error> {
    let is_listed = settings::host(db)?.epoch <= Some(listed_epoch(db)?);
    let sql = match is_listed {
        true => {
            "SELECT count(*) FROM returns AS r CROSS JOIN edits USING (place) WHERE r.author = ? AND pending"
        }
        false => "SELECT count(DISTINCT post) FROM records WHERE owner = ?",
    };
    Ok(db.query_row(sql, [owner.as_str()], |row| row.get(0))?)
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
    let sql = "SELECT place, o.post, misses FROM offers AS o CROSS JOIN edits USING (place)
               WHERE o.author = ? AND o.grp = ? AND place < ? AND NOT pending
               ORDER BY place DESC LIMIT ?";
    rows(db, sql, (owner.as_str(), group.0, place, limit), |row| {
        let (place, post) = (row.get(0)?, EditId(row.get(1)?));
        let uri = PostUri { owner, post };
        let misses = row.get(2)?;
        Ok(Offer { place, uri, misses })
    })
}

/// The host has the post's bodies, or there is nothing to offer.
pub(crate) fn remove(db: &Connection, offer: &Offer) -> Result<(), Error> {
    execute(db, "DELETE FROM offers WHERE place = ?", [offer.place]).map(drop)
}

/// Strikes off the edits that the host has called paid. That word may be older than the reason for
/// which posts were last listed anew, so it counts only for edits that were written since.
pub(crate) fn pay(db: &Connection, ids: &[EditId]) -> Result<(), Error> {
    let sql = "DELETE FROM offers WHERE place = (SELECT place FROM edits WHERE id = ?) AND place >
               coalesce((SELECT CAST(value AS INTEGER) FROM settings WHERE name = 'relisted'), 0)";
    (ids.iter()).try_for_each(|id| execute(db, sql, [id.0]).map(drop))
}

pub(crate) fn set_misses(db: &Connection, offer: &Offer, misses: u32) -> Result<(), Error> {
    if misses >= MISSES {
        return remove(db, offer);
    }
    let sql = "UPDATE offers SET misses = ? WHERE place = ?";
    execute(db, sql, (misses, offer.place)).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::schema;

    #[test]
    fn a_word_that_may_be_older_than_a_listing_strikes_off_only_later_edits() {
        let mut db = Connection::open_in_memory().unwrap();
        schema::upgrade(&mut db, 0).unwrap();
        let (group, owner) = (GroupId([1; 20]), Did::of(&hearth_core::PublicKey([2; 32])));
        let write = |number| {
            let saved = "INSERT INTO edits (id, author, grp, run, post, shapes, withdraws, seq)
                         VALUES (?1, ?2, ?3, x'', ?1, 0, 0, 5)";
            let id = EditId([number; 28]);
            db.execute(saved, (id.0, owner.as_str(), group.0)).unwrap();
            add(&db, id).unwrap();
            id
        };
        let earlier = write(1);
        add_all(&db, group, &owner).unwrap();
        pay(&db, &[earlier, write(2)]).unwrap();
        let left = page(&db, (group, owner), i64::MAX, 10).unwrap();
        assert!(left.iter().map(|it| it.uri.post).eq([earlier]));
    }
}
