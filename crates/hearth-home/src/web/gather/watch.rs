//! Finding the unread posts that mention or answer a member. Each version of a post is looked at
//! once, and the post is kept in mind by its index if it is for them.

use std::collections::BTreeSet;
use std::ops::Range;

use hearth_client::View;
use hearth_core::page::{Mark, PAGE_ROWS, Page, Wrapper};
use hearth_core::wire::PostStatus;
use hearth_core::{Blob, ChannelNo, Cid, Did, PageKey, PostAt, Seq};

use super::Mentions;
use crate::views::text_of;

/// The newest unread posts that are looked at when a tab opens, or in one rendering.
pub(super) const SCANNED: u32 = 2000;
/// Posts kept in mind for each channel.
const CANDIDATES: usize = 100;

/// What one tab knows of one channel.
#[derive(Default)]
pub(super) struct Watch {
    /// The [version](Mentions::version) of the names that were looked for.
    names: u64,
    /// The epoch that the indexes belong to.
    epoch: Option<u32>,
    /// Posts from the first of these indexes up to the second have been looked at.
    from: u32,
    scanned: u32,
    /// The view's number at that time.
    seq: Seq,
    /// Those that are for the member, or may yet turn out to be.
    candidates: Vec<u32>,
}

impl Watch {
    /// Those of the `unread` posts that are to be looked at now.
    pub(super) fn due(
        &mut self,
        view: &View,
        channel: ChannelNo,
        names: u64,
        unread: Range<u32>,
    ) -> Vec<u32> {
        if (self.names, self.epoch) != (names, view.epoch()) || unread.start < self.from {
            (self.names, self.epoch) = (names, view.epoch());
            (self.scanned, self.candidates) = (0, Vec::new());
        }
        let oldest = unread.start.max(unread.end.saturating_sub(SCANNED));
        let (old, new) = (
            unread.start..self.scanned,
            self.scanned.max(oldest)..unread.end,
        );
        let revised = revised_since(view, channel, oldest..self.scanned, self.seq);
        (self.from, self.scanned, self.seq) = (unread.start, unread.end, view.seq());
        let again = self.candidates.drain(..).chain(revised);
        let again = BTreeSet::from_iter(again.filter(|it| old.contains(it)));
        again.into_iter().chain(new).collect()
    }

    /// Takes in whether each is for the member. Returns how many are known to be.
    pub(super) fn keep(&mut self, answers: Vec<(u32, Option<bool>)>) -> u32 {
        let with = |answer| {
            answers
                .iter()
                .filter(move |it| it.1 == answer)
                .map(|it| it.0)
        };
        let mut unknown = Vec::from_iter(with(None));
        unknown.sort_unstable_by(|a, b| b.cmp(a));
        self.candidates = with(Some(true)).chain(unknown).take(CANDIDATES).collect();
        with(Some(true)).count() as u32
    }
}

/// The posts with a revision after the entry `seq`, on the pages that hold these indexes.
fn revised_since(view: &View, channel: ChannelNo, indexes: Range<u32>, seq: Seq) -> Vec<u32> {
    let pages = indexes.start / PAGE_ROWS..indexes.end.div_ceil(PAGE_ROWS);
    let pages = pages.filter(|_| view.seq() > seq);
    let marks = pages.filter_map(|page| match view.page(PageKey::Marks(channel, page))? {
        Page::Marks(marks) => Some(marks.iter()),
        _ => None,
    });
    let is_new = |mark: &&Mark| (mark.revision.iter()).any(|it| it.history.last() > Some(&seq));
    Vec::from_iter(marks.flatten().filter(is_new).map(|mark| mark.index))
}

pub(super) fn wrapper(view: &View, at: PostAt) -> Option<&Wrapper> {
    view.page(PageKey::timeline(at))?.wrapper(at)
}

/// What a view tells of whether a post is for a member.
pub(super) enum Clue {
    Plain(bool),
    /// It depends on this record's text.
    Body(Cid, Blob),
}

pub(super) fn clue(view: &View, at: PostAt, did: &Did) -> Option<Clue> {
    let post = view.post(at)?;
    match post.status {
        _ if post.uri.owner == *did => return Some(Clue::Plain(false)),
        PostStatus::Retracted => return Some(Clue::Plain(false)),
        // It may be shown again.
        PostStatus::Hidden => return None,
        PostStatus::Available | PostStatus::Unavailable => {}
    }
    let parent = post.parent.map(|index| PostAt { index, ..at });
    match parent.and_then(|at| wrapper(view, at)) {
        Some(parent) if parent.owner == *did => Some(Clue::Plain(true)),
        _ => Some(Clue::Body(post.cid, post.body?)),
    }
}

/// Whether a post mentions or answers a member, if that can be told yet.
pub(super) fn is_for(clue: Option<Clue>, mentions: &Mentions) -> Option<bool> {
    match clue? {
        Clue::Plain(is_for) => Some(is_for),
        Clue::Body(cid, body) => mentions.in_post(cid, &text_of(&body)?),
    }
}
