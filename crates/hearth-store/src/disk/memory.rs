//! A disk in memory that fails in the ways that real ones do.
//!
//! Each file has two images: what a reader sees, and what would outlast a power cut. A cut keeps a
//! seeded choice of the sectors in which they differ, and of the names that were not synced.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;

use super::{Disk, File};

/// The unit that a power cut keeps or loses whole. Far smaller than a real one, to tear more.
const SECTOR_BYTES: usize = 64;

/// A folder on a simulated disk. Clones and inner folders share the disk.
#[derive(Clone)]
pub struct MemoryDisk {
    device: Arc<Mutex<Device>>,
    prefix: String,
}

#[derive(Clone, Default)]
struct Device {
    /// Each path's inode, as readers see it.
    names: BTreeMap<String, u64>,
    /// Each path's inode when its folder was last synced.
    durable_names: BTreeMap<String, u64>,
    inodes: BTreeMap<u64, Inode>,
    next_inode: u64,
    capacity_bytes: u64,
    is_out_of_names: bool,
    /// How many more writes succeed before all find the disk full.
    writes_left: Option<u64>,
    /// How many more changes succeed before all fail.
    changes_left: Option<u64>,
    syncs: u64,
}

#[derive(Clone, Default)]
struct Inode {
    seen: Vec<u8>,
    durable: Vec<u8>,
    /// The two images agree below this offset.
    dirty_from: usize,
    born: u64,
    /// A place that cannot be read until it is written again.
    unreadable: Option<u64>,
    /// Whether writing it fails too.
    is_ruined: bool,
    /// One that will be so once the system has dropped its copy.
    rotten: Option<u64>,
}

impl Device {
    fn begin_change(&mut self) -> io::Result<()> {
        match &mut self.changes_left {
            Some(0) => return Err(io::Error::other("the simulated disk failed")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }

    fn free_bytes(&self) -> u64 {
        let sizes = self.names.values().map(|id| self.inodes[id].seen.len());
        self.capacity_bytes
            .saturating_sub(sizes.sum::<usize>() as u64)
    }
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::on(Device {
            capacity_bytes: 1 << 40,
            ..Device::default()
        })
    }
}

impl MemoryDisk {
    fn on(device: Device) -> Self {
        Self {
            device: Arc::new(Mutex::new(device)),
            prefix: String::new(),
        }
    }

    /// A block-level image of the whole disk: its files keep their fingerprints.
    pub fn image(&self) -> Self {
        Self::on(self.device.lock().clone())
    }

    /// A file-by-file copy of the whole disk: its files get new fingerprints.
    pub fn copy(&self) -> Self {
        let mut device = self.device.lock().clone();
        device.durable_names = device.names.clone();
        for inode in device.inodes.values_mut() {
            inode.durable = inode.seen.clone();
            inode.born += 1;
        }
        Self::on(device)
    }

    /// Sets the disk's size. Writes that would pass it fail with `StorageFull`.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.device.lock().capacity_bytes = capacity_bytes;
    }

    /// Sets whether a new folder fails with `StorageFull`, as on a disk with no inode left.
    pub fn set_out_of_names(&self, is_out: bool) {
        self.device.lock().is_out_of_names = is_out;
    }

    /// Lets this many more writes succeed, and fails all after them with `StorageFull`, even those
    /// in place, as a copy-on-write file system does. `None` makes room again.
    pub fn fill_after(&self, writes: Option<u64>) {
        self.device.lock().writes_left = writes;
    }

    /// Lets this many more writes, syncs and changes of name succeed, and fails all after them.
    /// `None` mends the disk.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.device.lock().changes_left = changes;
    }

    /// Fails every read of this place in a file, as a bad sector does, until it is written again.
    pub fn spoil_sector(&self, name: &str, offset: u64) {
        let device = &mut *self.device.lock();
        let inode = device.inodes.get_mut(&device.names[&self.path(name)]);
        inode.expect("a name has its file").unreadable = Some(offset);
    }

    /// The same for good: writes of that place fail too.
    pub fn ruin_sector(&self, name: &str, offset: u64) {
        self.spoil_sector(name, offset);
        let device = &mut *self.device.lock();
        let inode = device.inodes.get_mut(&device.names[&self.path(name)]);
        inode.expect("a name has its file").is_ruined = true;
    }

    /// A spoilt sector of which readers go on getting the system's copy until it is [dropped](File::uncache).
    pub fn spoil_cached_sector(&self, name: &str, offset: u64) {
        let device = &mut *self.device.lock();
        let inode = device.inodes.get_mut(&device.names[&self.path(name)]);
        inode.expect("a name has its file").rotten = Some(offset);
    }

    /// How many syncs of files and folders it has made.
    pub fn syncs(&self) -> u64 {
        self.device.lock().syncs
    }

    /// The path of every file on the disk. They can be opened through the outermost folder.
    pub fn paths(&self) -> Vec<String> {
        self.device.lock().names.keys().cloned().collect()
    }

    /// Cuts the power: any part of what was not synced is lost. No file may be open.
    pub fn lose_power(&self, rng: &mut impl Rng) {
        let device = &mut *self.device.lock();
        let mut names = device.durable_names.clone();
        if rng.random() {
            names = device.names.clone();
        }
        device
            .inodes
            .retain(|id, _| names.values().any(|n| n == id));
        device.durable_names = names.clone();
        device.names = names;
        for inode in device.inodes.values_mut() {
            let (old, new) = (inode.durable.len(), inode.seen.len());
            let size = rng.random_range(old.min(new)..=old.max(new));
            let size = [old, new, size][rng.random_range(0..3)];
            let kept_share = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)];
            inode.durable.resize(size, 0);
            let first = inode.dirty_from / SECTOR_BYTES * SECTOR_BYTES;
            for start in (first..size.min(new)).step_by(SECTOR_BYTES) {
                let end = (start + SECTOR_BYTES).min(size).min(new);
                if rng.random_bool(kept_share) {
                    inode.durable[start..end].copy_from_slice(&inode.seen[start..end]);
                }
            }
            inode.seen = inode.durable.clone();
            inode.dirty_from = size;
        }
    }

    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn name_of<'a>(&self, path: &'a str) -> Option<&'a str> {
        let name = path.strip_prefix(&self.prefix)?;
        (!name.contains('/')).then_some(name)
    }

    fn file(&self, id: u64) -> Box<dyn File> {
        let device = self.device.clone();
        Box::new(MemoryFile { device, id })
    }
}

impl Disk for MemoryDisk {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        if self.device.lock().is_out_of_names && !self.folders()?.iter().any(|it| it == name) {
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(Arc::new(Self {
            device: self.device.clone(),
            prefix: self.path(name) + "/",
        }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let device = self.device.lock();
        let names = device.names.keys().filter_map(|path| self.name_of(path));
        Ok(names.map(str::to_owned).collect())
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        let (paths, inside) = (self.paths(), self.path(""));
        let folder = |path: &String| Some(path.strip_prefix(&inside)?.split_once('/')?.0.into());
        let mut names: Vec<String> = paths.iter().filter_map(folder).collect();
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut device = self.device.lock();
        device.begin_change()?;
        device.next_inode += 1;
        let id = device.next_inode;
        device.inodes.insert(id, Inode::default());
        device.names.insert(self.path(name), id);
        Ok(self.file(id))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let id = self.device.lock().names.get(&self.path(name)).copied();
        Ok(self.file(id.ok_or(ErrorKind::NotFound)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.device.lock();
        device.begin_change()?;
        let id = device.names.remove(&self.path(from));
        let id = id.ok_or(ErrorKind::NotFound)?;
        device.names.insert(self.path(to), id);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut device = self.device.lock();
        device.begin_change()?;
        let removed = device.names.remove(&self.path(name));
        removed.map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        let device = &mut *self.device.lock();
        device.begin_change()?;
        device.syncs += 1;
        let is_mine = |path: &str| self.name_of(path).is_some();
        device.durable_names.retain(|path, _| !is_mine(path));
        for (path, id) in device.names.iter().filter(|(path, _)| is_mine(path)) {
            device.durable_names.insert(path.clone(), *id);
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.device.lock().free_bytes())
    }
}

struct MemoryFile {
    device: Arc<Mutex<Device>>,
    id: u64,
}

impl MemoryFile {
    fn look<T>(&self, look: impl FnOnce(&Inode) -> io::Result<T>) -> io::Result<T> {
        let device = self.device.lock();
        look(device.inodes.get(&self.id).ok_or(ErrorKind::NotFound)?)
    }

    /// Runs `change` on the inode and the disk's free bytes.
    fn change(&self, change: impl FnOnce(&mut Inode, u64) -> io::Result<()>) -> io::Result<()> {
        let mut device = self.device.lock();
        device.begin_change()?;
        let free_bytes = device.free_bytes();
        let inode = device.inodes.get_mut(&self.id);
        change(inode.ok_or(ErrorKind::NotFound)?, free_bytes)
    }
}

impl File for MemoryFile {
    fn uncache(&self, offset: u64, size_bytes: u64) {
        if let Some(inode) = self.device.lock().inodes.get_mut(&self.id) {
            let shown = inode
                .rotten
                .take_if(|at| (offset..offset + size_bytes).contains(at));
            inode.unreadable = inode.unreadable.or(shown);
        }
    }

    fn size_bytes(&self) -> io::Result<u64> {
        self.look(|inode| Ok(inode.seen.len() as u64))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.look(|inode| {
            let place = offset..offset + buffer.len() as u64;
            if inode.unreadable.is_some_and(|at| place.contains(&at)) {
                return Err(rustix::io::Errno::IO.into());
            }
            let bytes = inode
                .seen
                .get(offset as usize..offset as usize + buffer.len());
            buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
            Ok(())
        })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if let Some(left) = &mut self.device.lock().writes_left {
            *left = left.checked_sub(1).ok_or(ErrorKind::StorageFull)?;
        }
        self.change(|inode, free_bytes| {
            let place = offset..offset + bytes.len() as u64;
            if inode.is_ruined && inode.unreadable.is_some_and(|at| place.contains(&at)) {
                return Err(rustix::io::Errno::IO.into());
            }
            inode.unreadable.take_if(|at| place.contains(at));
            let (start, size) = (offset as usize, inode.seen.len());
            let room = (size + free_bytes as usize).saturating_sub(start);
            if start > size + free_bytes as usize {
                return Err(ErrorKind::StorageFull.into());
            }
            let end = start + bytes.len().min(room);
            inode.dirty_from = inode.dirty_from.min(start).min(size);
            inode.seen.resize(size.max(end), 0);
            inode.seen[start..end].copy_from_slice(&bytes[..end - start]);
            if room < bytes.len() {
                return Err(ErrorKind::StorageFull.into());
            }
            Ok(())
        })
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.change(|inode, _| {
            let size = size_bytes as usize;
            inode.dirty_from = inode.dirty_from.min(size).min(inode.seen.len());
            inode.seen.resize(size, 0);
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.device.lock().syncs += 1;
        self.change(|inode, _| {
            let clean = inode.dirty_from.min(inode.durable.len());
            inode.durable.truncate(clean);
            inode.durable.extend_from_slice(&inode.seen[clean..]);
            inode.dirty_from = inode.seen.len();
            Ok(())
        })
    }

    fn fingerprint(&self) -> io::Result<u128> {
        self.look(|inode| Ok(u128::from(self.id) << 64 | u128::from(inode.born)))
    }
}
