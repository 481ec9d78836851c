//! One copy of one shard on disk, and what every thread that reads it shares.

use std::sync::atomic::AtomicIsize;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use hearth_core::{Did, GroupId, Hash, Page, PageKey};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::dead_ends::AllDeadEnds;
use super::folder::{self, Name};
use super::keys::{self, GroupKeys, GroupNo, SpaceNo};
use super::mend::Gap;
use super::rows::{GroupRow, Head};
use super::sheaf::Stack;
use super::stopped::Stops;
use super::stored::Stored;
use crate::disk::Disk;
use crate::file::BlockFile;
use crate::layers::{Layer, Recent, Rows, Span};
use crate::log::block::{Device, DeviceNo, Devices};
use crate::{Error, ShardId, codec};

/// Devices' authors are cached in shelves, so that the few look-ups for shelves stay in the
/// processor's cache during a replay.
const SHELF_DEVICES: usize = 64;
/// About 40 MB.
const CACHED_SHELVES: usize = 8_000;
/// About 20 MB.
const CACHED_TIMELINES: usize = 2_000;

/// What all of a node's spaces share. Its caches hold only what never changes.
pub(super) struct Commons {
    pub(super) disk: Arc<dyn Disk>,
    /// About how much memory the young generations of all groups' caches take.
    pub(super) young_bytes: AtomicIsize,
    pub(super) verdicts: Mutex<Stack>,
    pub(super) timelines: Cache<(GroupKeys, PageKey, usize), Arc<Page>>,
    authors: Cache<(GroupKeys, usize), Arc<[OnceLock<Did>; SHELF_DEVICES]>>,
    /// Layers that were merged away. Closing a large one is slow, so no reader should be the last
    /// to hold it.
    pub(super) retired: Mutex<Vec<Arc<Layer>>>,
    pub(super) dead_ends: Mutex<AllDeadEnds>,
}

impl Commons {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            young_bytes: AtomicIsize::new(0),
            verdicts: Mutex::default(),
            timelines: Cache::new(CACHED_TIMELINES),
            authors: Cache::new(CACHED_SHELVES),
            retired: Mutex::default(),
            dead_ends: Mutex::default(),
        }
    }
}

/// One file of blocks, and one stack of layers.
pub(super) struct Space {
    pub(super) shard: ShardId,
    pub(super) number: SpaceNo,
    /// Names it in the caches. It differs from `number` once the same files are opened again.
    pub(super) cached_as: SpaceNo,
    pub(super) commons: Arc<Commons>,
    /// The first flush makes it.
    log: OnceLock<BlockFile>,
    rows: Mutex<Arc<Rows>>,
    /// Each is taken out only after the rows have it.
    pub(super) unflushed_devices: Mutex<HashMap<(GroupKeys, DeviceNo), Arc<Device>>>,
    /// Why this copy cannot go on. After it is set, nothing here is used.
    pub(super) damage: OnceLock<&'static str>,
    /// The first damage that a read met. That read failed, but all else is as right as it was.
    pub(super) flaw: Mutex<Option<&'static str>>,
    /// The bad blocks that the last pass of mending left.
    pub(super) holes: Mutex<Vec<Gap>>,
    /// Whether no node has anything better for them.
    pub(super) is_written_off: Mutex<bool>,
    /// The pages that applying [goes on without](super::lost_pages).
    pub(super) lost_pages: OnceLock<Vec<(GroupNo, PageKey)>>,
    pub(super) stops: Stops,
    /// The sum of all commands' results.
    pub(super) results: Mutex<Hash>,
    /// The group whose edit or flush could not go on.
    pub(super) culprit: OnceLock<GroupId>,
}

impl Space {
    pub(super) fn new(shard: ShardId, number: SpaceNo, commons: &Arc<Commons>) -> Self {
        Self {
            shard,
            number,
            cached_as: number,
            commons: commons.clone(),
            log: OnceLock::new(),
            rows: Mutex::default(),
            unflushed_devices: Mutex::default(),
            damage: OnceLock::new(),
            flaw: Mutex::default(),
            holes: Mutex::default(),
            is_written_off: Mutex::default(),
            lost_pages: OnceLock::new(),
            stops: Stops::default(),
            results: Mutex::new(Hash([0; 32])),
            culprit: OnceLock::new(),
        }
    }

    /// Opens a new space's log, which is now called `log`, and its layers among `names`. Returns
    /// their last checkpoint, and removes what an unfinished flush or merge left.
    pub(super) fn recover(&self, log: &str, names: &[Name]) -> Result<Head, Error> {
        const MISSING: Error = Error::Damaged("a layer of rows is missing");
        let disk = &*self.commons.disk;
        let names = (names.iter()).filter(|name| name.is_in(self.shard, self.number));
        let mut names: Vec<_> = names.filter(|name| name.text != log).collect();
        names.sort_by_key(|name| name.span().map(|it| (it.after, u64::MAX - it.index)));
        let (mut rows, mut index, mut left_over) = (Rows::default(), 0, Vec::new());
        for name in names {
            match name.span().filter(|span| span.index > index) {
                Some(span) if span.after == index => {
                    rows = rows.with(Layer::open(BlockFile::open(disk, &name.text)?, span)?);
                    index = span.index;
                }
                Some(_) => return Err(MISSING),
                None => left_over.push(&name.text),
            }
        }
        let (head, stops) = Head::decode(&rows.0.last().ok_or(MISSING)?.note)?;
        // Formats up to 6 end before the sum.
        let results = self.stops.decode(stops)?.try_into();
        *self.results.lock() = Hash(results.unwrap_or_default());
        let log = BlockFile::open(disk, log)?;
        if head.index != index || log.size_bytes()? < head.log.size_bytes {
            return Err(Error::Damaged("the log's file is too short"));
        }
        for name in left_over {
            folder::remove(disk, name)?;
        }
        self.log.get_or_init(|| log);
        *self.rows.lock() = Arc::new(rows);
        Ok(head)
    }

    /// Does `work` that the copy cannot go on without, unless it is damaged already.
    pub(super) fn guard<T>(&self, work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        let result = self.read(work);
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
            self.flaw.lock().get_or_insert(why);
        }
        result
    }

    pub(super) fn check(&self) -> Result<(), Error> {
        self.damage
            .get()
            .map_or(Ok(()), |why| Err(Error::Damaged(why)))
    }

    pub(super) fn log(&self) -> Result<&BlockFile, Error> {
        let log = self.log.get();
        log.ok_or(Error::Damaged("the log's file is missing"))
    }

    /// The log's file, which is made if there is none yet. The round syncs its name.
    pub(super) fn log_to_write(&self) -> Result<&BlockFile, Error> {
        if self.log.get().is_none() {
            let disk = &*self.commons.disk;
            let log = BlockFile::create(disk, &folder::log(self.shard, self.number))?;
            self.log.get_or_init(|| log);
        }
        self.log()
    }

    /// The rows as the last flush left them. This never waits for the disk.
    pub(super) fn rows(&self) -> Arc<Rows> {
        self.rows.lock().clone()
    }

    /// The files that are in use up to `head`, each with its name and how much of it is real.
    pub(super) fn files(&self, head: Head) -> Vec<(String, BlockFile, u64)> {
        let layer = |it: &Arc<Layer>| {
            let name = self.name(it.span, folder::LAYER);
            (name, it.file.clone(), it.extent.size_bytes)
        };
        let name = folder::log(self.shard, self.number);
        let log = (self.log.get()).map(|log| (name, log.clone(), head.log.size_bytes));
        self.rows().0.iter().map(layer).chain(log).collect()
    }

    /// Makes an empty file for a layer.
    pub(super) fn draft(&self, span: Span) -> std::io::Result<BlockFile> {
        BlockFile::create(&*self.commons.disk, &self.name(span, folder::DRAFT))
    }

    pub(super) fn drop_draft(&self, span: Span) -> std::io::Result<()> {
        folder::remove(&*self.commons.disk, &self.name(span, folder::DRAFT))
    }

    /// Makes a durable layer visible, in the place of any layers that it covers.
    pub(super) fn add(&self, layer: Layer) -> std::io::Result<()> {
        let (disk, span, before) = (&*self.commons.disk, layer.span, self.rows());
        *self.rows.lock() = Arc::new(before.with(layer));
        for old in before.0.iter().filter(|old| span.covers(old.span)) {
            self.commons.retired.lock().push(old.clone());
            folder::remove(disk, &self.name(old.span, folder::LAYER))?;
        }
        Ok(())
    }

    /// Removes the space's files.
    pub(super) fn erase(&self) -> std::io::Result<()> {
        folder::erase(&*self.commons.disk, &[(self.shard, self.number)])
    }

    pub(super) fn name(&self, span: Span, kind: &str) -> String {
        folder::layer(self.shard, self.number, span, kind)
    }

    pub(super) fn keys(&self, group: GroupNo) -> GroupKeys {
        let space = self.cached_as;
        GroupKeys { space, group }
    }

    /// A group as the newest flush left it.
    pub(super) fn stored(&self, group: GroupNo) -> Stored<'_> {
        Stored::new(self, self.rows(), group)
    }

    /// A group's head, if it has been flushed.
    pub(super) fn group(&self, rows: &Rows, id: &GroupId) -> Result<Option<GroupRow>, Error> {
        let row = rows.get(&keys::group(id), &mut Recent::default())?;
        row.map(|row| GroupRow::decode(&row)).transpose()
    }
}

/// This finds unflushed devices too.
impl Devices for Stored<'_> {
    fn device(&self, number: DeviceNo) -> Result<Arc<Device>, Error> {
        let unflushed = &self.space.unflushed_devices;
        if let Some(device) = unflushed.lock().get(&(self.keys, number)) {
            return Ok(device.clone());
        }
        let newest = self.space.stored(self.keys.group);
        let row = newest.get(&self.keys.device(number))?;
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
