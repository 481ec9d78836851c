//! Finding the unread posts that mention or answer a member. Each version of a post is looked at
//! once, and the post is kept in mind by its index if it is for them.
//!
//! A tab begins with the newest unread posts, and skips none after them. It asks for whatever it takes to tell.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

use hearth_client::View;
use hearth_core::page::{Mark, PAGE_ROWS, Page, Wrapper};
use hearth_core::wire::call::BodyRef;
use hearth_core::{Blob, ChannelNo, Cid, Content, Did, PageKey, PostAt, PostUri, Seq};

use super::Mentions;
use crate::views::text_of;

/// The newest unread posts that are looked at when a tab opens.
pub(super) const SCANNED: u32 = 2000;
/// The most new posts that one rendering looks at, less those that still wait for a page or a body.
const STEP: u32 = 5000;
/// Counting rests here, since a badge shows only that there are more than 99.
const FOUND: usize = 100;
/// The newest posts that are kept in mind because nothing can be told of them yet.
const UNKNOWN: usize = 2 * STEP as usize;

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
    /// Those that are for the member, each with the version that is.
    found: BTreeMap<u32, Cid>,
    /// The last change to the channel's marks, and the last as of which those were all verified.
    marks: Seq,
    verified: Option<Seq>,
    /// Those that may yet turn out to be.
    unknown: Vec<u32>,
    /// How many of those wait for something that is on its way.
    waiting: u32,
}

/// What a view lacks to tell whether some posts are for a member.
#[derive(Default)]
pub(super) struct Lacks {
    pub(super) pages: HashSet<PageKey>,
    pub(super) bodies: Vec<(PostUri, Content)>,
    /// How many posts lack a page.
    pub(super) pageless: usize,
}

/// What a view tells of whether a post is for a member.
pub(super) enum Clue {
    Plain(Answer),
    /// It is if this author's record mentions them, and else this is the answer.
    Body(Did, Cid, Blob, Answer),
}

/// Whether a post is for a member.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Answer {
    Yes(Cid),
    No,
    Unknown,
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
        let newest = unread.end.saturating_sub(SCANNED);
        if self.epoch != view.epoch() {
            *self = Self::default();
            (self.epoch, self.scanned) = (view.epoch(), newest);
        }
        if std::mem::replace(&mut self.names, names) != names || unread.start < self.from {
            self.unknown
                .extend(std::mem::take(&mut self.found).into_keys());
            self.scanned = self.scanned.min(newest);
        }
        self.found.retain(|index, _| unread.contains(index));
        self.marks = view.last_change(PageKey::Marks(channel, 0));
        let step = match self.found.len() {
            ..FOUND => STEP.saturating_sub(self.waiting),
            _ => 0,
        };
        let old = unread.start..self.scanned.max(unread.start);
        let new = old.end..unread.end.min(old.end.saturating_add(step));
        let revised = revised_since(view, channel, old.start.max(newest)..old.end, self.seq);
        (self.from, self.scanned, self.seq) = (old.start, old.end.max(new.end), view.seq());
        let again = self.unknown.drain(..).chain(self.found.keys().copied());
        let again = BTreeSet::from_iter(again.chain(revised).filter(|it| old.contains(it)));
        again.into_iter().chain(new).collect()
    }

    /// Has the posts that were found looked at again, though their marks are the same.
    pub(super) fn doubt(&mut self) {
        self.verified = None;
    }

    /// The posts that are known to be for the member, oldest first.
    pub(super) fn found(&self) -> impl DoubleEndedIterator<Item = u32> {
        self.found.keys().copied()
    }

    /// What the view tells of a post that is due.
    pub(super) fn clue(
        &self,
        view: &View,
        at: PostAt,
        did: &Did,
        blocked: &BTreeSet<Did>,
        lacks: &mut Lacks,
    ) -> Clue {
        let found = self.found.get(&at.index).copied();
        if let Some(cid) = found.filter(|_| self.verified == Some(self.marks)) {
            return Clue::Plain(Answer::Yes(cid));
        }
        let (Ok(Some((post, mark))), Some(core)) = (view.marked(at), view.core()) else {
            lacks
                .pages
                .extend([PageKey::timeline(at), PageKey::marks(at)]);
            lacks.pageless += 1;
            return Clue::Plain(found.map_or(Answer::Unknown, Answer::Yes));
        };
        if post.owner == *did
            || blocked.contains(&post.owner)
            || mark.is_some_and(|it| it.retracted.is_some())
        {
            return Clue::Plain(Answer::No);
        }
        // It may be shown again.
        let Some(content @ Content { cid, .. }) = post.showable(mark, core) else {
            return Clue::Plain(Answer::Unknown);
        };
        if found == Some(cid) {
            return Clue::Plain(Answer::Yes(cid));
        }
        let otherwise = match post.parent.map(|index| PostAt { index, ..at }) {
            None => Answer::No,
            Some(parent) => match wrapper(view, parent) {
                Some(parent) if parent.owner == *did => return Clue::Plain(Answer::Yes(cid)),
                Some(_) => Answer::No,
                None => {
                    lacks.pages.insert(PageKey::timeline(parent));
                    lacks.pageless += 1;
                    Answer::Unknown
                }
            },
        };
        let uri = post.uri();
        match view.body(BodyRef { uri, cid }) {
            Some(body) => Clue::Body(post.owner, cid, body, otherwise),
            None => {
                lacks.bodies.push((uri, content));
                Clue::Plain(Answer::Unknown)
            }
        }
    }

    /// Takes in the answers for those that were due, and how many of them wait. Returns how many
    /// posts are known to be for the member.
    pub(super) fn keep(&mut self, answers: Vec<(u32, Answer)>, waiting: usize) -> u32 {
        (self.found, self.waiting) = (BTreeMap::new(), waiting as u32);
        if waiting == 0 {
            self.verified = Some(self.marks);
        }
        let mut room = UNKNOWN;
        for (index, answer) in answers.into_iter().rev() {
            match answer {
                Answer::Yes(cid) => _ = self.found.insert(index, cid),
                Answer::Unknown if room > 0 => {
                    self.unknown.push(index);
                    room -= 1;
                }
                Answer::Unknown | Answer::No => {}
            }
        }
        self.found.len() as u32
    }
}

/// The posts that may have a revision after the entry `seq`, on the pages that hold these indexes.
fn revised_since(view: &View, channel: ChannelNo, indexes: Range<u32>, seq: Seq) -> Vec<u32> {
    let is_new = |mark: &&Mark| (mark.revision.iter()).any(|it| it.history.last() > Some(&seq));
    let mut revised = Vec::new();
    for page in indexes.start / PAGE_ROWS..indexes.end.div_ceil(PAGE_ROWS) {
        let key = PageKey::Marks(channel, page);
        match view.page(key) {
            _ if view.last_change(key) <= seq => {}
            Ok(Page::Marks(marks)) => {
                revised.extend(marks.iter().filter(is_new).map(|it| it.index))
            }
            _ => revised.extend(page * PAGE_ROWS..(page + 1) * PAGE_ROWS),
        }
    }
    revised
}

pub(super) fn wrapper(view: &View, at: PostAt) -> Option<&Wrapper> {
    view.page(PageKey::timeline(at)).ok()?.wrapper(at)
}

/// Whether a post mentions or answers a member.
pub(super) fn is_for(clue: Clue, mentions: &Mentions) -> Answer {
    match clue {
        Clue::Plain(answer) => answer,
        Clue::Body(author, cid, body, otherwise) => {
            match mentions.in_post(author, cid, &text_of(&body).unwrap_or_default()) {
                Some(true) => Answer::Yes(cid),
                Some(false) => otherwise,
                None => Answer::Unknown,
            }
        }
    }
}
