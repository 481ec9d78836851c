//! Reading a layer's rows in order.

use std::ops::Range;
use std::sync::Arc;

use super::{Key, Layer, MALFORMED, take_row};
use crate::codec::Take;
use crate::{Error, file};

/// Each read is twice as long as the last, up to this.
const READ_BYTES: u64 = 128 << 10;

/// A place among a layer's rows.
pub(super) struct Cursor {
    layer: Arc<Layer>,
    /// What is left of the file's rows.
    unread: Range<u64>,
    read_bytes: u64,
    /// Whole blocks, and what is left of the current one.
    blocks: Vec<u8>,
    rest: Range<usize>,
    key: Key,
    value: Range<usize>,
}

impl Cursor {
    /// A cursor a little before the first row that is at least `key`.
    pub(super) fn near(layer: Arc<Layer>, key: &Key) -> Self {
        let first = layer.block_of(key);
        let start = layer.start_of(first);
        Self {
            unread: start..layer.start_of(layer.ends.len()),
            read_bytes: layer
                .ends
                .get(first)
                .map_or(0, |end| end.saturating_sub(start)),
            layer,
            blocks: Vec::new(),
            rest: 0..0,
            key: Key::EMPTY,
            value: 0..0,
        }
    }

    /// Moves to the next row, and says whether there is one.
    #[inline]
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(super) fn advance(&mut self) -> Result<bool, Error> {
        if self.rest.is_empty() && !self.next_block()? {
            return Ok(false);
        }
        let mut block = Take(&self.blocks[self.rest.clone()]);
        let (shared, rest, value) = take_row(&mut block)?;
        self.key.replace_end(shared, rest).ok_or(MALFORMED)?;
        self.rest.start = self.rest.end - block.0.len();
        self.value = self.rest.start - value.len()..self.rest.start;
        Ok(true)
    }

    pub(super) fn key(&self) -> &Key {
        &self.key
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(super) fn value(&self) -> &[u8] {
        &self.blocks[self.value.clone()]
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    fn next_block(&mut self) -> Result<bool, Error> {
        let mut at = self.rest.end;
        if at == self.blocks.len() {
            if self.unread.is_empty() {
                return Ok(false);
            }
            let file = &self.layer.file;
            (self.blocks, at) = (file.read_span(self.unread.clone(), self.read_bytes)?, 0);
            self.unread.start += self.blocks.len() as u64;
            self.read_bytes = READ_BYTES.min(2 * self.read_bytes);
        }
        let block = file::first_block(&self.blocks[at..]).ok_or(MALFORMED)?;
        self.rest = at + block.start..at + block.end;
        Ok(true)
    }
}
