//! Small files that are read and written whole, and keeping other users out of them.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};

/// How the name of a draft begins. One is left behind if the process is killed.
pub(crate) const DRAFT: &str = "unfinished-";

/// A file's text, without the byte order mark that some editors put first.
pub(crate) fn read_text(path: &Path) -> Result<String> {
    let text = String::from_utf8(fs::read(path)?).ok();
    let text = text.context("save it as UTF-8")?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// The same for a secret, which is [closed](close) first.
pub(crate) fn read_secret(path: &Path) -> Result<String> {
    close(path)?;
    read_text(path)
}

/// Takes away other users' access to a file or folder, which `mkdir` and most ways of copying give
/// them. One that cannot be changed, such as a mounted secret, may stay open to its group.
pub(crate) fn close(path: &Path) -> Result<()> {
    const STICKY: u32 = 0o1000;
    let found = fs::metadata(path)?;
    let mode = found.permissions().mode();
    if mode & 0o077 == 0 || !(found.is_file() || found.is_dir()) {
        return Ok(());
    }
    ensure!(
        mode & STICKY == 0,
        "all users share it; name a folder inside it"
    );
    match fs::set_permissions(path, Permissions::from_mode(mode & !0o077)) {
        Ok(()) => {
            tracing::warn!(path = %path.display(), "this was open to other users, and is now closed")
        }
        Err(error) => ensure!(
            mode & 0o007 == 0,
            "it is open to all users, and cannot be closed ({error}); run chmod o-rwx on it"
        ),
    }
    Ok(())
}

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
    sync_name(path)
}

/// Makes the name of a new file durable.
pub(crate) fn sync_name(path: &Path) -> io::Result<()> {
    fs::File::open(folder_of(path)?)?.sync_all()
}

/// Makes a folder, and those above it, durably.
pub(crate) fn make_folder(path: &Path) -> io::Result<()> {
    hearth_store::disk::RealDisk::new(path).map(drop)
}

pub(crate) fn folder_of(file: &Path) -> io::Result<std::path::PathBuf> {
    let mut folder = std::path::absolute(file)?;
    folder.pop();
    Ok(folder)
}
