//! A shelf's folder that there was no room to make. It counts as empty until there is.

use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};

use crate::disk::{Disk, File};

/// The folder called `name` in `parent`, which is made now or, on a full disk, with its first file.
pub(super) fn folder(parent: &Arc<dyn Disk>, name: String) -> io::Result<Arc<dyn Disk>> {
    match parent.folder(&name) {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded
            ) =>
        {
            Ok(Arc::new(Unmade {
                parent: parent.clone(),
                name,
                made: OnceLock::new(),
            }))
        }
        made => made,
    }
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

    fn found(&self) -> io::Result<&Arc<dyn Disk>> {
        self.made.get().ok_or(ErrorKind::NotFound.into())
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
