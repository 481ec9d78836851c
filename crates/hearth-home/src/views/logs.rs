//! Asking the host for all of a member's [logs](Logs), in one group or in every one.

use std::collections::BTreeSet;

use hearth_core::GroupId;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::{GetGroup, ListGroups};

use super::Views;
use crate::following::Logs;
use crate::members::Member;

/// The logs in which the host knows a member.
#[derive(Default)]
pub(crate) struct Listing {
    pub(crate) logs: BTreeSet<GroupId>,
    /// Whether every group that was to be looked at gave a fresh answer.
    pub(crate) is_whole: bool,
    /// Whether that leaves out a shard which the operator has given up, and which may yet return.
    pub(crate) has_given_up: bool,
}

impl Views {
    /// A group's logs, as far as the host can tell now.
    pub(crate) async fn logs(&self, member: &Member, group: GroupId) -> Logs {
        let mut logs = self.link.lock().known_logs(group, &member.did);
        if logs.is_whole {
            return logs;
        }
        match self.link.call(&member.device, GetGroup { group }).await {
            Ok(found) => {
                logs.add_listed(&found.core);
                logs.is_whole = !found.stale;
            }
            // Someone who is out of a private group is told only where they may have posts.
            Err(problem) if problem.error == ProblemCode::Forbidden => {
                let [a, b, c, d, ..] = group.0;
                let place = u32::from_be_bytes([a, b, c, d]);
                let listing = self.list_logs(member, (place, 1), |_, next| next > place);
                let listing = listing.await;
                logs.add(listing.logs);
                logs.is_whole = listing.is_whole;
            }
            Err(problem) => logs.is_whole = problem.error == ProblemCode::NotFound,
        }
        logs
    }

    /// The logs of a member's groups that this server knows of.
    pub(crate) fn known_logs(&self, member: &Member) -> BTreeSet<GroupId> {
        let mut link = self.link.lock();
        let mut all = BTreeSet::new();
        for it in link.memberships(&member.did) {
            all.extend(link.known_logs(it.group, &member.did).all());
        }
        all
    }

    /// The logs of all of a member's groups as the host lists them, or at least `enough` of them.
    pub(crate) async fn listed_logs(&self, member: &Member, enough: usize) -> Listing {
        (self.list_logs(member, (0, 50), |found, _| found >= enough)).await
    }

    /// Goes on from a cursor, for `limit` logs a call, until how many were found and the next cursor are enough.
    async fn list_logs(
        &self,
        member: &Member,
        (mut cursor, limit): (u32, u32),
        is_enough: impl Fn(usize, u32) -> bool,
    ) -> Listing {
        let (mut listing, mut is_stale) = (Listing::default(), false);
        loop {
            let question = ListGroups {
                own: true,
                cursor: Some(cursor),
                limit: Some(limit),
                ..ListGroups::default()
            };
            let asked = (self.link).call_within(super::LOG_PATIENCE, &member.device, question);
            let Ok(found) = asked.await else {
                return listing;
            };
            listing.logs.extend(found.groups.iter().map(|it| it.group));
            is_stale |= found.stale;
            listing.has_given_up |= found.given_up;
            match found.cursor {
                Some(next) if next <= cursor => return listing,
                Some(next) if !is_enough(listing.logs.len(), next) => cursor = next,
                _ => {
                    listing.is_whole = !is_stale;
                    return listing;
                }
            }
        }
    }
}
