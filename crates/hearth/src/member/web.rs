//! The way into the web app.

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use hearth_home::api::{MakeWebLink, SignOut};

use super::Session;
use crate::output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Print a link that opens the web app signed in. It works once, within a day
    Web {
        /// Instead, end your sessions in every browser
        #[arg(long)]
        sign_out: bool,
        /// Print one for a browser at the other end of an SSH tunnel to the port in the link
        #[arg(long, conflicts_with = "sign_out")]
        tunnel: bool,
    },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let Self::Web { sign_out, tunnel } = self;
        if sign_out {
            let done = session.home.call(&SignOut {})?;
            return Ok(session.show_done(&done, |_| output::line("signed out everywhere")));
        }
        let made = session.home.call(&MakeWebLink {})?;
        let link = if tunnel {
            &made.tunnel_link
        } else {
            &made.link
        };
        session.show(&made, |_| output::line(link))
    }
}
