//! What the host makes of the edits that a [witness](super::witnessing) carries back.
//!
//! A witness reports to a seal only once the host has answered those edits, so they are in force when it goes.

use hearth_core::GroupId;
use tokio::time::Instant;

use super::PATIENCE;
use super::Returner;
use crate::Error;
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
}
