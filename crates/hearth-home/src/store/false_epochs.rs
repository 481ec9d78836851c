//! Undoing what a peer's forged epoch or receipts have left on disk.

use std::collections::BTreeMap;

use hearth_core::{EditId, Seq};
use rusqlite::Connection;

use super::{attestations, execute, returning, rows, settings};
use crate::Error;

/// Drops all that is said to be of an epoch after the `real` one. Saved edits are then to be put in
/// doubt as in any new epoch.
pub(crate) fn forget(db: &Connection, real: u32) -> Result<(), Error> {
    for sql in [
        "DELETE FROM attested WHERE first_epoch > ?1",
        "UPDATE attested SET last = first, last_epoch = first_epoch WHERE last_epoch > ?1",
        "DELETE FROM notified WHERE epoch > ?1",
        "DELETE FROM pushed WHERE epoch > ?1",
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

/// A verdict that is a forgery if the host does not bear it out.
pub(crate) struct Suspect {
    /// Its number, unless it is a rejection.
    pub(crate) seq: Option<Seq>,
    /// The serial of the newest key that has attested it.
    pub(crate) serial: Option<u32>,
}

/// Those of these edits that are saved, or were rejected in this epoch. An earlier rejection may be lost.
pub(crate) fn suspects(
    db: &Connection,
    ids: &[EditId],
) -> Result<BTreeMap<EditId, Suspect>, Error> {
    let (epoch, mut suspects) = (settings::host(db)?.epoch, BTreeMap::new());
    let sql = "SELECT seq FROM edits WHERE id = ?1 AND (seq IS NOT NULL OR reason IS NOT NULL
               AND NOT dismissed AND EXISTS (SELECT 1 FROM attested WHERE id = ?1 AND first_epoch = ?2))";
    for &id in ids {
        if let Some(seq) = rows(db, sql, (id.0, epoch), |row| Ok(row.get(0)?))?.pop() {
            let proofs = attestations::of(db, id)?;
            let serial = proofs.iter().map(|(_, it)| it.serial()).max();
            suspects.insert(id, Suspect { seq, serial });
        }
    }
    Ok(suspects)
}

/// Takes back an edit's forged verdict and proof, and has it sent again. Says whether it did. It does not if the
/// edit is a suspect no longer, as when the host that lacks its verdict has turned out to be in a new epoch.
pub(crate) fn reopen(db: &Connection, id: EditId) -> Result<bool, Error> {
    if suspects(db, &[id])?.is_empty() {
        return Ok(false);
    }
    let sql = "DELETE FROM attested WHERE id = ? AND first_epoch = ?";
    execute(db, sql, (id.0, settings::host(db)?.epoch))?;
    let sql = "UPDATE edits SET seq = NULL, reason = NULL, cause = NULL, hearsay = 0 WHERE id = ?";
    execute(db, sql, [id.0])?;
    returning::add(db, id).map(|()| true)
}
