//! Texts whose authors named a ban, a removal or a change to private as their guard.

use foldhash::HashMap;
use hearth_core::{Action, EditId, Reason, Standing};

use super::{Judgment, Model, Print, Request};

#[derive(Default)]
pub(in crate::check) struct Exclusions {
    /// The guards that each text was ever sent with.
    guards: HashMap<Print, Vec<EditId>>,
    /// Each author's edits that have failed to shut someone out.
    failed: HashMap<Print, Vec<Failure>>,
}

struct Failure {
    id: EditId,
    key: Print,
    whom: Whom,
    is_revoked: bool,
    /// When each device first had a later text saved. It bears on none that is written there afterwards.
    heard_ms: HashMap<Print, u64>,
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

    pub(super) fn note_entry(&mut self, request: &Request, time_ms: u64) {
        for it in self.failed.get_mut(&request.author).into_iter().flatten() {
            if it.id < request.id && request.edit.action.content().is_some() {
                it.heard_ms.entry(request.key).or_insert(time_ms);
            }
        }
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
            let (id, key) = (request.id, request.key);
            (self.failed.entry(request.author).or_default()).push(Failure {
                id,
                key,
                whom,
                is_revoked: reason == Reason::KeyRevoked,
                heard_ms: HashMap::default(),
            });
        }
    }
}

impl Model {
    pub(in crate::check) fn guards_of(&self, text: &EditId) -> impl Iterator<Item = EditId> {
        let guards = self.exclusions.guards.get(&Print::of(text));
        guards.into_iter().flatten().copied()
    }

    /// Allows a text's rejection if one of its guards has failed, and that reader is in now. It is not
    /// demanded, since a copy with no guards may have come first. The host may add another device's earlier edit as a guard.
    pub(super) fn judge_exclusions(&self, request: &Request, judgment: &mut Judgment) {
        let is_public = self.settings.public;
        let is_ajar = self.settings.open && !self.guards.approval;
        let is_in = |whom: &Whom| match whom {
            Whom::Strangers => is_public,
            Whom::Uninvited => is_public || is_ajar,
            Whom::Unapproved => !is_public && is_ajar,
            Whom::Banned(who) => !is_public && self.people.standing(*who) != Some(Standing::Banned),
            Whom::Removed(who) => !is_public && self.people.is_member(*who),
        };
        let mut failed = self
            .exclusions
            .failed
            .get(&request.author)
            .into_iter()
            .flatten();
        let guards_it = |it: &Failure| {
            let is_between = it.id < request.id
                && (it.heard_ms.get(&request.key))
                    .is_none_or(|&ms| request.edit.created_us / 1000 < ms);
            it.key != request.key && !it.is_revoked && is_between
                || self.guards_of(&request.id).any(|id| id == it.id)
        };
        if request.edit.action.content().is_some()
            && failed.any(|it| guards_it(it) && is_in(&it.whom))
        {
            judgment.tolerate(Reason::DependencyRejected);
        }
    }
}
