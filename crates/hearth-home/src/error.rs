//! Why the personal server did not do what it was asked.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A refusal or a failure. Each message names the cause and the fix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[serde(tag = "error", content = "message", rename_all = "snake_case")]
pub enum Error {
    /// The request is malformed or past a limit.
    #[error("{0}")]
    Invalid(String),
    /// The request has no valid credential.
    #[error("{0}")]
    Unauthorized(String),
    /// The member may not see this.
    #[error("{0}")]
    Forbidden(String),
    /// There is no such member, group, channel, role, post or edit.
    #[error("{0}")]
    NotFound(String),
    /// It takes a server that cannot be reached now.
    #[error("{0}")]
    Unavailable(String),
    /// The personal server gave a client no answer, so it may have done what it was asked, or may yet.
    #[error("{0}")]
    #[serde(rename = "unavailable", skip_deserializing)]
    Unanswered(String),
    /// The disk failed, so nothing was accepted.
    #[error("the personal server cannot use its folder ({0}); free some space or repair the disk")]
    Storage(String),
}

impl From<hearth_core::Invalid> for Error {
    fn from(invalid: hearth_core::Invalid) -> Self {
        Self::Invalid(invalid.to_string())
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<Error> for std::io::Error {
    fn from(error: Error) -> Self {
        Self::other(error)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}
