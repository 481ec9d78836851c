//! What every stand-in for a node says in the same way.

use hearth_core::wire::{Answered, Answers, Hello, Outcome, ServerMessage};
use hearth_core::{Blob, FORMAT_VERSION, SecretKey};

pub(crate) const EPOCH: u32 = 1;
const CREDIT: u32 = 64;

pub(crate) fn hello(host: &SecretKey) -> ServerMessage {
    ServerMessage::Hello(Hello {
        v: FORMAT_VERSION,
        host: host.public(),
        challenge: Blob::default(),
        credit: CREDIT,
        epoch: None,
        warrant: None,
        revoked: Vec::new(),
        node: None,
        pieces: false,
        polls: false,
        lookups: false,
        signs_heads: false,
        lag_ms: None,
        swamped: false,
        rules: Some(hearth_core::rules::RULES_VERSION),
        identity: None,
        revocations: None,
    })
}

/// What became of the one submission that had this token.
pub(crate) fn answered(token: u64, outcome: Outcome) -> ServerMessage {
    let runs = vec![Answered {
        token,
        outcome,
        proof: None,
    }];
    ServerMessage::Answers(Answers {
        runs,
        credit: CREDIT,
    })
}
