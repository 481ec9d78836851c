//! Backing up the whole server.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Asks for a backup of every member, with their keys. The reply is the file's bytes, and not JSON.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct BackUp {}

/// Says that a backup is stored, which the server cannot see. The metric of the last backup's age goes by this.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct NoteBackup {
    /// How long ago it was asked for.
    pub age_ms: u64,
}
