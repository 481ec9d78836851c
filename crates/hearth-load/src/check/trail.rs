//! What one reader applied, in a few bytes however much that is.

use std::cell::RefCell;

use hearth_core::{Entry, GroupId, Seq};
use serde::{Deserialize, Serialize};

use super::record::{Event, Print, Record};

/// Notes what a reader applies. Consecutive entries merge into one step, so a gap, a repeat or a
/// swap starts a new one, which the checker finds out of place.
#[derive(Clone, Debug)]
pub struct Trail {
    group: GroupId,
    reader: u64,
    steps: Vec<Step>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Step {
    /// Entries were applied; `digest` is the sum of theirs.
    Entries { after: Seq, to: Seq, digest: u64 },
    /// A range was accounted for.
    Range { after: Seq, to: Seq },
    /// The reader openly took up the log after this number.
    Jump { to: Seq },
}

impl Trail {
    /// The trail of a reader that is at number 0. `reader` names it alone, in all of the history.
    pub fn new(group: GroupId, reader: u64) -> Self {
        Self {
            group,
            reader,
            steps: Vec::new(),
        }
    }

    /// A reader of everything applied an entry.
    pub fn entry(&mut self, entry: &Entry) {
        match self.steps.last_mut() {
            Some(Step::Entries { to, digest, .. }) if *to + 1 == entry.seq => {
                (*to, *digest) = (entry.seq, digest.wrapping_add(digest_of(entry)));
            }
            _ => self.steps.push(Step::Entries {
                after: entry.seq.saturating_sub(1),
                to: entry.seq,
                digest: digest_of(entry),
            }),
        }
    }

    /// A reader that filters or does not decode got a frame for the numbers `after + 1..=to`.
    pub fn range(&mut self, after: Seq, to: Seq) {
        match self.steps.last_mut() {
            Some(Step::Range { to: end, .. }) if *end == after && after <= to => *end = to,
            _ => self.steps.push(Step::Range { after, to }),
        }
    }

    /// The reader started from a cursor or a checkpoint, or jumped to one.
    pub fn jump(&mut self, to: Seq) {
        self.steps.push(Step::Jump { to });
    }

    /// All that was noted since the last call. Once, when the reader ends, is enough.
    pub fn take(&mut self) -> Record {
        Record {
            group: self.group,
            event: Event::Followed {
                reader: self.reader,
                steps: std::mem::take(&mut self.steps),
            },
        }
    }
}

/// Covers all of an entry, its number included.
pub(super) fn digest_of(entry: &Entry) -> u64 {
    thread_local!(static ENCODED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    ENCODED.with_borrow_mut(|encoded| {
        encoded.clear();
        entry.encode_into(encoded);
        Print::of(encoded).0
    })
}
