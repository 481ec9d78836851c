//! How long one reader has been shown posts without their bodies. Its client does the asking.

use foldhash::HashMap;
use hearth_core::EditId;
use hearth_core::wire::call::BodyRef;

use crate::clock::{Micros, NEVER};
use crate::control::{BodyWait, Ending, ShownIn};

/// How many of the bodies that never came are looked for afterwards, for each reader.
const LACKING: usize = 1000;

#[derive(Default)]
pub(super) struct MissingBodies {
    pub(super) waits: Vec<BodyWait>,
    /// The places in `waits` that are still open for each post, and the body of each.
    open: HashMap<EditId, Vec<(usize, BodyRef)>>,
}

impl MissingBodies {
    pub(super) fn add(&mut self, body: BodyRef, shown_in: ShownIn, since: Micros) {
        self.open
            .entry(body.uri.post)
            .or_default()
            .push((self.waits.len(), body));
        self.waits.push(BodyWait {
            shown_in,
            owner: body.uri.owner,
            since,
            until: NEVER,
            ending: Ending::Never,
        });
    }

    /// The post's body came, or its missing version is no longer shown.
    pub(super) fn end(&mut self, post: &EditId, now: Micros, ending: Ending) {
        if !self.open.is_empty() {
            for (place, _) in self.open.remove(post).into_iter().flatten() {
                (self.waits[place].until, self.waits[place].ending) = (now, ending);
            }
        }
    }

    pub(super) fn end_all(&mut self, now: Micros) {
        for (place, _) in self.open.drain().flat_map(|(_, places)| places) {
            (self.waits[place].until, self.waits[place].ending) = (now, Ending::Jumped);
        }
    }

    /// The bodies that have been missing longest, and since when.
    pub(super) fn lacking(&self) -> Vec<(BodyRef, Micros)> {
        let open = self.open.values().flatten();
        let mut lacking: Vec<_> = open
            .map(|&(place, body)| (body, self.waits[place].since))
            .collect();
        lacking.sort_unstable_by_key(|&(_, since)| since);
        lacking.truncate(LACKING);
        lacking
    }

    /// When the newest open wait began.
    pub(super) fn newest(&self) -> Option<Micros> {
        self.open
            .values()
            .flatten()
            .map(|&(place, _)| self.waits[place].since)
            .max()
    }
}
