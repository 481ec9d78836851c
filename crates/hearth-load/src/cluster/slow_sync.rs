//! Slows or fails a node's syncs from outside, through a small preloaded library (`slow_sync.c`).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;

/// Sets the delay of one node's syncs.
pub(super) struct SyncDial(File);

impl SyncDial {
    /// Makes a dial at `path`, and has `command` obey it.
    pub(super) fn attach(library: &Path, path: &Path, command: &mut Command) -> Result<Self> {
        fs::write(path, [0; 24])?;
        command
            .env("LD_PRELOAD", library)
            .env("HEARTH_LOAD_SYNC_DIAL", path);
        Ok(Self(File::options().read(true).write(true).open(path)?))
    }

    pub(super) fn set(&self, delay: Duration) -> Result<()> {
        self.write(0, delay.as_micros() as u64)
    }

    pub(super) fn fail(&self, fail: bool) -> Result<()> {
        self.write(16, fail.into())
    }

    /// Fails unless the node's syncs are known to pass through the library.
    fn write(&self, offset: u64, value: u64) -> Result<()> {
        let mut syncs = [0; 8];
        self.0.read_exact_at(&mut syncs, 8)?;
        anyhow::ensure!(
            syncs != [0; 8],
            "the node does not sync through the C library"
        );
        Ok(self.0.write_all_at(&value.to_ne_bytes(), offset)?)
    }
}
