//! The files of a post whose revision has come without its text.
//!
//! Only that text says whether the new version pins them again, and their owner may have left by the
//! time that it comes. So they stay for a short while. No reader is given them meanwhile, since a part
//! is found only through the current record.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::{EditId, GroupId, Seq};

use super::{Bodies, parts};

/// Long enough for a link to be opened again, and well within the time that an erasure may take.
const REPRIEVE: Duration = Duration::from_secs(10);

/// One shard's posts whose files wait, each with its revision and the time at which they go.
#[derive(Default)]
pub(super) struct Reprieves(HashMap<EditId, ((GroupId, Seq), Instant)>);

impl Reprieves {
    /// A further revision with no text gives the files no more time.
    pub(super) fn grant(&mut self, post: EditId, revision: (GroupId, Seq)) {
        (self.0.entry(post)).or_insert((revision, Instant::now() + REPRIEVE));
    }

    pub(super) fn has(&self, post: &EditId) -> bool {
        self.0.contains_key(post)
    }

    /// Says whether the post had one. Its files must then be erased or swept.
    pub(super) fn end(&mut self, post: &EditId) -> bool {
        self.0.remove(post).is_some()
    }

    /// The entries that a restart must sweep.
    pub(super) fn revisions(&self) -> impl Iterator<Item = (GroupId, Seq)> {
        self.0.values().map(|(revision, _)| *revision)
    }
}

impl Bodies {
    /// Erases the files whose time is up.
    pub(super) fn end_reprieves(&self) {
        for ward in self.wards() {
            let (reprieves, now) = (&mut ward.marks.lock().reprieves, Instant::now());
            for (post, _) in reprieves.0.extract_if(|_, (_, end)| *end <= now) {
                parts::erase(&ward.parts, &post);
            }
        }
    }
}
