//! Which other nodes there are, and which have been removed.
//!
//! The catalog says so, but only its leader brings a copy up to date. A node that was away, or has
//! lost its disk, may not know that leader. So while it has none, it asks the nodes that it knows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hearth_replica::{NodeId, ShardId};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Dialer, Node, Request};
use crate::Config;

const ASK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq)]
pub(super) struct Directory {
    /// Where the nodes that are not removed are dialled.
    pub(super) addresses: BTreeMap<NodeId, String>,
    pub(super) removed: BTreeSet<NodeId>,
    /// Those that have said, since this node started, that they have erased their secrets.
    pub(super) erased: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct WhoIsThere;

impl Request for WhoIsThere {
    const NAME: &str = "who";
    type Reply = Listing;
}

/// What one node's catalog and orders say.
#[derive(Serialize, Deserialize)]
struct Listing {
    addresses: Vec<(NodeId, String)>,
    removed: Vec<NodeId>,
}

impl Listing {
    fn of(node: &Node) -> Self {
        let catalog = node.catalog();
        let nodes = catalog.nodes().iter();
        Self {
            addresses: nodes.map(|(id, it)| (*id, it.address.clone())).collect(),
            removed: node.orders.removed().into_iter().collect(),
        }
    }
}

/// Fills the node's directory, and keeps it current. The addresses in `config` go first.
pub(super) fn start(node: &Arc<Node>, config: &Config) {
    let addresses = config
        .peers
        .iter()
        .map(|(id, it)| (NodeId(*id), it.clone()));
    (node.directory).send_modify(|directory| directory.addresses = addresses.collect());
    let mut catalogs = node.watch_catalog();
    node.learn(Listing::of(node));
    let this = node.clone();
    node.peers
        .on_request(move |_, WhoIsThere| std::future::ready(Listing::of(&this)));
    let this = node.clone();
    tokio::spawn(async move {
        while catalogs.changed().await.is_ok() {
            this.learn(Listing::of(&this));
        }
    });
    tokio::spawn(ask_around(node.clone(), Dialer::new(node.clone(), config)));
}

async fn ask_around(node: Arc<Node>, dialer: Dialer) {
    loop {
        sleep(ASK_PERIOD).await;
        if node.route(ShardId::CATALOG).leader.is_some() {
            continue;
        }
        let linked = node.peers.linked();
        let peer = linked.iter().choose(&mut rand::rng());
        if let Some(peer) = peer
            && let Ok(Ok(listing)) = timeout(ASK_PERIOD, node.peers.ask(*peer, &WhoIsThere)).await
        {
            node.learn(listing);
        }
        // Nobody dials a removed node, so it finds out only by being turned away.
        let known = node.directory.borrow().addresses.clone().into_keys();
        let silent = known.filter(|peer| *peer > node.id() && !linked.contains(peer));
        let peer = silent.choose(&mut rand::rng());
        if let Some(peer) = peer {
            drop(timeout(ASK_PERIOD, dialer.for_reads(peer)).await);
        }
    }
}

impl Node {
    fn learn(&self, listing: Listing) {
        self.directory.send_if_modified(|directory| {
            let before = directory.clone();
            let Directory {
                addresses, removed, ..
            } = directory;
            for (node, address) in listing.addresses {
                addresses.entry(node).or_insert(address);
            }
            removed.extend(listing.removed);
            addresses.retain(|node, _| !removed.contains(node));
            *directory != before
        });
        if self.is_removed(self.id()) {
            self.stop_as_removed();
        }
    }

    /// Where the nodes that this one knows of are dialled.
    pub(crate) fn addresses(&self) -> BTreeMap<NodeId, String> {
        self.directory.borrow().addresses.clone()
    }

    /// This node and all others that it knows of. Its catalog may not have been read yet.
    pub(crate) fn all_known(&self) -> BTreeSet<NodeId> {
        let listed = self.addresses().into_keys().chain(self.peers.linked());
        let others = listed.filter(|it| !self.is_removed(*it));
        others.chain([self.id()]).collect()
    }

    pub(crate) fn is_removed(&self, node: NodeId) -> bool {
        self.directory.borrow().removed.contains(&node)
    }

    /// Waits until `node` is known to be removed.
    pub(super) async fn removal_of(&self, node: NodeId) {
        let mut directory = self.directory.subscribe();
        drop(directory.wait_for(|it| it.removed.contains(&node)).await);
    }

    /// Waits until `node` has said that it has erased its secrets.
    pub(crate) async fn erasure_by(&self, node: NodeId) {
        let mut directory = self.directory.subscribe();
        drop(directory.wait_for(|it| it.erased.contains(&node)).await);
    }

    pub(super) fn stop_as_removed(&self) {
        (self.directory).send_if_modified(|directory| directory.removed.insert(self.id()));
        self.fail("this node was removed from its cluster; erase its folder, or join anew");
    }
}
