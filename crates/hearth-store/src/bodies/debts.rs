//! Erasures that are owed to files which have not been read yet.
//!
//! Reading a full cache after a start takes half a minute, and checkpoints cannot wait for that. So
//! meanwhile the erased keys are synced to a file of their own, 8 bytes each, which the next start
//! takes up if this one does not finish. A torn end is harmless: it only erases more.
//!
//! A revision erases its post's key too, and stores the new version under it. So a file of debts has a
//! *bound* in its name, and holds only for the files below that. No new body is written to one of those.

use std::io;

use super::segment::{self, Place};
use crate::disk::Disk;

const PREFIX: &str = "erased-";
/// The name up to format 6, which has no bound.
pub(super) const UNBOUND: &str = "erased";
const KEY_BYTES: u64 = 8;

pub(super) fn name(bound: u32) -> String {
    format!("{PREFIX}{bound}")
}

pub(super) fn bound_of(name: &str) -> Option<u32> {
    segment::number_of(name.strip_prefix(PREFIX)?).filter(|it| *it <= Place::SEGMENTS / 2)
}

/// The keys in a file.
pub(super) fn read(disk: &dyn Disk, name: &str) -> io::Result<Vec<u64>> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.size_bytes()? as usize];
    file.read_at(0, &mut bytes)?;
    let keys = bytes.as_chunks().0.iter();
    Ok(keys.map(|key| u64::from_le_bytes(*key)).collect())
}

/// Adds keys to a file, durably.
pub(super) fn add(disk: &dyn Disk, name: &str, keys: &[u64]) -> io::Result<()> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(name)?,
        opened => opened?,
    };
    let bytes: Vec<u8> = keys.iter().flat_map(|key| key.to_le_bytes()).collect();
    file.write_at(file.size_bytes()?.next_multiple_of(KEY_BYTES), &bytes)?;
    file.sync()?;
    disk.sync()
}
