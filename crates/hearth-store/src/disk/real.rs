//! A folder of the operating system's.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use super::{Disk, File};

/// A real folder.
#[derive(Clone, Debug)]
pub struct RealDisk {
    path: PathBuf,
    /// The folder that was opened by its path, of which this is a part.
    root: PathBuf,
}

impl RealDisk {
    /// Opens the folder at `path`, which is made, durably, if it is missing.
    pub fn new(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        if !path.is_dir() {
            let parent = path.parent().map(Self::new).transpose()?;
            fs::create_dir_all(&path)?;
            parent.map_or(Ok(()), |parent| parent.sync())?;
        }
        let root = path.clone();
        Ok(Self { path, root })
    }

    fn open_with(&self, name: &str, options: &mut OpenOptions) -> io::Result<Box<dyn File>> {
        let path = self.path.join(name);
        match options.read(true).write(true).open(&path) {
            Ok(file) => {
                // A read from memory would otherwise wait for a hung file system, to note its time. Only the owner may ask this.
                #[cfg(target_os = "linux")]
                rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME).ok();
                Ok(Box::new(file))
            }
            // Such a file is not lost, so it must not pass for missing.
            Err(error) if error.kind() == io::ErrorKind::NotFound && path.is_symlink() => {
                Err(io::Error::other(format!(
                    "{} is a link that leads nowhere; bring back its file, or remove it",
                    path.display()
                )))
            }
            Err(error) => Err(error),
        }
    }

    /// Those of its folders, or else of all the rest.
    fn names(&self, of_folders: bool) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for item in fs::read_dir(&self.path)? {
            let item = item?;
            // The listing gives the kind, so only a link costs a call to the system.
            let kind = item.file_type().ok().filter(|it| !it.is_symlink());
            if kind.map_or_else(|| item.path().is_dir(), |it| it.is_dir()) == of_folders {
                names.extend(item.file_name().into_string().ok());
            }
        }
        names.sort();
        Ok(names)
    }
}

impl Disk for RealDisk {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        let (path, root) = (Self::new(self.path.join(name))?.path, self.root.clone());
        Ok(Arc::new(Self { path, root }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.names(false)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.names(true)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_with(name, OpenOptions::new().create(true).truncate(true))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_with(name, &mut OpenOptions::new())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.path)?.sync_all()
    }

    fn remake(&self) -> io::Result<()> {
        fs::metadata(&self.root)?;
        Self::new(&self.path).map(drop)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.path)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }
}

impl File for fs::File {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        const TMPFS: rustix::fs::FsWord = 0x0102_1994;
        let size_bytes = buffer.len();
        let mut read = |flags| preadv2(self, &mut [io::IoSliceMut::new(buffer)], offset, flags);
        let is_memory = || rustix::fs::fstatfs(self).is_ok_and(|it| it.f_type == TMPFS);
        match read(ReadWriteFlags::NOWAIT) {
            // It lacks the flag, and has no device to wait for.
            Err(Errno::OPNOTSUPP) if is_memory() => read(ReadWriteFlags::empty()) == Ok(size_bytes),
            outcome => outcome == Ok(size_bytes),
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.set_len(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self, offset: u64, size_bytes: u64) {
        // The kernel drops only whole groups of pages, which are at most this large.
        const STRETCH_BYTES: u64 = 2 << 20;
        let [start, end] =
            [offset, offset + size_bytes].map(|it| it.next_multiple_of(STRETCH_BYTES));
        if let Some(length) = std::num::NonZero::new(end - start) {
            rustix::fs::fadvise(self, start, Some(length), rustix::fs::Advice::DontNeed).ok();
        }
    }

    fn fingerprint(&self) -> io::Result<u128> {
        let metadata = self.metadata()?;
        // Some file systems keep no birth time. There the inode stands alone.
        let born = metadata.created().ok();
        let born = born.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let born_ns = born.unwrap_or_default().as_nanos() as u64;
        Ok(u128::from(metadata.ino()) << 64 | u128::from(born_ns))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_file_in_memory_is_read_at_once_and_only_whole() {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        File::write_at(&file, 0, b"a text").unwrap();
        let mut text = [0; 4];
        assert!(file.read_cached(2, &mut text) && text == *b"text");
        assert!(!file.read_cached(3, &mut text));
    }

    #[test]
    fn a_read_leaves_the_time_of_access_alone() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, path) = (
            RealDisk::new(folder.path()).unwrap(),
            folder.path().join("0"),
        );
        let file = disk.create("0").unwrap();
        file.write_at(0, b"a text").unwrap();
        let long_ago = fs::FileTimes::new().set_accessed(UNIX_EPOCH);
        fs::File::open(&path).unwrap().set_times(long_ago).unwrap();
        file.read_at(0, &mut [0; 4]).unwrap();
        assert_eq!(path.metadata().unwrap().accessed().unwrap(), UNIX_EPOCH);
    }
}
