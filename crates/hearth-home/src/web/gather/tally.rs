//! Counting a channel's unread posts, from the newest back.
//!
//! A hidden raid may fill more pages than a view holds. So the count goes on over many renderings, and
//! remembers the pages on which it has found nothing.

use std::collections::HashSet;
use std::ops::Range;

use hearth_client::View;
use hearth_core::page::PAGE_ROWS;
use hearth_core::{ChannelNo, Did, PageKey, PostAt, Seq};

/// Counting stops here, since a badge shows only that there are more than 99.
pub(super) const COUNTED: u32 = 100;
/// The most posts whose pages are asked for ahead of the count.
const AHEAD: u32 = 100 * PAGE_ROWS;

/// What one tab has found in one channel. It holds while the same authors count and may be shown.
#[derive(Default)]
pub(super) struct Tally {
    /// The first index of each full page on which no post counts.
    barren: HashSet<u32>,
    /// The group's last unhiding, as of which that is so.
    unhidden: Seq,
}

/// How many posts count, and the index of the newest that is known to.
pub(super) type Count = (u32, Option<u32>);

impl Tally {
    /// How many of the `unread` posts count and may be shown, up to [`COUNTED`]. Those that cannot
    /// be looked at yet all count, and it then says that it is not sure. It adds the pages that it needs to `pages`.
    pub(super) fn count(
        &mut self,
        view: &View,
        channel: ChannelNo,
        mut unread: Range<u32>,
        counts: impl Fn(u32, &Did) -> bool,
        pages: &mut Vec<PageKey>,
    ) -> (Count, bool) {
        if std::mem::replace(&mut self.unhidden, view.last_unhiding()) != self.unhidden {
            self.barren.clear();
        }
        let keys_of = |index| {
            let at = PostAt { channel, index };
            [PageKey::timeline(at), PageKey::marks(at)]
        };
        let (end, mut oldest_counted, mut posts) = (unread.end, unread.end, 0);
        let mut newest = None;
        while posts < COUNTED && !unread.is_empty() {
            let index = unread.end - 1;
            let first = index - index % PAGE_ROWS;
            if self.barren.contains(&first) {
                unread.end = first;
                continue;
            }
            if !pages.ends_with(&keys_of(index)) {
                pages.extend(keys_of(index));
            }
            let held = view.marked(PostAt { channel, index }).ok().flatten();
            let Some(((post, mark), core)) = held.zip(view.core()) else {
                // After many that do not count, as many more are likely.
                let ahead = (end - unread.end - posts)
                    .min(unread.len() as u32)
                    .min(AHEAD);
                let next = (unread.end - ahead..index)
                    .rev()
                    .step_by(PAGE_ROWS as usize);
                pages.extend(next.flat_map(keys_of));
                return (((posts + unread.len() as u32).min(COUNTED), newest), false);
            };
            if post.showable(mark, core).is_some() && counts(index, &post.owner) {
                (posts, oldest_counted) = (posts + 1, index);
                newest = newest.or(Some(index));
            }
            if index == first && oldest_counted - first >= PAGE_ROWS {
                self.barren.insert(first);
            }
            unread.end = index;
        }
        ((posts, newest), true)
    }
}
