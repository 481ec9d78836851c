//! What a feed remembers of its newest entries, for its readers' summaries.

use hearth_core::wire::{GroupHead, Summary};
use hearth_core::{Entry, Seq};

use crate::door::{Admitted, Exclusions};
use crate::read::{self, Interest};

/// How many items are kept while anyone takes summaries: a minute and a half of the hottest group.
const ITEMS: usize = 32 << 10;
/// The same otherwise. It covers the moment in which a reader goes over from frames.
const IDLE_ITEMS: usize = 1 << 10;

pub(super) struct Digest {
    newest: read::Digest,
    /// They reach back as far as the items, so that one member's ban has no other judged again.
    pub(super) exclusions: Exclusions,
}

impl Digest {
    /// It goes on from entry `head`, as `exclusions` do.
    pub(super) fn new(head: Seq, exclusions: Exclusions) -> Self {
        let newest = read::Digest::new(head);
        Self { newest, exclusions }
    }

    pub(super) fn head(&self) -> Seq {
        self.newest.head()
    }

    /// Takes the next entries, and passes over any that it has had.
    pub(super) fn note<'a>(&mut self, entries: impl Iterator<Item = &'a Entry>, is_read: bool) {
        for entry in entries.filter(|it| self.newest.note(it)) {
            self.exclusions.note(entry);
        }
        self.newest.trim(if is_read { ITEMS } else { IDLE_ITEMS });
        self.exclusions.forget(self.newest.after());
    }

    /// The summary of the entries after `asked`, as far as they are remembered and may be told.
    pub(super) fn summary(
        &self,
        head: GroupHead,
        asked: Seq,
        interest: &Interest,
        reader: Admitted,
    ) -> Summary {
        let mut summary = Summary::empty(head, asked.max(self.newest.after()));
        self.newest.extend(&mut summary, interest, reader.until());
        summary
    }
}
