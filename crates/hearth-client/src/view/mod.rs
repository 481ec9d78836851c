//! Part of a group's state, all of it as of one number.

mod barred;
mod bodies;
mod history;
mod pages;
mod parts;
mod pool;
mod recent;
mod saved;
mod unjudged;

use std::ops::Range;

use bytes::BytesMut;
use hearth_core::log::frame::{Incoming, follows};
use hearth_core::log::seen::Seen;
use hearth_core::page::{Core, Mark, PAGE_ROWS, Reactor, Wrapper};
use hearth_core::proof::Proven;
use hearth_core::wire::PostView;
use hearth_core::wire::call::{BodyRef, PlacedBody};
use hearth_core::{
    Blob, ChannelNo, Cid, Did, EditId, Effect, GroupId, Hash, Page, PageKey, Place, PostAt,
    PostUri, PublicKey, Seq, limits,
};

pub(crate) use self::barred::Barred;
pub use self::barred::Directives;
pub(crate) use self::bodies::Bodies;
use self::history::History;
use self::pages::Pages;
pub use self::parts::Changes;
pub use self::pool::PagePool;
use self::recent::Recent;
pub(crate) use self::saved::Rationing;
use self::unjudged::Unjudged;
use crate::Applied;

/// A view lacks a page that it takes to answer. The answer is then unknown, and never "no": the caller
/// [fetches](crate::Client::load) the page and waits, or says that it does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unheld;

/// The pages and bodies of a group that a reader holds. Whether it is fresh is for the
/// [`Client`](crate::Client::status) to say.
#[derive(Clone, Debug)]
pub struct View {
    pub(crate) group: GroupId,
    /// The key that the group's founding entry names, once that is known.
    pub(crate) host: Option<PublicKey>,
    /// The epoch of the frames and checkpoints so far.
    pub(crate) epoch: Option<u32>,
    /// The header of the newest frame or view, which proves that the host had these entries.
    pub(crate) seen: Option<Seen>,
    pub(crate) unjudged: Unjudged,
    pub(crate) seq: Seq,
    /// Where it last began anew. It has applied every entry after this one.
    began: Seq,
    /// The caller hears of every retraction by its own members after this entry, by frames or by summaries.
    pub(crate) heard_since: Seq,
    pub(crate) rationing: Rationing,
    /// The last entry that may have changed a hidden member's row in a reactors page.
    recounted: Seq,
    /// Whether an earlier release kept it, which passed over what its rules lacked. It must then be loaded anew.
    pub(crate) is_suspect: bool,
    /// The pages of that earlier view, until they and their bodies have all been fetched again.
    pub(crate) to_regain: Vec<PageKey>,
    /// The channels that are followed; all, if `None`.
    pub(crate) channels: Option<Vec<ChannelNo>>,
    /// Absent once a channel has been left out.
    pub(crate) history: Option<History>,
    pub(crate) pages: Pages,
    pub(crate) bodies: Bodies,
    pub(crate) recent: Recent,
    /// The client lends these to the view that it follows. They are not saved with it.
    pub(crate) barred: Barred,
    /// What the caller has on disk, if it came from this view.
    pub(crate) stored: Option<parts::Stored>,
}

impl View {
    /// The view before entry 1.
    pub(crate) fn new(group: GroupId) -> Self {
        Self {
            group,
            host: None,
            epoch: None,
            seen: None,
            unjudged: Unjudged::default(),
            seq: 0,
            began: 0,
            heard_since: 0,
            rationing: Rationing::default(),
            recounted: 0,
            is_suspect: false,
            to_regain: Vec::new(),
            channels: None,
            history: Some(History::default()),
            pages: Pages::default(),
            bodies: Bodies::default(),
            recent: Recent::default(),
            barred: Barred::default(),
            stored: None,
        }
    }

    /// The last entry that the view accounts for.
    pub fn seq(&self) -> Seq {
        self.seq
    }

    /// The epoch that the view's number belongs to, once it has any entry.
    pub fn epoch(&self) -> Option<u32> {
        self.epoch
    }

    /// The place of [`View::seq`], once the view has any entry.
    pub fn place(&self) -> Option<Place> {
        let (epoch, seq) = (self.epoch?, self.seq);
        Some(Place { epoch, seq })
    }

    /// Whether `place` is of the view's epoch, and the view has skipped no entry after it.
    pub fn is_unbroken_since(&self, place: Option<Place>) -> bool {
        place.is_some_and(|place| Some(place.epoch) == self.epoch && place.seq >= self.began)
    }

    /// Whether `place` is of the view's epoch, and no retraction after it by a member who is
    /// [held](crate::Client::hold) here goes untold.
    pub fn has_heard_since(&self, place: Option<Place>) -> bool {
        place.is_some_and(|place| Some(place.epoch) == self.epoch && place.seq >= self.heard_since)
    }

    pub(crate) fn began(&self) -> Seq {
        self.began
    }

    /// Whether no reaction that a ban hides was given or taken away after `place`.
    pub fn keeps_hidden_reactions_since(&self, place: Option<Place>) -> bool {
        self.is_unbroken_since(place) && place.is_some_and(|it| it.seq >= self.recounted)
    }

    /// The root of the log up to [`View::seq`], unless a channel has been left out.
    pub fn log_root(&self) -> Option<Hash> {
        self.history.as_ref().map(|history| history.tree().root())
    }

    /// The core, unless the view is still loading.
    pub fn core(&self) -> Option<&Core> {
        let core = self.pages.get(PageKey::Core)?.core();
        core.filter(|core| core.host.is_some())
    }

    /// A page. One that has no rows is empty, and not unheld.
    pub fn page(&self, key: PageKey) -> Result<&Page, Unheld> {
        self.pages.get(key).ok_or(Unheld)
    }

    /// No entry after this one has changed a page, whether or not it is held. So what a caller has worked out
    /// from the page holds for as long as this and the epoch stay the same.
    pub fn last_change(&self, key: PageKey) -> Seq {
        self.pages.last_change(key).unwrap_or(self.seq)
    }

    /// No entry after this one has lifted a post's hiding.
    pub fn last_unhiding(&self) -> Seq {
        self.pages.reshown
    }

    /// Every page that is held, in no order. What is on none of them may still exist.
    pub fn pages(&self) -> impl Iterator<Item = (PageKey, &Page)> {
        self.pages.iter()
    }

    /// A post's wrapper and its mark, if it exists.
    pub fn marked(&self, at: PostAt) -> Result<Option<(&Wrapper, Option<&Mark>)>, Unheld> {
        let wrapper = self.page(PageKey::timeline(at))?.wrapper(at);
        let mark = self.page(PageKey::marks(at))?.mark(at);
        Ok(wrapper.map(|wrapper| (wrapper, mark)))
    }

    /// This version of a post's body, if it is held. The caller checks that it may be shown.
    pub fn body(&self, BodyRef { uri, cid }: BodyRef) -> Option<Blob> {
        (self.bodies.get(&uri.post)).filter(|body| Cid::of(body) == cid)
    }

    /// A post, if it exists. It is [`uncounted`](PostView::uncounted) if it needs reactors pages that are not held.
    pub fn post(&self, at: PostAt) -> Result<Option<PostView>, Unheld> {
        self.post_with(at, |_| None)
    }

    /// The same, where `reactors` may stand in for the reactors pages that are not held.
    pub fn post_with<'a>(
        &'a self,
        at: PostAt,
        reactors: impl Fn(PageKey) -> Option<&'a Page>,
    ) -> Result<Option<PostView>, Unheld> {
        let page = |key| self.pages.get(key).or_else(|| reactors(key));
        let Some((wrapper, mark)) = self.marked(at)? else {
            return Ok(None);
        };
        let mut post = PostView::new(at, wrapper, mark, self.core().ok_or(Unheld)?, page);
        if let Some(body) = self.bodies.get(&wrapper.id) {
            post.fill(body);
        }
        Ok(Some(post))
    }

    /// The newest `limit` posts of a channel, or the newest below the index `before`, oldest first.
    /// They end early at a page that is not held.
    pub fn posts(&self, channel: ChannelNo, before: Option<u32>, limit: u32) -> Vec<PostView> {
        let indexes = self.indexes(channel, before, limit).unwrap_or_default();
        let newest_first = indexes.rev().map(|index| PostAt { channel, index });
        let mut posts: Vec<_> = newest_first.map_while(|at| self.post(at).ok()?).collect();
        posts.reverse();
        posts
    }

    /// The pages that [`View::posts`] reads, as far as that can be told without the channel's count.
    pub(crate) fn pages_for(
        &self,
        channel: ChannelNo,
        before: Option<u32>,
        limit: u32,
    ) -> Vec<PageKey> {
        let indexes = self.indexes(channel, before, limit);
        let indexes = indexes.unwrap_or_else(|| below(before.unwrap_or(0), limit));
        let mut keys = vec![PageKey::Count(channel)];
        if !indexes.is_empty() {
            for page in indexes.start / PAGE_ROWS..=(indexes.end - 1) / PAGE_ROWS {
                keys.push(PageKey::Timeline(channel, page));
                keys.push(PageKey::Marks(channel, page));
            }
        }
        keys
    }

    /// How many of those posts one window takes, and the further pages that their counts of
    /// reactions depend on, by the marks that are held.
    pub(crate) fn countable(
        &self,
        channel: ChannelNo,
        before: Option<u32>,
        limit: u32,
    ) -> (u32, Vec<PageKey>) {
        let Some(core) = self.core().filter(|core| !core.hidden.is_empty()) else {
            return (limit, Vec::new());
        };
        let of_post = |index| {
            let at = PostAt { channel, index };
            let mark = self.marked(at).ok().and_then(|it| it?.1);
            mark.map_or_else(Vec::new, |mark| mark.hidden_reactor_pages(at, core))
        };
        let indexes = self.indexes(channel, before, limit).unwrap_or_default();
        let (taken, keys) = Reactor::pages_to_read(indexes.rev().map(of_post));
        (taken as u32, keys)
    }

    /// How many of those posts one window has room for, by the pages that are held, in a view that
    /// keeps this many bytes of bodies. A larger one would never settle.
    pub fn room_for(
        &self,
        channel: ChannelNo,
        before: Option<u32>,
        limit: u32,
        max_body_bytes: usize,
    ) -> u32 {
        let (limit, _) = self.countable(channel, before, limit);
        let mut room = max_body_bytes / 2;
        let indexes = self.indexes(channel, before, limit).unwrap_or_default();
        let too_old = indexes.rev().position(|index| {
            let cost = Bodies::cost(self.body_bytes(PostAt { channel, index }));
            room.checked_sub(cost).map(|left| room = left).is_none()
        });
        too_old.map_or(limit, |place| place as u32)
    }

    /// The size of the body that a post may show, whether or not that is held.
    pub(crate) fn body_bytes(&self, at: PostAt) -> usize {
        let content = || {
            let (wrapper, mark) = self.marked(at).ok()??;
            wrapper.showable(mark, self.core()?)
        };
        content().map_or(0, |it| it.size as usize)
    }

    fn indexes(&self, channel: ChannelNo, before: Option<u32>, limit: u32) -> Option<Range<u32>> {
        let count = self.pages.get(PageKey::Count(channel))?.count()?;
        Some(below(before.unwrap_or(count).min(count), limit))
    }

    /// Forgets all that is held, but not the number.
    pub(crate) fn clear(&mut self) {
        (self.pages, self.bodies) = (Pages::at(self.seq), Bodies::default());
        (self.history, self.recent, self.began) = (None, Recent::default(), self.seq);
        (self.is_suspect, self.stored, self.heard_since) = (false, None, self.seq);
    }

    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        let history = self.history.as_ref().map_or(0, History::size_bytes);
        history + self.pages.size_bytes() + self.bodies.size_bytes() + self.recent.size_bytes()
    }

    /// Lets go of what is oldest, until it takes about `max_bytes`. Pages and bodies each keep half of
    /// what the frames leave, or more if the other needs less.
    pub(crate) fn shrink(&mut self, max_bytes: usize) {
        self.recent.trim(max_bytes / 8);
        let room = max_bytes - self.recent.size_bytes();
        (self.pages).shrink(room - self.bodies.size_bytes().min(room / 2));
        (self.bodies).shrink(room - self.pages.size_bytes().min(room / 2));
    }

    /// Forgets all that is held but the core. The view has still skipped nothing.
    pub(crate) fn keep_only_core(&mut self) {
        let (core, marks) = (
            self.pages.get(PageKey::Core).cloned(),
            (self.began, self.heard_since),
        );
        self.clear();
        ((self.began, self.heard_since), self.to_regain) = (marks, Vec::new());
        if let Some(core) = core {
            self.pages.install(PageKey::Core, core, self.seq);
        }
    }

    /// Begins anew from these pages.
    pub(crate) fn rebase(&mut self, proven: Proven) {
        self.seq = proven.log.seq();
        if std::mem::replace(&mut self.epoch, proven.epoch) != proven.epoch {
            self.unjudged = Unjudged::default();
        }
        self.clear();
        self.history = self.channels.is_none().then(|| History::new(proven.log));
        // Before the first checkpoint there is no group yet, and entry 1 will open its pages.
        for (key, page) in proven.pages.into_iter().filter(|_| self.seq > 0) {
            self.pages.install(key, page, self.seq);
        }
        self.host = self.core().and_then(|core| core.host).or(self.host);
    }

    /// Keeps a body if it is that of a post which may be shown.
    pub(crate) fn take_body(
        &mut self,
        PlacedBody {
            at,
            bytes,
            uncached,
        }: PlacedBody,
    ) {
        if let Some(post) = self.shown_with(at, &bytes) {
            self.bodies.insert(post, &bytes, uncached);
        }
    }

    /// Moves here those of `earlier` that are of posts which may be shown. They are the first to give way.
    pub(crate) fn take_bodies_from(&mut self, earlier: &mut Bodies) {
        let mut taken = Bodies::default();
        let mut pages = Vec::from_iter(self.pages().filter_map(|(key, _)| match key {
            PageKey::Timeline(channel, n) => Some((n, channel)),
            _ => None,
        }));
        pages.sort_unstable();
        for (n, channel) in pages {
            for index in n * PAGE_ROWS..(n + 1) * PAGE_ROWS {
                let at = PostAt { channel, index };
                if let Ok(Some((&Wrapper { id, .. }, _))) = self.marked(at)
                    && let Some(bytes) = earlier.get(&id)
                {
                    earlier.remove(&id);
                    if !self.bodies.has(&id) && self.shown_with(at, &bytes).is_some() {
                        taken.add(id, &bytes, false);
                    }
                }
            }
        }
        self.bodies.put_behind(taken);
    }

    /// The post at a place, if it may be shown with these bytes as its body.
    fn shown_with(&self, at: PostAt, bytes: &[u8]) -> Option<EditId> {
        let (wrapper, mark) = self.marked(at).ok()??;
        let content = wrapper.showable(mark, self.core()?)?;
        let (owner, post) = (wrapper.owner, wrapper.id);
        (content.matches(bytes) && !self.is_barred(owner, post)).then_some(post)
    }

    /// Whether a page is of what the view follows, and is not held.
    pub(crate) fn lacks(&self, key: PageKey) -> bool {
        self.page(key).is_err() && follows(self.channels.as_deref(), key.channel())
    }

    pub(crate) fn is_barred(&self, owner: Did, post: EditId) -> bool {
        self.barred.contains(&PostUri { owner, post })
    }

    /// Takes over these bars. A view that was saved may be older than they are.
    pub(crate) fn set_barred(&mut self, barred: Barred) {
        (barred.retracted.iter()).for_each(|&post| _ = self.drop_body(post));
        self.barred = barred;
    }

    pub(crate) fn set_channels(&mut self, channels: Option<Vec<ChannelNo>>) {
        if channels != self.channels {
            self.pages.refilter(channels.as_deref(), self.seq);
            self.history = self.history.take().filter(|_| channels.is_none());
            self.channels = channels;
        }
    }

    /// Applies the next entry that this view follows. The caller's copy of its body is cut from `room`.
    pub(crate) fn apply(
        &mut self,
        Incoming { entry, bytes, body }: Incoming,
        room: &mut BytesMut,
    ) -> Applied {
        self.seq = entry.seq;
        if let Some(history) = &mut self.history {
            history.push(bytes);
        }
        self.pages.apply(&entry, self.channels.as_deref());
        let is_barred = |(post, _)| self.is_barred(entry.author, post);
        let body =
            body.filter(|_| self.barred.is_empty() || !entry.content().is_some_and(is_barred));
        match (&entry.effect, entry.content(), body) {
            (Effect::Post(_), _, Some(body)) => self.bodies.add(entry.id, body, false),
            (_, Some((post, _)), Some(body)) => self.bodies.insert(post, body, false),
            (Effect::Revise(revised), ..) => self.bodies.remove(&revised.post),
            (Effect::Retract { post, at: Some(_) } | Effect::Hide { post, on: true, .. }, ..) => {
                self.bodies.remove(post);
            }
            (Effect::Found { host, .. }, ..) => self.host = Some(*host),
            _ => {}
        }
        let is_hidden = || (self.core()).is_none_or(|core| core.hides(&entry.author).is_some());
        match &entry.effect {
            Effect::Hide {
                clears: Some(_), ..
            } => self.recounted = entry.seq,
            Effect::React(it) if it.overflow && is_hidden() => self.recounted = entry.seq,
            _ => {}
        }
        if let Some(owner) = entry.hides_all() {
            self.drop_bodies_of(owner);
        }
        let body = body.map(|body| {
            room.extend_from_slice(body);
            Blob(room.split().freeze())
        });
        Applied { entry, body }
    }

    fn wrappers(&self) -> impl Iterator<Item = &Wrapper> {
        self.pages.iter().flat_map(|(_, page)| match page {
            Page::Timeline(rows) => &rows[..],
            _ => &[],
        })
    }

    /// Drops a post's body, unless it is known to be someone else's. Returns whether one went.
    pub(crate) fn drop_body(&mut self, PostUri { owner, post }: PostUri) -> bool {
        let is_foreign = |it: &Wrapper| it.id == post && it.owner != owner;
        let goes = self.bodies.has(&post) && !self.wrappers().any(is_foreign);
        if goes {
            self.bodies.remove(&post);
        }
        goes
    }

    /// A body whose wrapper is not held may be anyone's, so it goes too.
    fn drop_bodies_of(&mut self, owner: &Did) {
        let others = self.wrappers().filter(|wrapper| wrapper.owner != *owner);
        let kept: foldhash::HashSet<_> = others.map(|wrapper| wrapper.id).collect();
        self.bodies.retain(|post| kept.contains(post));
    }
}

fn below(end: u32, limit: u32) -> Range<u32> {
    end.saturating_sub(limit.min(limits::CALL_ITEMS as u32))..end
}
