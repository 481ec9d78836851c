//! What the host makes of the edits that a [witness](super::witnessing) carries back.
//!
//! A witness reports to a seal only once the host has answered those edits, so they are in force when it goes.

use hearth_core::{EditId, GroupId};
use tokio::time::Instant;

use super::PATIENCE;
use super::Returner;
use crate::Error;
use crate::link::Heard;
use crate::link::Link;

impl Returner {
    /// Carries what can return now, and says whether the host has answered all of that.
    pub(super) async fn testify(&self, group: GroupId, epoch: u32) -> Result<bool, Error> {
        let is_answered = |link: &mut Link| link.returns.carried.is_answered(group).then_some(());
        self.carry_lost(group, epoch).await?;
        if self.link.lock().returns.carried.has_any_of(group) {
            if (self
                .link
                .until(Instant::now() + PATIENCE, is_answered)
                .await)
                .is_none()
            {
                return Ok(false);
            }
            // This acts on those answers.
            self.carry_lost(group, epoch).await?;
        }
        Ok(true)
    }

    /// Hides a post whose retraction the host cannot tell from a thief's, if the group's owner lives here.
    /// This server saw it saved, and a hiding erases nothing. Says whether that is done.
    pub(super) async fn hide_in_place_of(
        &self,
        group: GroupId,
        retraction: EditId,
        post: EditId,
    ) -> Result<bool, Error> {
        let heard = || self.link.lock().returns.carried.of(group, retraction);
        if heard() < Some(Heard::Disowned) {
            return Ok(false);
        }
        let Some(owner) = self.link.lock().resident_owner(group) else {
            return Ok(false);
        };
        let owner = self.members.member(Some(owner.as_str())).await?;
        let _turn = self.intake.turn(&owner).await;
        if heard() == Some(Heard::Disowned) {
            self.hide_instead(&owner, group, post).await?;
            let carried = &mut self.link.lock().returns.carried;
            carried.raise(group, retraction, Heard::Replaced);
        }
        Ok(true)
    }
}
