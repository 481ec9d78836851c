//! Messages and requests between nodes.
//!
//! A part of the server defines a [`Message`] or a [`Request`], and registers its handler before
//! the node starts. Messages on one [`Lane`] arrive in order, but any may be lost when a link is
//! down or full. A node can send to itself.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes};
use foldhash::HashMap;
use hearth_core::cbor;
use hearth_replica::NodeId;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::link::{Lane, Nearness, Outlet, QUIET};

/// How long a request waits for its reply on a silent link.
const REPLY_WAIT: Duration = Duration::from_secs(10);
/// How often [`Peers::until_quiet`] looks.
const QUIET_PERIOD: Duration = Duration::from_millis(50);
/// A node that is doubted is near within this time.
const NEARING: Duration = Duration::from_millis(200);
/// The name of all replies.
const REPLY: &str = "";

/// Something that one node tells another. It travels as DAG-CBOR, so it may hold no float, and no
/// map with keys other than text.
pub trait Message: Serialize + DeserializeOwned + Send + 'static {
    /// Tells this kind from all others.
    const NAME: &'static str;
    /// The link that it takes.
    const LANE: Lane = Lane::Bulk;
}

/// Something that one node asks another. It is encoded as a [`Message`] is.
pub trait Request: Serialize + DeserializeOwned + Send + 'static {
    /// Tells this kind from all others.
    const NAME: &'static str;
    /// The link that it and its answer take.
    const LANE: Lane = Lane::Bulk;
    /// The answer.
    type Reply: Serialize + DeserializeOwned + Send;
}

/// The link was down or full, or no reply came in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("node {0} cannot be reached; try again soon")]
pub struct Unreachable(pub NodeId);

/// Takes the sender, the number of the request, and the payload. `None` means bad bytes.
type Handler = Arc<dyn Fn(NodeId, u64, &[u8]) -> Option<()> + Send + Sync>;

/// A request that has no reply yet, with the lane that it took.
type Waiter = (Lane, oneshot::Sender<Bytes>);

/// This node's links to the others.
pub struct Peers {
    me: NodeId,
    runtime: Handle,
    outlets: RwLock<HashMap<(NodeId, Lane), Arc<Outlet>>>,
    handlers: RwLock<HashMap<&'static [u8], Handler>>,
    waiting: Mutex<HashMap<(NodeId, u64), Waiter>>,
    /// Starts at random, so that a reply to an earlier process matches nothing.
    next_request: AtomicU64,
    openings: AtomicU64,
    /// How many of those were to each node.
    openings_to: Mutex<HashMap<NodeId, u64>>,
    nearness: Mutex<HashMap<NodeId, Nearness>>,
    /// The nodes that have been linked, and are near.
    near: RwLock<BTreeSet<NodeId>>,
    /// The links on which parcels may be waiting for a ride.
    ridden: Mutex<BTreeSet<(NodeId, Lane)>>,
    /// The doubts that consensus has yet to hear of.
    doubted: Mutex<BTreeSet<NodeId>>,
    /// Whether consensus is about to send to its peers, and will then flush every link.
    has_rides: AtomicBool,
}

thread_local! {
    /// Whether this thread has a [`Cork`].
    static IS_CORKED: Cell<bool> = const { Cell::new(false) };
}

/// While it lasts, what its thread sends on quick links is kept back, to leave in one packet for each node.
pub(crate) struct Cork<'a>(&'a Peers, std::marker::PhantomData<*const ()>);

impl Drop for Cork<'_> {
    fn drop(&mut self) {
        IS_CORKED.set(false);
        self.0.flush();
    }
}

impl Peers {
    pub(super) fn new(me: NodeId, runtime: Handle) -> Self {
        Self {
            me,
            runtime,
            outlets: Default::default(),
            handlers: Default::default(),
            waiting: Default::default(),
            openings: 0.into(),
            openings_to: Default::default(),
            nearness: Default::default(),
            near: Default::default(),
            ridden: Default::default(),
            doubted: Default::default(),
            has_rides: false.into(),
            next_request: rand::random::<u64>().into(),
        }
    }

    /// The other nodes that can be reached now, in order.
    #[expect(clippy::indexing_slicing, reason = "each window has two")]
    pub fn linked(&self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.outlets.read().keys().map(|(node, _)| *node).collect();
        nodes.sort();
        let on_both_lanes = nodes.windows(2).filter(|pair| pair[0] == pair[1]);
        on_both_lanes.map(|pair| pair[0]).collect()
    }

    /// Whether `node` is one of those.
    pub(crate) fn is_linked(&self, node: NodeId) -> bool {
        let outlets = self.outlets.read();
        outlets.contains_key(&(node, Lane::Quick)) && outlets.contains_key(&(node, Lane::Bulk))
    }

    /// The other nodes that have a link on one lane, whatever the other does.
    pub(crate) fn linked_on(&self, lane: Lane) -> Vec<NodeId> {
        let outlets = self.outlets.read();
        Vec::from_iter(outlets.keys().filter(|it| it.1 == lane).map(|it| it.0))
    }

    /// The linked nodes that send this one quick heartbeats.
    pub(crate) fn near(&self) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.near.read().iter().copied());
        nodes.retain(|it| self.is_linked(*it));
        nodes
    }

    pub(super) fn nearness(&self, node: NodeId) -> Nearness {
        let mut all = self.nearness.lock();
        let nearness = all.entry(node).or_insert_with(|| {
            self.near.write().insert(node);
            Nearness::default()
        });
        nearness.clone()
    }

    pub(super) fn set_near(&self, node: NodeId, is_near: bool) {
        self.nearness(node).set(is_near);
        match is_near {
            true => self.near.write().insert(node),
            false => self.near.write().remove(&node),
        };
    }

    /// Has a node send heartbeats for a while, if it does not already, so that its silence will show.
    pub(crate) fn doubt(&self, node: NodeId) {
        self.doubted.lock().insert(node);
    }

    pub(super) fn take_doubts(&self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.doubted.lock())
    }

    /// Those of `nodes` that are heard, once each has had to show it.
    pub(crate) async fn sound_out(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        nodes.retain(|it| self.is_heard(*it));
        if !nodes.iter().all(|it| self.nearness(*it).has_lasted(QUIET)) {
            self.doubted.lock().extend(&nodes);
            tokio::time::sleep(NEARING + QUIET).await;
            nodes.retain(|it| self.is_heard(*it));
        }
        nodes
    }

    /// Whether `node` is another that is linked, and seems neither frozen nor cut off. One that is no
    /// neighbour seems so only once it is [doubted](Self::doubt), or after some seconds.
    pub(crate) fn is_heard(&self, node: NodeId) -> bool {
        let outlets = self.outlets.read();
        (outlets.get(&(node, Lane::Quick))).is_some_and(|it| !it.is_quiet())
    }

    /// Waits until `node` seems frozen or cut off.
    pub(crate) async fn until_quiet(&self, node: NodeId) {
        while self.is_heard(node) {
            tokio::time::sleep(QUIET_PERIOD).await;
            self.doubt(node);
        }
    }

    /// Whether most other nodes can be heard, but slowly.
    pub(super) fn are_strained(&self) -> bool {
        let (outlets, near) = (self.outlets.read(), self.near.read());
        let quick = (near.iter()).filter_map(|node| outlets.get(&(*node, Lane::Quick)));
        2 * quick.clone().filter(|it| it.is_strained()).count() > quick.count()
    }

    /// How many quick links have been opened. While this stays the same, a link that is up has lost
    /// nothing that it took.
    pub(crate) fn openings(&self) -> u64 {
        self.openings.load(Ordering::Relaxed)
    }

    /// How much waits to be written to a link, if that is open.
    pub(crate) fn queued_bytes(&self, node: NodeId, lane: Lane) -> Option<usize> {
        let queued = (self.outlets.read().get(&(node, lane))).map(|it| it.queued_bytes());
        queued.or((node == self.me).then_some(0))
    }

    /// A number for the link that is open, which loses nothing that it takes. The next has another.
    pub(crate) fn link_serial(&self, node: NodeId, lane: Lane) -> Option<u64> {
        let serial = (self.outlets.read().get(&(node, lane))).map(|it| it.serial);
        serial.or((node == self.me).then_some(0))
    }

    /// How many quick links have been opened to one node.
    pub(crate) fn openings_to(&self, node: NodeId) -> u64 {
        self.openings_to.lock().get(&node).copied().unwrap_or(0)
    }

    /// Queues a message, without blocking.
    pub fn send<M: Message>(&self, to: NodeId, message: &M) -> Result<(), Unreachable> {
        self.send_parcel(to, M::LANE, encode(M::NAME, 0, message))
    }

    /// The same, but if consensus is about to send to that node, the message leaves with that.
    pub(crate) fn send_soon<M: Message>(&self, to: NodeId, message: &M) -> Result<(), Unreachable> {
        self.queue(to, M::LANE, encode(M::NAME, 0, message), true)?;
        // This is read second, so that no flush can come between unseen.
        if !self.has_rides.load(Ordering::SeqCst) {
            self.flush();
        }
        Ok(())
    }

    /// Says whether consensus is about to send, and gives what it said last. It must flush after a `true`.
    pub(super) fn offer_rides(&self, has_rides: bool) -> bool {
        self.has_rides.swap(has_rides, Ordering::SeqCst)
    }

    /// Sends all that waits for a ride.
    pub(super) fn flush(&self) {
        let ridden = std::mem::take(&mut *self.ridden.lock());
        let outlets = self.outlets.read();
        (ridden.iter().filter_map(|it| outlets.get(it))).for_each(|it| it.flush());
    }

    pub(crate) fn cork(&self) -> Cork<'_> {
        IS_CORKED.set(true);
        Cork(self, std::marker::PhantomData)
    }

    /// Queues one encoding of a message for each of `nodes` that can be reached.
    pub fn send_to_all<M: Message>(&self, nodes: impl IntoIterator<Item = NodeId>, message: &M) {
        let parcel = encode(M::NAME, 0, message);
        for node in nodes {
            self.send_parcel(node, M::LANE, parcel.clone()).ok();
        }
    }

    /// Sends a request and waits for the reply. It fails as soon as the link does.
    pub async fn ask<R: Request>(&self, to: NodeId, request: &R) -> Result<R::Reply, Unreachable> {
        self.ask_within(REPLY_WAIT, to, request).await
    }

    /// The same, with this much patience for a [silent](hearth_client::silence) link.
    pub async fn ask_within<R: Request>(
        &self,
        patience: Duration,
        to: NodeId,
        request: &R,
    ) -> Result<R::Reply, Unreachable> {
        /// Forgets the request, also if the caller stops waiting.
        struct Forget<'a>(&'a Peers, (NodeId, u64));
        impl Drop for Forget<'_> {
            fn drop(&mut self) {
                self.0.waiting.lock().remove(&self.1);
            }
        }

        let number = self.next_request.fetch_add(1, Ordering::Relaxed);
        let (sender, reply) = oneshot::channel();
        self.waiting.lock().insert((to, number), (R::LANE, sender));
        let _forget = Forget(self, (to, number));
        self.send_parcel(to, R::LANE, encode(R::NAME, number, request))?;
        let ear = (self.outlets.read().get(&(to, R::LANE))).map(|outlet| outlet.ear.clone());
        match ear.unwrap_or_default().within(patience, reply).await {
            Ok(Ok(bytes)) => cbor::decode(&bytes).map_err(|_| Unreachable(to)),
            _ => Err(Unreachable(to)),
        }
    }

    /// Has `handle` called with each `M` and its sender. It holds up the link, so it must not block.
    pub fn on_message<M: Message>(&self, handle: impl Fn(NodeId, M) + Send + Sync + 'static) {
        self.on_parcel(M::NAME, move |from, _, payload| {
            handle(from, cbor::decode(payload).ok()?);
            Some(())
        });
    }

    /// Has `handle` answer each `R`, in a task of its own.
    pub fn on_request<R: Request, F>(
        self: &Arc<Self>,
        handle: impl Fn(NodeId, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let this = self.clone();
        self.on_parcel(R::NAME, move |from, number, payload| {
            let (peers, reply) = (this.clone(), handle(from, cbor::decode(payload).ok()?));
            this.runtime.spawn(async move {
                let parcel = encode(REPLY, number, &reply.await);
                peers.send_parcel(from, R::LANE, parcel).ok();
            });
            Some(())
        });
    }

    pub(super) fn on_parcel(
        &self,
        name: &'static str,
        handle: impl Fn(NodeId, u64, &[u8]) -> Option<()> + Send + Sync + 'static,
    ) {
        let mut handlers = self.handlers.write();
        let earlier = handlers.insert(name.as_bytes(), Arc::new(handle));
        assert!(earlier.is_none(), "two kinds of message are named {name}");
    }

    fn send_parcel(&self, to: NodeId, lane: Lane, parcel: Bytes) -> Result<(), Unreachable> {
        self.queue(to, lane, parcel, lane == Lane::Quick && IS_CORKED.get())
    }

    /// If the parcel `rides`, the caller must see that a [flush](Self::flush) follows.
    pub(super) fn queue(
        &self,
        to: NodeId,
        lane: Lane,
        parcel: Bytes,
        rides: bool,
    ) -> Result<(), Unreachable> {
        let sent = if to == self.me {
            self.deliver(to, parcel).is_some()
        } else {
            let outlets = self.outlets.read();
            let outlet = outlets.get(&(to, lane));
            let is_queued = outlet.is_some_and(|outlet| outlet.push(parcel, rides));
            if is_queued && rides {
                self.ridden.lock().insert((to, lane));
            }
            is_queued
        };
        sent.then_some(()).ok_or(Unreachable(to))
    }

    /// Hands a parcel to its handler, or gives `None` if it is not understood.
    pub(super) fn deliver(&self, from: NodeId, mut parcel: Bytes) -> Option<()> {
        let number = parcel.try_get_u64_le().ok()?;
        let name_bytes = parcel.try_get_u8().ok()?;
        let (name, payload) = parcel.split_at_checked(name_bytes.into())?;
        if name == REPLY.as_bytes() {
            if let Some((_, waiter)) = self.waiting.lock().remove(&(from, number)) {
                waiter.send(parcel).ok();
            }
            return Some(());
        }
        let handler = self.handlers.read().get(name)?.clone();
        handler(from, number, payload)
    }

    /// Puts a new link in the place of any other to that node on that lane.
    pub(super) fn attach(&self, node: NodeId, lane: Lane, outlet: Arc<Outlet>) {
        *self.openings_to.lock().entry(node).or_default() += u64::from(lane == Lane::Quick);
        if let Some(old) = self.outlets.write().insert((node, lane), outlet) {
            old.close();
            self.fail_requests(node, lane);
        }
        if lane == Lane::Quick {
            self.openings.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Forgets a link that closed. Gives `false` if another has taken its place.
    pub(super) fn detach(&self, node: NodeId, lane: Lane, outlet: &Arc<Outlet>) -> bool {
        let mut outlets = self.outlets.write();
        let current = outlets.get(&(node, lane));
        let is_current = current.is_some_and(|current| Arc::ptr_eq(current, outlet));
        if is_current {
            outlets.remove(&(node, lane));
            self.fail_requests(node, lane);
        }
        is_current
    }

    fn fail_requests(&self, node: NodeId, lane: Lane) {
        (self.waiting.lock()).retain(|(asked, _), (its, _)| (*asked, *its) != (node, lane));
    }

    /// Drops the handlers, and with them their references to the node.
    pub(super) fn clear(&self) {
        let handlers = std::mem::take(&mut *self.handlers.write());
        drop(handlers);
    }
}

/// The start of a parcel: the request's number and the kind's name. A payload of about `size_bytes` follows.
pub(super) fn label(name: &str, number: u64, size_bytes: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64 + size_bytes);
    bytes.extend(number.to_le_bytes());
    bytes.push(name.len() as u8);
    bytes.extend(name.as_bytes());
    bytes
}

fn encode(name: &str, number: u64, payload: &impl Serialize) -> Bytes {
    let mut bytes = label(name, number, 448);
    cbor::encode_into(&mut bytes, payload);
    bytes.into()
}
