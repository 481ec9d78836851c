//! Texts that were written behind a ban, a removal or a change to private that was then rejected.
//!
//! The host decides whether they may be saved. The client and the disk each note
//! such a failure as a guard of the texts that they hold at that time. What is left for this file is the
//! texts that neither holds then, and those that were *stopped*: given up here with no verdict, because
//! the host could not judge them or an earlier release did not ask it to.

use std::collections::BTreeSet;

use hearth_core::rules::Exclusion;
use hearth_core::{Answer, Did, EditId, GroupId, Verdict, Wait};

use crate::link::Pair;
use crate::link::{Link, Note, is_premise};
use crate::store::edits::{Fate, NOT_SENT_WITH_POST, Stored};

impl Link {
    /// Takes note of an edit that is on disk. The client learns of its guards, if it may be sent.
    pub(crate) fn note_stored(&mut self, stored: &Stored) {
        let (group, author, id) = (stored.group, stored.author, stored.id());
        let of = &mut self.guarding;
        let is_own = || (self.devices.get(&author)).is_some_and(|it| it.key.public() == stored.key);
        if Exclusion::of(&stored.edit.action).is_some() && stored.seq().is_none() && !is_own() {
            of.unnamed.insert(((group, author), id));
        }
        let is_open = stored.fate == Fate::Pending || stored.is_stranded();
        let is_resend = stored.edit.first_sending().is_some();
        let has_failed = matches!(stored.fate, Fate::Decided(Verdict::Rejected(why)) if Exclusion::fails_by(why, is_resend));
        if Exclusion::of_private_logs(&stored.edit.action).is_some() && !is_own() {
            match is_open || has_failed {
                true => of.dismissals.insert(((group, author), id), has_failed),
                false => of.dismissals.remove(&((group, author), id)),
            };
        }
        if is_open && is_premise(&stored.edit.action) {
            (of.premises).insert(id, ((group, author), stored.edit.action.clone()));
        } else {
            of.premises.remove(&id);
        }
        match stored.fate {
            Fate::Decided(verdict) if stored.fails_by(verdict) => {
                of.failed.insert(((group, author), id));
            }
            _ if stored.is_stopped() => drop(of.stopped.insert(id)),
            _ if is_open => {
                if Exclusion::of(&stored.edit.action).is_some() {
                    of.pending.insert(id, is_resend);
                }
                self.client().guard(group, author, id, &stored.guards);
            }
            _ => {}
        }
    }

    /// Takes note of a verdict.
    pub(crate) fn note_verdict(&mut self, (group, author): Pair, id: EditId, verdict: Verdict) {
        self.guarding.stopped.remove(&id);
        self.guarding.premises.remove(&id);
        if self
            .guarding
            .dismissals
            .remove(&((group, author), id))
            .is_some()
            && matches!(verdict, Verdict::Rejected(why) if Exclusion::fails_by(why, false))
        {
            self.guarding.dismissals.insert(((group, author), id), true);
        }
        match (verdict, self.guarding.pending.remove(&id)) {
            (Verdict::Rejected(why), Some(is_resend)) if Exclusion::fails_by(why, is_resend) => {
                self.guarding.failed.insert(((group, author), id));
                // Those that are listed as lost have left the client's order.
                for text in self.waits.texts_behind(&id) {
                    self.client().guard(group, author, text, &[id]);
                }
            }
            (Verdict::Saved(_), _) => {
                self.guarding.failed.remove(&((group, author), id));
                self.guarding.unnamed.remove(&((group, author), id));
            }
            _ => {}
        }
    }

    /// Takes in part of an export, and returns the exclusions that it has had no verdict on so far.
    pub(crate) fn open_in_import<'a>(
        &mut self,
        edits: impl Iterator<Item = &'a Stored>,
    ) -> BTreeSet<EditId> {
        let imported = &mut self.guarding.imported;
        for it in edits.filter(|it| Exclusion::of(&it.edit.action).is_some()) {
            match it.fate {
                Fate::Decided(_) => imported.remove(&it.id()),
                _ => imported.insert(it.id()),
            };
        }
        imported.clone()
    }

    /// Guards a text that another device hands over by the earlier failures which that device had not
    /// heard of. It had no verdict on the edits that are `open`.
    pub(crate) fn add_guards(&self, text: &mut Stored, open: &BTreeSet<EditId>) {
        if text.fate == Fate::Pending && text.edit.action.content().is_some() {
            let pair = (text.group, text.author);
            let earlier = (self.guarding.failed).range((pair, EditId([0; 28]))..(pair, text.id()));
            for (_, id) in earlier.filter(|it| open.contains(&it.1)) {
                text.guard_by(*id);
            }
        }
    }

    /// Gives up on what names a stopped edit, if the host answers that it waits for that. Only the host
    /// knows that no carrier has delivered it.
    pub(crate) fn stop_built_on(&mut self, group: GroupId, author: Did, answer: Answer) {
        if let Answer::Retry(retry) = answer
            && retry.why == Wait::Waiting
            && let Some(awaited) = retry.edit.filter(|it| self.guarding.stopped.contains(it))
        {
            let edits = self.client().built_on(group, author, awaited);
            self.give_up((group, author), edits, NOT_SENT_WITH_POST);
        }
    }

    /// Stops sending edits that will get no verdict from here, and lists them as refused.
    pub(crate) fn give_up(&mut self, (group, author): Pair, edits: Vec<EditId>, why: &str) {
        let (edits, fate) = (BTreeSet::from_iter(edits), Fate::Refused(why.into()));
        self.client().cancel_each(group, &author, &edits);
        for id in edits {
            self.forget_sending(group, id);
            self.guarding.pending.remove(&id);
            self.guarding.stopped.extend(fate.is_stop().then_some(id));
            self.notes.push(Note::Settled(id, fate.clone()));
            if id.founded_group() == group {
                self.notes.push(Note::MaybeUnfounded(group, author));
            }
        }
    }
}
