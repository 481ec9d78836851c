//! What the server remembers of its host.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{damaged, execute, rows};
use crate::Error;

/// The group servers that this personal server talks to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Host {
    /// Their addresses.
    pub(crate) servers: Vec<String>,
    /// Further addresses, which they have named themselves.
    pub(crate) learned: Vec<String>,
    /// The host's key, once it was given or first seen.
    pub(crate) key: Option<hearth_core::PublicKey>,
    /// The serial of their newest signing key so far.
    pub(crate) serial: u32,
    /// Their highest epoch so far.
    pub(crate) epoch: Option<u32>,
    /// How far their clock is ahead of this machine's.
    pub(crate) skew_ms: i64,
}

/// The host that was last stored.
pub(crate) fn host(db: &Connection) -> Result<Host, Error> {
    let sql = "SELECT value FROM settings WHERE name = 'host'";
    let mut found = rows(db, sql, [], |row| {
        serde_json::from_str(&row.get::<_, String>(0)?).map_err(damaged)
    })?;
    Ok(found.pop().unwrap_or_default())
}

/// Remembers the host.
pub(crate) fn set_host(db: &Connection, host: &Host) -> Result<(), Error> {
    let value = serde_json::to_string(host).expect("plain data");
    execute(db, "REPLACE INTO settings VALUES ('host', ?)", [value]).map(drop)
}
