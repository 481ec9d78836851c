//! The data folder, which one process at a time may use.
//!
//! A node never founds a cluster because its folder is empty: it may have lost its disk. It founds
//! one only on finding the plan that `hearth cluster init` left, and removes that once it belongs
//! to a cluster.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use hearth_replica::catalog::Plan;
use hearth_store::disk::{Disk, RealDisk};

const PLAN: &str = "founding.json";

/// The locked data folder.
pub(crate) struct Folder {
    pub(crate) path: PathBuf,
    pub(crate) disk: RealDisk,
    _lock: File,
}

impl Folder {
    /// Locks the folder at `path`, which is made if it is missing.
    pub(crate) fn lock(path: &Path) -> Result<Self> {
        let open = || {
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            RealDisk::new(path.join(".."))?.sync()?;
            io::Result::Ok((RealDisk::new(path)?, File::open(path)?))
        };
        let context = || format!("cannot use the data folder {}", path.display());
        let (disk, lock) = open().with_context(context)?;
        // The files inside have no protection of their own.
        crate::files::close(path).with_context(context)?;
        match lock.try_lock() {
            Ok(()) => crate::format::claim(path)
                .with_context(context)
                .map(|()| Self {
                    path: path.into(),
                    disk,
                    _lock: lock,
                }),
            Err(TryLockError::WouldBlock) => bail!(
                "another process is using the data folder {}; stop it first",
                path.display()
            ),
            Err(TryLockError::Error(error)) => Err(error).with_context(context),
        }
    }

    pub(crate) fn leave_plan(&self, plan: &Plan) -> Result<()> {
        let file = self.disk.create(PLAN)?;
        file.write_at(0, &serde_json::to_vec_pretty(plan)?)?;
        file.sync()?;
        Ok(self.disk.sync()?)
    }

    pub(super) fn plan(&self) -> Result<Option<Plan>> {
        let path = self.path.join(PLAN);
        let plan = match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes).map_err(io::Error::from),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        };
        plan.with_context(|| format!("cannot read {}", path.display()))
    }

    pub(super) fn remove_plan(&self) -> io::Result<()> {
        self.disk.remove(PLAN)?;
        crate::node::Restored::forget(&self.path);
        self.disk.sync()
    }
}
