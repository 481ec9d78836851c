//! The erasable cache of bodies.
//!
//! Each shard has a [`Shelf`]: append-only files, and an index in memory. A post has at most one
//! body there, its current one. A write is synced only by [`Shelf::persist`], a full
//! buffer drops the body, and damage costs its record, or the rest of the file if it is in a length. An *erasure* is
//! different: it overwrites the bytes in place, and [`Shelf::secure`] makes it durable.

mod debts;
mod index;
mod inventory;
mod segment;
mod shelf;
mod spent;
#[cfg(test)]
mod tests;
mod unmade;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::RwLock;

pub use self::inventory::Inventory;
pub use self::shelf::{Shelf, Ticket};
use crate::ShardId;
use crate::disk::Disk;

/// A node's shelves, under one size limit.
pub struct BodyCache {
    disk: Arc<dyn Disk>,
    limit_bytes: u64,
    /// Each file is held open.
    limit_files: u64,
    is_tended: AtomicBool,
    shelves: RwLock<BTreeMap<ShardId, Arc<Shelf>>>,
}

impl BodyCache {
    /// The cache in `disk`. It reads nothing yet.
    pub fn new(disk: Arc<dyn Disk>, limit_bytes: u64) -> Self {
        Self {
            disk,
            limit_bytes,
            limit_files: u64::MAX,
            is_tended: AtomicBool::new(false),
            shelves: RwLock::default(),
        }
    }

    /// Has it keep no more than about this many files.
    pub fn with_file_limit(mut self, limit_files: u64) -> Self {
        self.limit_files = limit_files;
        self
    }

    /// A shard's shelf. The first call lists its files, which [`BodyCache::tend`] then reads.
    pub fn shelf(&self, shard: ShardId) -> io::Result<Arc<Shelf>> {
        if let Some(shelf) = self.shelves.read().get(&shard) {
            return Ok(shelf.clone());
        }
        let mut shelves = self.shelves.write();
        if let Some(shelf) = shelves.get(&shard) {
            return Ok(shelf.clone());
        }
        let shelf = Arc::new(Shelf::open(unmade::folder(&self.disk, shard.to_string())?)?);
        shelves.insert(shard, shelf.clone());
        Ok(shelf)
    }

    /// Does the disk work that has built up, and keeps within the limit by dropping the oldest
    /// files of the largest shelf. Call it often, on a thread that may block, and again at once if
    /// it gives `true`: after a start, each call reads one more old file of each shelf.
    pub fn tend(&self) -> io::Result<bool> {
        if !self.is_tended.swap(true, Relaxed) {
            self.open_spent_shelves()?;
        }
        let shelves: Vec<_> = self.shelves.read().values().cloned().collect();
        let mut has_more = false;
        for shelf in &shelves {
            has_more |= shelf.tend()?;
        }
        while shelves.iter().map(|shelf| shelf.size_bytes()).sum::<u64>() > self.limit_bytes {
            let largest = shelves.iter().max_by_key(|shelf| shelf.size_bytes());
            largest.expect("a size needs a shelf").evict()?;
        }
        while shelves.iter().map(|shelf| shelf.file_count()).sum::<u64>() > self.limit_files {
            let fullest = shelves.iter().max_by_key(|shelf| shelf.file_count());
            fullest.expect("a file needs a shelf").evict()?;
        }
        for shelf in &shelves {
            has_more |= shelf.destroy_spent()?;
        }
        Ok(has_more)
    }

    /// The shards whose files were found damaged since the last call.
    pub fn take_damaged(&self) -> Vec<ShardId> {
        let shelves = self.shelves.read();
        let damaged = shelves.iter().filter(|(_, shelf)| shelf.take_damage());
        damaged.map(|(shard, _)| *shard).collect()
    }

    /// [Discards](Shelf::discard) every shelf, also those that nobody has asked for since the start.
    pub fn discard(&self) -> io::Result<()> {
        self.all()?.iter().try_for_each(|shelf| shelf.discard())
    }

    /// [Settles](Shelf::settle) every shelf.
    pub fn settle(&self) -> io::Result<()> {
        self.all()?.iter().try_for_each(|shelf| shelf.settle())
    }

    /// Opens every shelf that is on the disk, and names all that are open.
    pub fn open_all(&self) -> io::Result<Vec<ShardId>> {
        let names = self.disk.folders()?;
        let shards = names.iter().filter_map(|name| name.parse().ok());
        for shard in shards {
            self.shelf(ShardId(shard))?;
        }
        Ok(self.shelves.read().keys().copied().collect())
    }

    /// Every shelf, also those that nobody has asked for since the start.
    pub fn all(&self) -> io::Result<Vec<Arc<Shelf>>> {
        let shards = self.open_all()?.into_iter();
        shards.map(|shard| self.shelf(shard)).collect()
    }

    /// A shard may have left the node just before it stopped, and then nobody asks for its shelf.
    fn open_spent_shelves(&self) -> io::Result<()> {
        for name in self.disk.folders()? {
            let Ok(shard) = name.parse() else { continue };
            let files = self.disk.folder(&name)?.list()?;
            if files.iter().any(|it| spent::number_of(it).is_some()) {
                self.shelf(ShardId(shard))?;
            }
        }
        Ok(())
    }
}

impl Drop for BodyCache {
    /// Keeps the newest bodies across a restart, if that can be done.
    fn drop(&mut self) {
        self.tend().ok();
    }
}
