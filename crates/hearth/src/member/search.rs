//! Searching a group, and showing one post or one thread.

use std::io;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use hearth_core::Seq;
use hearth_home::api::{Coverage, FoundPosts, GetPost, GetThread, PlacedPost, SearchPosts, Thread};

use super::posts::Target;
use super::reading::show_post;
use super::{Session, show_currency};
use crate::output;

/// How often `--all` asks how far the index has come.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Find a group's posts by their words, newest first
    Search {
        /// The group's id or name
        group: String,
        /// Words or parts of words that a post must all have. from:NAME and in:CHANNEL narrow it
        #[arg(required = true)]
        words: Vec<String>,
        /// How many at most
        #[arg(long, default_value_t = 50, value_name = "N")]
        limit: u32,
        /// Page back: only posts before this entry
        #[arg(long, value_name = "SEQ")]
        before: Option<Seq>,
        /// Wait until the group is indexed
        #[arg(long)]
        all: bool,
    },
    /// Show one post
    Show(Target),
    /// Show a post with its replies, and the replies to those
    Thread {
        #[command(flatten)]
        post: Target,
        /// How many replies at most
        #[arg(long, default_value_t = 1000, value_name = "N")]
        limit: u32,
        /// Page on: only replies after this index
        #[arg(long, value_name = "INDEX")]
        after: Option<u32>,
    },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let home = &session.home;
        match self {
            Self::Search {
                group,
                words,
                limit,
                before,
                all,
            } => {
                let query = Vec::from_iter(words.iter().map(|it| requoted(it))).join(" ");
                let request = SearchPosts {
                    group,
                    query,
                    before,
                    limit,
                };
                let (mut found, mut told) = (home.call(&request)?, None);
                while all && found.coverage.indexing {
                    let progress = (found.coverage.percent, found.as_of.stale);
                    if told.replace(progress) != Some(progress) {
                        let why = if progress.1 {
                            ", waiting for the host"
                        } else {
                            ""
                        };
                        output::note(format!("indexing: {}%{why}", progress.0));
                    }
                    std::thread::sleep(LOOK_PERIOD);
                    found = home.call(&request)?;
                }
                session.show(&found, show_found)
            }
            Self::Show(Target { uri, group }) => {
                session.show(&home.call(&GetPost { post: uri, group })?, |it| {
                    show_placed(&it.post)?;
                    show_currency(it.as_of)
                })
            }
            Self::Thread {
                post: Target { uri, group },
                limit,
                after,
            } => session.show(
                &home.call(&GetThread {
                    post: uri,
                    group,
                    after,
                    limit,
                })?,
                show_thread,
            ),
        }
    }
}

/// Puts back the quotes of `from:"Ada Lee"`, which a shell has taken off.
fn requoted(argument: &str) -> String {
    match argument.split_once(':') {
        Some((key @ ("from" | "in"), name)) if !name.contains(['"', ':']) => {
            format!("{key}:\"{name}\"")
        }
        _ => argument.into(),
    }
}

fn show_placed(it: &PlacedPost) -> io::Result<()> {
    output::line(format!("#{}", it.channel))?;
    show_post(&it.post)
}

fn show_found(found: &FoundPosts) -> io::Result<()> {
    found.posts.iter().try_for_each(show_placed)?;
    if found.unshown > 0 {
        output::line(format!(
            "-- {} more match, but cannot be fetched now",
            found.unshown
        ))?;
    }
    if let Some(before) = found.before {
        output::line(format!("-- for older matches, add --before {before}"))?;
    }
    output::line(format!("-- {}", describe(&found.coverage)))?;
    show_currency(found.as_of)
}

fn describe(coverage: &Coverage) -> String {
    let searched = match coverage.since {
        _ if coverage.indexing => {
            return format!(
                "the group is {}% indexed, so more may be found; add --all to wait",
                coverage.percent
            );
        }
        Some(_) if coverage.posts == 0 => {
            "there is no room for an index, so only the posts that this server holds were searched"
                .into()
        }
        Some(since) => format!(
            "the group is too large for the index, so posts since {} were searched",
            output::time(since)
        ),
        None => "every post was searched".to_owned(),
    };
    match coverage.unavailable {
        0 => searched,
        count => format!("{searched}, but for {count} whose texts cannot be had now"),
    }
}

fn show_thread(thread: &Thread) -> io::Result<()> {
    show_placed(&thread.post)?;
    thread.replies.iter().try_for_each(show_post)?;
    if let Some(after) = thread.after {
        output::line(format!("-- for later replies, add --after {after}"))?;
    }
    show_currency(thread.as_of)
}
