//! Groups, membership, invites and channels.

use std::io;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use hearth_core::{Did, Profile};
use hearth_home::api::{Change, ForgetGroup, GroupInfo, GroupSummary, ListGroups, ShowGroup};

use super::{Session, duration, show_currency};
use crate::output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Found, list, show and change groups
    #[command(subcommand)]
    Group(Group),
    /// Join a group
    Join {
        /// The group's id, or an invite code
        group: String,
    },
    /// Leave a group
    Leave {
        /// The group's id or name
        group: String,
    },
    /// Make, list and revoke invite codes
    #[command(subcommand)]
    Invite(Invite),
    /// Make, list, rename and close channels
    #[command(subcommand)]
    Channel(Channel),
}

#[derive(Subcommand)]
pub(crate) enum Group {
    /// Found a group, with a channel called "general"
    Create {
        name: String,
        /// What the group is for
        #[arg(long, default_value = "", hide_default_value = true)]
        about: String,
        /// Let anyone read it and join it. Otherwise it is private, and joined by invite
        #[arg(long)]
        public: bool,
        /// Let anyone who knows its id join, though it is private
        #[arg(long)]
        open: bool,
        /// Ask for an invite, though it is public
        #[arg(long, conflicts_with = "open")]
        invite_only: bool,
    },
    /// List the groups that you have joined, written to or read
    List,
    /// Show a group's profile
    Show { group: String },
    /// Change a group's profile
    #[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
    Set {
        group: String,
        #[arg(long, group = "changes")]
        name: Option<String>,
        /// What the group is for
        #[arg(long, group = "changes")]
        about: Option<String>,
        /// Whether anyone may read it
        #[arg(long, group = "changes")]
        public: Option<bool>,
        /// Whether anyone may join without an invite
        #[arg(long, group = "changes")]
        open: Option<bool>,
    },
    /// Make another member the owner
    HandOver { group: String, member: Did },
    /// Stop following a group that you never joined
    Forget { group: String },
}

#[derive(Subcommand)]
pub(crate) enum Invite {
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
    /// List the invites that are in force
    List { group: String },
    /// End an invite
    Revoke {
        group: String,
        /// The invite's id or its code
        invite: String,
    },
}

#[derive(Subcommand)]
pub(crate) enum Channel {
    /// Open a channel
    Create { group: String, name: String },
    /// List the channels
    List { group: String },
    /// Rename a channel
    Rename {
        group: String,
        channel: String,
        name: String,
    },
    /// Close a channel to new posts, for good
    Close { group: String, channel: String },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Group(command) => command.run(session),
            Self::Join { group } => session.write(group, Change::Join {}),
            Self::Leave { group } => session.write(group, Change::Leave {}),
            Self::Invite(command) => command.run(session),
            Self::Channel(command) => command.run(session),
        }
    }
}

impl Group {
    fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Create {
                name,
                about,
                public,
                open,
                invite_only,
            } => {
                let open = open || (public && !invite_only);
                let profile = Profile {
                    name,
                    about,
                    public,
                    open,
                };
                session.write(None, Change::Found { profile })
            }
            Self::List => session.show(&session.home.call(&ListGroups {})?, |all| {
                show_groups(&all.groups)
            }),
            Self::Show { group } => {
                session.show(&session.home.call(&ShowGroup { group })?, show_profile)
            }
            Self::Set {
                group,
                name,
                about,
                public,
                open,
            } => session.write(
                group,
                Change::SetProfile {
                    name,
                    about,
                    public,
                    open,
                },
            ),
            Self::HandOver { group, member } => session.write(group, Change::HandOver { member }),
            Self::Forget { group } => {
                let left = session.home.call(&ForgetGroup { group })?;
                session.show(&left, |_| output::line("forgotten"))
            }
        }
    }
}

impl Invite {
    fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Create { group, uses, lasts } => {
                let lasts_ms = lasts.as_millis() as u64;
                session.write(group, Change::CreateInvite { uses, lasts_ms })
            }
            Self::List { group } => {
                let info = session.home.call(&ShowGroup { group })?;
                session.show_rows(info.as_of, "invites", &info.invites, |invite| {
                    let until = output::time(invite.expires);
                    format!("{}  uses left: {}, until {until}", invite.id, invite.uses)
                })
            }
            Self::Revoke { group, invite } => session.write(group, Change::RevokeInvite { invite }),
        }
    }
}

impl Channel {
    fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Create { group, name } => session.write(group, Change::CreateChannel { name }),
            Self::List { group } => {
                let info = session.home.call(&ShowGroup { group })?;
                session.show_rows(info.as_of, "channels", &info.channels, |channel| {
                    let state = if channel.closed { "closed" } else { "open" };
                    format!("{}  {state:<6}  {}", channel.id, channel.name)
                })
            }
            Self::Rename {
                group,
                channel,
                name,
            } => session.write(group, Change::RenameChannel { channel, name }),
            Self::Close { group, channel } => {
                session.write(group, Change::CloseChannel { channel })
            }
        }
    }
}

pub(super) fn show_groups(groups: &[GroupSummary]) -> io::Result<()> {
    if groups.is_empty() {
        return output::line("You have no groups. Try `hearth group create` or `hearth join`.");
    }
    groups.iter().try_for_each(|group| {
        let standing = group.standing.as_ref().map_or("-".into(), output::word);
        let currency = if group.as_of.stale { "stale" } else { "fresh" };
        let (id, seq) = (group.group, group.as_of.seq);
        let name = group.name.as_deref().unwrap_or_default();
        output::line(format!(
            "{id}  {standing:<7}  {currency} at {seq:<6}  {name}"
        ))
    })
}

fn show_profile(info: &GroupInfo) -> io::Result<()> {
    let Profile {
        name,
        about,
        public,
        open,
    } = &info.profile;
    output::line(format!("{}  {name}", info.group))?;
    output::quote(about)?;
    output::line(format!(
        "{}, {}; members: {}; channels: {}",
        if *public { "public" } else { "private" },
        if *open {
            "open to all"
        } else {
            "joined by invite"
        },
        info.members,
        info.channels.len(),
    ))?;
    show_currency(info.as_of)
}
