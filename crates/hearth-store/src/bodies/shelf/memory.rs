//! All that can be done with a shelf by a thread that must never wait for its disk.
//!
//! Safety: this has no folder, and its one lock is never held while a file is read, written or closed.

use std::mem;

use hearth_core::{EditId, Seq};
use parking_lot::Mutex;

use super::state::State;
use super::{Holding, Ticket, key};
use crate::bodies::Label;
use crate::bodies::index::Row;

/// How many erasures a [`Ticket`] may fall behind and still be honoured.
const REMEMBERED_ERASURES: usize = 4096;

/// The part of a [`Shelf`](super::Shelf) that is in memory.
pub struct ShelfMemory {
    pub(super) state: Mutex<State>,
}

impl ShelfMemory {
    /// Stores the body of a post's entry, in the order of the log, in place of any earlier one. Says
    /// whether it did, which it does not if too much waits to be written.
    pub fn store(&self, label: Label, post: &EditId, body: &[u8]) -> bool {
        self.state.lock().store(label, post, body)
    }

    /// The same for a post's first version, which is quicker on a large shelf. Only a replay makes
    /// that replace a record, which is then zeroed no later than the post's next erasure.
    pub fn store_first(&self, label: Label, post: &EditId, body: &[u8]) -> bool {
        let mut state = self.state.lock();
        let has_room = state.has_room();
        if has_room {
            let row = state.append(label, post, body);
            state.index.add(key(post), row);
        }
        has_room
    }

    /// See [`Ticket`].
    pub fn ticket(&self) -> Ticket {
        Ticket(self.state.lock().erasures)
    }

    /// Moves a ticket on to now. Gives a test of whether a post may have been erased in between.
    pub fn take_erased_since(&self, ticket: &mut Ticket) -> impl Fn(&EditId) -> bool + use<> {
        let state = self.state.lock();
        let missed = (state.erasures - mem::replace(&mut ticket.0, state.erasures)) as usize;
        let recent = state.recent.iter().rev().take(missed).copied();
        let keys = (missed <= state.recent.len()).then(|| foldhash::HashSet::from_iter(recent));
        move |post| keys.as_ref().is_none_or(|it| it.contains(&key(post)))
    }

    /// Stores a body that came late, unless its post may have been erased since `ticket`, or too
    /// much waits to be written. Says whether it did. A post may have several, so it is found as `id`.
    pub fn restock(
        &self,
        ticket: Ticket,
        label: Label,
        post: &EditId,
        id: &EditId,
        body: &[u8],
    ) -> bool {
        let mut state = self.state.lock();
        let missed = (state.erasures - ticket.0) as usize;
        missed <= state.recent.len()
            && !state
                .recent
                .iter()
                .rev()
                .take(missed)
                .any(|&erased| erased == key(post))
            && state.store(label, id, body)
    }

    /// Erases a post's body: from reads at once, and from the files at the next `tend`.
    pub fn erase(&self, post: &EditId) {
        self.erase_as(post, [*post]);
    }

    /// The same for a post whose bodies are stored under any of `ids`.
    pub fn erase_as(&self, post: &EditId, ids: impl IntoIterator<Item = EditId>) {
        let mut state = self.state.lock();
        let is_empty = state.is_empty();
        state.has_erased = true;
        for id in ids.into_iter().take_while(|_| !is_empty) {
            if let Some(place) = state.index.set(key(&id), None) {
                state.zero(place);
            }
            if !state.unread.is_empty() {
                let bound = state.debt_bound;
                state.erased_unread.insert(key(&id), bound);
                state.new_debts.push(key(&id));
            }
        }
        if state.recent.len() == REMEMBERED_ERASURES {
            state.recent.pop_front();
        }
        state.recent.push_back(key(post));
        state.erasures += 1;
    }

    /// Refuses every refill whose ticket was taken before now.
    pub fn void_tickets(&self) {
        let mut state = self.state.lock();
        state.recent.clear();
        state.erasures += 1;
    }

    /// Whether a post seems to have a body here. This reads no disk.
    pub fn has(&self, post: &EditId) -> bool {
        self.state.lock().index.get(key(post)).is_some()
    }

    /// How safely a body is here. This reads no disk.
    pub fn holding(&self, id: &EditId) -> Holding {
        self.holding_of(id).map_or(Holding::Absent, |it| it.0)
    }

    /// The same for a body that is here, with the entry that it is labelled with, if it has a label.
    pub fn holding_of(&self, id: &EditId) -> Option<(Holding, Option<Seq>)> {
        let state = self.state.lock();
        let Row { place, stamp } = state.index.get(key(id))?;
        let segment = state.segments.get(&place.segment())?;
        let holding = match place.offset() < segment.synced && !segment.is_in_doubt {
            true => Holding::Synced,
            false => Holding::Unsynced,
        };
        Some((holding, (stamp.account() > 0).then_some(stamp.seq())))
    }

    /// Whether it has no body, and no file that may hold one.
    pub fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.is_abandoned || state.is_empty()
    }

    /// Whether all the files from before the start have been read.
    pub fn is_indexed(&self) -> bool {
        let state = self.state.lock();
        state.is_abandoned || state.unread.is_empty()
    }

    /// How often the disk's faults may have cost bodies since the start.
    pub fn losses(&self) -> u64 {
        self.state.lock().losses
    }

    /// Gives up every body: for reads at once, and in the files when the shelf is next tended or secured. Until then it
    /// takes no new one.
    pub fn abandon(&self) {
        let mut state = self.state.lock();
        state.is_abandoned = true;
        state.recent.clear();
        state.erasures += 1;
        let _rows = mem::take(&mut state.index);
        drop(state);
    }
}
