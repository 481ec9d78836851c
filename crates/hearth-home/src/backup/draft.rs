//! The second database that is in a server's folder during a backup or a restore.
//!
//! It holds texts, and no retraction reaches it. So it is overwritten before it is removed.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use crate::folder::private;

/// It is erased when it is dropped, unless it was kept.
pub(super) struct Draft {
    path: PathBuf,
    file: File,
}

impl Draft {
    /// An empty one, in place of any that a crash has left.
    pub(super) fn create(path: PathBuf) -> io::Result<Self> {
        erase_draft(&path)?;
        let file = private().read(true).open(&path)?;
        Ok(Self { path, file })
    }

    pub(super) fn file(&self) -> &File {
        &self.file
    }

    pub(super) fn keep_as(self, path: &Path) -> io::Result<()> {
        self.file.sync_all()?;
        fs::rename(&self.path, path)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if let Err(error) = erase_draft(&self.path) {
            tracing::error!("could not erase {}: {error}", self.path.display());
        }
    }
}

/// Erases the draft at `path`, if there is one.
pub(crate) fn erase_draft(path: &Path) -> io::Result<()> {
    let mut file = match OpenOptions::new().write(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        opened => opened?,
    };
    let mut zeros = io::repeat(0).take(file.metadata()?.len());
    let overwritten = io::copy(&mut zeros, &mut file).and_then(|_| file.sync_data());
    fs::remove_file(path).and(overwritten)
}
