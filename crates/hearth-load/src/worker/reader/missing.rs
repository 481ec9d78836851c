//! How long one reader has been shown posts without their bodies. Its client does the asking.

use foldhash::HashMap;
use hearth_core::{EditId, PostUri};

use crate::clock::{Micros, NEVER};
use crate::control::{BodyWait, Ending, ShownIn};

#[derive(Default)]
pub(super) struct MissingBodies {
    pub(super) waits: Vec<BodyWait>,
    /// The places in `waits` that are still open, for each post.
    open: HashMap<EditId, Vec<usize>>,
}

impl MissingBodies {
    pub(super) fn add(&mut self, post: PostUri, shown_in: ShownIn, since: Micros) {
        self.open
            .entry(post.post)
            .or_default()
            .push(self.waits.len());
        self.waits.push(BodyWait {
            shown_in,
            owner: post.owner,
            since,
            until: NEVER,
            ending: Ending::Never,
        });
    }

    /// The post's body came, or its missing version is no longer shown.
    pub(super) fn end(&mut self, post: &EditId, now: Micros, ending: Ending) {
        if !self.open.is_empty() {
            for place in self.open.remove(post).into_iter().flatten() {
                (self.waits[place].until, self.waits[place].ending) = (now, ending);
            }
        }
    }

    pub(super) fn end_all(&mut self, now: Micros) {
        for place in self.open.drain().flat_map(|(_, places)| places) {
            (self.waits[place].until, self.waits[place].ending) = (now, Ending::Jumped);
        }
    }

    /// When the newest open wait began.
    pub(super) fn newest(&self) -> Option<Micros> {
        self.open
            .values()
            .flatten()
            .map(|&place| self.waits[place].since)
            .max()
    }
}
