//! What the operator's directives do to the members' own records, on a server that they bind.
//!
//! A purged post's records are erased and never stored again. That leaves no tombstone, since its owner has
//! retracted nothing, and their other servers must not take it so. A suspended group's records stay, and leave
//! only for the host. The directives themselves are never on this disk: each start reads them anew.

use std::collections::BTreeSet;

use hearth_client::Directives;
use hearth_core::{EditId, GroupId, PostUri};
use rusqlite::Connection;

use super::{did, execute, resends, rows, slots};
use crate::Error;

/// Run at every start.
pub(super) const TABLES: &str = "
    CREATE TEMP TABLE suspended (grp PRIMARY KEY) WITHOUT ROWID;
    CREATE TEMP TABLE purged (post PRIMARY KEY) WITHOUT ROWID;
";

/// Withholds what they say from now on. It needs no disk.
pub(crate) fn note(db: &Connection, directives: &Directives) -> Result<(), Error> {
    execute(db, "UPDATE searchable SET version = version + 1", [])?;
    execute(db, "DELETE FROM suspended", [])?;
    for group in &directives.suspended {
        execute(db, "INSERT INTO suspended VALUES (?)", [group.0])?;
    }
    (directives.purged.keys()).try_for_each(|post| note_purged(db, post))
}

fn note_purged(db: &Connection, post: &EditId) -> Result<(), Error> {
    execute(db, "INSERT OR IGNORE INTO purged VALUES (?)", [post.0]).map(drop)
}

/// Erases every version of a purged post, with its attachments. So go its other sendings, as for a retraction.
pub(crate) fn erase(db: &Connection, post: EditId) -> Result<(), Error> {
    let mut posts = vec![post];
    let sql = "SELECT author FROM edits WHERE id = ?";
    for owner in rows(db, sql, [post.0], |row| did(row, "author"))? {
        let uri = PostUri { owner, post };
        let others = [resends::copies(db, &uri)?, resends::twins(db, &uri)?];
        posts.extend(others.iter().flatten().map(|it| it.post));
    }
    for post in posts {
        note_purged(db, &post)?;
        let sql = "DELETE FROM records WHERE post = ? RETURNING slot, size";
        slots::erase(db, sql, [post.0])?;
    }
    Ok(())
}

pub(super) fn is_purged(db: &Connection, post: &EditId) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM purged WHERE post = ?";
    Ok(db.prepare_cached(sql)?.exists([post.0])?)
}

/// Whether a post's records may not be shown or given to anyone, not even to their owner.
pub(crate) fn withhold(db: &Connection, log: GroupId, uri: &PostUri) -> Result<bool, Error> {
    let sql = "SELECT grp FROM suspended";
    let suspended = rows(db, sql, [], |row| Ok(GroupId(row.get(0)?)))?;
    Ok(log.is_covered_by(&BTreeSet::from_iter(suspended)) || is_purged(db, &uri.post)?)
}

/// Fails if so. It is for an answer that would pass for whole without the text.
pub(crate) fn ensure_given(db: &Connection, log: GroupId, uri: &PostUri) -> Result<(), Error> {
    match withhold(db, log, uri)? {
        true => Err(refusal()),
        false => Ok(()),
    }
}

pub(crate) fn refusal() -> Error {
    Error::Unavailable(
        "this server's operator has suspended the group or purged the post, so its texts and files are not \
         given; ask them about it"
            .into(),
    )
}
