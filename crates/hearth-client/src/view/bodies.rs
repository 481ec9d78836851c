//! The bodies that a view holds: one version of each post, the oldest arrivals leaving first.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use hearth_core::{Blob, EditId, Record};

/// What a body costs beyond its bytes.
const OVERHEAD_BYTES: usize = 160;

#[derive(Clone, Debug)]
struct Held {
    bytes: Blob,
    uncached: bool,
    arrival: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Bodies {
    by_post: HashMap<EditId, Held>,
    /// Oldest first. A body that was removed or replaced stays here for a while.
    by_arrival: VecDeque<(u64, EditId)>,
    arrivals: u64,
    bytes: usize,
}

impl Bodies {
    /// What a body of this size counts for in the budget.
    pub(crate) fn cost(size: usize) -> usize {
        size + OVERHEAD_BYTES
    }

    pub(crate) fn get(&self, post: &EditId) -> Option<&Blob> {
        self.by_post.get(post).map(|held| &held.bytes)
    }

    /// Whether a post's body is held, and its owner allows others to keep it.
    pub(crate) fn is_cacheable(&self, post: &EditId) -> bool {
        self.by_post.get(post).is_some_and(|held| !held.uncached)
    }

    /// Those that may be written to disk, oldest first.
    pub(crate) fn cacheable(&self) -> impl Iterator<Item = (EditId, Blob)> {
        let all = self.by_arrival.iter().filter_map(|(arrival, post)| {
            let held = self.by_post.get(post)?;
            (held.arrival == *arrival).then_some((*post, held))
        });
        all.filter(|(_, held)| !held.uncached)
            .map(|(post, held)| (post, held.bytes.clone()))
    }

    pub(crate) fn insert(&mut self, post: EditId, bytes: Blob, uncached: bool) {
        if self.by_arrival.len() > 2 * self.by_post.len() {
            let is_held = |arrival, post: &_| {
                (self.by_post.get(post)).is_some_and(|it| it.arrival == arrival)
            };
            self.by_arrival
                .retain(|(arrival, post)| is_held(*arrival, post));
        }
        self.arrivals += 1;
        self.bytes += Self::cost(bytes.len());
        self.by_arrival.push_back((self.arrivals, post));
        let held = Held {
            uncached: uncached || Record::forbids_caching(&bytes),
            bytes,
            arrival: self.arrivals,
        };
        if let Some(old) = self.by_post.insert(post, held) {
            self.bytes -= Self::cost(old.bytes.len());
        }
    }

    pub(crate) fn remove(&mut self, post: &EditId) {
        if let Some(held) = self.by_post.remove(post) {
            self.bytes -= Self::cost(held.bytes.len());
        }
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&EditId) -> bool) {
        for (_, held) in self.by_post.extract_if(|post, _| !keep(post)) {
            self.bytes -= Self::cost(held.bytes.len());
        }
    }

    pub(crate) fn trim(&mut self, max_bytes: usize) {
        while self.bytes > max_bytes
            && let Some((arrival, oldest)) = self.by_arrival.pop_front()
        {
            if let Entry::Occupied(held) = self.by_post.entry(oldest)
                && held.get().arrival == arrival
            {
                self.bytes -= Self::cost(held.remove().bytes.len());
            }
        }
    }
}
