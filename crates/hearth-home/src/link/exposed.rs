//! Texts that were written for a private group, after a change to private that was then rejected.
//!
//! The host would save them, for anyone to read. So they are not sent, and are listed as rejected.
//! Their author can send each again.

use std::collections::{BTreeSet, HashMap};

use hearth_client::View;
use hearth_core::{Action, Did, EditId, GroupId, Reason, Verdict};
use rusqlite::Connection;

use super::{Link, Note};
use crate::Error;
use crate::store::edits::{self, Fate, Stored};

const NOT_SENT: &str = "You wrote this after making the group private, and that change was \
    rejected. So it was not sent, since anyone could have read it.";

/// Whether a change to private with this verdict has failed against its author's will.
pub(super) fn exposes(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Rejected(why) if why.reason != Reason::Abandoned)
}

impl Link {
    /// Gives up on such texts, unless the group is private anyway.
    pub(super) fn stop_exposed(&mut self, group: GroupId, author: Did, texts: Vec<EditId>) {
        let core = self.client().view(group).and_then(View::core);
        if texts.is_empty() || core.is_some_and(|it| !it.profile.public) {
            return;
        }
        let texts = BTreeSet::from_iter(texts);
        self.client().cancel_each(group, &author, &texts);
        for id in texts {
            self.forget_sending(group, id);
            self.exposed.insert(id);
            (self.notes).push(Note::Settled(id, Fate::Refused(NOT_SENT.into())));
        }
    }
}

/// The texts among a member's `edits` to one group whose chains lead to such a change. Another device
/// may hand one over only after this one has heard of the rejection.
pub(super) fn among<'a>(
    db: &Connection,
    (group, author): (GroupId, &Did),
    edits: impl Iterator<Item = &'a Stored>,
) -> Result<Vec<EditId>, Error> {
    let has_failed = |it: &Stored| {
        matches!(&it.edit.action, Action::SetProfile { profile, .. } if !profile.public)
            && matches!(it.fate, Fate::Decided(verdict) if exposes(verdict))
    };
    let failed = edits::rejected_shaping(db, author, group)?.into_iter();
    let mut leads = HashMap::<_, _>::from_iter(failed.filter(has_failed).map(|it| (it.id(), true)));
    let Some(oldest_us) = leads.keys().map(|it| it.created_us()).min() else {
        return Ok(Vec::new());
    };
    let mut found = Vec::new();
    for text in edits.filter(|it| it.edit.action.content().is_some()) {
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
    Ok(found)
}
