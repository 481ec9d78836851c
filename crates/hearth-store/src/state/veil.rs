//! Keeping what a command has changed from readers, until the replicas have agreed on it.
//!
//! A command changes a group in place, so it first keeps whatever a reader could see of each row.
//! Readers look there before they look at the group, and so never wait.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use hearth_core::page::{Mark, Wrapper};
use hearth_core::proof::LogTree;
use hearth_core::rules::{Barred, Decided, MemoKey};
use hearth_core::{Blob, Did, EditId, GroupId, Hash, MemberNo, Page, PageKey, PostAt, PublicKey};

use super::Shard;
use super::digest::ROWS_SINCE_RULES;
use super::group::Group;
use super::lost_pages::is_blank;
use super::shard::Live;

/// Which of a shard's commands are hidden, by their indexes in its log.
#[derive(Default)]
pub(super) struct Veil {
    /// The one that runs are admitted under. With none, they show at once.
    pub(super) command: Option<u64>,
    /// Each hidden command, once with each group that it has touched.
    pub(super) touched: VecDeque<(u64, GroupId)>,
    /// The commands after this one may yet be replaced, so no reader sees them.
    pub(super) committed: u64,
    agreed: u64,
    /// Up to here the state cannot be seen as it was, so nothing is read until this is agreed.
    unchecked: u64,
}

impl Veil {
    pub(super) fn is_readable(&self) -> bool {
        self.agreed >= self.unchecked
    }
}

/// What one hidden command has overwritten in one group.
#[derive(Default)]
pub(super) struct Before {
    pub(super) command: u64,
    pub(super) log: LogTree,
    /// All pages but timelines and marks, which are large and change in nearly every command.
    pub(super) pages: HashMap<PageKey, Arc<Page>>,
    /// The timelines that it has added to. They only grow, and their rows are numbered.
    pub(super) timelines: Vec<PageKey>,
    pub(super) marks: HashMap<PostAt, Option<Box<Mark>>>,
    /// The places in the open sheaf of the verdicts that it has added.
    pub(super) verdicts: Range<usize>,
    pub(super) overruled: HashMap<EditId, Option<Decided>>,
    pub(super) members: HashMap<Did, Option<MemberNo>>,
    /// Whether memory had each tombstone.
    pub(super) tombstones: HashMap<(Did, Barred), bool>,
    /// What memory had of each memo.
    pub(super) memos: HashMap<MemoKey, Option<Option<Blob>>>,
}

impl Before {
    pub(super) fn has_added(&self, verdict: Option<usize>) -> bool {
        verdict.is_some_and(|place| self.verdicts.contains(&place))
    }
}

/// What a reader may see of a group's memory. Whatever it lacks is as the newest flush has it.
#[derive(Clone, Copy)]
pub(super) struct Seen<'a> {
    pub(super) group: &'a Group,
    /// The hidden commands up to this one are seen all the same.
    pub(super) sees_up_to: u64,
}

impl<'a> Seen<'a> {
    /// What the first hidden command that overwrote something has kept of it.
    fn kept<T>(self, of: impl FnMut(&'a Before) -> Option<T>) -> Option<T> {
        let hidden = self.group.hidden.iter();
        hidden
            .skip_while(|it| it.command <= self.sees_up_to)
            .find_map(of)
    }

    pub(super) fn log(self) -> &'a LogTree {
        self.kept(|it| Some(&it.log)).unwrap_or(&self.group.log)
    }

    pub(super) fn page(self, key: &PageKey) -> Option<Arc<Page>> {
        let kept = self.kept(|it| it.pages.get(key).cloned());
        let mut page = kept.or_else(|| Some(self.group.pages.peek(key)?.share()))?;
        let head = self.log().seq();
        if matches!(&*page, Page::Timeline(rows) if rows.last().is_some_and(|it| it.seq > head))
            && let Page::Timeline(rows) = Arc::make_mut(&mut page)
        {
            rows.retain(|it| it.seq <= head);
        }
        if let PageKey::Marks(..) = key {
            self.take_back_marks(*key, &mut page);
        }
        Some(page)
    }

    /// Gives each mark of a page what the first hidden command that changed it has kept.
    fn take_back_marks(self, key: PageKey, page: &mut Arc<Page>) {
        let mut kept = Vec::new();
        self.kept(|it| {
            kept.extend(
                it.marks
                    .iter()
                    .filter(|(at, _)| PageKey::marks(**at) == key),
            );
            None::<()>
        });
        if !kept.is_empty()
            && let Page::Marks(rows) = Arc::make_mut(page)
        {
            for (at, mark) in kept.into_iter().rev() {
                let start = rows.partition_point(|it| it.index < at.index);
                let end = rows.partition_point(|it| it.index <= at.index);
                rows.splice(start..end, mark.as_deref().cloned());
            }
        }
    }

    /// The wrapper of a post that is known to be shown.
    pub(super) fn wrapper(self, at: PostAt) -> Option<Wrapper> {
        let page = self.group.pages.peek(&PageKey::timeline(at))?.page();
        page.wrapper(at).filter(|_| !is_blank(page)).cloned()
    }

    pub(super) fn mark(self, at: PostAt) -> Option<Option<Mark>> {
        let kept = self.kept(|it| Some(it.marks.get(&at)?.as_deref()));
        let held = || Some(self.group.pages.peek(&PageKey::marks(at))?.page().mark(at));
        kept.or_else(held).map(|it| it.cloned())
    }

    /// The core, which is not copied.
    pub(super) fn core(self) -> Option<&'a Page> {
        let kept = self.kept(|it| it.pages.get(&PageKey::Core).map(|page| &**page));
        kept.or_else(|| Some(self.group.pages.peek(&PageKey::Core)?.page()))
    }

    pub(super) fn decided(self, id: &EditId) -> Option<Decided> {
        let place = self.group.verdicts.place_of(id);
        let kept = self.kept(|it| {
            (it.overruled.get(id).copied()).or_else(|| it.has_added(place).then_some(None))
        });
        kept.unwrap_or_else(|| self.group.decided(id))
    }

    pub(super) fn member(self, did: &Did) -> Option<Option<MemberNo>> {
        let kept = self.kept(|it| it.members.get(did).copied());
        kept.or_else(|| Some(self.group.authors.peek(did)?.row.author.member))
    }

    /// It counts hidden commands too.
    pub(super) fn has_revoked(self, did: &Did) -> Option<bool> {
        Some(self.group.authors.peek(did)?.row.author.has_revoked)
    }

    /// It counts hidden commands too.
    pub(super) fn devices(self, did: &Did) -> Option<Vec<PublicKey>> {
        let known = &self.group.authors.peek(did)?.row.devices;
        Some(known.iter().map(|(key, _)| *key).collect())
    }

    pub(super) fn has_tombstone(self, key: &(Did, Barred)) -> bool {
        let kept = self.kept(|it| it.tombstones.get(key).copied());
        kept.unwrap_or_else(|| self.group.tombstones.peek(key).is_some())
    }

    pub(super) fn memo(self, key: &MemoKey) -> Option<Option<Blob>> {
        let kept = self.kept(|it| it.memos.get(key).cloned());
        kept.unwrap_or_else(|| self.group.memos.peek(key).cloned())
    }
}

impl Shard {
    /// Closes a copy that was just opened to readers, until what it has stored is [shown](Self::show).
    pub fn hide_stored(&self) {
        let mut live = self.live.lock();
        live.veil.unchecked = live.head.index;
    }

    /// Keeps it closed until it shows as much as `old` did, so that no reader sees the state go back.
    pub fn hide_until_level_with(&self, old: &Self) {
        let shown = old.live.lock().veil.agreed;
        let veil = &mut self.live.lock().veil;
        veil.unchecked = veil.unchecked.max(shown);
    }

    /// Hides the runs that are admitted from now on, as those of the command at `index`.
    pub fn hide_command(&self, index: u64) {
        let veil = &mut self.live.lock().veil;
        (veil.command, veil.committed) = (Some(index), veil.committed.max(index));
    }

    /// The same for one that is not yet committed, which even [unagreed](Self::unagreed_group) readers do not see.
    pub fn hide_early_command(&self, index: u64) {
        self.live.lock().veil.command = Some(index);
    }

    /// The commands up to `index` are committed.
    pub fn note_committed(&self, index: u64) {
        let veil = &mut self.live.lock().veil;
        veil.committed = veil.committed.max(index);
    }

    /// Stops hiding the commands up to `index`. Unless they are agreed, nothing can be read until
    /// they are shown again as such.
    pub fn show(&self, index: u64, is_agreed: bool) {
        let _freed_with_no_lock = self.live.lock().show(index, is_agreed);
    }

    /// Whether all that it has stored, or could no longer hide, is agreed.
    pub fn is_readable(&self) -> bool {
        self.live.lock().veil.is_readable()
    }
}

impl Live {
    fn show(&mut self, index: u64, is_agreed: bool) -> Vec<Before> {
        let veil = &mut self.veil;
        match is_agreed {
            true => veil.agreed = veil.agreed.max(index),
            false => veil.unchecked = veil.unchecked.max(index),
        }
        let mut waste = Vec::new();
        while let Some((_, id)) = veil.touched.pop_front_if(|(at, _)| *at <= index) {
            let group = self.groups.get_mut(&id);
            waste.extend(group.and_then(|it| it.hidden.pop_front_if(|it| it.command <= index)));
        }
        waste
    }

    /// Prepares for a checkpoint, which stores even what is hidden.
    pub(super) fn unveil(&mut self, shard: &Shard) {
        if let Some(&(index, _)) = self.veil.touched.back() {
            self.show(index, false);
        }
        // Releases with earlier rules stored no sum, and replicas may have left them at different checkpoints.
        if self.progress.rules < ROWS_SINCE_RULES {
            *shard.space.results.lock() = Hash([0; 32]);
        }
    }
}
