//! Finding bodies that are not here.
//!
//! Every node is asked at once. Each answers from its own cache, or else asks the owner, if the
//! owner is connected to it. So an owner who is offline costs one round trip between nodes, not a
//! timeout. Readers who miss the same body share one flight. A node that cannot be heard is asked by
//! way of [another](super::detour).

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use hearth_client::count;
use hearth_core::Cid;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_replica::NodeId;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::detour::{AskOnward, Seeker, ask_while_heard};
use super::{Bodies, Origin, Shown};
use crate::door::Fetched;
use crate::node::Request;
use crate::read::Line;

/// How long a node waits for an owner who is connected but silent.
const OWNER_WAIT: Duration = Duration::from_millis(1500);
/// The same for parts: one takes four seconds at 128 kbit/s, and nobody's text waits with it.
const PARTS_WAIT: Duration = Duration::from_secs(8);
/// How long a flight waits for a node that is heard from, but does not answer.
pub(super) const NODE_WAIT: Duration = Duration::from_secs(2);
/// How long a flight's result, found or not, answers later misses too.
const RESULT_STAY: Duration = Duration::from_millis(250);
/// Past this many bodies in flight, further ones are unavailable.
const IN_FLIGHT: usize = 100_000;

type Flight = Shared<BoxFuture<'static, Arc<Fetched>>>;

/// The bodies that are being fetched. One flight is for records or for parts, never for both.
#[derive(Default)]
pub(super) struct Flights(Mutex<HashMap<BodyRef, Flight>>);

impl Flights {
    /// Lets nobody join those that are under way.
    pub(super) fn clear(&self) {
        self.0.lock().clear();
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
    /// How long a node that was asked may be silent.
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

impl Request for Ask {
    const NAME: &'static str = "fetch bodies";
    type Reply = Vec<Body>;
}

impl Bodies {
    /// Those of `missing` that can be had, each checked against its CID.
    pub(crate) async fn fetch(self: &Arc<Self>, origin: Origin, missing: Vec<Shown>) -> Fetched {
        let (result, landed) = oneshot::channel();
        let flight = landed.map(Result::unwrap_or_default).boxed().shared();
        let (mut wanted, mut joined) = (Vec::new(), Vec::new());
        for shown in missing {
            let mut flights = self.flights.0.lock();
            if flights.len() < IN_FLIGHT {
                let board = || {
                    wanted.push(shown);
                    flight.clone()
                };
                joined.push((
                    shown.reference,
                    flights.entry(shown.reference).or_insert_with(board).clone(),
                ));
            }
        }
        if !wanted.is_empty() {
            // A task of its own, since the reader who started it may leave.
            let ask = Ask {
                origin,
                wanted,
                seeker: None,
            };
            tokio::spawn(self.clone().fly(ask, result));
        }
        let mut bodies = Fetched::default();
        for (reference, flight) in joined {
            bodies.extend(
                flight
                    .await
                    .get(&reference)
                    .map(|it| (reference, it.clone())),
            );
        }
        bodies.retain(|_, _| self.is_in(origin.epoch));
        bodies
    }

    async fn fly(self: Arc<Self>, ask: Ask, result: oneshot::Sender<Arc<Fetched>>) {
        let (peers, owner_wait) = (self.node.peers(), ask.owner_wait());
        let (me, patience) = (self.node.id(), ask.patience());
        let mut found = Fetched::default();
        let mut heard = peers.linked();
        heard.retain(|node| peers.is_heard(*node));
        let direct = |node: &NodeId| ask_while_heard(peers, patience, *node, &ask).boxed();
        let mut replies: FuturesUnordered<_> = heard.iter().map(direct).collect();
        for to in self.node.addresses().into_keys() {
            if to != me
                && heard.binary_search(&to).is_err()
                && let Some(&via) = heard.choose(&mut rand::rng())
            {
                let onward = AskOnward {
                    to,
                    ask: ask.clone(),
                };
                replies.push(
                    async move { ask_while_heard(peers, patience, via, &onward).await }.boxed(),
                );
            }
        }
        count!("bodies_sought", ask.wanted.len());
        count!("bodies_asked_of_nodes", ask.wanted.len() * replies.len());
        let here = self.ask_owners(
            Seeker {
                node: me,
                via: None,
            },
            ask.origin.shard,
            ask.origin.group,
            &ask.wanted,
            owner_wait,
        );
        replies.push(here.boxed());
        while found.len() < ask.wanted.len()
            && let Some(bodies) = replies.next().await
        {
            found.extend(genuine(&ask.wanted, bodies));
        }
        drop(replies);
        count!("bodies_found", found.len());

        let cacheable = ask.wanted.iter().filter_map(|shown| {
            let body = found.get(&shown.reference).filter(|body| !body.uncached)?;
            Some((*shown, body.bytes.clone()))
        });
        let cacheable: Vec<_> = cacheable.collect();
        result.send(Arc::new(found)).ok();
        let Ask { origin, wanted, .. } = ask;
        if !cacheable.is_empty() {
            let refill = move |this: &Self| this.refill(origin, &cacheable);
            self.read(Line::Bodies, refill).await.ok();
        }
        sleep(RESULT_STAY).await;
        let mut flights = self.flights.0.lock();
        for shown in wanted {
            flights.remove(&shown.reference);
        }
    }

    pub(super) async fn answer(self: Arc<Self>, from: NodeId, ask: Ask) -> Vec<Body> {
        let owner_wait = ask.owner_wait();
        let seeker = Seeker {
            node: ask.seeker.unwrap_or(from),
            via: ask.seeker.and(Some(from)),
        };
        let Ask { origin, wanted, .. } = ask;
        if !self.is_in(origin.epoch) {
            return Vec::new();
        }
        let Origin { shard, group, .. } = origin;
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
        let supplied = self.ask_owners(seeker, shard, group, &missing, owner_wait);
        found.extend(supplied.await);
        found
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
