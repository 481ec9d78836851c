//! Which posts mention a tab's member.
//!
//! Looking through a text is slow, so it is done once for each, and never while the link is held.
//! Others' names are asked for only in a group where some post seems to mention the member, and an author's
//! row only if their post mentions everyone or a role.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use hearth_client::{Unheld, View};
use hearth_core::page::{DisplayName, PAGE_ROWS};
use hearth_core::{Cid, Did, GroupId, MemberNo, PageKey, Permission, RoleNo, Seq, Standing};

use super::Look;

use crate::web::mentions::{Called, Mentioned};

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
    /// It rises whenever `called` or one of the `powers` changes.
    version: u64,
    others: Others,
    rivals: Rivals,
    answers: HashMap<Cid, Mentioned>,
    /// Those of the member, and of the authors of announcements, in the epoch `powers_of`.
    powers: HashMap<Did, (MemberNo, Powers)>,
    powers_of: Option<u32>,
}

/// What decides whether someone makes an announcement, or is reached by one.
#[derive(Clone, PartialEq)]
struct Powers {
    is_active: bool,
    may_announce: bool,
    roles: Vec<RoleNo>,
}

impl Powers {
    fn of(view: &View, number: MemberNo) -> Option<Self> {
        let row = view.page(PageKey::member(number)).ok()?.member(number)?;
        Some(Self {
            is_active: row.standing == Standing::Active,
            may_announce: view
                .core()?
                .permits(number, &row.roles, Permission::Announce),
            roles: row.roles.clone(),
        })
    }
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
        mentions.with(|found| {
            mentions.refresh(found);
            mentions.review_powers(found);
        });
        mentions
    }
}

impl Mentions<'_> {
    /// Answers hold for as long as this stays the same.
    pub(in crate::web) fn version(&self) -> u64 {
        self.with(|found| found.version)
    }

    /// Whether the post with this author, hash and text mentions the member, if that can be told yet.
    pub(in crate::web) fn in_post(&self, author: Did, cid: Cid, text: &str) -> Option<bool> {
        self.with(|found| {
            if found.answer(cid, text).is_named && found.others == Others::Needless {
                found.others = Others::Wanted;
                self.refresh(found);
            }
            let mentioned = found.answer(cid, text).clone();
            let is_named =
                Some(mentioned.is_named).filter(|&yes| !yes || found.others == Others::Held);
            match (is_named, self.is_announced(found, author, &mentioned)) {
                (Some(true), _) | (_, Some(true)) => Some(true),
                (is_named, is_announced) => is_named.and(is_announced),
            }
        })
    }

    /// Whether a post reaches the member as one of everyone or of a role, if that can be told yet.
    fn is_announced(&self, found: &mut Found, author: Did, mentioned: &Mentioned) -> Option<bool> {
        if !mentioned.is_to_many() || !self.powers(found, author)?.may_announce {
            return Some(false);
        }
        // Someone who only reads a public group has no row.
        let (me, group) = (self.look.me.did, self.group);
        let standing = self
            .look
            .app
            .link
            .lock()
            .seat(group, &me)
            .map(|it| it.standing);
        if standing.flatten().is_none() {
            return Some(false);
        }
        let own = self.powers(found, me)?;
        let holds = mentioned.roles.iter().any(|it| own.roles.contains(it));
        Some(own.is_active && (mentioned.is_everyone || holds))
    }

    fn powers(&self, found: &mut Found, did: Did) -> Option<Powers> {
        if let Some((_, powers)) = found.powers.get(&did) {
            return Some(powers.clone());
        }
        let (number, _) = self.look.row_in(self.group, did)?;
        let mut link = self.look.app.link.lock();
        let powers = Powers::of(link.view_for(self.group, &self.look.me.did)?, number)?;
        found.powers.insert(did, (number, powers.clone()));
        Some(powers)
    }

    /// Takes in the roles as they are now.
    fn review_powers(&self, found: &mut Found) {
        let pages = HashSet::<_>::from_iter(found.powers.values().map(|it| PageKey::member(it.0)));
        self.look.load(self.group, &Vec::from_iter(pages));
        let mut link = self.look.app.link.lock();
        let Some(view) = link.view_for(self.group, &self.look.me.did) else {
            return;
        };
        let is_new_epoch = std::mem::replace(&mut found.powers_of, view.epoch()) != view.epoch();
        let has_changed =
            |(number, old): &(_, Powers)| Powers::of(view, *number).is_some_and(|it| it != *old);
        if is_new_epoch || found.powers.values().any(has_changed) {
            found.powers.clear();
            found.version += 1;
        }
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
        let roles = self.role_names().unwrap_or_default();
        let mut hasher = DefaultHasher::new();
        (&name, &others, &roles).hash(&mut hasher);
        if std::mem::replace(&mut found.names, hasher.finish()) != found.names {
            let called = Called::new(did, &name, &others, &roles);
            if called != found.called {
                (found.called, found.version) = (called, found.version + 1);
                found.answers.clear();
            }
        }
    }

    fn role_names(&self) -> Option<Vec<String>> {
        let mut link = self.look.app.link.lock();
        let core = link.view_for(self.group, &self.look.me.did)?.core()?;
        Some(core.roles.iter().map(|it| it.spec.name.clone()).collect())
    }

    /// The names that begin with the member's `own`, and whether no more are on their way.
    fn rivals(&self, own: &str, rivals: &mut Rivals) -> Option<(Vec<String>, bool)> {
        let (group, did) = (self.group, &self.look.me.did);
        let mut link = self.look.app.link.lock();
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
            rows.retain(|row| {
                Called::new(did, own, std::slice::from_ref(&row.name), &[]).has_rivals()
            });
            rows.shrink_to_fit();
            rivals.pages.insert(key.path(), (seq, rows));
        }
        let mut link = self.look.app.link.lock();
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
    fn answer(&mut self, cid: Cid, text: &str) -> &Mentioned {
        if self.answers.len() >= KEPT {
            self.answers.clear();
        }
        (self.answers.entry(cid)).or_insert_with(|| self.called.in_post(text))
    }
}
