//! The sender's side.

use std::sync::Arc;

use bytes::Bytes;

use super::{BLOCKS, Chunk, END, LIST, Listed, MISFIT};
use crate::file::BlockFile;
use crate::layers::Rows;
use crate::state::{Head, Shard};
use crate::{Error, codec};

/// A snapshot on its way out. It stays the same while the shard goes on.
pub struct Export {
    shard: Arc<Shard>,
    rows: Arc<Rows>,
    head: Head,
    /// The position after the last chunk, where a block is known to start.
    next: u64,
}

impl Export {
    /// Starts a snapshot of the newest flush. No flush of this shard may be running.
    pub fn new(shard: Arc<Shard>) -> Self {
        Self {
            rows: shard.space.rows(),
            head: shard.head(),
            shard,
            next: 0,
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

    /// The chunk at `position`, of about `limit_bytes`, and whether it is the last.
    pub fn chunk(&mut self, position: u64, limit_bytes: usize) -> Result<(Bytes, bool), Error> {
        let (kind, payload) = self.shard.space.read(|| self.read(position, limit_bytes))?;
        if kind == BLOCKS {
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

    fn read(&self, position: u64, limit_bytes: usize) -> Result<(u8, Vec<u8>), Error> {
        let layers = self.rows.0.iter();
        let layers = layers.map(|layer| (Some(layer.span), layer.extent, &layer.file));
        let log = (None, self.head.log, self.shard.space.log()?);
        let files = std::iter::once(log).chain(layers);
        let files = files.map(|(span, whole, file)| (Listed { span, whole }, file));
        read(files, position, position == self.next, limit_bytes)
    }
}

/// The kind and the payload of the chunk at `position` of a snapshot of `files`. `is_sure` says
/// that a block is known to start there.
pub(super) fn read<'a>(
    files: impl Iterator<Item = (Listed, &'a BlockFile)>,
    position: u64,
    is_sure: bool,
    limit_bytes: usize,
) -> Result<(u8, Vec<u8>), Error> {
    let Some(mut start) = position.checked_sub(1) else {
        let listed = files.map(|(listed, _)| listed);
        return Ok((LIST, codec::encode(&Vec::from_iter(listed))));
    };
    for (Listed { whole, .. }, file) in files {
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
