//! A group's whole state, rebuilt in parallel.
//!
//! Pages do not depend on each other, so each worker owns a share of them and applies only the
//! entries that touch those. A full timeline page never changes again, so only its hash is kept.

use std::hash::BuildHasher;

use foldhash::{HashMap, HashSet, quality::FixedState};
use hearth_core::page::PAGE_ROWS;
use hearth_core::proof::state::{Leaf, state_root};
use hearth_core::{Entry, Hash, Page, PageKey};
use rayon::prelude::*;

use super::Opened;

const SHARES: usize = 32;

/// For each share, the places of the entries that touch its pages, with those pages.
pub(super) struct Routes([Vec<(usize, PageKey)>; SHARES]);

impl Routes {
    #[expect(
        clippy::indexing_slicing,
        reason = "the routes were made from these shares and entries"
    )]
    pub(super) fn of(entries: &[Entry]) -> Self {
        let mut routes = Self(Default::default());
        for (place, entry) in entries.iter().enumerate() {
            for key in entry.touches() {
                let share = FixedState::default().hash_one(key.path()) as usize % SHARES;
                routes.0[share].push((place, key));
            }
        }
        routes
    }
}

#[derive(Default)]
struct Share {
    open: HashMap<PageKey, Page>,
    full: Vec<(PageKey, Leaf)>,
}

#[derive(Default)]
pub(super) struct State([Share; SHARES]);

impl State {
    #[expect(
        clippy::indexing_slicing,
        reason = "the routes were made from these shares and entries"
    )]
    pub(super) fn apply(&mut self, parts: &[Opened]) {
        let shares = self.0.par_iter_mut().enumerate();
        shares.for_each(|(number, share)| {
            for part in parts {
                for &(place, key) in &part.routes.0[number] {
                    share.apply(key, &part.entries[place]);
                }
            }
        });
    }

    /// Only a timeline can be among the `blanks`. The root then proves nothing of it.
    pub(super) fn root(self, blanks: &[PageKey]) -> Hash {
        let blanks = HashSet::from_iter(
            blanks
                .iter()
                .filter(|it| matches!(it, PageKey::Timeline(..))),
        );
        let leaves = self.0.into_par_iter().flat_map_iter(|share| {
            let open = share.open.into_iter();
            let open = open.map(|(key, page)| (key, Leaf::new(key, &page.encode())));
            open.chain(share.full)
        });
        let leaves = leaves.map(|(key, leaf)| {
            if blanks.contains(&key) {
                Leaf::new(key, &[])
            } else {
                leaf
            }
        });
        state_root(leaves.collect::<Vec<_>>())
    }
}

impl Share {
    fn apply(&mut self, key: PageKey, entry: &Entry) {
        let page = self.open.entry(key).or_insert_with(|| match key {
            PageKey::Timeline(..) => Page::Timeline(Vec::with_capacity(PAGE_ROWS as usize)),
            _ => Page::empty(key),
        });
        page.apply(key, entry);
        if matches!(page, Page::Timeline(rows) if rows.len() == PAGE_ROWS as usize) {
            self.full.push((key, Leaf::new(key, &page.encode())));
            self.open.remove(&key);
        }
    }
}
