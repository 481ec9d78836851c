//! Writing a layer, row by row.

use std::io;

use super::{Filter, Key, Layer, Span};
use crate::codec::Put;
use crate::file::{Appender, BlockFile, Extent};

/// A block is closed by the row that takes it past this size.
const BLOCK_BYTES: usize = 3 << 10;
const SUMMARY_BLOCK_BYTES: usize = 64 << 10;
/// A bottom layer with more rows has no filter, which would take more memory than all the others'.
const FILTERED_ROWS: u64 = 1 << 18;

/// A layer that is being written.
pub(crate) struct LayerWriter {
    layer: Layer,
    out: Appender,
    block: Vec<u8>,
    previous: Key,
    /// The hashes of the block's keys. They go into the filter together, so that misses overlap.
    hashes: Vec<u64>,
}

impl LayerWriter {
    /// Starts a layer of about `rows` rows in an empty file.
    pub(crate) fn new(file: BlockFile, span: Span, rows: u64) -> Self {
        Self {
            out: file.append(Extent::default()),
            block: Vec::with_capacity(2 * BLOCK_BYTES),
            previous: Key::EMPTY,
            hashes: Vec::new(),
            layer: Layer {
                span,
                note: Vec::new(),
                file,
                extent: Extent::default(),
                rows: 0,
                leads: Vec::new(),
                ends: Vec::new(),
                filter: match span.after {
                    0 if rows > FILTERED_ROWS => Filter::default(),
                    _ => Filter::with_room(rows),
                },
            },
        }
    }

    /// Adds a row whose key is higher than any so far.
    #[inline]
    pub(crate) fn put(&mut self, key: &Key, value: &[u8]) -> io::Result<()> {
        let shared = self.previous.shared_bytes(key);
        assert!(
            self.previous.get(shared) < key.get(shared),
            "rows are written in order"
        );
        let shared = if self.block.is_empty() { 0 } else { shared };
        put_row(&mut self.block, shared, key, value);
        self.previous = *key;
        self.hashes.push(Filter::hash(key));
        if self.block.len() >= BLOCK_BYTES {
            self.close_block()?;
        }
        Ok(())
    }

    /// The highest key so far.
    pub(super) fn last_key(&self) -> &Key {
        &self.previous
    }

    /// Ends the file, but does not sync it.
    pub(crate) fn finish(mut self, note: Vec<u8>) -> io::Result<Layer> {
        if !self.block.is_empty() {
            self.close_block()?;
        }
        self.layer.note = note;
        self.layer.leads.shrink_to_fit();
        self.layer.ends.shrink_to_fit();
        let start = self.out.size_bytes().to_le_bytes();
        for block in self.layer.summary().chunks(SUMMARY_BLOCK_BYTES) {
            self.out.push(block)?;
        }
        let checksum = self.out.extent()?.checksum.to_le_bytes();
        self.out.push(&[&start[..], &checksum].concat())?;
        self.layer.extent = self.out.extent()?;
        Ok(self.layer)
    }

    fn close_block(&mut self) -> io::Result<()> {
        self.layer.ends.push(self.out.push(&self.block)?.end);
        self.layer.leads.push(self.previous.lead());
        self.block.clear();
        self.layer.rows += self.hashes.len() as u64;
        for hash in self.hashes.drain(..) {
            self.layer.filter.add(hash);
        }
        Ok(())
    }
}

/// Adds a row whose key begins with `shared` bytes of the previous row's.
#[inline]
#[expect(
    clippy::indexing_slicing,
    reason = "the bound was counted on the same bytes"
)]
pub(super) fn put_row(block: &mut Vec<u8>, shared: usize, key: &Key, value: &[u8]) {
    block.push(shared as u8);
    block.put_bytes(&key[shared..]);
    block.put_bytes(value);
}
