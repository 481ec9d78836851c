//! The erasable cache of bodies.
//!
//! Each shard has a [`Shelf`]: append-only files, and an index in memory. A post has at most one
//! body there, its current one. A write is synced only by [`Shelf::sync`], a full
//! buffer refuses the body, and damage costs the records that it lies in. An *erasure* is
//! different: it overwrites the bytes in place, and [`Shelf::secure`] makes it durable. Nothing is
//! *evicted*, which is to give it up for its room, but by [`BodyCache::shrink`].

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

mod closed;
mod debts;
mod evicted;
mod index;
mod inventory;
mod journal;
mod label;
mod outage;
mod reading;
mod remade;
mod segment;
mod shares;
mod shelf;
mod shrink;
mod spent;
#[cfg(test)]
mod tests;
mod unmade;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use hearth_core::EditId;
use parking_lot::{Mutex, RwLock};

pub use self::inventory::Inventory;
pub use self::journal::Journal;
pub use self::label::Label;
pub use self::shelf::{Extent, Holding, Late, Shelf, ShelfMemory, Ticket};
use self::shrink::Plan;
use crate::ShardId;
use crate::disk::Disk;

/// What a cache holds, and has given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The length of its files, with the erased records that are still in them.
    pub size_bytes: u64,
    /// The bodies that it holds.
    pub bodies: u64,
    /// The bodies that it has evicted, also before the start.
    pub evicted: u64,
    /// The files that it has given up, and that wait to be overwritten.
    pub spent_files: u64,
    /// The files that may hold erased bodies, since overwriting them has failed so far.
    pub unerased_files: u64,
}

/// A node's shelves.
pub struct BodyCache {
    disk: Arc<dyn Disk>,
    limit_files: u64,
    overdue: shelf::Overdue,
    shelves: RwLock<BTreeMap<ShardId, Arc<Shelf>>>,
    /// The shard and the file that the scrub goes on with.
    unscrubbed: Mutex<(ShardId, u32)>,
}

impl BodyCache {
    /// The cache in `disk`, which holds no more than about `limit_files` open. It opens each shelf's files, which
    /// [`BodyCache::tend`] then reads.
    pub fn open(disk: Arc<dyn Disk>, limit_files: u64) -> io::Result<Self> {
        let this = Self {
            disk: Arc::new(remade::Remade(disk)),
            limit_files,
            overdue: Default::default(),
            shelves: RwLock::default(),
            unscrubbed: Mutex::new((ShardId(0), 0)),
        };
        this.open_all()?;
        Ok(this)
    }

    /// Opens each folder that has no shelf yet. After the start, only someone else can have made one.
    pub fn open_all(&self) -> io::Result<()> {
        let mut open_files = self.all().iter().map(|it| it.open_files()).sum();
        let names = self.disk.folders()?;
        for shard in names.iter().filter_map(|it| it.parse().ok().map(ShardId)) {
            if self.shelves.read().contains_key(&shard) {
                continue;
            }
            let folder = self.disk.folder(&shard.to_string())?;
            let shelf = Arc::new(Shelf::open(folder, self.overdue.clone())?);
            shelf.open_unread(self.limit_files.saturating_sub(open_files));
            open_files += shelf.open_files();
            self.shelves.write().entry(shard).or_insert(shelf.clone());
        }
        Ok(())
    }

    /// A shard's shelf, which is new and empty if it had none. This touches no disk.
    pub fn shelf(&self, shard: ShardId) -> Arc<Shelf> {
        if let Some(shelf) = self.shelves.read().get(&shard) {
            return shelf.clone();
        }
        let new = || {
            let folder = unmade::folder(&self.disk, shard.to_string());
            Arc::new(Shelf::empty(folder, self.overdue.clone()))
        };
        self.shelves
            .write()
            .entry(shard)
            .or_insert_with(new)
            .clone()
    }

    /// The shards that have a shelf.
    pub fn shards(&self) -> Vec<ShardId> {
        self.shelves.read().keys().copied().collect()
    }

    /// Every shelf.
    pub fn all(&self) -> Vec<Arc<Shelf>> {
        self.shelves.read().values().cloned().collect()
    }

    /// Does the disk work that has built up. Call it often, on a thread that may block, and again at
    /// once if it gives `true`: after a start, each call reads one more old file of each shelf.
    pub fn tend(&self) -> io::Result<bool> {
        let shelves = self.all();
        let mut has_more = false;
        for shelf in &shelves {
            has_more |= shelf.tend()?;
        }
        let open_files: u64 = shelves.iter().map(|shelf| shelf.open_files()).sum();
        for _ in self.limit_files..open_files {
            let fullest = shelves.iter().max_by_key(|shelf| shelf.open_files());
            fullest.and_then(|shelf| shelf.close_a_file());
        }
        for shelf in &shelves {
            has_more |= shelf.destroy_spent()?;
        }
        Ok(has_more)
    }

    /// Moves the bodies out of the files that were deleted, or are known to be damaged.
    pub fn replace_unfit(&self) -> io::Result<()> {
        self.all()
            .iter()
            .try_for_each(|shelf| shelf.replace_unfit())
    }

    /// Checks the next files until it has read `bytes`, and says whether that ended a round of all.
    pub fn scrub(&self, mut bytes: usize) -> io::Result<bool> {
        let mut next = self.unscrubbed.lock();
        self.replace_unfit()?;
        let shelves = self.shelves.read().clone().split_off(&next.0);
        for (shard, shelf) in shelves {
            *next = (*next).max((shard, 0));
            while let Some((number, read)) = shelf.scrub(next.1)? {
                (next.1, bytes) = (number + 1, bytes.saturating_sub(read));
                if bytes == 0 {
                    return Ok(false);
                }
            }
        }
        *next = (ShardId(0), 0);
        Ok(true)
    }

    /// What the open shelves hold, as far as their files have been read.
    pub fn usage(&self) -> Usage {
        let add = |all: Usage, one: Usage| Usage {
            size_bytes: all.size_bytes + one.size_bytes,
            bodies: all.bodies + one.bodies,
            evicted: all.evicted + one.evicted,
            spent_files: all.spent_files + one.spent_files,
            unerased_files: all.unerased_files + one.unerased_files,
        };
        let shelves = self.shelves.read();
        shelves
            .values()
            .map(|it| it.usage())
            .fold(Usage::default(), add)
    }

    /// Brings the files under `limit_bytes`, if they are over it. Erased records go first. Then the
    /// group and the member who use most give up their oldest bodies, and last those that `pinned`
    /// names. This may take long, so call it on a thread of its own.
    ///
    /// A shelf is left out, and does not count, while it has unread files or `pinned` cannot tell.
    pub fn shrink(
        &self,
        limit_bytes: u64,
        pinned: impl Fn(ShardId) -> Option<Vec<EditId>>,
    ) -> io::Result<()> {
        if self.usage().size_bytes <= limit_bytes {
            return Ok(());
        }
        let mut shelves = self.shelves.read().clone();
        shelves.retain(|_, shelf| shelf.is_indexed());
        let plan = |(shard, shelf)| Some(Plan::new(shelf, &pinned(shard)?));
        shrink::shrink(shelves.into_iter().filter_map(plan).collect(), limit_bytes)
    }

    /// The shards whose files were found damaged since the last call.
    pub fn take_damaged(&self) -> Vec<ShardId> {
        let shelves = self.shelves.read();
        let damaged = shelves.iter().filter(|(_, shelf)| shelf.take_damage());
        damaged.map(|(shard, _)| *shard).collect()
    }

    /// [Discards](Shelf::discard) every shelf.
    pub fn discard(&self) -> io::Result<()> {
        self.all().iter().try_for_each(|shelf| shelf.discard())
    }

    /// [Settles](Shelf::settle) every shelf, and says whether all could be.
    pub fn settle(&self) -> io::Result<bool> {
        (self.all().iter()).try_fold(true, |is_clear, shelf| Ok(shelf.settle()? && is_clear))
    }
}

impl Drop for BodyCache {
    /// Keeps the newest bodies across a restart, and those of deleted files, if that can be done.
    fn drop(&mut self) {
        self.tend().ok();
        self.replace_unfit().ok();
    }
}
