//! The receiver's side. What has come is kept in *parts*, which no shard uses until all are whole.
//!
//! Parts are synced only as they grow large, or [arrive](super::Arrival). What a power cut has left of one is
//! held against its checksums.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use super::{BLOCKS, Chunk, END, LIST, Listed, MISFIT, REFUSED};
use crate::disk::Disk;
use crate::file::{BlockFile, Extent};
use crate::state::folder::{self, Name};
use crate::state::{Shard, Store};
use crate::{Error, ShardId, codec};

/// What a node has of a shard's snapshots. It outlasts any one transfer.
pub struct Import {
    pub(super) shard: ShardId,
    disk: Arc<dyn Disk>,
    /// The files of the snapshot that was listed last.
    pub(super) parts: Vec<Part>,
    /// While that snapshot is coming, the index of its checkpoint.
    index: Option<u64>,
    /// Whether the folder has not been synced since it was listed.
    has_new_names: bool,
}

pub(super) struct Part {
    pub(super) listed: Listed,
    pub(super) name: String,
    pub(super) file: BlockFile,
    /// How much of it is here.
    pub(super) held: Extent,
    /// How much of that is known to be synced.
    pub(super) synced_bytes: u64,
}

impl Import {
    /// Why a snapshot of another history is refused.
    pub const FORKED: &str = "a snapshot is of another history";

    /// It takes up whatever parts of the shard are on disk.
    pub fn new(store: &Store, shard: ShardId) -> Self {
        Self {
            shard,
            disk: store.commons.disk.clone(),
            parts: Vec::new(),
            index: None,
            has_new_names: false,
        }
    }

    /// The shards that have parts on disk.
    pub fn unfinished(store: &Store) -> io::Result<BTreeSet<ShardId>> {
        let names = Name::list(&*store.commons.disk)?.into_iter();
        let parts = names.filter(|name| name.kind() == folder::PART);
        Ok(parts.map(|name| name.shard).collect())
    }

    /// Stores a chunk, but not the last, of the snapshot at `index`. Returns the position to ask
    /// for next. [`Error::Damaged`] is a fault of the chunk's, and any error ends the transfer.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub fn take(&mut self, index: u64, chunk: &[u8]) -> Result<u64, Error> {
        let is_under_way = self.index.take() == Some(index);
        let (chunk, (position, place)) = (Chunk::decode(chunk)?, wanted(&self.parts));
        let is_next = is_under_way && chunk.position == position;
        match (chunk.kind, place) {
            _ if chunk.index != index => return Err(REFUSED),
            (LIST, _) => self.begin(codec::decode(chunk.payload)?)?,
            (BLOCKS, Some(place)) if is_next => self.parts[place].extend(chunk.payload)?,
            (MISFIT, Some(place)) if is_next => return self.parts[place].start_again(),
            _ => return Err(REFUSED),
        }
        self.index = Some(index);
        Ok(wanted(&self.parts).0)
    }

    /// Makes each part durable that has `size_bytes` or more to lose in a power cut.
    pub fn sync_past(&mut self, size_bytes: u64) -> io::Result<()> {
        let is_long = |it: &&mut Part| it.held.size_bytes - it.synced_bytes >= size_bytes.max(1);
        for part in self.parts.iter_mut().filter(is_long) {
            part.sync()?;
            if std::mem::take(&mut self.has_new_names) {
                self.disk.sync()?;
            }
        }
        Ok(())
    }

    /// Takes the last chunk, which is refused unless every part is whole.
    pub fn end(&mut self, index: u64, chunk: &[u8]) -> Result<(), Error> {
        let is_whole = self.index.take() == Some(index) && wanted(&self.parts).1.is_none();
        let chunk = Chunk::decode(chunk)?;
        let is_end = (chunk.kind, chunk.index) == (END, index);
        (is_whole && is_end).then_some(()).ok_or(REFUSED)
    }

    /// At most how much space the disk would gain if `old` were erased, and this snapshot whole. One
    /// that has not been listed since the start is taken to be as large as `old`.
    pub fn gain_bytes(&self, old: &Shard) -> io::Result<u64> {
        let (mut old_bytes, mut held_bytes) = (0, 0);
        for name in Name::list(&*self.disk)? {
            if name.is_in(self.shard, old.space.number) {
                old_bytes += self.disk.open(&name.text)?.size_bytes()?;
            } else if name.shard == self.shard && name.kind() == folder::PART {
                held_bytes += self.disk.open(&name.text)?.size_bytes()?;
            }
        }
        let whole_bytes = match self.parts.is_empty() {
            true => old_bytes,
            false => self.parts.iter().map(|it| it.listed.whole.size_bytes).sum(),
        };
        Ok((old_bytes + held_bytes).saturating_sub(whole_bytes))
    }

    /// Drops what has come so far.
    pub fn abandon(mut self) -> io::Result<()> {
        self.parts.clear();
        self.remove_unlisted()
    }

    fn begin(&mut self, list: Vec<Listed>) -> Result<(), Error> {
        let (disk, earlier) = (&*self.disk, std::mem::take(&mut self.parts));
        for listed in list {
            let name = folder::part(self.shard, listed.span, listed.whole);
            let file = match BlockFile::open(disk, &name) {
                Err(Error::Damaged(_)) => BlockFile::create(disk, &name)?,
                opened => opened?,
            };
            let size_bytes = listed.whole.size_bytes;
            let known = earlier.iter().find(|part| part.name == name);
            let known = known
                .map(|it| it.held)
                .filter(|it| it.size_bytes <= size_bytes);
            let mut held = file.salvage(known.unwrap_or_default(), size_bytes)?;
            if held.size_bytes == size_bytes && held != listed.whole {
                held = file.salvage(Extent::default(), 0)?;
            }
            self.parts.push(Part {
                listed,
                name,
                file,
                held,
                synced_bytes: 0,
            });
        }
        let kept_bytes: u64 = self.parts.iter().map(|part| part.held.size_bytes).sum();
        if kept_bytes > 0 {
            tracing::info!(shard = %self.shard, kept_bytes, "resuming a snapshot");
        }
        self.has_new_names = true;
        Ok(self.remove_unlisted()?)
    }

    fn remove_unlisted(&self) -> io::Result<()> {
        folder::remove_all(&*self.disk, |name| {
            let is_listed = self.parts.iter().any(|part| part.name == name.text);
            name.shard == self.shard && name.kind() == folder::PART && !is_listed
        })
    }
}

/// The first position that `parts` lack, and the place of its part.
pub(super) fn wanted(parts: &[Part]) -> (u64, Option<usize>) {
    let mut position = 1;
    for (place, part) in parts.iter().enumerate() {
        position += part.held.size_bytes;
        if part.held != part.listed.whole {
            return (position, Some(place));
        }
    }
    (position, None)
}

impl Part {
    fn extend(&mut self, blocks: &[u8]) -> Result<(), Error> {
        match self.append(blocks)? {
            true => Ok(()),
            false => self.start_again(),
        }
    }

    /// Adds blocks, and says whether it may still become the sender's file.
    pub(super) fn append(&mut self, blocks: &[u8]) -> io::Result<bool> {
        let mut out = self.file.append(self.held);
        out.push_span(blocks)?;
        self.held = out.extent()?;
        Ok(!blocks.is_empty() && self.held.may_grow_into(self.listed.whole))
    }

    pub(super) fn sync(&mut self) -> io::Result<()> {
        self.file.sync()?;
        self.synced_bytes = self.held.size_bytes;
        Ok(())
    }

    /// Drops what it holds, which is not the sender's, and so ends the transfer.
    pub(super) fn start_again<T>(&mut self) -> Result<T, Error> {
        (self.held, self.synced_bytes) = (Extent::default(), 0);
        self.file.salvage(self.held, 0)?;
        Err(REFUSED)
    }
}
