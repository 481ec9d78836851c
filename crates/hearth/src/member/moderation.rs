//! What moderators do to posts and to members.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use hearth_core::Did;
use hearth_home::api::Change;

use super::posts::Target;
use super::{Session, duration};

/// Someone that a command is about.
#[derive(Args)]
pub(crate) struct Subject {
    /// The group's id or name
    group: String,
    /// Their DID, from `members`
    member: Did,
}

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Hide a post from everyone
    Hide(Target),
    /// Show a hidden post again
    Unhide(Target),
    /// End someone's membership. They may join again
    Remove(Subject),
    /// Bar someone from a group
    Ban(Subject),
    /// Lift a ban
    Unban(Subject),
    /// Silence a member for a while
    Timeout {
        #[command(flatten)]
        subject: Subject,
        /// For how long, such as 10m; 0 lifts a timeout
        #[arg(value_parser = duration)]
        length: Duration,
    },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let hide =
            |Target { uri: post, group }, on| session.write(group, Change::Hide { post, on });
        let ban = |Subject { group, member }, on| session.write(group, Change::Ban { member, on });
        match self {
            Self::Hide(post) => hide(post, true),
            Self::Unhide(post) => hide(post, false),
            Self::Remove(Subject { group, member }) => {
                session.write(group, Change::Remove { member })
            }
            Self::Ban(subject) => ban(subject, true),
            Self::Unban(subject) => ban(subject, false),
            Self::Timeout { subject, length } => {
                let (member, lasts_ms) = (subject.member, length.as_millis() as u64);
                session.write(subject.group, Change::Timeout { member, lasts_ms })
            }
        }
    }
}
