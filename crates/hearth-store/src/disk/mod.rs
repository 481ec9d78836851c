//! Files, behind two small traits, so that the same storage code runs on a real folder and on a
//! simulated one that loses power.
//!
//! The traits promise no more than POSIX does. Written bytes last only after [`File::sync`], and a
//! created, renamed or removed name only after [`Disk::sync`].

#[cfg(any(test, feature = "memory-disk"))]
mod memory;
mod real;
mod scratch;

use std::io;
use std::sync::Arc;

#[cfg(any(test, feature = "memory-disk"))]
pub use memory::MemoryDisk;
pub use real::RealDisk;
pub(crate) use scratch::Scratch;

/// One folder of files.
pub trait Disk: Send + Sync {
    /// The folder called `name` inside this one, which is made, durably, if it is missing.
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>>;
    /// The names of the files in this folder, sorted. A link counts as what it leads to, and as a
    /// file if it leads nowhere.
    fn list(&self) -> io::Result<Vec<String>>;
    /// The same for the folders in it.
    fn folders(&self) -> io::Result<Vec<String>>;
    /// Makes a new, empty file, in place of any that has this name.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens an existing file for reading and writing.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Renames a file in one step, in place of any called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes this folder's list of names durable.
    fn sync(&self) -> io::Result<()>;
    /// Makes this folder again, durably, unless the whole data folder was deleted.
    fn remake(&self) -> io::Result<()> {
        Ok(())
    }
    /// The space that is left for new data.
    fn free_bytes(&self) -> io::Result<u64>;
}

/// An open file.
pub trait File: Send + Sync {
    /// The file's length.
    fn size_bytes(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// The same if the system has those bytes in memory, and can tell. Says whether it did. This waits for no device.
    fn read_cached(&self, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }
    /// Writes all of `bytes` at `offset`. After an error, any part may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts the file to this length.
    fn truncate(&self, size_bytes: u64) -> io::Result<()>;
    /// Makes the file's bytes and length durable. After an error, what it holds is unknown.
    fn sync(&self) -> io::Result<()>;
    /// A value that a rename keeps and a copy does not: the inode and birth time.
    fn fingerprint(&self) -> io::Result<u128>;
    /// Has a pass from the file's start, which reads this many bytes at `offset` next, get them from the
    /// device. A copy in the system's memory would hide that they have rotted there.
    fn uncache(&self, _offset: u64, _size_bytes: u64) {}
}

/// The name of a file while it is [restored](restore).
pub(crate) const DRAFT: &str = "restoring";

/// Copies an open file that was deleted back to its `name`, durably, and gives the copy.
pub(crate) fn restore(disk: &dyn Disk, name: &str, file: &dyn File) -> io::Result<Box<dyn File>> {
    const STEP_BYTES: u64 = 1 << 20;
    tracing::error!("the file {name} was deleted while in use; writing it again");
    let size_bytes = file.size_bytes()?;
    if disk.free_bytes()? < size_bytes {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let copy = disk.create(DRAFT)?;
    for offset in (0..size_bytes).step_by(STEP_BYTES as usize) {
        let mut bytes = vec![0; STEP_BYTES.min(size_bytes - offset) as usize];
        file.read_at(offset, &mut bytes)?;
        copy.write_at(offset, &bytes)?;
    }
    copy.sync()?;
    disk.rename(DRAFT, name)?;
    // The name is now the copy's, so no failure here passes for a full disk.
    disk.sync().map_err(io::Error::other)?;
    Ok(copy)
}
