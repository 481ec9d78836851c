//! Which posts mention a tab's member.
//!
//! Looking through a text is slow, so it is done once for each, and never while the link is held.
//! Others' names are asked for only in a group where some post seems to mention the member.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use hearth_core::page::PAGE_ROWS;
use hearth_core::{Cid, GroupId, Page, PageKey};

use super::Look;
use crate::views::names::held_names;
use crate::web::mentions::Called;

/// The pages of members whose names are asked for. Beyond them, the names that a view holds are those
/// of the authors who were shown, which are also the ones that the composer offers.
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
    answers: HashMap<Cid, bool>,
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
            (others, is_all) = self.others().unwrap_or_default();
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

    /// The names that the view holds, and whether no more are on their way.
    fn others(&self) -> Option<(Vec<String>, bool)> {
        let (group, did) = (self.group, &self.look.me.did);
        let mut link = self.look.home.link.lock();
        let view = link.view_for(group, did)?;
        let numbers = (0..view.core()?.known).step_by(PAGE_ROWS as usize);
        let pages = Vec::from_iter(numbers.take(MEMBER_PAGES).map(PageKey::member));
        let (mut members, mut names) = (Vec::new(), Vec::new());
        for (key, page) in view.pages() {
            match page {
                Page::Members(rows) if pages.contains(&key) => {
                    members.extend(rows.iter().map(|row| row.did));
                }
                Page::Names(rows) => {
                    let core = view.core()?;
                    let shown = rows.iter().filter(|row| core.hides(&row.did).is_none());
                    names.extend(shown.map(|row| row.name.clone()));
                }
                _ => {}
            }
        }
        let is_all = link.client().load(group, &pages)
            & held_names(&mut link, group, &self.look.me.did, &members).1;
        Some((names, is_all || link.trouble().is_some()))
    }
}

impl Found {
    fn answer(&mut self, cid: Cid, text: &str) -> bool {
        if self.answers.len() >= KEPT {
            self.answers.clear();
        }
        *(self.answers.entry(cid)).or_insert_with(|| self.called.in_post(text))
    }
}
