//! Room in the database that is kept for when the disk is full.
//!
//! The ballast is rows of zeros. Deleting one frees its pages inside the file, where no other
//! program can take them. Only a write that must not wait does that. Any other write that needs
//! pages must also put the ballast back, and so fails while the disk is full.

use rusqlite::Connection;

use super::execute;
use crate::Error;

/// One row is enough for this many retractions with their verdicts.
const ROW_BYTES: usize = 1 << 20;
const ROW_RETRACTIONS: u64 = 1000;

/// How many rows are missing. There is room to retract every record, and one row more.
pub(super) fn lack(db: &Connection) -> Result<u64, Error> {
    let sql = "SELECT max(0, (SELECT coalesce(max(slot), 0) FROM slots) / ? + 1
               - (SELECT count(*) FROM ballast))";
    Ok((db.prepare_cached(sql)?).query_row([ROW_RETRACTIONS], |row| row.get(0))?)
}

/// Makes those.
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
