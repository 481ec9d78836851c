//! Keeping the operator's orders in force through a restore or a recovery.
//!
//! The catalog has them, but a disaster can take its end. So each node also keeps a *book* of them
//! among its credentials, as do [the operator's commands](operator) and a backup. Books are only
//! ever merged. A node obeys an order from the moment that its book has it: the catalog that the
//! rest of the node sees is the replicated one with the book applied. Meanwhile the node asks the
//! replicated catalog to take whatever that lacks. Linked nodes also compare
//! books, since one that was away may not get the catalog: it has no leader, or no room.
//!
//! A completed removal is an order too. A node shuts the removed one out as soon as its book has
//! that, and the next recovery puts it back into the catalog.

pub(crate) mod book;
mod extent;
mod halts;
mod spreading;

use std::collections::BTreeSet;
use std::future::ready;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use hearth_core::{Hash, PublicKey};
use hearth_replica::NodeId;
use hearth_replica::catalog::{Catalog, Change, Duty, Given, OrderBook};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::book::PART_ORDERS;
pub(crate) use self::extent::Extent;
pub(crate) use self::halts::Halts;
use self::spreading::Obey;
pub(crate) use self::spreading::{CONFIRMED_FOR_MS, IsPurged, spread, spread_revoked};
use super::unlisted::{Groups, Unlisted};
use crate::node::{Node, Request, Unreachable};

/// How often a node passes on the orders that the replicated catalog lacks.
const PRESS_PERIOD: Duration = Duration::from_secs(1);

/// A node's orders, and its copy of the catalog with and without them.
pub(crate) struct Orders {
    host: PublicKey,
    /// Names this cluster among those that the host has had.
    cluster: Hash,
    path: PathBuf,
    /// It is locked while `obeyed` is replaced, so that never goes back. Never lock it while
    /// either catalog is borrowed: the consensus thread holds it while it waits to replace them.
    book: Mutex<OrderBook>,
    /// That of the book, once all of it is obeyed. Peers ask for it all the time.
    digest: Mutex<Hash>,
    /// What the file holds. It is locked while that is written.
    saved: Mutex<OrderBook>,
    /// Whether the last attempt to write the file failed.
    is_failing: AtomicBool,
    /// The [halts](halts) that other nodes have told of. It is locked only while `book` is.
    halts: Mutex<Vec<Change>>,
    /// The groups that were [found elsewhere](super::unlisted). Where both are held, `book` is locked first.
    unlisted: Mutex<Unlisted>,
    /// The catalog as it is replicated.
    pub(crate) replicated: watch::Sender<Arc<Catalog>>,
    /// The same, with the book, the halts and those groups applied.
    pub(crate) obeyed: watch::Sender<Arc<Catalog>>,
}

impl Orders {
    /// Reads the book in the folder `credentials`.
    pub(crate) fn open(
        credentials: &Path,
        host: PublicKey,
        cluster: Hash,
        catalog: Arc<Catalog>,
    ) -> Self {
        let path = credentials.join(book::FILE);
        let book = book::take_over(&path, host).unwrap_or_else(|error| {
            tracing::error!("{error:#}; going by the catalog's");
            OrderBook::default()
        });
        let orders = Self {
            host,
            cluster,
            path,
            digest: book::digest(&book).into(),
            saved: book.clone().into(),
            is_failing: false.into(),
            book: book.into(),
            halts: Mutex::default(),
            unlisted: Mutex::default(),
            replicated: Default::default(),
            obeyed: Default::default(),
        };
        orders.take_catalog(catalog);
        orders
    }

    /// Every order that this node knows of.
    pub(crate) fn book(&self) -> OrderBook {
        self.book.lock().clone()
    }

    pub(crate) fn digest(&self) -> Hash {
        *self.digest.lock()
    }

    /// The order that shuts `node` out of this cluster.
    pub(crate) fn removal_of(&self, node: NodeId) -> Given {
        Given::removing(self.cluster, node)
    }

    /// The nodes that are shut out of this cluster.
    pub(crate) fn removed(&self) -> BTreeSet<NodeId> {
        self.book.lock().removed(self.cluster).collect()
    }

    /// The orders that the replicated catalog lacks, cut into messages.
    fn unreplicated(&self) -> Vec<Vec<Given>> {
        let book = self.book.lock();
        let catalog = self.replicated.borrow();
        book::parts(book.iter().filter(|it| catalog.lacks_order(*it)))
    }

    /// Takes a new copy of the replicated catalog.
    pub(crate) fn take_catalog(&self, catalog: Arc<Catalog>) {
        let mut book = self.book.lock();
        let removed = catalog.with_duty(Duty::Removed);
        let removals = removed.map(|it| self.removal_of(it));
        let has_news = book.merge(catalog.given().chain(removals));
        self.obey(&book, catalog.clone());
        if has_news {
            *self.digest.lock() = book::digest(&book);
        }
        self.replicated.send_replace(catalog);
    }

    fn obey(&self, book: &OrderBook, mut catalog: Arc<Catalog>) {
        let lacking = book.iter().filter(|it| catalog.lacks_order(*it));
        let change = Change::Orders(lacking.collect());
        if catalog.lacks(&change) {
            Arc::make_mut(&mut catalog).apply(change);
        }
        let mut halts = self.halts.lock();
        halts.retain(|halt| catalog.lacks(halt));
        for halt in halts.iter() {
            Arc::make_mut(&mut catalog).apply(halt.clone());
        }
        self.unlisted.lock().add_to(&mut catalog);
        self.obeyed.send_replace(catalog);
    }

    /// Lists groups that were found in `epoch`, until the replicated catalog has them.
    pub(super) fn take_unlisted(&self, epoch: u64, groups: Groups) {
        let book = self.book.lock();
        let catalog = self.replicated.borrow().clone();
        let has_news = self.unlisted.lock().take(&catalog, epoch, groups);
        has_news.then(|| self.obey(&book, catalog));
    }

    pub(super) fn has_unlisted(&self) -> bool {
        !self.unlisted.lock().is_empty()
    }

    /// Goes by the replicated catalog's groups alone, once a majority has confirmed that it is current.
    pub(super) fn drop_unlisted(&self) {
        let book = self.book.lock();
        let catalog = self.replicated.borrow().clone();
        *self.unlisted.lock() = Unlisted::default();
        self.obey(&book, catalog);
    }

    /// Obeys halts that another node has told of.
    pub(crate) fn take_halts(&self, halts: &Halts) {
        let book = self.book.lock();
        let obeyed = self.obeyed.borrow().clone();
        let news = Vec::from_iter(halts.changes().filter(|it| obeyed.lacks(it)));
        if !news.is_empty() {
            self.halts.lock().extend(news);
            let catalog = self.replicated.borrow().clone();
            self.obey(&book, catalog);
        }
    }

    /// Obeys `orders` from now on, and says whether the whole book is stored.
    pub(crate) async fn take(self: Arc<Self>, orders: Vec<Given>) -> bool {
        let take = move || {
            let mut book = self.book.lock();
            if book.merge(orders) {
                let catalog = self.replicated.borrow().clone();
                self.obey(&book, catalog);
                *self.digest.lock() = book::digest(&book);
            }
            drop(book);
            self.save()
        };
        spawn_blocking(take).await.unwrap_or(false)
    }

    /// Says whether the file has the whole book. It is tried again every second until it has.
    fn save(&self) -> bool {
        let mut saved = self.saved.lock();
        let book = self.book();
        if *saved == book {
            return true;
        }
        let written = book::save(&self.path, self.host, book.clone());
        let was_failing = self.is_failing.swap(written.is_err(), Relaxed);
        match &written {
            Ok(()) => *saved = book,
            Err(error) if !was_failing => tracing::error!("{error:#}"),
            Err(_) => {}
        }
        written.is_ok()
    }
}

/// Asks for a part of a node's book, after skipping so many orders. A book only grows, so one that
/// changes meanwhile repeats an order, and never hides one.
#[derive(Serialize, Deserialize)]
struct Recall(usize);

impl Request for Recall {
    const NAME: &str = "recall orders";
    type Reply = Vec<Given>;
}

/// Has the node keep its book, and share it. It must be called inside the server's runtime.
pub(crate) fn start(node: &Arc<Node>) {
    let orders = node.orders.clone();
    node.peers().on_request(move |_, Recall(skipped)| {
        let book = orders.book.lock();
        ready(book.iter().skip(skipped).take(PART_ORDERS).collect())
    });
    spreading::start(node);
    tokio::spawn(keep_pressing(node.clone()));
}

/// Takes the orders of a peer whose book has another digest.
pub(crate) async fn learn_from(node: &Node, peer: NodeId) -> Result<(), Unreachable> {
    let theirs = recall(node, peer).await?;
    node.orders.clone().take(theirs).await;
    Ok(())
}

/// All of a node's book.
async fn recall(node: &Node, peer: NodeId) -> Result<Vec<Given>, Unreachable> {
    let mut orders = Vec::new();
    loop {
        let part = node.peers().ask(peer, &Recall(orders.len())).await?;
        if part.is_empty() {
            return Ok(orders);
        }
        orders.extend(part);
    }
}

async fn keep_pressing(node: Arc<Node>) {
    let mut ticks = tokio::time::interval(PRESS_PERIOD);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        node.orders.clone().take(Vec::new()).await;
        if let Some(part) = node.orders.unreplicated().into_iter().next() {
            node.change_catalog(Change::Orders(part));
        }
    }
}

/// Waits until the replicated catalog has every order in this node's book. A node that is away
/// goes by that catalog alone when it is back.
pub(crate) async fn until_replicated(node: &Node) {
    let mut catalogs = node.orders.replicated.subscribe();
    while let Some(part) = node.orders.unreplicated().into_iter().next() {
        node.change_catalog(Change::Orders(part));
        timeout(PRESS_PERIOD, catalogs.changed()).await.ok();
    }
}

/// Has every linked node obey every order that any of them knows of.
pub(crate) async fn unite(node: &Node) -> Result<(), Unreachable> {
    let peers = node.peers();
    let book_of = async |peer| Ok((peer, OrderBook::from(recall(node, peer).await?)));
    let mut books = try_join_all(everyone(node).map(book_of)).await?;
    let mut all = OrderBook::default();
    all.merge(books.iter().flat_map(|(_, book)| book.iter()));
    books.retain(|(peer, _)| all.lacks(node.orders.removal_of(*peer)) || *peer == node.id());
    let fill = async |(peer, book): (NodeId, OrderBook)| {
        for part in book::parts(all.iter().filter(|it| book.lacks(*it))) {
            peers.ask(peer, &Obey::Orders(part)).await?;
        }
        Ok(())
    };
    try_join_all(books.into_iter().map(fill)).await.map(drop)
}

/// This node, and those that are linked to it. The link to one that was just removed may be open yet.
pub(crate) fn everyone(node: &Node) -> impl Iterator<Item = NodeId> {
    let (removed, linked) = (node.orders.removed(), node.peers().linked().into_iter());
    (linked.filter(move |it| !removed.contains(it))).chain([node.id()])
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use hearth_core::SecretKey;

    use super::*;

    #[test]
    fn looking_for_unreplicated_orders_never_locks_out_a_new_catalog() {
        let (folder, host) = (tempfile::tempdir().unwrap(), SecretKey::from_seed(&[1; 32]));
        let orders = Arc::new(Orders::open(
            folder.path(),
            host.public(),
            Hash([0; 32]),
            Arc::default(),
        ));
        let look: fn(&Orders) = |orders| assert!(orders.unreplicated().is_empty());
        let (done, ended) = mpsc::channel();
        for step in [look, |orders| orders.take_catalog(Arc::default())] {
            let (orders, done) = (orders.clone(), done.clone());
            std::thread::spawn(move || {
                (0..100_000).for_each(|_| step(&orders));
                done.send(()).ok();
            });
        }
        for _ in 0..2 {
            ended
                .recv_timeout(Duration::from_secs(60))
                .expect("no deadlock");
        }
    }
}
