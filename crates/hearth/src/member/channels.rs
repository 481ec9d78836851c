//! A group's channels.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use hearth_home::api::{Change, NotifyLevel, SetNotify, ShowGroup};

use super::{Session, duration};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Open a channel
    Create {
        group: String,
        name: String,
        /// Make it private: only the owner and this role's holders can read it. That cannot be changed later
        #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
        role: Option<String>,
    },
    /// List the channels
    List { group: String },
    /// Rename a channel
    Rename {
        group: String,
        channel: String,
        name: String,
    },
    /// Make a channel read-only or slow, for all but those who may announce
    #[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
    Limit {
        group: String,
        channel: String,
        /// Whether others may not post
        #[arg(long, group = "changes")]
        read_only: Option<bool>,
        /// How long a member's post waits after their last, up to 6h; 0 ends slow mode
        #[arg(long, group = "changes", value_name = "LENGTH", value_parser = duration)]
        slow: Option<Duration>,
    },
    /// Choose which of a channel's posts get a badge and a notification, for you on this server
    Notify {
        group: String,
        channel: String,
        level: NotifyLevel,
    },
    /// Close a channel to new posts, for good
    Close { group: String, channel: String },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Create { group, name, role } => {
                session.write(group, Change::CreateChannel { name, role })
            }
            Self::List { group } => {
                let info = session.home.call(&ShowGroup { group })?;
                session.show_rows(info.as_of, "channels", &info.channels, |channel| {
                    let state = match (channel.closed, channel.read_only, channel.slow_seconds) {
                        (true, ..) => "closed".into(),
                        (_, true, _) => "read-only".into(),
                        (.., 0) => "open".into(),
                        (.., seconds) => format!("slow {seconds}s"),
                    };
                    let role = info.roles.iter().find(|it| Some(it.id) == channel.role);
                    let private = role.zip(channel.log).map(|(role, log)| {
                        format!("  (private, for {}; log {log})", role.spec.name)
                    });
                    format!(
                        "{}  {state:<11}  {}{}",
                        channel.id,
                        channel.name,
                        private.unwrap_or_default()
                    )
                })
            }
            Self::Rename {
                group,
                channel,
                name,
            } => session.write(
                group,
                Change::RenameChannel {
                    channel,
                    name,
                    replaces: None,
                },
            ),
            Self::Limit {
                group,
                channel,
                read_only,
                slow,
            } => {
                let seconds = |slow: Duration| slow.as_secs_f64().ceil() as u16;
                session.write(
                    group,
                    Change::LimitChannel {
                        channel,
                        read_only,
                        slow_seconds: slow.map(seconds),
                    },
                )
            }
            Self::Notify {
                group,
                channel,
                level,
            } => {
                let done = session.home.call(&SetNotify {
                    group,
                    channel,
                    level,
                })?;
                Ok(session.show_done(&done, |_| Ok(())))
            }
            Self::Close { group, channel } => {
                session.write(group, Change::CloseChannel { channel })
            }
        }
    }
}
