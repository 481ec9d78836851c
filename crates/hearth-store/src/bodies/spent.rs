//! Files that the cache has given up.
//!
//! A file system keeps the bytes of a removed file in its free blocks, where no later retraction
//! could reach them. So a file is overwritten first. That takes a while, so it waits its turn under
//! another name, which a restart finds too. One that cannot be overwritten keeps that name, and is
//! tried again.

use std::io::{self, ErrorKind};
use std::ops::Range;

use crate::disk::{Disk, File};

const SUFFIX: &str = ".spent";
const PIECE_BYTES: u64 = 256 << 10;
pub(super) const PAGE_BYTES: usize = 4 << 10;

/// The name that file `number` waits under.
pub(super) fn name(number: u32) -> String {
    format!("{number}{SUFFIX}")
}

/// The file that waits under `name`.
pub(super) fn number_of(name: &str) -> Option<u32> {
    super::segment::number_of(name.strip_suffix(SUFFIX)?)
}

/// Overwrites a file and then removes it, durably. Says whether it could be overwritten.
pub(super) fn destroy(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    match (disk.open(name)).and_then(|file| zero(&*file, 0..file.size_bytes()?)) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            tracing::warn!(%error, name, "cannot overwrite a file of bodies, so it stays for now");
            return Ok(false);
        }
        _ => {}
    }
    match disk.remove(name) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => disk.sync().map(|()| true),
    }
}

/// Overwrites a file from `length` on, and only then cuts that off. Says whether it was synced.
pub(super) fn trim(file: &dyn File, length: u64) -> io::Result<bool> {
    let is_synced = zero(file, length..file.size_bytes()?)?;
    file.truncate(length).map(|()| is_synced)
}

/// Overwrites what it can of a part of a file. A page that fails is tried again when the file is destroyed.
#[expect(clippy::indexing_slicing, reason = "no piece is longer than the zeros")]
pub(super) fn blot(file: &dyn File, part: Range<u64>) {
    for page in pieces(part, PAGE_BYTES as u64).filter(|it| !it.is_empty()) {
        let zeros = &[0; PAGE_BYTES][..(page.end - page.start) as usize];
        file.write_at(page.start, zeros).ok();
    }
}

/// Overwrites the end of a file, and syncs: what is written to blocks that are then freed is dropped.
/// A page that fails does not spare the others. Says whether there was room to sync.
#[expect(clippy::indexing_slicing, reason = "no piece is longer than the zeros")]
fn zero(file: &dyn File, end: Range<u64>) -> io::Result<bool> {
    if end.is_empty() {
        return Ok(true);
    }
    let (zeros, page_bytes) = (vec![0; PIECE_BYTES as usize], PAGE_BYTES as u64);
    let write = |it: &Range<u64>| file.write_at(it.start, &zeros[..(it.end - it.start) as usize]);
    // To write part of a page, the system must read it, which fails if it is bad.
    let whole = end.start..end.end.next_multiple_of(page_bytes);
    let failed = pieces(whole, PIECE_BYTES).filter(|piece| write(piece).is_err());
    let mut outcome = Ok(());
    for page in failed.flat_map(|piece| pieces(piece, page_bytes)) {
        outcome = outcome.and(unless_full(write(&page)));
    }
    let synced = file.sync();
    let is_synced = synced.is_ok();
    outcome.and(unless_full(synced)).map(|()| is_synced)
}

/// `range`, split at each multiple of `step`.
fn pieces(range: Range<u64>, step: u64) -> impl Iterator<Item = Range<u64>> {
    let numbers = range.start / step..range.end.div_ceil(step);
    numbers.map(move |it| range.start.max(it * step)..range.end.min((it + 1) * step))
}

/// A write that needs new room does not reach a block that holds a body: either there is no such
/// block, or the file system writes elsewhere. So trying again would erase nothing.
pub(super) fn unless_full(outcome: io::Result<()>) -> io::Result<()> {
    use ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    outcome.or_else(|error| match error.kind() {
        StorageFull | QuotaExceeded | FileTooLarge => Ok(()),
        _ => Err(error),
    })
}
