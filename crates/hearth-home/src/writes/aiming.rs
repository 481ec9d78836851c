//! Choosing the log for a change that names a post.
//!
//! An edit that went to the wrong log would wait there for ever, or be saved and change nothing. So the post must be
//! found, unless only one log could have it. A retraction or a reaction is taken even so, as a [guess](super::guesses),
//! and a reply goes to the log of the channel that it names.

use std::collections::BTreeSet;

use hearth_core::{GroupId, PostUri};
use tokio::time::timeout;

use super::{Writes, posts_named};
use crate::Error;
use crate::api::Change;
use crate::members::Member;
use crate::views::{CHECK_PATIENCE, CONFIRM_PATIENCE, Sought};

/// Where a change goes.
pub(super) struct Aim {
    pub(super) log: GroupId,
    /// Whether its post was not found, and may be in another log.
    pub(super) is_guess: bool,
}

impl Writes {
    /// The log of a change that is for the group `named`, or for whichever has what it names.
    pub(super) async fn aim(
        &self,
        member: &Member,
        named: Option<GroupId>,
        change: &Change,
    ) -> Result<Aim, Error> {
        let sure = |log| Aim {
            log,
            is_guess: false,
        };
        let posts = posts_named(change);
        let aim = match (change, named, posts.first()) {
            (Change::Abandon { edit }, _, _) => match (self.own_edit(member, *edit).await, named) {
                (Ok(own), _) if named.is_none_or(|it| it.contains_log(&own.group)) => {
                    sure(own.group)
                }
                (Ok(_) | Err(Error::NotFound(_)), Some(named)) => sure(named),
                (own, _) => sure(own?.group),
            },
            (_, Some(named), Some(&post)) => self.aim_within(member, named, change, post).await?,
            (Change::Retract { .. }, None, Some(&post)) => self.aim_anywhere(member, post).await?,
            (_, None, Some(&post)) => sure(self.views.log_with(member, None, post).await?),
            (_, Some(named), None) if change.is_for_a_log() || !named.is_channel() => sure(named),
            // To act on the group instead would reach further than was meant.
            (_, Some(named), None) => {
                return Err(Error::Invalid(format!(
                    "{named} is the id of a private channel's log, and this is done to a whole group; give the \
                     group's id or name if you mean that, and use the channel's role to change who is in the channel"
                )));
            }
            (_, None, None) => {
                return Err(Error::Invalid("this change needs a group; name one".into()));
            }
        };
        for &other in posts.iter().skip(1) {
            let log = self.aim_within(member, aim.log, change, other).await?.log;
            if log != aim.log {
                return Err(elsewhere(other, log, aim.log));
            }
        }
        Ok(aim)
    }

    async fn aim_within(
        &self,
        member: &Member,
        named: GroupId,
        change: &Change,
        post: PostUri,
    ) -> Result<Aim, Error> {
        let retracts = matches!(change, Change::Retract { .. });
        let has_choice = {
            let mut link = self.link.lock();
            // A report waits for nothing in its post's log, and is of a post that its author has seen.
            let logs = match change {
                Change::Report { .. } => link.followed_logs(named, &member.did),
                _ => link.known_logs(named, &member.did),
            };
            logs.channels().next().is_some()
        };
        let mut sought = self.views.seek_held(member, named, post).await?;
        let seek = async {
            if sought == Sought::Unknown {
                sought = self.views.seek_at_host(member, named, post).await?;
            }
            if sought == Sought::Absent {
                let memberships = self.link.lock().memberships(&member.did);
                let mut others = BTreeSet::from_iter(memberships.iter().map(|it| it.group));
                others.retain(|it| !named.contains_log(it));
                let found = self.views.ask_each(member, &others, post).await.found();
                sought = found.map_or(sought, Sought::Found);
            }
            Ok::<_, Error>(())
        };
        // Whatever can go on without an answer waits less for one.
        let patience = match has_choice && !retracts {
            true => CONFIRM_PATIENCE,
            false => CHECK_PATIENCE,
        };
        timeout(patience, seek).await.unwrap_or(Ok(()))?;
        let unseen = format!(
            "the post {post} cannot be found now where you may read; if it is in a private channel that \
             you are not in, ask a moderator who is, and otherwise check the address or try again"
        );
        let (log, is_guess) = match sought {
            Sought::Found(log) if named.contains_log(&log) => (log, false),
            Sought::Found(log) => return Err(elsewhere(post, log, named)),
            Sought::Absent if retracts => {
                return Err(Error::NotFound(format!(
                    "the group {named} has no post {post}; check the address and the group"
                )));
            }
            Sought::Unknown if retracts => return guess(member, named, post),
            Sought::Unknown
                if has_choice && matches!(change, Change::Post { .. } | Change::React { .. }) =>
            {
                (named, true)
            }
            Sought::Absent if has_choice => return Err(Error::NotFound(unseen)),
            Sought::Unknown if has_choice => return Err(Error::Unavailable(unseen)),
            // It waits there for a post that has yet to arrive.
            Sought::Absent | Sought::Unknown => (named, false),
        };
        Ok(Aim { log, is_guess })
    }

    /// A retraction with no group. A guess is followed up in every group, but it tells the one that it goes to of
    /// the post's id. So that must be the member's choice, or their only group.
    async fn aim_anywhere(&self, member: &Member, post: PostUri) -> Result<Aim, Error> {
        let mut groups = self.link.lock().memberships(&member.did);
        groups.retain(|it| !it.group.is_channel());
        match (self.views.seek(member, post).await?, &groups[..]) {
            (Sought::Found(log), _) => Ok(Aim {
                log,
                is_guess: false,
            }),
            (Sought::Absent, _) => Err(Error::NotFound(format!(
                "the post {post} is in none of your groups; check the address, or name its group with --group"
            ))),
            (Sought::Unknown, [only]) => guess(member, only.group, post),
            (Sought::Unknown, _) => Err(Error::Unavailable(format!(
                "the host cannot say now where the post {post} is; name its group with --group, and \
                 the retraction is queued"
            ))),
        }
    }
}

/// Another's could overtake its post, and would then be saved though it bars nothing.
fn guess(member: &Member, log: GroupId, post: PostUri) -> Result<Aim, Error> {
    let is_guess = true;
    match post.owner == member.did {
        true => Ok(Aim { log, is_guess }),
        false => Err(Error::Forbidden(format!(
            "only its owner can retract {post}, and you act as {}",
            member.did
        ))),
    }
}

fn elsewhere(post: PostUri, log: GroupId, named: GroupId) -> Error {
    Error::Invalid(format!(
        "the post {post} is in the group {log}, and not in {named}; name that one"
    ))
}

impl Change {
    /// Whether it is about posts or edits, which a private channel has its own of. All else is set in its group.
    fn is_for_a_log(&self) -> bool {
        matches!(
            self,
            Self::Post { .. }
                | Self::Report { .. }
                | Self::Revise { .. }
                | Self::React { .. }
                | Self::ClearReaction { .. }
                | Self::Hide { .. }
                | Self::Pin { .. }
                | Self::MovePin { .. }
                | Self::Unpin { .. }
                | Self::Retract { .. }
                | Self::Abandon { .. }
        )
    }
}
