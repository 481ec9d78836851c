//! A browsing reader's pages: one each second, whether or not the last has come.

use rand::Rng;

use super::Reader;
use crate::clock::{Micros, NEVER, SECOND};
use crate::control::ShownIn;
use crate::worker::first_view::PAGE_POSTS;
use crate::workload::Mode;

impl Reader {
    /// Asks for the pages that are due before `until`. Returns when the next one is.
    pub(super) fn browse(&mut self, now: Micros, until: Micros) -> Micros {
        let joined = self.trace.joined.filter(|&joined| joined != NEVER);
        let (Mode::Browse, Some(joined)) = (self.plan.mode, joined) else {
            return NEVER;
        };
        loop {
            let due = joined + SECOND * (1 + self.trace.pages.len() as Micros);
            if due >= until {
                return NEVER;
            } else if due > now {
                return due;
            }
            let before = self
                .rng
                .random_range(self.old_posts.min(PAGE_POSTS)..=self.old_posts);
            self.open_pages.push((self.trace.pages.len(), before));
            self.trace.pages.push((due, NEVER));
            self.advance_pages(now);
        }
    }

    pub(super) fn advance_pages(&mut self, now: Micros) {
        for (place, before) in std::mem::take(&mut self.open_pages) {
            match self
                .connection
                .client()
                .posts(self.group, self.channel, Some(before), PAGE_POSTS)
            {
                Some(window) if window.settled => {
                    self.trace.pages[place].1 = now;
                    self.show(&window, ShownIn::Page(place), now);
                }
                _ => self.open_pages.push((place, before)),
            }
        }
    }
}
