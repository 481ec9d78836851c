//! Asking owners for their bodies, over the connections that they opened.
//!
//! A connection offers to hold a member's bodies by showing that member's pass. Few offers are ever
//! used, so a pass is checked only when its holder is about to be asked: a reconnect storm then
//! costs no signature here. Whether its key is revoked is for each group to say, which
//! [`owners`](super::owners) sees to.
//!
//! Someone who keeps another's body offers it by its digest. That needs no pass: they are asked only
//! for a body that they have shown that they know of.

use std::sync::Arc;
use std::task::{Context, Poll};

use foldhash::{HashMap, HashSet};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hearth_core::wire::call::Body;
use hearth_core::wire::{ClientMessage, Hold, Pass, ServerMessage};
use hearth_core::{Did, GroupId, Hash, PublicKey, limits};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, timeout_at};

use super::Shown;
use super::wants::Wants;
use super::whereabouts::{Key, Offered};
use crate::api::{Outgoing, Part};
use crate::pass::Passes;

/// Members, and single bodies, that one connection may hold. Further offers are ignored.
const CONNECTION_MEMBERS: usize = limits::HELD_MEMBERS;
/// The same for the whole node.
const NODE_MEMBERS: usize = 1 << 20;
/// Connections that are asked for one member's bodies, newest first.
const ASKED_HOLDERS: usize = 4;

/// Says whether a pass that came on a connection is good.
type Verify = Box<dyn Fn(&Pass) -> bool + Send + Sync>;

/// The offers of this node's connections, oldest first.
#[derive(Default)]
pub(crate) struct Holders {
    by_member: Mutex<HashMap<Did, Vec<Offer>>>,
    by_digest: Mutex<HashMap<Hash, Vec<Arc<Holder>>>>,
    pub(super) offered: Arc<Offered>,
}

/// One connection's offer of one member's bodies.
#[derive(Clone)]
pub(super) struct Offer {
    holder: Arc<Holder>,
    pass: Arc<Pass>,
}

impl Offer {
    /// The member, and the key that speaks for them.
    pub(super) fn device(&self) -> (Did, PublicKey) {
        (self.pass.author, self.pass.key)
    }
}

/// One connection.
struct Holder {
    verify: Verify,
    wants: Arc<Mutex<Wants>>,
}

/// The part of a connection that takes `#hold` and `#supply`.
pub(crate) struct Supplier {
    holders: Arc<Holders>,
    holder: Arc<Holder>,
    members: HashSet<Did>,
    kept: HashSet<Hash>,
}

impl Holders {
    /// The part for a new connection, whose passes `verify` checks.
    pub(crate) fn supplier(
        self: &Arc<Self>,
        verify: impl Fn(&Pass) -> bool + Send + Sync + 'static,
    ) -> Supplier {
        let holder = Arc::new(Holder {
            verify: Box::new(verify),
            wants: Arc::default(),
        });
        Supplier {
            holders: self.clone(),
            holder,
            members: HashSet::default(),
            kept: HashSet::default(),
        }
    }

    /// The right bytes of those of `wanted` that are supplied by `deadline`: by their keepers, or by
    /// the first few of `offers` for each owner.
    pub(super) async fn ask(
        &self,
        group: GroupId,
        wanted: &[Shown],
        offers: Vec<Offer>,
        deadline: Instant,
    ) -> Vec<Body> {
        let mut by_owner = HashMap::<_, Vec<_>>::default();
        for shown in wanted {
            by_owner
                .entry(shown.reference.uri.owner)
                .or_default()
                .push(*shown);
        }
        let mut asked = self.keepers(group, wanted);
        for offers in offers.chunk_by(|a, b| a.pass.author == b.pass.author) {
            let theirs =
                |it: &Offer| Some((it.holder.clone(), by_owner.get(&it.pass.author)?.clone()));
            asked.extend(offers.iter().take(ASKED_HOLDERS).filter_map(theirs));
        }
        let mut replies = FuturesUnordered::new();
        for (holder, wanted) in &asked {
            replies.extend(holder.wants.lock().ask(group, wanted, deadline));
        }
        let mut missing: HashSet<_> = wanted.iter().map(|shown| shown.reference).collect();
        let mut found = Vec::new();
        while !missing.is_empty()
            && let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await
        {
            let bodies = reply.iter().flat_map(|bodies| bodies.iter());
            let new = bodies.filter(|(reference, _)| missing.remove(reference));
            found.extend(new.map(|(_, body)| body.clone()));
        }
        found
    }

    /// The connections that keep some of `wanted` for their owners, and which. Anyone who has seen a
    /// post can claim to keep it, so they are drawn at random, and none can shut out another.
    fn keepers(&self, group: GroupId, wanted: &[Shown]) -> Vec<(Arc<Holder>, Vec<Shown>)> {
        let (kept, mut asked) = (self.by_digest.lock(), HashMap::default());
        for shown in wanted.iter().filter(|_| !kept.is_empty()) {
            let Some(keepers) = kept.get(&shown.reference.digest(group)) else {
                continue;
            };
            for holder in keepers.choose_multiple(&mut rand::rng(), ASKED_HOLDERS) {
                let theirs = asked.entry(Arc::as_ptr(holder));
                let (_, theirs) = theirs.or_insert_with(|| (holder.clone(), Vec::new()));
                theirs.push(*shown);
            }
        }
        asked.into_values().collect()
    }

    /// The offers of a member's bodies, newest first. One with a bad pass is dropped.
    pub(super) fn offers(&self, member: &Did) -> Vec<Offer> {
        let offers = self
            .by_member
            .lock()
            .get(member)
            .cloned()
            .unwrap_or_default();
        let good = offers.into_iter().rev().filter(|offer| {
            let is_good = (offer.holder.verify)(&offer.pass);
            if !is_good {
                withdraw(&mut self.by_member.lock(), member, &offer.holder);
            }
            is_good
        });
        good.collect()
    }
}

fn withdraw(offers: &mut HashMap<Did, Vec<Offer>>, member: &Did, holder: &Arc<Holder>) {
    if let Some(own) = offers.get_mut(member) {
        own.retain(|offer| !Arc::ptr_eq(&offer.holder, holder));
        if own.is_empty() {
            offers.remove(member);
        }
    }
}

impl Supplier {
    fn hold(
        &mut self,
        Hold {
            passes,
            dropped,
            kept,
        }: Hold,
    ) {
        for digest in kept {
            let mut all = self.holders.by_digest.lock();
            let has_room = self.kept.len() < CONNECTION_MEMBERS && all.len() < NODE_MEMBERS;
            if has_room && self.kept.insert(digest) {
                all.entry(digest).or_default().push(self.holder.clone());
                self.holders.offered.add(Key::of_digest(&digest));
            }
        }
        let mut offers = self.holders.by_member.lock();
        for member in dropped.iter().chain(passes.iter().map(|pass| &pass.author)) {
            if self.members.remove(member) {
                self.holders.offered.remove(Key::of_member(member));
                withdraw(&mut offers, member, &self.holder);
            }
        }
        for pass in passes.into_iter().filter(Passes::is_plausible) {
            let has_room = self.members.len() < CONNECTION_MEMBERS && offers.len() < NODE_MEMBERS;
            if has_room && self.members.insert(pass.author) {
                self.holders.offered.add(Key::of_member(&pass.author));
                let own = offers.entry(pass.author).or_default();
                own.reserve_exact(1);
                own.push(Offer {
                    holder: self.holder.clone(),
                    pass: Arc::new(pass),
                });
            }
        }
    }
}

impl Part for Supplier {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        match message {
            ClientMessage::Hold(hold) => self.hold(hold),
            ClientMessage::Supply(supply) => Wants::supplied(&self.holder.wants, supply),
            other => return Some(other),
        }
        None
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        if self.members.is_empty() && self.kept.is_empty() {
            return Poll::Pending;
        }
        let want = self.holder.wants.lock().poll(cx);
        want.map_or(Poll::Pending, |want| {
            Poll::Ready(ServerMessage::Want(want).encode().into())
        })
    }
}

impl Drop for Supplier {
    fn drop(&mut self) {
        self.holder.wants.lock().close();
        for digest in &self.kept {
            self.holders.offered.remove(Key::of_digest(digest));
            let mut all = self.holders.by_digest.lock();
            let keepers = all.entry(*digest).or_default();
            keepers.retain(|holder| !Arc::ptr_eq(holder, &self.holder));
            if keepers.is_empty() {
                all.remove(digest);
            }
        }
        let mut offers = self.holders.by_member.lock();
        for member in &self.members {
            self.holders.offered.remove(Key::of_member(member));
            withdraw(&mut offers, member, &self.holder);
        }
    }
}
