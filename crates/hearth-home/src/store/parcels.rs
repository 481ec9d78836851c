//! The edits that this server carries for others. Each is in a slot, since it may hold a body.

use hearth_client::peer::Parcel;
use hearth_core::{EditId, cbor};
use rusqlite::Connection;

use super::{damaged, execute, rows, slots};
use crate::Error;

/// Every parcel.
pub(crate) fn all(db: &Connection) -> Result<Vec<Parcel>, Error> {
    let sql = "SELECT substr(bytes, 1, size) FROM parcels JOIN slots USING (slot)";
    rows(db, sql, [], |row| {
        cbor::decode(&row.get::<_, Vec<u8>>(0)?).map_err(damaged)
    })
}

/// Erases a parcel, and stores what it now is, if anything.
pub(crate) fn replace(db: &Connection, id: EditId, parcel: Option<&Parcel>) -> Result<(), Error> {
    slots::erase(
        db,
        "DELETE FROM parcels WHERE id = ? RETURNING slot, size",
        [id.0],
    )?;
    if let Some(bytes) = parcel.map(cbor::encode) {
        let row = (id.0, slots::fill(db, &bytes)?, bytes.len());
        execute(db, "INSERT INTO parcels VALUES (?, ?, ?)", row)?;
    }
    Ok(())
}
