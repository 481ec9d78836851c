//! Keeping a parcel back until the abandonment or revocation that is carried with it has its verdict.
//!
//! To send that first is not enough, since the host may put it off and take the next.
//!
//! A post or revision likewise waits for another key's retraction, which has erased its text. If that key proves
//! to be revoked, nothing bars the edit and it would be saved blank, so the carrier lets go of it.

use foldhash::HashSet;
use hearth_core::{Action, Did, EditId, Own, PublicKey, Reason, Verdict};

use super::{Held, Hold};

/// What a withdrawal keeps from being saved.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Veto {
    Edit(EditId),
    Key(PublicKey),
}

impl Veto {
    pub(super) fn of(action: &Action) -> Option<Self> {
        match action.own()? {
            Own::Abandons(edit) => Some(Self::Edit(edit)),
            Own::Revokes(key) => Some(Self::Key(key)),
            Own::Posts(..) | Own::Revises(..) | Own::Retracts(_) => None,
        }
    }
}

/// Those of a group's open parcels, each with its author.
pub(super) struct Vetoes(HashSet<(Did, Veto)>);

impl Vetoes {
    pub(super) fn of(hold: &Hold) -> Self {
        let open = || hold.parcels.iter().filter(|(_, it)| it.is_open());
        let stated = open().filter_map(|(_, it)| Some((it.author, it.veto?)));
        let erased = open().filter(|(_, it)| hold.is_erased_in_doubt(it));
        let erased = erased.map(|(id, it)| (it.author, Veto::Edit(*id)));
        Self(stated.chain(erased).collect())
    }

    pub(super) fn hold_back(&self, id: EditId, held: &Held) -> bool {
        let has = |veto| self.0.contains(&(held.author, veto));
        held.is_open() && (has(Veto::Edit(id)) || held.veto.is_none() && has(Veto::Key(held.key)))
    }
}

impl Held {
    fn is_by_revoked_key(&self) -> bool {
        matches!(self.parcel.verdict, Some(Verdict::Rejected(it)) if it.reason == Reason::KeyRevoked)
    }
}

impl Hold {
    /// Whether a parcel has lost its text to retractions of which none is known to bar it.
    fn is_erased_in_doubt(&self, text: &Held) -> bool {
        let Some((uri, Some(_))) = text.post else {
            return false;
        };
        let mut retractions = self.of_post(uri).filter(|(_, it)| it.withdraws);
        let may_fail = |it: &Held| it.key != text.key && (it.is_open() || it.is_by_revoked_key());
        self.is_retracted(uri) && retractions.all(|(_, it)| may_fail(it))
    }

    /// Lets go of the open parcels whose texts this retraction has erased, if its key is revoked.
    pub(super) fn drop_erased_in_vain(&mut self, retraction: EditId) {
        let failed =
            (self.parcels.get(&retraction)).filter(|it| it.withdraws && it.is_by_revoked_key());
        let Some((uri, _)) = failed.and_then(|it| it.post) else {
            return;
        };
        let erased =
            (self.of_post(uri)).filter(|(_, it)| it.is_open() && self.is_erased_in_doubt(it));
        for id in Vec::from_iter(erased.map(|(id, _)| id)) {
            self.remove(id);
        }
    }
}
