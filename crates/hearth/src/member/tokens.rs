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
    },
    /// List your tokens' names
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
            Self::Create { name } => {
                session.show(&session.home.call(&CreateToken { name })?, |made| {
                    if !made.lasts {
                        output::note(
                            "This server has no --web-origin, so the token ends when it stops.",
                        );
                    }
                    output::line(&made.token)
                })
            }
            Self::List => session.show(&session.home.call(&ListTokens {})?, |all| {
                all.tokens.iter().try_for_each(output::line)
            }),
            Self::Revoke { name } => {
                let left = session.home.call(&RevokeToken { name })?;
                Ok(session.show_done(&left, |_| output::line("revoked")))
            }
        }
    }
}
