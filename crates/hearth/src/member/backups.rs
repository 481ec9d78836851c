//! Backing up a whole personal server, and restoring it.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use hearth_home::api::NoteBackup;
use serde_json::json;

use super::Options;
use crate::new_file::new_file;
use crate::output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Save every account on the running personal server to a file, with its keys, posts and queued edits
    Backup {
        /// A new file. Whoever reads it can act as every member
        file: PathBuf,
    },
    /// Make a personal server in the --home folder from such a file. The old one must never run again
    Restore {
        /// What `hearth backup` wrote
        file: PathBuf,
        /// Show the texts at once, though some may have been retracted since. Give this only if the host is gone for good
        #[arg(long)]
        without_host: bool,
    },
}

impl Command {
    pub(crate) fn run(self, options: &Options) -> Result<ExitCode> {
        let (result, words) = match self {
            Self::Backup { file } => {
                let path = file.display();
                // A server that has lost its folder starts empty, and its next backup must not replace the last good one.
                ensure!(
                    !file.exists(),
                    "{path} exists, and a backup never replaces a file; give a new name"
                );
                let (home, began) = (options.client()?, Instant::now());
                let behind = new_file(&file, |out| anyhow::Ok(home.back_up(out)?))
                    .with_context(|| format!("cannot back up into {path}"))?;
                ensure!(
                    behind == 0,
                    "{path} is written, but may lack posts, since {behind} account(s) have yet to fetch theirs \
                     from the host. The server's log says why. Keep your earlier backups, and take another once \
                     the host gives those texts"
                );
                let age_ms = began.elapsed().as_millis() as u64;
                home.call(&NoteBackup { age_ms }).with_context(|| {
                    format!("{path} is whole, but the server's metrics do not count it")
                })?;
                let bytes = file.metadata()?.len();
                let words =
                    format!("Wrote {path}. It holds every member's keys and posts, so guard it.");
                (json!({"bytes": bytes}), words)
            }
            Self::Restore { file, without_host } => {
                let members = hearth_home::restore(&file, &options.home()?, without_host)?;
                let words = format!(
                    "Restored {members} account(s). Start the server as usual. Members must sign in again with their \
                     phrases, and bots need new tokens."
                );
                (json!({"members": members}), words)
            }
        };
        match options.json {
            true => output::json(&result)?,
            false => output::line(words)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
