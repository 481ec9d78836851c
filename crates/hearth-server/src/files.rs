//! Small files that are written whole.

use std::io::{self, Write};
use std::path::Path;

/// How the name of a draft begins. One is left behind if the process is killed.
pub(crate) const DRAFT: &str = "unfinished-";

/// Makes or replaces a file, durably and in one step, for its owner's eyes only.
pub(crate) fn write_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = draft_of(path)?;
    draft.write_all(bytes)?;
    keep(draft, path)
}

/// A file beside `path` that is removed unless it is [kept](keep).
pub(crate) fn draft_of(path: &Path) -> io::Result<tempfile::NamedTempFile> {
    tempfile::NamedTempFile::with_prefix_in(DRAFT, folder_of(path)?)
}

/// Puts a draft at `path`, durably.
pub(crate) fn keep(draft: tempfile::NamedTempFile, path: &Path) -> io::Result<()> {
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    std::fs::File::open(folder_of(path)?)?.sync_all()
}

pub(crate) fn folder_of(file: &Path) -> io::Result<std::path::PathBuf> {
    let mut folder = std::path::absolute(file)?;
    folder.pop();
    Ok(folder)
}
