//! Groups, and joining and leaving them.

use std::io;
use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use hearth_core::wire::call;
use hearth_core::{Did, Profile};
use hearth_home::api::{
    Change, ConfirmOwner, FindGroups, ForgetGroup, GroupInfo, GroupSummary, ListGroups, ShowGroup,
    Wanted,
};

use super::identity::phrase_if_needed;
use super::{Session, show_currency};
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
    /// After the host has lost data, show your groups that this is no stolen device. It asks for your recovery phrase
    ///
    /// If this server was restored from a backup, first repeat the bans and revocations that you made since that.
    Confirm { group: String },
    /// Stop following a group that you never joined
    Forget { group: String },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Group(command) => command.run(session),
            Self::Join { group } => session.join(group),
            Self::Name { group, name } => session.write(group, Change::SetName { name }),
            Self::Leave { group } => session.write(group, Change::Leave {}),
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
                    ..call::ListGroups::default()
                });
                let found = session.home.call(&asked)?;
                let call::Groups {
                    stale,
                    groups,
                    cursor,
                    ..
                } = &found;
                let result =
                    serde_json::json!({"stale": stale, "groups": groups, "cursor": cursor});
                session.show(&result, |_| show_found(&found))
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
                    replaces: None,
                    saw: None,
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
                    saw: None,
                },
            ),
            Self::HandOver { group, member } => session.write(group, Change::HandOver { member }),
            Self::Confirm { group } => {
                let phrase = phrase_if_needed(session)?;
                session.show(
                    &session.home.call(&ConfirmOwner { group, phrase })?,
                    show_profile,
                )
            }
            Self::Forget { group } => {
                let left = session.home.call(&ForgetGroup { group })?;
                Ok(session.show_done(&left, |_| output::line("forgotten")))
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
    if let Some(seal) = &info.seal {
        output::line(format!("{} It waits for:", seal.sentence()))?;
        for Wanted { name, what } in &seal.waits_for {
            output::line(format!("  {name}  {what}"))?;
        }
    }
    show_currency(info.as_of)
}
