//! Keeping the nodes' lists alike, and knowing when this one may be behind.
//!
//! A node tells the others of all that it adds, however it learnt that, so news goes round a broken link.
//! A revocation is acknowledged only once it has been [spread](crate::orders::spread_revoked) as an order is.
//!
//! A node that was down, frozen or cut off has missed that, and would let a revoked device in. So each
//! opening of a link and each freeze begins a new *spell*, in which the node must be told by others before
//! it proposes an edit or vouches for a reader. Those are nodes that it needs for that anyway, so this
//! costs one round trip and no availability.
//!
//! The operator's [orders](crate::orders) are in no group's log either, and the same answer says whether the
//! other node's book differs. Readers also wait until that is fetched.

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
use tokio::time::{sleep, timeout};

use super::{PART_DEVICES, Place, Revoked};
use crate::node::{Lane, Message, Node};

/// How often a node looks for a peer to ask, and how soon it repeats a question.
const TICK_MS: u64 = 100;
/// A node that has not run for this long was frozen.
const FREEZE_MS: u64 = 1000;
/// How often it asks a peer whose link has stayed up. A full link may have dropped a message.
const ASK_PERIOD_MS: u64 = 5_000;
/// How long a read waits to be told, and how often it looks.
const READ_WAIT: Duration = Duration::from_secs(1);
const READ_PAUSE: Duration = Duration::from_millis(2);

/// What a node has heard of the others' lists.
#[derive(Default)]
pub(super) struct Hearing {
    /// When it was last seen to run.
    ran_ms: AtomicU64,
    freezes: AtomicU64,
    /// For each [`Need`], the last spell in which half of its peers had met it.
    settled: [AtomicU64; 2],
    peers: Mutex<HashMap<NodeId, Heard>>,
}

/// What a node must have been told.
#[derive(Clone, Copy)]
enum Need {
    Revocations,
    /// Those, and the orders.
    All,
}

#[derive(Default)]
struct Heard {
    place: Place,
    /// For each [`Need`], the last spell in which it met that.
    told: [u64; 2],
    /// Whether its orders are being fetched.
    is_recalled: bool,
    /// In which spell it was last asked, and when.
    asked: (u64, u64),
}

/// Revocations that the sender has just learnt of.
#[derive(Serialize, Deserialize)]
struct News(Vec<Revoked>);

impl Message for News {
    const NAME: &str = "revoked devices";
    const LANE: Lane = Lane::Quick;
}

/// Asks for what follows a place in the list, in a spell of the sender's.
#[derive(Serialize, Deserialize)]
struct Question(u64, Place);

impl Message for Question {
    const NAME: &str = "list revoked devices";
    const LANE: Lane = Lane::Quick;
}

/// That spell, the next part, the place after it, and the digest of the sender's orders.
#[derive(Serialize, Deserialize)]
struct Part(u64, Vec<Revoked>, Place, Hash);

impl Message for Part {
    const NAME: &str = "listed revoked devices";
    const LANE: Lane = Lane::Quick;
}

impl Node {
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

    /// The present spell, which is never 0, and the time.
    fn spell(&self) -> (u64, u64) {
        let (hearing, now_ms) = (&self.revocations.hearing, now_ms());
        if now_ms.saturating_sub(hearing.ran_ms.load(Relaxed)) > FREEZE_MS {
            hearing.freezes.fetch_add(1, Relaxed);
        }
        hearing.ran_ms.fetch_max(now_ms, Relaxed);
        let spell = 1 + hearing.freezes.load(Relaxed) + self.peers.openings();
        (spell, now_ms)
    }

    /// Whether `peer` has met `need` in this spell. It is asked if not, or if that was long ago.
    fn is_told_by(&self, peer: NodeId, need: Need, (spell, now_ms): (u64, u64)) -> bool {
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(peer).or_default();
        let is_told = heard.told[need as usize] >= spell;
        let pause_ms = if is_told { ASK_PERIOD_MS } else { TICK_MS };
        if heard.asked.0 < spell || heard.asked.1 + pause_ms <= now_ms {
            heard.asked = (spell, now_ms);
            self.peers.send(peer, &Question(spell, heard.place)).ok();
        }
        is_told
    }

    fn heard_peers(&self) -> BTreeSet<NodeId> {
        let mut peers = BTreeSet::from_iter(self.peers.linked());
        peers.extend(self.catalog().nodes().keys());
        peers.retain(|it| self.peers.is_heard(*it));
        peers
    }

    /// Whether half of the nodes that this one hears have met `need` in this spell.
    fn is_told(&self, need: Need) -> bool {
        let (now, settled) = (
            self.spell(),
            &self.revocations.hearing.settled[need as usize],
        );
        if settled.load(Relaxed) == now.0 {
            return true;
        }
        let peers = self.heard_peers();
        let told = (peers.iter())
            .filter(|it| self.is_told_by(**it, need, now))
            .count();
        let is_enough = 2 * told >= peers.len();
        if is_enough && told > 0 {
            settled.store(now.0, Relaxed);
        }
        is_enough
    }

    /// Whether this node has missed no revocation that matters to a proposal for `leader`.
    pub(crate) fn knows_revocations(&self, leader: NodeId) -> bool {
        match leader == self.id() {
            true => self.is_told(Need::Revocations),
            false => self.is_told_by(leader, Need::Revocations, self.spell()),
        }
    }

    /// Waits a little until it has missed no revocation or order, and says whether that is so.
    pub(crate) async fn catch_up(&self) -> bool {
        let learn = async {
            while !self.is_told(Need::All) {
                sleep(READ_PAUSE).await;
            }
        };
        self.is_told(Need::All) || Box::pin(timeout(READ_WAIT, learn)).await.is_ok()
    }

    fn hear_part(self: &Arc<Self>, from: NodeId, Part(spell, part, next, digest): Part) {
        let is_last = part.len() < PART_DEVICES;
        self.learn_revoked(part);
        let has_orders = is_last && digest == self.orders.digest();
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(from).or_default();
        let is_news = std::mem::replace(&mut heard.place, next) != next;
        if !is_last {
            is_news.then(|| self.peers.send(from, &Question(spell, next)));
            return;
        }
        heard.meet(Need::Revocations, spell);
        if has_orders {
            heard.meet(Need::All, spell);
        } else if !std::mem::replace(&mut heard.is_recalled, true) {
            tokio::spawn(self.clone().fetch_orders(from, spell));
        }
    }

    async fn fetch_orders(self: Arc<Self>, from: NodeId, spell: u64) {
        let is_learnt = crate::orders::learn_from(&self, from).await.is_ok();
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(from).or_default();
        heard.is_recalled = false;
        if is_learnt {
            heard.meet(Need::All, spell);
        }
    }
}

impl Heard {
    fn meet(&mut self, need: Need, spell: u64) {
        let told = &mut self.told[need as usize];
        *told = spell.max(*told);
    }
}

/// Has the node answer the others, and ask them for what it has missed.
pub(super) fn start(node: &Arc<Node>) {
    let this = node.clone();
    (node.peers).on_message(move |_, News(devices)| this.learn_revoked(devices));
    let (list, peers) = (node.revocations.clone(), node.peers.clone());
    let orders = node.orders.clone();
    node.peers.on_message(move |from, Question(spell, place)| {
        let (part, next) = list.after(place);
        peers
            .send(from, &Part(spell, part, next, orders.digest()))
            .ok();
    });
    let (this, runtime) = (node.clone(), Handle::current());
    node.peers.on_message(move |from, part| {
        let _inside = runtime.enter();
        this.hear_part(from, part);
    });
    tokio::spawn(keep_asking(node.clone()));
}

async fn keep_asking(node: Arc<Node>) {
    loop {
        sleep(Duration::from_millis(TICK_MS)).await;
        let now = node.spell();
        for peer in node.heard_peers() {
            node.is_told_by(peer, Need::All, now);
        }
        node.store_revoked().await;
    }
}
