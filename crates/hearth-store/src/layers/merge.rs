//! Which layers to make into one, and doing so a step at a time.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use super::{Cursor, Key, Layer, LayerWriter, MALFORMED, Span};
use crate::Error;
use crate::file::BlockFile;

/// A layer is merged with those above it once they are this many times its size. Each row is then
/// written about once for every fourfold growth.
const GROWTH: u64 = 3;
/// Smaller layers count as this large, since their cost is in their number.
const LEAST_BYTES: u64 = 64 << 10;
/// A bottom layer past this size is merged once those above are half its size, which bounds the
/// room that hidden rows take.
const LARGE_BYTES: u64 = 256 << 20;

/// A merge under way.
pub(crate) struct Merge {
    pub(crate) span: Span,
    note: Vec<u8>,
    /// Each input that has rows left, oldest first.
    inputs: Vec<Cursor>,
    output: LayerWriter,
}

impl Merge {
    /// The newest of `layers`, if they are due to be merged and together fit `room_bytes`.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(crate) fn choose(layers: &[Arc<Layer>], room_bytes: u64) -> Option<&[Arc<Layer>]> {
        let (mut chosen, mut above_bytes, mut all_bytes) = (None, 0, 0);
        for (place, layer) in layers.iter().enumerate().rev() {
            let size_bytes = layer.extent.size_bytes.max(LEAST_BYTES);
            let due_bytes = match layer.span.after {
                0 if size_bytes > LARGE_BYTES => size_bytes / 2,
                _ => size_bytes * GROWTH,
            };
            all_bytes += layer.extent.size_bytes;
            if above_bytes >= due_bytes && all_bytes <= room_bytes {
                chosen = Some(&layers[place..]);
            }
            above_bytes += size_bytes;
        }
        chosen
    }

    /// What neighbouring `layers` cover together.
    #[expect(clippy::indexing_slicing, reason = "a merge has layers")]
    pub(crate) fn span_of(layers: &[Arc<Layer>]) -> Span {
        Span {
            after: layers[0].span.after,
            index: layers[layers.len() - 1].span.index,
        }
    }

    /// Starts to merge neighbouring `layers` into an empty file.
    #[expect(clippy::indexing_slicing, reason = "a merge has layers")]
    pub(crate) fn new(layers: &[Arc<Layer>], file: BlockFile) -> Result<Self, Error> {
        let span = Self::span_of(layers);
        let mut inputs = Vec::new();
        for layer in layers {
            let mut cursor = Cursor::near(layer.clone(), &Key::EMPTY);
            if cursor.advance()? {
                inputs.push(cursor);
            }
        }
        let rows = layers.iter().map(|layer| layer.rows).sum();
        Ok(Self {
            span,
            note: layers[layers.len() - 1].note.clone(),
            inputs,
            output: LayerWriter::new(file, span, rows),
        })
    }

    /// Passes about `limit_bytes` of rows, and says whether any are left.
    pub(crate) fn step(&mut self, limit_bytes: usize) -> Result<bool, Error> {
        let mut passed_bytes = 0;
        while passed_bytes < limit_bytes {
            // Of equal keys, the newest comes first, and the others then repeat it.
            let inputs = self.inputs.iter_mut().enumerate().rev();
            let Some((place, cursor)) = inputs.min_by(|a, b| a.1.key().cmp(b.1.key())) else {
                return Ok(false);
            };
            match cursor.key().cmp(self.output.last_key()) {
                Ordering::Greater => self.output.put(cursor.key(), cursor.value())?,
                Ordering::Equal => {}
                Ordering::Less => return Err(MALFORMED),
            }
            passed_bytes += cursor.key().len() + cursor.value().len();
            if !cursor.advance()? {
                self.inputs.remove(place);
            }
        }
        Ok(true)
    }

    /// Ends the file, once no rows are left.
    pub(crate) fn finish(self) -> io::Result<Layer> {
        self.output.finish(self.note)
    }
}
