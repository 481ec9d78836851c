//! Opening a node, and starting and stopping its threads.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use hearth_replica::consensus::Consensus;
use hearth_replica::machine::{Ahead, Budget, Machine};
use hearth_store::disk::Disk;
use hearth_store::wal::Wal;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::oneshot;

use super::apply::{self, Applier};
use super::driver::{self, Driver, Input};
use super::herald::Herald;
use super::mesh::{Dialer, Mesh, Newcomers};
use super::revocations::{self, Revocations};
use super::strangers::Strangers;
use super::{Folder, Node, Observer, Peers, Pressure, audit, directory};
use crate::credentials::Credentials;
use crate::node::Restored;
use crate::node::orders::Orders;
use crate::priority::Priority;
use crate::{Config, api};

/// A node that has recovered its files, and does nothing yet. This is the time to register
/// handlers with its peers.
pub(crate) struct Opened {
    pub(crate) node: Arc<Node>,
    consensus: Consensus,
    wal: Wal,
    herald: Arc<Herald>,
    inputs: UnboundedReceiver<Input>,
    listener: TcpListener,
    has_plan: bool,
}

/// A running node's threads.
pub(crate) struct Threads {
    node: Arc<Node>,
    handles: Vec<JoinHandle<()>>,
    observers: Vec<Arc<dyn Observer>>,
}

impl Opened {
    /// It must be called inside the server's runtime.
    pub(crate) fn open(config: &Config) -> Result<Self> {
        let credentials = Credentials::load(&config.credentials)?;
        let folder = Folder::lock(&config.data)?;
        let listener = api::bind(config.peer_listen)?;
        let (sender, inputs) = unbounded_channel();
        let herald = Arc::new(Herald::new(sender.clone()));

        let recover = || {
            let state = folder.disk.folder("state")?;
            let budget = Budget {
                layers: (super::descriptors() / 16) as usize,
                ..Budget::default()
            };
            let machine = Machine::open(state, budget, herald.clone())?;
            let (budgets, disk) = (config.consensus(), folder.disk.folder("wal")?);
            let (id, flushed) = (credentials.id, machine.flushed());
            let (mut consensus, mut wal) =
                Consensus::open(id, budgets, disk, &flushed, rand::random())?;
            consensus.date_state(machine.terms());
            let beside = super::last_run::folders(config, &credentials)?;
            let live = super::last_run::live(config, &credentials);
            consensus.consult_trace(&mut wal, beside, live, credentials.cluster())?;
            anyhow::Ok((consensus, wal, machine))
        };
        let (mut consensus, wal, machine) =
            recover().with_context(|| format!("cannot recover {}", folder.path.display()))?;
        let plan = folder.plan()?;
        let has_plan = plan.is_some();
        match plan {
            _ if consensus.has_cluster() => {}
            Some(plan) => {
                Restored::hand_to(&mut consensus, &folder.path, &machine.flushed())?;
                consensus.found(plan)?;
            }
            None => tracing::warn!("the data folder is empty; waiting to be filled by other nodes"),
        }

        let (host, catalog) = (credentials.keyring.host, consensus.catalog().clone());
        let orders = Orders::open(&config.credentials, host, credentials.cluster(), catalog);
        let secret = credentials.secret.of_challenges();
        let revocations = Revocations::open(&folder.path, secret).with_context(|| {
            format!(
                "cannot read the revoked devices in {}",
                folder.path.display()
            )
        })?;
        revocations.make_whole(&machine);
        let node = Arc::new(Node {
            peers: Arc::new(Peers::new(credentials.id, Handle::current())),
            credentials,
            machine,
            pressure: Pressure::default(),
            credit: Arc::default(),
            is_slow: false.into(),
            trip_ms: 0.into(),
            disk_ms: 0.into(),
            waits_for_slow_disks: false.into(),
            clock: Default::default(),
            inputs: sender,
            reads: Default::default(),
            orders: Arc::new(orders),
            revocations: Arc::new(revocations),
            routes: Default::default(),
            directory: Default::default(),
            logs_at_start: consensus.last_tasks().into_keys().collect(),
            was_only_restarted: consensus.was_only_restarted(),
            failure: Default::default(),
            folder,
        });
        driver::listen(&node);
        audit::start(&node);
        super::arrears::start(&node);
        directory::start(&node, config);
        super::unlisted::start(&node);
        Ok(Self {
            node,
            consensus,
            wal,
            herald,
            inputs,
            listener,
            has_plan,
        })
    }

    /// Starts the threads and the links.
    pub(crate) fn start(
        self,
        config: &Config,
        mut observers: Vec<Arc<dyn Observer>>,
        reads: Arc<dyn crate::api::Service>,
        newcomers: Newcomers,
    ) -> Result<Threads> {
        let Self {
            node,
            wal,
            herald,
            inputs,
            ..
        } = self;
        // It comes first, so that whoever is told of a revocation finds it in force.
        observers.insert(0, revocations::start(&node));
        *herald.observers.write() = observers.iter().map(Arc::downgrade).collect();
        let mut threads = Threads {
            node: node.clone(),
            handles: Vec::new(),
            observers,
        };
        let strangers = Arc::new(Strangers::default());

        let (jobs, waiting_jobs) = mpsc::channel();
        threads.spawn("wal", Priority::Relaying, move |node| {
            super::logging::run(node, wal, waiting_jobs)
        })?;

        let (background, wakes) = mpsc::sync_channel(1);
        threads.spawn("flush", Priority::Background, |node| {
            apply::work_in_background(node, wakes)
        })?;

        // Applying is at most half of a node's work.
        let appliers = super::half_the_cores();
        let (ahead, wanted) = mpsc::sync_channel::<Arc<Ahead>>(appliers);
        threads.spawn("ahead", Priority::Relaying, |_| {
            wanted.into_iter().for_each(|posts| posts.read());
            Ok(())
        })?;
        let mut work = Vec::new();
        for _ in 0..appliers {
            let (sender, waiting_work) = mpsc::channel();
            work.push(sender);
            let applier = Applier {
                node: node.clone(),
                herald: herald.clone(),
                strangers: strangers.clone(),
                background: background.clone(),
                ahead: ahead.clone(),
                queued: Default::default(),
                held: Default::default(),
            };
            threads.spawn("apply", Priority::Deciding, move |_| {
                applier.run(waiting_work)
            })?;
        }

        let driver = Driver {
            node: node.clone(),
            consensus: self.consensus,
            jobs,
            work,
            herald,
            strangers,
            has_plan: self.has_plan,
            waiters: Default::default(),
            strain: Default::default(),
            clock_alarm: Default::default(),
            succession: Default::default(),
            next_token: 0,
            handing_over: None,
            beat: Default::default(),
            crowding: Default::default(),
            proposals: Vec::new(),
            is_writing: false,
            flush_at: None,
        };
        let own_runtime = || Builder::new_current_thread().enable_all().build();
        let (quick, bulk) = (own_runtime()?, own_runtime()?);
        let mesh = Mesh {
            dialer: Dialer::new(node.clone(), config),
            node,
            reads,
            newcomers,
            quick: quick.handle().clone(),
            bulk: bulk.handle().clone(),
            signs_of_life: Default::default(),
        };
        let (running, stopped) = oneshot::channel::<()>();
        threads.spawn("bulk", Priority::Working, move |_| {
            bulk.block_on(stopped).ok();
            Ok(())
        })?;
        threads.spawn("consensus", Priority::Relaying, move |node| {
            let _running = running;
            let ended = quick.block_on(driver.run(inputs));
            node.reads.lock().waiting.clear();
            ended
        })?;
        mesh.start(self.listener);
        Ok(threads)
    }
}

impl Threads {
    /// Starts a thread whose error or panic stops the node. It must end once the node stops.
    pub(crate) fn spawn(
        &mut self,
        name: &'static str,
        priority: Priority,
        work: impl FnOnce(&Node) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let node = self.node.clone();
        let work = move |node: &Node| {
            priority.take();
            work(node)
        };
        let run = move || match catch_unwind(AssertUnwindSafe(|| work(&node))) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => node.fail(error),
            Err(_) => node.fail(format!("the {name} thread panicked")),
        };
        let handle = thread::Builder::new().name(name.into()).spawn(run)?;
        self.handles.push(handle);
        Ok(())
    }
}

impl Drop for Threads {
    /// Consensus stops first, and each other thread then finds its queue closed. Nothing is
    /// flushed: the next start replays the write-ahead log, as it does after a crash.
    fn drop(&mut self) {
        self.node.tell(Input::Stop);
        for handle in self.handles.drain(..) {
            handle.join().ok();
        }
        self.node.peers.clear();
        self.observers.clear();
    }
}
