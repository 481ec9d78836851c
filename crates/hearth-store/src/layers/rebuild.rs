//! Making a layer's bad blocks again from the rows of a copy that has them in other layers.
//!
//! A block's bytes follow from its rows, and the index says between which keys those lie. The other copy may
//! be behind or ahead, so its rows are only a guess. A guess counts if it has a checksum that the layer was
//! written with.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::writer::put_row;
use super::{Cursor, Filter, Key, Layer, MALFORMED, Recent, Rows, Span};
use crate::Error;
use crate::codec::{Put, Take};
use crate::file::{self, Extent, HEADER_BYTES};

/// The most blocks that are asked for at once.
const WANTED_BLOCKS: usize = 256;
/// The most bytes of rows that are given for them, and that are read at once.
const LIMIT_BYTES: usize = 2 << 20;

/// Says which rows a layer's bad blocks held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostRows {
    pub(crate) span: Span,
    /// For each block, the [`Key::lead`] of the row before it, and of its own last. CBOR has no such long numbers.
    leads: Vec<[[u8; 16]; 2]>,
}

impl LostRows {
    fn leads(&self) -> impl Iterator<Item = [u128; 2]> {
        let leads = self.leads.iter().take(WANTED_BLOCKS);
        leads.map(|it| it.map(u128::from_be_bytes))
    }
}

/// Blocks with their headers, by where they start.
type Blocks = BTreeMap<u64, Vec<u8>>;

impl Layer {
    /// This reads the whole layer.
    pub(crate) fn lost_rows(&self) -> Result<LostRows, Error> {
        let bad = self.bad_leads()?.into_iter().take(WANTED_BLOCKS);
        let leads = bad.map(|it| it.map(u128::to_be_bytes)).collect();
        Ok(LostRows {
            span: self.span,
            leads,
        })
    }

    /// The blocks that `rows` would make.
    fn guess(&self, lost: &LostRows, rows: &BTreeMap<Key, &[u8]>) -> Blocks {
        let block = |[before, last]: [u128; 2]| {
            let (mut block, mut previous) = (Vec::new(), Key::EMPTY);
            for (key, value) in rows {
                if before < key.lead() && key.lead() <= last {
                    put_row(&mut block, previous.shared_bytes(key), key, value);
                    previous = *key;
                }
            }
            let number = self.leads.partition_point(|it| *it < last);
            let start = self.start_of(number);
            let block = file::with_header(start, &block);
            (self.ends.get(number) == Some(&(start + block.len() as u64))).then_some((start, block))
        };
        lost.leads().filter_map(block).collect()
    }

    /// Those of `blocks` that are known to be right: by the whole file's checksum, or each by its own.
    fn confirmed(&self, blocks: Blocks) -> Result<Blocks, Error> {
        let (mut extent, mut confirmed) = (Extent::default(), Blocks::new());
        if blocks.is_empty() {
            return Ok(blocks);
        }
        let end = (&self.extent.size_bytes, &Vec::new());
        for (&start, block) in blocks.iter().chain([end]) {
            while extent.size_bytes < start {
                let span = extent.size_bytes..start.min(extent.size_bytes + LIMIT_BYTES as u64);
                extent.extend(&self.file.read_as_it_is(span)?);
            }
            extent.extend(block);
            if block.starts_with(
                &self
                    .file
                    .read_as_it_is(start..start + HEADER_BYTES as u64)?,
            ) {
                confirmed.insert(start, block.clone());
            }
        }
        Ok(if extent == self.extent {
            blocks
        } else {
            confirmed
        })
    }
}

impl Rows {
    /// The keys and values that this copy has for another's lost rows, older ones first.
    pub(crate) fn offer(&self, lost: &LostRows) -> Result<Vec<u8>, Error> {
        let mut rows = Vec::new();
        let overlaps = |it: Span| it.after < lost.span.index && lost.span.after < it.index;
        for [before, last] in lost.leads() {
            for layer in self.0.iter().filter(|it| overlaps(it.span)) {
                let first = Key::of(&[&before.saturating_add(1).to_be_bytes()]);
                let mut cursor = Cursor::near(layer.clone(), &first);
                let mut gather = || {
                    while cursor.advance()?
                        && cursor.key().lead() <= last
                        && rows.len() + cursor.value().len() < LIMIT_BYTES
                    {
                        if cursor.key().lead() > before {
                            rows.put_bytes(cursor.key());
                            rows.put_bytes(cursor.value());
                        }
                    }
                    Ok(())
                };
                if let Err(error @ Error::Io(_)) = gather() {
                    return Err(error);
                }
            }
        }
        Ok(rows)
    }

    /// The bad blocks that another copy's [offer](Self::offer) makes whole.
    pub(crate) fn rebuild(
        &self,
        layer: &Layer,
        lost: &LostRows,
        offer: &[u8],
    ) -> Result<Blocks, Error> {
        let (mut offer, mut rows) = (Take(offer), BTreeMap::new());
        while !offer.is_empty() {
            let mut key = Key::EMPTY;
            key.replace_end(0, offer.bytes()?).ok_or(MALFORMED)?;
            rows.insert(key, offer.bytes()?);
        }
        rows.retain(|key, _| layer.filter.may_hold(Filter::hash(key)));
        let mut blocks = layer.guess(lost, &rows);
        // The other copy may have merged these rows with some that are in other layers here.
        let mut recent = Recent::default();
        for other in self.0.iter().filter(|it| it.span != layer.span) {
            rows.retain(
                |key, value| !matches!(other.get(key, &mut recent), Ok(Some(it)) if it == *value),
            );
        }
        blocks.extend(layer.guess(lost, &rows));
        layer.confirmed(blocks)
    }
}
