//! Filling a folder so that a command which is killed meanwhile can be run again.
//!
//! All is written into a draft, which gets the command's own name once it is whole, and is then moved out. So a
//! second run removes a draft that is not whole, and finishes one that is.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, bail};
use hearth_core::Hash;

use crate::files::{self, DRAFT};

/// Has `write` fill a draft, whose items then appear in `folder` in reverse order of their names, but
/// for `first`. A new draft is begun only if `check` finds room for it there.
#[expect(clippy::string_slice, reason = "its text is longer")]
pub(super) fn fill(
    folder: &Path,
    first: &str,
    check: impl FnOnce(&Path) -> Result<()>,
    write: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let words = Vec::from_iter(std::env::args_os().skip(1));
    let command = Hash::of(&[words.join(" ".as_ref()).as_encoded_bytes()]);
    let [draft, whole] =
        ["draft", &command.to_string()[..12]].map(|it| folder.join(format!("{DRAFT}{it}")));
    let make = |path| {
        files::make_folder(path).with_context(|| format!("cannot write into {}", folder.display()))
    };
    make(folder)?;
    let turn = File::open(folder)?;
    match turn.try_lock() {
        Ok(()) if draft.exists() => fs::remove_dir_all(&draft)?,
        Ok(()) => {}
        // Where folders cannot be locked, a draft may be another command's.
        Err(TryLockError::Error(_)) if !draft.exists() => {}
        Err(_) => bail!("another command is using {}", folder.display()),
    }
    if !whole.exists() {
        check(folder)?;
        make(&draft)?;
        write(&draft).inspect_err(|_| _ = fs::remove_dir_all(&draft))?;
        fs::rename(&draft, &whole)?;
        turn.sync_all()?;
    }
    let names = fs::read_dir(&whole)?.map(|it| Ok(it?.file_name()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.sort_by_key(|it| (it == first, it.clone()));
    for name in names.iter().rev() {
        move_out(&whole.join(name), &folder.join(name))
            .with_context(|| format!("cannot write {}", folder.join(name).display()))?;
        turn.sync_all()?;
    }
    Ok(fs::remove_dir(whole)?)
}

/// A folder that is there already may be another volume, so it stays, and is given copies.
fn move_out(from: &Path, to: &Path) -> io::Result<()> {
    match to.is_dir() {
        true => copy(from, to).and_then(|()| fs::remove_dir_all(from)),
        false => fs::rename(from, to),
    }
}

/// Copies, durably, whatever is not there yet.
fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_dir() {
        let mode = fs::metadata(from)?.mode();
        DirBuilder::new().recursive(true).mode(mode).create(to)?;
        for item in fs::read_dir(from)? {
            let name = item?.file_name();
            copy(&from.join(&name), &to.join(name))?;
        }
        File::open(to)?.sync_all()
    } else if to.exists() {
        Ok(())
    } else {
        let draft = files::draft_of(to)?;
        fs::copy(from, draft.path())?;
        files::keep(draft, to)
    }
}
