//! Getting back what an earlier release's view held, once that view has been loaded anew.
//!
//! Its pages may be wrong, so they are fetched again, whenever no other page is wanted. Its bodies are
//! set aside meanwhile, where nothing shows or saves them. Each returns only if the new pages show it.

use std::cmp::Reverse;

use hearth_core::PageKey;

use crate::View;
use crate::view::Bodies;

pub(super) struct Regaining {
    /// The pages that are yet to be asked for, the newest posts' first.
    keys: Vec<PageKey>,
    bodies: Bodies,
}

impl Regaining {
    /// Takes the bodies out of a view that is about to begin anew.
    pub(super) fn from(view: &mut View) -> Self {
        let mut keys = Vec::from_iter(view.pages().map(|(key, _)| key));
        keys.sort_unstable_by_key(|key| match *key {
            PageKey::Timeline(_, n) | PageKey::Marks(_, n) => (Reverse(n), key.path()),
            _ => (Reverse(u32::MAX), key.path()),
        });
        let bodies = std::mem::take(&mut view.bodies);
        Self { keys, bodies }
    }

    /// Up to `most` pages that the view still lacks. There are none once all have been given.
    pub(super) fn next_pages(&mut self, view: &View, most: usize) -> Vec<PageKey> {
        self.keys.retain(|key| view.lacks(*key));
        self.keys.drain(..most.min(self.keys.len())).collect()
    }

    pub(super) fn give_back(&mut self, view: &mut View, max_bytes: usize) {
        view.take_bodies_from(&mut self.bodies);
        view.bodies.trim(max_bytes);
    }
}
