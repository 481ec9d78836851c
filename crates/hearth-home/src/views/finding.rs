//! Finding the host's public groups.

use std::time::Duration;

use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::Groups;
use tokio::time::Instant;

use super::Views;
use super::{CONFIRM_PATIENCE, OFFLINE_PATIENCE};
use crate::Error;
use crate::api::FindGroups;
use crate::members::Member;

/// Calls to the host for one reply. Each looks at only some of its groups.
const CALLS: usize = 20;

impl Views {
    pub(crate) async fn find_groups(
        &self,
        member: &Member,
        FindGroups(mut asked): FindGroups,
    ) -> Result<Groups, Error> {
        let (mut found, limit) = (Groups::default(), asked.limit.unwrap_or(50));
        for _ in 0..CALLS {
            asked.limit = Some(limit.saturating_sub(found.groups.len() as u32));
            self.await_connection().await;
            let reply = self.link.call(&member.device, asked.clone()).await;
            let reply = reply.map_err(|problem| match problem.error {
                ProblemCode::InvalidRequest => Error::Invalid(problem.message),
                _ => Error::Unavailable(format!(
                    "the host cannot be searched now: {}",
                    problem.message
                )),
            })?;
            found.groups.extend(reply.groups);
            found.given_up |= reply.given_up;
            (found.stale, found.cursor, asked.cursor) =
                (found.stale || reply.stale, reply.cursor, reply.cursor);
            if found.cursor.is_none() || found.stale || found.groups.len() >= limit as usize {
                break;
            }
        }
        Ok(found)
    }

    /// Waits as long as any read does, since the client may only be on its way to another node.
    pub(super) async fn await_connection(&self) {
        let offline_for = {
            let mut link = self.link.lock();
            link.hurry();
            link.trouble().map_or(Duration::ZERO, |(since, _)| since)
        };
        let patience = CONFIRM_PATIENCE.saturating_sub(offline_for);
        let deadline = Instant::now() + patience.max(OFFLINE_PATIENCE);
        (self
            .link
            .until(deadline, |link| link.trouble().is_none().then_some(())))
        .await;
    }
}
