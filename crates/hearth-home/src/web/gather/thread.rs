//! Finding the replies to a post. A post knows how many it has but not where they are, so the
//! timeline is read onwards from it until all are found.
//!
//! A thread has the replies to replies too, so that is the count which a page shows for a post. Those that
//! are retracted or hidden keep their places in it, and are not counted.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::page::PAGE_ROWS;
use hearth_core::{ChannelNo, PageKey, PostAt};

use super::watch::wrapper;
use super::{Group, Shown};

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
    /// How many of those are retracted or hidden.
    gone: u32,
    /// How many more there are, at least.
    pub(in crate::web) missing: u32,
    /// Whether the member may ask to look further.
    pub(in crate::web) further: bool,
}

impl Replies {
    pub(in crate::web) fn total(&self) -> u32 {
        (self.found.len() as u32 - self.gone).saturating_add(self.missing)
    }
}

/// Some posts, and those of the replies under them that were found.
struct Families {
    channel: ChannelNo,
    /// By index: how many replies a post has, and which those are.
    posts: BTreeMap<u32, (u32, Vec<u32>)>,
    /// Those that are retracted or hidden.
    gone: BTreeSet<u32>,
    /// How many pages are read from a post's own on, and where the newest begin.
    reach_pages: u32,
    newest: u32,
}

impl Group<'_> {
    /// The replies to `root`, in a channel of `count` posts.
    pub(in crate::web) fn replies(&self, root: PostAt, count: u32) -> Replies {
        (self.families(root.channel, &[root.index], count)).of(root.index)
    }

    /// Gives each of these posts, which are in order, the count of replies that its thread has.
    pub(in crate::web) fn count_replies(
        &self,
        channel: ChannelNo,
        posts: &mut [Shown],
        count: u32,
    ) {
        let answered = posts.iter_mut().map(|it| &mut it.post);
        let answered = Vec::from_iter(answered.filter(|post| post.replies > 0));
        let roots = Vec::from_iter(answered.iter().map(|post| post.index));
        let families = self.families(channel, &roots, count);
        for post in answered {
            let replies = families.of(post.index);
            post.replies = (post.replies.saturating_sub(replies.gone)).max(replies.total());
        }
    }

    fn families(&self, channel: ChannelNo, roots: &[u32], count: u32) -> Families {
        let end = count.div_ceil(PAGE_ROWS);
        let mut families = Families {
            channel,
            posts: BTreeMap::new(),
            gone: BTreeSet::new(),
            reach_pages: REACH_PAGES * (self.look.place.further.min(REACHES - 1) + 1),
            newest: end.saturating_sub(NEWEST_PAGES),
        };
        let Some((first, last)) = roots.first().zip(roots.last()) else {
            return families;
        };
        let (first, last) = (first / PAGE_ROWS, last / PAGE_ROWS);
        let reach = end.min(last + families.reach_pages);
        let pages = Vec::from_iter((first..reach).chain(families.newest.max(reach)..end));
        let mut missing = 0_u32;
        for step in pages.chunks(STEP_PAGES as usize) {
            if step.first() > Some(&last) && missing == 0 {
                break;
            }
            let held = self.load(&keys(channel, step));
            self.view(|view| {
                let indexes = step
                    .iter()
                    .flat_map(|page| page * PAGE_ROWS..(page + 1) * PAGE_ROWS);
                for at in indexes.map(|index| PostAt { channel, index }) {
                    let parent = wrapper(view, at).and_then(|wrapper| wrapper.parent);
                    match parent.and_then(|parent| families.posts.get_mut(&parent)) {
                        Some((_, found)) => {
                            found.push(at.index);
                            missing = missing.saturating_sub(1);
                        }
                        None if roots.binary_search(&at.index).is_err() => continue,
                        None => {}
                    }
                    let mark = view
                        .page(PageKey::marks(at))
                        .ok()
                        .and_then(|it| it.mark(at));
                    let replies = mark.map_or(0, |mark| mark.replies);
                    missing = missing.saturating_add(replies);
                    families.posts.insert(at.index, (replies, Vec::new()));
                    let ban = wrapper(view, at).and_then(|it| view.core()?.hides(&it.owner));
                    if ban.is_some() || mark.is_some_and(|it| it.retracted.or(it.hidden).is_some())
                    {
                        families.gone.insert(at.index);
                    }
                }
                Some(())
            });
            if !held && self.look.is_loading() {
                break;
            }
        }
        families
    }
}

impl Families {
    /// It reaches only as far as a search for `root` alone would, so both find the same.
    fn of(&self, root: u32) -> Replies {
        let reach = root / PAGE_ROWS + self.reach_pages;
        let is_reached = |index: &&u32| !(reach..self.newest).contains(&(**index / PAGE_ROWS));
        let (mut found, mut expected, mut next) = (Vec::new(), 0_u32, vec![root]);
        while let Some(index) = next.pop() {
            if let Some((replies, known)) = self.posts.get(&index) {
                expected = expected.saturating_add(*replies);
                next.extend(known.iter().filter(is_reached));
            }
            let channel = self.channel;
            found.extend((index != root).then_some(PostAt { channel, index }));
        }
        found.sort_unstable_by_key(|at| at.index);
        let missing = expected.saturating_sub(found.len() as u32);
        let gone = found.iter().filter(|at| self.gone.contains(&at.index));
        Replies {
            gone: gone.count() as u32,
            found,
            missing,
            further: missing > 0 && reach < self.newest && self.reach_pages < REACH_PAGES * REACHES,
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
