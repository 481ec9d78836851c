//! Invite codes.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use hearth_home::api::{Change, ShowGroup};

use super::{Session, duration};
use crate::output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Make an invite code. It is shown only once
    Create {
        group: String,
        /// How many people may join with it
        #[arg(long, default_value_t = 1)]
        uses: u32,
        /// How long it lasts
        #[arg(long, default_value = "7d", value_parser = duration)]
        lasts: Duration,
    },
    /// List the invites that are in force, and who made each
    List { group: String },
    /// End an invite
    Revoke {
        group: String,
        /// The invite's id or its code
        invite: String,
    },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Create { group, uses, lasts } => {
                let lasts_ms = lasts.as_millis() as u64;
                session.write(group, Change::CreateInvite { uses, lasts_ms })
            }
            Self::List { group } => {
                let info = session.home.call(&ShowGroup { group })?;
                session.show_rows(info.as_of, "invites", &info.invites, |invite| {
                    let until = output::time(invite.expires);
                    let maker = invite
                        .maker
                        .map(|did| format!(", made by {did}"))
                        .unwrap_or_default();
                    format!(
                        "{}  uses left: {}, until {until}{maker}",
                        invite.id, invite.uses
                    )
                })
            }
            Self::Revoke { group, invite } => session.write(group, Change::RevokeInvite { invite }),
        }
    }
}
