//! Copying a shard's flushed state to another node, in chunks.
//!
//! The chunks are each table's rows, then the file of blocks, and last the head. Each carries its
//! number and a checksum. They go into a space that is marked as waste until the last has come, so
//! half of a snapshot is never used, and is swept away after a crash.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;

use super::keys::{self, Key, SPACE_BYTES};
use super::rows::{Head, SpaceRow};
use super::shard::Shard;
use super::space::Space;
use super::store::Store;
use crate::Error;
use crate::codec::{self, Put, Take};
use crate::tables::{Batch, Snapshot, Table};

/// The layout of all that a space holds.
const LAYOUT: u8 = 1;
// A chunk's kind. One of rows has its table's number.
const BLOCKS: u8 = 0xfe;
const HEAD: u8 = 0xff;
const REFUSED: Error = Error::Damaged("a chunk of a snapshot is damaged or out of order");

/// A walk over all that a shard has on disk, which checks it on the way.
#[derive(Default)]
pub(super) struct Walk {
    /// How much of the file has been passed.
    log_bytes: u64,
    /// The table that is being passed, and the key to go on from.
    table: usize,
    from: Option<Key>,
}

impl Walk {
    /// The kind and the bytes of the next stretch, until there are no more.
    pub(super) fn next(
        &mut self,
        space: &Space,
        rows: &dyn Snapshot,
        head: &Head,
        limit_bytes: usize,
    ) -> Result<Option<(u8, Vec<u8>)>, Error> {
        while let Some(&table) = Table::ALL.get(self.table) {
            let from = self
                .from
                .take()
                .unwrap_or_else(|| keys::key(space.number, &[]));
            let mut bytes = Vec::new();
            let mut visit = |key: &[u8], row: &[u8]| {
                if bytes.len() >= limit_bytes {
                    self.from = Some(key.iter().copied().collect());
                    return ControlFlow::Break(());
                }
                bytes.put_bytes(&key[SPACE_BYTES..]);
                bytes.put_bytes(row);
                ControlFlow::Continue(())
            };
            rows.scan(table, &from, &keys::key(space.number + 1, &[]), &mut visit)?;
            self.table += usize::from(self.from.is_none());
            if !bytes.is_empty() {
                return Ok(Some((table as u8, bytes)));
            }
        }
        if self.log_bytes < head.log_bytes {
            let span = self.log_bytes..head.log_bytes;
            let blocks = space.file.read_span(span, limit_bytes as u64)?;
            self.log_bytes += blocks.len() as u64;
            return Ok(Some((BLOCKS, blocks)));
        }
        Ok(None)
    }
}

/// A snapshot on its way out. It stays the same while the shard goes on.
pub struct Export {
    shard: Arc<Shard>,
    rows: Arc<dyn Snapshot>,
    head: Head,
    walk: Walk,
    chunks: u64,
}

impl Export {
    /// Starts a snapshot of the newest flush. No flush of this shard may be running.
    pub fn new(shard: Arc<Shard>) -> Self {
        Self {
            rows: shard.space.rows(),
            head: shard.head(),
            shard,
            walk: Walk::default(),
            chunks: 0,
        }
    }

    /// The index of its checkpoint.
    pub fn index(&self) -> u64 {
        self.head.index
    }

    /// The next chunk, of about `limit_bytes`, and whether it is the last.
    pub fn next_chunk(&mut self, limit_bytes: usize) -> Result<(Bytes, bool), Error> {
        let space = &self.shard.space;
        let next = space.guard(|| self.walk.next(space, &*self.rows, &self.head, limit_bytes))?;
        let (kind, payload) = next.unwrap_or_else(|| (HEAD, codec::encode(&self.head)));
        let mut chunk = Vec::with_capacity(payload.len() + 32);
        chunk.extend([LAYOUT, kind]);
        chunk.put_number(self.head.index);
        chunk.put_number(self.chunks);
        chunk.extend_from_slice(&payload);
        chunk.extend(crc32fast::hash(&chunk).to_le_bytes());
        self.chunks += 1;
        Ok((chunk.into(), kind == HEAD))
    }
}

/// A snapshot on its way in. It must be finished or abandoned.
pub struct Import {
    space: Space,
    index: u64,
    chunks: u64,
    log_bytes: u64,
    /// From the last chunk.
    head: Option<Head>,
}

impl Import {
    /// Starts to take in the snapshot of the checkpoint at `index`.
    pub fn new(store: &Store, index: u64) -> Self {
        Self {
            space: store.new_space(),
            index,
            chunks: 0,
            log_bytes: 0,
            head: None,
        }
    }

    /// Stores the next chunk. [`Error::Damaged`] is a fault of the chunk's.
    pub fn take(&mut self, chunk: &[u8]) -> Result<(), Error> {
        let (chunk, checksum) = chunk.split_last_chunk().ok_or(REFUSED)?;
        let mut bytes = Take(chunk);
        let &[layout, kind] = bytes.array()?;
        let found = (layout, bytes.number()?, bytes.number()?);
        let sound = crc32fast::hash(chunk).to_le_bytes() == *checksum;
        if !sound || found != (LAYOUT, self.index, self.chunks) || self.head.is_some() {
            return Err(REFUSED);
        }
        self.chunks += 1;
        match kind {
            BLOCKS => {
                self.space.file.write(self.log_bytes, bytes.0)?;
                self.log_bytes += bytes.0.len() as u64;
            }
            HEAD => self.head = Some(codec::decode(bytes.0)?),
            table => {
                let table = *Table::ALL.get(usize::from(table)).ok_or(REFUSED)?;
                let (number, mut batch) = (self.space.number, Batch::default());
                batch.put(
                    Table::Groups,
                    &keys::space(number),
                    &codec::encode(&SpaceRow::Waste),
                );
                while !bytes.is_empty() {
                    let mut key = keys::key(number, &[]);
                    key.try_extend_from_slice(bytes.bytes()?)
                        .map_err(|_| REFUSED)?;
                    batch.put(table, &key, bytes.bytes()?);
                }
                self.space.commons.tables.commit(&batch)?;
            }
        }
        Ok(())
    }

    /// Puts the snapshot in the place of `old`, durably and in one step. If it is not whole, it is
    /// abandoned and `old` stands.
    pub fn finish(self, store: &Store, old: &Shard) -> Result<Shard, Error> {
        let Some(head) = self.head.filter(|head| head.log_bytes == self.log_bytes) else {
            self.abandon(store)?;
            return Err(REFUSED);
        };
        let mut batch = Batch::default();
        let row = codec::encode(&SpaceRow::Shard(old.id, head));
        batch.put(Table::Groups, &keys::space(self.space.number), &row);
        store.replace(old, batch)?;
        Ok(Shard::new(old.id, self.space, head))
    }

    /// Drops what has come so far.
    pub fn abandon(self, store: &Store) -> std::io::Result<()> {
        store.waste(&self.space, Batch::default())
    }
}
