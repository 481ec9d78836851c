//! Putting together a message that a client sends in pieces.

use hearth_core::Invalid;
use hearth_core::limits::CLIENT_MESSAGE_BYTES;
use hearth_core::wire::{ClientMessage, Piece};

/// What has come of the one message that is under way.
#[derive(Default)]
pub(super) struct Pieces(Vec<u8>);

impl Pieces {
    pub(super) fn held_bytes(&self) -> usize {
        self.0.len()
    }

    /// Reads one WebSocket message. Returns the message that is now whole, if it is of a known kind.
    pub(super) fn read(&mut self, bytes: &[u8]) -> Result<Option<ClientMessage>, Invalid> {
        let Piece { bytes, last } = match ClientMessage::decode(bytes)? {
            Some(ClientMessage::Piece(piece)) => piece,
            whole => return Ok(whole),
        };
        if self.0.len() + bytes.len() > CLIENT_MESSAGE_BYTES {
            return Err(Invalid::Shape("a message's pieces come to more than 1 MiB"));
        }
        self.0.extend_from_slice(&bytes);
        if !last {
            return Ok(None);
        }
        match ClientMessage::decode(&std::mem::take(&mut self.0))? {
            Some(ClientMessage::Piece(_)) => Err(Invalid::Shape("a piece is not sent in pieces")),
            whole => Ok(whole),
        }
    }
}
