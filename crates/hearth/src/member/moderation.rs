//! What moderators do to posts and to members.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use hearth_core::{Did, Seq};
use hearth_home::api::{Change, GetReason, ListAudit, ListReports, ListRequests};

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

/// Why they are dealt with.
#[derive(Args)]
pub(crate) struct Why {
    /// What they are told. It stays in the audit log, which the whole group can read
    #[arg(long)]
    reason: Option<String>,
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
    Remove {
        #[command(flatten)]
        subject: Subject,
        #[command(flatten)]
        why: Why,
    },
    /// Bar someone from a group
    Ban {
        #[command(flatten)]
        subject: Subject,
        /// Hide all their posts and reactions too, until the ban is lifted
        #[arg(long)]
        hide_posts: bool,
        #[command(flatten)]
        why: Why,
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
        #[command(flatten)]
        why: Why,
    },
    /// Show the reason that was given for your ban, removal or latest timeout
    Why {
        /// The group's id or name
        group: String,
    },
    /// Tell a group's moderators, and nobody else, what is wrong with a post
    Report {
        #[command(flatten)]
        post: Target,
        reason: String,
    },
    /// List the open reports, newest first. To close one, hide its own URI
    Reports {
        /// The group's id or name
        group: String,
        /// Page back: only reports before this place
        #[arg(long, value_name = "N")]
        before: Option<u32>,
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
        let ban = |Subject { group, member }, on, reason| {
            session.write(group, Change::Ban { member, on, reason })
        };
        let approve =
            |Subject { group, member }, on| session.write(group, Change::Approve { member, on });
        match self {
            Self::Hide(post) => hide(post, true),
            Self::Unhide(post) => hide(post, false),
            Self::ClearReaction {
                post: Target { uri: post, group },
                emoji,
            } => session.write(group, Change::ClearReaction { post, emoji }),
            Self::Remove {
                subject: Subject { group, member },
                why: Why { reason },
            } => session.write(group, Change::Remove { member, reason }),
            Self::Ban {
                subject: Subject { group, member },
                hide_posts: true,
                why: Why { reason },
            } => session.write(group, Change::BanAndHide { member, reason }),
            Self::Ban { subject, why, .. } => ban(subject, true, why.reason),
            Self::Unban(subject) => ban(subject, false, None),
            Self::Timeout {
                subject,
                length,
                why: Why { reason },
            } => {
                let (member, lasts_ms) = (subject.member, length.as_millis() as u64);
                session.write(
                    subject.group,
                    Change::Timeout {
                        member,
                        lasts_ms,
                        reason,
                    },
                )
            }
            Self::Why { group } => session
                .show(&session.home.call(&GetReason { group })?, |given| {
                    output::line(given.reason.as_deref().unwrap_or("No reason was given."))
                }),
            Self::Report {
                post: Target { uri: post, group },
                reason,
            } => session.write(group, Change::Report { post, reason }),
            Self::Reports { group, before } => session.show(
                &session.home.call(&ListReports { group, before })?,
                |list| {
                    for it in &list.reports {
                        output::line(format!("{}  {}", output::time(it.time), it.uri))?;
                        let post = it
                            .post
                            .map_or("an unknown post".into(), |it| it.to_string());
                        let reason = it.reason.as_deref().unwrap_or("(unavailable)");
                        output::line(format!("    of {post}: {}", reason.replace('\n', " ")))?;
                    }
                    if let Some(before) = list.before {
                        output::line(format!("-- for older ones, add --before {before}"))?;
                    }
                    show_currency(list.as_of)
                },
            ),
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
