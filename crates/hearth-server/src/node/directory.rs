//! Which other nodes there are, and which have been removed.
//!
//! The catalog says so, but only its leader brings a copy up to date. A node that was away, or has
//! lost its disk, may not know that leader. So while it has none, it asks the nodes that it knows.
//!
//! A node is dialled at the address in this one's settings, since that may be a tunnel or a proxy. But the settings
//! begin as a copy of the catalog, so an address that the node is known to have left gives way to its present one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hearth_client::Patience;
use hearth_replica::catalog::Catalog;
use hearth_replica::{NodeId, ShardId};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Dialer, Node, Request};
use crate::Config;

const ASK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq)]
pub(super) struct Directory {
    /// Where the nodes that are not removed are dialled.
    pub(super) addresses: BTreeMap<NodeId, String>,
    /// Those that the settings give.
    configured: BTreeMap<NodeId, String>,
    pub(super) removed: BTreeSet<NodeId>,
    /// Those that have said, since this node started, that they have erased their secrets.
    pub(super) erased: BTreeSet<NodeId>,
}

/// Where a node is, and where it has been.
#[derive(Serialize, Deserialize)]
pub(super) struct Addresses {
    present: String,
    former: Vec<String>,
}

impl Addresses {
    fn of(catalog: &Catalog, node: NodeId) -> Self {
        let present = catalog.nodes().get(&node).map(|it| it.address.clone());
        Self {
            present: present.unwrap_or_default(),
            former: catalog.former_addresses(node).to_vec(),
        }
    }
}

impl Directory {
    fn follow(&mut self, node: NodeId, Addresses { present, former }: Addresses) {
        let is_outdated = (self.addresses.get(&node)).is_none_or(|it| former.contains(it));
        if is_outdated && !present.is_empty() {
            self.addresses.insert(node, present);
        }
    }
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
    addresses: Vec<(NodeId, Addresses)>,
    removed: Vec<NodeId>,
}

impl Listing {
    fn of(node: &Node) -> Self {
        let catalog = node.catalog();
        let nodes = catalog.nodes().keys();
        Self {
            addresses: nodes
                .map(|it| (*it, Addresses::of(&catalog, *it)))
                .collect(),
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
    node.directory.send_modify(|directory| {
        directory.addresses = addresses.collect();
        directory.configured = directory.addresses.clone();
    });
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
    let (asking, dialling) = (Patience::new(ASK_PERIOD), Patience::new(ASK_PERIOD));
    let ask = async |peer| {
        let listing = node.peers.ask(peer, &WhoIsThere).await;
        listing.map_err(|_| io::Error::from(io::ErrorKind::NotConnected))
    };
    loop {
        sleep(ASK_PERIOD).await;
        if node.route(ShardId::CATALOG).leader.is_some() {
            continue;
        }
        let linked = node.peers.linked();
        let peer = linked.iter().choose(&mut rand::rng());
        if let Some(peer) = peer
            && let Ok(listing) = asking.within(ask(*peer)).await
        {
            node.learn(listing);
        }
        // Nobody dials a removed node, so it finds out only by being turned away.
        let known = node.directory.borrow().addresses.clone().into_keys();
        let silent = known.filter(|peer| *peer > node.id() && !linked.contains(peer));
        let peer = silent.choose(&mut rand::rng());
        if let Some(peer) = peer {
            drop(dialling.within(dialer.for_reads(peer)).await);
        }
    }
}

impl Node {
    fn learn(&self, listing: Listing) {
        self.directory.send_if_modified(|directory| {
            let before = directory.clone();
            for (node, addresses) in listing.addresses {
                directory.follow(node, addresses);
            }
            let Directory {
                addresses, removed, ..
            } = directory;
            removed.extend(listing.removed);
            addresses.retain(|node, _| !removed.contains(node));
            *directory != before
        });
        if self.is_removed(self.id()) {
            self.stop_as_removed();
        }
    }

    /// What this node says when it knocks. Its settings go first, since the catalog may have no majority to
    /// take a new address until the others have dialled it there.
    pub(super) fn own_addresses(&self) -> Addresses {
        let mut own = Addresses::of(&self.catalog(), self.id());
        if let Some(configured) = self.directory.borrow().configured.get(&self.id()) {
            (own.former).push(std::mem::replace(&mut own.present, configured.clone()));
        }
        own
    }

    /// A node knows best where it is, so only the settings can overrule it. One with an empty disk no longer knows
    /// where it has been, which this node's catalog does.
    pub(super) fn hear_knock(&self, peer: NodeId, mut said: Addresses) {
        let Addresses { present, former } = Addresses::of(&self.catalog(), peer);
        said.former.extend(former.into_iter().chain([present]));
        self.directory.send_if_modified(|directory| {
            let before = directory.addresses.get(&peer).cloned();
            let is_hearsay = before.as_ref() != directory.configured.get(&peer);
            said.former.extend(before.clone().filter(|_| is_hearsay));
            directory.follow(peer, said);
            directory.addresses.get(&peer) != before.as_ref()
        });
    }

    pub(super) fn address_of(&self, node: NodeId) -> Option<String> {
        self.directory.borrow().addresses.get(&node).cloned()
    }

    /// Waits until `node` has another address than this.
    pub(super) async fn move_of(&self, node: NodeId, from: &Option<String>) {
        let has_moved =
            |it: &Directory| (it.addresses.get(&node)).is_some_and(|it| Some(it) != from.as_ref());
        drop(self.directory.subscribe().wait_for(has_moved).await);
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
