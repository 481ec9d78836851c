//! Waiting for the host's [endorsement](Endorsement) of a greeting.

use std::io;

use hearth_core::wire::{ClientMessage, Endorse, Endorsement, Hello, ServerMessage};
use hearth_core::{Hash, PublicKey};

/// A server that may be sent nothing but [one question](Probation::question) for now.
#[derive(Debug)]
pub struct Probation {
    host: PublicKey,
    /// The host has replaced the signing keys below this.
    least_serial: u32,
    asked: Endorsement,
    /// Whether the greeting says that the host signs heads.
    signs_heads: bool,
}

impl Probation {
    pub(super) fn of(hello: &Hello, least_serial: u32) -> Self {
        let (nonce, challenge) = (Hash(rand::random()), hello.challenge.clone());
        Self {
            host: hello.host,
            least_serial,
            asked: Endorsement {
                nonce,
                challenge,
                signs_heads: false,
            },
            signs_heads: hello.signs_heads,
        }
    }

    /// The encoded message to send.
    pub fn question(&self) -> Vec<u8> {
        let asked = self.asked.clone();
        ClientMessage::Endorse(Endorse { token: 0, asked }.into()).encode()
    }

    /// Whether this encoded message from the server is the host's word. It fails if that was refused or is false.
    pub fn ends_with(&self, message: &[u8]) -> io::Result<bool> {
        let (signed, problem) = match ServerMessage::decode(message).map_err(io::Error::other)? {
            Some(ServerMessage::Endorsed(answer)) => (answer.signed, answer.problem),
            Some(ServerMessage::Error(problem)) => (None, Some(problem)),
            _ => return Ok(false),
        };
        let current = signed.filter(|it| it.by.is_none_or(|by| by.serial >= self.least_serial));
        let word = current.and_then(|it| it.verify(self.host).ok());
        let asked = (self.asked.nonce, &self.asked.challenge);
        if let Some(word) = word.filter(|it| (it.nonce, &it.challenge) == asked) {
            return match word.signs_heads && !self.signs_heads {
                true => Err(io::Error::other(
                    "this relay says that the host is older than it is; its operator must upgrade it",
                )),
                false => Ok(true),
            };
        }
        let why = problem.map_or("its answer is not the host's".into(), |it| it.message);
        Err(io::Error::other(format!(
            "the host does not vouch for this server: {}",
            why.escape_debug()
        )))
    }
}
