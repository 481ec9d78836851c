//! Private channels. Each has a log of its own, which this server follows as it does a private group.
//!
//! Members name a channel by its group, so requests are led from there to its log. Nothing here decides who may
//! read: the host does, and the [door](crate::following) holds each member to its word.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_client::View;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetMembers;
use hearth_core::{Did, GroupId, MemberNo, Standing};
use tokio::time::{Instant, sleep};

use super::{CONFIRM_PATIENCE, Views, channel_in};
use crate::Error;
use crate::link::Link;
use crate::members::Member;

/// The pause after a round in which the host has left something open.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const IDLE: Duration = Duration::from_secs(3600);

impl Views {
    /// The log that has the posts of the channel with this name or id. One that is unknown is left to the caller.
    pub(crate) async fn log_of(
        &self,
        member: &Member,
        group: GroupId,
        channel: &str,
    ) -> Result<GroupId, Error> {
        let core = self.outlook(member, group).await?;
        let log = core.and_then(|it| channel_in(&it, channel).ok()?.private_log(group));
        Ok(log.unwrap_or(group))
    }

    /// Begins to follow the private channels that the members here are let into, for ever.
    ///
    /// A member asks only for their own row, and only after an entry that may have let them in. So those who are
    /// outside never ask a channel for anything.
    pub(crate) async fn keep_opening_channels(self: Arc<Self>) {
        let mut numbers = HashMap::<(GroupId, Did), MemberNo>::new();
        let groups = self.link.lock().group_ids();
        for group in groups {
            self.link.lock().review_channels(group, None);
        }
        loop {
            let take = |link: &mut Link| {
                let is_due = !link.channels_due.is_empty() && link.trouble().is_none();
                is_due.then(|| std::mem::take(&mut link.channels_due))
            };
            let due = self.link.until(Instant::now() + IDLE, take).await;
            let mut is_open = false;
            for (group, whom) in due.unwrap_or_default() {
                // After a jump, even the numbers may be others.
                numbers.retain(|(of, _), _| *of != group || !whom.contains(&None));
                let seated = self.link.lock().seated(group);
                for did in seated {
                    let number = numbers.get(&(group, did));
                    if number.is_some_and(|it| !whom.contains(&Some(*it))) {
                        continue;
                    }
                    match self.open_channels(group, did).await {
                        Ok(number) => numbers.extend(number.map(|it| ((group, did), it))),
                        Err(_) => {
                            self.link.lock().review_channels(group, None);
                            is_open = true;
                        }
                    }
                }
            }
            if is_open {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Visits each private channel that a member is in and does not see yet. Gives their number, if that was asked.
    pub(crate) async fn open_channels(
        &self,
        group: GroupId,
        did: Did,
    ) -> Result<Option<MemberNo>, Error> {
        let (owner, mut unseen) = {
            let mut link = self.link.lock();
            let is_out = link
                .seat(group, &did)
                .is_none_or(|it| it.is_past() || it.refused);
            let core = link.client().view(group).and_then(View::core);
            let Some(core) = core.filter(|_| !is_out) else {
                return Ok(None);
            };
            let private = core
                .private_logs(group)
                .map(|(it, readers)| (it.log(), core.roles_of(readers)));
            (core.owner, Vec::from_iter(private))
        };
        unseen.retain(|(log, _)| self.link.lock().view_for(*log, &did).is_none());
        let member = self.members.member(Some(did.as_str())).await;
        let (Ok(member), false) = (member, unseen.is_empty()) else {
            return Ok(None);
        };
        let own_row = GetMembers {
            group,
            did: Some(did),
            key: None,
            from: 0,
            limit: Some(1),
        };
        let row = match self.link.call(&member.device, own_row).await {
            Ok(found) if !found.stale => found.members.into_iter().find(|it| it.did == did),
            Err(problem)
                if problem.error != ProblemCode::Unavailable && problem.awaits.is_none() =>
            {
                None
            }
            _ => return Err(Error::Unavailable("the host did not answer".into())),
        };
        let Some(row) = row else { return Ok(None) };
        for (log, roles) in unseen {
            if row.standing == Standing::Active
                && (row.number == owner || row.roles.iter().any(|it| roles.contains(it)))
            {
                let visit = self.visit(&member, log, CONFIRM_PATIENCE).await;
                let seen = visit.and_then(|it| it.view(&mut self.link.lock()).map(drop));
                if let Err(error @ Error::Unavailable(_)) = seen {
                    return Err(error);
                }
            }
        }
        self.link.unsaved.notify_one();
        self.link.changed.notify_waiters();
        Ok(Some(row.number))
    }
}
