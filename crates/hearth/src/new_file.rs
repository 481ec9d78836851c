//! Writing a file so that it is there whole, or not at all.

use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, linkat};

/// Makes a new file for its owner's eyes only, which appears, durably, once `write` has filled it. It
/// has no name until then, so a command that is stopped leaves nothing.
pub(crate) fn new_file<T, E: From<io::Error>>(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> Result<T, E>,
) -> Result<T, E> {
    let mut folder = std::path::absolute(path)?;
    folder.pop();
    let nameless = tempfile::tempfile_in(&folder)?;
    let mut buffered = BufWriter::new(&nameless);
    let result = write(&mut buffered)?;
    buffered.flush()?;
    if link(&nameless, path).is_err() {
        copy(&nameless, &folder, path)?;
    }
    File::open(folder)?.sync_all()?;
    Ok(result)
}

/// Makes or replaces a small file for its owner's eyes only, durably and in one step.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut folder = std::path::absolute(path)?;
    folder.pop();
    let mut draft = tempfile::NamedTempFile::new_in(&folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    File::open(folder)?.sync_all()
}

fn link(nameless: &File, path: &Path) -> io::Result<()> {
    nameless.set_permissions(PermissionsExt::from_mode(0o600))?;
    nameless.sync_all()?;
    let open = format!("/proc/self/fd/{}", nameless.as_raw_fd());
    Ok(linkat(CWD, open, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}

/// For a file system that cannot name an open file, such as a memory stick's.
fn copy(mut nameless: &File, folder: &Path, path: &Path) -> io::Result<()> {
    let mut partial = tempfile::NamedTempFile::with_prefix_in("hearth-export-partial-", folder)?;
    nameless.rewind()?;
    io::copy(&mut nameless, &mut partial)?;
    partial.as_file().sync_all()?;
    partial.persist_noclobber(path)?;
    Ok(())
}
