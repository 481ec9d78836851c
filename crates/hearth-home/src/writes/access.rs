//! What a member is asked before a change that lets strangers read a group.

use hearth_core::page::Core;
use hearth_core::{Action, Profile};

use crate::api::{Access, Change};

impl Access {
    /// All three as a group has them.
    pub(crate) fn held_in(core: &Core) -> Self {
        Self {
            public: Some(core.profile.public),
            open: Some(core.profile.open),
            approval: Some(core.door.approval),
        }
    }

    /// Gives a core those that are set.
    pub(super) fn put_in(self, core: &mut Core) {
        core.profile.public = self.public.unwrap_or(core.profile.public);
        core.profile.open = self.open.unwrap_or(core.profile.open);
        core.door.approval = self.approval.unwrap_or(core.door.approval);
    }

    pub(crate) fn set_by(change: &Change) -> Self {
        match *change {
            Change::SetProfile { public, open, .. } => Self {
                public,
                open,
                approval: None,
            },
            Change::SetDoor { approval, .. } => Self {
                approval,
                ..Self::default()
            },
            _ => Self::default(),
        }
    }

    pub(crate) fn set_in(action: &Action) -> Self {
        match action {
            Action::SetProfile { profile, .. } => Self {
                public: Some(profile.public),
                open: Some(profile.open),
                approval: None,
            },
            &Action::SetDoor { approval, .. } => Self {
                approval,
                ..Self::default()
            },
            Action::Found { .. }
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
            | Action::LimitChannel { .. }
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
            | Action::Timeout { .. }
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
            | Action::Prove { .. } => Self::default(),
        }
    }

    pub(crate) fn over(self, earlier: Self) -> Self {
        Self {
            public: self.public.or(earlier.public),
            open: self.open.or(earlier.open),
            approval: self.approval.or(earlier.approval),
        }
    }

    /// A new group has no past to disclose, so it is weighed as one that is only now opened.
    pub(crate) fn question_on_founding(profile: &Profile) -> Option<String> {
        let (mut core, open) = (Core::default(), Some(profile.open));
        core.profile = Profile {
            open: false,
            ..profile.clone()
        };
        Self {
            open,
            ..Self::default()
        }
        .question(&core)
    }

    /// Each change is an edit of its own, so one may be saved while another is not.
    pub(crate) fn question_on_all(changes: &[Self], core: &Core) -> Option<String> {
        let together = (changes.iter()).fold(Self::default(), |earlier, it| it.over(earlier));
        together.question(core).or_else(|| {
            let alone = changes.iter().find_map(|it| it.question(core))?;
            Some(format!(
                "One of these changes may be saved without the other. {alone}"
            ))
        })
    }

    /// The question on a change that is sent again, unless the entrance is still as its author saw it.
    pub(super) fn question_if_moved(action: &Action, core: &Core) -> Option<String> {
        match *action {
            Action::SetProfile { saw, .. } | Action::SetDoor { saw, .. }
                if saw != Some(core.entrance()) =>
            {
                Self::set_in(action).question(core)
            }
            Action::Found { .. }
            | Action::SetProfile { .. }
            | Action::HandOver { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::SetDoor { .. }
            | Action::Leave { .. }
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
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::Timeout { .. }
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
            | Action::Prove { .. } => None,
        }
    }

    /// It asks whenever strangers could read afterwards in a way that they do not now.
    fn question(self, core: &Core) -> Option<String> {
        let (name, was) = (&core.profile.name, &core.profile);
        let (public, open) = (
            self.public.unwrap_or(was.public),
            self.open.unwrap_or(was.open),
        );
        let approval = self.approval.unwrap_or(core.door.approval);
        let anyone = "anyone who has its id will be able to join, and to read all that was ever posted in it";
        Some(match (public, open, approval) {
            (true, ..) if !was.public => format!(
                "Make “{name}” public? Anyone will be able to find it, and to read all that was ever posted in it."
            ),
            (true, ..) | (_, false, _) => return None,
            (.., false) if !was.open || core.door.approval => {
                format!("Open “{name}”? With no invite or approval, {anyone}.")
            }
            (.., false) if was.public => {
                format!("Leave “{name}” open? Though it is private, {anyone}.")
            }
            (.., true) if !was.open => {
                format!("Open “{name}”? Whenever approval is turned off, {anyone}.")
            }
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_is_safe_only_with_another_is_asked_about() {
        let mut core = Core::default();
        (core.profile.open, core.door.approval) = (true, true);
        let (none, off) = (Access::default(), Some(false));
        let changes = [
            Access { open: off, ..none },
            Access {
                approval: off,
                ..none
            },
        ];
        assert!(Access::question_on_all(&changes, &core).is_some());
        assert!(Access::question_on_all(&changes[..1], &core).is_none());
    }

    #[test]
    fn every_way_to_let_strangers_read_is_asked_about() {
        let states = || (0..8).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0));
        let walks_in = |[public, open, approval]: [bool; 3]| !public && open && !approval;
        for (old, new) in states().flat_map(|old| states().map(move |new| (old, new))) {
            let mut core = Core::default();
            [core.profile.public, core.profile.open, core.door.approval] = old;
            let [public, open, approval] = new.map(Some);
            let asks = Access {
                public,
                open,
                approval,
            }
            .question(&core)
            .is_some();
            if new[0] && !old[0] || walks_in(new) && !walks_in(old) {
                assert!(asks, "{old:?} to {new:?}");
            } else if old == new || !(new[0] || new[1]) {
                assert!(!asks, "{old:?} to {new:?}");
            }
        }
    }
}
