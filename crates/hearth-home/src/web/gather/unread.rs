//! Unread and mention marks.
//!
//! A read mark is a channel's count of posts when the member last saw its end. The posts after it are
//! unread if others wrote them and they may be shown. Each one's text is looked at once, and the post
//! is kept in mind by its index if it mentions or answers the member.
//!
//! A new epoch may have lost the channel's end, and given those places to other posts. The mark then
//! moves back to the last post that was admitted no later than the one that it stood at.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_client::View;
use hearth_core::page::Wrapper;
use hearth_core::wire::PostStatus;
use hearth_core::{ChannelNo, Did, GroupId, PageKey, PostAt};
use parking_lot::Mutex;

use super::Look;
use crate::Error;
use crate::home::Home;
use crate::store::read_marks::{self, ReadMark, ReadMarks};
use crate::views::text_of;
use crate::web::mentions::mentions;

/// How often read marks are written, while a channel is busy.
const SAVE_PERIOD: Duration = Duration::from_secs(1);
/// The channels of a group that have marks.
const CHANNELS: usize = 256;
/// The newest unread posts that are looked at when a tab opens, or in one rendering.
const SCANNED: u32 = 2000;
/// Posts kept in mind for each channel.
const CANDIDATES: usize = 100;
/// Counting stops here, since a badge shows only that there are more than 99.
const COUNTED: u32 = 100;
/// The most pages that a group's marks keep in its view, beside the channels' counts.
const PAGES: usize = 512;

type Channel = (GroupId, ChannelNo);

/// What a member has not read.
#[derive(Clone, Copy, Default)]
pub(in crate::web) struct Unread {
    pub(in crate::web) posts: u32,
    pub(in crate::web) mentions: u32,
}

/// How far one tab's member has read.
pub(in crate::web) struct Reading {
    home: Arc<Home>,
    did: Did,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The marks on disk as of this rendering, and this tab's own.
    marks: ReadMarks,
    unsaved: ReadMarks,
    saved_at: Option<Instant>,
    /// The open channel and its epoch, and its mark when it was opened if there was anything after that.
    opened: Option<((Channel, u32), Option<u32>)>,
    watches: HashMap<Channel, Watch>,
}

#[derive(Default)]
struct Watch {
    /// The name that was looked for, which may have been loaded or changed since.
    name: String,
    /// The epoch that the indexes belong to.
    epoch: Option<u32>,
    /// Posts from the first of these indexes up to the second have been looked at.
    from: u32,
    scanned: u32,
    /// Those that are for the member, or whose text has not come yet.
    candidates: Vec<u32>,
}

impl Reading {
    pub(in crate::web) fn new(home: Arc<Home>, did: Did) -> Self {
        let state = Mutex::default();
        Self { home, did, state }
    }

    /// Takes in what other tabs have read, and tells them what this one has.
    pub(in crate::web) async fn refresh(&self) -> Result<(), Error> {
        let (did, due) = (self.did, |at: Instant| at.elapsed() > SAVE_PERIOD);
        let mut marks = self
            .home
            .db
            .read(move |db| read_marks::all(db, &did))
            .await?;
        let mut state = self.state.lock();
        marks.extend(&state.unsaved);
        state.marks = marks;
        if state.saved_at.is_none_or(due) {
            self.save(&mut state);
        }
        Ok(())
    }

    fn save(&self, state: &mut State) {
        if !state.unsaved.is_empty() {
            state.saved_at = Some(Instant::now());
            let (db, did, marks) = (
                self.home.db.clone(),
                self.did,
                std::mem::take(&mut state.unsaved),
            );
            let write = move |db: &_| read_marks::put(db, &did, &marks);
            tokio::spawn(async move { db.write(write).await });
        }
    }

    /// A channel of `count` posts is open. Returns the first that was unread when it was opened.
    pub(in crate::web) fn open(&self, channel: Channel, count: u32, at_end: bool) -> Option<u32> {
        let mut link = self.home.link.lock();
        let view = link.view_for(channel.0, &self.did)?;
        let (epoch, state) = (view.epoch()?, &mut *self.state.lock());
        let mark = state.mark(view, channel, count, &mut Vec::new());
        if state
            .opened
            .is_none_or(|(open, _)| open != (channel, epoch))
        {
            state.opened = Some(((channel, epoch), mark.filter(|&mark| mark < count)));
        }
        if at_end && mark != Some(count) {
            let last = count.checked_sub(1).map(|index| PostAt {
                channel: channel.1,
                index,
            });
            let time_ms = last.map_or(Some(0), |at| Some(wrapper(view, at)?.time_ms));
            if let Some(time_ms) = time_ms {
                let posts = count;
                state.set(
                    channel,
                    ReadMark {
                        epoch,
                        posts,
                        time_ms,
                    },
                );
            }
        }
        state.opened?.1
    }

    /// No channel is open.
    pub(in crate::web) fn close(&self) {
        self.state.lock().opened = None;
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.save(&mut self.state.lock());
    }
}

impl State {
    fn set(&mut self, channel: Channel, mark: ReadMark) {
        self.marks.insert(channel, mark);
        self.unsaved.insert(channel, mark);
    }

    /// How many of a channel's `count` posts have been read, in the view's epoch. While a page that
    /// it takes to tell is missing, that is the most that it can be.
    fn mark(
        &mut self,
        view: &View,
        key: Channel,
        count: u32,
        pages: &mut Vec<PageKey>,
    ) -> Option<u32> {
        let (mark, channel) = (*self.marks.get(&key)?, key.1);
        let Some(epoch) = view.epoch().filter(|epoch| *epoch > mark.epoch) else {
            return Some(mark.posts);
        };
        let mut posts = mark.posts.min(count);
        while let Some(index) = posts.checked_sub(1) {
            let at = PostAt { channel, index };
            match wrapper(view, at) {
                Some(post) if post.time_ms <= mark.time_ms => break,
                Some(_) if mark.posts.min(count) - index < SCANNED => posts = index,
                Some(_) => break,
                None => {
                    pages.push(PageKey::timeline(at));
                    return Some(posts);
                }
            }
        }
        self.set(
            key,
            ReadMark {
                epoch,
                posts,
                ..mark
            },
        );
        Some(posts)
    }
}

impl Look<'_> {
    /// What is unread in each channel of a group, by number.
    pub(in crate::web) fn unread(&self, group: GroupId) -> Vec<Unread> {
        let name = &self.name_in(group, &self.me.did);
        let (did, mut link) = (self.me.did, self.home.link.lock());
        let Some(view) = link.view_for(group, &did) else {
            return Vec::new();
        };
        let channels = view.core().map_or(0, |core| core.channels.len());
        let channels = 0..channels.min(CHANNELS) as ChannelNo;
        let (state, mut pages) = (&mut *self.tab.reading.state.lock(), Vec::new());
        let unread = |channel| {
            let count = view.page(PageKey::Count(channel))?.count()?;
            let mark = state.mark(view, (group, channel), count, &mut pages);
            let unread = mark.unwrap_or(0)..count;
            let watch = state.watches.entry((group, channel)).or_default();
            Some(Unread {
                mentions: watch.mentions(view, channel, unread.clone(), &did, name),
                posts: worth_reading(view, channel, unread, &did, &mut pages),
            })
        };
        let unread = channels.clone().map(unread).map(Option::unwrap_or_default);
        let unread = unread.collect();
        pages.truncate(PAGES);
        pages.extend(channels.map(PageKey::Count));
        link.client().load(group, &pages);
        unread
    }
}

impl Watch {
    /// How many of the `unread` posts are known to be for a member.
    fn mentions(
        &mut self,
        view: &View,
        channel: ChannelNo,
        unread: Range<u32>,
        did: &Did,
        name: &str,
    ) -> u32 {
        if (&*self.name, self.epoch) != (name, view.epoch()) || unread.start < self.from {
            (self.name, self.epoch) = (name.into(), view.epoch());
            (self.scanned, self.candidates) = (0, Vec::new());
        }
        let from = self.scanned.max(unread.start);
        let new = from.max(unread.end.saturating_sub(SCANNED))..unread.end;
        let (mut sure, mut unknown) = (Vec::new(), Vec::new());
        let again = self.candidates.drain(..).filter(|it| unread.contains(it));
        for index in again.chain(new) {
            match is_for(view, PostAt { channel, index }, did, name) {
                Some(true) => sure.push(index),
                Some(false) => {}
                None => unknown.push(index),
            }
        }
        let mentions = sure.len() as u32;
        unknown.sort_unstable_by(|a, b| b.cmp(a));
        (self.from, self.scanned) = (unread.start, unread.end);
        self.candidates = sure.into_iter().chain(unknown).take(CANDIDATES).collect();
        mentions
    }
}

fn wrapper(view: &View, at: PostAt) -> Option<&Wrapper> {
    view.page(PageKey::timeline(at))?.wrapper(at)
}

/// How many of the `unread` posts others wrote and may be shown, up to [`COUNTED`]. Those that cannot
/// be looked at yet all count. It adds the pages that it needs to `pages`.
fn worth_reading(
    view: &View,
    channel: ChannelNo,
    mut unread: Range<u32>,
    did: &Did,
    pages: &mut Vec<PageKey>,
) -> u32 {
    let (mut posts, oldest) = (0, unread.end.saturating_sub(SCANNED));
    while posts < COUNTED && unread.end > unread.start.max(oldest) {
        let index = unread.end - 1;
        let at = PostAt { channel, index };
        let keys = [PageKey::timeline(at), PageKey::marks(at)];
        if !pages.ends_with(&keys) {
            pages.extend(keys);
        }
        let held = wrapper(view, at).zip(view.page(keys[1])).zip(view.core());
        let Some(((post, marks), core)) = held else {
            break;
        };
        posts += u32::from(post.owner != *did && post.showable(marks.mark(at), core).is_some());
        unread.end = index;
    }
    (posts + unread.len() as u32).min(COUNTED)
}

/// Whether a post mentions or answers a member, if that can be told yet.
fn is_for(view: &View, at: PostAt, did: &Did, name: &str) -> Option<bool> {
    let post = view.post(at)?;
    if post.uri.owner == *did || matches!(post.status, PostStatus::Retracted | PostStatus::Hidden) {
        return Some(false);
    }
    let parent = post.parent.map(|index| PostAt { index, ..at });
    let parent = parent.and_then(|at| wrapper(view, at));
    let answers = parent.is_some_and(|parent| parent.owner == *did);
    Some(answers || mentions(&text_of(&post.body?)?, did, name))
}
