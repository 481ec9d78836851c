//! Applying a post that was committed before anyone knew that its page is lost.
//!
//! No replica may pass over the post, since one that had the page in memory may have acknowledged it.
//! But no verdict depends on a timeline page, and its row holds only its entries' numbers. So once every
//! node has said that it lacks the block, the post is added to a *blank*: a page with the right numbers
//! and nothing else. No reader is given a blank. The state's root has the hash of no bytes in its place,
//! so every other page is proved as before, and reads of this one go on failing. If the block comes back,
//! the page is read again at once. The group's next checkpoint puts it back under the root, which is then
//! again what a replay of the log gives.

use std::sync::Arc;

use hearth_core::page::Wrapper;
use hearth_core::{ChannelNo, Cid, Did, EditId, Page, PageKey, PublicKey, Seq};

use super::keys::GroupNo;
use super::space::Space;
use super::stored::Stored;
use super::{GroupReader, Shard};
use crate::Error;

/// The time of a blank's posts, which no entry has.
const NEVER_MS: u64 = u64::MAX;

pub(super) fn is_blank(page: &Page) -> bool {
    matches!(page, Page::Timeline(rows) if rows.first().is_some_and(|it| it.time_ms == NEVER_MS))
}

fn blank(seqs: Vec<Seq>) -> Page {
    let wrapper = |seq| Wrapper {
        seq,
        time_ms: NEVER_MS,
        id: EditId(Default::default()),
        owner: Did::of(&PublicKey(Default::default())),
        cid: Cid::of(&[]),
        size: 0,
        parent: None,
    };
    Page::Timeline(seqs.into_iter().map(wrapper).collect())
}

/// Puts the real page among a flush's changed `pages` for each of a group's `blanks` whose blocks are
/// back, and lists the blanks that are left or new.
pub(super) fn fill_blanks(
    stored: &Stored,
    pages: &mut Vec<(PageKey, Arc<Page>)>,
    blanks: &mut Vec<(ChannelNo, u32)>,
) -> Result<(), Error> {
    for (key, page) in pages.iter() {
        if let PageKey::Timeline(channel, number) = *key {
            blanks.retain(|it| *it != (channel, number));
            blanks.extend(is_blank(page).then_some((channel, number)));
        }
    }
    for (channel, number) in std::mem::take(blanks) {
        let key = PageKey::Timeline(channel, number);
        let Some(mut real) = unless_bad(stored.page(key).map(Some))? else {
            blanks.push((channel, number));
            continue;
        };
        // What was added to a blank since the last flush is real.
        if let Some((_, changed)) = pages.extract_if(.., |it| it.0 == key).next()
            && let (Page::Timeline(rows), Page::Timeline(all)) =
                (Arc::make_mut(&mut real), &*changed)
        {
            rows.extend(all.iter().skip(rows.len()).cloned());
        }
        pages.push((key, real));
    }
    Ok(())
}

impl Space {
    /// A stored page, or its blank if it is lost.
    pub(super) fn page_to_change(&self, group: GroupNo, key: PageKey) -> Result<Arc<Page>, Error> {
        let stored = self.stored(group);
        let is_lost = || (self.lost_pages.get()).is_some_and(|lost| lost.contains(&(group, key)));
        match stored.page(key) {
            Err(Error::Damaged(_)) if is_lost() => Ok(Arc::new(blank(stored.timeline_seqs(key)?))),
            page => page,
        }
    }
}

impl GroupReader {
    /// Puts the real page in the place of a blank, which fails unless its blocks are back. The stored
    /// page would not do, since it lacks the posts that are not flushed yet.
    pub(super) fn fill_in(&self, key: PageKey, page: &mut Arc<Page>) -> Result<(), Error> {
        if is_blank(page)
            && let Page::Timeline(rows) = &**page
        {
            let entries = self.entries(&Vec::from_iter(rows.iter().map(|it| it.seq)))?;
            let mut real = Page::empty(key);
            entries.iter().for_each(|entry| real.apply(key, entry));
            *page = Arc::new(real);
        }
        Ok(())
    }
}

impl Shard {
    /// Has this copy, which was just opened on the files of `old`, go on without the pages that need the
    /// blocks which `old` has written off, and without [the groups](super::stopped) that need their rows.
    pub(super) fn give_up_pages(&self, old: &Self) -> Result<(), Error> {
        let (space, mut lost) = (&self.space, Vec::new());
        *space.flaw.lock() = old.flaw();
        space.holes.lock().clone_from(&old.space.holes.lock());
        self.write_off(true);
        for group in unless_bad(self.groups())? {
            if let Some(row) = unless_bad(space.group(&space.rows(), &group))? {
                let pages = unless_bad(self.unreadable_pages(&space.stored(row.number)))?;
                lost.extend(pages.into_iter().map(|(key, _)| (row.number, key)));
            }
        }
        // Applying would stop at the same edit again.
        if !self.stop_groups(old)? && old.space.lost_pages.get() == Some(&lost) {
            return Err(Error::Damaged("an edit needs what no node has"));
        }
        space.lost_pages.get_or_init(|| lost);
        Ok(())
    }
}

/// Bad rows hide the pages of their groups, which are stopped if an edit needs them.
fn unless_bad<T: Default>(read: Result<T, Error>) -> Result<T, Error> {
    match read {
        Err(Error::Damaged(_)) => Ok(T::default()),
        read => read,
    }
}
