//! Telling from two snapshots' chunks alone whether one's log begins with all of the other's.

use super::{BLOCKS, Chunk, LIST, Listed, REFUSED};
use crate::file::Extent;
use crate::{Error, codec};

/// The size and checksum of a snapshot's log.
#[derive(Clone, Copy)]
pub struct LogMark(Extent);

impl LogMark {
    /// That of the snapshot with this first chunk.
    pub fn of(chunk: &[u8]) -> Result<Self, Error> {
        let chunk = Chunk::decode(chunk)?;
        let files: Vec<Listed> = codec::decode(chunk.payload)?;
        let log = files.first().filter(|it| it.span.is_none());
        let log = log.filter(|_| chunk.kind == LIST).ok_or(REFUSED)?;
        Ok(Self(log.whole))
    }
}

/// Holds a later snapshot against the mark of an earlier one.
pub struct Sequel {
    earlier: Extent,
    /// As much of the later one's start as has come, up to that size.
    start: Extent,
}

impl Sequel {
    /// Before the later snapshot's first chunk.
    pub fn to(earlier: LogMark) -> Self {
        Self {
            earlier: earlier.0,
            start: Extent::default(),
        }
    }

    /// Takes the later snapshot's next chunk. A first chunk begins it again.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub fn take(&mut self, chunk: &[u8]) -> Result<(), Error> {
        let chunk = Chunk::decode(chunk)?;
        if chunk.kind == LIST {
            self.start = Extent::default();
        } else if chunk.kind == BLOCKS && chunk.position == 1 + self.start.size_bytes {
            let lacking_bytes = self.earlier.size_bytes - self.start.size_bytes;
            let taken_bytes = lacking_bytes.min(chunk.payload.len() as u64);
            self.start.extend(&chunk.payload[..taken_bytes as usize]);
        }
        Ok(())
    }

    /// Whether it has brought all of the earlier log.
    pub fn goes_on(&self) -> bool {
        self.start == self.earlier
    }
}
