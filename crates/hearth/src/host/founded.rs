//! A note, outside a community's folder, that the folder has had a community.
//!
//! A volume that has died or is not mounted looks like a new folder. A second community there would take the first
//! one's domain, and its keys would take the place of the first one's in the operator's copies.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use hearth_core::Hash;

use crate::new_file::replace_file;
use crate::output::quoted;

/// One for the path as it is given, since a link in it may be lost too, and one for where it leads.
fn notes_of(folder: &Path) -> Option<[PathBuf; 2]> {
    let state = hearth_server::state_folder()?;
    let given = PathBuf::from_iter(folder.components());
    let real = folder.canonicalize().unwrap_or_else(|_| given.clone());
    let name = |it: PathBuf| format!("community-{}", Hash::of(&[it.as_os_str().as_bytes()]));
    Some([given, real].map(|it| state.join(name(it))))
}

/// Notes that `folder` has a community. One that runs is not stopped for want of a place for that.
pub(super) fn note(folder: &Path) {
    let write = || {
        for note in notes_of(folder).context("neither XDG_STATE_HOME nor HOME is set")? {
            fs::create_dir_all(note.with_file_name(""))?;
            replace_file(&note, folder.as_os_str().as_bytes())?;
        }
        anyhow::Ok(())
    };
    if let Err(error) = write() {
        tracing::warn!(
            "cannot note that this folder has a community, so its loss would go unnoticed: {error:#}"
        );
    }
}

/// Fails if a community was ever founded in `folder`.
pub(super) fn ensure_first(folder: &Path) -> Result<()> {
    match notes_of(folder)
        .into_iter()
        .flatten()
        .find(|it| it.exists())
    {
        Some(note) => bail!(
            "{} had a community, and its node is gone; mount its volume, or restore it as the manual's \
             page on hosting says. To found another community there instead, first run `rm {}`",
            folder.display(),
            quoted(&note)
        ),
        None => Ok(()),
    }
}
