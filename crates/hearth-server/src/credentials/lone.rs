//! The authority's note of the last signing key under which the host had only one node.
//!
//! That key has signed proofs itself, and members still hold those once the host has grown. If the
//! note is lost, a replacement treats the key as a cluster's, and those proofs become void.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

use crate::files;

const FILE: &str = "lone-key";

/// The serial of the key that the folder `authority` has noted.
pub(crate) fn noted(authority: &Path) -> Option<u32> {
    let note = fs::read_to_string(authority.join(FILE)).ok()?;
    note.trim().parse().ok()
}

/// Notes the key with this `serial`, durably.
pub(crate) fn note(authority: &Path, serial: u32) -> Result<()> {
    let path = authority.join(FILE);
    files::write_private(&path, format!("{serial}\n").as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}
