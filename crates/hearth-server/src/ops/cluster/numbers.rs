//! The authority's note of the highest number that it has made a token for.
//!
//! A recovery can take the cluster's own record of a join, while that node keeps its certificate.
//! Two nodes with one number would pass for each other.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use hearth_replica::NodeId;

use crate::files;

const FILE: &str = "last-node";

/// What the folder `authority` has noted, which is 0 if it has no note.
pub(crate) fn last(authority: &Path) -> Result<NodeId> {
    let path = authority.join(FILE);
    let load = || match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        text => text?.trim().parse().context("it is damaged; move it away"),
    };
    (load().map(NodeId)).with_context(|| format!("cannot use {}", path.display()))
}

/// Raises the note to `node`, durably. Several processes may do so at once.
pub(super) fn note(authority: &Path, node: NodeId) -> Result<()> {
    let path = authority.join(FILE);
    let raise = || {
        let _lock = files::lock_folder_of(&path)?;
        let text = format!("{}\n", last(authority)?.max(node));
        anyhow::Ok(files::write_private(&path, text.as_bytes())?)
    };
    raise().with_context(|| format!("cannot write {}", path.display()))
}
