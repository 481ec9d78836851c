//! Where a node keeps `last-run`, by which it tells that its data folder has gone back in time.
//!
//! That file shows nothing if it goes back with the folder. So where the credentials share the data's
//! volume, a second one is kept on another, if the node has a folder of its own on one.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hearth_store::disk::{Disk, RealDisk};

use crate::Config;
use crate::credentials::Credentials;

pub(super) fn folders(config: &Config, node: &Credentials) -> io::Result<Vec<Arc<dyn Disk>>> {
    // What is in the temporary folder is thrown away, and should leave nothing behind.
    let is_exposed = volume(&config.credentials) == volume(&config.data)
        && !std::path::absolute(&config.data)?.starts_with(std::env::temp_dir());
    let second = is_exposed.then(|| apart_from(&config.data, node)).flatten();
    let open = |path: &PathBuf| Ok(Arc::new(RealDisk::new(path)?) as Arc<dyn Disk>);
    [&config.credentials]
        .into_iter()
        .chain(&second)
        .map(open)
        .collect()
}

fn apart_from(data: &Path, node: &Credentials) -> Option<PathBuf> {
    let usual = || Some(std::env::home_dir()?.join(".local/state"));
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let name = format!("hearth/{}-{}", node.cluster(), node.id);
    let make = |path: &Path| DirBuilder::new().recursive(true).mode(0o700).create(path);
    let folder = (state.filter(|it| it.is_absolute()).or_else(usual)).map(|it| it.join(name));
    let folder = folder.filter(|it| volume(it) != volume(data) && is_own(it) && make(it).is_ok());
    match &folder {
        Some(path) => tracing::info!(folder = %path.display(), "keeping a second last-run"),
        None => tracing::warn!(
            "the data and last-run share a volume, so only other nodes can tell if it is rolled \
             back; put the credentials, or XDG_STATE_HOME, on another"
        ),
    }
    folder
}

/// The volume that `path` is on, or would be made on.
fn volume(path: &Path) -> Option<u64> {
    Some(nearest(path)?.dev())
}

/// Under `sudo` the home may be another user's, who must not be left with folders of this one.
fn is_own(path: &Path) -> bool {
    nearest(path).is_some_and(|it| it.uid() == rustix::process::geteuid().as_raw())
}

/// What is at `path`, or else the folder that it would be made in.
fn nearest(path: &Path) -> Option<fs::Metadata> {
    path.ancestors().find_map(|it| fs::metadata(it).ok())
}
