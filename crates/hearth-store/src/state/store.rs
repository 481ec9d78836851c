//! A node's spaces: which one holds each shard, and clearing away the rest.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use super::folder::{self, Name};
use super::recovery;
use super::redo::{Redo, Written};
use super::rows::Head;
use super::shard::Shard;
use super::space::{Commons, Space};
use super::unwritten::Unwritten;
use crate::disk::Disk;
use crate::{Error, ShardId};

/// This part of the caches' budget is for verdicts that are stored already.
const VERDICT_PARTS: usize = 8;

/// All the state that a node keeps. One thread at a time may flush, merge, import and discard.
pub struct Store {
    pub(super) commons: Arc<Commons>,
    pub(super) redo: Mutex<Redo>,
    next_space: AtomicU32,
}

impl Store {
    /// Recovers every shard as of its last flush. One that cannot be opened is left out.
    pub fn open(disk: Arc<dyn Disk>) -> Result<(Self, BTreeMap<ShardId, Shard>), Error> {
        // A process that was killed may have renamed a layer and not synced.
        disk.sync()?;
        let disk = Arc::new(Unwritten::new(disk));
        let (redo, replayed) = Redo::replay(disk.clone())?;
        let mut names = Name::list(&*disk)?;
        names.sort_by_key(Name::space);
        let store = Self {
            next_space: AtomicU32::new(names.last().and_then(Name::space).unwrap_or(0) + 1),
            commons: Arc::new(Commons::new(disk.clone())),
            redo: Mutex::new(redo),
        };
        let shards = recovery::recover(&store.commons, &names)?;
        let files = shards.values().flat_map(|it| it.space.files(it.head()));
        let in_use = files.filter_map(|(name, file, real_bytes)| {
            let place = replayed.get(&name)?;
            let place = place.start.min(real_bytes)..place.end.min(real_bytes);
            Some(Written { name, file, place })
        });
        store.redo.lock().resume(&Vec::from_iter(in_use))?;
        shards.values().try_for_each(Shard::review_dead_ends)?;
        Ok((store, shards))
    }

    /// A shard with no groups, in a space of its own. It is stored by its first flush.
    pub fn empty_shard(&self, id: ShardId) -> Shard {
        Shard::new(self.new_space(id), Head::default())
    }

    /// A damaged copy as its files have it, with nothing of what was in memory.
    pub fn reopen(&self, old: &Shard) -> Result<Shard, Error> {
        let (id, number) = (old.space.shard, old.space.number);
        let mut space = self.new_space(id);
        space.number = number;
        let head = space.recover(&folder::log(id, number), &Name::list(&*self.commons.disk)?)?;
        let new = Shard::new(space, head);
        if old.is_written_off() {
            new.give_up_pages(old)?;
        }
        Ok(new)
    }

    /// Erases a shard's copy, durably. Files of the shard that could not be opened are set aside.
    pub fn discard(&self, shard: &Shard) -> io::Result<()> {
        shard.condemn("it is being replaced");
        shard.space.erase()?;
        folder::set_aside(&*self.commons.disk, shard.space.shard, |_| true)
    }

    /// Sets aside the files that could not be opened, now that `shard` has taken their place.
    pub fn set_aside_others(&self, shard: &Shard) -> io::Result<()> {
        let space = &shard.space;
        folder::set_aside(&*self.commons.disk, space.shard, |it| it != space.number)
    }

    /// Keeps all of a shard's files for the operator, durably, with the `items` that follow them.
    pub fn set_aside(&self, shard: &Shard, items: &[u8]) -> io::Result<()> {
        let (disk, space) = (&*self.commons.disk, &shard.space);
        shard.condemn("it is being replaced");
        if !items.is_empty() {
            let file = disk.create(&folder::items(space.shard, space.number))?;
            file.write_at(0, items)?;
            file.sync()?;
            disk.sync()?;
        }
        folder::set_aside(disk, space.shard, |_| true)
    }

    /// Forgets what has not been used lately, if the caches are near `budget_bytes`.
    pub fn trim(&self, budget_bytes: usize, shards: impl Iterator<Item = Arc<Shard>>) {
        let (commons, verdict_bytes) = (&self.commons, budget_bytes / VERDICT_PARTS);
        let mut retired = commons.retired.lock();
        retired.retain(|layer| Arc::strong_count(layer) > 1);
        drop(retired);
        commons.verdicts.lock().trim(verdict_bytes);
        let young_bytes = &commons.young_bytes;
        if young_bytes.load(Relaxed) >= ((budget_bytes - verdict_bytes) / 2) as isize {
            young_bytes.store(0, Relaxed);
            young_bytes.fetch_add(shards.map(|shard| shard.age() as isize).sum(), Relaxed);
        }
    }

    pub(super) fn new_space(&self, id: ShardId) -> Space {
        Space::new(id, self.next_space.fetch_add(1, Relaxed), &self.commons)
    }
}
