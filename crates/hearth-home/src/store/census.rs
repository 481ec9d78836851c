//! Counting what the server holds, for its operator.

use rusqlite::Connection;

use super::{execute, restored, rows};
use crate::Error;

pub(crate) struct Census {
    pub(crate) members: u64,
    pub(crate) signed_up: u64,
    /// How many more may sign up, in all groups together.
    pub(crate) places_left: u64,
    pub(crate) pending_edits: u64,
    pub(crate) unchecked_posts: u64,
    pub(crate) catching_up: u64,
    pub(crate) bytes: u64,
    /// When the last whole backup began.
    pub(crate) backed_up_ms: Option<u64>,
}

pub(crate) fn take(db: &Connection) -> Result<Census, Error> {
    let count = |sql: &str| {
        db.prepare_cached(sql)?
            .query_row([], |row| row.get::<_, u64>(0))
    };
    let terms = super::sign_ups::all_terms(db)?;
    let sql = "SELECT CAST(value AS INTEGER) FROM settings WHERE name = 'backed up'";
    Ok(Census {
        members: count("SELECT count(*) FROM members")?,
        signed_up: terms.iter().map(|it| u64::from(it.signed_up)).sum(),
        places_left: (terms
            .iter()
            .map(|it| u64::from(it.people.saturating_sub(it.signed_up))))
        .sum(),
        pending_edits: count("SELECT count(*) FROM edits INDEXED BY pending_edits WHERE pending")?,
        unchecked_posts: restored::count(db)?,
        catching_up: count("SELECT count(*) FROM catching_up")?,
        bytes: count("PRAGMA page_count")? * count("PRAGMA page_size")?,
        backed_up_ms: rows(db, sql, [], |row| Ok(row.get(0)?))?.pop(),
    })
}

pub(crate) fn note_backup(db: &Connection, began_ms: u64) -> Result<(), Error> {
    execute(
        db,
        "REPLACE INTO settings VALUES ('backed up', ?)",
        [began_ms],
    )
    .map(drop)
}
