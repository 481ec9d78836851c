//! One node: its replicas, the threads that drive them, and its links to the other nodes.
//!
//! Five kinds of thread do the work, and each hands on a whole batch at a time:
//!
//! | Thread | Its job |
//! |---|---|
//! | `consensus` | Runs Raft for all shards, and itself reads and writes the quick links. |
//! | `wal` | Writes and syncs the write-ahead log. |
//! | `apply` | Decides and applies committed commands, and answers proposals. Several share out the shards. |
//! | `ahead` | Reads the old posts that a command is about to need, in a large shard. |
//! | `flush` | Makes checkpoints durable, and moves snapshots. |
//! | `bulk` | Reads and writes the bulk links. |
//!
//! An error on any of them stops the node: after a failed sync, only a restart can find out what
//! the disk holds. The rest of the server sees all this through [`Node`].

mod agenda;
mod alarm;
mod apply;
mod arrears;
pub(crate) mod attest;
mod audit;
mod beat;
pub(crate) mod clock;
pub(crate) mod deadline;
mod directory;
mod driver;
mod folder;
mod herald;
mod last_run;
mod link;
mod logging;
mod mend;
mod mesh;
pub(crate) mod orders;
mod peers;
mod pressure;
pub(crate) mod proposal;
pub(crate) mod restored;
mod revocations;
mod round;
pub(crate) mod signing;
mod strangers;
mod threads;
mod ticks;
pub(crate) mod trust;
mod unlisted;
pub(crate) mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use driver::Input;
pub(crate) use folder::Folder;
use foldhash::HashMap;
use hearth_core::{GroupId, PublicKey, SigningKey};
use hearth_replica::catalog::{Catalog, Change};
use hearth_replica::consensus::{Consensus, Refusal, ReplicaStatus, Route};
use hearth_replica::machine::{Applied, Checkpointed, Machine};
use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::Disk;
pub use link::Lane;
pub(crate) use mesh::{Dialer, Newcomers, host_at, join_opening};
use orders::Orders;
pub(crate) use peers::Cork;
pub use peers::{Message, Peers, Request, Unreachable};
use pressure::Pressure;
pub(crate) use restored::{Restored, epoch_after};
pub(crate) use revocations::{Revoked, RevokedList};
use rustix::process::{Resource, getrlimit};
pub(crate) use threads::{Opened, Threads};
pub(crate) use ticks::Ticks;
use tokio::sync::{mpsc, oneshot, watch};

use crate::credentials::Credentials;
use crate::credit::Credit;

/// Each shard's route. One that is missing has the default.
pub type Routes = HashMap<ShardId, Route>;

/// How many threads to give to one kind of work: one for every two cores, up to eight.
pub(crate) fn half_the_cores() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 2).clamp(1, 8))
}

/// How many files the process may have open.
pub(crate) fn descriptors() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Hears of changes to this node's state. Its methods hold up the thread that calls them.
#[expect(unused_variables, reason = "by default, nothing is done")]
pub trait Observer: Send + Sync {
    /// A majority has applied a command with these results, and readers of the machine see them.
    fn applied(&self, shard: ShardId, applied: &Applied) {}
    /// In place of that, a replica that is catching up stores results that it cannot check yet.
    /// Nobody may be told of them, but what they withdraw must not outlast them.
    fn replayed(&self, shard: ShardId, applied: &Applied) {}
    /// The machine took this much processor time to decide a live command, whose results may not count yet.
    fn decided(&self, shard: ShardId, took: std::time::Duration) {}
    /// What this node has of the texts of a command that it proposed, and has just applied.
    fn intake(&self, shard: ShardId, applied: &Applied) -> Option<proposal::Intake> {
        None
    }
    /// A majority has confirmed that this replica holds all that was committed a moment ago.
    fn confirmed(&self, shard: ShardId) {}
    /// A flush is about to become real, after which its commands are never applied again.
    fn before_flush(&self, shard: ShardId) -> std::io::Result<()> {
        Ok(())
    }
    /// A checkpoint is durable.
    fn checkpointed(&self, shard: ShardId, checkpointed: &Checkpointed) {}
    /// The shard's state is about to be erased, or replaced by a snapshot.
    fn before_replace(&self, shard: ShardId) -> std::io::Result<()> {
        Ok(())
    }
    /// The same state is about to be erased for good, since the shard has left this node.
    fn before_leave(&self, shard: ShardId) -> std::io::Result<()> {
        Ok(())
    }
    /// The shard's state was erased or replaced.
    fn replaced(&self, shard: ShardId) {}
    /// In place of those, before and after the state goes back to its checkpoint, to have the same entries again.
    fn rewinding(&self, shard: ShardId) {
        self.replaced(shard);
    }
}

/// How the node's replicas stand.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Whether every shard has a leader, every replica here votes and answers, and the disk keeps up.
    pub ready: bool,
    /// Each replica on this node.
    pub replicas: BTreeMap<ShardId, ReplicaStatus>,
    /// The nodes without which it does not vote or count in leases, since its disk may have gone back in time.
    pub awaits: BTreeSet<NodeId>,
}

/// What the rest of the server can ask of the node.
pub struct Node {
    pub(crate) credentials: Credentials,
    peers: Arc<Peers>,
    machine: Machine,
    pub(crate) pressure: Pressure,
    /// What the work that can wait may do now.
    pub(crate) credit: Arc<Credit>,
    /// Whether it keeps freezing while another node does not.
    pub(crate) is_slow: AtomicBool,
    /// The longest round trip to another node, with what is queued on the link.
    pub(crate) trip_ms: AtomicU64,
    /// How long a question and its answer wait for the slowest disk, here or on a peer.
    pub(crate) disk_ms: AtomicU64,
    /// See [`Consensus::waits_for_slow_disks`].
    pub(crate) waits_for_slow_disks: AtomicBool,
    /// The time by a majority's clocks.
    pub(crate) clock: clock::Clock,
    inputs: mpsc::UnboundedSender<Input>,
    reads: parking_lot::Mutex<driver::Reads>,
    pub(crate) orders: Arc<Orders>,
    /// The devices that are revoked in any group.
    pub(crate) revocations: Arc<revocations::Revocations>,
    routes: watch::Sender<Routes>,
    directory: watch::Sender<directory::Directory>,
    /// The shards that had a log here at the start.
    logs_at_start: Vec<ShardId>,
    /// Whether the data folder was known at the start to be as the last run had left it.
    pub(crate) was_only_restarted: bool,
    /// The first error that the node cannot go on after.
    failure: watch::Sender<Option<String>>,
    /// Last, so that it is unlocked only after the machine's files are closed.
    folder: Folder,
}

impl Node {
    /// This node's number.
    pub fn id(&self) -> NodeId {
        self.credentials.id
    }

    /// Whether the node started with a log of a shard.
    pub(crate) fn had_log(&self, shard: ShardId) -> bool {
        self.logs_at_start.contains(&shard)
    }

    /// The host's key, which founding edits name.
    pub fn host(&self) -> PublicKey {
        self.credentials.keyring.host
    }

    /// The key that signs frames and checkpoints now.
    pub fn signing_key(&self) -> SigningKey {
        self.credentials.keyring.key()
    }

    /// The key that signs what must outlast a loss. A node with no other's share has only its signing key.
    pub(crate) fn proof_key(&self) -> SigningKey {
        (self.credentials.keyring.proof_key()).unwrap_or_else(|| self.signing_key())
    }

    /// The data folder. Each part of the server keeps a folder of its own inside.
    pub fn data(&self) -> &dyn Disk {
        &self.folder.disk
    }

    /// Where the data folder is.
    pub fn data_path(&self) -> &std::path::Path {
        &self.folder.path
    }

    /// The links to other nodes.
    pub fn peers(&self) -> &Arc<Peers> {
        &self.peers
    }

    /// The state of this node's replicas. Answer from a shard only while [`Route::answers`].
    pub fn machine(&self) -> &Machine {
        &self.machine
    }

    /// This node's copy of the catalog, with every order and group that it knows of. It may lag:
    /// [`Node::confirm`] on [`ShardId::CATALOG`] brings it up to date.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.orders.obeyed.borrow().clone()
    }

    /// Tells of each change to the catalog.
    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.orders.obeyed.subscribe()
    }

    /// The host's epoch, which is 0 until the node has heard of the cluster's founding.
    pub fn epoch(&self) -> u32 {
        self.orders.obeyed.borrow().epoch() as u32
    }

    /// The shard that holds `group`, if this node's copy of the catalog knows of it.
    pub fn shard_of(&self, group: &GroupId) -> Option<ShardId> {
        self.orders.obeyed.borrow().shard_of(group)
    }

    /// The nodes that should hold `shard`.
    pub fn replicas(&self, shard: ShardId) -> Vec<NodeId> {
        let catalog = self.orders.obeyed.borrow();
        let placement = catalog.placements().get(&shard);
        placement.map_or(Vec::new(), |placement| placement.nodes.clone())
    }

    /// Who leads `shard`, and whether this node may answer reads of it.
    pub fn route(&self, shard: ShardId) -> Route {
        self.routes
            .borrow()
            .get(&shard)
            .copied()
            .unwrap_or_default()
    }

    /// Whether this node knows no leader of any shard, and not just because the network is full.
    pub(crate) fn is_cut_off(&self) -> bool {
        self.routes.borrow().values().all(|it| it.leader.is_none()) && !self.is_strained()
    }

    /// Whether the network is full, and not cut. No other node would then serve a client better, and
    /// whatever is handed back is only sent again.
    pub(crate) fn is_strained(&self) -> bool {
        let strain = &self.credit.strain;
        strain.is_jammed()
            || strain.is_full() && !self.is_slow.load(Relaxed)
            || self.peers.are_strained()
    }

    /// Tells of each change to a route.
    pub fn watch_routes(&self) -> watch::Receiver<Routes> {
        self.routes.subscribe()
    }

    /// Waits until a majority has confirmed that this node's replica of `shard` holds all that was
    /// committed before this call.
    pub fn confirm(&self, shard: ShardId) -> impl Future<Output = Result<(), Refusal>> + use<> {
        let (sender, confirmed) = oneshot::channel();
        let mut reads = self.reads.lock();
        if !self.inputs.is_closed() {
            reads.waiting.push((shard, sender));
        }
        if !std::mem::replace(&mut reads.will_be_taken, true) {
            self.tell(Input::Reported);
        }
        async { confirmed.await.unwrap_or(Err(Refusal::NoMajority)) }
    }

    /// Asks for a change to the catalog. Success shows in [`Node::watch_catalog`].
    pub fn change_catalog(&self, change: Change) {
        self.tell(Input::ChangeCatalog(change));
    }

    /// Does `work` on the consensus thread. Gives `None` if the node is stopping.
    pub(crate) fn with_consensus<
        T: Send + 'static,
        F: FnOnce(&mut Consensus) -> T + Send + 'static,
    >(
        &self,
        work: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (sender, done) = oneshot::channel();
        self.tell(Input::With(Box::new(|it| drop(sender.send(work(it))))));
        async { done.await.ok() }
    }

    /// How the node's replicas stand.
    pub async fn status(&self) -> Status {
        let (sender, status) = oneshot::channel();
        self.tell(Input::Status(sender));
        let mut status = status.await.unwrap_or_default();
        status.awaits.extend(self.awaited_tellers());
        status
    }

    /// Stops the node, for an error that it cannot go on after.
    pub fn fail(&self, error: impl std::fmt::Display) {
        self.failure.send_if_modified(|failure| {
            let is_first = failure.is_none();
            failure.get_or_insert_with(|| format!("{error:#}"));
            is_first
        });
        self.tell(Input::Stop);
    }

    /// Waits for the node to fail, and says why it did.
    pub(crate) async fn failed(&self) -> anyhow::Error {
        let mut failures = self.failure.subscribe();
        let failure = failures.wait_for(Option::is_some).await;
        anyhow::anyhow!(failure.ok().and_then(|why| why.clone()).unwrap_or_default())
    }

    /// Passes on the shards that this node leads, and waits until others have taken them.
    pub(crate) async fn hand_over(&self) {
        let (sender, handed_over) = oneshot::channel();
        self.tell(Input::HandOver(sender));
        handed_over.await.ok();
    }

    /// Leaves a ticket for the next start, if a peer is away. The node takes no write afterwards.
    pub(crate) async fn leave_ticket(&self) {
        while self.with_consensus(Consensus::leave_ticket).await == Some(false) {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    }

    fn tell(&self, input: Input) {
        // This fails only while the node stops, and then whoever waits is dropped with the input.
        self.inputs.send(input).ok();
    }
}
