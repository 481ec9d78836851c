//! Room in the database that is kept for when the disk is full.
//!
//! The ballast is a row of zeros. Deleting it frees its pages inside the file, where no other
//! program can take them. Only a write that must not wait does that. Any other write that needs
//! pages must also put the ballast back, and so fails while the disk is full.

use rusqlite::Connection;

use super::execute;
use crate::Error;

/// Enough for about a thousand retractions with their verdicts.
const BALLAST_BYTES: usize = 1 << 20;

/// Makes the ballast, unless it is there.
pub(super) fn restore(db: &Connection) -> Result<(), Error> {
    let sql = "INSERT INTO ballast SELECT zeroblob(?) WHERE NOT EXISTS (SELECT 1 FROM ballast)";
    execute(db, sql, [BALLAST_BYTES]).map(drop)
}

/// Frees its pages.
pub(super) fn release(db: &Connection) -> Result<(), Error> {
    execute(db, "DELETE FROM ballast", []).map(drop)
}

/// How many pages hold something.
pub(super) fn pages_in_use(db: &Connection) -> Result<u64, Error> {
    let count = |name| db.pragma_query_value(None, name, |row| row.get::<_, u64>(0));
    Ok(count("page_count")? - count("freelist_count")?)
}
