//! Backing up the whole server.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Asks for a backup of every member, with their keys. The reply is the file's bytes, and not JSON.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct BackUp {}
