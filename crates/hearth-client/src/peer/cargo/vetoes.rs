//! Keeping a parcel back until the abandonment or revocation that is carried with it has its verdict.
//!
//! To send that first is not enough, since the host may put it off and take the next.

use foldhash::HashSet;
use hearth_core::{Action, Did, EditId, PublicKey};

use super::{Held, Hold};

/// What a withdrawal keeps from being saved.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Veto {
    Edit(EditId),
    Key(PublicKey),
}

impl Veto {
    pub(super) fn of(action: &Action) -> Option<Self> {
        match *action {
            Action::Abandon { edit } => Some(Self::Edit(edit)),
            Action::RevokeKey { key, .. } => Some(Self::Key(key)),
            _ => None,
        }
    }
}

/// Those of a group's open parcels, each with its author.
pub(super) struct Vetoes(HashSet<(Did, Veto)>);

impl Vetoes {
    pub(super) fn of(hold: &Hold) -> Self {
        let open = hold.parcels.values().filter(|it| it.is_open());
        Self(open.filter_map(|it| Some((it.author, it.veto?))).collect())
    }

    pub(super) fn hold_back(&self, id: EditId, held: &Held) -> bool {
        let has = |veto| self.0.contains(&(held.author, veto));
        held.is_open() && (has(Veto::Edit(id)) || held.veto.is_none() && has(Veto::Key(held.key)))
    }
}
