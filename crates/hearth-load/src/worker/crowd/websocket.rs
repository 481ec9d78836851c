//! A client's end of a WebSocket, with no socket. Libraries copy each message into a buffer of its
//! connection's own; this hands a message on from where it lies.

use std::io;

use hearth_client::Address;
use hearth_core::{limits, wire};

const FINAL: u8 = 0x80;
const MASKED: u8 = 0x80;
const CONTINUATION: u8 = 0;
pub(super) const BINARY: u8 = 2;
pub(super) const PING: u8 = 9;
pub(super) const PONG: u8 = 10;

/// The request that opens a WebSocket. Its key only guards against caches, and there are none.
pub(super) fn upgrade(address: &Address) -> Vec<u8> {
    let (path, host, port) = (wire::CONNECT_PATH, &address.host, address.port);
    let request = format!(
        "GET {path} HTTP/1.1\r\nHost: {host}:{port}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Key: aGVhcnRoLWxvYWQtY3Jvdw==\r\nSec-WebSocket-Version: 13\r\n\r\n"
    );
    request.into()
}

/// Appends one message. Its mask is all zeros, which costs a server as much as any other.
pub(super) fn encode(opcode: u8, payload: &[u8], out: &mut Vec<u8>) {
    out.push(FINAL | opcode);
    let length = (payload.len() as u64).to_be_bytes();
    let (mark, length) = match payload.len() {
        ..126 => (length[7], &[][..]),
        126..0x1_0000 => (126, &length[6..]),
        _ => (127, &length[..]),
    };
    out.push(MASKED | mark);
    out.extend([length, &[0; 4], payload].concat());
}

/// Finds the messages in what a server sends.
#[derive(Default)]
pub(super) struct Decoder {
    is_upgraded: bool,
    /// The start of a frame, or of the reply to the upgrade.
    partial: Vec<u8>,
    /// The opcode and the start of a message that comes in several frames.
    fragments: Option<(u8, Vec<u8>)>,
}

impl Decoder {
    /// Gives `take` the opcode and the payload of each message that `bytes` complete.
    pub(super) fn feed(
        &mut self,
        bytes: &[u8],
        mut take: impl FnMut(u8, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut joined = std::mem::take(&mut self.partial);
        let mut rest = bytes;
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
            rest = &joined;
        }
        if !self.is_upgraded
            && let Some(end) = memchr::memmem::find(rest, b"\r\n\r\n")
        {
            if !rest.starts_with(b"HTTP/1.1 101") {
                return Err(io::Error::other("the server refused the WebSocket"));
            }
            (self.is_upgraded, rest) = (true, &rest[end + 4..]);
        }
        while self.is_upgraded
            && let Some((head, payload, after)) = split_frame(rest)
        {
            self.take_frame(head, payload, &mut take)?;
            rest = after;
        }
        let held_bytes = rest.len() + self.fragments.as_ref().map_or(0, |(_, it)| it.len());
        if held_bytes > limits::SERVER_MESSAGE_BYTES + 10 {
            return Err(io::Error::other("the server's message is too long"));
        }
        self.partial = match rest.len() == joined.len() {
            true => joined,
            false => rest.to_vec(),
        };
        Ok(())
    }

    fn take_frame(
        &mut self,
        head: u8,
        payload: &[u8],
        take: &mut impl FnMut(u8, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (opcode, is_final) = (head & !FINAL, head & FINAL != 0);
        if is_final && opcode != CONTINUATION {
            return take(opcode, payload);
        }
        let (_, message) = self.fragments.get_or_insert((opcode, Vec::new()));
        message.extend_from_slice(payload);
        let whole = self.fragments.take_if(|_| is_final);
        whole.map_or(Ok(()), |(opcode, message)| take(opcode, &message))
    }
}

/// The first byte and the payload of a whole frame, and what follows it.
fn split_frame(bytes: &[u8]) -> Option<(u8, &[u8], &[u8])> {
    let (&[head, mark], mut rest) = bytes.split_first_chunk()?;
    let length = match mark {
        126 => rest.split_off(..2)?,
        127 => rest.split_off(..8)?,
        _ => &bytes[1..2],
    };
    let length = length.iter().fold(0, |sum, &it| sum << 8 | usize::from(it));
    Some((head, rest.split_off(..length)?, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_whole_however_their_bytes_are_cut() {
        let (middling, long) = (vec![7; 300], vec![8; 0x1_0001]);
        let sent = [
            &b"HTTP/1.1 101 Switching Protocols\r\n\r\n\x82\x01a\x02\x01b\x89\x00\x80\x01c"[..],
            b"\x82\x7e\x01\x2c",
            &middling,
            b"\x82\x7f\0\0\0\0\0\x01\0\x01",
            &long,
        ];
        let wanted = [
            (2, &b"a"[..]),
            (9, b""),
            (2, b"bc"),
            (2, &middling),
            (2, &long),
        ];
        for piece_bytes in [1, 7, 301, 1 << 20] {
            let (mut decoder, mut got) = (Decoder::default(), Vec::new());
            for piece in sent.concat().chunks(piece_bytes) {
                let take = |opcode, payload: &[u8]| {
                    got.push((opcode, payload.to_vec()));
                    Ok(())
                };
                decoder.feed(piece, take).unwrap();
            }
            assert!(got == wanted.map(|(opcode, payload)| (opcode, payload.to_vec())));
        }
    }
}
