//! Copying a shard's flushed state to another node, in chunks.
//!
//! A snapshot is the shard's files as they are, one after another, and the receiver asks for it by
//! *position*: 0 for the list of files, and 1 for the first byte of the first. So it skips whatever
//! it still has from a transfer that broke, whoever sent that and of whichever checkpoint. Every
//! replica writes the same log, and a layer never changes. Each whole file is held against its
//! checksum, so a start that came from another history is found out and fetched again.

#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

mod arrival;
mod decay;
mod export;
mod holes;
mod import;
mod mirror;
mod sequel;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::arrival::Arrival;
pub use self::decay::Decay;
pub use self::export::Export;
pub use self::import::Import;
pub use self::mirror::{Mirror, Mirrored, Reading};
pub use self::sequel::{LogMark, Sequel};
use crate::Error;
use crate::codec::{Put, Take};
use crate::file::Extent;
use crate::layers::Span;

/// The layout of all that a space holds.
const LAYOUT: u8 = 2;
const REFUSED: Error = Error::Damaged("a chunk of a snapshot is damaged or out of order");

// A chunk's kind.
/// The list of files.
const LIST: u8 = 0;
/// Whole blocks of one file.
const BLOCKS: u8 = 1;
/// No block starts at the position that was asked for.
const MISFIT: u8 = 2;
/// The position is past the last file.
const END: u8 = 3;

/// One of a snapshot's files. The log comes first, and has no span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Listed {
    span: Option<Span>,
    whole: Extent,
}

struct Chunk<'a> {
    kind: u8,
    /// The snapshot's checkpoint.
    index: u64,
    position: u64,
    payload: &'a [u8],
}

impl<'a> Chunk<'a> {
    fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.payload.len() + 32);
        bytes.extend([LAYOUT, self.kind]);
        bytes.put_number(self.index);
        bytes.put_number(self.position);
        bytes.extend_from_slice(self.payload);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes.into()
    }

    fn decode(bytes: &'a [u8]) -> Result<Self, Error> {
        let (bytes, checksum) = bytes.split_last_chunk().ok_or(REFUSED)?;
        let is_sound = crc32fast::hash(bytes).to_le_bytes() == *checksum;
        let mut bytes = Take(bytes);
        match *bytes.array()? {
            [LAYOUT, kind] if is_sound => Ok(Self {
                kind,
                index: bytes.number()?,
                position: bytes.number()?,
                payload: bytes.0,
            }),
            _ => Err(REFUSED),
        }
    }
}
