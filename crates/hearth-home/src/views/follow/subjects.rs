//! Naming the post or the member that an entry is about.
//!
//! An entry has only a post's place or its id, and a URI needs its owner too. It has only a member's
//! number. The rest is on pages that the view may have to fetch.

use std::collections::HashMap;

use futures_util::future::join_all;
use hearth_client::{Applied, View};
use hearth_core::{Effect, Entry, PageKey, PostAt, PostUri, Seq};

use super::Listener;
use crate::views::Visit;
use crate::views::deeds::subject_number;

/// The entries that are looked up at a time, so that the view has room for all their pages.
const AT_ONCE: usize = 64;

/// What was found for the entries that are about to be told, by their numbers.
pub(super) type Subjects = HashMap<Seq, Option<PostUri>>;

/// Where the post is that an entry is about or replies to, if the entry says so.
fn place_of(entry: &Entry) -> Option<PostAt> {
    match entry.effect {
        Effect::Post(post) => post.parent.map(|index| PostAt { index, ..post.at }),
        Effect::React(ref reaction) => Some(reaction.at),
        Effect::Pin { at, .. } | Effect::Hide { at, .. } => Some(at),
        _ => None,
    }
}

/// Whether an entry is about a post or a member that cannot be named for want of a page. `post` is what was found.
pub(super) fn is_unnamed(view: &View, entry: &Entry, post: Option<PostUri>) -> bool {
    place_of(entry).is_some() && post.is_none()
        || subject_number(entry).is_some_and(|it| view.page(PageKey::member(it)).is_err())
}

impl Listener {
    pub(super) async fn look_up_subjects(&mut self, entries: &[Applied]) {
        let sought = entries.iter().map(|it| &it.entry).filter(|entry| {
            (place_of(entry).is_some() || matches!(entry.effect, Effect::Unpin { .. }))
                && self.wants(entry)
                && !self.subjects.contains_key(&entry.seq)
        });
        for some in Vec::from_iter(sought).chunks(AT_ONCE) {
            let may_wait = self.may_wait();
            let visit = self.visit();
            if may_wait {
                let places = some.iter().filter_map(|entry| place_of(entry));
                let pages = places.flat_map(|at| [PageKey::timeline(at), PageKey::marks(at)]);
                let pages = Vec::from_iter(pages);
                self.views.load(visit, &pages).await;
            }
            let found = Vec::from_iter(some.iter().map(|entry| self.subject_of(visit, entry)));
            let found = join_all(found).await;
            self.subjects
                .extend(some.iter().map(|it| it.seq).zip(found));
        }
        let told = entries
            .iter()
            .map(|it| &it.entry)
            .filter(|it| self.wants(it));
        let members = Vec::from_iter(told.filter_map(subject_number).map(PageKey::member));
        if !members.is_empty() && self.may_wait() {
            self.views.load(self.visit(), &members).await;
        }
    }

    fn visit(&self) -> Visit<'_> {
        Visit {
            member: &self.member,
            group: self.group,
            confirmed: self.unconfirmed.is_none(),
        }
    }

    async fn subject_of(&self, visit: Visit<'_>, entry: &Entry) -> Option<PostUri> {
        if let Effect::Unpin { post, .. } = entry.effect {
            let owner = self.views.entry_of(visit, post).await?.author;
            return Some(PostUri { owner, post });
        }
        let mut link = self.views.link.lock();
        let (wrapper, _) = link
            .client()
            .view(self.group)?
            .marked(place_of(entry)?)
            .ok()??;
        Some(wrapper.uri())
    }
}
