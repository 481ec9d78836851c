//! The messages of one send, which many readers may get alike.

use std::cell::OnceCell;

use bytes::Bytes;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Data, OpCode};

/// Some encoded messages, in order.
pub(crate) struct Parcel {
    messages: Vec<Bytes>,
    framed: OnceCell<Vec<u8>>,
}

impl Parcel {
    pub(crate) fn new(messages: Vec<Bytes>) -> Self {
        let framed = OnceCell::new();
        Self { messages, framed }
    }

    pub(crate) fn messages(&self) -> &[Bytes] {
        &self.messages
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.messages.iter().map(Bytes::len).sum()
    }

    /// What a WebSocket would write for them.
    pub(super) fn framed(&self) -> &[u8] {
        self.framed.get_or_init(|| {
            let header = FrameHeader {
                opcode: OpCode::Data(Data::Binary),
                ..FrameHeader::default()
            };
            let heads_bytes = header.len(u64::MAX) * self.messages.len();
            let mut framed = Vec::with_capacity(self.size_bytes() + heads_bytes);
            for message in &self.messages {
                // A vector takes all that is written.
                header.format(message.len() as u64, &mut framed).ok();
                framed.extend_from_slice(message);
            }
            framed
        })
    }
}
