//! Telling a fault of one file from an outage, in which no file can be used.
//!
//! A file that fails is given up, since nothing in it could be erased. But an outage says nothing of any file, and nothing
//! can be overwritten while it lasts. So it is waited out, and the rest of the node sees only a disk that hangs.

use std::io;
use std::thread::sleep;
use std::time::Duration;

use rustix::io::Errno;

use super::spent::{PAGE_BYTES, unless_full};
use crate::disk::Disk;

/// A file that is made only to try the disk.
pub(super) const PROBE: &str = "probe";
const PAUSE: Duration = Duration::from_millis(200);

/// Waits until a new file can be written, synced and read, or there is only no room for it. Says whether it had to.
pub(super) fn wait_out(disk: &dyn Disk) -> bool {
    let mut has_waited = false;
    while let Err(error) = unless_full(probe(disk)) {
        if !std::mem::replace(&mut has_waited, true) {
            tracing::error!(%error, "a disk of bodies does not work; waiting until it does");
        }
        sleep(PAUSE);
    }
    has_waited
}

/// It tries two pages, so that one bad sector does not pass for an outage.
fn probe(disk: &dyn Disk) -> io::Result<()> {
    let try_page = |at| {
        let file = disk.create(PROBE)?;
        file.write_at(at, &[0])?;
        file.sync()?;
        disk.open(PROBE)?.read_at(at, &mut [0])
    };
    let tried = try_page(0).or_else(|_| try_page(PAGE_BYTES as u64));
    disk.remove(PROBE).ok();
    tried
}

/// Does `work` again for as long as the process or the machine has no descriptor to spare.
pub(super) fn with_descriptor<T>(work: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut has_waited = false;
    loop {
        match work() {
            Err(error)
                if matches!(
                    Errno::from_io_error(&error),
                    Some(Errno::MFILE | Errno::NFILE)
                ) =>
            {
                if !std::mem::replace(&mut has_waited, true) {
                    tracing::warn!(%error, "cannot open a file of bodies; waiting until it can");
                }
                sleep(PAUSE);
            }
            done => return done,
        }
    }
}
