//! Finding bodies that are not here.
//!
//! Every node is asked at once, or in a large cluster the replicas and [those that may have the owner](super::whereabouts).
//! Each answers from its own cache, or else asks the owner, if the
//! owner is connected to it. So an owner who is offline costs one round trip between nodes, not a
//! timeout. Readers who miss the same body share one flight. A node that cannot be heard is asked by
//! way of [another](super::detour) too. A record is called missing only by a flight that began after the
//! reader asked, since its owner may have come back in between.
//!
//! A reader waits only a short while, and not at all for a node that is quiet. But the search goes on
//! without it, and what that finds is kept for its next call. So a slow way is never taken for none.
//!
//! Safety: any majority of voters whose caches are [filled](super::marks::Marks::is_filled) has each saved text. So a search
//! is sure only once such a majority has answered, or else every voter and lender.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::{BoxFuture, Fuse, FusedFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use hearth_client::count;
use hearth_core::Cid;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_replica::{NodeId, ShardId};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::detour::{AskOnward, Seeker};
use super::ward::Ward;
use super::{Bodies, Origin, Shown, parts, whereabouts};
use crate::door::Fetched;
use crate::node::Request;
use crate::turns::Line;

/// How long a node waits for an owner who is connected but silent.
const OWNER_WAIT: Duration = Duration::from_millis(1500);
/// The same for parts: one takes four seconds at 128 kbit/s, and nobody's text waits with it.
const PARTS_WAIT: Duration = Duration::from_secs(8);
/// How long a flight waits for a node that is heard from, but does not answer.
pub(super) const NODE_WAIT: Duration = Duration::from_secs(2);
/// How long what a flight has found is given to later readers too.
const RESULT_STAY: Duration = Duration::from_millis(250);
/// The least time between two flights for one body.
const FLIGHT_PERIOD: Duration = Duration::from_millis(50);
/// How long a body that came after its readers had stopped waiting is kept for them. One that lacks
/// thousands takes most of this to ask for each again.
pub(super) const LATE_STAY: Duration = Duration::from_secs(20);
/// The most bytes of those that came from other nodes.
const LATE_BYTES: usize = 64 << 20;
/// Past this many bodies in flight, further ones are not sought.
const IN_FLIGHT: usize = 100_000;

#[derive(Clone)]
struct Flight {
    began: Instant,
    result: Shared<BoxFuture<'static, Arc<Found<Fetched>>>>,
}

/// What a search has brought.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Found<T = Vec<Body>> {
    pub(crate) bodies: T,
    /// Whether a replica may have more, and cannot give it yet.
    pub(crate) is_unsure: bool,
    /// Whether the node that answers so has a filled cache.
    is_filled: bool,
}

impl Found {
    fn sure(bodies: Vec<Body>) -> Self {
        Self {
            bodies,
            ..Self::default()
        }
    }
}

impl Found<Fetched> {
    fn unsure() -> Self {
        Self {
            is_unsure: true,
            ..Self::default()
        }
    }

    /// Takes over what a flight says of one body.
    fn add(&mut self, reference: BodyRef, result: &Self) {
        match result.bodies.get(&reference) {
            Some(body) => _ = self.bodies.insert(reference, body.clone()),
            None => self.is_unsure |= result.is_unsure,
        }
    }
}

/// The bodies that are being fetched. One flight is for records or for parts, never for both.
#[derive(Default)]
pub(super) struct Flights {
    under_way: Mutex<HashMap<BodyRef, Flight>>,
    /// What came after its flight had landed, and its size.
    late: Mutex<(Fetched, usize)>,
}

impl Flights {
    /// Lets nobody join those that are under way.
    pub(super) fn clear(&self) {
        self.under_way.lock().clear();
        *self.late.lock() = Default::default();
    }

    /// Keeps a late body, if it is new and there is room.
    fn keep(&self, reference: BodyRef, body: Body) -> bool {
        let (late, size_bytes) = &mut *self.late.lock();
        let is_kept = *size_bytes < LATE_BYTES && !late.contains_key(&reference);
        if is_kept {
            *size_bytes += size_of::<(BodyRef, Body)>() + body.bytes.len();
            late.insert(reference, body);
        }
        is_kept
    }

    fn forget(&self, reference: &BodyRef) {
        let (late, size_bytes) = &mut *self.late.lock();
        if let Some(body) = late.remove(reference) {
            *size_bytes -= size_of::<(BodyRef, Body)>() + body.bytes.len();
        }
    }
}

/// One node's question to another.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Ask {
    origin: Origin,
    wanted: Vec<Shown>,
    /// Whose question it is, if the sender only passes it on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) seeker: Option<NodeId>,
}

impl Ask {
    /// How long a reader waits for a node that was asked.
    pub(super) fn patience(&self) -> Duration {
        self.owner_wait() + (NODE_WAIT - OWNER_WAIT)
    }

    fn owner_wait(&self) -> Duration {
        match self.wanted.iter().any(|shown| shown.part.is_some()) {
            true => PARTS_WAIT,
            false => OWNER_WAIT,
        }
    }
}

/// A question that is under way.
struct Asked<'a> {
    node: NodeId,
    /// The node that the reply comes by, which may be the same.
    via: NodeId,
    reply: Fuse<BoxFuture<'a, Option<Found>>>,
}

impl Request for Ask {
    const NAME: &'static str = "fetch bodies";
    /// `None` if it is in another epoch.
    type Reply = Option<Found>;
}

impl Bodies {
    /// Those of `missing` that can be had, each checked against its CID.
    pub(crate) async fn fetch(self: &Arc<Self>, origin: Origin, missing: Vec<Shown>) -> Fetched {
        self.seek(origin, missing).await.bodies
    }

    /// The same, for a reader who must know whether the rest is really missing.
    pub(crate) async fn seek(
        self: &Arc<Self>,
        origin: Origin,
        missing: Vec<Shown>,
    ) -> Found<Fetched> {
        let (asked, mut found) = (Instant::now(), Found::<Fetched>::default());
        let (mut again, mut again_at) = (Vec::new(), asked);
        for (shown, flight) in self.board(origin, missing, None, &mut found) {
            let result = flight.result.await;
            let is_missed = !result.bodies.contains_key(&shown.reference);
            if is_missed && flight.began < asked && shown.part.is_none() {
                again_at = again_at.max(flight.began + FLIGHT_PERIOD);
                again.push(shown);
            } else {
                found.add(shown.reference, &result);
            }
        }
        if again_at > Instant::now() {
            sleep_until(again_at).await;
        }
        for (shown, flight) in self.board(origin, again, Some(asked), &mut found) {
            found.add(shown.reference, &*flight.result.await);
        }
        if !self.is_in(origin.epoch) {
            found = Found::unsure();
        }
        found
    }

    /// Gives each of `missing` a flight that began `since` then, but for those that it adds to `found`.
    fn board(
        self: &Arc<Self>,
        origin: Origin,
        missing: Vec<Shown>,
        since: Option<Instant>,
        found: &mut Found<Fetched>,
    ) -> Vec<(Shown, Flight)> {
        let (result, landed) = oneshot::channel();
        let new = Flight {
            began: Instant::now(),
            result: landed
                .map(|it| it.unwrap_or_else(|_| Arc::new(Found::unsure())))
                .boxed()
                .shared(),
        };
        let (mut wanted, mut joined) = (Vec::new(), Vec::new());
        for shown in missing {
            if let Some(late) = self.flights.late.lock().0.get(&shown.reference) {
                found.bodies.insert(shown.reference, late.clone());
                continue;
            }
            let mut flights = self.flights.under_way.lock();
            match flights.get(&shown.reference) {
                Some(flight) if Some(flight.began) >= since => joined.push((shown, flight.clone())),
                None if flights.len() >= IN_FLIGHT => found.is_unsure = true,
                _ => {
                    flights.insert(shown.reference, new.clone());
                    wanted.push(shown);
                    joined.push((shown, new.clone()));
                }
            }
        }
        if !wanted.is_empty() {
            // A task of its own, since the reader who started it may leave.
            let ask = Ask {
                origin,
                wanted,
                seeker: None,
            };
            tokio::spawn(self.clone().fly(ask, new.began, result));
        }
        joined
    }

    async fn fly(
        self: Arc<Self>,
        ask: Ask,
        began: Instant,
        result: oneshot::Sender<Arc<Found<Fetched>>>,
    ) {
        let (peers, ask) = (self.node.peers(), &ask);
        let (voters, was_filled) = (
            self.node.voters_of(ask.origin.shard),
            self.is_filled(ask.origin.shard),
        );
        let mut silent = BTreeSet::from_iter(self.node.catalog().holders(ask.origin.shard));
        silent.extend(&voters);
        let mut places = whereabouts::look_up(&self.node, ask.origin.group, &ask.wanted).await;
        if let Some(places) = &mut places {
            places.extend(&silent);
        }
        let mut replies = self.ask_at(places, ask);
        count!("bodies_sought", ask.wanted.len());
        count!(
            "bodies_asked_of_nodes",
            ask.wanted.len() * (replies.len() - 1)
        );
        let mut found = Fetched::default();
        let mut awaited = FuturesUnordered::new();
        for Asked { node, via, reply } in &mut replies {
            let is_other = *via != self.node.id();
            awaited.push(async move {
                // To wait out a frozen node would make every round too slow for a body that has just come back.
                tokio::select! {
                    biased;
                    found = reply => Some((*node, found?)),
                    () = peers.until_quiet(*via), if is_other => None,
                    () = sleep(ask.patience()) => None,
                }
            });
        }
        // The reader has looked here already.
        silent.remove(&self.node.id());
        let mut filled = BTreeSet::from_iter(was_filled.then_some(self.node.id()));
        let mut is_unsure = false;
        while found.len() < ask.wanted.len()
            && let Some(reply) = awaited.next().await
        {
            let Some((node, reply)) = reply else { continue };
            silent.remove(&node);
            filled.extend(reply.is_filled.then_some(node));
            is_unsure |= reply.is_unsure;
            found.extend(genuine(&ask.wanted, reply.bodies));
        }
        drop(awaited);
        count!("bodies_found", found.len());
        let is_majority = 2 * voters.iter().filter(|it| filled.contains(it)).count() > voters.len();
        let found = Arc::new(Found {
            bodies: found,
            is_unsure: is_unsure || !(is_majority || silent.is_empty() && !voters.is_empty()),
            is_filled: false,
        });
        result.send(found.clone()).ok();

        let mut missing = ask.wanted.clone();
        missing.retain(|shown| !found.bodies.contains_key(&shown.reference));
        replies.retain(|it| !it.reply.is_terminated() && !missing.is_empty());
        let mut late = FuturesUnordered::from_iter(replies.into_iter().map(|it| it.reply));
        let go_on = async {
            while let Some(reply) = late.next().await {
                let bodies = reply.unwrap_or_default().bodies;
                self.keep_late(ask, genuine(&missing, bodies).collect())
                    .await;
            }
        };
        let land = async {
            self.cache_found(ask, &found.bodies).await;
            drop(found);
            sleep(RESULT_STAY).await;
            let mut flights = self.flights.under_way.lock();
            for shown in &ask.wanted {
                if flights
                    .get(&shown.reference)
                    .is_some_and(|it| it.began == began)
                {
                    flights.remove(&shown.reference);
                }
            }
        };
        _ = tokio::join!(land, timeout(LATE_STAY, go_on));
    }

    /// The answer of these `places` or else of every node, and of this one's own connections.
    fn ask_at<'a>(&'a self, places: Option<Vec<NodeId>>, ask: &'a Ask) -> Vec<Asked<'a>> {
        let (me, peers, mut replies) = (self.node.id(), self.node.peers(), Vec::new());
        let places = places.map_or_else(|| self.node.all_known(), BTreeSet::from_iter);
        let is_heard = |node: &NodeId| peers.is_heard(*node);
        let heard = LazyCell::new(|| Vec::from_iter(peers.linked().into_iter().filter(is_heard)));
        for to in places.into_iter().filter(|it| *it != me) {
            let is_linked = peers.is_linked(to);
            if is_linked {
                let reply = peers.ask(to, ask).map(Result::unwrap_or_default);
                replies.push((to, to, reply.boxed()));
            }
            if !(is_linked && is_heard(&to))
                && let Some(&via) = heard.choose(&mut rand::rng())
            {
                let ask = ask.clone();
                let reply = async move { peers.ask(via, &AskOnward { to, ask }).await };
                replies.push((to, via, reply.map(Result::unwrap_or_default).boxed()));
            }
        }
        let (Origin { shard, group, .. }, via) = (ask.origin, None);
        let here = self.ask_owners(
            Seeker { node: me, via },
            shard,
            group,
            &ask.wanted,
            ask.owner_wait(),
        );
        replies.push((me, me, here.map(Found::sure).map(Some).boxed()));
        let asked = |(node, via, reply): (_, _, BoxFuture<'a, _>)| Asked {
            node,
            via,
            reply: reply.fuse(),
        };
        replies.into_iter().map(asked).collect()
    }

    async fn keep_late(self: &Arc<Self>, ask: &Ask, late: Fetched) {
        count!("bodies_found_late", late.len());
        self.cache_found(ask, &late).await;
        let mut kept = Vec::new();
        for (reference, body) in late.into_iter().filter(|_| self.is_in(ask.origin.epoch)) {
            kept.extend(self.flights.keep(reference, body).then_some(reference));
        }
        if !kept.is_empty() {
            let this = self.clone();
            let forget = move |()| kept.iter().for_each(|it| this.flights.forget(it));
            tokio::spawn(sleep(LATE_STAY).map(forget));
        }
    }

    async fn cache_found(self: &Arc<Self>, ask: &Ask, found: &Fetched) {
        let cacheable = ask.wanted.iter().filter_map(|shown| {
            let body = found.get(&shown.reference).filter(|body| !body.uncached)?;
            Some((*shown, body.bytes.clone()))
        });
        let (origin, cacheable) = (ask.origin, Vec::from_iter(cacheable));
        if !cacheable.is_empty() {
            let refill = move |this: &Self| this.refill(origin, &cacheable);
            self.read(Line::Bodies, refill).await.ok();
        }
    }

    pub(super) async fn answer(self: Arc<Self>, from: NodeId, ask: Ask) -> Option<Found> {
        let owner_wait = ask.owner_wait();
        let seeker = Seeker {
            node: ask.seeker.unwrap_or(from),
            via: ask.seeker.and(Some(from)),
        };
        let Ask { origin, wanted, .. } = ask;
        self.is_in(origin.epoch).then_some(())?;
        let Origin { shard, group, .. } = origin;
        // First, since it may be filled only after the look.
        let is_filled = self.is_filled(shard);
        let (mut found, mut missing) = (Vec::new(), wanted);
        if self.node.route(shard).answers {
            let asked = missing.clone();
            let lend = move |this: &Self| this.door(shard, group).ok()?.lend(&asked);
            let lent = self
                .read(Line::Bodies, lend)
                .await
                .into_iter()
                .flatten()
                .flatten();
            let here: Fetched = lent.map(|(shown, body)| (shown.reference, body)).collect();
            missing.retain(|shown| !here.contains_key(&shown.reference));
            found = here.into_values().collect();
        }
        // A replica gives out nothing until it is confirmed, and has applied the post.
        let has_any = |ward: Arc<Ward>| {
            let has = |it: &Shown| {
                it.part
                    .map_or(&ward.records, |_| &ward.parts)
                    .has(&parts::cached_as(it))
            };
            !self.is_indexed(shard) || missing.iter().any(has)
        };
        // In this order, since a text moves from there to the shelf.
        let is_waiting = !self.waiting(&mut missing.clone()).is_empty();
        let is_unsure = is_waiting
            || has_any(self.ward(shard)) && {
                let asked = missing.clone();
                let holds =
                    move |this: &Self| this.held(origin, &asked).is_none_or(|it| !it.is_empty());
                self.read(Line::Bodies, holds).await.unwrap_or(true)
            };
        let supplied = self.ask_owners(seeker, shard, group, &missing, owner_wait);
        found.extend(supplied.await);
        Some(Found {
            bodies: found,
            is_unsure,
            is_filled,
        })
    }

    fn is_filled(&self, shard: ShardId) -> bool {
        let ward = self.wards.read().get(&shard).cloned();
        ward.is_some_and(|it| it.marks.lock().is_filled)
    }
}

/// Those of `bodies` that were wanted, and are the right bytes.
pub(super) fn genuine(
    wanted: &[Shown],
    bodies: Vec<Body>,
) -> impl Iterator<Item = (BodyRef, Body)> + use<> {
    let wanted: HashMap<_, _> = wanted.iter().map(|it| (it.reference, *it)).collect();
    bodies.into_iter().filter_map(move |body| {
        let reference = BodyRef {
            uri: body.uri,
            cid: Cid::of(&body.bytes),
        };
        let shown = wanted.get(&reference)?;
        (shown.size as usize == body.bytes.len()).then(|| (reference, shown.label(body)))
    })
}
