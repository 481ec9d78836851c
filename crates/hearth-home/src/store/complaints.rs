//! The reports of posts that earlier releases kept on the reporter's server. No more are added.
//! The code calls one a complaint, since a *report* is what a device gives a sealed group.

use hearth_core::{Did, EditId, GroupId, PostAt};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;

pub(crate) struct Complaint {
    pub(crate) post: EditId,
    /// Where the post was. After a restore, another may be there.
    pub(crate) at: PostAt,
    pub(crate) reporter: Did,
    pub(crate) reason: String,
    pub(crate) time_ms: u64,
}

/// A group's oldest complaints.
pub(crate) fn oldest(
    db: &Connection,
    group: GroupId,
    limit: usize,
) -> Result<Vec<Complaint>, Error> {
    let sql = "SELECT * FROM complaints WHERE grp = ? ORDER BY time_ms LIMIT ?";
    rows(db, sql, (group.0, limit), |row| {
        Ok(Complaint {
            post: EditId(row.get("post")?),
            at: PostAt {
                channel: row.get("channel")?,
                index: row.get("post_index")?,
            },
            reporter: did(row, "reporter")?,
            reason: row.get("reason")?,
            time_ms: row.get("time_ms")?,
        })
    })
}

pub(crate) fn count(db: &Connection, group: GroupId) -> Result<u32, Error> {
    let mut count = db.prepare_cached("SELECT count(*) FROM complaints WHERE grp = ?")?;
    Ok(count.query_row([group.0], |row| row.get(0))?)
}

pub(crate) fn close(
    db: &Connection,
    group: GroupId,
    post: EditId,
    reporter: &Did,
) -> Result<(), Error> {
    let sql = "DELETE FROM complaints WHERE grp = ? AND post = ? AND reporter = ?";
    execute(db, sql, (group.0, post.0, reporter.as_str())).map(drop)
}
