//! The sender's side.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::{BLOCKS, Chunk, END, LIST, Listed, MISFIT, holes};
use crate::file::{BlockFile, Extent};
use crate::layers::{Rows, Span};
use crate::state::{Head, Shard};
use crate::{Error, codec};

/// A longer block is sent in pieces of this size, so that any link can carry it.
const PIECE_BYTES: u64 = 2 << 20;

/// A snapshot on its way out. It stays the same while the shard goes on.
pub struct Export {
    shard: Arc<Shard>,
    rows: Arc<Rows>,
    head: Head,
    /// The position after the last chunk, where a block is known to start, or `rest` does.
    next: u64,
    /// What is left of a block that was too long for one chunk.
    rest: Vec<u8>,
    /// The files that are sent unchecked, each with the checksum that it has now.
    holed: BTreeMap<Option<Span>, Extent>,
}

impl Export {
    /// Starts a snapshot of the newest flush. No flush of this shard may be running.
    pub fn new(shard: Arc<Shard>) -> Self {
        Self {
            rows: shard.space.rows(),
            head: shard.head(),
            shard,
            next: 0,
            rest: Vec::new(),
            holed: BTreeMap::new(),
        }
    }

    /// The index of its checkpoint.
    pub fn index(&self) -> u64 {
        self.head.index
    }

    /// The position of the first block that has not been given.
    pub fn position(&self) -> u64 {
        self.next.max(1)
    }

    /// Has it carry the blocks that are [written off](Shard::write_off) as they are. That reads all
    /// of their files, for the checksums that those have now.
    pub fn with_holes(mut self) -> Result<Self, Error> {
        if !self.shard.is_written_off() {
            return Ok(self);
        }
        let holes = self.shard.space.holes.lock().clone();
        let mut holed = BTreeMap::new();
        for (Listed { span, whole }, file) in self.files()? {
            if holes
                .iter()
                .any(|it| it.layer.map(|(span, _)| span) == span)
            {
                let actual = holes::extend(Extent::default(), file, whole.size_bytes)?;
                holed.insert(span, actual);
            }
        }
        self.holed = holed;
        Ok(self)
    }

    /// Whether it carries blocks that cannot be read.
    pub fn has_holes(&self) -> bool {
        !self.holed.is_empty()
    }

    /// The chunk at `position`, of about `limit_bytes`, and whether it is the last.
    pub fn chunk(&mut self, position: u64, limit_bytes: usize) -> Result<(Bytes, bool), Error> {
        let rest = std::mem::take(&mut self.rest);
        let (kind, mut payload) = match position == self.next && !rest.is_empty() {
            true => (BLOCKS, rest),
            false => self.shard.space.read(|| self.read(position, limit_bytes))?,
        };
        if kind == BLOCKS {
            self.rest = payload.split_off(payload.len().min(limit_bytes.max(PIECE_BYTES as usize)));
            self.next = position + payload.len() as u64;
        }
        let chunk = Chunk {
            kind,
            index: self.head.index,
            position,
            payload: &payload,
        };
        Ok((chunk.encode(), kind == END))
    }

    fn files(&self) -> Result<impl Iterator<Item = (Listed, &BlockFile)>, Error> {
        let layers = self.rows.0.iter();
        let layers = layers.map(|layer| (Some(layer.span), layer.extent, &layer.file));
        let log = (None, self.head.log, self.shard.space.log()?);
        let files = std::iter::once(log).chain(layers);
        Ok(files.map(|(span, whole, file)| {
            let whole = self.holed.get(&span).copied().unwrap_or(whole);
            (Listed { span, whole }, file)
        }))
    }

    fn read(&self, position: u64, limit_bytes: usize) -> Result<(u8, Vec<u8>), Error> {
        let (is_holed, is_sure) = (|span| self.holed.contains_key(&span), position == self.next);
        read(self.files()?, is_holed, position, is_sure, limit_bytes)
    }
}

/// The kind and the payload of the chunk at `position` of a snapshot of `files`. `is_sure` says
/// that a block is known to start there. Files with holes are read unchecked.
pub(super) fn read<'a>(
    files: impl Iterator<Item = (Listed, &'a BlockFile)>,
    is_holed: impl Fn(Option<Span>) -> bool,
    position: u64,
    is_sure: bool,
    limit_bytes: usize,
) -> Result<(u8, Vec<u8>), Error> {
    let Some(mut start) = position.checked_sub(1) else {
        let listed = files.map(|(listed, _)| listed);
        return Ok((LIST, codec::encode(&Vec::from_iter(listed))));
    };
    for (Listed { span, whole }, file) in files {
        if start < whole.size_bytes && is_holed(span) {
            let end = whole.size_bytes.min(start + limit_bytes as u64);
            return Ok((BLOCKS, file.read_as_it_is(start..end)?));
        }
        if start < whole.size_bytes {
            return match file.read_span(start..whole.size_bytes, limit_bytes as u64) {
                Ok(blocks) => Ok((BLOCKS, blocks)),
                // The fault may be the receiver's. If not, it is met again from the start.
                Err(Error::Damaged(_)) if start > 0 && !is_sure => Ok((MISFIT, Vec::new())),
                Err(error) => Err(error),
            };
        }
        start -= whole.size_bytes;
    }
    Ok((END, Vec::new()))
}

#[test]
fn a_block_that_is_too_long_for_a_link_is_sent_in_pieces() {
    let open = || crate::state::Store::open(Arc::new(crate::disk::MemoryDisk::default())).unwrap();
    let (store, _) = open();
    let space = store.new_space(crate::ShardId(0));
    let mut log = space.log_to_write().unwrap().append(Extent::default());
    for size_bytes in [100, 24 << 20, 100] {
        log.push(&vec![7; size_bytes]).unwrap();
    }
    let head = Head {
        log: log.sync().unwrap(),
        ..Head::default()
    };
    let mut export = Export::new(Arc::new(Shard::new(space, head)));
    let (receiver, _) = open();
    let mut import = super::Import::new(&receiver, crate::ShardId(0));
    let (mut position, mut received) = (0, Extent::default());
    let last = loop {
        let (chunk, is_last) = export.chunk(position, 1 << 20).unwrap();
        assert!(chunk.len() < 4 << 20);
        if is_last {
            break chunk;
        }
        if position > 0 {
            received.extend(Chunk::decode(&chunk).unwrap().payload);
        }
        position = import.take(head.index, &chunk).unwrap();
    };
    import.end(head.index, &last).unwrap();
    assert_eq!(received, head.log);
}
