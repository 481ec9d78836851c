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

fn note_of(folder: &Path) -> Option<PathBuf> {
    let plain = PathBuf::from_iter(folder.components());
    let name = format!("community-{}", Hash::of(&[plain.as_os_str().as_bytes()]));
    Some(hearth_server::state_folder()?.join(name))
}

/// Notes that `folder` has a community. One that runs is not stopped for want of a place for that.
pub(super) fn note(folder: &Path) {
    let write = || {
        let note = note_of(folder).context("neither XDG_STATE_HOME nor HOME is set")?;
        fs::create_dir_all(note.with_file_name(""))?;
        anyhow::Ok(replace_file(&note, folder.as_os_str().as_bytes())?)
    };
    if let Err(error) = write() {
        tracing::warn!(
            "cannot note that this folder has a community, so its loss would go unnoticed: {error:#}"
        );
    }
}

/// Fails if a community was ever founded in `folder`.
pub(super) fn ensure_first(folder: &Path) -> Result<()> {
    match note_of(folder).filter(|it| it.exists()) {
        Some(note) => bail!(
            "{} had a community, and its node is gone; mount its volume, or restore it as the manual's \
             page on hosting says. To found another community there instead, first run `rm {}`",
            folder.display(),
            quoted(&note)
        ),
        None => Ok(()),
    }
}
