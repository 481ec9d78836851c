//! One reply to `getBodies`, for several readers who all asked before its call left.
//!
//! Safety: another server's door has judged the bodies as it would for each of them. Their access is judged here, by
//! a feed that has come as far as that reply. Every revocation that the other server knew of came ahead of it.

use std::time::Instant;

use foldhash::{HashMap, HashSet};
use hearth_core::wire::Reply;
use hearth_core::wire::call::{Absence, Bodies, Body, BodyRef, GetBodies, Method};
use hearth_core::{Cid, Seq, limits};

use super::{Admitted, Cleared, REQUEST_BYTES};

pub(crate) struct Joint {
    asked: Instant,
    seq: Seq,
    stale: bool,
    bodies: HashMap<BodyRef, Body>,
    absent: HashMap<BodyRef, Absence>,
    /// Those of which the reply says all that a call for them alone would.
    answered: HashSet<BodyRef>,
}

impl Joint {
    /// The reply to a call for `wanted`, which was `asked` then.
    pub(crate) fn new(wanted: &[BodyRef], asked: Instant, reply: Cleared<Reply>) -> Option<Self> {
        let reply = GetBodies::output(reply.0).ok()?;
        let size_bytes: usize = reply.bodies.iter().map(|it| it.bytes.len()).sum();
        let named = |body: Body| {
            let (uri, cid) = (body.uri, Cid::of(&body.bytes));
            (BodyRef { uri, cid }, body)
        };
        let bodies = HashMap::from_iter(reply.bodies.into_iter().map(named));
        let absent = HashMap::from_iter(reply.absent.into_iter().map(|it| (it.body, it)));
        // Those that it lacks could otherwise have taken it past its size.
        let lacking = wanted.len().saturating_sub(bodies.len() + absent.len());
        let is_whole = size_bytes + lacking * limits::BODY_BYTES <= REQUEST_BYTES;
        let is_answered =
            |it: &BodyRef| is_whole || bodies.contains_key(it) || absent.contains_key(it);
        Some(Self {
            asked,
            seq: reply.seq,
            stale: reply.stale,
            answered: wanted.iter().copied().filter(is_answered).collect(),
            bodies,
            absent,
        })
    }

    /// The entry as of which it was given.
    pub(crate) fn seq(&self) -> Seq {
        self.seq
    }

    /// The reply to one of the readers, unless it does not tell of all their `refs`.
    pub(crate) fn share(&self, refs: &[BodyRef], reader: Admitted) -> Option<Cleared<Reply>> {
        reader.check(self.seq).ok()?;
        (refs.iter().all(|it| self.answered.contains(it))).then_some(())?;
        // A body that is named many times must not swell the reply.
        let mut named = HashSet::default();
        let refs = Vec::from_iter(refs.iter().filter(|it| named.insert(**it)));
        let reply = Bodies {
            seq: self.seq,
            stale: self.stale,
            bodies: Vec::from_iter(refs.iter().filter_map(|it| self.bodies.get(it).cloned())),
            absent: Vec::from_iter(refs.iter().filter_map(|it| self.absent.get(it).cloned())),
        };
        let age_ms = self.asked.elapsed().as_millis() as u64;
        Some(Cleared(Reply::GetBodies(reply.into())).aged(age_ms))
    }
}
