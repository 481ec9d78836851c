//! A client's end of a WebSocket, with no socket. Libraries copy each message into a buffer of its
//! connection's own; this hands a message on from where it lies.

use std::io;
use std::ops::Range;

use hearth_client::Address;
use hearth_core::{limits, wire};

const LONGEST_HEAD_BYTES: usize = 10;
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
        if !self.is_upgraded {
            self.partial.extend_from_slice(bytes);
            let Some(end) = memchr::memmem::find(&self.partial, b"\r\n\r\n") else {
                return within_limit(self.partial.len());
            };
            let reply = std::mem::take(&mut self.partial);
            self.is_upgraded = true;
            return match reply.starts_with(b"HTTP/1.1 101") {
                true => self.take_frames(&reply[end + 4..], &mut take),
                false => Err(io::Error::other("the server refused the WebSocket")),
            };
        }
        self.take_frames(bytes, &mut take)
    }

    /// Only a frame that is cut in two is copied.
    fn take_frames(
        &mut self,
        mut bytes: &[u8],
        take: &mut impl FnMut(u8, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some(payload) = payload_of(bytes).filter(|it| it.end <= bytes.len())
            {
                self.take_frame(bytes[0], &bytes[payload.clone()], take)?;
                bytes = &bytes[payload.end..];
                continue;
            }
            let held = self.partial.len();
            let end = payload_of(&self.partial).map_or(held + 1, |it| it.end);
            within_limit(end.saturating_sub(LONGEST_HEAD_BYTES))?;
            let (more, rest) = bytes.split_at(bytes.len().min(end - held));
            self.partial.reserve(end - held);
            self.partial.extend_from_slice(more);
            bytes = rest;
            if let Some(payload) =
                payload_of(&self.partial).filter(|it| it.end == held + more.len())
            {
                let frame = std::mem::take(&mut self.partial);
                self.take_frame(frame[0], &frame[payload], take)?;
            }
        }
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
        within_limit(message.len())?;
        let whole = self.fragments.take_if(|_| is_final);
        whole.map_or(Ok(()), |(opcode, message)| take(opcode, &message))
    }
}

/// Where the payload is in a frame that begins with these bytes, if they are enough to tell.
fn payload_of(bytes: &[u8]) -> Option<Range<usize>> {
    let (length, start) = match bytes.get(1)? {
        126 => (bytes.get(2..4)?, 4),
        127 => (bytes.get(2..LONGEST_HEAD_BYTES)?, LONGEST_HEAD_BYTES),
        _ => (&bytes[1..2], 2),
    };
    let length = length.iter().fold(0, |sum, &it| sum << 8 | usize::from(it));
    Some(start..usize::saturating_add(start, length))
}

fn within_limit(bytes: usize) -> io::Result<()> {
    match bytes <= limits::SERVER_MESSAGE_BYTES {
        true => Ok(()),
        false => Err(io::Error::other("the server's message is too long")),
    }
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
