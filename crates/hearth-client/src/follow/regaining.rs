//! Getting back what an earlier release's view held, once that view has been loaded anew.
//!
//! Its pages may be wrong, so they are fetched again, whenever no other page is wanted. Its bodies are
//! set aside meanwhile, where nothing shows or saves them. Each returns only if the new pages show it.
//!
//! The view keeps the list of those pages until all is back. After a stop or a jump, which loses what was set
//! aside, the bodies are fetched too.

use std::cmp::Reverse;

use hearth_core::page::PAGE_ROWS;
use hearth_core::wire::call::BodyRef;
use hearth_core::{EditId, PageKey, PostAt};

use super::Follower;
use crate::View;
use crate::view::Bodies;

pub(super) struct Regaining {
    /// The pages that are yet to be asked for, the newest posts' first.
    keys: Vec<PageKey>,
    bodies: Bodies,
    /// The posts whose bodies are being fetched. It is absent while those are yet to be listed.
    awaited: Option<Vec<EditId>>,
}

impl Regaining {
    /// Takes the bodies out of a view that is about to begin anew.
    pub(super) fn from(view: &mut View) -> Self {
        let mut keys = Vec::from_iter(view.pages().map(|(key, _)| key));
        keys.sort_unstable_by_key(|key| match *key {
            PageKey::Timeline(_, n) | PageKey::Marks(_, n) => (Reverse(n), key.path()),
            _ => (Reverse(u32::MAX), key.path()),
        });
        let bodies = std::mem::take(&mut view.bodies);
        view.to_regain.clone_from(&keys);
        let awaited = Some(Vec::new());
        Self {
            keys,
            bodies,
            awaited,
        }
    }

    /// Up to `most` pages that the view still lacks. There are none once all have been given.
    fn next_pages(&mut self, view: &View, most: usize) -> Vec<PageKey> {
        self.keys.retain(|key| view.lacks(*key));
        self.keys.drain(..most.min(self.keys.len())).collect()
    }

    pub(super) fn give_back(&mut self, view: &mut View, max_bytes: usize) {
        view.take_bodies_from(&mut self.bodies);
        view.bodies.trim(max_bytes);
    }
}

impl Follower {
    /// Takes the next step, and returns up to `most` pages to ask for.
    pub(super) fn regain(&mut self, now_ms: u64, most: usize) -> Vec<PageKey> {
        let (view, missing) = (&self.view, &mut self.missing);
        let regaining = self.loading.regaining.get_or_insert_with(|| Regaining {
            keys: view.to_regain.clone(),
            bodies: Bodies::default(),
            awaited: None,
        });
        // More would push out the newest.
        let room = self.options.max_pages.saturating_sub(view.pages().count());
        let pages = regaining.next_pages(view, room.min(most));
        if !pages.is_empty() {
            return pages;
        }
        let awaited = regaining.awaited.get_or_insert_with(|| {
            let lacking = lacking_bodies(view, self.options.max_body_bytes);
            let listed = lacking.inspect(|&(body, size)| _ = missing.want(now_ms, body, size));
            listed.map(|(body, _)| body.uri.post).collect()
        });
        while awaited.pop_if(|post| !missing.is_awaited(post)).is_some() {}
        if awaited.is_empty() {
            (self.view.to_regain, self.loading.regaining) = Default::default();
        }
        Vec::new()
    }
}

/// The bodies that the regained pages show and the view lacks, among the newest that fit in `room`.
fn lacking_bodies(view: &View, mut room: usize) -> impl Iterator<Item = (BodyRef, u32)> {
    let pages = view.to_regain.iter().filter_map(|key| match *key {
        PageKey::Timeline(channel, n) => Some((channel, n * PAGE_ROWS..(n + 1) * PAGE_ROWS)),
        _ => None,
    });
    let places =
        pages.flat_map(|(channel, rows)| rows.rev().map(move |index| PostAt { channel, index }));
    let shown = places.filter_map(|at| {
        let (wrapper, mark) = view.marked(at).ok()??;
        Some((wrapper.uri(), wrapper.showable(mark, view.core()?)?))
    });
    let fitting = shown.map_while(move |(uri, content)| {
        room = room.checked_sub(Bodies::cost(content.size as usize))?;
        let cid = content.cid;
        Some((BodyRef { uri, cid }, content.size))
    });
    fitting.filter(|(it, _)| !view.bodies.has(&it.uri.post) && !view.barred.contains(&it.uri))
}
