//! Reading files to attach, and saving attachments.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use hearth_core::{Invalid, limits};
use hearth_home::api::{AsOf, Fetched, File, FileInfo, GetAttachment};
use serde::Serialize;

use super::posts::Target;
use super::{Session, show_currency};
use crate::new_file::new_file;
use crate::output;

/// The largest file that is read to see how much of it is left once it is cleaned.
const UNCLEANED_BYTES: usize = 32 << 20;

#[derive(Args)]
pub(crate) struct Save {
    #[command(flatten)]
    post: Target,
    /// Where to write it. The file must not exist
    file: PathBuf,
    /// Which of the post's attachments
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    number: u8,
}

#[derive(Serialize)]
struct Saved {
    #[serde(flatten)]
    file: FileInfo,
    #[serde(flatten)]
    as_of: AsOf,
}

impl Save {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let (Target { uri: post, group }, file) = (self.post, self.number - 1);
        let Fetched { file, as_of } = session.home.call(&GetAttachment { group, post, file })?;
        let File {
            name, kind, bytes, ..
        } = file;
        let path = self.file.display();
        let written = new_file(&self.file, |out| out.write_all(&bytes));
        written.with_context(|| format!("cannot write {path}; name a new file"))?;
        let size = bytes.len() as u32;
        let file = FileInfo { name, kind, size };
        Ok(session.show_done(&Saved { file, as_of }, |_| {
            output::line(format!("wrote {size} bytes to {path}"))?;
            show_currency(as_of)
        }))
    }
}

/// Reads files for one post. They are cleaned here, since what that removes may be more than a
/// request can carry, and does not count towards the limit.
pub(super) fn read_all(paths: &[PathBuf], keep_metadata: bool) -> Result<Vec<File>> {
    Invalid::within(
        "the number of attachments",
        paths.len(),
        limits::ATTACHMENTS,
    )?;
    let mut room = limits::ATTACHED_BYTES;
    let read = |path: &PathBuf| {
        let too_large = || {
            format!(
                "{} is too large: a post's attachments hold at most {} bytes together",
                path.display(),
                limits::ATTACHED_BYTES
            )
        };
        let bytes = read_up_to(path, UNCLEANED_BYTES + 1)
            .with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(bytes.len() <= UNCLEANED_BYTES, too_large());
        let file = File {
            name: path
                .file_name()
                .unwrap_or_default()
                .to_string_lossy()
                .into(),
            kind: mime_guess::from_path(path)
                .first_or_octet_stream()
                .to_string(),
            bytes: bytes.into(),
            keep_metadata,
        };
        let file = file.cleaned()?;
        room = room.checked_sub(file.bytes.len()).with_context(too_large)?;
        Ok(file)
    };
    paths.iter().map(read).collect()
}

fn read_up_to(path: &Path, most_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    fs::File::open(path)?
        .take(most_bytes as u64)
        .read_to_end(&mut bytes)?;
    Ok(bytes)
}

pub(super) fn show(attachments: &[FileInfo]) -> io::Result<()> {
    (1..)
        .zip(attachments)
        .try_for_each(|(number, FileInfo { name, kind, size })| {
            output::line(format!(
                "  attachment {number}, {size} bytes: {name} ({kind})"
            ))
        })
}
