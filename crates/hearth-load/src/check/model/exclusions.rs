//! Texts whose authors named a ban, a removal or a change to private as their guard.

use foldhash::HashMap;
use hearth_core::{Action, EditId, Reason, Seq, Standing};

use super::{Judgment, Model, Print, Request};
use crate::check::fates::Fate;

#[derive(Default)]
pub(in crate::check) struct Exclusions {
    /// The guards that each text was ever sent with.
    guards: HashMap<Print, Vec<EditId>>,
    /// Each author's edits that have failed to shut someone out.
    failed: HashMap<Print, Vec<Failure>>,
    /// Each key's texts that were rejected as for a guard: when each was first sent, and an entry that surely came after it.
    stopped: HashMap<Print, Vec<(EditId, i64, Seq)>>,
    /// The time of each such entry and of each failure's `next`, once the replay has met that.
    times_ms: HashMap<Seq, u64>,
    /// The `after` of each edit that is rejected, or whose author has a failure.
    chains: HashMap<EditId, EditId>,
}

struct Failure {
    id: EditId,
    key: Print,
    whom: Whom,
    is_revoked: bool,
    answered_us: i64,
    /// An entry that surely came after the rejection.
    next: Seq,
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

    pub(super) fn note_entry(&mut self, request: &Request, seq: Seq, time_ms: u64) {
        self.times_ms.entry(seq).and_modify(|it| *it = time_ms);
        if self.failed.contains_key(&request.author) {
            self.note_chain(request);
        }
        let failed = self.failed.get_mut(&request.author).into_iter().flatten();
        for it in failed.filter(|it| it.next <= seq && request.edit.action.content().is_some()) {
            let is_later =
                it.key != request.key || request.edit.created_us / 1000 > self.times_ms[&it.next];
            if is_later && it.id.created_us() < request.edit.created_us {
                it.heard_ms.entry(request.key).or_insert(time_ms);
            }
        }
    }

    fn note_chain(&mut self, request: &Request) {
        (self.chains).extend(chained_to(request).map(|after| (request.id, after)));
    }

    /// Whether a text's chain leads to an edit from before its device was told of a failure by a rejection.
    fn was_queued_unaware(&self, failure: &Failure, text: &Request) -> bool {
        let Some(stopped) = self.stopped.get(&text.key) else {
            return false;
        };
        let known_ms = self.known_ms(failure, text);
        std::iter::successors(chained_to(text), |id| self.chains.get(id).copied())
            .take_while(|id| id.created_us() > failure.id.created_us())
            .any(|id| id.created_us() / 1000 < known_ms || stopped.iter().any(|it| it.0 == id))
    }

    /// A time by which the host surely took a text's device to know of a failure.
    fn known_ms(&self, failure: &Failure, text: &Request) -> u64 {
        let saved = [text.key, failure.key].map(|key| failure.heard_ms.get(&key).copied());
        let stopped = self.stopped.get(&text.key).into_iter().flatten();
        let told = stopped
            .filter(|it| it.0.created_us() > failure.id.created_us() && it.1 > failure.answered_us);
        let named = (text.edit.after == Some(failure.id)).then_some(failure.next);
        let entries = told.map(|it| it.2).chain(named);
        let times_ms = entries
            .map(|seq| self.times_ms[&seq])
            .chain(saved.into_iter().flatten());
        times_ms.min().unwrap_or(u64::MAX)
    }

    pub(super) fn note_rejected(
        &mut self,
        request: &Request,
        reason: Reason,
        fate: &Fate,
        next: Seq,
    ) {
        self.note_chain(request);
        if reason == Reason::DependencyRejected && request.edit.action.content().is_some() {
            (self.stopped.entry(request.key).or_default()).push((request.id, fate.sent_us, next));
            self.times_ms.insert(next, u64::MAX);
        }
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
                answered_us: fate.answered_us,
                next,
                heard_ms: HashMap::default(),
            });
            self.times_ms.insert(next, u64::MAX);
        }
    }
}

fn chained_to(request: &Request) -> Option<EditId> {
    (request.edit.after).filter(|_| request.edit.first_sending().is_none())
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
                && request.edit.created_us / 1000 < self.exclusions.known_ms(it, request);
            it.key != request.key
                && !it.is_revoked
                && (is_between || self.exclusions.was_queued_unaware(it, request))
                || self.guards_of(&request.id).any(|id| id == it.id)
        };
        if request.edit.action.content().is_some()
            && failed.any(|it| guards_it(it) && is_in(&it.whom))
        {
            judgment.tolerate(Reason::DependencyRejected);
        }
    }
}
