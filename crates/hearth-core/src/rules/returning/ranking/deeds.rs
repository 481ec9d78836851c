//! A member's last uses of their power, which an edit that can take it names in its proof.
//!
//! Their author may never have heard those verdicts. If that edit returned first, their copies would be
//! rejected for want of the power. Since it names them, they return as if each had a proof.

use serde::Serialize;

use super::Ranking;
use crate::rules::decide::{Case, Halt, Ruling};
use crate::rules::{Ledger, Memo};
use crate::{Action, Did, Earlier, EditId};

/// The first version of the rules that does this.
const SINCE_RULES: u16 = 6;
/// How many are remembered.
const KEPT: usize = 16;

/// Names a member's last ranked edits that needed a permission, newest first.
#[derive(Serialize)]
pub(super) struct DeedsOf(Did);

impl Memo for DeedsOf {
    const KIND: &str = "deeds";
    type Value = Vec<EditId>;
}

impl<L: Ledger> Case<'_, L> {
    /// Counts the edit that is being saved. An invite is left out, since a name would let it run for longer.
    pub(super) fn note_deed(&mut self, ranking: &mut Ranking, action: &Action) -> Ruling<(), L> {
        let is_left_out = matches!(
            action,
            Action::Join { .. }
                | Action::RequestJoin {}
                | Action::Leave {}
                | Action::SetName { .. }
                | Action::CreateInvite { .. }
        );
        if self.rules >= SINCE_RULES && !is_left_out {
            let memo = DeedsOf(self.signer.did);
            let earlier = memo.get(self.ledger).map_err(Halt::Storage)?;
            let deeds = [self.id].into_iter().chain(earlier.into_iter().flatten());
            ranking.deeds = Some((memo, deeds.take(KEPT).collect()));
        }
        Ok(())
    }

    /// The deeds of the member whose power an action takes, if it can.
    pub(super) fn deeds_ended_by(
        &mut self,
        ranking: &Ranking,
        action: &Action,
    ) -> Ruling<Vec<Earlier>, L> {
        let member = match *action {
            Action::AssignRole {
                member, on: false, ..
            }
            | Action::Ban { member, on: true }
            | Action::BanAndHide { member }
            | Action::Remove { member }
            | Action::Timeout { member, .. } => member,
            Action::Leave {} | Action::HandOver { .. } => self.signer.did,
            Action::Found { .. }
            | Action::SetProfile { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::SetDoor { .. }
            | Action::SetName { .. }
            | Action::GiveReason { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::LimitChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::AssignRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Ban { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => return Ok(Vec::new()),
        };
        let deeds = DeedsOf(member).get(self.ledger).map_err(Halt::Storage)?;
        let name = |id| Ok(Earlier::at(id, ranking.stamp(self.ledger, id)?.place));
        let names: Result<_, _> = deeds.into_iter().flatten().map(name).collect();
        names.map_err(Halt::Storage)
    }
}
