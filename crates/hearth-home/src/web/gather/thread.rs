//! Finding the replies to a post. A post knows how many it has but not where they are, so the
//! timeline is read onwards from it until all are found.

use std::collections::BTreeSet;

use hearth_core::page::PAGE_ROWS;
use hearth_core::{ChannelNo, PageKey, PostAt};

use super::Group;

/// Pages that are asked for at once.
const STEP_PAGES: u32 = 8;
/// Pages that are read unasked, and again each time that the member asks.
const REACH_PAGES: u32 = 32;
/// How often they may ask. The view must be able to hold all those pages.
const REACHES: u32 = 8;
/// The newest pages are read in any case, so that a live conversation goes on.
const NEWEST_PAGES: u32 = 4;

pub(in crate::web) struct Replies {
    /// The replies, and the replies to those, in order.
    pub(in crate::web) found: Vec<PostAt>,
    /// How many more there are, at least.
    pub(in crate::web) missing: u32,
    /// Whether the member may ask to look further.
    pub(in crate::web) further: bool,
}

impl Group<'_> {
    /// The replies to `root`, in a channel of `count` posts.
    pub(in crate::web) fn replies(&self, root: PostAt, count: u32) -> Replies {
        let (channel, reaches) = (root.channel, self.look.place.further.min(REACHES - 1) + 1);
        let (first, end) = (root.index / PAGE_ROWS, count.div_ceil(PAGE_ROWS));
        let reach = end.min(first + REACH_PAGES * reaches);
        let newest = end.saturating_sub(NEWEST_PAGES).max(reach)..end;
        let pages: Vec<_> = (first..reach).chain(newest).collect();
        let (mut family, mut expected) = (BTreeSet::new(), 1);
        for step in pages.chunks(STEP_PAGES as usize) {
            if family.len() as u32 >= expected {
                break;
            }
            let held = self.load(&keys(channel, step));
            self.view(|view| {
                let indexes = step
                    .iter()
                    .flat_map(|page| page * PAGE_ROWS..(page + 1) * PAGE_ROWS);
                for at in indexes.map(|index| PostAt { channel, index }) {
                    let wrapper = view
                        .page(PageKey::timeline(at))
                        .and_then(|it| it.wrapper(at));
                    let parent = wrapper.and_then(|wrapper| wrapper.parent);
                    if at == root || parent.is_some_and(|parent| family.contains(&parent)) {
                        let mark = view.page(PageKey::marks(at)).and_then(|it| it.mark(at));
                        expected += mark.map_or(0, |mark| mark.replies);
                        family.insert(at.index);
                    }
                }
                Some(())
            });
            if !held && self.look.is_loading() {
                break;
            }
        }
        let missing = expected.saturating_sub(family.len() as u32);
        let found = family.into_iter().filter(|&index| index != root.index);
        Replies {
            found: found.map(|index| PostAt { channel, index }).collect(),
            missing,
            further: missing > 0 && reach < end && reaches < REACHES,
        }
    }
}

fn keys(channel: ChannelNo, pages: &[u32]) -> Vec<PageKey> {
    let both = |&page| {
        [
            PageKey::Timeline(channel, page),
            PageKey::Marks(channel, page),
        ]
    };
    pages.iter().flat_map(both).collect()
}
