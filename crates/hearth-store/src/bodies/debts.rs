//! Erasures that are owed to files which have not been read yet.
//!
//! Reading a full cache after a start takes half a minute, and checkpoints cannot wait for that. So
//! meanwhile the erased keys are synced to a file of their own, 8 bytes each, which the next start
//! takes up if this one does not finish. A torn end is harmless: it only erases more.

use std::io;

use foldhash::HashSet;

use crate::disk::Disk;

pub(super) const NAME: &str = "erased";
const KEY_BYTES: u64 = 8;

/// The keys in the file.
pub(super) fn read(disk: &dyn Disk) -> io::Result<HashSet<u64>> {
    let file = disk.open(NAME)?;
    let mut bytes = vec![0; file.size_bytes()? as usize];
    file.read_at(0, &mut bytes)?;
    let keys = bytes.as_chunks().0.iter();
    Ok(keys.map(|key| u64::from_le_bytes(*key)).collect())
}

/// Adds keys to the file, durably.
pub(super) fn add(disk: &dyn Disk, keys: &[u64]) -> io::Result<()> {
    let file = match disk.open(NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(NAME)?,
        opened => opened?,
    };
    let bytes: Vec<u8> = keys.iter().flat_map(|key| key.to_le_bytes()).collect();
    file.write_at(file.size_bytes()?.next_multiple_of(KEY_BYTES), &bytes)?;
    file.sync()?;
    disk.sync()
}
