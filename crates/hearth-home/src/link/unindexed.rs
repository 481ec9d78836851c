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

    /// The first entry that waits.
    pub(crate) fn first(&self) -> Option<Seq> {
        Some(self.frames.iter().find_map(|it| it.first())?.entry.seq)
    }

    /// Whether it should not wait for more to share its commit.
    pub(crate) fn is_urgent(&self) -> bool {
        self.erases || !self.purged.is_empty() || self.size_bytes > MOST_BYTES / 16
    }
}
