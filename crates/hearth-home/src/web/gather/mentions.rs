//! Which posts mention a tab's member.
//!
//! Looking through a text is slow, so it is done once for each, and never while the link is held.
//! Others' names are asked for only in a group where some post seems to mention the member.

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};

use hearth_client::{Unheld, View};
use hearth_core::page::{DisplayName, PAGE_ROWS};
use hearth_core::{Cid, GroupId, PageKey, Seq};

use super::Look;

use crate::web::mentions::Called;

/// In a group with no more pages of members than this, only those members' pages of names are asked for.
const MEMBER_PAGES: usize = 2;
/// Answers that are kept for one group.
const KEPT: usize = 4096;

/// What a tab has found out in one group.
#[derive(Default)]
pub(in crate::web) struct Found {
    called: Called,
    /// A hash of the names that `called` was made from.
    names: u64,
    /// It rises whenever `called` changes.
    version: u64,
    others: Others,
    rivals: Rivals,
    answers: HashMap<Cid, bool>,
}

/// The names that begin with the member's. They are kept, so that the view need not keep all pages of names.
#[derive(Default)]
struct Rivals {
    /// The epoch, and the member's name.
    of: (Option<u32>, String),
    /// Those on each page, by its path, with the page's last change.
    pages: BTreeMap<u64, (Seq, Vec<DisplayName>)>,
}

/// How far others' names are known.
#[derive(Clone, Copy, Default, PartialEq)]
enum Others {
    #[default]
    Needless,
    Wanted,
    Held,
}

/// Answers for one group, during one rendering.
pub(in crate::web) struct Mentions<'a> {
    look: &'a Look<'a>,
    group: GroupId,
}

impl Look<'_> {
    pub(in crate::web) fn mentions(&self, group: GroupId) -> Mentions<'_> {
        let mentions = Mentions { look: self, group };
        mentions.with(|found| mentions.refresh(found));
        mentions
    }
}

impl Mentions<'_> {
    /// Answers hold for as long as this stays the same.
    pub(in crate::web) fn version(&self) -> u64 {
        self.with(|found| found.version)
    }

    /// Whether the post with this hash and text mentions the member, if that can be told yet.
    pub(in crate::web) fn in_post(&self, cid: Cid, text: &str) -> Option<bool> {
        self.with(|found| {
            if found.answer(cid, text) && found.others == Others::Needless {
                found.others = Others::Wanted;
                self.refresh(found);
            }
            Some(found.answer(cid, text)).filter(|&yes| !yes || found.others == Others::Held)
        })
    }

    fn with<T>(&self, work: impl FnOnce(&mut Found) -> T) -> T {
        work(self.look.tab.mentions.lock().entry(self.group).or_default())
    }

    /// Takes in the names as they are now.
    fn refresh(&self, found: &mut Found) {
        let (did, mut others) = (&self.look.me.did, Vec::new());
        let name = self.look.name_in(self.group, did);
        if found.others != Others::Needless {
            let is_all;
            (others, is_all) = self
                .rivals(&name, &mut found.rivals)
                .unwrap_or((Vec::new(), true));
            match is_all {
                true => found.others = Others::Held,
                false => self.look.note_loading(true),
            }
        }
        let mut hasher = DefaultHasher::new();
        (&name, &others).hash(&mut hasher);
        if std::mem::replace(&mut found.names, hasher.finish()) != found.names {
            let called = Called::new(did, &name, &others);
            if called != found.called {
                (found.called, found.version) = (called, found.version + 1);
                found.answers.clear();
            }
        }
    }

    /// The names that begin with the member's `own`, and whether no more are on their way.
    fn rivals(&self, own: &str, rivals: &mut Rivals) -> Option<(Vec<String>, bool)> {
        let (group, did) = (self.group, &self.look.me.did);
        let mut link = self.look.home.link.lock();
        let view = link.view_for(group, did)?;
        if std::mem::replace(&mut rivals.of, (view.epoch(), own.into())) != rivals.of {
            rivals.pages.clear();
        }
        let (mut wanted, mut changed) = (Vec::new(), Vec::new());
        for key in name_pages(view, view.core()?.known, &mut wanted) {
            let seq = view.last_change(key);
            if rivals.pages.get(&key.path()).is_none_or(|it| it.0 != seq) {
                match view.page(key) {
                    Ok(page) => changed.push((key, seq, page.names().to_vec())),
                    Err(Unheld) => wanted.push(key),
                }
            }
        }
        let is_all = link.client().load(group, &wanted) || link.trouble().is_some();
        drop(link);
        for (key, seq, mut rows) in changed {
            rows.retain(|row| Called::new(did, own, std::slice::from_ref(&row.name)).has_rivals());
            rows.shrink_to_fit();
            rivals.pages.insert(key.path(), (seq, rows));
        }
        let mut link = self.look.home.link.lock();
        let core = link.view_for(group, did)?.core()?;
        let rows = rivals.pages.values().flat_map(|it| &it.1);
        let shown = rows.filter(|row| core.hides(&row.did).is_none());
        Some((shown.map(|row| row.name.clone()).collect(), is_all))
    }
}

/// The pages that may have a name, in a group of `known` members. It adds those that it takes to tell to `wanted`.
fn name_pages(view: &View, known: u32, wanted: &mut Vec<PageKey>) -> Vec<PageKey> {
    if known as usize > MEMBER_PAGES * PAGE_ROWS as usize {
        return PageKey::all_names().collect();
    }
    wanted.extend((0..known.div_ceil(PAGE_ROWS)).map(PageKey::Members));
    let rows = (0..known).filter_map(|it| view.page(PageKey::member(it)).ok()?.member(it));
    rows.map(|row| PageKey::names(&row.did)).collect()
}

impl Found {
    fn answer(&mut self, cid: Cid, text: &str) -> bool {
        if self.answers.len() >= KEPT {
            self.answers.clear();
        }
        *(self.answers.entry(cid)).or_insert_with(|| self.called.in_post(text))
    }
}
