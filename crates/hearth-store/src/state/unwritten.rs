//! Records of a [redo file](super::redo) that a start found no room to write to their files.
//!
//! A power cut takes back the room of bytes that were not synced, and something else may have it by the next
//! start. The node must run all the same. So those bytes stay in memory, and their files are read as if
//! they had them, until there is room.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use crate::disk::{Disk, File};

/// The state's folder, as it will be once those records are written.
pub(super) struct Unwritten {
    disk: Arc<dyn Disk>,
    files: Mutex<BTreeMap<String, Patched>>,
}

/// A file, and the bytes that it lacks with their places, oldest first.
#[derive(Clone)]
struct Patched(Arc<(Box<dyn File>, Patches)>);

type Patches = RwLock<Vec<(u64, Vec<u8>)>>;

impl Unwritten {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        let files = Mutex::default();
        Self { disk, files }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.files.lock().is_empty()
    }

    pub(super) fn has(&self, name: &str) -> bool {
        self.files.lock().contains_key(name)
    }

    /// Has the file be read with these bytes at `start`.
    pub(super) fn keep(&self, name: &str, start: u64, bytes: &[u8]) -> io::Result<()> {
        let (file, mut files) = (self.disk.open(name)?, self.files.lock());
        let new = || Patched(Arc::new((file, RwLock::default())));
        let patched = files.entry(name.into()).or_insert_with(new);
        patched.0.1.write().push((start, bytes.into()));
        Ok(())
    }

    /// Writes all that it has kept, or fails. It syncs nothing.
    pub(super) fn write_out(&self) -> io::Result<()> {
        let mut files = self.files.lock();
        while let Some(file) = files.first_entry() {
            file.get().write_out()?;
            file.remove();
        }
        Ok(())
    }
}

impl Disk for Unwritten {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        self.disk.folder(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.disk.folders()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        (self.disk.create(name)).inspect(|_| drop(self.files.lock().remove(name)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let patched = self.files.lock().get(name).cloned();
        patched.map_or_else(|| self.disk.open(name), |it| Ok(Box::new(it)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)?;
        let mut files = self.files.lock();
        files.remove(to);
        let moved = files.remove(from);
        files.extend(moved.map(|it| (to.into(), it)));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        (self.disk.remove(name)).inspect(|()| drop(self.files.lock().remove(name)))
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn remake(&self) -> io::Result<()> {
        self.disk.remake()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

impl Patched {
    /// Gives the file itself, once it has all its bytes.
    fn write_out(&self) -> io::Result<&dyn File> {
        let (file, mut patches) = (&*self.0.0, self.0.1.write());
        (patches.iter()).try_for_each(|(start, bytes)| file.write_at(*start, bytes))?;
        *patches = Vec::new();
        Ok(file)
    }
}

impl File for Patched {
    fn size_bytes(&self) -> io::Result<u64> {
        let patches = self.0.1.read();
        let ends = patches.iter().map(|(at, bytes)| at + bytes.len() as u64);
        Ok(ends.fold(self.0.0.size_bytes()?, u64::max))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let end = offset + buffer.len() as u64;
        if end > self.size_bytes()? {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let (file, patches) = (&self.0.0, self.0.1.read());
        let own_bytes = file.size_bytes()?.clamp(offset, end) - offset;
        let (own, rest) = buffer.split_at_mut(own_bytes as usize);
        if !own.is_empty() {
            file.read_at(offset, own)?;
        }
        rest.fill(0);
        for (start, bytes) in patches.iter() {
            let (from, to) = (offset.max(*start), end.min(start + bytes.len() as u64));
            let within = |start: u64| (from - start) as usize..(to - start) as usize;
            if from < to {
                buffer[within(offset)].copy_from_slice(&bytes[within(*start)]);
            }
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_out()?.write_at(offset, bytes)
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.write_out()?.truncate(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.write_out()?.sync()
    }

    fn fingerprint(&self) -> io::Result<u128> {
        self.0.0.fingerprint()
    }

    fn uncache(&self, offset: u64, size_bytes: u64) {
        self.0.0.uncache(offset, size_bytes);
    }
}
