//! A new shelf's folder, which is made with its first file. It counts as empty until then.

use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};

use crate::disk::{Disk, File};

/// The folder called `name` in `parent`. This touches no disk.
pub(super) fn folder(parent: &Arc<dyn Disk>, name: String) -> Arc<dyn Disk> {
    Arc::new(Unmade {
        parent: parent.clone(),
        name,
        made: OnceLock::new(),
    })
}

struct Unmade {
    parent: Arc<dyn Disk>,
    name: String,
    made: OnceLock<Arc<dyn Disk>>,
}

impl Unmade {
    fn make(&self) -> io::Result<&Arc<dyn Disk>> {
        let made = self.parent.folder(&self.name)?;
        Ok(self.made.get_or_init(|| made))
    }

    /// A folder that someone else has made is used too, so that no file in it is overlooked.
    fn found(&self) -> io::Result<&Arc<dyn Disk>> {
        match self.made.get() {
            Some(made) => Ok(made),
            None if self.parent.folders()?.contains(&self.name) => self.make(),
            None => Err(ErrorKind::NotFound.into()),
        }
    }
}

impl Disk for Unmade {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        self.make()?.folder(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.found().map_or(Ok(Vec::new()), |made| made.list())
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.found().map_or(Ok(Vec::new()), |made| made.folders())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.make()?.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.found()?.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.found()?.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.found()?.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.found().map_or(Ok(()), |made| made.sync())
    }

    fn remake(&self) -> io::Result<()> {
        self.make().map(drop)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.parent.free_bytes()
    }
}
