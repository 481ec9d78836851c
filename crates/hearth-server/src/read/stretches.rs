//! What has been read of logs, kept for all who ask about the same part.
//!
//! Thousands of clients ask about the same few minutes. So the log is read once, into a few notes for each
//! stretch, and those that were used last are kept.

use std::sync::Arc;

use foldhash::HashMap;
use hearth_core::wire::Problem;
use hearth_core::{Entry, GroupId, Seq};
use hearth_replica::machine::GroupReader;
use parking_lot::Mutex;

use super::access::unreadable;
use super::limits::LOG_ENTRIES;

/// Entries in a stretch.
const STRETCH: Seq = 16 << 10;
/// The most stretches that are kept.
const KEPT: usize = 4 << 10;

/// What is kept of one stretch.
pub(super) trait Notes {
    /// The most items that all stretches keep together.
    const KEPT_ITEMS: usize;

    /// Notes on the entries after this one.
    fn after(seq: Seq) -> Self;
    /// The last entry that has been noted.
    fn head(&self) -> Seq;
    /// Takes an entry, and says whether it was the next.
    fn note(&mut self, entry: &Entry) -> bool;
    fn items(&self) -> usize;
}

/// A group, an epoch, and the entry after which a stretch begins.
type Key = (GroupId, u32, Seq);

pub(super) struct Stretches<N>(Mutex<Kept<N>>);

struct Kept<N> {
    all: HashMap<Key, Stretch<N>>,
    items: usize,
    uses: u64,
}

struct Stretch<N> {
    notes: Arc<Mutex<N>>,
    /// Its part of all items.
    items: usize,
    used: u64,
}

impl<N> Default for Stretches<N> {
    fn default() -> Self {
        let (all, items, uses) = Default::default();
        Self(Mutex::new(Kept { all, items, uses }))
    }
}

impl<N: Notes> Stretches<N> {
    /// Shows `look` the notes on the stretch that goes on `after` an entry, and where that ends, at `last` at
    /// the latest. Gives how many entries had to be read for that.
    pub(super) fn look(
        &self,
        group: &GroupReader,
        (id, epoch): (GroupId, u32),
        (after, last): (Seq, Seq),
        look: impl FnOnce(&N, Seq),
    ) -> Result<Seq, Problem> {
        let key = (id, epoch, after / STRETCH * STRETCH);
        let (notes, end) = (self.0.lock().take(key), last.min(key.2 + STRETCH));
        let mut notes = notes.lock();
        let unread = end.saturating_sub(notes.head());
        while notes.head() < end {
            let limit = (end - notes.head()).min(LOG_ENTRIES.into()) as usize;
            let (_, entries) = group.log(notes.head(), limit).map_err(unreadable)?;
            hearth_client::count!("entries_searched", entries.entries().len());
            if entries.is_empty() || !entries.entries().iter().all(|it| notes.note(it)) {
                return Err(unreadable("its log has a gap"));
            }
        }
        look(&notes, end);
        self.0.lock().weigh(key, notes.items());
        Ok(unread)
    }

    /// What was read of a group's log may be wrong.
    pub(super) fn forget(&self, group: GroupId) {
        self.0.lock().retain(|key, _| key.0 != group);
    }
}

impl<N: Notes> Kept<N> {
    fn take(&mut self, key: Key) -> Arc<Mutex<N>> {
        let stretch = self.all.entry(key).or_insert_with(|| Stretch {
            notes: Arc::new(Mutex::new(N::after(key.2))),
            items: 0,
            used: 0,
        });
        self.uses += 1;
        stretch.used = self.uses;
        stretch.notes.clone()
    }

    /// Notes a stretch's size. Past a limit, the half that were used longest ago are let go.
    fn weigh(&mut self, key: Key, items: usize) {
        if let Some(stretch) = self.all.get_mut(&key) {
            self.items = self.items + items - std::mem::replace(&mut stretch.items, items);
        }
        while self.items > N::KEPT_ITEMS || self.all.len() > KEPT {
            let mut uses = Vec::from_iter(self.all.values().map(|it| it.used));
            let median = *uses.select_nth_unstable(self.all.len() / 2).1;
            self.retain(|_, it| it.used > median);
        }
    }

    fn retain(&mut self, keeps: impl FnMut(&Key, &mut Stretch<N>) -> bool) {
        self.all.retain(keeps);
        self.items = self.all.values().map(|it| it.items).sum();
    }
}
