//! Finding the host's public groups.

use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::Groups;

use crate::Error;
use crate::api::FindGroups;
use crate::home::Home;
use crate::members::Member;

/// Calls to the host for one reply. Each looks at only some of its groups.
const CALLS: usize = 20;

impl Home {
    pub(crate) async fn find_groups(
        &self,
        member: &Member,
        FindGroups(mut asked): FindGroups,
    ) -> Result<Groups, Error> {
        let (mut found, limit) = (Groups::default(), asked.limit.unwrap_or(50));
        for _ in 0..CALLS {
            asked.limit = Some(limit.saturating_sub(found.groups.len() as u32));
            let reply = self.call(&member.device, asked.clone()).await;
            let reply = reply.map_err(|problem| match problem.error {
                ProblemCode::InvalidRequest => Error::Invalid(problem.message),
                _ => Error::Unavailable(format!(
                    "the host cannot be searched now: {}",
                    problem.message
                )),
            })?;
            found.groups.extend(reply.groups);
            (found.stale, found.cursor, asked.cursor) =
                (found.stale || reply.stale, reply.cursor, reply.cursor);
            if found.cursor.is_none() || found.stale || found.groups.len() >= limit as usize {
                break;
            }
        }
        Ok(found)
    }
}
