//! Keeping the nodes' lists alike, and knowing when this one may be behind.
//!
//! Whoever acknowledges an order or a revocation first [tells every node](crate::node::orders::spread). That is only the
//! fast path. A node also keeps asking its *fellows*, the voters of the shards that it holds, for whatever it lacks, and
//! one other node in turn. An answer has the rest of the list, the digest of the [orders](crate::node::orders), and any halts.
//! It counts once all of that is obeyed, and renews the [lease](super::lease) under which a shard's leader takes
//! edits and its replicas vouch for readers.
//!
//! That does not help if a shard's whole majority was down, frozen or cut off. So the opening of a link begins a new
//! *spell* with that peer, and a freeze begins one with all. A node serves only while half of the nodes that it hears
//! have answered in their present spells.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};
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
use crate::node::orders::Halts;
use crate::node::{Lane, Message, Node};

/// How often a node looks for a peer to ask, and how soon it repeats a question.
pub(super) const TICK_MS: u64 = 100;
/// A node that has not run for this long was frozen.
const FREEZE_MS: u64 = 1000;
/// How often it asks a fellow that has answered in this spell, and one other node.
const ASK_PERIOD_MS: u64 = 400;
/// How often a read that waits to be told looks.
const READ_PAUSE: Duration = Duration::from_millis(2);

/// What a node has heard of the others' lists.
#[derive(Default)]
pub(super) struct Hearing {
    /// When it began to answer questions. An earlier process may have answered any until then.
    pub(super) started_ms: AtomicU64,
    /// When it was last seen to run.
    ran_ms: AtomicU64,
    freezes: AtomicU64,
    /// How many spells had begun, with any peer, when it was last found to be told.
    settled: AtomicU64,
    /// The same, when every linked peer was last found to have told.
    wholly_settled: AtomicU64,
    peers: Mutex<HashMap<NodeId, Heard>>,
    /// The length of each peer's list that is still arriving.
    arriving: RwLock<HashMap<NodeId, usize>>,
    pub(super) words: RwLock<Words>,
    /// The newest node that any peer has named.
    newest: AtomicU16,
}

impl Hearing {
    /// Whether `peer` has told all that it has, at some time since this process started.
    pub(super) fn has_told(&self, peer: NodeId) -> bool {
        self.peers.lock().get(&peer).is_some_and(|it| it.told > 0)
    }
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

/// Revocations that the sender had missed, and that its fellows may have missed too.
#[derive(Serialize, Deserialize)]
struct News(Vec<Revoked>);

impl Message for News {
    const NAME: &str = "revoked devices";
    const LANE: Lane = Lane::Quick;
}

/// Asks for what follows a place in the list, unless the list has this digest.
#[derive(Serialize, Deserialize)]
struct Question(Moment, Place, Hash);

impl Message for Question {
    const NAME: &str = "list revoked devices";
    const LANE: Lane = Lane::Quick;
}

/// The answer to a question.
#[derive(Serialize, Deserialize)]
struct Part {
    asked: Moment,
    devices: Vec<Revoked>,
    /// The place after those.
    next: Place,
    /// The length of the whole list.
    count: usize,
    /// The digest of the sender's orders.
    orders: Hash,
    halts: Option<Halts>,
    /// The sender's own leases.
    left: Remainders,
    /// Whether the sender may lack something that it once confirmed.
    #[serde(default)]
    may_have_forgotten: bool,
    /// The newest node in the sender's catalog.
    newest: NodeId,
    /// The catalog's voters, as the sender knows them.
    keepers: Vec<NodeId>,
}

impl Message for Part {
    const NAME: &str = "listed revoked devices";
    const LANE: Lane = Lane::Quick;
}

async fn holds_within(wait: Duration, holds: impl Fn() -> bool) -> bool {
    let learn = async {
        while !holds() {
            sleep(READ_PAUSE).await;
        }
    };
    holds() || Box::pin(timeout(wait, learn)).await.is_ok()
}

/// Whether every node is known that has joined after the `last` of this node's catalog, up to the `newest`.
fn knows_newcomers(last: NodeId, newest: NodeId, is_known: impl Fn(NodeId) -> bool) -> bool {
    (last.0..newest.0).all(|before| is_known(NodeId(before + 1)))
}

impl Node {
    /// For how long a node may serve on the others' [word](super::lease).
    pub(crate) const LEASE: Duration = Duration::from_millis(LEASE_MS);

    /// Lists devices that another node knew of. Its fellows hear of new ones ahead of any further entry.
    fn learn_missed(&self, devices: Vec<Revoked>) {
        let missed = self.revocations.list.add(devices);
        if !missed.is_empty() {
            self.peers.send_to_all(self.fellows(), &News(missed));
        }
    }

    /// Lists devices whose revocations are saved, and says whether they are stored. After a power cut only
    /// their own shard's log has them otherwise, and other shards may serve before that is replayed.
    pub(crate) async fn keep_revoked(&self, devices: Vec<Revoked>) -> bool {
        self.revocations.list.add(devices);
        self.store_revoked().await
    }

    /// If this fails, so does the next checkpoint, which says why.
    pub(super) async fn store_revoked(&self) -> bool {
        let list = self.revocations.clone();
        list.is_stored() || matches!(spawn_blocking(move || list.store()).await, Ok(Ok(())))
    }

    /// The voters of each shard that has a replica here.
    pub(crate) fn voters(&self) -> Vec<(ShardId, Vec<NodeId>)> {
        Vec::from_iter(self.revocations.hearing.words.read().voters().clone())
    }

    /// Those of one shard. With no replica here, they are taken to be the nodes that it is placed on.
    pub(crate) fn voters_of(&self, shard: ShardId) -> Vec<NodeId> {
        let placed = self.replicas(shard);
        (self
            .revocations
            .hearing
            .words
            .read()
            .voters_of(shard, &placed))
        .to_vec()
    }

    /// For each peer, how long this node is sure to have given it no word.
    pub(crate) fn unasked_ms(&self) -> Vec<(NodeId, u64)> {
        let (hearing, all) = (&self.revocations.hearing, self.all_known());
        let (peers, started_ms) = (hearing.peers.lock(), hearing.started_ms.load(Relaxed));
        let answered_ms = |peer| (peers.get(&peer)).map_or(0, |it| it.answered_ms);
        let unasked = |peer| (peer, now_ms() - answered_ms(peer).max(started_ms));
        all.into_iter().map(unasked).collect()
    }

    /// The time, and how often this node has started or woken from a freeze.
    fn moment(&self) -> Moment {
        let (hearing, now_ms) = (&self.revocations.hearing, now_ms());
        if now_ms.saturating_sub(hearing.ran_ms.load(Relaxed)) > FREEZE_MS {
            hearing.freezes.fetch_add(1, Relaxed);
        }
        hearing.ran_ms.fetch_max(now_ms, Relaxed);
        let spell = 1 + hearing.freezes.load(Relaxed);
        Moment { spell, ms: now_ms }
    }

    /// Whether `peer` has told all in its present spell. It is asked until it has, and `again` if that is due.
    fn consult(&self, peer: NodeId, mut now: Moment, again: bool) -> bool {
        now.spell += self.peers.openings_to(peer);
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(peer).or_default();
        let is_told = heard.told >= now.spell;
        let pause_ms = if is_told { ASK_PERIOD_MS } else { TICK_MS };
        let is_due = heard.asked.spell < now.spell || heard.asked.ms + pause_ms <= now.ms;
        if is_due && (again || !is_told) {
            heard.asked = now;
            self.ask(peer, now, heard.place);
        }
        is_told
    }

    fn ask(&self, peer: NodeId, asked: Moment, place: Place) {
        let question = Question(asked, place, self.revocations.list.digest());
        self.peers.send(peer, &question).ok();
    }

    fn heard_peers(&self) -> BTreeSet<NodeId> {
        let mut peers = BTreeSet::from_iter(self.peers.linked());
        peers.extend(self.catalog().nodes().keys());
        peers.retain(|it| self.peers.is_heard(*it));
        peers
    }

    fn fellows(&self) -> BTreeSet<NodeId> {
        self.revocations.hearing.words.read().fellows(self.id())
    }

    /// Asks the fellows, the nodes that have yet to tell, and one `other` by its place among all.
    fn ask_around(&self, other: Option<u64>) {
        let (now, mut regular) = (self.moment(), self.fellows());
        regular.extend(other.and_then(|turn| {
            let linked = self.peers.linked_on(Lane::Quick);
            let place = turn.checked_rem(linked.len() as u64)?;
            let turns = linked
                .iter()
                .cycle()
                .skip(place as usize)
                .take(linked.len());
            turns.copied().find(|it| self.peers.is_heard(*it))
        }));
        for peer in &regular {
            self.consult(*peer, now, true);
        }
        let spells = now.spell + self.peers.openings();
        let settled = &self.revocations.hearing.wholly_settled;
        if settled.load(Relaxed) != spells {
            let mut untold = self.peers.linked_on(Lane::Quick);
            untold.retain(|it| !self.peers.is_heard(*it) || !self.consult(*it, now, false));
            if untold.is_empty() {
                settled.store(spells, Relaxed);
            }
        }
    }

    /// Whether a peer is still sending a longer list than this node's. The node then neither serves nor gives
    /// its word: those that have answered sooner may have lost their disks, and with them what it lacks.
    fn is_behind(&self) -> bool {
        let (arriving, list) = (&self.revocations.hearing.arriving, &self.revocations.list);
        (arriving.read().iter())
            .any(|(peer, count)| *count > list.count() && self.peers.is_heard(*peer))
    }

    /// Whether half of the nodes that this one hears have told it in their present spells.
    fn is_told(&self) -> bool {
        let (now, hearing) = (self.moment(), &self.revocations.hearing);
        let spells = now.spell + self.peers.openings();
        if hearing.settled.load(Relaxed) == spells {
            return true;
        }
        let heard = self.heard_peers();
        let told = heard.iter().filter(|it| self.consult(**it, now, false));
        let told = told.count();
        let is_enough = 2 * told >= heard.len();
        if is_enough && told > 0 {
            hearing.settled.store(spells, Relaxed);
        }
        is_enough
    }

    /// Whether this node has every order and revocation that a majority of `shard` had confirmed
    /// before a request that `came_ms`.
    pub(super) fn has_all(&self, shard: ShardId, came_ms: u64) -> bool {
        let (words, catalog) = (&self.revocations.hearing.words, self.catalog());
        let placed = catalog.placements().get(&shard);
        let placed = placed.map_or(&[][..], |it| &it.nodes);
        let until_ms = words.read().until_ms(self.id(), shard, placed);
        // Only fellows are asked all the time, and by a task that may be short of processor time.
        if until_ms < came_ms + LEASE_MS / 2 {
            let (voters, now) = (
                words.read().voters_of(shard, placed).to_vec(),
                self.moment(),
            );
            for voter in voters.into_iter().filter(|it| *it != self.id()) {
                self.consult(voter, now, true);
            }
        }
        self.is_told() && came_ms < until_ms && !self.is_behind()
    }

    /// The same for [the main side](super::lease) of any split.
    pub(crate) fn is_on_main_side(&self, came_ms: u64) -> bool {
        // Asking everyone begins before the catalog's word runs out, so that there is no gap.
        if self.has_all(ShardId::CATALOG, came_ms + LEASE_MS / 3) {
            return true;
        }
        let (all, now) = (Vec::from_iter(self.all_known()), self.moment());
        for node in all.iter().filter(|it| **it != self.id()) {
            self.consult(*node, now, true);
        }
        let until_ms = (self.revocations.hearing.words.read()).of_majority_ms(self.id(), &all);
        // A revocation is counted without a newcomer only until half have heard of it, and one of them may have answered.
        let newest = NodeId(self.revocations.hearing.newest.load(Relaxed));
        let is_known = |it| all.contains(&it) || self.is_removed(it);
        let knows_all = knows_newcomers(self.catalog().last_node(), newest, is_known);
        knows_all && came_ms < until_ms || self.has_all(ShardId::CATALOG, came_ms)
    }

    pub(in crate::node) fn take_voters(&self, shard: ShardId, voters: Vec<NodeId>) {
        (self.revocations.hearing.words.write()).take_voters(shard, voters);
    }

    pub(in crate::node) fn take_trust(&self, is_trusted: bool) {
        self.revocations.hearing.words.write().is_trusted = is_trusted;
    }

    /// Waits so long at most until it has all that were acknowledged before a read of `shard` that
    /// `came_ms`, and says whether it has.
    pub(crate) async fn catch_up(&self, shard: ShardId, came_ms: u64, wait: Duration) -> bool {
        let has_all = || self.has_all(shard, came_ms) & self.is_on_main_side(came_ms);
        holds_within(wait, has_all).await
    }

    /// The same for the orders that concern no one shard, as of now.
    pub(crate) async fn catch_up_with_orders(&self, wait: Duration) -> bool {
        let came_ms = now_ms();
        holds_within(wait, || self.is_on_main_side(came_ms)).await
    }

    /// The leases are read first, so that the list and the digest have all that they stand for.
    fn answer(&self, from: NodeId, Question(asked, place, digest): Question) {
        if self.is_behind() {
            return;
        }
        let peers = &self.revocations.hearing.peers;
        peers.lock().entry(from).or_default().answered_ms = now_ms();
        let words = self.revocations.hearing.words.read();
        let (left, remembers) = (words.remainders(self.id(), now_ms()), words.remembers());
        drop(words);
        let (devices, next) = self.revocations.after(place, digest);
        let catalog = self.catalog();
        let answer = Part {
            asked,
            devices,
            next,
            count: self.revocations.list.count(),
            orders: self.orders.digest(),
            halts: Halts::of(&catalog),
            left,
            may_have_forgotten: !remembers,
            newest: catalog.nodes().keys().last().copied().unwrap_or(NodeId(0)),
            keepers: self.voters_of(ShardId::CATALOG),
        };
        self.peers.send(from, &answer).ok();
    }

    fn hear_part(self: &Arc<Self>, from: NodeId, mut part: Part) {
        let (asked, next) = (part.asked, part.next);
        (self.revocations.hearing.newest).fetch_max(part.newest.0, Relaxed);
        let is_last = part.devices.len() < PART_DEVICES;
        self.learn_missed(std::mem::take(&mut part.devices));
        let arriving = &self.revocations.hearing.arriving;
        match is_last {
            true => arriving.write().remove(&from),
            false => arriving.write().insert(from, part.count),
        };
        (part.halts.as_ref()).inspect(|it| self.orders.take_halts(it));
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(from).or_default();
        let is_news = std::mem::replace(&mut heard.place, next) != next;
        if !is_last {
            // This node stops serving until the rest has come, or its sender is found silent.
            self.peers.doubt(from);
            is_news.then(|| self.ask(from, asked, next));
        } else if part.orders == self.orders.digest() {
            self.take_word(from, heard, &part);
        } else if !std::mem::replace(&mut heard.is_recalled, true) {
            tokio::spawn(self.clone().fetch_orders(from, part));
        }
    }

    async fn fetch_orders(self: Arc<Self>, from: NodeId, part: Part) {
        let is_learnt = crate::node::orders::learn_from(&self, from).await.is_ok();
        let mut peers = self.revocations.hearing.peers.lock();
        let heard = peers.entry(from).or_default();
        heard.is_recalled = false;
        if is_learnt {
            self.take_word(from, heard, &part);
        }
    }

    /// A time that is yet to come is from before the machine was started again.
    fn take_word(&self, from: NodeId, heard: &mut Heard, part: &Part) {
        if part.asked.ms <= now_ms() {
            heard.told = part.asked.spell.max(heard.told);
            let placed = self.replicas(ShardId::CATALOG);
            let mut words = self.revocations.hearing.words.write();
            match part.may_have_forgotten {
                true => words.take_passed_on(part.asked.ms, &part.left),
                false => {
                    words.take(from, part.asked.ms, &part.left);
                    words.take_keepers(from, part.asked.ms, &part.keepers, &placed);
                }
            }
        }
    }
}

/// Has the node answer the others, and ask them for what it has missed.
pub(super) fn start(node: &Arc<Node>) {
    (node.revocations.hearing.started_ms).store(now_ms(), Relaxed);
    let this = node.clone();
    (node.peers).on_message(move |_, News(devices)| this.learn_missed(devices));
    let this = node.clone();
    (node.peers).on_message(move |from, question| this.answer(from, question));
    let (this, runtime) = (node.clone(), Handle::current());
    node.peers.on_message(move |from, part| {
        let _inside = runtime.enter();
        this.hear_part(from, part);
    });
    tokio::spawn(keep_asking(node.clone()));
    tokio::spawn(keep_storing(node.clone()));
    tokio::spawn(node.clone().await_retelling());
}

async fn keep_asking(node: Arc<Node>) {
    const TICKS: u64 = ASK_PERIOD_MS / TICK_MS;
    // Each node begins its turns at another place.
    for tick in u64::from(node.id().0) * TICKS.. {
        sleep(Duration::from_millis(TICK_MS)).await;
        node.ask_around((tick % TICKS == 0).then_some(tick / TICKS));
    }
}

async fn keep_storing(node: Arc<Node>) {
    loop {
        sleep(Duration::from_millis(TICK_MS)).await;
        node.store_revoked().await;
    }
}

#[test]
fn the_newest_node_does_not_stand_for_those_that_joined_before_it() {
    let knows = |all: &[u16]| knows_newcomers(NodeId(4), NodeId(6), |it| all.contains(&it.0));
    assert_eq!([&[5][..], &[6], &[5, 6]].map(knows), [false, false, true]);
}
