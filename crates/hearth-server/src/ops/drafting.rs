//! Filling an empty folder so that a command which is killed meanwhile can be run again.
//!
//! All is written into a draft, which gets the command's own name once it is whole, and is then moved out. So a
//! second run removes a draft that is not whole, and finishes one that is.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};
use hearth_core::Hash;

use super::cluster::ensure_empty;
use crate::files::{self, DRAFT};

/// Has `write` fill a draft, whose items then appear in `folder` in reverse order of their names, but
/// for `first`.
#[expect(clippy::string_slice, reason = "its text is longer")]
pub(super) fn fill(
    folder: &Path,
    first: &str,
    write: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let words = Vec::from_iter(std::env::args_os().skip(1));
    let command = Hash::of(&[words.join(" ".as_ref()).as_encoded_bytes()]);
    let [draft, whole] =
        ["draft", &command.to_string()[..12]].map(|it| folder.join(format!("{DRAFT}{it}")));
    files::make_folder(folder)?;
    let turn = File::open(folder)?;
    // Where folders cannot be locked, a draft is left alone.
    if turn.try_lock().is_ok() && draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    if !whole.exists() {
        ensure_empty(folder)?;
        files::make_folder(&draft)?;
        write(&draft).inspect_err(|_| _ = fs::remove_dir_all(&draft))?;
        fs::rename(&draft, &whole)?;
        turn.sync_all()?;
    }
    let names = fs::read_dir(&whole)?.map(|it| Ok(it?.file_name()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.sort_by_key(|it| (it == first, it.clone()));
    for name in names.iter().rev() {
        fs::rename(whole.join(name), folder.join(name))
            .with_context(|| format!("cannot write {}", folder.join(name).display()))?;
        turn.sync_all()?;
    }
    Ok(fs::remove_dir(whole)?)
}
