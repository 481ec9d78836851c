//! Where a run keeps its cluster and its records: a temporary folder, or one that is kept.
//!
//! A kept folder is never copied, since a long history may fill most of the disk. A later run goes
//! on from where the last one ended, so the history grows by each run's own traffic.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::clock::Micros;

/// Marks a folder as one that this tool made, and so may empty.
const MANIFEST: &str = "hearth-load.json";

/// What a kept folder says of itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Everything that the loaded state depends on.
    pub(super) recipe: serde_json::Value,
    pub(super) runs: u32,
    /// Personal servers' records are filed by worker, so this many must host them again.
    pub(super) home_workers: usize,
    /// The clock of a later run starts after this.
    pub(super) ended: Micros,
}

pub(super) struct Folder {
    pub(super) path: PathBuf,
    /// What the last run left, if it ended cleanly.
    pub(super) kept: Option<Manifest>,
    _temporary: Option<TempDir>,
}

impl Folder {
    pub(super) fn open(keep: Option<&Path>, recipe: &serde_json::Value) -> Result<Self> {
        let Some(path) = keep else {
            let temporary = tempfile::Builder::new().prefix("hearth-load-").tempdir()?;
            return Ok(Self {
                path: temporary.path().to_owned(),
                kept: None,
                _temporary: Some(temporary),
            });
        };
        fs::create_dir_all(path).with_context(|| format!("cannot make {}", path.display()))?;
        let (path, shown) = (path.canonicalize()?, path.display());
        let manifest = path.join(MANIFEST);
        let kept: Option<Manifest> = fs::read(&manifest)
            .ok()
            .and_then(|bytes| serde_json::from_slice(&bytes).ok());
        match &kept {
            Some(kept) => ensure!(
                kept.recipe == *recipe,
                "{shown} holds the history of another seed, population or set-up; delete it, or keep this one elsewhere"
            ),
            None if manifest.exists() => {
                eprintln!(
                    "the last run in {shown} did not end cleanly, so its history is loaded again"
                );
                fs::remove_dir_all(&path)?;
                fs::create_dir(&path)?;
            }
            None => ensure!(
                fs::read_dir(&path)?.next().is_none(),
                "{shown} holds other files; give --keep an empty folder"
            ),
        }
        // Until this run ends cleanly, the cluster is ahead of what the tool has written down.
        fs::write(manifest, "null")?;
        Ok(Self {
            path,
            kept,
            _temporary: None,
        })
    }

    pub(super) fn seal(&self, manifest: &Manifest) -> Result<()> {
        Ok(fs::write(
            self.path.join(MANIFEST),
            serde_json::to_vec_pretty(manifest)?,
        )?)
    }
}
