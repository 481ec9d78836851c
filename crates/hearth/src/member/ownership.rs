//! A member's own records: listing, exporting, moving and retracting them all.

use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use clap::Subcommand;
use hearth_home::api::{
    Export, Import, Imported, Item, ListRecords, PAGE_ITEMS, REQUEST_BYTES, RetractAll,
};

use super::{Session, outbox};
use crate::output;

/// More than the longest line of an export, whose text may be escaped six bytes for one.
const LINE_BYTES: usize = REQUEST_BYTES;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// List everything that you wrote and have not retracted
    Records {
        /// Only in this group
        #[arg(long)]
        group: Option<String>,
    },
    /// Write your records, edits and groups to a new file. It holds no secret key
    ExportRecords { file: PathBuf },
    /// Add an export of yours to this personal server
    ImportRecords { file: PathBuf },
    /// Retract all your posts in a group, or everywhere, for good
    RetractAll {
        /// The group's id or name
        #[arg(required_unless_present = "everywhere")]
        group: Option<String>,
        /// In every group
        #[arg(long, conflicts_with = "group")]
        everywhere: bool,
    },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Records { group } => {
                session.show(&session.home.call(&ListRecords { group })?, |all| {
                    all.records.iter().try_for_each(|record| {
                        let (edit, state) = (&record.edit, outbox::describe(&record.edit));
                        output::line(format!(
                            "{} {} in {}, {state}",
                            edit.action, edit.id, edit.group
                        ))?;
                        output::quote(&record.text)
                    })
                })
            }
            Self::ExportRecords { file } => {
                let items = session.home.call(&Export {})?.items;
                let cannot = || format!("cannot write {}; name a new file", file.display());
                write_export(&file, &items).with_context(cannot)?;
                session.show(&serde_json::json!({"items": items.len()}), |_| {
                    output::line(format!("wrote {} items to {}", items.len(), file.display()))
                })
            }
            Self::ImportRecords { file } => {
                let cannot = || format!("cannot import {}", file.display());
                session.show(&import(session, &file).with_context(cannot)?, |added| {
                    let Imported { edits, pending } = added;
                    output::line(format!("added {edits} edits, {pending} of them pending"))
                })
            }
            Self::RetractAll { group, .. } => {
                let retracting = session.home.call(&RetractAll { group })?;
                for group in &retracting.unsearched {
                    output::note(format!(
                        "warning: the log of {group} could not be searched to its end, so posts \
                         from your other devices may remain; run this again to go on"
                    ));
                }
                session.report_all(retracting.edits)
            }
        }
    }
}

fn write_export(path: &Path, items: &[Item]) -> Result<()> {
    let mut options = OpenOptions::new();
    let mut file = BufWriter::new(
        options
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?,
    );
    for item in items {
        serde_json::to_writer(&mut file, item)?;
        file.write_all(b"\n")?;
    }
    Ok(file.into_inner()?.sync_all()?)
}

fn import(session: &Session, path: &Path) -> Result<Imported> {
    let mut file = BufReader::new(File::open(path)?);
    let (mut total, mut line) = (Imported::default(), String::new());
    let (mut batch, mut batch_bytes) = (Import { items: Vec::new() }, 0);
    for number in 1.. {
        line.clear();
        let bytes = (&mut file).take(LINE_BYTES as u64).read_line(&mut line)?;
        if bytes == 0 && number == 1 {
            bail!("it is empty; make one with `hearth export-records`");
        }
        // The first line goes with every batch, and a line with attachments nearly fills one.
        if bytes == 0
            || batch.items.len() == PAGE_ITEMS
            || batch_bytes + bytes > REQUEST_BYTES / 2 && batch.items.len() > 1
        {
            let added = session.home.call(&batch)?;
            total.edits += added.edits;
            total.pending += added.pending;
            batch.items.truncate(1);
            batch_bytes = 0;
            if bytes == 0 {
                break;
            }
            output::note(format!("{} lines done", number - 1));
        }
        let item = serde_json::from_str(&line);
        let item =
            item.with_context(|| format!("line {number} is not from `hearth export-records`"));
        batch.items.push(item?);
        batch_bytes += bytes;
    }
    Ok(total)
}
