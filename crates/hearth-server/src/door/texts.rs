//! What another server's door has said of the bodies that a feed's readers lack, kept for the next who lacks one.
//!
//! Safety: a body is listed before it is asked for, and every [`Withdrawal`] that the feed passes on from then on voids
//! it. Only a confirmed reply is taken, so that knows of all earlier ones. Whoever gives out a reply must first have
//! the feed reach a head that was confirmed after the bodies came. A reason for absence can end with no withdrawal, as
//! when a post is shown again. So a reply that gives one states the number at which it was given, and no later one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use hearth_core::wire::Reply;
use hearth_core::wire::call::{Absence, Absent, Bodies, Body, BodyRef};
use hearth_core::{Cid, EditId, Seq, limits};
use parking_lot::Mutex;

use super::{Admitted, Cleared, REQUEST_BYTES, Withdrawal};

/// About what a listed body takes beside its bytes.
const LISTING_BYTES: usize = 300;

/// One feed's. `C` is the call that brings an answer.
pub(crate) struct Texts<C> {
    listed: HashMap<BodyRef, Arc<Text<C>>>,
    /// The post of each of those, and of some that have gone. Most withdrawals are of none, and so need no search.
    posts: HashSet<EditId>,
}

/// One body, from when it is first wanted.
pub(crate) struct Text<C> {
    wanted: BodyRef,
    pub(crate) call: C,
    said: Mutex<Said>,
}

enum Said {
    Nothing,
    /// It must be asked for again.
    Void,
    Answer {
        asked: Instant,
        came: Instant,
        found: Found,
    },
}

enum Found {
    Body(Body),
    /// The reason held at this number or soon after.
    Absent(Absent, Seq),
    /// Nobody who has it could be reached.
    Missing,
}

/// When a reader asked, and for how long before that a search may have failed.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    pub(crate) since: Instant,
    pub(crate) tolerance: Duration,
}

impl<C> Default for Texts<C> {
    fn default() -> Self {
        let (listed, posts) = Default::default();
        Self { listed, posts }
    }
}

impl<C> Texts<C> {
    /// What is known of a body or is being asked, unless that is of no use for this `need`.
    pub(crate) fn get(&self, wanted: &BodyRef, need: Need) -> Option<Arc<Text<C>>> {
        let is_of_use = |text: &&Arc<Text<C>>| {
            let said = &*text.said.lock();
            matches!(said, Said::Nothing) || said.meets(need).is_some()
        };
        self.listed.get(wanted).filter(is_of_use).cloned()
    }

    /// Whether this `need` takes a new call, though the last brought none of `wanted`.
    pub(crate) fn would_repeat(&self, wanted: &[BodyRef], need: Need) -> bool {
        let is_fruitless = |it| (self.listed.get(it)).is_some_and(|it| it.said.lock().is_no_body());
        wanted.iter().all(is_fruitless) && wanted.iter().any(|it| self.get(it, need).is_none())
    }

    /// Lists a body that `call` has yet to ask for.
    pub(crate) fn list(&mut self, wanted: BodyRef, call: C) -> Arc<Text<C>> {
        let said = Mutex::new(Said::Nothing);
        let text = Arc::new(Text { wanted, call, said });
        self.posts.insert(wanted.uri.post);
        // No withdrawal would reach the one that it replaces.
        if let Some(old) = self.listed.insert(wanted, text.clone()) {
            let said = &mut *old.said.lock();
            if !said.is_no_body() {
                *said = Said::Void;
            }
        }
        text
    }

    /// Takes what entries withdraw, before the feed's head reaches them.
    pub(crate) fn withdraw(&mut self, withdrawn: &HashSet<Withdrawal>) {
        let misses = |it: &_| matches!(it, Withdrawal::Post(post) if !self.posts.contains(post));
        if withdrawn.iter().all(misses) {
            return;
        }
        self.void(|text| {
            let uri = text.wanted.uri;
            Withdrawal::of(uri.post, uri.owner).any(|it| withdrawn.contains(&it))
        });
    }

    /// Lets go of those that were asked for too long ago, and of all that nobody waits for if they take more than
    /// `most_bytes`. Gives what the rest take.
    pub(crate) fn trim(&mut self, most_bytes: usize, keeps: impl Fn(Instant) -> bool) -> usize {
        let is_full = self.size_bytes() > most_bytes;
        self.void(|text| {
            let is_idle = Arc::strong_count(text) == 1;
            match &*text.said.lock() {
                Said::Answer { asked, .. } if !keeps(*asked) => true,
                Said::Answer {
                    found: Found::Body(body),
                    ..
                } => is_idle && (is_full || body.uncached),
                Said::Answer {
                    found: Found::Missing,
                    ..
                } => is_idle && is_full,
                _ => is_idle,
            }
        });
        if self.posts.len() > 2 * self.listed.len() {
            self.posts = self.listed.keys().map(|it| it.uri.post).collect();
        }
        self.size_bytes()
    }

    fn size_bytes(&self) -> usize {
        let size_bytes = |text: &Arc<Text<C>>| match &*text.said.lock() {
            Said::Answer {
                found: Found::Body(body),
                ..
            } => LISTING_BYTES + body.bytes.len(),
            _ => LISTING_BYTES,
        };
        self.listed.values().map(size_bytes).sum()
    }

    fn void(&mut self, is_void: impl Fn(&Arc<Text<C>>) -> bool) {
        for (_, text) in self.listed.extract_if(|_, text| is_void(text)) {
            *text.said.lock() = Said::Void;
        }
    }

    /// Takes the reply to a call that was `asked` then for these bodies. Without one, they must be asked for again.
    pub(crate) fn hear(
        &self,
        wanted: &[BodyRef],
        is_its: impl Fn(&C) -> bool,
        asked: Instant,
        reply: Option<&Cleared<Reply>>,
    ) {
        let (mut answers, mut is_whole) = (HashMap::default(), false);
        if let Some(Reply::GetBodies(reply)) = reply.map(|it| &**it).filter(|it| !it.is_stale()) {
            for body in &reply.bodies {
                let (uri, cid) = (body.uri, Cid::of(&body.bytes));
                answers.insert(BodyRef { uri, cid }, Found::Body(body.clone()));
            }
            let absent = |it: &Absence| (it.body, Found::Absent(it.why, reply.seq));
            answers.extend(reply.absent.iter().map(absent));
            // Those that it lacks could otherwise have taken it past its size.
            let size_bytes: usize = reply.bodies.iter().map(|it| it.bytes.len()).sum();
            let lacking = wanted.len().saturating_sub(answers.len());
            is_whole = size_bytes + lacking * limits::BODY_BYTES <= REQUEST_BYTES;
        }
        let (came, texts) = (
            Instant::now(),
            wanted.iter().filter_map(|it| self.listed.get(it)),
        );
        for text in texts.filter(|it| is_its(&it.call)) {
            let found = answers
                .remove(&text.wanted)
                .or(is_whole.then_some(Found::Missing));
            *text.said.lock() =
                found.map_or(Said::Void, |found| Said::Answer { asked, came, found });
        }
    }
}

impl Said {
    fn is_no_body(&self) -> bool {
        matches!(
            self,
            Self::Answer {
                found: Found::Absent(..) | Found::Missing,
                ..
            }
        )
    }

    /// A hiding can be undone, so only a body that may be cached outlasts its call.
    fn meets(&self, need: Need) -> Option<&Found> {
        let Self::Answer { asked, came, found } = self else {
            return None;
        };
        let is_met = match found {
            Found::Body(body) => !body.uncached || *came >= need.since,
            Found::Absent(..) => *asked >= need.since,
            Found::Missing => *came + need.tolerance >= need.since,
        };
        is_met.then_some(found)
    }
}

impl Cleared<Reply> {
    /// The reply to a reader's `getBodies`, unless one of the `texts` must be asked for again.
    pub(crate) fn of_texts<C>(
        texts: &[Arc<Text<C>>],
        need: Need,
        reader: Admitted,
    ) -> Option<Self> {
        let (mut bodies, mut absent, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        let mut seq = reader.until();
        for text in texts {
            match text.said.lock().meets(need)? {
                Found::Body(body) => {
                    size_bytes += body.bytes.len();
                    bodies.extend((size_bytes <= REQUEST_BYTES).then(|| body.clone()));
                }
                &Found::Absent(why, as_of) => {
                    let body = text.wanted;
                    absent.push(Absence { body, why });
                    seq = seq.min(as_of);
                }
                Found::Missing => {}
            }
        }
        let reply = Bodies {
            seq,
            stale: false,
            bodies,
            absent,
        };
        Some(Self(Reply::GetBodies(reply.into())))
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Did, EditId, PostUri, PublicKey};

    use super::super::Exclusions;
    use super::*;

    /// The host gives a reason at entry 5. Entry 6 ends it, and the feed is there before the reader is answered.
    #[test]
    fn a_reason_for_absence_is_not_passed_off_as_of_a_later_entry() {
        let (owner, post) = (Did::of(&PublicKey([1; 32])), EditId([1; 28]));
        let (uri, cid) = (PostUri { owner, post }, Cid::of(b"a text"));
        let body = BodyRef { uri, cid };
        for why in [Absent::Replaced, Absent::Withdrawn, Absent::Withheld] {
            let (mut texts, since) = (Texts::default(), Instant::now());
            let tolerance = Duration::ZERO;
            let listed = [texts.list(body, ())];
            let said = Bodies {
                seq: 5,
                stale: false,
                bodies: Vec::new(),
                absent: vec![Absence { body, why }],
            };
            let reply = Cleared(Reply::GetBodies(said.clone().into()));
            texts.hear(&[body], |()| true, since, Some(&reply));
            if why == Absent::Replaced {
                // A second reader asks, and the entry is the revision that makes this version.
                texts.list(body, ());
                texts.withdraw(&HashSet::from_iter([Withdrawal::Post(post)]));
            }
            let reader = Exclusions::new(6, true, None).admit(6, None).ok().unwrap();
            let reply = Cleared::of_texts(&listed, Need { since, tolerance }, reader);
            assert_eq!(*reply.unwrap(), Reply::GetBodies(said.into()));
        }
    }
}
