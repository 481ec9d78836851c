//! The pages that a view holds, and the recent entries that it has no page for.
//!
//! Every held page is as of the view's own number. A page that is not held can be taken in
//! as of `floor` or later, because `tail` has every entry since then that touches it: an
//! entry is left out only if its pages were held, and letting go of a page raises `floor` to its
//! last change.
//!
//! Many readers share a view, and together they may need more pages than it keeps. So a page that was lately
//! asked for stays, whatever the count, and only a bound on memory lets them push out each other's.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use hearth_core::log::frame::follows;
use hearth_core::page::PAGE_ROWS;
use hearth_core::{ChannelNo, Effect, Entry, Page, PageKey, Seq};

/// The most entries kept for pages that are not held.
const TAIL_ENTRIES: usize = 16_384;
/// How long a page is in use after it was asked for.
const IN_USE_MS: u64 = 15_000;
/// The most memory that pages may take because they are in use.
const IN_USE_BYTES: usize = 32 << 20;
/// How often a view that has too many for that reason looks for pages to let go of.
const RETRIM_MS: u64 = 1_000;

#[derive(Clone, Debug)]
struct Held {
    /// Other views may [share](super::PagePool) it.
    page: Arc<Page>,
    /// The page has been as it is since this number, at the latest.
    changed: Seq,
    /// When it was last read or changed, on the counter `uses`.
    used: u64,
    /// Until when it is in use.
    needed_ms: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Pages {
    held: HashMap<PageKey, Held>,
    tail: VecDeque<Entry>,
    floor: Seq,
    uses: u64,
    /// The number that it began at, and the last entry after that to change each [family](family_of) of pages.
    began: Seq,
    changes: HashMap<PageKey, Seq>,
    /// No entry after this one has lifted a hiding.
    pub(super) reshown: Seq,
    /// How many pages were left by the last trimming, and when that was.
    trimmed: (usize, u64),
}

impl Pages {
    /// No pages, in a view at `seq`.
    pub(crate) fn at(seq: Seq) -> Self {
        Self {
            floor: seq,
            began: seq,
            reshown: seq,
            ..Self::default()
        }
    }

    pub(crate) fn get(&self, key: PageKey) -> Option<&Page> {
        self.held.get(&key).map(|held| &*held.page)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (PageKey, &Page)> {
        self.held.iter().map(|(key, held)| (*key, &*held.page))
    }

    /// Each page, with a number that rises when it changes.
    pub(crate) fn versions(&self) -> impl Iterator<Item = (PageKey, Seq, &Page)> {
        (self.held.iter()).map(|(key, held)| (*key, held.changed, &*held.page))
    }

    /// The same, for putting equal pages in their places.
    pub(super) fn versions_mut(&mut self) -> impl Iterator<Item = (PageKey, Seq, &mut Arc<Page>)> {
        (self.held.iter_mut()).map(|(key, held)| (*key, held.changed, &mut held.page))
    }

    /// The page, if it has not changed after `seq`.
    pub(crate) fn as_of(&self, key: PageKey, seq: Seq) -> Option<&Page> {
        let held = self.held.get(&key).filter(|held| held.changed <= seq);
        held.map(|held| &*held.page)
    }

    /// The oldest number that a page can be brought up from.
    pub(crate) fn floor(&self) -> Seq {
        self.floor
    }

    /// No entry after this one has changed a page, whether or not it is held. Only some kinds have one.
    pub(crate) fn last_change(&self, key: PageKey) -> Option<Seq> {
        Some(*self.changes.get(&family_of(key)?).unwrap_or(&self.began))
    }

    /// Marks a page as in use. Returns whether it is held.
    pub(crate) fn need(&mut self, key: PageKey, now_ms: u64) -> bool {
        self.held
            .entry(key)
            .and_modify(|held| held.needed_ms = now_ms + IN_USE_MS);
        self.touch(key)
    }

    fn touch(&mut self, key: PageKey) -> bool {
        self.uses += 1;
        let held = self.held.get_mut(&key);
        held.map(|held| held.used = self.uses).is_some()
    }

    /// Takes in a page as of `seq`, which is between the floor and the view's number.
    pub(crate) fn install(&mut self, key: PageKey, mut page: Page, seq: Seq) {
        assert!(seq >= self.floor, "the tail reaches back to the page");
        if self.touch(key) {
            return;
        }
        let mut changed = seq;
        let since = self.tail.partition_point(|entry| entry.seq <= seq);
        for entry in self.tail.range(since..) {
            if entry.touches().contains(&key) {
                page.apply(key, entry);
                changed = entry.seq;
            }
        }
        let used = self.uses;
        self.held.insert(
            key,
            Held {
                page: page.into(),
                changed,
                used,
                needed_ms: 0,
            },
        );
    }

    /// Applies the next entry that a reader of `channels` gets.
    pub(crate) fn apply(&mut self, entry: &Entry, channels: Option<&[ChannelNo]>) {
        self.uses += 1;
        let followed = |key: &PageKey| follows(channels, key.channel());
        let count = match (&entry.effect, || self.get(PageKey::Core)?.core()) {
            (&Effect::Channel { channel, .. }, core) => core()
                .filter(|core| core.channels.len() == usize::from(channel))
                .map(|_| PageKey::Count(channel)),
            _ => None,
        };
        for key in entry.opens().into_iter().chain(count).filter(followed) {
            let held = Held {
                page: opened(key).into(),
                changed: entry.seq,
                used: self.uses,
                needed_ms: 0,
            };
            self.held.insert(key, held);
        }
        if matches!(entry.effect, Effect::Hide { on: false, .. }) {
            self.reshown = entry.seq;
        }
        let mut missed = false;
        for key in entry.touches().into_iter().filter(followed) {
            self.changes
                .extend(family_of(key).map(|it| (it, entry.seq)));
            match self.held.get_mut(&key) {
                Some(held) => {
                    Arc::make_mut(&mut held.page).apply(key, entry);
                    (held.changed, held.used) = (entry.seq, self.uses);
                }
                None => missed = true,
            }
        }
        if missed {
            if self.tail.len() == TAIL_ENTRIES
                && let Some(oldest) = self.tail.pop_front()
            {
                self.floor = self.floor.max(oldest.seq);
            }
            self.tail.push_back(entry.clone());
        }
    }

    /// Gives up on bringing pages up from before `seq`.
    pub(crate) fn raise_floor(&mut self, seq: Seq) {
        self.floor = self.floor.max(seq);
        let gone = self.tail.partition_point(|entry| entry.seq <= self.floor);
        self.tail.drain(..gone);
    }

    /// Keeps only what a reader of `channels` can keep up, from `seq` on.
    pub(crate) fn refilter(&mut self, channels: Option<&[ChannelNo]>, seq: Seq) {
        self.held.retain(|key, _| follows(channels, key.channel()));
        self.raise_floor(seq);
    }

    /// If there are more than `max` pages, lets go of the least recently used quarter. The core and
    /// the counts stay, and so do the pages in use.
    pub(crate) fn trim(&mut self, max: usize, now_ms: u64) {
        let (left, then_ms) = self.trimmed;
        let is_crowded = left > max - max / 8 && now_ms < then_ms + RETRIM_MS;
        if self.held.len() <= if is_crowded { left + max / 4 } else { max } {
            return;
        }
        let (mut loose, mut room_bytes) = (self.loose(), IN_USE_BYTES);
        loose.truncate(loose.len().saturating_sub(max - max / 4));
        for key in loose.into_iter().rev() {
            let in_use = self.held.get(&key).filter(|held| now_ms < held.needed_ms);
            match in_use.and_then(|held| room_bytes.checked_sub(size_bytes(&held.page))) {
                Some(rest) => room_bytes = rest,
                None => _ = self.let_go(key),
            }
        }
        self.trimmed = (self.held.len(), now_ms);
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let pages = self.held.values().map(|held| size_bytes(&held.page));
        pages.sum::<usize>() + self.tail.len() * size_of::<Entry>()
    }

    /// Lets go of the least recently used, until about `max_bytes` are left. Pages of members go last,
    /// since peers are known by them while the host is away.
    #[expect(clippy::indexing_slicing, reason = "the excess is part of the tail")]
    pub(crate) fn shrink(&mut self, max_bytes: usize) {
        let excess = (self.tail.len()).saturating_sub(max_bytes / 4 / size_of::<Entry>());
        if let Some(last) = excess.checked_sub(1) {
            self.raise_floor(self.tail[last].seq);
        }
        let (mut loose, mut bytes) = (self.loose(), self.size_bytes());
        loose.sort_by_key(|key| matches!(key, PageKey::Members(_)));
        for key in loose {
            if bytes > max_bytes {
                bytes -= size_bytes(&self.let_go(key));
            }
        }
        self.tail.shrink_to_fit();
        self.held.shrink_to_fit();
    }

    /// The pages that may go, least recently used first.
    fn loose(&self) -> Vec<PageKey> {
        let loose = (self.held.iter())
            .filter(|(key, _)| !matches!(key, PageKey::Core | PageKey::Count(_)))
            .map(|(key, held)| ((held.used, key.path()), *key));
        let mut loose: Vec<_> = loose.collect();
        loose.sort_unstable_by_key(|(age, _)| *age);
        loose.into_iter().map(|(_, key)| key).collect()
    }

    #[expect(clippy::expect_used, reason = "it was just listed")]
    fn let_go(&mut self, key: PageKey) -> Arc<Page> {
        let held = self.held.remove(&key).expect("just listed");
        self.raise_floor(held.changed);
        held.page
    }
}

/// The key under which a page's changes are noted, if they are. A channel's marks share one, so there are few.
fn family_of(key: PageKey) -> Option<PageKey> {
    match key {
        PageKey::Marks(channel, _) => Some(PageKey::Marks(channel, 0)),
        PageKey::Names(_) => Some(key),
        _ => None,
    }
}

/// About how much memory a page takes. Rows that own strings or lists count twice.
fn size_bytes(page: &Page) -> usize {
    fn room<T>(rows: &Vec<T>) -> usize {
        rows.capacity() * size_of::<T>()
    }
    let rows = match page {
        Page::Core(core) => size_of_val(&**core) + 2 * (room(&core.channels) + room(&core.roles)),
        Page::Count(_) => 0,
        Page::Members(rows) => room(rows),
        Page::Timeline(rows) => room(rows),
        Page::Reactors(rows) => room(rows),
        Page::AuditIndex(rows) => room(rows),
        Page::Marks(rows) => 2 * room(rows),
        Page::Names(rows) => 2 * room(rows),
        Page::Audit(rows) => 2 * room(rows),
    };
    rows + 2 * size_of::<(PageKey, Held)>()
}

/// An empty page. A channel that has filled one timeline page will fill the next, so that gets all
/// its room at once, and is not moved as it grows.
fn opened(key: PageKey) -> Page {
    match key {
        PageKey::Timeline(_, 1..) => Page::Timeline(Vec::with_capacity(PAGE_ROWS as usize)),
        _ => Page::empty(key),
    }
}
