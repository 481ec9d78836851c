//! The order between a group's log and its private logs, which the host does not keep.
//!
//! So an edit is held back here for the verdict on one in another log of its group, in two cases:
//!
//! - One that [ends](Ending) its author's right to write in a private log waits for their earlier edits there.
//! - A private log's text waits for its author's earlier edits that would take a reader from it.
//!
//! Each waits only for an edit with a lower id, so no two wait for each other.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::rules::Exclusion;
use hearth_core::{EditId, GroupId, Verdict, Within};

use super::mark::{Ending, Mark, Move, Rank};
use super::{Entry, FIRST_NEW, Jam, Order};

/// What an order has to do with the others of its member and group.
#[derive(Default)]
pub(super) struct Across {
    /// The edits here that have an [`Ending`].
    endings: BTreeSet<EditId>,
    /// Those that would take a reader from a private log.
    dismissals: BTreeSet<EditId>,
    holds: Holds,
    /// Whether the host's last word was that it has no such log.
    pub(super) is_unknown: bool,
}

/// The edits in other logs that those of one order wait for.
#[derive(Default, PartialEq, Eq)]
pub(in crate::outbox) struct Holds {
    /// That of each ending which waits.
    endings: BTreeMap<EditId, EditId>,
    /// The oldest dismissal, which every later text waits for.
    dismissal: Option<EditId>,
}

impl Across {
    pub(super) fn add(&mut self, id: EditId, mark: &Mark) {
        self.endings.extend(mark.ending.map(|_| id));
        self.dismissals.extend(mark.dismisses.then_some(id));
    }

    pub(super) fn end(&mut self, id: &EditId) {
        self.endings.remove(id);
        self.dismissals.remove(id);
    }

    /// The edit in another log that this one waits for.
    pub(super) fn hold_on(&self, entry: &Entry) -> Option<EditId> {
        let is_text = entry.mark.has_body && !entry.is_apart;
        let dismissal = (self.holds.dismissal).filter(|it| is_text && *it < entry.id);
        dismissal.or_else(|| self.holds.endings.get(&entry.id).copied())
    }
}

impl Order {
    /// Whether anything in a private log could wait for an edit here, or be waited for by one.
    pub(in crate::outbox) fn reaches_across(&self) -> bool {
        !(self.across.endings.is_empty() && self.across.dismissals.is_empty())
    }

    /// What the endings of a group's order wait for in the `private` ones.
    pub(in crate::outbox) fn holds_by(
        &self,
        group: GroupId,
        private: &[(GroupId, &Self)],
    ) -> Holds {
        let endings = self.across.endings.iter().filter_map(|id| {
            let ending = self
                .get(id)
                .filter(|it| it.may_be_saved() && !it.is_apart)?;
            let is_ended = |log: GroupId| match (ending.mark.ending, ending.mark.names) {
                (Some(Ending::Channel), [Some(channel), _]) => {
                    Within { group, channel }.log() == log
                }
                _ => true,
            };
            let logs = private.iter().filter(|it| is_ended(it.0));
            Some((*id, logs.filter_map(|it| it.1.last_before(ending)).max()?))
        });
        Holds {
            endings: endings.collect(),
            dismissal: None,
        }
    }

    /// What the texts of a private log wait for in this, their group's order.
    pub(in crate::outbox) fn holds_on_texts(&self) -> Holds {
        let counts = |id: &&EditId| {
            self.get(id)
                .is_some_and(|it| it.may_be_saved() && !it.is_apart)
        };
        Holds {
            dismissal: self.across.dismissals.iter().find(counts).copied(),
            ..Holds::default()
        }
    }

    pub(in crate::outbox) fn hold(&mut self, holds: Holds) {
        self.is_stale |= self.across.holds != holds;
        self.across.holds = holds;
    }

    /// Whether an edit is here, and with this verdict may leave in a private log someone whom it was to put out.
    pub(in crate::outbox) fn fails_across(&self, id: &EditId, verdict: Verdict) -> bool {
        let (Verdict::Rejected(why), Some(entry)) = (verdict, self.get(id)) else {
            return false;
        };
        entry.mark.dismisses
            && !(entry.is_taken_back || entry.is_apart)
            && Exclusion::fails_by(why, entry.mark.is_resend)
    }

    /// The texts that are dated after an edit in another log.
    pub(in crate::outbox) fn texts_since(&self, id: EditId) -> impl Iterator<Item = EditId> {
        let new = self.entries.range(FIRST_NEW..).map(|it| it.1);
        let texts = new.filter(move |it| it.mark.has_body && it.may_be_saved() && it.id > id);
        texts.map(|it| it.id)
    }

    /// The newest edit here that an ending must follow. It passes those that it would pass in its own log.
    fn last_before(&self, ending: &Entry) -> Option<EditId> {
        let worst = match ending.mark.moves {
            Some(Move::Departs) => Some(Jam::Slow),
            _ if ending.mark.may_pass_seal => None,
            _ => Some(Jam::Sealed),
        };
        let counts = |it: &&Entry| {
            it.id < ending.id
                && it.jam <= worst
                && it.mark.rank != Rank::Withdrawal
                && it.may_be_saved()
                && !it.is_apart
        };
        let newest_first = self.entries.values().rev().map(|it| &**it);
        let mut known = newest_first.take_while(|_| !self.across.is_unknown);
        known.find(counts).map(|it| it.id)
    }
}
