//! Which nodes a body's holders are connected to, so that a large cluster need not ask them all.
//!
//! Each offer has a *key*: that of its member, or of its one body. Each key has a *registrar* among the nodes. A node
//! lists its keys with their registrars, and a search asks those where to look. `journal/whereabouts.md` has the figures.
//!
//! A registrar counts on a node's list only while it has had all of it on the link that is open now, and hears that
//! node. It names every other node as a place to look, and asks for its list again. With no word from a registrar, every
//! node is asked. So a fault makes a search dearer, and only an offer that is still on its way is missed.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::future::join_all;
use hearth_client::count;
use hearth_core::{Did, GroupId, Hash};
use hearth_replica::NodeId;
use hearth_replica::catalog::NEIGHBOURS;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Shown;
use super::fetch::NODE_WAIT;
use crate::node::{Lane, Message, Node, Request};

/// The least time between two rounds of news.
const NEWS_PAUSE: Duration = Duration::from_millis(200);
/// The least time between two calls for one node's list.
const RELIST_PAUSE: Duration = Duration::from_secs(1);

/// What a member's offers, or those of one body, are listed under. Two that collide only cost a needless question.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Key(u64);

impl Key {
    pub(super) fn of_member(member: &Did) -> Self {
        Self::of_digest(&Hash::of(&[member.as_str().as_bytes()]))
    }

    pub(super) fn of_digest(digest: &Hash) -> Self {
        Self(
            digest
                .0
                .first_chunk()
                .map_or(0, |it| u64::from_le_bytes(*it))
                >> 1,
        )
    }
}

/// The cluster's nodes in order, if they are too many to ask.
struct Registrars {
    nodes: Vec<NodeId>,
    /// The catalog's revision. Nodes that differ in it may differ in a key's registrar.
    revision: u64,
}

impl Registrars {
    fn of(node: &Node) -> Option<Self> {
        let catalog = node.catalog();
        (catalog.nodes().len() > NEIGHBOURS + 1).then(|| Self {
            nodes: catalog.nodes().keys().copied().collect(),
            revision: catalog.revision(),
        })
    }

    #[expect(clippy::indexing_slicing, reason = "the index is a remainder")]
    fn for_key(&self, key: Key) -> NodeId {
        self.nodes[(key.0 % self.nodes.len() as u64) as usize]
    }
}

/// The keys of this node's own offers.
#[derive(Default)]
pub(super) struct Offered {
    keys: Mutex<Keys>,
    has_news: Notify,
}

#[derive(Default)]
struct Keys {
    /// How many offers each has.
    counts: HashMap<Key, u32>,
    /// Those that have come or gone since the last round.
    changed: HashSet<Key>,
    /// The registrars that have called for their whole lists.
    callers: BTreeSet<NodeId>,
}

impl Offered {
    pub(super) fn add(&self, key: Key) {
        let keys = &mut *self.keys.lock();
        let count = keys.counts.entry(key).or_default();
        *count += 1;
        if *count == 1 {
            keys.changed.insert(key);
            self.has_news.notify_one();
        }
    }

    fn relist(&self, registrar: NodeId) {
        self.keys.lock().callers.insert(registrar);
        self.has_news.notify_one();
    }

    pub(super) fn remove(&self, key: Key) {
        let keys = &mut *self.keys.lock();
        match keys.counts.get_mut(&key) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                keys.counts.remove(&key);
                keys.changed.insert(key);
                self.has_news.notify_one();
            }
        }
    }
}

/// What has changed in the sender's list, or else all of it.
#[derive(Default, Serialize, Deserialize)]
struct Listing {
    revision: u64,
    is_whole: bool,
    added: Vec<Key>,
    removed: Vec<Key>,
}

impl Message for Listing {
    const NAME: &'static str = "offered bodies";
}

type Listings = BTreeMap<NodeId, Listing>;

/// Calls for the receiver's whole list.
#[derive(Serialize, Deserialize)]
struct Relist;

impl Message for Relist {
    const NAME: &'static str = "list offered bodies";
}

/// Asks a registrar for the nodes that may have offers with these keys.
#[derive(Serialize, Deserialize)]
struct WhereAre {
    revision: u64,
    keys: Vec<Key>,
}

impl Request for WhereAre {
    const NAME: &'static str = "where are holders";
    /// `None` if it is at another revision.
    type Reply = Option<Vec<NodeId>>;
}

/// What a list rests on: the catalog's revision, and which link it took.
type Basis = (u64, u64);

fn basis(node: &Node, revision: u64, peer: NodeId) -> Option<Basis> {
    Some((revision, node.peers().link_serial(peer, Lane::Bulk)?))
}

/// One node's list at its registrar.
#[derive(Default)]
struct List {
    basis: Option<Basis>,
    keys: HashSet<Key>,
    called: Option<Instant>,
}

/// The lists that this node is the registrar of.
struct Register {
    node: Arc<Node>,
    lists: Mutex<HashMap<NodeId, List>>,
}

/// It must be called inside the server's runtime, before the node starts.
pub(super) fn start(node: &Arc<Node>, offered: Arc<Offered>) {
    let (node, lists) = (node.clone(), Mutex::default());
    let register = Arc::new(Register { node, lists });
    let (peers, this) = (register.node.peers(), register.clone());
    peers.on_message(move |from, listing| this.take(from, listing));
    let this = register.clone();
    peers.on_request(move |_, question| ready(this.answer(&question)));
    let own = offered.clone();
    peers.on_message(move |from, Relist| own.relist(from));
    tokio::spawn(keep_listing(register.node.clone(), offered));
}

impl Register {
    fn take(&self, from: NodeId, listing: Listing) {
        let (basis, mut lists) = (basis(&self.node, listing.revision, from), self.lists.lock());
        let list = lists.entry(from).or_default();
        if listing.is_whole || list.basis != basis {
            (list.basis, list.keys) = (basis.filter(|_| listing.is_whole), HashSet::default());
        }
        list.keys.extend(listing.added);
        (listing.removed.iter()).for_each(|key| _ = list.keys.remove(key));
    }

    fn answer(&self, question: &WhereAre) -> Option<Vec<NodeId>> {
        let Registrars { mut nodes, .. } =
            Registrars::of(&self.node).filter(|it| it.revision == question.revision)?;
        let (peers, mut lists, mut unlisted) = (self.node.peers(), self.lists.lock(), Vec::new());
        nodes.retain(|&node| {
            let list = lists.entry(node).or_default();
            let basis = basis(&self.node, question.revision, node);
            if basis.is_some() && list.basis == basis {
                let is_heard = node == self.node.id() || peers.is_heard(node);
                return !is_heard || question.keys.iter().any(|key| list.keys.contains(key));
            }
            if list.called.is_none_or(|at| at.elapsed() >= RELIST_PAUSE) {
                list.called = Some(Instant::now());
                unlisted.push(node);
            }
            true
        });
        drop(lists);
        peers.send_to_all(unlisted, &Relist);
        Some(nodes)
    }
}

impl Keys {
    /// Each registrar's news, or its whole list if that rests on another basis than it was last `told` on.
    fn take_news(&mut self, node: &Node, told: &mut HashMap<NodeId, Basis>) -> Listings {
        let (changed, callers) = (take(&mut self.changed), take(&mut self.callers));
        let mut listings = Listings::new();
        let Some(registrars) = Registrars::of(node) else {
            return listings;
        };
        for key in changed {
            let listing = listings.entry(registrars.for_key(key)).or_default();
            match self.counts.contains_key(&key) {
                true => listing.added.push(key),
                false => listing.removed.push(key),
            }
        }
        for caller in callers {
            told.remove(&caller);
            listings.entry(caller).or_default();
        }
        listings.retain(|to, listing| {
            let basis = basis(node, registrars.revision, *to);
            if basis.is_some_and(|it| told.insert(*to, it) != Some(it)) {
                *listing = Listing::default();
                listing.is_whole = true;
            }
            listing.revision = registrars.revision;
            basis.is_some()
        });
        let has_whole = listings.values().any(|it| it.is_whole);
        for key in self.counts.keys().take_while(|_| has_whole) {
            let listing = listings.get_mut(&registrars.for_key(*key));
            if let Some(listing) = listing.filter(|it| it.is_whole) {
                listing.added.push(*key);
            }
        }
        listings
    }
}

async fn keep_listing(node: Arc<Node>, offered: Arc<Offered>) {
    let mut told = HashMap::default();
    loop {
        offered.has_news.notified().await;
        let listings = offered.keys.lock().take_news(&node, &mut told);
        for (to, listing) in listings {
            if node.peers().send(to, &listing).is_err() {
                // The link may only be full, and its other end then does not know that it has missed this.
                offered.relist(to);
            }
        }
        sleep(NEWS_PAUSE).await;
    }
}

/// The nodes that may have a holder of any of `wanted`, unless all had better be asked.
pub(super) async fn look_up(node: &Node, group: GroupId, wanted: &[Shown]) -> Option<Vec<NodeId>> {
    let (registrars, peers) = (Registrars::of(node)?, node.peers());
    let mut questions = BTreeMap::<NodeId, Vec<Key>>::new();
    for Shown { reference, .. } in wanted {
        let member = Key::of_member(&reference.uri.owner);
        for key in [member, Key::of_digest(&reference.digest(group))] {
            questions
                .entry(registrars.for_key(key))
                .or_default()
                .push(key);
        }
    }
    let can_answer = |to: &NodeId| *to == node.id() || peers.is_heard(*to);
    if 2 * questions.len() > registrars.nodes.len() || !questions.keys().all(can_answer) {
        return None;
    }
    count!("holders_looked_up", questions.len());
    let revision = registrars.revision;
    let ask = async |(to, keys): (NodeId, Vec<Key>)| {
        let question = WhereAre { revision, keys };
        tokio::select! {
            biased;
            nodes = timeout(NODE_WAIT, peers.ask(to, &question)) => nodes.ok()?.ok()?,
            () = peers.until_quiet(to), if to != node.id() => None,
        }
    };
    let answers: Option<Vec<_>> = join_all(questions.into_iter().map(ask))
        .await
        .into_iter()
        .collect();
    Some(answers?.concat())
}
