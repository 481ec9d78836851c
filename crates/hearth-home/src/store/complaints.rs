//! Members' reports of posts. The code calls one a complaint, since a *report* is what a device gives a sealed group.

use hearth_core::{Did, EditId, GroupId, Invalid, PostAt};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;

/// The open complaints that one member may have.
const OPEN: usize = 50;

pub(crate) struct Complaint {
    pub(crate) post: EditId,
    /// Where the post was. After a restore, another may be there.
    pub(crate) at: PostAt,
    pub(crate) reporter: Did,
    pub(crate) reason: String,
    pub(crate) time_ms: u64,
}

/// Adds a complaint, in place of any that its reporter has made of that post.
pub(crate) fn put(db: &Connection, group: GroupId, it: &Complaint) -> Result<(), Error> {
    let reporter = it.reporter.as_str();
    let row = (
        group.0,
        it.post.0,
        reporter,
        it.at.channel,
        it.at.index,
        &it.reason,
        it.time_ms,
    );
    execute(
        db,
        "REPLACE INTO complaints VALUES (?, ?, ?, ?, ?, ?, ?)",
        row,
    )?;
    let sql = "SELECT count(*) FROM complaints WHERE reporter = ?";
    let count = db.query_row(sql, [reporter], |row| row.get(0))?;
    Ok(Invalid::within(
        "the number of your open reports",
        count,
        OPEN,
    )?)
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
