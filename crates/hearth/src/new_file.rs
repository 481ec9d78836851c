//! Writing an export.

use std::io::{self, BufWriter, Write};
use std::path::Path;

/// Makes a new file for its owner's eyes only, which appears once `write` has filled it.
pub(crate) fn new_file<T, E: From<io::Error>>(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> Result<T, E>,
) -> Result<T, E> {
    let folder = path.parent().unwrap_or(Path::new(""));
    let partial = tempfile::NamedTempFile::with_prefix_in("hearth-export-partial-", folder)?;
    let mut buffered = BufWriter::new(partial);
    let result = write(&mut buffered)?;
    let partial = buffered.into_inner().map_err(|it| it.into_error())?;
    partial.as_file().sync_all()?;
    partial.persist_noclobber(path).map_err(|it| it.error)?;
    Ok(result)
}
