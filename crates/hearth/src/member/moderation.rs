//! What moderators do to posts and to members.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use hearth_core::{Did, Seq};
use hearth_home::api::{Change, ListAudit, ListRequests};

use super::posts::Target;
use super::{Session, duration, show_currency};
use crate::output;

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
    /// Take a reaction from a post, whoever gave it
    ClearReaction {
        #[command(flatten)]
        post: Target,
        emoji: String,
    },
    /// End someone's membership. They may join again
    Remove(Subject),
    /// Bar someone from a group
    Ban {
        #[command(flatten)]
        subject: Subject,
        /// Hide all their posts and reactions too, until the ban is lifted
        #[arg(long)]
        hide_posts: bool,
    },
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
    /// List who has asked to join
    Requests {
        /// The group's id or name
        group: String,
    },
    /// Let in someone who asked to join
    Approve(Subject),
    /// Turn away someone who asked to join. They may ask again
    Decline(Subject),
    /// Show who moderated what, newest first
    AuditLog {
        /// The group's id or name
        group: String,
        /// How many at most, up to 200
        #[arg(long, default_value_t = 50, value_name = "N")]
        limit: u32,
        /// Page back: only entries before this number
        #[arg(long, value_name = "SEQ")]
        before: Option<Seq>,
    },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let hide =
            |Target { uri: post, group }, on| session.write(group, Change::Hide { post, on });
        let ban = |Subject { group, member }, on| session.write(group, Change::Ban { member, on });
        let approve =
            |Subject { group, member }, on| session.write(group, Change::Approve { member, on });
        match self {
            Self::Hide(post) => hide(post, true),
            Self::Unhide(post) => hide(post, false),
            Self::ClearReaction {
                post: Target { uri: post, group },
                emoji,
            } => session.write(group, Change::ClearReaction { post, emoji }),
            Self::Remove(Subject { group, member }) => {
                session.write(group, Change::Remove { member })
            }
            Self::Ban {
                subject: Subject { group, member },
                hide_posts: true,
            } => session.write(group, Change::BanAndHide { member }),
            Self::Ban { subject, .. } => ban(subject, true),
            Self::Unban(subject) => ban(subject, false),
            Self::Timeout { subject, length } => {
                let (member, lasts_ms) = (subject.member, length.as_millis() as u64);
                session.write(subject.group, Change::Timeout { member, lasts_ms })
            }
            Self::Requests { group } => {
                let list = session.home.call(&ListRequests { group })?;
                session.show_rows(list.as_of, "requests", &list.requests, |request| {
                    format!("{}  asked {}", request.did, output::time(request.time))
                })
            }
            Self::Approve(subject) => approve(subject, true),
            Self::Decline(subject) => approve(subject, false),
            Self::AuditLog {
                group,
                limit,
                before,
            } => {
                let audit = session.home.call(&ListAudit {
                    group,
                    before,
                    limit,
                })?;
                session.show(&audit, |audit| {
                    for act in &audit.entries {
                        let (seq, time) = (act.seq, output::time(act.time));
                        output::line(format!("#{seq} {time}  {} {}", act.author, act.summary))?;
                    }
                    if let Some(before) = audit.before {
                        output::line(format!("-- for older ones, add --before {before}"))?;
                    }
                    show_currency(audit.as_of)
                })
            }
        }
    }
}
