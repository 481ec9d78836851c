//! Unread and mention marks.
//!
//! A read mark is a channel's count of posts when the member last saw its end. Each post after it is
//! looked at once, and kept in mind by its index if it mentions or answers them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_client::View;
use hearth_core::wire::PostStatus;
use hearth_core::{ChannelNo, Did, GroupId, PageKey, PostAt};
use parking_lot::Mutex;

use super::Look;
use crate::Error;
use crate::home::Home;
use crate::store::web::{self, ReadMarks};
use crate::views::text_of;
use crate::web::html::mentions;

/// How often read marks are written, while a channel is busy.
const SAVE_PERIOD: Duration = Duration::from_secs(1);
/// The channels of a group that have marks.
const CHANNELS: usize = 256;
/// The newest unread posts that are looked at when a tab opens, or in one rendering.
const SCANNED: u32 = 2000;
/// Posts kept in mind for each channel.
const CANDIDATES: usize = 100;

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
    /// The open channel, and its mark when it was opened if there was anything after that.
    opened: Option<((GroupId, ChannelNo), Option<u32>)>,
    watches: HashMap<(GroupId, ChannelNo), Watch>,
}

#[derive(Default)]
struct Watch {
    /// The name that was looked for, which may have been loaded or changed since.
    name: String,
    /// Posts below this index have been looked at.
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
            .read(move |db| web::read_marks(db, &did))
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
            let write = move |db: &_| web::put_read_marks(db, &did, &marks);
            tokio::spawn(async move { db.write(write).await });
        }
    }

    /// A channel of `count` posts is open. Returns the first that was unread when it was opened.
    pub(in crate::web) fn open(
        &self,
        channel: (GroupId, ChannelNo),
        count: u32,
        at_end: bool,
    ) -> Option<u32> {
        let mut state = self.state.lock();
        let mark = state.marks.get(&channel).copied();
        if state.opened.is_none_or(|(open, _)| open != channel) {
            state.opened = Some((channel, mark.filter(|&mark| mark < count)));
        }
        if at_end && mark != Some(count) {
            state.marks.insert(channel, count);
            state.unsaved.insert(channel, count);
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

impl Look<'_> {
    /// What is unread in each channel of a group, by number.
    pub(in crate::web) fn unread(&self, group: GroupId) -> Vec<Unread> {
        let name = &self.name_in(group, &self.me.did);
        let (did, mut link) = (self.me.did, self.home.link.lock());
        let core = link.view_for(group, &did).and_then(View::core);
        let channels = 0..core.map_or(0, |core| core.channels.len().min(CHANNELS)) as ChannelNo;
        let counts: Vec<_> = channels.clone().map(PageKey::Count).collect();
        link.client().load(group, &counts);
        let Some(view) = link.view_for(group, &did) else {
            return Vec::new();
        };
        let state = &mut *self.tab.reading.state.lock();
        let unread = |channel| {
            let count = view.page(PageKey::Count(channel)).and_then(|it| it.count());
            let count = count.unwrap_or(0);
            let mark = state.marks.get(&(group, channel)).copied().unwrap_or(0);
            let watch = state.watches.entry((group, channel)).or_default();
            if watch.name != *name {
                (watch.name, watch.scanned, watch.candidates) = (name.clone(), 0, Vec::new());
            }
            let from = watch.scanned.max(mark).max(count.saturating_sub(SCANNED));
            let (mut sure, mut unknown) = (Vec::new(), Vec::new());
            let again = watch.candidates.drain(..).filter(|&index| index >= mark);
            for index in again.chain(from..count) {
                match is_for(view, PostAt { channel, index }, &did, name) {
                    Some(true) => sure.push(index),
                    Some(false) => {}
                    None => unknown.push(index),
                }
            }
            let mentions = sure.len() as u32;
            unknown.sort_unstable_by(|a, b| b.cmp(a));
            watch.scanned = count;
            watch.candidates = sure.into_iter().chain(unknown).take(CANDIDATES).collect();
            let posts = count.saturating_sub(mark);
            Unread { posts, mentions }
        };
        channels.map(unread).collect()
    }
}

/// Whether a post mentions or answers a member, if that can be told yet.
fn is_for(view: &View, at: PostAt, did: &Did, name: &str) -> Option<bool> {
    let post = view.post(at)?;
    if post.uri.owner == *did || matches!(post.status, PostStatus::Retracted | PostStatus::Hidden) {
        return Some(false);
    }
    let parent = post.parent.map(|index| PostAt { index, ..at });
    let parent = parent.and_then(|at| view.page(PageKey::timeline(at))?.wrapper(at));
    let answers = parent.is_some_and(|parent| parent.owner == *did);
    Some(answers || mentions(&text_of(&post.body?)?, did, name))
}
