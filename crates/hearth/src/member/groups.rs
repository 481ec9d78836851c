//! Groups, membership, invites and channels.

use std::io;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use hearth_core::wire::call;
use hearth_core::{Did, Profile};
use hearth_home::api::{
    Change, FindGroups, ForgetGroup, GroupInfo, GroupSummary, ListGroups, ShowGroup,
};

use super::{Session, duration, show_currency};
use crate::output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Found, list, show and change groups
    #[command(subcommand)]
    Group(Group),
    /// Join a group
    Join {
        /// The group's id, or an invite's code or link
        group: String,
    },
    /// Set what you are called in a group. The name stays in the group's log for good
    Name {
        /// The group's id or name
        group: String,
        /// Your name; "" clears it
        name: String,
    },
    /// Leave a group
    Leave {
        /// The group's id or name
        group: String,
    },
    /// Make, list and revoke invite codes
    #[command(subcommand)]
    Invite(Invite),
    /// Make, list, rename, limit and close channels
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
    /// Find the host's public groups
    Find {
        /// Only those with this in their name or description
        words: Option<String>,
        /// How many at most
        #[arg(long, value_name = "N")]
        limit: Option<u32>,
        /// Go on where an earlier search stopped
        #[arg(long)]
        cursor: Option<u32>,
    },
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
    /// Change who is let in, and how fast
    #[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
    Door {
        group: String,
        /// Whether someone without an invite must ask, and be approved
        #[arg(long, group = "changes")]
        approval: Option<bool>,
        /// How many may join or ask in any minute; 0 lifts the limit. The rest wait
        #[arg(long, group = "changes", value_name = "N")]
        joins_per_minute: Option<u16>,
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
    /// Close a channel to new posts, for good
    Close { group: String, channel: String },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Group(command) => command.run(session),
            Self::Join { group } => session.join(group),
            Self::Name { group, name } => session.write(group, Change::SetName { name }),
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
            Self::Find {
                words: query,
                limit,
                cursor,
            } => {
                let asked = FindGroups(call::ListGroups {
                    query,
                    cursor,
                    limit,
                });
                session.show(&session.home.call(&asked)?, show_found)
            }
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
            Self::Door {
                group,
                approval,
                joins_per_minute,
            } => session.write(
                group,
                Change::SetDoor {
                    approval,
                    joins_per_minute,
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
                    let state = match (channel.closed, channel.read_only, channel.slow_seconds) {
                        (true, ..) => "closed".into(),
                        (_, true, _) => "read-only".into(),
                        (.., 0) => "open".into(),
                        (.., seconds) => format!("slow {seconds}s"),
                    };
                    format!("{}  {state:<11}  {}", channel.id, channel.name)
                })
            }
            Self::Rename {
                group,
                channel,
                name,
            } => session.write(group, Change::RenameChannel { channel, name }),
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
            "{id}  {standing:<9}  {currency} at {seq:<6}  {name}"
        ))
    })
}

fn show_found(found: &call::Groups) -> io::Result<()> {
    for group in &found.groups {
        output::line(format!(
            "{}  members: {:<6}  {}",
            group.group, group.members, group.name
        ))?;
        output::quote(&group.about)?;
    }
    if found.stale {
        output::line("-- STALE: some groups could not be confirmed, or are left out")?;
    }
    match found.cursor {
        Some(cursor) => output::line(format!("-- for more, add --cursor {cursor}")),
        None if found.groups.is_empty() => output::line("No public group was found."),
        None => Ok(()),
    }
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
        if info.approval {
            "joined by approval or invite"
        } else if *open {
            "open to all"
        } else {
            "joined by invite"
        },
        info.members,
        info.channels.len(),
    ))?;
    if info.joins_per_minute > 0 {
        output::line(format!("up to {} may join a minute", info.joins_per_minute))?;
    }
    if info.requests > 0 {
        output::line(format!("requests to join: {}", info.requests))?;
    }
    show_currency(info.as_of)
}
