//! The last epoch that each of a host's real clusters has begun, by a restore or a recovery.
//!
//! A cluster that is recovered after another has had a later epoch has missed whatever was retracted there.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::make_room;
use crate::files;

/// The extension of the note.
pub(super) const NOTE: &str = "reigns";

/// The epochs by the one that each cluster began in, which is 0 for the first.
pub(super) fn load(path: &Path) -> Result<BTreeMap<u64, u64>> {
    let load = || match path.exists() {
        true => serde_json::from_slice(&fs::read(path)?).context("it is damaged; move it away"),
        false => Ok(BTreeMap::new()),
    };
    load().with_context(|| format!("cannot use {}", path.display()))
}

/// Notes an epoch at each of `paths`, and warns if it can nowhere.
pub(super) fn note(paths: &[PathBuf], first_epoch: u64, epoch: u64) {
    let write = |path: &PathBuf| {
        make_room(path)?;
        let _turn = files::lock_folder_of(path)?;
        let mut all = load(path)?;
        let last = all.entry(first_epoch).or_default();
        *last = epoch.max(*last);
        files::write_private(path, &serde_json::to_vec(&all)?)
            .with_context(|| format!("cannot write {}", path.display()))
    };
    if let Some(Err(error)) = paths.iter().map(write).reduce(Result::or) {
        eprintln!(
            "warning: {error:#}; if you ever recover this host's other nodes, add --images yes"
        );
    }
}
