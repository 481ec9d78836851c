//! The bodies that a view holds: one version of each post, the oldest arrivals leaving first.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hearth_core::{Blob, EditId};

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
    by_arrival: BTreeMap<u64, EditId>,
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
        let all = (self.by_arrival.values()).map(|post| (*post, &self.by_post[post]));
        all.filter(|(_, held)| !held.uncached)
            .map(|(post, held)| (post, held.bytes.clone()))
    }

    pub(crate) fn insert(&mut self, post: EditId, bytes: Blob, uncached: bool) {
        self.remove(&post);
        self.arrivals += 1;
        self.bytes += Self::cost(bytes.len());
        self.by_arrival.insert(self.arrivals, post);
        let held = Held {
            bytes,
            uncached,
            arrival: self.arrivals,
        };
        self.by_post.insert(post, held);
    }

    pub(crate) fn remove(&mut self, post: &EditId) {
        if let Some(held) = self.by_post.remove(post) {
            self.by_arrival.remove(&held.arrival);
            self.bytes -= Self::cost(held.bytes.len());
        }
    }

    pub(crate) fn trim(&mut self, max_bytes: usize) {
        while self.bytes > max_bytes
            && let Some((_, &oldest)) = self.by_arrival.first_key_value()
        {
            self.remove(&oldest);
        }
    }
}
