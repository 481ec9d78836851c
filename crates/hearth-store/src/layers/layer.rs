//! One file of sorted rows.
//!
//! It is blocks of rows, then blocks that hold its [`Summary`], then a footer of a fixed size: where
//! the summary starts (8 bytes), and the checksum of the file so far (4), both little-endian.

use arrayvec::ArrayVec;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Filter, Key, MALFORMED, take_row};
use crate::Error;
use crate::codec::{self, Take};
use crate::file::{self, BlockFile, Extent};

const FOOTER_BYTES: u64 = file::HEADER_BYTES as u64 + 12;

/// The part of a shard's replicated log whose changes a layer holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Span {
    /// The checkpoint before its first; 0 for the bottom layer.
    pub(crate) after: u64,
    /// Its last checkpoint.
    pub(crate) index: u64,
}

impl Span {
    pub(crate) fn covers(self, other: Self) -> bool {
        self.after <= other.after && other.index <= self.index
    }
}

/// An open layer.
pub(crate) struct Layer {
    pub(crate) span: Span,
    /// What its writer had to say about the last checkpoint.
    pub(crate) note: Vec<u8>,
    pub(crate) file: BlockFile,
    pub(crate) extent: Extent,
    pub(super) rows: u64,
    /// For each block of rows, the [`Key::lead`] of its last key, and where it ends.
    pub(super) leads: Vec<u128>,
    pub(super) ends: Vec<u64>,
    pub(super) filter: Filter,
}

/// All of a layer that stays in memory, in the order of its fields there.
type Summary = (Span, Vec<u8>, u64, Vec<u128>, Vec<u64>, Vec<u64>);

/// The last few blocks that one reader read, since neighbouring rows are often wanted together.
#[derive(Default)]
pub(crate) struct Recent(ArrayVec<(Span, usize, Bytes), 8>);

impl Layer {
    #[expect(
        clippy::indexing_slicing,
        reason = "only whole, checked blocks are read"
    )]
    pub(crate) fn open(file: BlockFile, expected: Span) -> Result<Self, Error> {
        let size_bytes = file.size_bytes()?;
        let end = size_bytes.checked_sub(FOOTER_BYTES).ok_or(MALFORMED)?;
        let footer = file.read_span(end..size_bytes, FOOTER_BYTES)?;
        let mut fields = Take(&footer[file::HEADER_BYTES..]);
        let mut at = u64::from_le_bytes(*fields.array()?);
        let mut extent = Extent {
            size_bytes: end,
            checksum: u32::from_le_bytes(*fields.array()?),
        };
        extent.extend(&footer);

        let mut summary = Vec::new();
        while at < end {
            let blocks = file.read_span(at..end, 1 << 20)?;
            at += blocks.len() as u64;
            let mut rest = &blocks[..];
            while let Some(block) = file::first_block(rest) {
                summary.extend_from_slice(&rest[block.clone()]);
                rest = &rest[block.end..];
            }
        }
        let (span, note, rows, leads, ends, filter): Summary = codec::decode(&summary)?;
        let fits = leads.len() == ends.len() && ends.iter().all(|&block| block <= end);
        if span != expected || !fits || rows > end {
            return Err(MALFORMED);
        }
        Ok(Self {
            span,
            note,
            file,
            extent,
            rows,
            leads,
            ends,
            filter: Filter(filter),
        })
    }

    pub(super) fn summary(&self) -> Vec<u8> {
        let index = (&self.leads, &self.ends, &self.filter.0);
        codec::encode(&(self.span, &self.note, self.rows, index))
    }

    /// The first block that could hold `key`, or the number of blocks.
    pub(super) fn block_of(&self, key: &Key) -> usize {
        let lead = key.lead();
        self.leads.partition_point(|&last| last < lead)
    }

    /// Where a block starts, or where the rows end.
    #[expect(
        clippy::indexing_slicing,
        reason = "opening checks that each block has an end"
    )]
    pub(super) fn start_of(&self, block: usize) -> u64 {
        block.checked_sub(1).map_or(0, |before| self.ends[before])
    }

    /// Reads every block of rows, and gives the bounds of the [`Key::lead`]s in each bad one.
    #[expect(
        clippy::indexing_slicing,
        reason = "opening checks that each block has an end"
    )]
    pub(crate) fn bad_leads(&self) -> Result<Vec<[u128; 2]>, Error> {
        let (mut bad, mut first) = (Vec::new(), 0);
        for (number, &last) in self.leads.iter().enumerate() {
            match self.file.read(self.start_of(number)..self.ends[number]) {
                Ok(_) => {}
                Err(Error::Damaged(_)) => bad.push([first, last]),
                Err(error) => return Err(error),
            }
            first = last;
        }
        Ok(bad)
    }

    #[expect(clippy::expect_used, reason = "it was read")]
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(super) fn get(
        &self,
        key: &Key,
        Recent(recent): &mut Recent,
    ) -> Result<Option<Bytes>, Error> {
        for number in self.block_of(key)..self.ends.len() {
            let is_it = |held: &(Span, usize, _)| (held.0, held.1) == (self.span, number);
            if !recent.iter().any(is_it) {
                let block = self.file.read(self.start_of(number)..self.ends[number])?;
                recent.truncate(recent.capacity() - 1);
                recent.insert(0, (self.span, number, block));
            }
            let (_, _, block) = recent.iter().find(|it| is_it(it)).expect("it was read");
            if let Some(found) = search(block, key)? {
                return Ok(found.map(|value| block.slice_ref(value)));
            }
        }
        Ok(None)
    }
}

/// The value at `key`, if the block has a key that high.
#[expect(
    clippy::indexing_slicing,
    reason = "the bound was counted on the same bytes"
)]
fn search<'a>(block: &'a [u8], key: &[u8]) -> Result<Option<Option<&'a [u8]>>, Error> {
    // How much the previous row's key, which was too low, has in common with `key`.
    let (mut block, mut matched) = (Take(block), 0);
    while !block.is_empty() {
        let (shared, rest, value) = take_row(&mut block)?;
        if shared < matched {
            return Ok(Some(None));
        }
        if shared == matched {
            let wanted = &key[matched..];
            let more = rest.iter().zip(wanted).take_while(|(a, b)| a == b).count();
            if rest.get(more) >= wanted.get(more) {
                return Ok(Some((rest == wanted).then_some(value)));
            }
            matched += more;
        }
    }
    Ok(None)
}
