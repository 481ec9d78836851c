//! Bodies that a view lacks, and keeps asking for.
//!
//! A body is taken only while it is listed here, and a retraction takes it off the list. So a reply
//! that was on its way cannot bring a retracted body back.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::wire::call::BodyRef;
use hearth_core::{Cid, EditId, PostUri};

use crate::count;

/// The pause after the first miss, which may be a body that is still on its way.
const FIRST_PAUSE_MS: u64 = 250;
/// How often the pause doubles. Two seconds lets a post fill in within five of its holder's return.
const DOUBLINGS: u8 = 3;
/// How long a body is asked for after it was last wanted.
const WANTED_MS: u64 = 600_000;
/// The most bodies listed. Those wanted longest ago give way. A server that was cut off from its
/// peers sends all that it missed without bodies, so this must hold a busy group's half minute.
const LISTED: usize = 1 << 17;
/// While more than this many are listed, one that keeps missing is dropped until a window shows it.
const POLLED: usize = 4096;
/// The misses after which a body is taken to be nowhere, for now.
const MISSES: u8 = 5;
/// Bodies in one call, so that the largest reply fits in a message.
const CALL_BODIES: usize = 200;
/// Calls at once, so that one slow holder does not hold up the rest.
const CALLS: usize = 8;

struct Wanted {
    body: BodyRef,
    wanted_ms: u64,
    /// When to ask; `None` while it is being asked for.
    due_ms: Option<u64>,
    misses: u8,
}

#[derive(Default)]
pub(super) struct Missing {
    by_post: BTreeMap<EditId, Wanted>,
    /// The posts of each unanswered call, by its token.
    calls: BTreeMap<u64, Vec<EditId>>,
    /// The posts that are not being asked for, by when they are due.
    due: BTreeSet<(u64, EditId)>,
    /// Pauses are counted from the first miss, so that views do not all ask at the same moment.
    first_miss_ms: Option<u64>,
}

impl Missing {
    /// Lists a body. Returns whether it has already been asked for in vain.
    pub(super) fn want(&mut self, now_ms: u64, body: BodyRef) -> bool {
        let known = self.by_post.get_mut(&body.uri.post);
        if let Some(wanted) = known.filter(|wanted| wanted.body == body) {
            wanted.wanted_ms = now_ms;
            return wanted.misses > 0;
        }
        if self.by_post.len() >= LISTED {
            let ages = self.by_post.iter().map(|(post, it)| (it.wanted_ms, *post));
            let mut ages: Vec<_> = ages.collect();
            ages.sort_unstable();
            ages[..LISTED / 4].iter().for_each(|it| self.forget(&it.1));
        }
        let wanted = Wanted {
            body,
            wanted_ms: now_ms,
            due_ms: Some(now_ms),
            misses: 0,
        };
        self.forget(&body.uri.post);
        self.by_post.insert(body.uri.post, wanted);
        self.due.insert((now_ms, body.uri.post));
        false
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_post.is_empty()
    }

    pub(super) fn forget(&mut self, post: &EditId) {
        if let Some(due_ms) = self.by_post.remove(post).and_then(|wanted| wanted.due_ms) {
            self.due.remove(&(due_ms, *post));
        }
    }

    /// Takes a body off the list, if it is the one that is wanted.
    pub(super) fn found(&mut self, uri: PostUri, bytes: &[u8]) -> bool {
        let wanted = self.by_post.get(&uri.post).map(|wanted| wanted.body);
        let fits = wanted.is_some_and(|body| body.uri == uri && body.cid == Cid::of(bytes));
        if fits {
            count!("bodies_taken");
            self.forget(&uri.post);
        }
        fits
    }

    pub(super) fn deadline_ms(&self) -> Option<u64> {
        let first = self.due.first().filter(|_| self.calls.len() < CALLS);
        first.map(|(due_ms, _)| *due_ms)
    }

    /// The bodies that are due, to be asked for under `token`.
    pub(super) fn ask(&mut self, now_ms: u64, token: u64) -> Vec<BodyRef> {
        let mut refs = Vec::new();
        while refs.len() < CALL_BODIES
            && let Some(&(_, post)) = self.due.first().filter(|(due_ms, _)| *due_ms <= now_ms)
        {
            self.due.pop_first();
            let is_crowded = self.by_post.len() > POLLED;
            let wanted = self.by_post.get_mut(&post).expect("what is due is listed");
            wanted.due_ms = None;
            if wanted.wanted_ms + WANTED_MS <= now_ms || is_crowded && wanted.misses >= MISSES {
                count!("bodies_given_up");
                self.forget(&post);
            } else {
                match wanted.misses {
                    0 => count!("bodies_asked.first"),
                    _ => count!("bodies_asked.again"),
                }
                refs.push(wanted.body);
            }
        }
        if !refs.is_empty() {
            let posts = refs.iter().map(|body| body.uri.post).collect();
            self.calls.insert(token, posts);
        }
        refs
    }

    /// A call has ended, and what it brought has been [found](Missing::found). Returns whether it
    /// was one of these.
    pub(super) fn ended(&mut self, now_ms: u64, token: u64) -> bool {
        let Some(posts) = self.calls.remove(&token) else {
            return false;
        };
        for post in posts {
            if let Some(wanted) = self.by_post.get_mut(&post).filter(|it| it.due_ms.is_none()) {
                // Rounding down lets bodies that were missed at different times share a call.
                let pause_ms = FIRST_PAUSE_MS << wanted.misses.min(DOUBLINGS);
                let since_ms = now_ms.saturating_sub(*self.first_miss_ms.get_or_insert(now_ms));
                let due_ms = now_ms + pause_ms - since_ms % pause_ms;
                (wanted.due_ms, wanted.misses) = (Some(due_ms), wanted.misses.saturating_add(1));
                self.due.insert((due_ms, post));
            }
        }
        true
    }

    /// The calls so far will get no reply, and another server may have what this one lacked.
    pub(super) fn restart(&mut self) {
        self.calls.clear();
        for wanted in self.by_post.values_mut() {
            (wanted.due_ms, wanted.misses) = (Some(0), 0);
        }
        self.due = self.by_post.keys().map(|post| (0, *post)).collect();
    }
}
