//! What a feed remembers of its newest entries, for its readers' summaries.
//!
//! A reader who returns from further back hears nothing until a node has signed a summary of the gap, which may take
//! long on a busy host. So it reaches back for ten minutes, even in the hottest group.

use std::time::{Duration, Instant};

use hearth_core::wire::{GroupHead, Summary};
use hearth_core::{Entry, Seq};

use crate::door::{Admitted, Exclusions};
use crate::read::{self, Interest};

/// The fewest and the most items that are kept while anyone takes summaries.
const ITEMS: (Seq, Seq) = (32 << 10, 512 << 10);
/// Within those, there is room for the entries of this long, if one in so many makes an item.
const SPAN: Duration = Duration::from_secs(600);
const ENTRIES_PER_ITEM: Seq = 8;
/// The same otherwise. It covers the moment in which a reader goes over from frames.
const IDLE_ITEMS: usize = 1 << 10;

pub(super) struct Digest {
    newest: read::Digest,
    /// The head when the last span began, and when and where this one did.
    spans: (Seq, Instant, Seq),
    /// They reach back as far as the items, so that one member's ban has no other judged again.
    pub(super) exclusions: Exclusions,
}

impl Digest {
    /// It goes on from entry `head`, as `exclusions` do.
    pub(super) fn new(head: Seq, exclusions: Exclusions) -> Self {
        let newest = read::Digest::new(head);
        let spans = (head, Instant::now(), head);
        Self {
            newest,
            spans,
            exclusions,
        }
    }

    pub(super) fn head(&self) -> Seq {
        self.newest.head()
    }

    /// Takes the next entries, and passes over any that it has had.
    pub(super) fn note<'a>(&mut self, entries: impl Iterator<Item = &'a Entry>, is_read: bool) {
        for entry in entries.filter(|it| self.newest.note(it)) {
            self.exclusions.note(entry);
        }
        if self.spans.1.elapsed() >= SPAN {
            self.spans = (self.spans.2, Instant::now(), self.head());
        }
        let items = ((self.head() - self.spans.0) / ENTRIES_PER_ITEM).clamp(ITEMS.0, ITEMS.1);
        (self.newest).trim(if is_read { items as usize } else { IDLE_ITEMS });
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

#[cfg(test)]
mod tests {
    use hearth_core::GroupId;

    use super::*;
    use crate::feed::buffer::tests::{entry, post, retraction};

    #[test]
    fn a_reader_who_returns_to_the_hottest_group_after_minutes_finds_no_gap() {
        let mut digest = Digest::new(0, Exclusions::new(0, true, None));
        let seq = 5 * 60 * 4_000;
        let [post, retraction] = [post(), retraction(1)].map(|it| entry(1, it));
        for first in (1..seq).step_by(1000) {
            let entries = (first..first + 1000).map(|seq| Entry {
                seq,
                ..(if seq % 10 == 0 { &retraction } else { &post }).clone()
            });
            digest.note(Vec::from_iter(entries).iter(), true);
        }
        let (group, epoch) = (GroupId([1; 20]), 1);
        let reader = digest.exclusions.admit_anyone().unwrap();
        let interest = Interest::new(&[], 4_000, 0);
        let summary = digest.summary(GroupHead { group, epoch, seq }, 7, &interest, reader);
        assert_eq!((summary.after, summary.last), (7, seq));
    }
}
