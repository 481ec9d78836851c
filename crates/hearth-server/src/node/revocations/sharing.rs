//! Keeping the nodes' lists alike, and knowing when this one may be behind.
//!
//! A node tells the others of all that it adds, however it learnt that, so news goes round a broken link.
//! The operator's [orders](crate::orders) are in no group's log either, and are compared along with the lists.
//!
//! A node that is down, frozen, cut off or slow to hear misses such news. So it proposes an edit, sends a frame
//! or confirms a read only on the *word* of other nodes: their answers to a question that it asked at most
//! a [lease](Node::LEASE) before the request came. An order or a revocation that some node has not confirmed is
//! [acknowledged](crate::orders::spread) only a lease after the others had it. By then every word from before it has run out.
//!
//! A node asks all the time, so that a request seldom waits. On a network that is slower than the lease, each waits
//! for the next answer. It needs half of the nodes that it hears, and not a majority of all, since a group
//! must go on while its own replicas are well.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use hearth_client::now_ms;
use hearth_core::Hash;
use hearth_replica::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{PART_DEVICES, Place, Revoked};
use crate::node::{Lane, Message, Node};

/// How often each peer is asked.
const ASK_PERIOD_MS: u64 = 500;
/// How often a node looks for a peer to ask, and how soon it asks again while a request waits.
const TICK_MS: u64 = 100;
/// How often a read that waits looks.
const READ_PAUSE: Duration = Duration::from_millis(2);

/// What a node has heard of the others' lists and orders. Its times count sleep, and 0 is never.
#[derive(Default)]
pub(super) struct Hearing {
    /// Half of its peers have given their word for requests that came before then.
    settled_until_ms: AtomicU64,
    peers: Mutex<HashMap<NodeId, Heard>>,
}

#[derive(Default)]
struct Heard {
    place: Place,
    /// Its word counts for requests that came before then.
    word_until_ms: u64,
    /// Whether its orders are being fetched.
    is_recalled: bool,
    asked_ms: u64,
}

/// Revocations that the sender has just learnt of.
#[derive(Serialize, Deserialize)]
struct News(Vec<Revoked>);

impl Message for News {
    const NAME: &str = "revoked devices";
    const LANE: Lane = Lane::Quick;
}

/// Asks for what follows a place in the list, at this time by the sender's clock.
#[derive(Serialize, Deserialize)]
struct Question(u64, Place);

impl Message for Question {
    const NAME: &str = "list revoked devices";
    const LANE: Lane = Lane::Quick;
}

/// That time, the next part, the place after it, and the digest of the sender's orders.
#[derive(Serialize, Deserialize)]
struct Part(u64, Vec<Revoked>, Place, Hash);

impl Message for Part {
    const NAME: &str = "listed revoked devices";
    const LANE: Lane = Lane::Quick;
}

impl Node {
    /// For how long another node's word counts, from when it was asked for.
    pub(crate) const LEASE: Duration = Duration::from_secs(2);

    /// Lists devices whose revocations are saved, and tells the other nodes of those that are new.
    pub(crate) fn learn_revoked(&self, devices: impl IntoIterator<Item = Revoked>) {
        for part in self.revocations.add(devices).chunks(PART_DEVICES) {
            (self.peers).send_to_all(self.peers.linked(), &News(part.to_vec()));
        }
    }

    /// The same, and stores the list, so that they outlast a power cut. Only their own shard's log has
    /// them otherwise, and other shards may serve before that is replayed.
    pub(crate) async fn keep_revoked(&self, devices: Vec<Revoked>) {
        self.learn_revoked(devices);
        self.store_revoked().await;
    }

    /// If this fails, so does the next checkpoint, which says why.
    async fn store_revoked(&self) {
        if !self.revocations.is_stored() {
            let list = self.revocations.clone();
            spawn_blocking(move || list.store()).await.ok();
        }
    }

    /// Until when the word of `peer` counts. It is asked again if that is due, or if the word does
    /// not do for a request that `came_ms`.
    fn word_of(&self, peer: NodeId, came_ms: u64) -> u64 {
        let (mut peers, now_ms) = (self.revocations.hearing.peers.lock(), now_ms());
        let heard = peers.entry(peer).or_default();
        let pause_ms = match came_ms < heard.word_until_ms {
            true => ASK_PERIOD_MS,
            false => TICK_MS,
        };
        let is_due = heard.asked_ms + pause_ms <= now_ms;
        if is_due && (self.peers.send(peer, &Question(now_ms, heard.place))).is_ok() {
            heard.asked_ms = now_ms;
        }
        heard.word_until_ms
    }

    fn heard_peers(&self) -> BTreeSet<NodeId> {
        let mut peers = BTreeSet::from_iter(self.peers.linked());
        peers.extend(self.catalog().nodes().keys());
        peers.retain(|it| self.peers.is_heard(*it));
        peers
    }

    /// Whether half of the nodes that this one hears have given their word for a request that `came_ms`.
    fn is_told(&self, came_ms: u64) -> bool {
        let settled_until_ms = &self.revocations.hearing.settled_until_ms;
        if came_ms < settled_until_ms.load(Relaxed) {
            return true;
        }
        let peers = self.heard_peers().into_iter();
        let mut words = Vec::from_iter(peers.map(|it| self.word_of(it, came_ms)));
        words.sort();
        words.get(words.len() / 2).is_none_or(|&until_ms| {
            settled_until_ms.fetch_max(until_ms, Relaxed);
            came_ms < until_ms
        })
    }

    /// Whether this node has every order and revocation that was acknowledged before a proposal for
    /// `leader` that is so old.
    pub(crate) fn may_propose(&self, leader: NodeId, age: Duration) -> bool {
        let came_ms = now_ms().saturating_sub(age.as_millis() as u64);
        (leader == self.id() || came_ms < self.word_of(leader, came_ms)) && self.is_told(came_ms)
    }

    /// Waits until it has all those that were acknowledged before a request that `came_ms`.
    pub(crate) async fn catch_up(&self, came_ms: u64) {
        while !self.is_told(came_ms) {
            sleep(READ_PAUSE).await;
        }
    }

    fn hear_part(self: &Arc<Self>, from: NodeId, Part(asked_ms, part, next, digest): Part) {
        let is_last = part.len() < PART_DEVICES;
        self.learn_revoked(part);
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(from).or_default();
        let is_news = std::mem::replace(&mut heard.place, next) != next;
        if !is_last {
            is_news.then(|| self.peers.send(from, &Question(asked_ms, next)));
        } else if digest == self.orders.digest() {
            heard.take_word(asked_ms);
        } else if !std::mem::replace(&mut heard.is_recalled, true) {
            tokio::spawn(self.clone().fetch_orders(from, asked_ms));
        }
    }

    async fn fetch_orders(self: Arc<Self>, from: NodeId, asked_ms: u64) {
        let is_learnt = crate::orders::learn_from(&self, from).await.is_ok();
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(from).or_default();
        heard.is_recalled = false;
        if is_learnt {
            heard.take_word(asked_ms);
        }
    }
}

impl Heard {
    /// A time that is yet to come is from before the machine was started again.
    fn take_word(&mut self, asked_ms: u64) {
        if asked_ms <= now_ms() {
            let until_ms = asked_ms + Node::LEASE.as_millis() as u64;
            self.word_until_ms = until_ms.max(self.word_until_ms);
        }
    }
}

/// Has the node answer the others, and ask them for what it has missed.
pub(super) fn start(node: &Arc<Node>) {
    let this = node.clone();
    (node.peers).on_message(move |_, News(devices)| this.learn_revoked(devices));
    let (list, peers) = (node.revocations.clone(), node.peers.clone());
    let orders = node.orders.clone();
    node.peers
        .on_message(move |from, Question(asked_ms, place)| {
            let (part, next) = list.after(place);
            peers
                .send(from, &Part(asked_ms, part, next, orders.digest()))
                .ok();
        });
    let (this, runtime) = (node.clone(), Handle::current());
    node.peers.on_message(move |from, part| {
        let _inside = runtime.enter();
        this.hear_part(from, part);
    });
    tokio::spawn(keep_asking(node.clone()));
    tokio::spawn(keep_storing(node.clone()));
}

async fn keep_asking(node: Arc<Node>) {
    loop {
        sleep(Duration::from_millis(TICK_MS)).await;
        for peer in node.heard_peers() {
            node.word_of(peer, now_ms());
        }
    }
}

async fn keep_storing(node: Arc<Node>) {
    loop {
        sleep(Duration::from_millis(TICK_MS)).await;
        node.store_revoked().await;
    }
}
