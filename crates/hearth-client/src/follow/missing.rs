//! Bodies that a view lacks, and keeps asking for.
//!
//! A body is taken only while it is listed here, and a retraction takes it off the list. So a reply
//! that was on its way cannot bring a retracted body back.
//!
//! A body that a frame lacks was nearly always withdrawn or replaced by an entry that is on its way.
//! So it is only *noticed*, and is asked for if it is still lacking once the view has all that was
//! saved by then. A reader who is behind thus asks for nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hearth_core::backoff::Backoff;
use hearth_core::wire::call::{Absence, Absent, BodyRef};
use hearth_core::{Cid, EditId, PostUri, limits};

use super::Follower;
use crate::count;

/// The pause after a miss. Two seconds lets a post fill in within five of its holder's return.
const PAUSE: Backoff = Backoff::new(250, 2_000);
/// The pause for a body that is said to be withdrawn or replaced. A ban that is lifted brings it back.
const GONE_MS: u64 = 30_000;
/// How long a body is asked for after it was last wanted.
const WANTED_MS: u64 = 600_000;
/// The most bodies listed. Those wanted longest ago give way. A server that was cut off from its
/// peers sends all that it missed without bodies, so this must hold a busy group's half minute.
const LISTED: usize = 1 << 17;
/// While more than this many are listed, one that keeps missing is dropped until a window shows it.
const POLLED: usize = 4096;
/// The misses after which a body is taken to be nowhere, for now.
const MISSES: u8 = 5;
/// Bodies in one call. A reply has room for so many of the largest, so none is ever cut short.
const CALL_BODIES: usize = limits::SERVER_MESSAGE_BYTES / 2 / limits::BODY_BYTES;
/// A call asks for no more once it has this many bytes of them. A reply counts only when it is whole, and
/// frames wait behind it, so it must be short even on a thin line.
const CALL_BYTES: u32 = 64 << 10;
/// Calls at once, so that one slow holder does not hold up the rest.
const CALLS: usize = 8;

struct Wanted {
    body: BodyRef,
    size_bytes: u32,
    wanted_ms: u64,
    /// When to ask; `None` while it is being asked for, or is only noticed.
    due_ms: Option<u64>,
    /// When it was noticed, until it may be asked for.
    noticed_ms: Option<u64>,
    misses: u8,
    /// Whether it was last said to be withdrawn or replaced.
    is_gone: bool,
    /// The tokens of the last call for it, and of the last that the host answered without it.
    asked: u64,
    answered: u64,
}

/// A call that has yet to be answered.
struct Asking {
    posts: Vec<EditId>,
    /// Whether all of them have been asked for in vain before.
    is_repeat: bool,
}

#[derive(Default)]
pub(super) struct Missing {
    by_post: BTreeMap<EditId, Wanted>,
    /// By their tokens.
    calls: BTreeMap<u64, Asking>,
    /// The posts that are not being asked for, by when they are due.
    due: BTreeSet<(u64, EditId)>,
    /// The posts that were noticed, and when, oldest first. Some have been forgotten since.
    noticed: VecDeque<(u64, EditId)>,
    /// Pauses are counted from the first miss, so that views do not all ask at the same moment.
    first_miss_ms: Option<u64>,
}

impl Follower {
    /// Whether a call only asks again for bodies. A relay may hold that for a moment, which is no sign of a fault.
    pub(crate) fn is_asking_again(&self, token: u64) -> bool {
        (self.missing.calls.get(&token)).is_some_and(|it| it.is_repeat)
    }
}

impl Missing {
    /// Lists a body. Returns whether it has already been asked for in vain.
    pub(super) fn want(&mut self, now_ms: u64, body: BodyRef, size_bytes: u32) -> bool {
        let known = self.by_post.get_mut(&body.uri.post);
        if let Some(wanted) = known.filter(|wanted| wanted.body == body) {
            wanted.wanted_ms = now_ms;
            // The view shows it as standing, so what withdrew it may have been undone.
            if let Some(due_ms) = wanted.due_ms.as_mut().filter(|_| wanted.is_gone) {
                self.due.remove(&(*due_ms, body.uri.post));
                *due_ms = (*due_ms).min(now_ms + PAUSE.ms(wanted.misses.into()));
                self.due.insert((*due_ms, body.uri.post));
            }
            return wanted.misses > 0;
        }
        self.list(now_ms, body, size_bytes).due_ms = Some(now_ms);
        self.due.insert((now_ms, body.uri.post));
        false
    }

    /// Lists a body, and has it asked for at once unless that has been done since `ticket`.
    #[expect(clippy::expect_used, reason = "it was just listed")]
    pub(super) fn want_since(&mut self, now_ms: u64, body: BodyRef, size_bytes: u32, ticket: u64) {
        self.want(now_ms, body, size_bytes);
        let wanted = self.by_post.get_mut(&body.uri.post).expect("just listed");
        if let Some(due_ms) = wanted.due_ms.as_mut().filter(|_| wanted.asked < ticket) {
            self.due.remove(&(*due_ms, body.uri.post));
            *due_ms = now_ms.min(*due_ms);
            self.due.insert((*due_ms, body.uri.post));
        }
    }

    /// Whether the host was asked for a body after `ticket`, and could not get it.
    pub(super) fn is_nowhere(&self, body: BodyRef, ticket: u64) -> bool {
        let wanted = self.by_post.get(&body.uri.post);
        wanted.is_some_and(|it| it.body == body && it.answered > ticket)
    }

    /// Whether a body is listed, and has yet to be asked for in vain.
    pub(super) fn is_awaited(&self, post: &EditId) -> bool {
        self.by_post.get(post).is_some_and(|it| it.misses == 0)
    }

    /// The reply to a call has all the bodies that can be had.
    pub(super) fn answered(&mut self, token: u64) {
        for post in self.calls.get(&token).into_iter().flat_map(|it| &it.posts) {
            if let Some(wanted) = self.by_post.get_mut(post).filter(|it| it.asked == token) {
                wanted.answered = token;
            }
        }
    }

    /// Lists a body that a frame lacked.
    pub(super) fn notice(&mut self, now_ms: u64, body: BodyRef, size_bytes: u32) {
        count!("bodies_noticed");
        self.list(now_ms, body, size_bytes).noticed_ms = Some(now_ms);
        if self.noticed.len() >= 2 * LISTED {
            (self.noticed).retain(|(_, post)| self.by_post.contains_key(post));
        }
        self.noticed.push_back((now_ms, body.uri.post));
    }

    /// Lets those be asked for that were noticed by `current_ms`. Returns when the oldest of the
    /// rest was.
    pub(super) fn release(&mut self, current_ms: u64) -> Option<u64> {
        while let Some(&(at_ms, post)) = self.noticed.front() {
            let wanted = self.by_post.get_mut(&post);
            if let Some(wanted) = wanted.filter(|it| it.noticed_ms == Some(at_ms)) {
                if at_ms > current_ms {
                    return Some(at_ms);
                }
                (wanted.noticed_ms, wanted.due_ms) = (None, Some(at_ms));
                self.due.insert((at_ms, post));
            }
            self.noticed.pop_front();
        }
        None
    }

    fn list(&mut self, now_ms: u64, body: BodyRef, size_bytes: u32) -> &mut Wanted {
        if self.by_post.len() >= LISTED {
            let ages = self.by_post.iter().map(|(post, it)| (it.wanted_ms, *post));
            let mut ages: Vec<_> = ages.collect();
            ages.sort_unstable();
            ages.iter()
                .take(LISTED / 4)
                .for_each(|it| self.forget(&it.1));
        }
        let wanted = Wanted {
            body,
            size_bytes,
            wanted_ms: now_ms,
            due_ms: None,
            noticed_ms: None,
            misses: 0,
            is_gone: false,
            asked: 0,
            answered: 0,
        };
        self.forget(&body.uri.post);
        self.by_post.entry(body.uri.post).or_insert(wanted)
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
    #[expect(clippy::expect_used, reason = "what is due is listed")]
    pub(super) fn ask(&mut self, now_ms: u64, token: u64) -> Vec<BodyRef> {
        let (mut refs, mut size_bytes, mut is_repeat) = (Vec::new(), 0, true);
        while refs.len() < CALL_BODIES
            && size_bytes < CALL_BYTES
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
                is_repeat &= wanted.misses > 0;
                wanted.asked = token;
                size_bytes += wanted.size_bytes.min(CALL_BYTES);
                refs.push(wanted.body);
            }
        }
        if !refs.is_empty() {
            let posts = refs.iter().map(|body| body.uri.post).collect();
            self.calls.insert(token, Asking { posts, is_repeat });
        }
        refs
    }

    /// A call has ended, and what it brought has been [found](Missing::found). `busy_ms` is the
    /// pause that a busy server asked for. Returns whether the call was one of these.
    pub(super) fn ended(
        &mut self,
        now_ms: u64,
        token: u64,
        absent: &[Absence],
        busy_ms: Option<u64>,
    ) -> bool {
        let Some(Asking { posts, .. }) = self.calls.remove(&token) else {
            return false;
        };
        let gone = absent.iter().filter(|it| it.why != Absent::Withheld);
        let gone: BTreeMap<_, _> = gone.map(|it| (it.body.uri.post, it.body)).collect();
        for post in posts {
            let wanted = self.by_post.get_mut(&post);
            if let Some(wanted) = wanted.filter(|it| it.due_ms.or(it.noticed_ms).is_none()) {
                let pause_ms = PAUSE.ms(wanted.misses.into());
                let since_ms = now_ms.saturating_sub(*self.first_miss_ms.get_or_insert(now_ms));
                wanted.is_gone = gone.get(&post) == Some(&wanted.body);
                let due_ms = match busy_ms {
                    _ if wanted.is_gone => now_ms + GONE_MS,
                    Some(busy_ms) => now_ms + busy_ms.max(pause_ms),
                    // Rounding down lets bodies that were missed at different times share a call.
                    None => now_ms + pause_ms - since_ms % pause_ms,
                };
                (wanted.due_ms, wanted.misses) = (Some(due_ms), wanted.misses.saturating_add(1));
                self.due.insert((due_ms, post));
            }
        }
        true
    }

    /// The host has caught up, so no body need wait for longer than after a miss.
    pub(super) fn hasten(&mut self, now_ms: u64) {
        let latest_ms = now_ms + PAUSE.most_ms;
        for (due_ms, post) in self.due.split_off(&(latest_ms, EditId([0; _]))) {
            let wanted = self.by_post.get_mut(&post).filter(|it| !it.is_gone);
            let due_ms = wanted.map_or(due_ms, |it| *it.due_ms.insert(latest_ms));
            self.due.insert((due_ms, post));
        }
    }

    /// The calls so far will get no reply, and another server may have what this one lacked. A body
    /// that is only noticed keeps its time, so that no number of reconnections puts it off.
    pub(super) fn restart(&mut self, now_ms: u64) {
        self.calls.clear();
        self.due.clear();
        for (post, wanted) in &mut self.by_post {
            wanted.misses = 0;
            if wanted.noticed_ms.is_none() {
                wanted.due_ms = Some(now_ms);
                self.due.insert((now_ms, *post));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::follow::Freshness;

    fn body(number: u8) -> BodyRef {
        let owner = hearth_core::Did::of(&hearth_core::PublicKey([1; 32]));
        let (post, cid) = (EditId([number; 28]), Cid::of(b"text"));
        let uri = PostUri { owner, post };
        BodyRef { uri, cid }
    }

    #[test]
    fn a_call_asks_for_few_long_bodies_or_many_short_ones() {
        let asked_at_once = |size_bytes| {
            let owner = hearth_core::Did::of(&hearth_core::PublicKey([1; 32]));
            let (mut missing, cid) = (Missing::default(), Cid::of(b"text"));
            for post in (0..50).map(|it| EditId([it; 28])) {
                let uri = PostUri { owner, post };
                missing.want(0, BodyRef { uri, cid }, size_bytes);
            }
            missing.ask(0, 1).len()
        };
        assert_eq!([25_000, 200].map(asked_at_once), [3, 50]);
    }

    #[test]
    fn reconnecting_puts_off_no_body() {
        let mut missing = Missing::default();
        missing.want(0, body(1), 4);
        missing.notice(10, body(2), 4);
        assert_eq!(missing.ask(10, 1), [body(1)]);
        missing.restart(2_000);
        assert_eq!(missing.ask(2_000, 2), [body(1)]);
        missing.restart(4_000);
        // No probe of these connections was answered.
        missing.release(Freshness::default().current_ms(4_000));
        assert_eq!(missing.ask(4_000, 3), [body(2), body(1)]);
    }

    #[test]
    fn a_body_that_was_withdrawn_is_asked_for_soon_once_its_post_shows_again() {
        let (mut missing, body, why) = (Missing::default(), body(1), Absent::Withdrawn);
        missing.want(0, body, 4);
        assert_eq!(missing.ask(0, 1), [body]);
        missing.ended(10, 1, &[Absence { body, why }], None);
        assert_eq!(missing.deadline_ms(), Some(10 + GONE_MS));
        missing.want(1_000, body, 4);
        assert_eq!(missing.deadline_ms(), Some(1_500));
    }
}
