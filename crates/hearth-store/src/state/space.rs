//! One copy of one shard on disk, and what every thread that reads it shares.

use std::sync::atomic::AtomicIsize;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use hearth_core::{Did, GroupId, Page, PageKey};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::keys::{self, GroupKeys, GroupNo, SpaceNo};
use super::rows::GroupRow;
use super::stored::Stored;
use crate::disk::Disk;
use crate::log::block::{Device, DeviceNo, Devices};
use crate::log::file::BlockFile;
use crate::tables::{Snapshot, Table, Tables};
use crate::{Error, codec};

/// Devices' authors are cached in shelves, so that the few look-ups for shelves stay in the
/// processor's cache during a replay.
const SHELF_DEVICES: usize = 64;
/// About 40 MB.
const CACHED_SHELVES: usize = 8_000;
/// About 20 MB.
const CACHED_TIMELINES: usize = 2_000;

/// What all of a node's spaces share. Its caches hold only what never changes.
pub(super) struct Commons {
    pub(super) tables: Arc<dyn Tables>,
    pub(super) disk: Arc<dyn Disk>,
    /// About how much memory the young generations of all groups' caches take.
    pub(super) young_bytes: AtomicIsize,
    pub(super) timelines: Cache<(GroupKeys, PageKey, usize), Arc<Page>>,
    authors: Cache<(GroupKeys, usize), Arc<[OnceLock<Did>; SHELF_DEVICES]>>,
}

impl Commons {
    pub(super) fn new(tables: Arc<dyn Tables>, disk: Arc<dyn Disk>) -> Self {
        Self {
            tables,
            disk,
            young_bytes: AtomicIsize::new(0),
            timelines: Cache::new(CACHED_TIMELINES),
            authors: Cache::new(CACHED_SHELVES),
        }
    }
}

/// One prefix in every table, and one file of blocks.
pub(super) struct Space {
    pub(super) number: SpaceNo,
    pub(super) commons: Arc<Commons>,
    pub(super) file: BlockFile,
    /// Each is taken out only after the tables have it.
    pub(super) unflushed_devices: Mutex<HashMap<(GroupKeys, DeviceNo), Arc<Device>>>,
    /// Why this copy cannot go on. After it is set, nothing here is used.
    pub(super) damage: OnceLock<&'static str>,
    /// The first damage that a read met. That read failed, but all else is as right as it was.
    pub(super) flaw: OnceLock<&'static str>,
}

impl Space {
    pub(super) fn new(number: SpaceNo, commons: &Arc<Commons>) -> Self {
        Self {
            number,
            commons: commons.clone(),
            file: BlockFile::new(commons.disk.clone(), format!("{number:08}.blocks")),
            unflushed_devices: Mutex::default(),
            damage: OnceLock::new(),
            flaw: OnceLock::new(),
        }
    }

    /// Does `work` that the copy cannot go on without, unless it is damaged already.
    pub(super) fn guard<T>(&self, work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        self.check()?;
        let result = work();
        if let Err(Error::Damaged(why)) = result {
            self.damage.get_or_init(|| why);
        }
        result
    }

    /// Does `read` unless the copy is damaged, and remembers any flaw that it meets.
    pub(super) fn read<T>(&self, read: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        self.check()?;
        let result = read();
        if let Err(Error::Damaged(why)) = result {
            self.flaw.get_or_init(|| why);
        }
        result
    }

    pub(super) fn check(&self) -> Result<(), Error> {
        self.damage
            .get()
            .map_or(Ok(()), |why| Err(Error::Damaged(why)))
    }

    pub(super) fn rows(&self) -> Arc<dyn Snapshot> {
        self.commons.tables.snapshot()
    }

    pub(super) fn keys(&self, group: GroupNo) -> GroupKeys {
        let space = self.number;
        GroupKeys { space, group }
    }

    /// A group as the newest flush left it.
    pub(super) fn stored(&self, group: GroupNo) -> Stored<'_> {
        Stored::new(self, self.rows(), group)
    }

    /// A group's head, if it has been flushed.
    pub(super) fn group(
        &self,
        rows: &dyn Snapshot,
        id: &GroupId,
    ) -> Result<Option<GroupRow>, Error> {
        let row = rows.get(Table::Groups, &keys::group(self.number, id))?;
        row.map(|row| codec::decode(&row)).transpose()
    }
}

/// This finds unflushed devices too.
impl Devices for Stored<'_> {
    fn device(&self, number: DeviceNo) -> Result<Arc<Device>, Error> {
        if let Some(device) = self
            .space
            .unflushed_devices
            .lock()
            .get(&(self.keys, number))
        {
            return Ok(device.clone());
        }
        let row = self
            .space
            .rows()
            .get(Table::Groups, &self.keys.device(number))?;
        codec::decode(&row.ok_or(Error::Damaged("a device is missing"))?)
    }

    fn author(&self, number: DeviceNo) -> Result<Did, Error> {
        let shelves = &self.space.commons.authors;
        let name = (self.keys, number as usize / SHELF_DEVICES);
        let shelf = shelves.get(&name).unwrap_or_else(|| {
            let shelf = Arc::new([const { OnceLock::new() }; SHELF_DEVICES]);
            shelves.insert(name, shelf.clone());
            shelf
        });
        let place = &shelf[number as usize % SHELF_DEVICES];
        match place.get() {
            Some(author) => Ok(*author),
            None => self
                .device(number)
                .map(|device| *place.get_or_init(|| device.author)),
        }
    }
}
