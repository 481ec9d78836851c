//! Sorted rows of bytes, in a stack of files that never change.
//!
//! A checkpoint has already gathered seconds of changes in memory, so it needs no journal and no
//! table in between: it writes its rows once, in order, as a new [`Layer`]. A row hides those of the
//! same key below it, and none is ever removed. Neighbouring layers are [merged](Merge) in the
//! background, which keeps the stack low.
//!
//! A layer's index and filter stay in memory, so a look-up reads about one block. The operating
//! system caches those.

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

mod cursor;
mod filter;
mod key;
mod layer;
mod merge;
mod rebuild;
#[cfg(test)]
mod tests;
mod writer;

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;

use self::cursor::Cursor;
use self::filter::Filter;
pub(crate) use self::key::Key;
pub(crate) use self::layer::{Layer, Recent, Span};
pub(crate) use self::merge::Merge;
pub use self::rebuild::LostRows;
pub(crate) use self::writer::LayerWriter;
use crate::Error;

const MALFORMED: Error = Error::Damaged("a layer of rows is malformed");

/// All the rows as of one checkpoint: layers that follow each other, oldest first.
#[derive(Clone, Default)]
pub(crate) struct Rows(pub(crate) Vec<Arc<Layer>>);

impl Rows {
    /// The value at `key`.
    pub(crate) fn get(&self, key: &Key, recent: &mut Recent) -> Result<Option<Bytes>, Error> {
        let hash = Filter::hash(key);
        for layers in self.0.rchunks(u32::BITS as usize) {
            // The filters are asked together, so that their cache misses overlap.
            let passes = layers.iter().map(|it| u32::from(it.filter.may_hold(hash)));
            let passed = passes.fold(0, |passed, next| passed << 1 | next);
            for (place, layer) in layers.iter().rev().enumerate() {
                if passed >> place & 1 == 1
                    && let Some(value) = layer.get(key, recent)?
                {
                    return Ok(Some(value));
                }
            }
        }
        Ok(None)
    }

    /// Visits the rows from `from` up to, but without, `to`, in order. Each row of that range must
    /// have been written once, and after those with lower keys.
    pub(crate) fn scan_appended(
        &self,
        from: &Key,
        to: &Key,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, Error>,
    ) -> Result<(), Error> {
        for layer in &self.0 {
            let mut cursor = Cursor::near(layer.clone(), from);
            while cursor.advance()? && cursor.key() < to {
                if cursor.key() >= from && visit(cursor.key(), cursor.value())?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// These rows with `layer` in the place of the layers that it covers.
    pub(crate) fn with(&self, layer: Layer) -> Self {
        let mut layers = self.0.clone();
        layers.retain(|old| !layer.span.covers(old.span));
        let place = layers.partition_point(|old| old.span < layer.span);
        layers.insert(place, Arc::new(layer));
        Self(layers)
    }
}

/// A row in a block: how much of its key is the previous row's, the rest of its key, and its value.
#[inline]
fn take_row<'a>(block: &mut crate::codec::Take<'a>) -> Result<(usize, &'a [u8], &'a [u8]), Error> {
    Ok((block.byte()?.into(), block.bytes()?, block.bytes()?))
}
