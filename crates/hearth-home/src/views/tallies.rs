//! What one read has seen of the reactions that bans hide.
//!
//! The counts of a long list of popular posts need more reactors pages than a view holds at once. But
//! only the hidden members' rows matter, and those seldom change. So a read keeps them from look to
//! look, and begins again if they may have changed.

use std::collections::HashMap;

use hearth_client::View;
use hearth_core::page::HiddenAuthor;
use hearth_core::{MemberNo, Page, PageKey, Place};

#[derive(Default)]
pub(super) struct Tallies {
    /// Where the view was at the last look, and whom it hid.
    place: Option<Place>,
    hidden: Vec<HiddenAuthor>,
    reactors: Vec<MemberNo>,
    /// Reactors pages, with the rows of those members alone.
    pages: HashMap<PageKey, Page>,
}

impl Tallies {
    /// Drops all that may not hold for the view as it is now.
    #[expect(clippy::expect_used, reason = "a shown view has its core")]
    pub(super) fn review(&mut self, view: &View) {
        let core = view.core().expect("a shown view has its core");
        if !view.keeps_hidden_reactions_since(self.place) || core.hidden != self.hidden {
            self.pages.clear();
            (self.hidden, self.reactors) = (core.hidden.clone(), core.hidden_reactors());
        }
        self.place = view.place();
    }

    /// Keeps a reactors page, if the view holds it. Returns whether it is kept, by now or from before.
    pub(super) fn keep(&mut self, view: &View, key: PageKey) -> bool {
        if !self.pages.contains_key(&key) {
            let Ok(page) = view.page(key) else {
                return false;
            };
            let rows = page.reactors().iter();
            let rows = rows.filter(|it| self.reactors.binary_search(&it.member).is_ok());
            (self.pages).insert(key, Page::Reactors(rows.cloned().collect()));
        }
        true
    }

    pub(super) fn page(&self, key: PageKey) -> Option<&Page> {
        self.pages.get(&key)
    }

    pub(super) fn count(&self) -> usize {
        self.pages.len()
    }
}
