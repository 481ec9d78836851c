//! Undoing what a peer's forged epoch has left on disk.

use rusqlite::Connection;

use super::execute;
use crate::Error;

/// Drops all that is said to be of an epoch after the `real` one. Saved edits are then to be put in
/// doubt as in any new epoch.
pub(crate) fn forget(db: &Connection, real: u32) -> Result<(), Error> {
    for sql in [
        "DELETE FROM attested WHERE first_epoch > ?1",
        "UPDATE attested SET last = first, last_epoch = first_epoch WHERE last_epoch > ?1",
        "DELETE FROM notified WHERE epoch > ?1",
        "DELETE FROM read_replies WHERE epoch > ?1",
        "DELETE FROM settings WHERE name = 'offered' AND CAST(value AS INTEGER) > ?1",
    ] {
        execute(db, sql, [real])?;
    }
    for sql in [
        "DELETE FROM attestations
         WHERE number NOT IN (SELECT first FROM attested UNION SELECT last FROM attested)",
        // A rejection with no proof may be the peer's too. If it is the host's, the host repeats it.
        "UPDATE edits SET reason = NULL, cause = NULL, hearsay = 0
         WHERE reason IS NOT NULL AND NOT dismissed AND id NOT IN (SELECT id FROM attested)",
    ] {
        execute(db, sql, [])?;
    }
    Ok(())
}
