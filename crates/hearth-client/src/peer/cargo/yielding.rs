//! Leaving an edit to its author after a loss.
//!
//! A parcel may have been saved before the loss, and only its author has the proof. A carrier's copy is decided
//! as a new edit, and so would outrank the edit that had lifted it. A seal holds back most such copies. Of those
//! that it lets pass, a carrier holds back all but closings, for as long as the seal is in doubt. Whether it
//! awaits their author does not matter, since a returning role can change that while the copy is on its way.

use hearth_core::{Action, GroupId};

use super::{Cargo, Held, Hold};
use crate::Client;
use crate::peer::Genuine;

/// What a parcel is to a seal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum UnderSeal {
    /// It takes reading from someone, and must be in force before the seal goes.
    Closes,
    /// It may pass the seal, and another edit can lift it.
    Restricts,
    Other,
}

impl UnderSeal {
    pub(super) fn of(Genuine { action, author, .. }: &Genuine) -> Self {
        match action {
            _ if action.closes(*author).is_some() => Self::Closes,
            Action::Hide { on: true, .. }
            | Action::AssignRole { on: false, .. }
            | Action::ClearReaction { .. }
            | Action::Timeout { .. }
            | Action::SetDoor { .. }
            | Action::LimitChannel { .. } => Self::Restricts,
            Action::Found { .. }
            | Action::SetProfile { .. }
            | Action::HandOver { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::Leave { .. }
            | Action::SetName { .. }
            | Action::GiveReason { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::AssignRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => Self::Other,
        }
    }
}

impl Cargo {
    /// Says to which groups this server is bringing back its members' edits after a loss. A group is sealed only
    /// once some edit has reached it. Call it before a reply is observed.
    pub fn set_returning(&mut self, is_returning: impl Fn(GroupId) -> bool) {
        for (&group, hold) in &mut self.holds {
            hold.trips.is_returning = is_returning(group);
        }
    }
}

impl Hold {
    /// Whether a parcel is left to its author for now. It is not if a closing may be chained behind it.
    pub(super) fn yields(&self, client: &Client, group: GroupId, held: &Held) -> bool {
        let epoch = client.known_epoch();
        if held.under_seal != UnderSeal::Restricts || epoch <= Some(1) {
            return false;
        }
        let is_in_doubt = client.view(group).is_some_and(|view| {
            let seal = view.core().and_then(|it| it.seal.as_ref());
            view.epoch() < epoch
                || Some(view.seq()) < self.trips.returned_at
                || seal.is_some_and(|it| it.ended.is_none() && it.is_in_doubt())
        });
        let closes = |it: &Held| {
            it.is_open() && it.author == held.author && it.under_seal == UnderSeal::Closes
        };
        (self.trips.is_returning || is_in_doubt) && !self.parcels.values().any(closes)
    }
}
