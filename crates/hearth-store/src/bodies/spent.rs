//! Files that the cache has given up.
//!
//! A file system keeps the bytes of a removed file in its free blocks, where no later retraction
//! could reach them. So a file is overwritten first. That takes a while, so it waits its turn under
//! another name, which a restart finds too.

use std::io;
use std::ops::Range;

use crate::disk::{Disk, File};

const SUFFIX: &str = ".spent";
const PIECE_BYTES: u64 = 256 << 10;

/// The name that file `number` waits under.
pub(super) fn name(number: u32) -> String {
    format!("{number}{SUFFIX}")
}

/// The file that waits under `name`.
pub(super) fn number_of(name: &str) -> Option<u32> {
    super::segment::number_of(name.strip_suffix(SUFFIX)?)
}

/// Overwrites a file and removes it, durably. One that cannot be overwritten is removed all the same.
pub(super) fn destroy(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match (disk.open(name)).and_then(|file| zero(&*file, 0..file.size_bytes()?)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(%error, "cannot overwrite a file of bodies, so its free blocks may keep them");
        }
        _ => {}
    }
    match disk.remove(name) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => disk.sync(),
    }
}

/// Overwrites part of a file, and syncs: what is written to blocks that are then freed is dropped.
pub(super) fn zero(file: &dyn File, place: Range<u64>) -> io::Result<()> {
    let zeros = vec![0; PIECE_BYTES as usize];
    for offset in place.clone().step_by(zeros.len()) {
        file.write_at(
            offset,
            &zeros[..PIECE_BYTES.min(place.end - offset) as usize],
        )?;
    }
    file.sync()
}
