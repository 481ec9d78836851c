//! The receiver's side. What has come is kept in *parts*, which no shard uses until all are whole.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use hearth_core::{Entry, GroupId};

use super::{BLOCKS, Chunk, END, LIST, Listed, MISFIT, REFUSED};
use crate::disk::Disk;
use crate::file::{BlockFile, Extent};
use crate::state::folder::{self, Name};
use crate::state::{Shard, Store};
use crate::{Error, ShardId, codec};

/// What a node has of a shard's snapshots. It outlasts any one transfer.
pub struct Import {
    shard: ShardId,
    disk: Arc<dyn Disk>,
    /// The files of the snapshot that was listed last.
    parts: Vec<Part>,
    /// While that snapshot is coming, the index of its checkpoint.
    index: Option<u64>,
}

pub(super) struct Part {
    pub(super) listed: Listed,
    pub(super) name: String,
    pub(super) file: BlockFile,
    /// How much of it is here, and synced.
    pub(super) held: Extent,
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

    /// Takes the last chunk, which is refused unless every part is whole.
    pub fn end(&mut self, index: u64, chunk: &[u8]) -> Result<(), Error> {
        let is_whole = self.index.take() == Some(index) && wanted(&self.parts).1.is_none();
        let chunk = Chunk::decode(chunk)?;
        let is_end = (chunk.kind, chunk.index) == (END, index);
        (is_whole && is_end).then_some(()).ok_or(REFUSED)
    }

    /// Puts an [ended](Import::end) snapshot in the place of `old`, durably and in one step. After
    /// [`Error::Damaged`] or a full disk, `old` stands. It is erased only if both are sound and it is
    /// the start of the snapshot's history, and is set aside otherwise.
    ///
    /// It is refused as [forked](Self::FORKED) if it lacks any of the entries that were `shown`.
    #[expect(
        clippy::indexing_slicing,
        reason = "the first part is the log, which every snapshot has"
    )]
    pub fn finish(
        self,
        store: &Store,
        index: u64,
        old: &Shard,
        shown: &[(GroupId, Entry)],
    ) -> Result<Shard, Error> {
        let (space, disk) = (store.new_space(self.shard), &*self.disk);
        let log = self.parts.first().ok_or(REFUSED)?;
        let open = || {
            for part in &self.parts[1..] {
                let span = part.listed.span.ok_or(REFUSED)?;
                disk.rename(&part.name, &space.name(span, folder::LAYER))?;
            }
            let head = space.recover(&log.name, &Name::list(disk)?)?;
            if (head.index, head.log.size_bytes) != (index, log.held.size_bytes) {
                return Err(REFUSED);
            }
            if shown.iter().any(|(group, entry)| space.lacks(group, entry)) {
                return Err(Error::Damaged(Self::FORKED));
            }
            let rows = space.rows();
            let written = std::iter::once(head.log).chain(rows.0.iter().map(|it| it.extent));
            if !written.eq(self.parts.iter().map(|part| part.held)) {
                *space.flaw.lock() = Some("it came with blocks that no node could read");
            }
            disk.sync()?;
            disk.rename(&log.name, &folder::log(self.shard, space.number))?;
            Ok(head)
        };
        let head = match open() {
            Ok(head) => head,
            Err(error) => return Err(space.erase().map_or_else(Error::from, |()| error)),
        };
        let switch = || {
            disk.sync()?;
            let is_superseded = old.damage().or(old.flaw()).or(*space.flaw.lock()).is_none()
                && old.head().index <= index;
            old.condemn("it is being replaced");
            if is_superseded && goes_on_from(&log.file, old)? {
                old.space.erase()?;
            }
            folder::set_aside(disk, self.shard, |number| number != space.number)
        };
        // Either copy may be the one that a restart finds, so no error here can be waited out.
        switch().map_err(io::Error::other)?;
        Ok(Shard::new(space, head))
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
            });
        }
        let kept_bytes: u64 = self.parts.iter().map(|part| part.held.size_bytes).sum();
        if kept_bytes > 0 {
            tracing::info!(shard = %self.shard, kept_bytes, "resuming a snapshot");
        }
        self.remove_unlisted()?;
        Ok(self.disk.sync()?)
    }

    fn remove_unlisted(&self) -> io::Result<()> {
        folder::remove_all(&*self.disk, |name| {
            let is_listed = self.parts.iter().any(|part| part.name == name.text);
            name.shard == self.shard && name.kind() == folder::PART && !is_listed
        })
    }
}

/// Whether `log` has the bytes that `old`'s log ends with, in the same place. Histories that have
/// parted never join again.
fn goes_on_from(log: &BlockFile, old: &Shard) -> io::Result<bool> {
    const COMPARED_BYTES: u64 = 64 << 10;
    let Ok(own) = old.space.log() else {
        return Ok(true);
    };
    let end = old.log_bytes().saturating_sub(COMPARED_BYTES)..old.log_bytes();
    let goes_on = own.read_as_it_is(end.clone())? == log.read_as_it_is(end)?;
    if !goes_on {
        tracing::error!(shard = %old.space.shard, "a snapshot differs from what this node had stored");
    }
    Ok(goes_on)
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

    /// Adds blocks, durably, and says whether it may still become the sender's file.
    pub(super) fn append(&mut self, blocks: &[u8]) -> io::Result<bool> {
        let mut out = self.file.append(self.held);
        out.push_span(blocks)?;
        self.held = out.sync()?;
        Ok(!blocks.is_empty() && self.held.may_grow_into(self.listed.whole))
    }

    /// Drops what it holds, which is not the sender's, and so ends the transfer.
    pub(super) fn start_again<T>(&mut self) -> Result<T, Error> {
        self.held = Extent::default();
        self.file.salvage(self.held, 0)?;
        Err(REFUSED)
    }
}
