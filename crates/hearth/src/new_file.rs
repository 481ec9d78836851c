//! Writing an export.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

/// Makes a new file for its owner's eyes only, which appears, durably, once `write` has filled it.
pub(crate) fn new_file<T, E: From<io::Error>>(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> Result<T, E>,
) -> Result<T, E> {
    let mut folder = std::path::absolute(path)?;
    folder.pop();
    let partial = tempfile::NamedTempFile::with_prefix_in("hearth-export-partial-", &folder)?;
    let mut buffered = BufWriter::new(partial);
    let result = write(&mut buffered)?;
    let partial = buffered.into_inner().map_err(|it| it.into_error())?;
    partial.as_file().sync_all()?;
    partial.persist_noclobber(path).map_err(|it| it.error)?;
    File::open(folder)?.sync_all()?;
    Ok(result)
}
