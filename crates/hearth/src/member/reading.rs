//! Reading and following groups.

use std::io;
use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::Subcommand;
use hearth_core::Seq;
use hearth_home::api::{
    AsOf, FindMembers, Follow, GetStatus, ListMembers, ListPins, ListUnread, Members, NewEntry,
    Pins, Post, Read, ServerStatus, Timeline, Update,
};

use super::{Session, attachments, groups, outbox, show_currency};
use crate::output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Show the newest posts of a channel
    Read {
        /// The group's id or name
        group: String,
        /// The channel's name
        #[arg(default_value = "general")]
        channel: String,
        /// How many at most
        #[arg(long, default_value_t = 50, value_name = "N")]
        limit: u32,
        /// Page back: only posts before this index
        #[arg(long, value_name = "INDEX")]
        before: Option<u32>,
    },
    /// Show a group's entries as they come, until Ctrl-C
    Follow {
        /// The group's id or name
        group: String,
        /// Leave out the posts of other channels
        channel: Option<String>,
        /// Begin after this entry, and not at the newest
        #[arg(long, value_name = "SEQ")]
        after: Option<Seq>,
        /// That entry's epoch
        #[arg(long, requires = "after")]
        epoch: Option<u32>,
    },
    /// List a group's members, past and present
    Members {
        /// The group's id or name
        group: String,
        /// How many at most
        #[arg(long, default_value_t = 1000, value_name = "N")]
        limit: u32,
        /// Skip this many
        #[arg(long, default_value_t = 0, value_name = "N")]
        from: u32,
        /// Only those whose name has these words, or whose DID or tag this is
        #[arg(long, value_name = "WORDS")]
        find: Option<String>,
    },
    /// Count the posts and mentions that you have not read in the web app
    Unread {
        /// The group's id or name
        group: String,
    },
    /// Show a group's pinned lists
    Pins {
        /// The group's id or name
        group: String,
        /// Only this list
        #[arg(long)]
        list: Option<String>,
    },
    /// Show the personal server's connection, outbox and views
    Status,
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let home = &session.home;
        match self {
            Self::Read {
                group,
                channel,
                limit,
                before,
            } => {
                let timeline = home.call(&Read {
                    group,
                    channel,
                    before,
                    limit,
                })?;
                session.show(&timeline, show_timeline)
            }
            Self::Follow {
                group,
                channel,
                after,
                epoch,
            } => {
                for update in home.follow(&Follow {
                    group,
                    channel,
                    after,
                    epoch,
                    beats: true,
                    late_texts: true,
                })? {
                    let dated = update?;
                    if let Update::Ended { message } = dated.update {
                        bail!(message);
                    }
                    session.show(&dated, |it| show_update(&it.update))?;
                }
                bail!("the personal server stopped; start it and follow again")
            }
            Self::Members {
                group,
                limit,
                from,
                find,
            } => {
                let members = match find {
                    Some(query) => home.call(&FindMembers {
                        group,
                        query,
                        from,
                        limit,
                    }),
                    None => home.call(&ListMembers { group, from, limit }),
                };
                session.show(&members?, show_members)
            }
            Self::Unread { group } => {
                let unread = home.call(&ListUnread { group })?;
                session.show_rows(unread.as_of, "channels", &unread.channels, |it| {
                    let level = output::word(&it.level);
                    format!(
                        "{:>3} unread  {:>3} for you  {level:<8}  {}",
                        it.posts, it.mentions, it.name
                    )
                })
            }
            Self::Pins { group, list } => {
                session.show(&home.call(&ListPins { group, list })?, show_pins)
            }
            Self::Status => {
                super::identity::mention_retractions(session)?;
                session.show(&home.call(&GetStatus {})?, show_status)
            }
        }
    }
}

fn show_timeline(timeline: &Timeline) -> io::Result<()> {
    if let Some(before) = timeline.before {
        output::line(format!("-- for older posts, add --before {before}"))?;
    }
    timeline.posts.iter().try_for_each(show_post)?;
    show_currency(timeline.as_of)?;
    timeline.pending.iter().try_for_each(|post| {
        output::line(format!("yours, {}", outbox::describe(&post.edit)))?;
        output::quote(&post.text)?;
        attachments::show(&post.attachments)
    })
}

pub(super) fn show_post(post: &Post) -> io::Result<()> {
    let mut heading = format!("[{}] {}", post.index, output::time(post.time));
    if let Some(parent) = post.parent {
        heading += &format!(", answering [{parent}]");
    }
    if post.bot {
        heading += ", by a bot";
    }
    if post.revised {
        heading += ", revised";
    }
    // Last, since a name may imitate anything that would follow it.
    let name = post.name.as_ref().map(|name| format!("  {name}"));
    output::line(format!(
        "{heading}  {}{}",
        post.uri,
        name.unwrap_or_default()
    ))?;
    match &post.text {
        Some(text) => output::quote(text)?,
        None if post.withheld => output::line("  (withheld, since the group is sealed)")?,
        None => output::line(format!("  ({})", output::word(&post.status)))?,
    }
    attachments::show(&post.attachments)?;
    if !post.reactions.is_empty() || post.uncounted {
        let counts = post.reactions.iter();
        let counts = counts.map(|given| format!("  {} {}", given.emoji, given.count));
        let more = if post.uncounted {
            "  (and maybe more)"
        } else {
            ""
        };
        output::line(format!("  reactions:{}{more}", counts.collect::<String>()))?;
    }
    Ok(())
}

fn show_members(page: &Members) -> io::Result<()> {
    for member in &page.members {
        let standing = output::word(&member.standing);
        let mut row = format!("{}  {standing}", member.did);
        if member.owner {
            row += ", owner";
        }
        if let Some(until) = member.timeout_until {
            row += &format!(", timed out until {}", output::time(until));
        }
        if !member.roles.is_empty() {
            row += &format!(", roles: {}", member.roles.join(", "));
        }
        output::line(row)?;
        output::quote(member.name.as_deref().unwrap_or_default())?;
    }
    if let Some(next) = page.next {
        output::line(format!("-- for more, add --from {next}"))?;
    }
    show_currency(page.as_of)
}

fn show_pins(pins: &Pins) -> io::Result<()> {
    for list in &pins.lists {
        output::line(format!("== {}", list.name))?;
        list.posts.iter().try_for_each(show_post)?;
        if list.missing > 0 {
            output::line(format!(
                "-- and {} that cannot be shown now; try again, or name one list with --list",
                list.missing
            ))?;
        }
    }
    show_currency(pins.as_of)
}

fn show_status(status: &ServerStatus) -> io::Result<()> {
    let link = match (status.connected, &status.trouble) {
        (true, _) => "connected".into(),
        (false, Some(trouble)) => format!("offline ({trouble})"),
        (false, None) => "offline".into(),
    };
    output::line(format!(
        "member   {} (1 of {} here)",
        status.did, status.members
    ))?;
    output::line(format!("host     {link}: {}", status.servers.join(" ")))?;
    for address in &status.foreign {
        output::line(format!("dropped  {address}, which is another host's"))?;
    }
    output::line(format!("outbox   {} pending", status.pending))?;
    groups::show_groups(&status.groups)
}

fn show_update(update: &Update) -> io::Result<()> {
    match update {
        &Update::View { seq, stale } => show_currency(AsOf {
            seq,
            stale,
            epoch: None,
            ..AsOf::NOTHING
        }),
        Update::Skipped { seq } => output::line(format!("-- skipped ahead to entry {seq}")),
        Update::Rewound { seq } => output::line(format!(
            "-- the host began a new epoch, and may have lost entries; going on from entry {seq}"
        )),
        Update::Ended { message } => output::line(message),
        Update::Entry(entry) => {
            let (seq, time) = (entry.seq, output::time(entry.time));
            output::line(format!("#{seq} {time}  {} {}", entry.author, entry.summary))?;
            show_content(entry)
        }
        Update::Text(entry) => {
            output::line(format!("-- the text of entry {} has come", entry.seq))?;
            show_content(entry)
        }
    }
}

fn show_content(entry: &NewEntry) -> io::Result<()> {
    if let Some(uri) = entry.uri {
        let mark = if entry.bot { ", by a bot" } else { "" };
        output::line(format!("  {uri}{mark}"))?;
    }
    output::quote(entry.text.as_deref().unwrap_or_default())?;
    attachments::show(&entry.attachments)
}
