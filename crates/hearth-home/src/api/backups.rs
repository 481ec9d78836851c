//! Backing up the whole server.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The header of a backup that counts the members whose texts it may lack.
pub(crate) const BEHIND_HEADER: &str = "hearth-behind";

/// Asks for a backup of every member, with their keys. The reply is the file's bytes, and not JSON. Its header
/// `Hearth-Behind` counts the members who could not yet fetch their posts from the host, and whose texts it may lack.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct BackUp {}

/// Says that a backup is stored, which the server cannot see. The metric of the last backup's age goes by this.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct NoteBackup {
    /// How long ago it was asked for.
    pub age_ms: u64,
}
