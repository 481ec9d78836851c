//! What every stand-in for a node says in the same way.

use hearth_core::proof::ConfirmedHeads;
use hearth_core::wire::{
    Answered, Answers, ClientMessage, Head, HeadProof, Hello, Outcome, Probe, ServerMessage,
};
use hearth_core::{Blob, FORMAT_VERSION, SecretKey, Seq};

pub(crate) const EPOCH: u32 = 1;
const CREDIT: u32 = 64;

/// The part of a long message that one connection has brought so far.
#[derive(Default)]
pub(crate) struct Pieces(Vec<u8>);

impl Pieces {
    /// The whole message that this one is, or ends.
    pub(crate) fn join(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        let ClientMessage::Piece(piece) = message else {
            return Some(message);
        };
        self.0.extend_from_slice(&piece.bytes);
        let whole = piece.last.then(|| std::mem::take(&mut self.0))?;
        ClientMessage::decode(&whole).expect("clients send sound pieces")
    }
}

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
        pieces: true,
        polls: true,
        lookups: false,
        signs_heads: true,
        lag_ms: None,
        swamped: false,
        rules: Some(hearth_core::rules::RULES_VERSION),
        identity: None,
        revocations: None,
    })
}

/// The answer to a probe, which the `host` signs if its key is given.
pub(crate) fn head(probe: &Probe, seq: Seq, host: Option<&SecretKey>) -> ServerMessage {
    let Probe { group, token, .. } = *probe;
    let sign =
        |(nonce, key)| ConfirmedHeads::sign(nonce, EPOCH, [(group, seq, [0; 8])].into_iter(), key);
    let heads = probe.nonce.zip(host).and_then(sign);
    ServerMessage::Head(Head {
        group,
        token,
        epoch: EPOCH,
        seq,
        proof: HeadProof::of(Vec::new(), heads.as_slice(), &[group]),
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
