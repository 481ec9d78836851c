//! Reading a whole file of the cache. What cannot be read is given up, so one failure is not believed.

use std::io::{self, ErrorKind};
use std::thread::sleep;
use std::time::Duration;

use super::outage;
use super::spent::PAGE_BYTES;
use crate::disk::{Disk, File};

/// The pauses between tries. The shelf's erasures wait meanwhile.
const PAUSES_MS: [u64; 3] = [10, 200, 2000];

/// Tries again while the failure may pass, and for as long as all of `disk` fails.
pub(super) fn patiently<T>(
    disk: &dyn Disk,
    mut read: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut pauses = PAUSES_MS.into_iter();
    loop {
        let error = match read() {
            Err(it) if !matches!(it.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => it,
            outcome => return outcome,
        };
        tracing::warn!(%error, "cannot read a file of bodies");
        match pauses.next() {
            Some(pause_ms) => sleep(Duration::from_millis(pause_ms)),
            None if outage::wait_out(disk) => {}
            // An outage may have ended just now.
            None => return read(),
        }
    }
}

/// A file's first `length` bytes with zeros for the pages that cannot be read, and where the first of those is.
#[expect(
    clippy::indexing_slicing,
    reason = "the bound was counted on the same bytes"
)]
pub(super) fn readable(disk: &dyn Disk, file: &dyn File, length: usize) -> (Vec<u8>, usize) {
    let mut bytes = vec![0; length];
    if file.read_at(0, &mut bytes).is_ok() {
        return (bytes, length);
    }
    let mut unread = Vec::from_iter((0..length).step_by(PAGE_BYTES));
    let read_rest = || {
        let mut outcome = Ok(());
        unread.retain(|&at| {
            let page = &mut bytes[at..length.min(at + PAGE_BYTES)];
            let Err(error) = file.read_at(at as u64, page) else {
                return false;
            };
            page.fill(0);
            if outcome.is_ok() {
                outcome = Err(error);
            }
            true
        });
        outcome
    };
    patiently(disk, read_rest).ok();
    (bytes, unread.first().copied().unwrap_or(length))
}

/// The same, up to the first page that cannot be read.
pub(super) fn readable_start(disk: &dyn Disk, file: &dyn File, length: usize) -> Vec<u8> {
    let (mut bytes, sound) = readable(disk, file, length);
    bytes.truncate(sound);
    bytes
}
