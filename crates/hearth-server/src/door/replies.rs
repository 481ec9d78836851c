//! Gives a reply its bodies, and then judges its asker.

use hearth_core::wire::call::{
    Absence, Absent, Body, BodyRef, GetParts, Groups, Keeping, Part, PlacedBody,
};
use hearth_core::wire::{Call, PostStatus, Problem, Reply};
use hearth_core::{Blob, Cid, PostAt, limits};

use super::rule::Taker;
use super::{Cleared, Door, Fetched, REQUEST_BYTES, Refusal, Shown, Version, access, within};
use crate::node::orders::CONFIRMED_FOR_MS;
use crate::pass::Asker;

/// Bytes of bodies in a view. None of it can be used until all has come, so its reader asks for the rest.
const VIEW_BYTES: usize = 256 << 10;

/// A reply without its bodies.
pub(crate) struct Draft {
    pub(crate) reply: Reply,
    /// The posts in it that should bring theirs, as of the same number, most wanted first.
    pub(crate) posts: Vec<(PostAt, Version)>,
}

impl From<Reply> for Draft {
    fn from(reply: Reply) -> Self {
        let posts = Vec::new();
        Self { reply, posts }
    }
}

/// A reply with the bodies that were at hand.
pub(crate) struct Answer {
    pub(crate) reply: Cleared<Reply>,
    /// What it would hold too, if that were fetched.
    pub(crate) missing: Vec<Shown>,
    /// The records, or the parts, that the other replicas are to cache.
    pub(crate) warmed: Vec<(Shown, Blob)>,
}

/// The bodies for one reply.
struct Search<'a> {
    door: &'a Door<'a>,
    fetched: &'a Fetched,
    missing: Vec<Shown>,
    warmed: Vec<(Shown, Blob)>,
}

impl Door<'_> {
    /// The answer to `call`, unless `asker` may not have it. The replica may be `stale`.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(crate) fn answer(
        &self,
        call: &Call,
        Draft { mut reply, posts }: Draft,
        fetched: &Fetched,
        asker: &Asker,
        stale: bool,
    ) -> Result<Answer, Problem> {
        let mut search = Search {
            door: self,
            fetched,
            missing: Vec::new(),
            warmed: Vec::new(),
        };
        let posts = posts.into_iter();
        let posts = posts.map(|(at, it)| (at, self.permits(&it).map(|()| it.shown)));
        let taker = |wants_hidden| match wants_hidden && access::is_own(call, asker) {
            true => access::check_author(&self.group, asker, stale).map(|_| Taker::Owner),
            false => Ok(Taker::Reader),
        };
        match (call, &mut reply) {
            (_, Reply::GetPosts(page)) => {
                for (at, _, body) in search.find(posts, usize::MAX) {
                    if let Ok(place) = page.posts.binary_search_by_key(&at.index, |it| it.index) {
                        page.posts[place].fill(body.bytes);
                    }
                }
            }
            (_, Reply::GetView(view)) => {
                let placed = |(at, _, body): (_, _, Body)| PlacedBody {
                    at,
                    bytes: body.bytes,
                    uncached: body.uncached,
                };
                view.bodies = Vec::from_iter(search.find(posts, VIEW_BYTES).map(placed));
                // A first view waits for no body.
                search.missing.clear();
            }
            (Call::GetBodies(get), Reply::GetBodies(found)) => {
                let named = self.named(&get.refs, taker(get.hidden)?);
                let absent = get.refs.iter().zip(&named).filter_map(|(&body, judged)| {
                    let why = judged.err()?.told(stale)?;
                    Some(Absence { body, why })
                });
                found.absent = absent.collect();
                let is_offer = access::is_own(call, asker);
                if is_offer {
                    let refused = get.refs.iter().zip(&named).filter(|it| it.1.is_err());
                    search.take(&Vec::from_iter(refused.map(|(body, _)| *body)));
                }
                let named = named.into_iter().map(|it| ((), it));
                for ((), shown, body) in search.find(named, REQUEST_BYTES) {
                    // One that is cached here may have been fetched for a reader, by this replica alone.
                    if is_offer && !body.uncached {
                        search.warmed.push((shown, body.bytes.clone()));
                    }
                    found.bodies.push(body);
                }
            }
            (Call::GetParts(get), Reply::GetParts(found)) => {
                found.parts = search.parts(get, access::is_own(call, asker), taker(get.hidden)?);
            }
            (_, Reply::GetVerdicts(found)) if !call.needs_access() => {
                access::withhold_head(&self.group, self.whole_since, asker, found);
            }
            _ => {}
        }
        if stale && call.needs_access() && !self.stock.is_caught_up() {
            access::check_as_private(&self.group, self.whole_since, asker)?;
        }
        // Last, since what was just read may have been posted after the asker's access ended.
        if let Some(end) = access::check_call(&self.group, self.whole_since, call, asker, stale)? {
            match &mut reply {
                // They must know whether to ask again. No such reason tells of a hiding.
                Reply::GetBodies(found) if matches!(call, Call::GetBodies(get) if get.hidden) => {
                    found.seq = end
                }
                Reply::GetBodies(found) => (found.seq, found.absent) = (end, Vec::new()),
                Reply::GetParts(found) => found.seq = end,
                _ => return Err(access::unknown_group(stale)),
            }
        }
        if access::is_own(call, asker)
            && access::may_only_offer(&self.group, self.whole_since, asker)?
        {
            keep_back_bodies(&mut reply);
        }
        if let (Call::GetMembers(get), Reply::GetMembers(found)) = (call, &mut reply) {
            let judged =
                access::qualify_members(&self.group, self.whole_since, (get, found), asker);
            judged.map_err(|it| if stale { access::unconfirmed() } else { it })?;
        }
        // A replica that has not caught up would give out nothing that it fetched, so it cannot say
        // that a body is not to be had.
        if !(search.missing.is_empty() || self.stock.is_caught_up()) {
            search.missing.clear();
            reply.mark_stale();
        }
        Ok(Answer {
            reply: Cleared(reply),
            missing: search.missing,
            warmed: search.warmed,
        })
    }
}

impl Search<'_> {
    /// The bodies of those versions that are permitted and at hand. It notes the missing ones.
    fn find<T, I: Iterator<Item = (T, Result<Shown, Refusal>)>>(
        &mut self,
        judged: I,
        most_bytes: usize,
    ) -> impl Iterator<Item = (T, Shown, Body)> + use<T, I> {
        let permitted = judged.filter_map(|(label, shown)| Some((label, shown.ok()?)));
        let permitted = within(most_bytes, permitted, |(_, shown)| shown);
        let versions = Vec::from_iter(permitted.iter().map(|(_, shown)| *shown));
        let bodies = self.door.bodies(&versions, self.fetched);
        let mut found = Vec::new();
        for ((label, shown), body) in permitted.into_iter().zip(bodies) {
            match body {
                Ok(body) => found.push((label, shown, body)),
                Err(_) => self.missing.push(shown),
            }
        }
        found.into_iter()
    }

    /// Has the replicas cache the offered records that they may keep but not show.
    fn take(&mut self, offered: &[BodyRef]) {
        let taken = self.door.taken(offered).into_iter().map(|it| ((), it));
        for ((), shown, body) in self.find(taken, REQUEST_BYTES) {
            self.warmed
                .extend((!body.uncached).then_some((shown, body.bytes)));
        }
    }

    /// Those of the parts that the post's current record pins. The reply to an offer has no bytes.
    fn parts(&mut self, get: &GetParts, is_offer: bool, taker: Taker) -> Vec<Part> {
        let named = match is_offer && get.warm {
            true => self.door.taken(&[get.post]),
            false => self.door.named(&[get.post], taker),
        };
        let named = named.into_iter().map(|it| ((), it));
        let Some(((), version, record)) = self.find(named, REQUEST_BYTES).next() else {
            return Vec::new();
        };
        let pinned = version.parts(&record);
        let asked = |cid| pinned.iter().find(|it| it.reference.cid == cid);
        let asked = get.parts.iter().copied().filter_map(asked);
        let found = self.find(asked.map(|shown| ((), Ok(*shown))), REQUEST_BYTES);
        let part = |((), shown, body): (_, Shown, Body)| {
            // The record decides. A part can be marked by a device that has the same bytes in another post.
            if get.warm && !record.uncached {
                self.warmed.push((shown, body.bytes.clone()));
            }
            Part {
                cid: shown.reference.cid,
                bytes: (!get.warm).then_some(body.bytes),
            }
        };
        found.map(part).collect()
    }
}

/// Takes the bodies out of a reply to their owner, and says that they are withheld.
fn keep_back_bodies(reply: &mut Reply) {
    match reply {
        Reply::GetBodies(found) => {
            for Body { uri, bytes, .. } in std::mem::take(&mut found.bodies) {
                let (cid, why) = (Cid::of(&bytes), Absent::Withheld);
                let body = BodyRef { uri, cid };
                found.absent.push(Absence { body, why });
            }
        }
        Reply::GetParts(found) => found.parts.retain(|it| it.bytes.is_none()),
        _ => {}
    }
}

impl Cleared<Reply> {
    /// A list of groups, each of which has answered a call of its asker's.
    pub(crate) fn listing(groups: Groups) -> Self {
        Self(Reply::ListGroups(groups.into()))
    }

    /// Fills in the reply to `keepTexts`, which tells only of the asker's own texts.
    pub(crate) fn with_kept(mut self, texts: Vec<Keeping>) -> Self {
        if let Reply::KeepTexts(kept) = &mut self.0 {
            kept.texts = texts;
        }
        self
    }

    /// What is left of a reply that was asked for so long ago. A retraction may have been saved since, so it
    /// turns stale, and then loses its bodies.
    pub(crate) fn aged(mut self, age_ms: u64) -> Self {
        if age_ms >= limits::FRESH_MS {
            self.mark_stale();
        }
        match &mut self.0 {
            _ if age_ms < CONFIRMED_FOR_MS => {}
            Reply::GetBodies(found) => found.bodies.clear(),
            Reply::GetView(view) => view.bodies.clear(),
            Reply::GetParts(found) => found.parts.retain(|it| it.bytes.is_none()),
            Reply::GetPosts(page) => {
                for post in page.posts.iter_mut().filter(|it| it.body.is_some()) {
                    (post.status, post.body) = (PostStatus::Unavailable, None);
                }
            }
            _ => {}
        }
        self
    }

    pub(crate) fn mark_stale(&mut self) {
        self.0.mark_stale();
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::wire::call::Bodies;
    use hearth_core::{Did, EditId, PostUri, PublicKey};

    use super::*;

    #[test]
    fn a_reply_that_was_long_on_its_way_turns_stale_and_then_loses_its_bodies() {
        let uri = PostUri {
            owner: Did::of(&PublicKey([1; 32])),
            post: EditId([1; 28]),
        };
        let bodies = vec![Body {
            uri,
            bytes: b"a text".to_vec().into(),
            uncached: false,
        }];
        let reply = Bodies {
            seq: 5,
            stale: false,
            bodies,
            absent: Vec::new(),
        };
        let after = |age_ms| match Cleared(Reply::GetBodies(reply.clone().into()))
            .aged(age_ms)
            .0
        {
            Reply::GetBodies(it) => (it.stale, it.bodies.len()),
            other => panic!("{other:?}"),
        };
        assert_eq!(
            [9_999, 10_000, 25_000].map(after),
            [(false, 1), (true, 1), (true, 0)]
        );
    }
}
