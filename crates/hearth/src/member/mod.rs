//! The commands that a member gives their personal server.

mod attachments;
pub(crate) mod backups;
mod channels;
mod groups;
mod identity;
mod invites;
mod moderation;
mod outbox;
mod ownership;
mod peers;
mod posts;
mod reading;
mod recovery;
mod roles;
mod search;
mod sign_ups;
mod tokens;
mod web;

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use hearth_home::Client;
use hearth_home::api::AsOf;
use serde::Serialize;

use crate::output;

/// What every member's command takes.
#[derive(Args)]
#[command(next_help_heading = "Options of a member's commands")]
pub(crate) struct Options {
    /// The personal server's folder [default: ~/.hearth]
    #[arg(long, global = true, env = "HEARTH_HOME", value_name = "FOLDER")]
    home: Option<PathBuf>,
    /// Act as this member, by name or DID [default: the server's first]
    #[arg(long = "as", global = true, env = "HEARTH_AS", value_name = "MEMBER")]
    acting_as: Option<String>,
    /// Print JSON
    #[arg(long, global = true)]
    pub(crate) json: bool,
    /// How long a write waits for its verdict
    #[arg(long, global = true, default_value = "5", value_name = "SECONDS", value_parser = duration)]
    wait: Duration,
}

impl Options {
    /// The personal server, acting as the chosen member.
    pub(crate) fn client(&self) -> Result<Client> {
        Ok(Client::find(&self.home()?)?.acting_as(self.acting_as.clone()))
    }

    pub(crate) fn home(&self) -> Result<PathBuf> {
        let usual = || Some(std::env::home_dir()?.join(".hearth"));
        let home = self.home.clone().or_else(usual);
        home.context("you have no home folder; name the personal server's folder with --home")
    }
}

/// Reads seconds, or a length with units.
fn duration(text: &str) -> Result<Duration, &'static str> {
    const CENTURY: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
    let length = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => humantime::parse_duration(text).ok(),
    };
    let length = length.filter(|length| *length <= CENTURY);
    length.ok_or("give seconds, or a length of up to 100 years such as 90s, 10m or 7d")
}

#[derive(Subcommand)]
pub(crate) enum Command {
    #[command(flatten)]
    Groups(groups::Command),
    /// Make, list and revoke invite codes
    #[command(subcommand)]
    Invite(invites::Command),
    /// Make, list, rename, limit and close channels
    #[command(subcommand)]
    Channel(channels::Command),
    #[command(flatten)]
    Posts(posts::Command),
    #[command(flatten)]
    Reading(reading::Command),
    #[command(flatten)]
    Search(search::Command),
    #[command(flatten)]
    Moderation(moderation::Command),
    /// Define roles, and give them to members
    #[command(subcommand)]
    Role(roles::Command),
    #[command(flatten)]
    Outbox(outbox::Command),
    #[command(flatten)]
    Identity(identity::Command),
    #[command(flatten)]
    Ownership(ownership::Command),
    #[command(flatten)]
    Peers(peers::Command),
    #[command(flatten)]
    Web(web::Command),
    /// Let people who have only a browser sign up on this personal server
    #[command(subcommand)]
    SignUp(sign_ups::Command),
    /// Let a bot or an app act for you, through the local API
    #[command(subcommand)]
    Token(tokens::Command),
}

impl Command {
    pub(crate) fn run(self, options: &Options) -> Result<ExitCode> {
        let session = &Session {
            home: options.client()?,
            json: options.json,
            wait: options.wait,
        };
        match self {
            Self::Groups(command) => command
                .run(session)
                .inspect(|_| identity::mention_phrase(session)),
            Self::Invite(command) => command.run(session),
            Self::Channel(command) => command.run(session),
            Self::Posts(command) => command.run(session),
            Self::Reading(command) => command.run(session),
            Self::Search(command) => command.run(session),
            Self::Moderation(command) => command.run(session),
            Self::Role(command) => command.run(session),
            Self::Outbox(command) => command.run(session),
            Self::Identity(command) => command.run(session),
            Self::Ownership(command) => command.run(session),
            Self::Peers(command) => command.run(session),
            Self::SignUp(command) => command.run(session),
            Self::Token(command) => command.run(session),
            Self::Web(command) => command.run(session),
        }
    }
}

/// One command's way to the personal server and to the terminal.
#[derive(Clone)]
struct Session {
    home: Client,
    json: bool,
    wait: Duration,
}

impl Session {
    /// Prints a result as JSON, or else for people.
    fn show<T: Serialize>(
        &self,
        result: &T,
        for_people: impl FnOnce(&T) -> io::Result<()>,
    ) -> Result<ExitCode> {
        if self.json {
            output::json(result)?;
        } else {
            for_people(result)?;
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Prints the report of something that has been done. The exit code must say so even if that
    /// fails, or a script would do it again.
    fn show_done<T: Serialize>(
        &self,
        result: &T,
        for_people: impl FnOnce(&T) -> io::Result<()>,
    ) -> ExitCode {
        self.show(result, for_people).unwrap_or_else(|error| {
            output::note(format!("warning: the result could not be printed: {error}"));
            ExitCode::SUCCESS
        })
    }

    /// Prints rows from a group's view under the key `name`, with how current they are.
    fn show_rows<T: Serialize>(
        &self,
        as_of: AsOf,
        name: &str,
        rows: &[T],
        row: impl Fn(&T) -> String,
    ) -> Result<ExitCode> {
        let AsOf {
            seq, stale, epoch, ..
        } = as_of;
        let result = serde_json::json!({"seq": seq, "stale": stale, "epoch": epoch, name: rows});
        self.show(&result, |_| {
            rows.iter().map(row).try_for_each(output::line)?;
            show_currency(as_of)
        })
    }
}

fn show_currency(AsOf { seq, stale, .. }: AsOf) -> io::Result<()> {
    output::line(if stale {
        format!("-- STALE: as of entry {seq}; the group may have moved on")
    } else {
        format!("-- up to date at entry {seq}")
    })
}

/// Everything on standard input, which must be text.
fn read_input(limit_bytes: usize) -> Result<String> {
    let mut bytes = Vec::new();
    io::Read::read_to_end(
        &mut io::Read::take(io::stdin(), limit_bytes as u64 + 1),
        &mut bytes,
    )?;
    anyhow::ensure!(
        bytes.len() <= limit_bytes,
        "standard input is longer than the limit of {limit_bytes} bytes; shorten it"
    );
    String::from_utf8(bytes).context("standard input must be UTF-8 text")
}
