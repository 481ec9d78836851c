//! Texts whose authors named a ban, a removal or a change to private as their guard.

use foldhash::HashMap;
use hearth_core::{Action, EditId, Reason, Standing};

use super::{Judgment, Model, Print, Request};

#[derive(Default)]
pub(in crate::check) struct Exclusions {
    /// The guards that each text was ever sent with.
    guards: HashMap<Print, Vec<EditId>>,
    /// Whom each edit has failed to shut out, by its author and id.
    failed: HashMap<(Print, EditId), Whom>,
}

enum Whom {
    Strangers,
    Uninvited,
    Unapproved,
    Banned(Print),
    Removed(Print),
}

impl Exclusions {
    pub(in crate::check) fn guarded(&mut self, text: &EditId, guards: &[EditId]) {
        let all = self.guards.entry(Print::of(text)).or_default();
        all.extend(guards);
        all.sort_unstable();
        all.dedup();
        all.shrink_to_fit();
    }

    pub(super) fn note_rejected(&mut self, request: &Request, reason: Reason) {
        let whom = match &request.edit.action {
            Action::SetProfile { profile, .. } if !profile.public && !profile.open => {
                Whom::Uninvited
            }
            Action::SetProfile { profile, .. } if !profile.public => Whom::Strangers,
            Action::SetDoor {
                approval: Some(true),
                ..
            } => Whom::Unapproved,
            Action::Ban { member, on: true } | Action::BanAndHide { member } => {
                Whom::Banned(Print::of(member))
            }
            Action::Remove { member } => Whom::Removed(Print::of(member)),
            _ => return,
        };
        let fails = match reason {
            Reason::Abandoned | Reason::NoSuchMember => false,
            Reason::NoChange => request.edit.first_sending().is_some(),
            _ => true,
        };
        if fails {
            self.failed.insert((request.author, request.id), whom);
        }
    }
}

impl Model {
    pub(in crate::check) fn guards_of(&self, text: &EditId) -> impl Iterator<Item = EditId> {
        let guards = self.exclusions.guards.get(&Print::of(text));
        guards.into_iter().flatten().copied()
    }

    /// Allows a text's rejection if one of its guards has failed, and that reader is in now. It is not
    /// demanded, since a copy with no guards may have come first.
    pub(super) fn judge_exclusions(&self, request: &Request, judgment: &mut Judgment) {
        let is_public = self.settings.public;
        let is_ajar = self.settings.open && !self.guards.approval;
        let is_in = |guard| match self.exclusions.failed.get(&(request.author, guard)) {
            Some(Whom::Strangers) => is_public,
            Some(Whom::Uninvited) => is_public || is_ajar,
            Some(Whom::Unapproved) => !is_public && is_ajar,
            Some(Whom::Banned(who)) => {
                !is_public && self.people.standing(*who) != Some(Standing::Banned)
            }
            Some(Whom::Removed(who)) => !is_public && self.people.is_member(*who),
            None => false,
        };
        if request.edit.action.content().is_some() && self.guards_of(&request.id).any(is_in) {
            judgment.tolerate(Reason::DependencyRejected);
        }
    }
}
