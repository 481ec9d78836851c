//! The authority's note of the last signing key under which the host had only one node.
//!
//! That key has signed proofs itself, and members still hold those once the host has grown. If the
//! note is lost, a replacement treats the key as a cluster's, and those proofs become void.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

use crate::files;

const FILE: &str = "lone-key";

/// Whether the folder `authority` has noted the key with this `serial`.
pub(crate) fn is_noted(authority: &Path, serial: u32) -> bool {
    fs::read_to_string(authority.join(FILE)).is_ok_and(|it| it.trim().parse() == Ok(serial))
}

/// Notes the key with this `serial`, durably.
pub(crate) fn note(authority: &Path, serial: u32) -> Result<()> {
    let path = authority.join(FILE);
    files::write_private(&path, format!("{serial}\n").as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}
