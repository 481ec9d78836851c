//! What a group's search index has yet to take in.

use std::sync::Arc;

use hearth_client::Applied;
use hearth_core::{EditId, Effect, PostUri, Seq};

use super::News;

/// The most memory that waiting entries take. Those that are dropped for it are fetched from the host.
const MOST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Unindexed {
    pub(crate) frames: Vec<Arc<[Applied]>>,
    /// The posts that this server knows to be retracted, though the log may not say so.
    pub(crate) erased: Vec<PostUri>,
    /// Those that its operator has purged.
    pub(crate) purged: Vec<EditId>,
    size_bytes: usize,
    /// Whether any of it takes words out of the index.
    erases: bool,
}

impl Unindexed {
    pub(super) fn hear(&mut self, news: &News) {
        match news {
            News::Entries(entries, ..) => {
                if self.size_bytes > MOST_BYTES {
                    (self.frames, self.size_bytes) = Default::default();
                }
                let erases = |Applied { entry, .. }: &Applied| {
                    entry.withdraws().is_some() || matches!(entry.effect, Effect::Revise(_))
                };
                self.erases |= entries.iter().any(erases);
                self.size_bytes += news.size_bytes();
                self.frames.push(entries.clone());
            }
            &News::Erased(uri, _) => {
                self.erased.push(uri);
                self.erases = true;
            }
            News::Changed => {}
        }
    }

    /// How long the first stretch of entries is that neither an index up to `last` has nor waits here, in a view up to `reached`.
    pub(crate) fn gap(&self, last: Seq, reached: Seq) -> Seq {
        let span = |it: &Arc<[Applied]>| Some((it.first()?.entry.seq, it.last()?.entry.seq));
        first_gap(self.frames.iter().filter_map(span), last, reached)
    }

    /// Whether it should not wait for more to share its commit.
    pub(crate) fn is_urgent(&self) -> bool {
        self.erases || !self.purged.is_empty() || self.size_bytes > MOST_BYTES / 16
    }
}

fn first_gap(spans: impl Iterator<Item = (Seq, Seq)>, mut last: Seq, reached: Seq) -> Seq {
    for (first, end) in spans {
        if first > last + 1 {
            return first - last - 1;
        }
        last = last.max(end);
    }
    reached.saturating_sub(last)
}

#[test]
fn a_jump_behind_entries_that_wait_is_a_gap() {
    for (spans, gap) in [
        (&[(11, 20), (21, 100)][..], 0),
        (&[(5, 100)], 0),
        (&[], 90),
        (&[(91, 100)], 80),
        (&[(11, 20)], 80),
        (&[(11, 20), (91, 100)], 70),
    ] {
        assert_eq!(first_gap(spans.iter().copied(), 10, 100), gap, "{spans:?}");
    }
}
