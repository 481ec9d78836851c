//! The highest signing serial and epoch that an operator's commands have met.
//!
//! Readers refuse one that is lower than they have seen, and a disaster can take the cluster's own
//! record of them. This note keeps the next restore or recovery above both, whatever the clocks say.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::files;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reached {
    pub(crate) serial: u32,
    pub(crate) epoch: u64,
}

impl Reached {
    pub(crate) fn max(self, other: Self) -> Self {
        Self {
            serial: self.serial.max(other.serial),
            epoch: self.epoch.max(other.epoch),
        }
    }

    /// The note at `path`, which is all zeros if there is no such file.
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let load = || match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            bytes => serde_json::from_slice(&bytes?).context("it is damaged; move it away"),
        };
        load().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Raises the note at `path` to this, durably. Several processes may do so at once.
    pub(crate) fn raise(self, path: &Path) -> Result<()> {
        let _lock = files::lock_folder_of(path)?;
        let old = Self::load(path)?;
        if self.max(old) != old {
            files::write_private(path, &serde_json::to_vec(&self.max(old))?)?;
        }
        Ok(())
    }
}
