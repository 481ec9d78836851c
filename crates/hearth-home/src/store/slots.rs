//! Storage that can be erased for certain.
//!
//! `secure_delete` is not enough: when SQLite rebalances a table it moves rows between pages and
//! can leave the old copies in the pages' unused space. So rows here never move. The table only
//! grows at its end, a row never changes its length and is never deleted, and bytes are written and
//! erased in place. An erased slot is used again for later bytes of about its size.

use rusqlite::{Connection, MAIN_DB, OptionalExtension, Params};

use super::{execute, journal};
use crate::Error;

/// Names a slot.
pub(super) type Slot = i64;

/// Stores `bytes`.
pub(super) fn fill(db: &Connection, bytes: &[u8]) -> Result<Slot, Error> {
    let room = room_for(bytes.len());
    let reused = db
        .prepare_cached(
            "DELETE FROM free_slots WHERE room = ?1
             AND slot = (SELECT min(slot) FROM free_slots WHERE room = ?1) RETURNING slot",
        )?
        .query_row([room], |row| row.get(0))
        .optional()?;
    let slot = match reused {
        Some(slot) => slot,
        None => db
            .prepare_cached("INSERT INTO slots (bytes) VALUES (zeroblob(?))")?
            .insert([room])?,
    };
    overwrite(db, slot, bytes)?;
    Ok(slot)
}

/// Runs a statement that deletes rows and returns their `slot, size`, and erases those slots. What
/// the journal has no room for is left to [`wipe_more`].
pub(super) fn erase(db: &Connection, delete: &str, params: impl Params) -> Result<(), Error> {
    for (slot, size) in listed(db, delete, params)? {
        match journal::has_room_to_erase(db, size)? {
            true => free(db, slot, size)?,
            false => drop(execute(
                db,
                "INSERT INTO unwiped VALUES (?, ?)",
                (slot, size),
            )?),
        }
    }
    Ok(())
}

/// Erases as much of what was left as one transaction may. Returns whether anything was left.
pub(super) fn wipe_more(db: &Connection) -> Result<bool, Error> {
    let left = listed(db, "SELECT slot, size FROM unwiped LIMIT 4096", [])?;
    for (place, &(slot, size)) in left.iter().enumerate() {
        if !journal::has_room_to_erase(db, size)? && place > 0 {
            break;
        }
        execute(db, "DELETE FROM unwiped WHERE slot = ?", [slot])?;
        free(db, slot, size)?;
    }
    Ok(!left.is_empty())
}

/// The same as [`erase`], but all at once, and the journal may keep a copy.
pub(super) fn vacate(db: &Connection, delete: &str, params: impl Params) -> Result<(), Error> {
    (listed(db, delete, params)?.into_iter()).try_for_each(|(slot, size)| free(db, slot, size))
}

fn listed(db: &Connection, sql: &str, params: impl Params) -> Result<Vec<(Slot, usize)>, Error> {
    super::rows(db, sql, params, |row| Ok((row.get(0)?, row.get(1)?)))
}

fn free(db: &Connection, slot: Slot, size: usize) -> Result<(), Error> {
    overwrite(db, slot, &vec![0; size])?;
    let sql = "INSERT INTO free_slots (room, slot) VALUES (?, ?)";
    execute(db, sql, (room_for(size), slot)).map(drop)
}

fn overwrite(db: &Connection, slot: Slot, bytes: &[u8]) -> Result<(), Error> {
    let mut blob = db.blob_open(MAIN_DB, c"slots", c"bytes", slot, false)?;
    blob.write_at(bytes, 0)?;
    Ok(blob.close()?)
}

/// Four sizes for each power of two, so at most a fifth of a slot is unused.
fn room_for(size: usize) -> usize {
    size.max(1)
        .next_multiple_of((size.next_power_of_two() / 8).max(32))
}
