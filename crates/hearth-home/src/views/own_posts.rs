//! Asking the host for its signed list of a member's posts.

use super::Views;
use crate::members::Member;
use hearth_core::Invalid;
use hearth_core::wire::call::{GetOwnPosts, PostList};
use hearth_core::wire::{Problem, ProblemCode};
use std::time::Duration;

/// How long the host may take to begin an answer from a long stretch of a log: megabytes, behind as many others.
pub(crate) const LOG_PATIENCE: Duration = Duration::from_secs(15);

impl Views {
    /// The host's signed list of a member's posts in one stretch of a log.
    /// `NotFound` means that the group does not know the member or this device.
    pub(crate) async fn own_posts(
        &self,
        member: &Member,
        request: GetOwnPosts,
    ) -> Result<PostList, Problem> {
        let GetOwnPosts { group, cursor, .. } = request;
        let found = self
            .link
            .call_within(LOG_PATIENCE, &member.device, request)
            .await?;
        let list = self.link.lock().client().believe(&found.signed)?;
        let goes_on = list.after <= cursor && (list.last > cursor || !list.more);
        if (list.group, list.author) != (group, member.did) || !goes_on {
            return Err(Invalid::Mismatch("the range of a list of posts").into());
        }
        match found.stale {
            true => Err(ProblemCode::Unavailable.because("the log may go on")),
            false => Ok(list),
        }
    }
}
