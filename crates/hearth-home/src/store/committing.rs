//! Committing so that the answer is true: an error means that nothing was stored.
//!
//! A commit ends by clearing the journal's header and syncing that. If this last sync fails, SQLite
//! reports an error although the transaction stands. So each transaction that changes something
//! counts itself in the file's header, and after a failed sync that count tells what happened.

use rusqlite::{Connection, ffi};

use super::stamps;
use crate::Error;

/// A field of the header that SQLite leaves to the program, and that needs no room.
const COUNT: &str = "application_id";
/// How often a transaction that stands is synced again before the server stops.
const TRIES: usize = 3;

/// Commits the open transaction. If it stands but cannot be synced, the process ends: nobody could be
/// told either that it is stored or that it is not.
pub(super) fn commit_counted(db: &Connection) -> Result<(), Error> {
    let counted = count_up(db)?;
    let Err(error) = db.execute_batch("COMMIT") else {
        return Ok(());
    };
    roll_back(db);
    if error.sqlite_extended_error_code() != Some(ffi::SQLITE_IOERR_FSYNC) {
        return Err(error.into());
    }
    for _ in 0..TRIES {
        match count(db) {
            Ok(found) if found == counted.wrapping_sub(1) => return Err(error.into()),
            // Another commit writes the journal anew. The failed one has undone its temporary tables.
            Ok(_) if stamps::forget(db).and_then(|()| count_up(db)).is_ok() => return Ok(()),
            _ => {}
        }
    }
    eprintln!(
        "error: the personal server's disk fails to sync ({error}); repair it, and start the server again"
    );
    std::process::exit(1)
}

pub(super) fn roll_back(db: &Connection) {
    if !db.is_autocommit()
        && let Err(error) = db.execute_batch("ROLLBACK")
    {
        tracing::error!("could not roll back a failed transaction: {error}");
    }
}

fn count(db: &Connection) -> Result<i32, Error> {
    Ok(db.pragma_query_value(None, COUNT, |row| row.get(0))?)
}

fn count_up(db: &Connection) -> Result<i32, Error> {
    let next = count(db)?.wrapping_add(1);
    db.pragma_update(None, COUNT, next)?;
    Ok(next)
}
