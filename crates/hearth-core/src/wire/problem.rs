//! Why a request was refused. Unlike a verdict, a problem is never stored.

use serde::{Deserialize, Serialize};

use crate::rules::RULES_VERSION;
use crate::{Did, Invalid, Seq, Standing};

/// A refusal, in the shape of an XRPC error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// The stable code.
    pub error: ProblemCode,
    /// The cause and the fix.
    pub message: String,
    /// Where the asker stands, if a private group that knows them and their key refuses them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asker: Option<Box<Outsider>>,
    /// What a private group waits for after a loss, if it refuses a current member only for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaits: Option<Awaits>,
    /// The newest version of the rules that is known to whoever found a request invalid.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<u16>,
    /// If the server works and only has too much to do: when to ask it again. Another would do no better.
    #[serde(default, rename = "retryMs", skip_serializing_if = "Option::is_none")]
    pub retry_ms: Option<u32>,
}

impl Problem {
    /// The refusal of a server that has too much to do.
    pub fn busy(message: &str, retry_ms: u32) -> Self {
        Self {
            retry_ms: Some(retry_ms),
            ..ProblemCode::Unavailable.because(message)
        }
    }

    /// Whether the server could not answer, and another may.
    pub fn is_outage(&self) -> bool {
        self.error == ProblemCode::Unavailable && self.retry_ms.is_none()
    }
}

/// Someone who was in a private group or asked to be, and may not read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outsider {
    /// Who they are.
    pub did: Did,
    /// Where they stand.
    pub standing: Standing,
    /// The entry that set their standing.
    pub since: Seq,
}

/// What keeps current members from reading a private group after a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Awaits {
    /// Its seal waits for someone who could have shut them out.
    Seal,
    /// Their root key has yet to vouch for their device.
    Vouch,
}

/// The kinds of refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProblemCode {
    /// The request is malformed, past a limit, or wrongly signed. Sending it again will not help.
    InvalidRequest,
    /// The group is private, and no valid pass came with the request.
    AuthRequired,
    /// The member may not read this group, or may not found one here.
    Forbidden,
    /// The server knows of no such group, channel or post.
    NotFound,
    /// The server cannot answer now. Try again, or try another.
    Unavailable,
}

impl ProblemCode {
    /// A problem of this kind.
    pub fn because(self, message: impl Into<String>) -> Problem {
        Problem {
            error: self,
            message: message.into(),
            asker: None,
            awaits: None,
            rules: None,
            retry_ms: None,
        }
    }
}

impl From<Invalid> for Problem {
    fn from(invalid: Invalid) -> Self {
        Self {
            rules: Some(RULES_VERSION),
            ..ProblemCode::InvalidRequest.because(invalid.to_string())
        }
    }
}
