//! Where a run keeps its cluster and its records: a temporary folder, or one that is kept.
//!
//! A kept folder is never copied, since a long history may fill most of the disk. A later run goes
//! on from where the last one ended, so the history grows by each run's own traffic.

use std::fmt::Debug;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hearth_core::Hash;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::clock::Micros;
use crate::workload::{Population, Workload};

/// Exists only while the folder's cluster and the tool's own files agree.
const MANIFEST: &str = "kept.json";

/// What a run leaves for the next.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Manifest {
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
    _lock: Option<File>,
}

impl Folder {
    pub(super) fn temporary() -> Result<Self> {
        let temporary = tempfile::Builder::new().prefix("hearth-load-").tempdir()?;
        Ok(Self {
            path: temporary.path().to_owned(),
            kept: None,
            _temporary: Some(temporary),
            _lock: None,
        })
    }

    /// The folder in `parent` for this history, which is emptied unless its last run ended cleanly.
    pub(super) fn kept(parent: &Path, workload: &Workload, set_up: impl Debug) -> Result<Self> {
        fs::create_dir_all(parent).with_context(|| format!("cannot make {}", parent.display()))?;
        let path = parent.canonicalize()?.join(name(workload, set_up));
        let lock = File::create(path.with_extension("lock"))?;
        lock.try_lock()
            .with_context(|| format!("another run is using {}", path.display()))?;
        let manifest = fs::read(path.join(MANIFEST)).ok();
        let kept = manifest.and_then(|bytes| serde_json::from_slice(&bytes).ok());
        if kept.is_some() {
            fs::remove_file(path.join(MANIFEST))?;
        } else if path.exists() {
            eprintln!(
                "the last run in {} did not end cleanly, so it is loaded again",
                path.display()
            );
            fs::remove_dir_all(&path)?;
        }
        fs::create_dir_all(&path)?;
        Ok(Self {
            path,
            kept,
            _temporary: None,
            _lock: Some(lock),
        })
    }

    pub(super) fn seal(&self, manifest: &Manifest) -> Result<()> {
        Ok(fs::write(
            self.path.join(MANIFEST),
            serde_json::to_vec(manifest)?,
        )?)
    }
}

/// A name that changes with anything that a loaded history depends on.
pub(crate) fn name(workload: &Workload, set_up: impl Debug) -> String {
    let population = Population {
        offline_share: 0.0,
        offline_mean_s: 0.0,
        client_rtt_ms: 0.0,
        replica_rtt_ms: 0.0,
        ..workload.population.clone()
    };
    let recipe = format!("{population:?} {:?} {set_up:?}", workload.history);
    format!(
        "seed-{}-{:.8}",
        workload.seed,
        Hash::of(&[recipe.as_bytes()]).to_string()
    )
}
