//! Telling from two snapshots' chunks alone whether the later has a bad block in a layer that the
//! earlier lacks.
//!
//! A layer with holes is listed with the checksum that it has now. So one that is listed alike in
//! both has lost nothing since.

use super::{BLOCKS, Chunk, LIST, Listed, REFUSED};
use crate::file::checked_length;
use crate::{Error, codec};

/// Holds a later snapshot against the list of an earlier one.
pub struct Decay {
    earlier: Vec<Listed>,
    later: Vec<Listed>,
    /// What has come of the block in hand.
    block: Vec<u8>,
    is_found: bool,
}

impl Decay {
    /// Takes the earlier snapshot's first chunk.
    pub fn since(chunk: &[u8]) -> Result<Self, Error> {
        let chunk = Some(Chunk::decode(chunk)?).filter(|it| it.kind == LIST);
        Ok(Self {
            earlier: codec::decode(chunk.ok_or(REFUSED)?.payload)?,
            later: Vec::new(),
            block: Vec::new(),
            is_found: false,
        })
    }

    /// Takes the later snapshot's next chunk. A first chunk begins it again.
    pub fn take(&mut self, chunk: &[u8]) -> Result<(), Error> {
        let chunk = Chunk::decode(chunk)?;
        if chunk.kind == LIST {
            (self.later, self.is_found) = (codec::decode(chunk.payload)?, false);
            self.block.clear();
        } else if chunk.kind == BLOCKS && !self.is_found {
            let (file, start) = self.place(chunk.position).ok_or(REFUSED)?;
            if file.span.is_some() && !self.earlier.contains(&file) {
                let is_last = start + chunk.payload.len() as u64 == file.whole.size_bytes;
                self.is_found =
                    !self.check(start, chunk.payload) || is_last && !self.block.is_empty();
            }
        }
        Ok(())
    }

    /// Whether it has brought such a block.
    pub fn is_found(&self) -> bool {
        self.is_found
    }

    /// The file that `position` is in, and where in that.
    fn place(&self, position: u64) -> Option<(Listed, u64)> {
        let mut start = position.checked_sub(1)?;
        for file in &self.later {
            match start.checked_sub(file.whole.size_bytes) {
                Some(rest) => start = rest,
                None => return Some((*file, start)),
            }
        }
        None
    }

    /// Whether the blocks that end within `bytes`, which lie at `start`, are sound.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    fn check(&mut self, start: u64, bytes: &[u8]) -> bool {
        let (start, mut checked) = (start.saturating_sub(self.block.len() as u64), 0);
        self.block.extend_from_slice(bytes);
        loop {
            match checked_length(start + checked as u64, &self.block[checked..]) {
                Ok(Some(length)) => checked += length,
                Ok(None) => break,
                Err(_) => return false,
            }
        }
        self.block.drain(..checked);
        true
    }
}
