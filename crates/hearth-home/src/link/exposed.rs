//! Texts that were written for a private group, after a change to private that was then rejected.
//!
//! The host would save them, for anyone to read. So they are not sent, and are listed as rejected.
//! So are the edits that name them. Their author can send each again.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hearth_client::View;
use hearth_core::{Action, Class, Did, EditId, GroupId, Reason, Rejection, Verdict};
use rusqlite::Connection;

use super::{Link, Note};
use crate::Error;
use crate::store::edits::{self, Fate, NOT_SENT, Stored};

#[derive(Default)]
pub(super) struct Exposed {
    /// The edits that have been stopped since the start. The disk may not say so yet.
    stopped: HashSet<EditId>,
    /// The rejections that are not taken in until the view shows whether their group is private, each
    /// with its epoch. Those changes stay pending meanwhile, also on disk, and so hold back their texts.
    deferred: HashMap<(GroupId, Did, EditId), (Rejection, Option<u32>)>,
}

impl Exposed {
    /// Whether an edit has been stopped.
    pub(super) fn contains(&self, id: &EditId) -> bool {
        self.stopped.contains(id)
    }
}

/// The rejection, if a change to private with this verdict has failed against its author's will.
fn failure(verdict: Verdict) -> Option<Rejection> {
    match verdict {
        Verdict::Rejected(why) if why.reason != Reason::Abandoned => Some(why),
        _ => None,
    }
}

impl Link {
    /// What rests on an edit, if that is a change to private: pending, or listed as lost.
    fn resting_on(&mut self, (group, author, id): (GroupId, Did, EditId)) -> Vec<EditId> {
        let mut texts = self.client().texts_resting_on(group, author, id);
        texts.extend(self.waits.texts_behind(&id));
        texts
    }

    /// Whether the view is new enough to say how a group stood at a rejection.
    fn has_caught_up(&mut self, group: GroupId, why: Rejection) -> bool {
        match why.cause.filter(|_| why.reason == Reason::Conflict) {
            Some(cause) => (self.client().view(group)).is_some_and(|it| it.seq() >= cause),
            None => self.client().status(group).is_some_and(|it| it.fresh),
        }
    }

    /// Whether it is not, and is about to be.
    fn is_catching_up(&mut self, group: GroupId, why: Rejection) -> bool {
        let is_fed = self.followed(group).is_some_and(|it| it.problem.is_none());
        is_fed && self.client().view(group).is_some() && !self.has_caught_up(group, why)
    }

    fn looks_private(&mut self, group: GroupId) -> bool {
        let core = self.client().view(group).and_then(View::core);
        core.is_some_and(|it| !it.profile.public)
    }

    /// Puts off a verdict that may expose texts, if the view is about to tell, or suggests that it
    /// exposes none. Returns whether it has.
    pub(super) fn defer(&mut self, edit: (GroupId, Did, EditId), verdict: Option<Verdict>) -> bool {
        let (group, epoch) = (edit.0, self.host.epoch);
        let why = verdict.and_then(failure).filter(|why| {
            // A peer can bring the cause of a conflict, but cannot make a view fresh.
            (self.offline.is_none() || why.reason == Reason::Conflict && self.looks_private(group))
                && !self.resting_on(edit).is_empty()
                && self.is_catching_up(group, *why)
        });
        (self.exposed.deferred).extend(why.map(|why| (edit, (why, epoch))));
        why.is_some()
    }

    /// Takes in the verdicts that were put off, and need wait no more.
    pub(super) fn take_deferred(&mut self) {
        for (edit @ (group, author, id), (why, epoch)) in std::mem::take(&mut self.exposed.deferred)
        {
            if epoch.is_some() && epoch != self.host.epoch {
                continue;
            }
            match self.is_catching_up(group, why) {
                true => _ = self.exposed.deferred.insert(edit, (why, epoch)),
                false => self.answered(group, author, id, Verdict::Rejected(why).into()),
            }
        }
    }

    /// Gives up on what rests on an edit with this verdict, if that is a change to private that failed.
    pub(super) fn heed_failure(
        &mut self,
        (group, author, id): (GroupId, Did, EditId),
        verdict: Verdict,
    ) {
        if let Some(why) = failure(verdict) {
            let texts = self.resting_on((group, author, id));
            self.stop_exposed(group, author, why, texts);
        }
    }

    /// Gives up on such texts, unless the group is known to be private anyway.
    pub(super) fn stop_exposed(
        &mut self,
        group: GroupId,
        author: Did,
        why: Rejection,
        texts: Vec<EditId>,
    ) {
        if texts.is_empty() {
            return;
        }
        if self.looks_private(group) && self.has_caught_up(group, why) {
            return;
        }
        let texts = BTreeSet::from_iter(texts);
        self.client().cancel_each(group, &author, &texts);
        for id in texts {
            self.forget_sending(group, id);
            self.exposed.stopped.insert(id);
            (self.notes).push(Note::Settled(id, Fate::Refused(NOT_SENT.into())));
        }
    }
}

/// The texts among a member's `edits` to one group whose chains lead to such a change, and the edits that
/// name those, with the last such rejection. Another device may hand one over only after this one has heard of it.
pub(super) fn among<'a>(
    db: &Connection,
    (group, author): (GroupId, &Did),
    edits: impl Iterator<Item = &'a Stored>,
) -> Result<Option<(Rejection, Vec<EditId>)>, Error> {
    let with_failure = |it: Stored| match (&it.edit.action, &it.fate) {
        (Action::SetProfile { profile, .. }, &Fate::Decided(verdict)) if !profile.public => {
            Some((it.id(), failure(verdict)?))
        }
        _ => None,
    };
    let failed = edits::rejected_shaping(db, author, group)?.into_iter();
    let failed = BTreeMap::from_iter(failed.filter_map(with_failure));
    let Some((oldest, &why)) = failed.keys().next().zip(failed.values().next_back()) else {
        return Ok(None);
    };
    let oldest_us = oldest.created_us();
    let mut leads = HashMap::<_, _>::from_iter(failed.keys().map(|id| (*id, true)));
    let mut found = BTreeSet::new();
    for text in edits.filter(|it| it.edit.action.class() != Class::Withdrawal) {
        let mut named = text.edit.action.names().into_iter().flatten();
        if named.any(|it| found.contains(&it)) {
            found.insert(text.id());
        }
        if text.edit.action.content().is_none() {
            continue;
        }
        let (mut next, mut passed) = (text.edit.after, Vec::new());
        let is_exposed = loop {
            match next.filter(|it| it.created_us() >= oldest_us) {
                None => break false,
                Some(id) if let Some(&known) = leads.get(&id) => break known,
                Some(id) => {
                    passed.push(id);
                    next = edits::get(db, id)?.and_then(|it| it.edit.after);
                }
            }
        };
        leads.extend(passed.into_iter().map(|it| (it, is_exposed)));
        found.extend(is_exposed.then(|| text.id()));
    }
    Ok(Some((why, found.into_iter().collect())))
}
