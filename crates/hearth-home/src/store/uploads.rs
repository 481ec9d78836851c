//! The edits whose attachments the host's caches have yet to get.

use hearth_core::{Did, EditId, GroupId};
use rusqlite::{Connection, Params};

use super::{execute, rows};
use crate::Error;

/// One debt, as it stood when it was read.
#[derive(Clone, Copy)]
pub(crate) struct Upload {
    pub(crate) id: EditId,
    renewals: i64,
}

pub(crate) fn add(db: &Connection, id: EditId) -> Result<(), Error> {
    execute(db, "INSERT OR IGNORE INTO uploads (id) VALUES (?)", [id.0]).map(drop)
}

/// Owes the texts and files of some recovered records, which have no edit to be [offered](super::offers) by.
pub(super) fn add_recovered(
    db: &Connection,
    which: &str,
    params: impl Params,
) -> Result<(), Error> {
    let sql = format!(
        "INSERT INTO uploads (id) SELECT made_by FROM records INDEXED BY recovered_records
         WHERE {which} AND made_by NOT NULL AND NOT uncached AND NOT EXISTS (SELECT 1 FROM edits WHERE id = made_by)
         ON CONFLICT DO UPDATE SET renewals = renewals + 1"
    );
    execute(db, &sql, params).map(drop)
}

/// Strikes an upload off, unless the caches may have lost it again since it was read.
pub(crate) fn remove(db: &Connection, upload: Upload) -> Result<(), Error> {
    let sql = "DELETE FROM uploads WHERE id = ? AND renewals = ?";
    execute(db, sql, (upload.id.0, upload.renewals)).map(drop)
}

/// Owes a post's text and files again.
pub(crate) fn renew(db: &Connection, group: GroupId, post: EditId) -> Result<(), Error> {
    let sql = "INSERT INTO uploads (id) SELECT id FROM edits
               WHERE post = ?1 AND grp = ?2 AND seq NOT NULL AND NOT withdraws
               UNION SELECT made_by FROM records WHERE post = ?1 AND grp = ?2 AND +made_by NOT NULL
               ON CONFLICT DO UPDATE SET renewals = renewals + 1";
    execute(db, sql, (post.0, group.0)).map(drop)
}

/// Owes a post's files again, unless the revision that took them from the caches is here.
pub(crate) fn take_over(db: &Connection, revision: EditId, post: EditId) -> Result<(), Error> {
    let sql = "INSERT INTO uploads (id) SELECT id FROM edits INDEXED BY edits_by_post
               WHERE post = ?2 AND NOT withdraws AND coalesce(reason, refusal) IS NULL
                   AND NOT EXISTS (SELECT 1 FROM edits WHERE id = ?1)
               UNION SELECT made_by FROM records WHERE post = ?2 AND +made_by <> ?1
                   AND NOT EXISTS (SELECT 1 FROM edits WHERE id = ?1)
               ON CONFLICT DO UPDATE SET renewals = renewals + 1";
    execute(db, sql, (revision.0, post.0)).map(drop)
}

/// How many saved edits of a member's are listed.
pub(crate) fn count(db: &Connection, owner: &Did) -> Result<u32, Error> {
    let sql = "SELECT count(*) FROM uploads AS it
               WHERE EXISTS (SELECT 1 FROM edits WHERE id = it.id AND +author = ?1 AND seq NOT NULL)
                   OR EXISTS (SELECT 1 FROM records INDEXED BY recovered_records WHERE owner = ?1 AND made_by = it.id)";
    Ok(db.query_row(sql, [owner.as_str()], |row| row.get(0))?)
}

/// Those that have verdicts, newest first. The edit of a recovered record is saved, though it is not here.
pub(crate) fn due(db: &Connection) -> Result<Vec<Upload>, Error> {
    let sql = "SELECT id, renewals FROM uploads LEFT JOIN edits USING (id)
               WHERE place IS NULL OR coalesce(seq, reason) NOT NULL ORDER BY id DESC";
    rows(db, sql, [], |row| {
        let (id, renewals) = (EditId(row.get(0)?), row.get(1)?);
        Ok(Upload { id, renewals })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::schema;

    #[test]
    fn an_upload_that_is_owed_again_while_it_is_made_stays_owed() {
        let mut db = Connection::open_in_memory().unwrap();
        schema::upgrade(&mut db, 0).unwrap();
        let (group, post, revision) = (GroupId([1; 20]), EditId([2; 28]), EditId([3; 28]));
        let saved = "INSERT INTO edits (id, author, grp, run, post, shapes, withdraws, seq)
                     VALUES (?1, '', ?2, x'', ?1, 0, 0, 5)";
        db.execute(saved, (post.0, group.0)).unwrap();
        add(&db, post).unwrap();
        let unhide = || renew(&db, group, post).unwrap();
        let revise_elsewhere = || take_over(&db, revision, post).unwrap();
        for empty_the_caches in [&unhide as &dyn Fn(), &revise_elsewhere] {
            let begun = due(&db).unwrap()[0];
            empty_the_caches();
            remove(&db, begun).unwrap();
            assert_eq!(due(&db).unwrap().len(), 1);
        }
        remove(&db, due(&db).unwrap()[0]).unwrap();
        assert!(due(&db).unwrap().is_empty());
    }
}
