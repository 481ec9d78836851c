//! Tokens for bots and apps.

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use hearth_home::api::{CreateToken, ListTokens, RevokeToken};

use super::Session;
use crate::output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Make a token, in place of any of that name. It is shown only once
    Create {
        /// What it is for
        name: String,
        /// Let it read, and change nothing
        #[arg(long)]
        read_only: bool,
        /// Let it read and write only this group
        #[arg(long)]
        group: Option<String>,
    },
    /// List your tokens, with their limits
    List,
    /// End a token
    Revoke {
        /// Its name
        name: String,
    },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Create {
                name,
                read_only,
                group,
            } => {
                let request = CreateToken {
                    name,
                    read_only,
                    group,
                };
                session.show(&session.home.call(&request)?, |made| {
                    if !made.lasts {
                        output::note(
                            "This server has no --web-origin, so the token ends when it stops.",
                        );
                    }
                    output::line(&made.token)
                })
            }
            Self::List => session.show(&session.home.call(&ListTokens {})?, |all| {
                all.tokens.iter().try_for_each(|name| {
                    let limits = all.limits.get(name).copied().unwrap_or_default();
                    let reads = if limits.read_only { "  read-only" } else { "" };
                    let group = limits
                        .group
                        .map(|it| format!("  only in {it}"))
                        .unwrap_or_default();
                    output::line(format!("{name}{reads}{group}"))
                })
            }),
            Self::Revoke { name } => {
                let left = session.home.call(&RevokeToken { name })?;
                Ok(session.show_done(&left, |_| output::line("revoked")))
            }
        }
    }
}
