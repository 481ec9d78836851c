//! Which slot each of a feed's recent authors has.

use foldhash::HashMap;

use super::{MOST_ENTRIES, SLOTS, Slot, rows};
use crate::log::frame::Incoming;
use crate::{Did, Seq};

/// An author who has been silent for this long is defined anew for every reader, and their slot may
/// go to another. So a table is about as large as the number of those who write in this time.
const SILENCE_MS: u64 = 60_000;
/// How many slots are looked at when one is needed.
const CANDIDATES: usize = 4;

/// The authors of one feed's recent frames.
#[derive(Default)]
pub struct AuthorTable {
    slots: HashMap<Did, Slot>,
    holders: Vec<Holder>,
    /// Where the search for a slot goes on.
    hand: usize,
    /// The last number of the latest frame.
    last: Option<Seq>,
}

struct Holder {
    author: Did,
    /// The last number of the latest frame that named the author, and that entry's time.
    used: Seq,
    used_ms: u64,
}

/// The slots of one frame's authors.
#[derive(Clone, Debug)]
pub struct Cast {
    /// The last number of the table's frame before this one.
    pub(super) follows: Option<Seq>,
    /// For each entry that names its author by slot: that slot, and the last number of the frame that
    /// named them before. That is 0 if there was none, and may be this frame's own.
    pub(super) roles: Vec<(Slot, Seq)>,
}

impl AuthorTable {
    /// Gives slots to the authors of the feed's next frame, unless it is too long to be compact.
    pub fn cast(&mut self, entries: &[Incoming]) -> Option<Cast> {
        let last = entries.last()?.entry.seq;
        if entries.len() > MOST_ENTRIES {
            return None;
        }
        let entries = entries.iter().map(|it| &it.entry);
        let roles = entries.filter(|it| rows::has_slot(it));
        Some(Cast {
            roles: Vec::from_iter(roles.map(|it| self.role(&it.author, last, it.time_ms))),
            follows: self.last.replace(last),
        })
    }

    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    fn role(&mut self, author: &Did, used: Seq, used_ms: u64) -> (Slot, Seq) {
        let holder = Holder {
            author: *author,
            used,
            used_ms,
        };
        if let Some(&slot) = self.slots.get(author) {
            let before = std::mem::replace(&mut self.holders[usize::from(slot)], holder);
            let is_silent = before.is_silent(used, used_ms);
            return (slot, if is_silent { 0 } else { before.used });
        }
        let place = self.vacancy(used, used_ms);
        match self.holders.get_mut(place) {
            Some(old) => _ = self.slots.remove(&std::mem::replace(old, holder).author),
            None => self.holders.push(holder),
        }
        self.slots.insert(*author, place as Slot);
        (place as Slot, 0)
    }

    /// A silent author's slot, or else a new one, or else one that was not used lately. It is never
    /// one that `frame` names, which are at most a quarter of a full table.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    fn vacancy(&mut self, frame: Seq, now_ms: u64) -> usize {
        let count = self.holders.len();
        loop {
            let candidates = (self.hand..).take(CANDIDATES.min(count));
            let oldest = (candidates.map(|it| it % count)).min_by_key(|it| self.holders[*it].used);
            let Some(oldest) = oldest else { return 0 };
            self.hand = (self.hand + CANDIDATES) % count;
            let holder = &self.holders[oldest];
            if holder.is_silent(frame, now_ms) || count == SLOTS && holder.used != frame {
                return oldest;
            }
            if count < SLOTS {
                return count;
            }
        }
    }
}

impl Holder {
    fn is_silent(&self, frame: Seq, now_ms: u64) -> bool {
        self.used != frame && self.used_ms.abs_diff(now_ms) > SILENCE_MS
    }
}
