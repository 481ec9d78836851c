//! Unread and mention marks.
//!
//! A read mark is how many of a channel's posts the member has read. The posts after it are
//! unread if others whom the member has not blocked wrote them and they may be shown. Replies that were shown in a thread are
//! noted one by one, until the mark passes them.
//!
//! Only the browser knows what is in sight. So the mark moves on as it says that the member has gone through
//! posts, or has marked them as read. Once they have reached a channel's end, it keeps up while they stay there.
//!
//! A new epoch may have lost the channel's end, and given those places to other posts. The mark then
//! moves back to the last post that was admitted no later than the one that it stood at.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_client::{View, now_ms};
use hearth_core::page::{Core, HiddenAuthor, Seal, Wrapper};
use hearth_core::{ChannelNo, Did, EditId, GroupId, PageKey, PostAt, Seq, Within};
use parking_lot::Mutex;

use super::Look;
use super::tally::{COUNTED, Count, Tally};
use super::watch::{Lacks, SCANNED, Watch, is_for, wrapper};
use crate::Error;
use crate::api::NotifyLevel;
use crate::store::blocks;
use crate::store::notify_levels::{self, Levels};
use crate::store::read_marks::{self, ReadMark, ReadMarks, ReadReply};
use crate::web::App;
use crate::web::place::Place;

/// How often read marks are written, while a channel is busy.
const SAVE_PERIOD: Duration = Duration::from_secs(1);

/// How many of the pages that a group's marks lack are asked for at a time.
const PAGES: usize = 512;
/// How many that its mentions lack are asked for at a time, in each channel.
const LACKING_PAGES: usize = 96;

/// A page that is awake is rendered every second. After this long without, what came meanwhile is a backlog.
const ABSENCE_MS: u64 = 4000;

type Channel = (GroupId, ChannelNo);

/// What a member has not read.
#[derive(Clone, Copy, Default)]
pub(in crate::web) struct Unread {
    pub(in crate::web) posts: u32,
    pub(in crate::web) mentions: u32,
    pub(in crate::web) level: NotifyLevel,
    /// The index of the newest post that is known to be one of the [alerts](Self::alerts).
    pub(in crate::web) newest_alert: Option<u32>,
    /// Where the group's view stood when this was counted.
    pub(in crate::web) counted_at: Option<hearth_core::Place>,
}

impl Unread {
    /// How many of the posts call for attention. Badges and notifications both go by this.
    pub(in crate::web) fn alerts(&self) -> u32 {
        match self.level {
            NotifyLevel::All => self.posts.max(self.mentions),
            NotifyLevel::Mentions => self.mentions,
            NotifyLevel::Muted => 0,
        }
    }

    /// Whether the channel is marked as having unread posts.
    pub(in crate::web) fn shows(&self) -> bool {
        self.posts > 0 && self.level != NotifyLevel::Muted
    }
}

/// How far one tab's member has read.
pub(in crate::web) struct Reading {
    app: Arc<App>,
    did: Did,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The marks on disk as of this rendering, and this tab's own.
    marks: ReadMarks,
    unsaved: ReadMarks,
    /// The same for the replies that were read in threads.
    replies: HashSet<ReadReply>,
    unsaved_replies: Vec<ReadReply>,
    /// Those whom the member has blocked, as of this rendering.
    blocked: BTreeSet<Did>,
    levels: Levels,
    saved_at: Option<Instant>,
    /// The place in which the browser last said that something was read, until that is taken in.
    told: Option<Place>,
    opened: Option<Stay>,
    watches: HashMap<Channel, Watch>,
    counted: HashMap<GroupId, Counted>,
}

/// The counts of unread posts that were made with every page at hand. They are kept, since a view cannot
/// hold the pages of thousands of channels.
#[derive(Default)]
struct Counted {
    /// The epoch, and what the core said of which posts may be shown.
    under: (Option<u32>, Vec<HiddenAuthor>, Option<Box<Seal>>),
    channels: HashMap<ChannelNo, (Grounds, Count)>,
    tallies: HashMap<ChannelNo, Tally>,
}

/// What else a channel's count depends on.
#[derive(PartialEq)]
struct Grounds {
    unread: Range<u32>,
    marks: Seq,
    read_replies: usize,
}

impl Counted {
    /// Drops the counts if the core has changed what may be shown, and says whether it has.
    fn review(&mut self, view: &View, core: &Core) -> bool {
        let under = (view.epoch(), core.hidden.clone(), core.seal.clone());
        let has_changed = std::mem::replace(&mut self.under, under) != self.under;
        if has_changed {
            self.channels.clear();
            self.tallies.clear();
        }
        has_changed
    }
}

/// The member's stay in the open channel.
struct Stay {
    /// The channel and its epoch.
    of: (Channel, u32),
    /// Its mark when it was opened, if there was anything after that.
    first_new: Option<u32>,
    /// When the last rendering was and how many posts it had, unless it was stale.
    last: Option<(u64, u32)>,
    /// Whether some were left unread then.
    is_behind: bool,
    /// Whether the last rendering read to the end. The next does too, however fast posts come.
    keeps_up: bool,
}

/// Where a channel's unread posts begin.
#[derive(Default)]
pub(in crate::web) struct Backlog {
    /// The first post that was unread when the channel was opened.
    pub(in crate::web) first_new: Option<u32>,
    /// The first that is unread now.
    pub(in crate::web) unread: Option<u32>,
}

impl Reading {
    pub(in crate::web) fn new(app: Arc<App>, did: Did) -> Self {
        let state = Mutex::default();
        Self { app, did, state }
    }

    /// Takes in what other tabs have read, and tells them what this one has.
    pub(in crate::web) async fn refresh(&self) -> Result<(), Error> {
        let (did, due) = (self.did, |at: Instant| at.elapsed() > SAVE_PERIOD);
        let read = move |db: &_| {
            Ok((
                read_marks::all(db, &did)?,
                read_marks::replies(db, &did)?,
                blocks::of(db, &did)?,
                notify_levels::of(db, &did)?,
            ))
        };
        let (mut marks, mut replies, blocked, levels) = self.app.db.read(read).await?;
        let (mut link, mut state) = (self.app.link.lock(), self.state.lock());
        if blocked != state.blocked {
            state.watches.clear();
            state.counted.clear();
        }
        marks.extend(&state.unsaved);
        replies.extend(&state.unsaved_replies);
        (state.marks, state.replies, state.blocked) = (marks, replies, blocked);
        state.levels = levels;
        if let Some(place) = state.told.take()
            && let Some(view) = place.group.and_then(|it| link.view_for(it, &did))
        {
            state.take_in(view, &place);
        }
        drop(link);
        if state.saved_at.is_none_or(due) {
            self.save(&mut state);
        }
        Ok(())
    }

    /// Notes what the browser says is read. The member may leave that place before it is rendered again.
    pub(in crate::web) fn hear(&self, place: &Place) {
        if place.read.is_some() || !place.seen.is_empty() {
            self.state.lock().told = Some(place.clone());
        }
    }

    fn save(&self, state: &mut State) {
        if !(state.unsaved.is_empty() && state.unsaved_replies.is_empty()) {
            state.saved_at = Some(Instant::now());
            let (db, did, marks) = (
                self.app.db.clone(),
                self.did,
                std::mem::take(&mut state.unsaved),
            );
            let replies = std::mem::take(&mut state.unsaved_replies);
            let write = move |db: &_| {
                read_marks::put_replies(db, &did, &replies)?;
                read_marks::put(db, &did, &marks)
            };
            tokio::spawn(async move { db.write(write).await });
        }
    }

    /// A channel of `count` posts is open, and the member may see its end. What a stale view catches up on is a backlog.
    pub(in crate::web) fn open(
        &self,
        channel: Channel,
        count: u32,
        at_end: bool,
        is_stale: bool,
    ) -> Option<Backlog> {
        let mut link = self.app.link.lock();
        let view = link.view_for(channel.0, &self.did)?;
        let (epoch, core, state) = (view.epoch()?, view.core()?, &mut *self.state.lock());
        let mark = state.mark(view, channel, count, &mut Vec::new());
        let stay = state.opened.take().filter(|it| it.of == (channel, epoch));
        let mut stay = stay.unwrap_or(Stay {
            of: (channel, epoch),
            first_new: mark.filter(|&mark| mark < count),
            last: None,
            is_behind: false,
            keeps_up: false,
        });
        // Only the posts that count as unread need going through.
        let is_new = |&index: &u32| {
            let at = PostAt {
                channel: channel.1,
                index,
            };
            let counts = |(post, mark): (&Wrapper, _)| {
                post.owner != self.did
                    && !state.blocked.contains(&post.owner)
                    && post.showable(mark, core).is_some()
            };
            !state.replies.contains(&(channel, epoch, index))
                && view.marked(at).ok().flatten().is_none_or(counts)
        };
        let next = (mark.unwrap_or(0)..count).find(is_new);
        let last = (stay.last).filter(|(at_ms, _)| now_ms().abs_diff(*at_ms) < ABSENCE_MS);
        let has_caught_up =
            next.is_none_or(|it| last.is_some_and(|(_, count)| stay.keeps_up || it >= count));
        stay.keeps_up = at_end && !is_stale && has_caught_up;
        stay.last = (!is_stale).then_some((now_ms(), count));
        if stay.keeps_up {
            state.pass(view, channel, count);
        }
        let unread = next.filter(|_| !stay.keeps_up);
        if !std::mem::replace(&mut stay.is_behind, unread.is_some()) {
            stay.first_new = unread.or(stay.first_new);
        }
        Some(Backlog {
            unread,
            first_new: state.opened.insert(stay).first_new,
        })
    }

    /// The unread posts of a channel that are known to mention or answer the member, oldest first.
    pub(in crate::web) fn mentions(&self, channel: Channel) -> Vec<u32> {
        let state = self.state.lock();
        Vec::from_iter(
            state
                .watches
                .get(&channel)
                .into_iter()
                .flat_map(Watch::found),
        )
    }

    /// These posts of a channel are in sight, because the member has gone to them.
    pub(in crate::web) fn see(&self, channel: Channel, indexes: impl Iterator<Item = u32>) {
        if let Some(epoch) = self.epoch(channel) {
            self.state.lock().see(channel, epoch, indexes);
        }
    }

    /// Those of these posts of a channel that the member has yet to see.
    pub(in crate::web) fn unseen(
        &self,
        channel: Channel,
        indexes: impl Iterator<Item = u32>,
    ) -> Vec<u32> {
        let (epoch, state) = (self.epoch(channel), self.state.lock());
        let is_unseen =
            |index: &u32| epoch.is_some_and(|it| !state.has_seen((channel, it, *index)));
        indexes.filter(is_unseen).collect()
    }

    fn epoch(&self, (group, _): Channel) -> Option<u32> {
        self.app.link.lock().view_for(group, &self.did)?.epoch()
    }

    /// Whether a channel's read mark has passed a post.
    pub(in crate::web) fn has_read(&self, channel: Channel, (epoch, index): (u32, u32)) -> bool {
        let mark = self.state.lock().marks.get(&channel).copied();
        mark.is_some_and(|it| (it.epoch, it.posts) > (epoch, index))
    }

    pub(in crate::web) fn level(&self, group: GroupId, channel: EditId) -> NotifyLevel {
        self.state.lock().level(group, channel)
    }

    pub(in crate::web) fn blocked(&self) -> BTreeSet<Did> {
        self.state.lock().blocked.clone()
    }

    pub(super) fn blocks_any(&self) -> bool {
        !self.state.lock().blocked.is_empty()
    }

    pub(super) fn blocks(&self, did: &Did) -> bool {
        self.state.lock().blocked.contains(did)
    }

    /// No channel is in sight.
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
    fn level(&self, group: GroupId, channel: EditId) -> NotifyLevel {
        if group.is_channel() && Within::reports(channel.founded_group()).channel == channel {
            return NotifyLevel::All;
        }
        self.levels
            .get(&(group, channel))
            .copied()
            .unwrap_or_default()
    }

    fn set(&mut self, channel: Channel, mark: ReadMark) {
        self.marks.insert(channel, mark);
        self.unsaved.insert(channel, mark);
    }

    /// Moves a channel's mark on to so many `posts`, if the last of them is at hand.
    fn pass(&mut self, view: &View, key: Channel, posts: u32) -> Option<()> {
        let (epoch, channel) = (view.epoch()?, key.1);
        let time_ms = match posts.checked_sub(1) {
            Some(index) => wrapper(view, PostAt { channel, index })?.time_ms,
            None => 0,
        };
        let mark = ReadMark {
            epoch,
            posts,
            time_ms,
        };
        let is_further = |old: &ReadMark| old.epoch != epoch || old.posts < posts;
        (self.marks.get(&key).is_none_or(is_further)).then(|| self.set(key, mark))
    }

    fn has_seen(&self, post @ (channel, epoch, index): ReadReply) -> bool {
        let mark = self.marks.get(&channel);
        mark.is_some_and(|it| it.epoch == epoch && index < it.posts) || self.replies.contains(&post)
    }

    fn see(&mut self, channel: Channel, epoch: u32, indexes: impl Iterator<Item = u32>) {
        for post in indexes.map(|index| (channel, epoch, index)) {
            if !self.has_seen(post) {
                self.replies.insert(post);
                self.unsaved_replies.push(post);
            }
        }
    }

    /// Takes in what the browser says is read in a place.
    fn take_in(&mut self, view: &View, place: &Place) -> Option<()> {
        let (number, _) = view.core()?.channel(&place.channel?)?;
        let count = view.page(PageKey::Count(number)).ok()?.count()?;
        let channel = (place.group?, number);
        let seen = place.seen.split(',').filter_map(|it| it.parse().ok());
        self.see(channel, view.epoch()?, seen.filter(|it| *it < count));
        let read = place.read?.min(count);
        let mark = self.mark(view, channel, count, &mut Vec::new());
        (mark < Some(read)).then(|| self.pass(view, channel, read))?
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
        let Some(epoch) = view.epoch().filter(|epoch| *epoch != mark.epoch) else {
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
    /// What is unread in each channel of a group, by number, with the private ones that the member sees.
    pub(in crate::web) fn unread_with_private(&self, group: GroupId) -> Vec<Unread> {
        let mut unread = self.unread(group);
        let logs = {
            let mut link = self.app.link.lock();
            let core = link.view_for(group, &self.me.did).and_then(View::core);
            let channels = core.into_iter().flat_map(|it| &it.channels);
            let mut logs = Vec::from_iter(channels.map(|it| it.private_log(group)));
            for log in &mut logs {
                log.take_if(|it| link.view_for(*it, &self.me.did).is_none());
            }
            logs
        };
        for (unread, log) in unread.iter_mut().zip(logs) {
            *unread = Unread {
                counted_at: unread.counted_at,
                ..log.and_then(|it| self.unread(it).pop()).unwrap_or(*unread)
            };
        }
        unread
    }

    /// How many reports by others are open in a group. No read mark ever passes one.
    pub(in crate::web) fn open_reports(&self, group: GroupId) -> u32 {
        let log = Within::reports(group).log();
        let is_held = {
            let (link, did) = (&mut self.app.link.lock(), &self.me.did);
            let core = link.view_for(group, did).and_then(View::core);
            core.is_some_and(|it| it.has_reports) && link.view_for(log, did).is_some()
        };
        // Until the first report there is no such log, and a page would wait for it for ever.
        if !is_held {
            return 0;
        }
        self.unread(log).pop().map_or(0, |it| it.posts)
    }

    /// What is unread in each channel of one log, by number.
    pub(in crate::web) fn unread(&self, group: GroupId) -> Vec<Unread> {
        let mentions = &self.mentions(group);
        let (did, names) = (self.me.did, mentions.version());
        let mut link = self.app.link.lock();
        let Some(view) = link.view_for(group, &did) else {
            return Vec::new();
        };
        let channels = view.core().map_or(0, |core| core.channels.len());
        let channels = 0..channels as ChannelNo;
        link.client().attend(group);
        let counts = Vec::from_iter(channels.clone().map(|it| link.client().count(group, it)));
        let is_online = link.trouble().is_none();
        let Some((view, core)) = link
            .view_for(group, &did)
            .and_then(|it| Some((it, it.core()?)))
        else {
            return Vec::new();
        };
        let mut state = self.tab.reading.state.lock();
        let counted_at = view.place();
        let mut pages = Vec::from_iter(channels.clone().map(PageKey::Count));
        let levels = Vec::from_iter(core.channels.iter().map(|it| state.level(group, it.id)));
        let mut counted = state.counted.remove(&group).unwrap_or_default();
        if counted.review(view, core) {
            let watches = state.watches.iter_mut().filter(|it| it.0.0 == group);
            watches.for_each(|(_, watch)| watch.doubt());
        }
        // A block concerns someone's posts, and not what they report.
        let blocked = match core.within.is_some_and(|it| it.is_reports()) {
            true => BTreeSet::new(),
            false => state.blocked.clone(),
        };
        let mut read_replies = HashMap::<Channel, usize>::new();
        for (channel, ..) in &state.replies {
            *read_replies.entry(*channel).or_default() += 1;
        }
        let gather = |(channel, count): (_, Option<u32>)| {
            let (state, count) = (&mut *state, count?);
            let mark = state.mark(view, (group, channel), count, &mut pages);
            let unread = mark.unwrap_or(0)..count;
            let watch = state.watches.entry((group, channel)).or_default();
            if view.page(PageKey::Count(channel)).is_err() {
                // It is a summary's count, and there are no posts to look at yet.
                return Some((
                    (COUNTED.min(unread.len() as u32), None),
                    Vec::new(),
                    Lacks::default(),
                ));
            }
            let (due, epoch) = (
                watch.due(view, channel, names, unread.clone()),
                view.epoch()?,
            );
            let is_unseen = |index| !state.replies.contains(&((group, channel), epoch, index));
            let mut lacks = Lacks::default();
            let clue = |index| {
                (
                    index,
                    watch.clue(view, PostAt { channel, index }, &did, &blocked, &mut lacks),
                )
            };
            let clues = Vec::from_iter(due.into_iter().filter(|&it| is_unseen(it)).map(clue));
            let counts =
                |index, owner: &Did| *owner != did && !blocked.contains(owner) && is_unseen(index);
            let grounds = Grounds {
                unread: unread.clone(),
                marks: view.last_change(PageKey::Marks(channel, 0)),
                read_replies: read_replies.get(&(group, channel)).map_or(0, |it| *it),
            };
            let known = counted
                .channels
                .get(&channel)
                .filter(|it| it.0 == grounds)
                .map(|it| it.1);
            let posts = known.unwrap_or_else(|| {
                let tally = counted.tallies.entry(channel).or_default();
                let (posts, is_sure) = tally.count(view, channel, unread, counts, &mut pages);
                counted
                    .channels
                    .extend(is_sure.then_some((channel, (grounds, posts))));
                posts
            });
            pages.extend(lacks.pages.iter().take(LACKING_PAGES));
            Some((posts, clues, lacks))
        };
        let gathered = Vec::from_iter(channels.clone().zip(counts).map(gather));
        state.counted.insert(group, counted);
        let mut lacking = 0;
        pages.retain(|key| {
            let is_held = view.page(*key).is_ok();
            lacking += usize::from(!is_held);
            is_held || lacking <= PAGES
        });
        self.note_loading(!link.client().load(group, &pages) && is_online);
        let mut seek = |(posts, clues, lacks): (_, _, Lacks)| {
            let nowhere = match lacks.bodies.is_empty() {
                true => Vec::new(),
                false => link.client().seek(group, 0, &lacks.bodies),
            };
            let waiting = lacks.pageless + nowhere.into_iter().filter(|it| !it).count();
            self.note_loading(waiting > 0 && is_online);
            (posts, clues, waiting)
        };
        let gathered = Vec::from_iter(gathered.into_iter().map(|it| it.map(&mut seek)));
        drop((state, link));

        let count = |(channel, gathered): (_, Option<(Count, Vec<_>, _)>), level| {
            let ((posts, newest), clues, waiting) = gathered?;
            let judge = |(index, clue)| (index, is_for(clue, mentions));
            let answers = Vec::from_iter(clues.into_iter().map(judge));
            let mut state = self.tab.reading.state.lock();
            let watch = state.watches.get_mut(&(group, channel))?;
            let mentions = watch.keep(answers, waiting);
            let newest_alert = match level {
                NotifyLevel::All => newest,
                NotifyLevel::Mentions => watch.found().next_back(),
                NotifyLevel::Muted => None,
            };
            Some(Unread {
                posts,
                mentions,
                level,
                newest_alert,
                counted_at,
            })
        };
        let none = |level| Unread {
            level,
            counted_at,
            ..Unread::default()
        };
        let unread = channels.zip(gathered).zip(levels);
        unread
            .map(|(it, level)| count(it, level).unwrap_or(none(level)))
            .collect()
    }
}
