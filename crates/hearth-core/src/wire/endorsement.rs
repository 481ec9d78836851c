//! How the host says that a greeting still speaks for it.
//!
//! A relay's [identity](super::Identity) outlasts its revocation, and one that names a proxy can be copied. So a
//! client sends such a server a nonce, and nothing else until a node has signed that with the greeting's challenge.
//! A node signs only a recent challenge that names no revoked relay.

use serde::{Deserialize, Serialize};

use super::Problem;
use crate::{Blob, Hash, Signable, Signed};

/// Servers whose rules are of this version or a later one answer [`Endorse`].
pub const ENDORSES_SINCE_RULES: u16 = 6;

/// What a node signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Endorsement {
    /// The client's own random choice.
    pub nonce: Hash,
    /// The greeting's challenge, which names the server that gave it out.
    pub challenge: Blob,
    /// That the host signs heads. The node fills it in, so that no relay can pass the host off as one that does not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub signs_heads: bool,
}

impl Signable for Endorsement {
    const LABEL: &'static [u8] = b"hearth.endorsement.1\0";
}

/// Asks for an [`Endorsement`]. A relay passes it on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorse {
    /// The answer repeats it.
    pub token: u64,
    /// What is to be signed.
    pub asked: Endorsement,
}

/// Answers an [`Endorse`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsed {
    /// That of the question.
    pub token: u64,
    /// The host's word, if it was given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed: Option<Signed<Endorsement>>,
    /// Why it was not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<Problem>,
}
