//! Small files that are read and written whole, and keeping other users out of them.

use std::fs::{self, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hearth_core::Hash;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// How the name of a draft begins. One is left behind if the process is killed.
pub(crate) const DRAFT: &str = "unfinished-";
const LOCK_WAIT: Duration = Duration::from_secs(10);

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

/// Leaves an empty file in the place of one, which is overwritten first unless it has another name too.
pub(crate) fn erase(path: &Path) -> io::Result<()> {
    let found = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        found => found?,
    };
    if found.is_file() && found.nlink() == 1 {
        let mut file = fs::OpenOptions::new().write(true).open(path)?;
        file.write_all(&vec![0; found.len() as usize])?;
        file.sync_all()?;
    }
    write_private(path, &[])
}

/// A file beside `path` that is removed unless it is [kept](keep).
pub(crate) fn draft_of(path: &Path) -> io::Result<tempfile::NamedTempFile> {
    tempfile::NamedTempFile::with_prefix_in(DRAFT, folder_of(path)?)
}

/// The same for a file that is long in the making. The drafts that were left of it by processes
/// which have ended are removed first. Each process holds a lock on its own.
#[expect(clippy::string_slice, reason = "its text is longer")]
pub(crate) fn sole_draft_of(path: &Path) -> Result<tempfile::NamedTempFile> {
    let name = Hash::of(&[path.file_name().unwrap_or_default().as_encoded_bytes()]);
    let (folder, prefix) = (
        folder_of(path)?,
        format!("{DRAFT}{}-", &name.to_string()[..12]),
    );
    for item in fs::read_dir(&folder).into_iter().flatten().flatten() {
        let is_draft = item.file_name().to_string_lossy().starts_with(&prefix);
        if is_draft && fs::File::open(item.path()).is_ok_and(|it| it.try_lock().is_ok()) {
            fs::remove_file(item.path()).ok();
        }
    }
    let draft = tempfile::NamedTempFile::with_prefix_in(prefix, folder)?;
    // Where files cannot be locked, no draft is ever removed.
    draft.as_file().try_lock().ok();
    Ok(draft)
}

/// Puts a draft at `path`, durably.
pub(crate) fn keep(draft: tempfile::NamedTempFile, path: &Path) -> io::Result<()> {
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    sync_name(path)
}

/// Locks the folder of `file` against other commands. It does not wait for ever, since a backup
/// that follows the cluster never lets go of its folder.
pub(crate) fn lock_folder_of(file: &Path) -> Result<fs::File> {
    let (folder, since) = (fs::File::open(folder_of(file)?)?, Instant::now());
    loop {
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) if since.elapsed() < LOCK_WAIT => sleep(LOCK_WAIT / 500),
            Err(TryLockError::WouldBlock) => bail!("another process keeps its folder locked"),
            locked => return Ok(locked.map(|()| folder)?),
        }
    }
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

/// Where this user's programs keep what must outlast the loss of their own folders.
pub fn state_folder() -> Option<std::path::PathBuf> {
    let usual = || Some(std::env::home_dir()?.join(".local/state"));
    let state = std::env::var_os("XDG_STATE_HOME").map(std::path::PathBuf::from);
    Some((state.filter(|it| it.is_absolute()).or_else(usual))?.join("hearth"))
}

/// Every connection takes a descriptor, and the usual soft limit is about a thousand.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // macOS reports no maximum, but refuses more than this.
    let current = maximum.or(Some(10_240));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files; raise it with `ulimit -n`");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_is_removed_by_the_next_once_its_process_has_ended() {
        let folder = tempfile::tempdir().unwrap();
        let [path, other] = ["backup", "other"].map(|name| folder.path().join(name));
        let abandon = |path| sole_draft_of(path).unwrap().keep().unwrap().1;
        let in_use = sole_draft_of(&path).unwrap();
        let (abandoned, anothers) = (abandon(&path), abandon(&other));
        let _next = sole_draft_of(&path).unwrap();
        assert!(in_use.path().exists() && anothers.exists() && !abandoned.exists());
    }
}
