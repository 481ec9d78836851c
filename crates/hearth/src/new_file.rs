//! Writing a file so that it is there whole, or not at all.

use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use hearth_home::wipe;
use rustix::fs::{AtFlags, CWD, linkat};

/// Makes a new file for its owner's eyes only, which appears, durably, once `write` has filled it. It
/// has no name until then, so a command that is stopped leaves nothing. One that fails overwrites what it wrote.
pub(crate) fn new_file<T, E: From<io::Error>>(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> Result<T, E>,
) -> Result<T, E> {
    let mut folder = std::path::absolute(path)?;
    folder.pop();
    let nameless = tempfile::tempfile_in(&folder)?;
    let result = fill(&nameless, write)?;
    if link(&nameless, path).is_err() {
        copy(&nameless, &folder, path).and(wipe(&nameless))?;
    }
    File::open(folder)?.sync_all()?;
    Ok(result)
}

fn fill<T, E: From<io::Error>>(
    file: &File,
    write: impl FnOnce(&mut dyn Write) -> Result<T, E>,
) -> Result<T, E> {
    let mut buffered = BufWriter::new(file);
    let written = write(&mut buffered).and_then(|it| Ok(buffered.flush().map(|()| it)?));
    drop(buffered.into_parts());
    written.inspect_err(|_| drop(wipe(file)))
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
    let partial = tempfile::NamedTempFile::with_prefix_in("hearth-export-partial-", folder)?;
    nameless.rewind()?;
    fill(partial.as_file(), |out| io::copy(&mut nameless, out))?;
    partial.as_file().sync_all()?;
    partial.persist_noclobber(path)?;
    Ok(())
}

#[test]
fn a_file_that_could_not_be_finished_holds_nothing() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let failed = fill(file.as_file(), |out| {
        out.write_all(&[7; 100_000])?;
        out.write_all(b"buffered")?;
        io::Result::<()>::Err(io::ErrorKind::StorageFull.into())
    });
    assert!(failed.is_err());
    assert!(
        std::fs::read(file.path())
            .unwrap()
            .iter()
            .all(|it| *it == 0)
    );
}
