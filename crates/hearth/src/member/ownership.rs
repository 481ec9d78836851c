//! A member's own records: listing, exporting, moving and retracting them all.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use hearth_core::Invalid;
use hearth_home::api::{
    Archive, Export, Import, Imported, Item, ListRecords, PAGE_ITEMS, REQUEST_BYTES, RetractAll,
    Retracting,
};

use super::{Session, outbox, recovery};
use crate::new_file::new_file;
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
    /// Find your groups on the host, and fetch the posts of yours that this server lacks
    FetchRecords,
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
                let cannot = || format!("cannot write {}", file.display());
                let items = export(session, &file).with_context(cannot)?;
                Ok(
                    session.show_done(&serde_json::json!({"items": items}), |_| {
                        output::line(format!("wrote {items} items to {}", file.display()))
                    }),
                )
            }
            Self::ImportRecords { file } => {
                let cannot = || format!("cannot import {}", file.display());
                Ok(
                    session.show_done(&import(session, &file).with_context(cannot)?, |added| {
                        let Imported { edits, pending } = added;
                        output::line(format!("added {edits} edits, {pending} of them pending"))
                    }),
                )
            }
            Self::FetchRecords => {
                let fetched = recovery::fetch(session)?;
                let done = session.show_done(&fetched, |it| output::line(it.to_string()));
                Ok(match fetched.withheld {
                    0 => done,
                    _ => super::outbox::exit_code(hearth_home::api::Status::Pending),
                })
            }
            Self::RetractAll { group, .. } => {
                session.hand_over(|home| home.call(&RetractAll { group }), report_retracting)
            }
        }
    }
}

fn report_retracting(
    session: &Session,
    Retracting {
        edits,
        unsearched,
        refused,
    }: Retracting,
) -> Result<ExitCode> {
    for group in &unsearched {
        output::note(match refused.contains(group) {
            true => format!(
                "warning: {group} was not searched: the host has no such group, you \
                             never joined it, or this device is revoked there; check the id, or \
                             use another device"
            ),
            false => format!(
                "warning: the log of {group} could not be searched to its end, so \
                             posts from your other devices may remain; run this again to go on"
            ),
        });
    }
    let is_whole = unsearched.is_empty();
    let code = session.report_all_as(edits, |edits| Retracting {
        edits,
        unsearched,
        refused,
    })?;
    Ok(match code == ExitCode::SUCCESS && !is_whole {
        true => ExitCode::FAILURE,
        false => code,
    })
}

/// Returns the number of lines. The file appears only once it is whole.
fn export(session: &Session, path: &Path) -> Result<usize> {
    let write = |file: &mut dyn Write| {
        let (mut request, mut lines) = (Export::default(), 0);
        loop {
            let Archive { items, next } = session.home.call(&request)?;
            for item in &items {
                serde_json::to_writer(&mut *file, item)?;
                file.write_all(b"\n")?;
            }
            (request.from, lines) = (next, lines + items.len());
            if next.is_none() {
                return anyhow::Ok(lines);
            }
        }
    };
    ensure!(!path.exists(), "it exists already; name a new file");
    new_file(path, write)
}

/// What the first line of an export has in every version.
#[derive(serde::Deserialize)]
struct Versioned {
    v: u8,
}

fn import(session: &Session, path: &Path) -> Result<Imported> {
    let mut file = BufReader::new(File::open(path)?);
    let (mut total, mut line) = (Imported::default(), Vec::new());
    let (mut batch, mut batch_bytes, mut is_whole) = (Import { items: Vec::new() }, 0, false);
    for number in 1.. {
        line.clear();
        let bytes = (&mut file)
            .take(LINE_BYTES as u64)
            .read_until(b'\n', &mut line)?;
        if bytes == 0 && batch.items.is_empty() {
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
        let text = str::from_utf8(&line).ok();
        let text =
            text.with_context(|| format!("line {number} is not UTF-8; save the file as that"))?;
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.is_empty() {
            continue;
        }
        if batch.items.is_empty()
            && let Ok(Versioned { v }) = serde_json::from_str(text)
        {
            Invalid::known_version(v)?;
        }
        let item = serde_json::from_str(text).with_context(|| {
            format!("line {number} is cut short, or is not from `hearth export-records`")
        })?;
        is_whole = matches!(item, Item::End {});
        batch.items.push(item);
        batch_bytes += bytes;
    }
    ensure!(
        is_whole,
        "it is cut short, so only {} edits were added; copy or export it again, and import that",
        total.edits
    );
    Ok(total)
}
