//! The entries that applying has pushed to a feed, until its pump has sealed them.
//!
//! This is only the quick way. Whatever is not here, the pump reads from the log.

use std::collections::VecDeque;

use hearth_core::Seq;
use hearth_replica::machine::Entries;
use parking_lot::Mutex;

/// A pump that falls further behind than this loses them all.
const MOST_ENTRIES: Seq = 16 << 10;

/// Each command's entries, with no gap between them. None is empty.
#[derive(Default)]
pub(super) struct Pushed(Mutex<VecDeque<Entries>>);

#[expect(clippy::indexing_slicing, reason = "no empty entries are pushed")]
fn first_of(entries: &Entries) -> Seq {
    entries.entries()[0].seq
}

fn last_of(entries: &Entries) -> Seq {
    first_of(entries) + entries.entries().len() as Seq - 1
}

impl Pushed {
    /// Takes one command's entries, of which there is at least one. Gives how many it then holds.
    pub(super) fn push(&self, entries: &Entries) -> Seq {
        let (copy, mut all) = (entries.clone(), self.0.lock());
        let held = all.front().map(first_of).zip(all.back().map(last_of));
        let goes_on = |(first, last)| last + 1 == first_of(entries) && last - first < MOST_ENTRIES;
        if !held.is_some_and(goes_on) {
            all.clear();
        }
        let first = all.front().map_or(first_of(entries), first_of);
        all.push_back(copy);
        last_of(entries) + 1 - first
    }

    pub(super) fn has_any(&self) -> bool {
        !self.0.lock().is_empty()
    }

    /// Lets go of those up to `head`.
    pub(super) fn forget(&self, head: Seq) {
        let mut all = self.0.lock();
        while all.pop_front_if(|it| last_of(it) <= head).is_some() {}
    }

    pub(super) fn clear(&self) {
        self.0.lock().clear();
    }

    /// Lets go of those up to `head`, and gives up to `limit` after it, if the first of them is here.
    pub(super) fn after(&self, head: Seq, limit: usize) -> Option<Entries> {
        self.forget(head);
        let (all, mut taken) = (self.0.lock(), Entries::default());
        all.front().filter(|it| first_of(it) <= head + 1)?;
        let entries = all.iter().flat_map(Entries::iter);
        taken.extend(entries.skip_while(|it| it.0.seq <= head).take(limit));
        Some(taken)
    }
}
