//! The admin tokens that a command has drawn, and that the nodes may have taken.
//!
//! Each is noted beside the operator's token file before it is sent. So wherever that command is
//! stopped, the next one has the token that the nodes want.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::files;

fn note_of(token_file: &Path) -> PathBuf {
    token_file.with_added_extension("drawn")
}

/// Those of replacements that have not ended, the newest first.
pub(super) fn noted(token_file: &Path) -> Vec<String> {
    let text = files::read_secret(&note_of(token_file)).unwrap_or_default();
    text.lines().map(Into::into).collect()
}

/// Notes one that is about to be sent.
pub(super) fn note(token_file: &Path, token: &str) -> io::Result<()> {
    let text = format!("{token}\n{}", noted(token_file).join("\n"));
    files::write_private(&note_of(token_file), text.as_bytes())
}

/// Puts the one that the nodes have taken into the token file.
pub(super) fn settle(token_file: &Path, token: &str) -> io::Result<()> {
    files::write_private(token_file, format!("{token}\n").as_bytes())?;
    fs::remove_file(note_of(token_file))
}
