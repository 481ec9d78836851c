//! Signing again what a revoked device retracted, after a loss.
//!
//! With no valid proof the host rejects that device's lost edits, since it cannot tell them from a thief's.
//! This server can, if the host once attested them to it. Most are left for the member to send again, but a
//! retraction must hold.

use hearth_core::{Action, Did, EditId};

use super::Returner;
use crate::Error;
use crate::accepting::writing;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::{attestations, members};

impl Returner {
    /// Signs again those of a member's `disowned` edits that call for it.
    pub(crate) async fn sign_again(&self, author: Did, disowned: Vec<EditId>) -> Result<(), Error> {
        let member = self.members.member(Some(author.as_str())).await?;
        let this = member.device.key.public();
        for id in disowned {
            let once_saved = move |db: &_| {
                let counts =
                    attestations::says_saved(db, id)? && !members::is_revoked(db, &author, this)?;
                Ok(edits::get(db, id)?.filter(|it| counts && it.is_disowned()))
            };
            let Some(old) = self.db.read(once_saved).await? else {
                continue;
            };
            if matches!(old.edit.action, Action::Retract { .. }) {
                self.retract_again(&member, old).await?;
            }
        }
        Ok(())
    }

    #[expect(clippy::expect_used, reason = "a retraction names a post")]
    async fn retract_again(&self, member: &Member, old: Stored) -> Result<(), Error> {
        let _turn = self.intake.turn(member).await;
        let uri = old.uri().expect("a retraction names a post");
        let all = self.db.read(move |db| edits::of_post(db, &uri)).await?;
        if !(all.iter()).any(|it| it.group == old.group && it.retracts().is_some()) {
            let again =
                self.intake
                    .prepare(&member.device, Some(old.group), writing(old.edit.action))?;
            self.intake.accept(vec![again]).await?;
        }
        Ok(())
    }
}
