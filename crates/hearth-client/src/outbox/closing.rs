//! The edits that a member's later texts rely on to have fewer readers.

use hearth_core::{Action, Reason, Rejection, Verdict};

/// Whom an edit shuts out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closing {
    /// Strangers, by a profile that is not public.
    Private,
    /// One member, by a ban or a removal.
    Member,
}

impl Closing {
    /// Whom this action shuts out, if anyone.
    pub fn of(action: &Action) -> Option<Self> {
        match action {
            Action::SetProfile { profile, .. } if !profile.public => Some(Self::Private),
            Action::Ban { on: true, .. } | Action::BanAndHide { .. } | Action::Remove { .. } => {
                Some(Self::Member)
            }
            _ => None,
        }
    }

    /// The rejection, if a closing with this verdict may leave a reader in against its author's will.
    /// Someone who is banned already, or who is no member to remove, is out anyway.
    pub fn failure(verdict: Verdict) -> Option<Rejection> {
        let harmless = [Reason::Abandoned, Reason::NoChange, Reason::NoSuchMember];
        match verdict {
            Verdict::Rejected(why) if !harmless.contains(&why.reason) => Some(why),
            _ => None,
        }
    }
}
