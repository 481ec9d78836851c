//! Room in the database that is kept for when the disk is full.
//!
//! The ballast is rows of zeros. Deleting one frees its pages inside the file, where no other
//! program can take them. Only a write that must not wait does that. Any other write that needs
//! pages must also put the ballast back, and so fails while the disk is full.
//!
//! Some rows are for views that a member is shown, so that a restart takes none of that back. A write of
//! those must leave the other rows' room.

use rusqlite::Connection;

use super::execute;
use crate::Error;

/// One row is enough for this many retractions with their verdicts.
const ROW_BYTES: usize = 1 << 20;
const ROW_RETRACTIONS: u64 = 1000;
const VIEW_ROWS: u64 = 2;

/// How many rows there are, and how many it takes to retract every record, with one to spare.
fn rows(db: &Connection) -> Result<(u64, u64), Error> {
    let sql = "SELECT (SELECT count(*) FROM ballast),
               (SELECT coalesce(max(slot), 0) FROM slots) / ? + 1";
    Ok((db.prepare_cached(sql)?).query_row([ROW_RETRACTIONS], |row| row.try_into())?)
}

/// How many rows are missing.
pub(super) fn lack(db: &Connection) -> Result<u64, Error> {
    let (present, urgent) = rows(db)?;
    Ok((urgent + VIEW_ROWS).saturating_sub(present))
}

/// Frees the pages of the rows for views.
pub(super) fn release_for_views(db: &Connection) -> Result<(), Error> {
    let (present, urgent) = rows(db)?;
    (urgent..present).try_for_each(|_| release(db))
}

/// Whether the rows and the free pages together are enough for the writes that must not wait.
pub(super) fn suffices(db: &Connection) -> Result<bool, Error> {
    let (present, urgent) = rows(db)?;
    let count = |name| db.pragma_query_value(None, name, |row| row.get::<_, u64>(0));
    Ok(present + count("freelist_count")? * count("page_size")? / ROW_BYTES as u64 >= urgent)
}

/// Makes the rows that are missing.
pub(super) fn restore(db: &Connection) -> Result<(), Error> {
    let sql = "INSERT INTO ballast VALUES (zeroblob(?))";
    (0..lack(db)?).try_for_each(|_| execute(db, sql, [ROW_BYTES]).map(drop))
}

/// Frees the pages of one row.
pub(super) fn release(db: &Connection) -> Result<(), Error> {
    let sql = "DELETE FROM ballast WHERE rowid = (SELECT max(rowid) FROM ballast)";
    execute(db, sql, []).map(drop)
}

/// How many pages hold something.
pub(super) fn pages_in_use(db: &Connection) -> Result<u64, Error> {
    let count = |name| db.pragma_query_value(None, name, |row| row.get::<_, u64>(0));
    Ok(count("page_count")? - count("freelist_count")?)
}
