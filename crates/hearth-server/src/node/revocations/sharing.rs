//! Keeping the nodes' lists alike, and knowing when this one may be behind.
//!
//! A node tells the others of all that it adds, however it learnt that, so news goes round a broken link.
//! A revocation is acknowledged only once it has been [spread](crate::orders::spread_revoked) as an order is.
//!
//! The operator's [orders](crate::orders) are in no group's log either. The same answer says whether the other
//! node's book differs, and counts only once that is fetched.
//!
//! A node asks all its peers all the time, and proposes an edit or vouches for a reader only under a
//! [lease](super::lease). That does not help if a shard's whole majority was down, frozen or cut off. So each
//! opening of a link and each freeze also begins a new *spell*, in which the node must first be told by half of
//! the nodes that it hears.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use hearth_client::now_ms;
use hearth_core::Hash;
use hearth_replica::{NodeId, ShardId};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::lease::{LEASE_MS, Remainders, Words};
use super::{PART_DEVICES, Place, Revoked};
use crate::node::{Lane, Message, Node};

/// How often a node looks for a peer to ask, and how soon it repeats a question.
const TICK_MS: u64 = 100;
/// A node that has not run for this long was frozen.
const FREEZE_MS: u64 = 1000;
/// How often it asks a peer that has answered in this spell.
const ASK_PERIOD_MS: u64 = 400;
/// How often a read that waits to be told looks.
const READ_PAUSE: Duration = Duration::from_millis(2);

/// What a node has heard of the others' lists.
#[derive(Default)]
pub(super) struct Hearing {
    /// When it began to answer questions. An earlier process may have answered any until then.
    started_ms: AtomicU64,
    /// When it was last seen to run.
    ran_ms: AtomicU64,
    freezes: AtomicU64,
    /// The last spell in which half of its peers had told it.
    settled: AtomicU64,
    peers: Mutex<HashMap<NodeId, Heard>>,
    words: RwLock<Words>,
}

#[derive(Default)]
struct Heard {
    place: Place,
    /// The last spell in which it told all that it has.
    told: u64,
    /// Whether its orders are being fetched.
    is_recalled: bool,
    /// When it was last asked.
    asked: Moment,
    /// When it was last answered.
    answered_ms: u64,
}

/// A spell, which is never 0, and a time on the asking node's clock.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Moment {
    spell: u64,
    ms: u64,
}

/// Revocations that the sender has just learnt of.
#[derive(Serialize, Deserialize)]
struct News(Vec<Revoked>);

impl Message for News {
    const NAME: &str = "revoked devices";
    const LANE: Lane = Lane::Quick;
}

/// Asks for what follows a place in the list.
#[derive(Serialize, Deserialize)]
struct Question(Moment, Place);

impl Message for Question {
    const NAME: &str = "list revoked devices";
    const LANE: Lane = Lane::Quick;
}

/// That moment, the next part, the place after it, the digest of the sender's orders, and its own leases.
#[derive(Serialize, Deserialize)]
struct Part(Moment, Vec<Revoked>, Place, Hash, Remainders);

impl Message for Part {
    const NAME: &str = "listed revoked devices";
    const LANE: Lane = Lane::Quick;
}

impl Node {
    /// For how long a node may serve on the others' [word](super::lease).
    pub(crate) const LEASE: Duration = Duration::from_millis(LEASE_MS);

    /// Lists devices whose revocations are saved, and tells the other nodes of those that are new.
    pub(crate) fn learn_revoked(&self, devices: impl IntoIterator<Item = Revoked>) {
        for part in self.revocations.list.add(devices).chunks(PART_DEVICES) {
            (self.peers).send_to_all(self.peers.linked(), &News(part.to_vec()));
        }
    }

    /// The same, and stores the list, so that they outlast a power cut. Only their own shard's log has
    /// them otherwise, and other shards may serve before that is replayed. Says whether that worked.
    pub(crate) async fn keep_revoked(&self, devices: Vec<Revoked>) -> bool {
        self.learn_revoked(devices);
        self.store_revoked().await
    }

    /// If this fails, so does the next checkpoint, which says why.
    async fn store_revoked(&self) -> bool {
        let list = self.revocations.clone();
        list.is_stored() || matches!(spawn_blocking(move || list.store()).await, Ok(Ok(())))
    }

    /// The voters of each shard that has a replica here.
    pub(crate) fn voters(&self) -> Vec<(ShardId, Vec<NodeId>)> {
        Vec::from_iter(self.revocations.hearing.words.read().voters().clone())
    }

    /// For each peer, how long this node is sure to have given it no word.
    pub(crate) fn unasked_ms(&self) -> Vec<(NodeId, u64)> {
        let (hearing, all) = (&self.revocations.hearing, self.all_known());
        let (peers, started_ms) = (hearing.peers.lock(), hearing.started_ms.load(Relaxed));
        let answered_ms = |peer| (peers.get(&peer)).map_or(0, |it| it.answered_ms);
        let unasked = |peer| (peer, now_ms() - answered_ms(peer).max(started_ms));
        all.into_iter().map(unasked).collect()
    }

    fn moment(&self) -> Moment {
        let (hearing, now_ms) = (&self.revocations.hearing, now_ms());
        if now_ms.saturating_sub(hearing.ran_ms.load(Relaxed)) > FREEZE_MS {
            hearing.freezes.fetch_add(1, Relaxed);
        }
        hearing.ran_ms.fetch_max(now_ms, Relaxed);
        let spell = 1 + hearing.freezes.load(Relaxed) + self.peers.openings();
        Moment { spell, ms: now_ms }
    }

    /// Whether `peer` has told all in this spell. It is asked again if that is due.
    fn is_told_by(&self, peer: NodeId, now: Moment) -> bool {
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(peer).or_default();
        let is_told = heard.told >= now.spell;
        let pause_ms = if is_told { ASK_PERIOD_MS } else { TICK_MS };
        if heard.asked.spell < now.spell || heard.asked.ms + pause_ms <= now.ms {
            heard.asked = now;
            self.peers.send(peer, &Question(now, heard.place)).ok();
        }
        is_told
    }

    fn known_peers(&self) -> BTreeSet<NodeId> {
        let mut peers = BTreeSet::from_iter(self.peers.linked());
        peers.extend(self.catalog().nodes().keys());
        peers.remove(&self.id());
        peers
    }

    fn ask_all(&self) {
        let now = self.moment();
        for peer in self.known_peers() {
            self.is_told_by(peer, now);
        }
    }

    /// Whether half of the nodes that this one hears have told it in this spell.
    fn is_told(&self) -> bool {
        let (now, settled) = (self.moment(), &self.revocations.hearing.settled);
        if settled.load(Relaxed) == now.spell {
            return true;
        }
        let mut peers = self.known_peers();
        peers.retain(|it| self.peers.is_heard(*it));
        let told = peers.iter().filter(|it| self.is_told_by(**it, now)).count();
        let is_enough = 2 * told >= peers.len();
        if is_enough && told > 0 {
            settled.store(now.spell, Relaxed);
        }
        is_enough
    }

    fn has_lease(&self, shard: ShardId, came_ms: u64) -> bool {
        let (words, catalog) = (&self.revocations.hearing.words, self.catalog());
        let placed = catalog
            .placements()
            .get(&shard)
            .map_or(&[][..], |it| &it.nodes);
        let has_lease = came_ms < words.read().until_ms(self.id(), shard, placed);
        if !has_lease {
            // The task that asks may be short of processor time.
            self.ask_all();
        }
        has_lease
    }

    pub(in crate::node) fn take_voters(&self, shard: ShardId, voters: Vec<NodeId>) {
        (self.revocations.hearing.words.write()).take_voters(shard, voters);
    }

    /// Whether this node has every order and revocation that was acknowledged before a proposal
    /// that is so old.
    pub(crate) fn may_propose(&self, shard: ShardId, leader: NodeId, age: Duration) -> bool {
        let is_told = match leader == self.id() {
            true => self.is_told(),
            false => self.is_told_by(leader, self.moment()),
        };
        is_told && self.has_lease(shard, now_ms().saturating_sub(age.as_millis() as u64))
    }

    /// Waits so long at most until it has all that were acknowledged before a read of `shard` that
    /// `came_ms`, and says whether it has.
    pub(crate) async fn catch_up(&self, shard: ShardId, came_ms: u64, wait: Duration) -> bool {
        let has_all = || self.is_told() && self.has_lease(shard, came_ms);
        let learn = async {
            while !has_all() {
                sleep(READ_PAUSE).await;
            }
        };
        has_all() || Box::pin(timeout(wait, learn)).await.is_ok()
    }

    /// The leases are read first, so that the list and the digest have all that they stand for.
    fn answer(&self, from: NodeId, Question(asked, place): Question) {
        let peers = &self.revocations.hearing.peers;
        peers.lock().entry(from).or_default().answered_ms = now_ms();
        let remainders = (self.revocations.hearing.words.read()).remainders(self.id(), now_ms());
        let (part, next) = self.revocations.after(place);
        let answer = Part(asked, part, next, self.orders.digest(), remainders);
        self.peers.send(from, &answer).ok();
    }

    fn hear_part(self: &Arc<Self>, from: NodeId, Part(asked, part, next, digest, left): Part) {
        let is_last = part.len() < PART_DEVICES;
        self.learn_revoked(part);
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(from).or_default();
        let is_news = std::mem::replace(&mut heard.place, next) != next;
        if !is_last {
            is_news.then(|| self.peers.send(from, &Question(asked, next)));
        } else if digest == self.orders.digest() {
            self.take_word(from, heard, asked, &left);
        } else if !std::mem::replace(&mut heard.is_recalled, true) {
            tokio::spawn(self.clone().fetch_orders(from, asked, left));
        }
    }

    async fn fetch_orders(self: Arc<Self>, from: NodeId, asked: Moment, left: Remainders) {
        let is_learnt = crate::orders::learn_from(&self, from).await.is_ok();
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(from).or_default();
        heard.is_recalled = false;
        if is_learnt {
            self.take_word(from, heard, asked, &left);
        }
    }

    /// A time that is yet to come is from before the machine was started again.
    fn take_word(&self, from: NodeId, heard: &mut Heard, asked: Moment, left: &Remainders) {
        if asked.ms <= now_ms() {
            heard.told = asked.spell.max(heard.told);
            (self.revocations.hearing.words.write()).take(from, asked.ms, left);
        }
    }
}

/// Has the node answer the others, and ask them for what it has missed.
pub(super) fn start(node: &Arc<Node>) {
    (node.revocations.hearing.started_ms).store(now_ms(), Relaxed);
    let this = node.clone();
    (node.peers).on_message(move |_, News(devices)| this.learn_revoked(devices));
    let this = node.clone();
    (node.peers).on_message(move |from, question| this.answer(from, question));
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
        node.ask_all();
    }
}

async fn keep_storing(node: Arc<Node>) {
    loop {
        sleep(Duration::from_millis(TICK_MS)).await;
        node.store_revoked().await;
    }
}
