//! The second database that is in a server's folder during a backup or a restore.
//!
//! It holds texts, and no retraction reaches it. So it is overwritten before it is removed.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::folder::private;

/// SQLite's page, and the usual block of a file system.
const BLOCK_BYTES: usize = 4096;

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
    let file = match OpenOptions::new().read(true).write(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        opened => opened?,
    };
    let overwritten = wipe(&file);
    fs::remove_file(path).and(overwritten)
}

/// Overwrites all that a file holds with zeros, durably, and goes on past a failure. It leaves out the file's holes,
/// since filling one needs room that a full disk does not have.
pub fn wipe(file: &File) -> io::Result<()> {
    let (length, mut outcome) = (file.metadata()?.len(), Ok(()));
    let mut block = Vec::new();
    for at in (0..length).step_by(BLOCK_BYTES) {
        block.resize(BLOCK_BYTES.min((length - at) as usize), 0);
        if file.read_exact_at(&mut block, at).is_err() || block.iter().any(|it| *it != 0) {
            block.fill(0);
            outcome = outcome.and(file.write_all_at(&block, at));
        }
    }
    outcome.and(file.sync_data())
}

#[test]
fn a_draft_with_holes_is_erased_without_taking_more_room() {
    use std::os::unix::fs::MetadataExt;

    let folder = tempfile::tempdir().unwrap();
    let draft = Draft::create(folder.path().join("draft")).unwrap();
    draft.file().write_all_at(b"a text", 1 << 20).unwrap();
    let (left, mut bytes) = (draft.file().try_clone().unwrap(), [1; 6]);
    drop(draft);
    left.read_exact_at(&mut bytes, 1 << 20).unwrap();
    assert_eq!(bytes, [0; 6]);
    assert!(left.metadata().unwrap().blocks() * 512 < 1 << 19);
}
