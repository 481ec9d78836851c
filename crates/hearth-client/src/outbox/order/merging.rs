//! Putting the edits of several devices in the order in which they were written.
//!
//! They reach a device in any order, so the times in their ids decide. Clocks may be wrong, so a new
//! edit is dated after all that its device holds. A time then misleads only about two edits that were
//! written apart, and nothing else could tell about those.

use foldhash::HashMap;
use hearth_core::{EditId, limits};

use super::{FIRST_NEW, Order};

impl Order {
    /// The time for a new edit, by a clock that says `now_us`. Only its date orders it with these, if it `is_elsewhere`.
    pub(in crate::outbox) fn date(&self, now_us: u64, is_elsewhere: bool) -> u64 {
        match self.newest.map(|it| it.created_us()) {
            Some(last_us) if now_us < last_us + u64::from(self.is_shared || is_elsewhere) => {
                (last_us + 1).min(limits::TIME_MAX)
            }
            _ => now_us,
        }
    }

    /// Takes note of an edit that is about to be put last.
    pub(super) fn arrive(&mut self, id: EditId, is_own: bool) {
        self.is_shared |= !is_own;
        self.is_unsorted |= self.is_shared && Some(id) < self.newest;
        self.is_stale |= self.is_unsorted;
        self.newest = self.newest.max(Some(id));
    }

    /// Sorts the edits by time. None moves ahead of one that it names or follows, and those that were
    /// written here keep their order. That of the others' arrival says nothing.
    pub(super) fn merge(&mut self) {
        if !std::mem::take(&mut self.is_unsorted) {
            return;
        }
        let (mut turns, mut devices) = (HashMap::default(), HashMap::default());
        let mut all = Vec::new();
        for entry in self.entries.split_off(&FIRST_NEW).into_values() {
            let named = entry.mark.names.iter().chain([&entry.mark.after]).flatten();
            let earlier = named.filter_map(|it| turns.get(it));
            let earlier = earlier.chain(devices.get(&entry.signer));
            let turn = earlier.copied().fold(entry.id.created_us(), Ord::max);
            turns.insert(entry.id, turn);
            if entry.is_own {
                devices.insert(entry.signer, turn);
            }
            all.push((turn, entry));
        }
        all.sort_by_key(|(turn, _)| *turn);
        for (place, (_, entry)) in (FIRST_NEW..).zip(all) {
            self.places.insert(entry.id, place);
            self.entries.insert(place, entry);
        }
    }
}
