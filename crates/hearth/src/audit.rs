//! `hearth audit` and `hearth export`: a group's whole log, checked or written to a file.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use hearth_client::replay::{self, Depth, Download, ExportFile, Failure, Request, Source};
use hearth_client::{Address, Network};
use hearth_core::{Checkpoint, GroupId, Seq, Warrant};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use crate::member::Options;
use crate::new_file::new_file;
use crate::output;

/// The exit code for a log that is wrong, as for an edit that is rejected.
const UNSOUND: u8 = 3;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Replay a group's log from entry 1, and check every signature, permission and root
    Audit {
        /// The group's id or name, or a file that `hearth export` wrote
        #[arg(value_name = "GROUP|FILE")]
        log: String,
        /// Check only the host's signatures and the roots
        #[arg(long)]
        roots_only: bool,
        #[command(flatten)]
        origin: Origin,
    },
    /// Write a group's log, with its signed edits and without any post's text, to a new file
    Export {
        /// The group's id or name
        group: String,
        /// The file to make
        file: PathBuf,
        #[command(flatten)]
        origin: Origin,
    },
}

#[derive(Args)]
pub(crate) struct Origin {
    /// Read a public group from this node or relay, with no personal server
    #[arg(long = "server", value_name = "ADDRESS")]
    servers: Vec<Address>,
    /// Trust only these certificates (PEM) for --server, and not the system's
    #[arg(long, value_name = "FILE", requires = "servers")]
    ca: Option<PathBuf>,
}

impl Command {
    pub(crate) fn run(self, options: &Options) -> Result<ExitCode> {
        let (checked, stale, warrant, done) = match self {
            Self::Audit {
                log,
                roots_only,
                origin,
            } => {
                let (depth, done) = match roots_only {
                    true => (Depth::Replay, "the host's signatures and both roots hold"),
                    false => (Depth::Audit, "every signature, permission and root holds"),
                };
                let (mut source, stale) = origin.source(options, &log, depth)?;
                let checked = replay::check(&mut *source, depth, &mut progress_bar());
                (checked, stale, source.heading().checkpoint.by, done.into())
            }
            Self::Export {
                group,
                file,
                origin,
            } => {
                let shown = file.display();
                ensure!(!file.exists(), "{shown} exists already; name a new file");
                let mut download = origin.download(options, &group, Depth::Audit)?;
                let written = match export(&mut download, &file) {
                    Err(Failure::File(error)) => {
                        return Err(error).context(format!("cannot write {shown}"));
                    }
                    written => written,
                };
                let done = format!("written to {shown}");
                let warrant = download.heading().checkpoint.by;
                (written, Some(download.is_stale()), warrant, done)
            }
        };
        match checked {
            Ok(checkpoint) => show(&checkpoint, stale, warrant, &done, options.json)?,
            Err(Failure::Unsound { seq, why }) => return show_unsound(seq, &why, options.json),
            Err(failure) => return Err(failure.into()),
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Origin {
    /// The log, and whether it may be behind the group. A file makes no claim about that.
    fn source(
        self,
        options: &Options,
        log: &str,
        depth: Depth,
    ) -> Result<(Box<dyn Source>, Option<bool>)> {
        let is_id = log.parse::<GroupId>().is_ok();
        if !is_id && Path::new(log).is_file() {
            let file = File::open(log).and_then(|file| ExportFile::open(BufReader::new(file)));
            let file = file.with_context(|| format!("cannot read {log}"))?;
            return Ok((Box::new(file), None));
        }
        let download = self
            .download(options, log, depth)
            .map_err(|error| match is_id {
                true => error,
                false => error.context(format!(
                    "{log} is not a file, and cannot be read as a group"
                )),
            })?;
        let stale = download.is_stale();
        Ok((Box::new(download), Some(stale)))
    }

    fn download(self, options: &Options, group: &str, depth: Depth) -> Result<Download> {
        let request = if self.servers.is_empty() {
            options.client()?.log_request(group)?
        } else {
            let mut network = Network::new(self.servers);
            if let Some(path) = self.ca {
                let trusting = std::fs::read(&path).and_then(|pem| network.with_roots(&pem));
                network = trusting
                    .with_context(|| format!("cannot read certificates from {}", path.display()))?;
            }
            let group = group.parse();
            Request::new(
                network,
                group.context("with --server, give the group's id")?,
            )
        };
        Ok(Download::start(Request {
            evidence: depth == Depth::Audit,
            newest: true,
            ..request
        })?)
    }
}

/// The file appears only when it is whole, and only its owner can read it.
fn export(download: &mut Download, path: &Path) -> Result<Checkpoint, Failure> {
    new_file(path, |file| {
        replay::export(download, file, &mut progress_bar())
    })
}

/// Draws on standard error, if that is a terminal.
fn progress_bar() -> impl FnMut(Seq, Seq) {
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} entries, {eta} left");
    let bar = ProgressBar::no_length().with_style(style.expect("a sound template"));
    let bar = bar.with_finish(ProgressFinish::AndClear);
    move |done, all| {
        bar.set_length(all);
        bar.set_position(done);
    }
}

fn show(
    checkpoint: &Checkpoint,
    stale: Option<bool>,
    warrant: Option<Warrant>,
    done: &str,
    as_json: bool,
) -> Result<()> {
    let Checkpoint {
        group,
        seq,
        log_root,
        state_root,
        ..
    } = checkpoint;
    if as_json {
        return Ok(output::json(&json!({
            "sound": true,
            "group": group,
            "seq": seq,
            "logRoot": log_root,
            "stateRoot": state_root,
            "serial": warrant.map(|it| it.serial),
            "stale": stale,
        }))?);
    }
    output::line(format!("entries 1 to {seq} of {group}: {done}"))?;
    output::line(format!("log root    {log_root}"))?;
    output::line(format!("state root  {state_root}"))?;
    if let Some(Warrant { serial, key, .. }) = warrant {
        output::line(format!("signed by   {key}, serial {serial}"))?;
    }
    if stale == Some(true) {
        output::line("-- STALE: the group may have moved on")?;
    }
    Ok(())
}

fn show_unsound(seq: Seq, why: &str, as_json: bool) -> Result<ExitCode> {
    if as_json {
        output::json(&json!({"sound": false, "seq": seq, "why": why}))?;
    } else {
        output::line(format!("the log is wrong at entry {seq}: {why}"))?;
    }
    Ok(ExitCode::from(UNSOUND))
}
