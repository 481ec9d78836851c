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
}

impl Probation {
    pub(super) fn of(hello: &Hello, least_serial: u32) -> Self {
        let (nonce, challenge) = (Hash(rand::random()), hello.challenge.clone());
        Self {
            host: hello.host,
            least_serial,
            asked: Endorsement { nonce, challenge },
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
        if current.is_some_and(|it| it.verify(self.host).is_ok_and(|it| it == self.asked)) {
            return Ok(true);
        }
        let why = problem.map_or("its answer is not the host's".into(), |it| it.message);
        Err(io::Error::other(format!(
            "the host does not vouch for this server: {}",
            why.escape_debug()
        )))
    }
}
