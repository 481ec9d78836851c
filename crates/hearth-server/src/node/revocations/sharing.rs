//! Keeping the nodes' lists alike, and knowing when this one may be behind.
//!
//! A node tells the others of what it adds. One that was down, frozen or cut off has missed that, and
//! would let a revoked device in. So each opening of a link and each freeze begins a new *spell*, in which
//! the node must be told by others before it proposes an edit or vouches for a reader. Those are nodes that
//! it needs for that anyway, so this costs one round trip and no availability.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use hearth_client::now_ms;
use hearth_replica::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{PART_DEVICES, Place, Revoked};
use crate::node::{Lane, Message, Node};

/// How often a node looks for a peer to ask, and how soon it repeats a question.
const TICK_MS: u64 = 100;
/// A node that has not run for this long was frozen.
const FREEZE_MS: u64 = 1000;
/// How often it asks a peer whose link has stayed up. A full link may have dropped a message.
const ASK_PERIOD_MS: u64 = 10_000;
/// How long a read waits to be told, and how often it looks.
const READ_WAIT: Duration = Duration::from_secs(1);
const READ_PAUSE: Duration = Duration::from_millis(2);

/// What a node has heard of the others' lists.
#[derive(Default)]
pub(super) struct Hearing {
    /// When it was last seen to run.
    ran_ms: AtomicU64,
    freezes: AtomicU64,
    /// The last spell in which most of its peers had told it.
    settled: AtomicU64,
    peers: Mutex<HashMap<NodeId, Heard>>,
}

#[derive(Default)]
struct Heard {
    place: Place,
    /// The last spell in which it gave all that it has.
    told: u64,
    /// In which spell it was last asked, and when.
    asked: (u64, u64),
}

/// Revocations that the sender has just applied.
#[derive(Serialize, Deserialize)]
pub(super) struct News(pub(super) Vec<Revoked>);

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

/// That spell, the next part, and the place after it.
#[derive(Serialize, Deserialize)]
struct Part(u64, Vec<Revoked>, Place);

impl Message for Part {
    const NAME: &str = "listed revoked devices";
    const LANE: Lane = Lane::Quick;
}

impl Node {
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

    /// Whether `peer` has told its list in this spell. It is asked if not, or if that was long ago.
    fn is_told_by(&self, peer: NodeId, (spell, now_ms): (u64, u64)) -> bool {
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(peer).or_default();
        let is_told = heard.told >= spell;
        let pause_ms = if is_told { ASK_PERIOD_MS } else { TICK_MS };
        if heard.asked.0 < spell || heard.asked.1 + pause_ms <= now_ms {
            heard.asked = (spell, now_ms);
            self.peers.send(peer, &Question(spell, heard.place)).ok();
        }
        is_told
    }

    fn heard_peers(&self) -> Vec<NodeId> {
        let mut peers = Vec::from_iter(self.catalog().nodes().keys().copied());
        peers.retain(|it| self.peers.is_heard(*it));
        peers
    }

    /// Whether this node knows the revocations that `leader` does. With none, or with itself, half of the
    /// nodes that it hears must have told it.
    pub(crate) fn knows_revocations(&self, leader: Option<NodeId>) -> bool {
        let (now, settled) = (self.spell(), &self.revocations.hearing.settled);
        if let Some(leader) = leader.filter(|it| *it != self.id()) {
            return self.is_told_by(leader, now);
        }
        if settled.load(Relaxed) == now.0 {
            return true;
        }
        let peers = self.heard_peers();
        let told = peers.iter().filter(|it| self.is_told_by(**it, now)).count();
        let knows = 2 * told >= peers.len();
        if knows && told > 0 {
            settled.store(now.0, Relaxed);
        }
        knows
    }

    /// Waits a little until it [knows](Node::knows_revocations) them, and says whether it does.
    pub(crate) async fn learn_revocations(&self) -> bool {
        let learn = async {
            while !self.knows_revocations(None) {
                sleep(READ_PAUSE).await;
            }
        };
        self.knows_revocations(None) || Box::pin(timeout(READ_WAIT, learn)).await.is_ok()
    }
}

/// Has the node answer the others, and ask them for what it has missed.
pub(super) fn start(node: &Arc<Node>) {
    let list = node.revocations.clone();
    (node.peers).on_message(move |_, News(devices)| drop(list.add(devices)));
    let (list, peers) = (node.revocations.clone(), node.peers.clone());
    node.peers.on_message(move |from, Question(spell, place)| {
        let (part, next) = list.after(place);
        peers.send(from, &Part(spell, part, next)).ok();
    });
    let (list, peers) = (node.revocations.clone(), node.peers.clone());
    node.peers.on_message(move |from, Part(spell, part, next)| {
        let is_last = part.len() < PART_DEVICES;
        list.add(part);
        let mut all = list.hearing.peers.lock();
        let heard = all.entry(from).or_default();
        let is_news = std::mem::replace(&mut heard.place, next) != next;
        if is_last {
            heard.told = heard.told.max(spell);
        } else if is_news {
            peers.send(from, &Question(spell, next)).ok();
        }
    });
    tokio::spawn(keep_asking(node.clone()));
}

async fn keep_asking(node: Arc<Node>) {
    loop {
        sleep(Duration::from_millis(TICK_MS)).await;
        let now = node.spell();
        for peer in node.heard_peers() {
            node.is_told_by(peer, now);
        }
        if !node.revocations.is_stored() {
            // If this fails, so does the next checkpoint, which says why.
            let list = node.revocations.clone();
            spawn_blocking(move || list.store()).await.ok();
        }
    }
}
