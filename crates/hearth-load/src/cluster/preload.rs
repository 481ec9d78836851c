//! The small C libraries that are preloaded into servers.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::process::run_to_end;

/// Compiles the library that slows syncs into `folder`.
pub(crate) fn slow_sync(folder: &Path) -> Result<PathBuf> {
    build(&folder.join("slow_sync"), include_str!("slow_sync.c"))
}

/// Compiles the library that chooses the address to dial from into `folder`.
pub(super) fn source(folder: &Path) -> Result<PathBuf> {
    build(&folder.join("source"), include_str!("source.c"))
}

fn build(stem: &Path, code: &str) -> Result<PathBuf> {
    let (source, library) = (stem.with_extension("c"), stem.with_extension("so"));
    fs::write(&source, code)?;
    let mut command = Command::new("cc");
    command.args(["-O2", "-shared", "-fPIC", "-o"]);
    run_to_end(command.arg(&library).arg(source))?;
    Ok(library)
}
