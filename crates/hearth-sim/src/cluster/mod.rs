//! Nodes, their disks and the network between them, advanced a millisecond at a time.

mod copies;
mod faults;
mod inspect;
mod network;
mod oracle;
mod process;
mod recovery;
mod volumes;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash};

use bytes::Bytes;
pub use faults::Damage;
use hearth_replica::catalog::{Amendment, Catalog, Change, NodeInfo, Placement, Plan};
use hearth_replica::consensus::{Config, Consensus, Event, MAX_PACKET_BYTES, Output, Token};
use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::MemoryDisk;
pub use network::Weather;
use network::{Arrival, Network};
use oracle::Oracle;
pub use oracle::Outcome;
pub use process::Machine;
use process::Process;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// A cluster's shape.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How many nodes there are, numbered from 1.
    pub nodes: u16,
    /// How many of them hold each shard.
    pub replicas: usize,
    /// How many data shards there are.
    pub shards: u16,
    /// Each node's budgets.
    pub config: Config,
}

impl Settings {
    /// A cluster with two shards on every node, and budgets so small that they are soon reached.
    pub fn small(nodes: u16) -> Self {
        let config = Config {
            segment_bytes: 16 << 10,
            log_bytes: 32 << 10,
            lagging_log_bytes: 96 << 10,
            cache_bytes: 8 << 10,
            backlog_bytes: 32 << 10,
            batch_bytes: 2 << 10,
            reserve_bytes: 32 << 10,
            checkpoint_ms: 300,
            checkpoint_bytes: 8 << 10,
            small_cluster_nodes: 3,
            ..Config::default()
        };
        Self {
            nodes,
            replicas: nodes.into(),
            shards: 2,
            config,
        }
    }

    /// The plan that founds such a cluster.
    pub fn plan(&self) -> Plan {
        let nodes = (1..=self.nodes).map(|id| (NodeId(id), NodeInfo::default()));
        Plan {
            nodes: nodes.collect(),
            replicas: self.replicas,
            shards: self.shards,
        }
    }
}

/// A simulated cluster whose nodes apply their commands to an `M`.
pub struct Cluster<M> {
    settings: Settings,
    now_ms: u64,
    rng: StdRng,
    nodes: BTreeMap<NodeId, Node<M>>,
    /// The machines of nodes that have stopped, whose last acts may have gone unseen.
    pub(crate) stopped: Vec<M>,
    network: Network,
    oracle: Oracle,
    /// Takes in every packet, so that two runs can be compared.
    digest: DefaultHasher,
    /// The last epoch that the operator has chosen.
    noted_epoch: u64,
    packets: u64,
    jobs: u64,
}

struct Node<M> {
    disk: MemoryDisk,
    /// Holds its trace.
    credentials: MemoryDisk,
    /// Holds its live trace, until the power fails.
    memory: MemoryDisk,
    process: Option<Process<M>>,
    paused_until_ms: u64,
    stalled_until_ms: u64,
    sync_ms: u64,
    /// The least time that a job of its log takes.
    least_job_ms: u64,
    clock_ahead_ms: u64,
    /// Whether its disk is set to fail.
    is_failing: bool,
    /// Whether a file of its has ever been harmed.
    is_harmed: bool,
    /// How often it has been started.
    life: u64,
}

impl<M: Machine> Cluster<M> {
    /// Starts nodes on empty disks. They have no cluster yet.
    pub fn unfounded(settings: Settings, seed: u64) -> Self {
        let mut cluster = Self {
            settings,
            now_ms: 0,
            rng: StdRng::seed_from_u64(seed),
            nodes: BTreeMap::new(),
            stopped: Vec::new(),
            network: Network::new(),
            oracle: Oracle::default(),
            digest: DefaultHasher::new(),
            noted_epoch: 0,
            packets: 0,
            jobs: 0,
        };
        for _ in 0..cluster.settings.nodes {
            cluster.add_node();
        }
        cluster
    }

    /// Starts nodes, founds a cluster, and waits until it is ready.
    pub fn new(settings: Settings, seed: u64) -> Self {
        let mut cluster = Self::unfounded(settings, seed);
        let plan = cluster.settings.plan();
        let founder = cluster.consensus(NodeId(1)).expect("it was started");
        founder.found(plan).expect("the settings are valid");
        cluster.wait_until("the cluster is founded", Self::is_ready);
        cluster
    }

    /// Grows a cluster of one node into the shape of `settings`, and waits until it is ready.
    pub fn grow(&mut self, settings: Settings) {
        let mut planned = Catalog::default();
        planned.apply(Change::Found(settings.plan()));
        let first = NodeId(1);
        let make = |this: &mut Self, change: Change| {
            this.wait_until("the catalog changes", |this| {
                let consensus = this.consensus(first).expect("it is running");
                consensus.change_catalog(change.clone());
                this.wait(20);
                this.view(first)
                    .is_some_and(|it| !it.catalog().lacks(&change))
            })
        };
        for revision in 0..u64::from(settings.nodes) - 1 {
            let id = self.add_node();
            let info = NodeInfo {
                address: id.to_string(),
                ..NodeInfo::default()
            };
            make(self, Change::Amend(revision, Amendment::Welcome(id, info)));
        }
        for (shard, placement) in planned.placements().clone() {
            make(
                self,
                Change::Place(
                    shard,
                    Placement {
                        version: 1,
                        ..placement
                    },
                ),
            );
        }
        self.settings = settings;
        self.wait_until("the cluster has grown", Self::has_converged);
    }

    /// Starts one more node, on an empty disk.
    pub fn add_node(&mut self) -> NodeId {
        let id = NodeId(self.nodes.len() as u16 + 1);
        let node = Node {
            disk: MemoryDisk::default(),
            credentials: MemoryDisk::default(),
            memory: MemoryDisk::default(),
            process: None,
            paused_until_ms: 0,
            stalled_until_ms: 0,
            sync_ms: 1,
            least_job_ms: 1,
            clock_ahead_ms: 1 << 30,
            is_failing: false,
            is_harmed: false,
            life: 0,
        };
        self.nodes.insert(id, node);
        self.start(id);
        id
    }

    /// Lets one millisecond pass.
    pub fn step(&mut self) {
        self.now_ms += 1;
        for id in (1..=self.nodes.len() as u16).map(NodeId) {
            let _span = self.span(id);
            if let Err(error) = self.step_node(id) {
                self.on_failure(id, &error);
            }
        }
    }

    fn step_node(&mut self, id: NodeId) -> anyhow::Result<()> {
        let (now_ms, node) = (self.now_ms, self.nodes.get_mut(&id).expect("it exists"));
        if now_ms < node.paused_until_ms {
            return Ok(());
        }
        let Some(process) = &mut node.process else {
            while self.network.receive(id, now_ms).is_some() {}
            return Ok(());
        };
        while let Some((from, arrival)) = self.network.receive(id, now_ms) {
            process.has_input = true;
            match arrival {
                Arrival::Packet(bytes) => process
                    .consensus
                    .receive(from, postcard::from_bytes(&bytes)?),
                Arrival::LinkUp => process.consensus.link_up(from),
                Arrival::LinkDown => process.consensus.link_down(from),
            }
        }
        let has_disk = now_ms >= node.stalled_until_ms;
        if has_disk {
            process.step_log(id, now_ms, &mut self.oracle)?;
            if now_ms.is_multiple_of(250) {
                process.scrub_log()?;
            }
        }
        let syncs = node.disk.syncs();
        process.step_machine(
            id,
            has_disk && now_ms >= process.syncs_until_ms,
            node.is_harmed,
            &mut self.oracle,
            &mut self.rng,
        )?;
        if M::HAS_REAL_SYNCS {
            // The quickest disk takes no step at all.
            let took_ms = (node.disk.syncs() - syncs) * (node.sync_ms - 1);
            process.syncs_until_ms = process.syncs_until_ms.max(now_ms) + took_ms;
        }
        let clock_ms = now_ms + node.clock_ahead_ms;
        process.consensus.read_clocks(clock_ms, now_ms);
        if !std::mem::take(&mut process.has_input) && clock_ms < process.consensus.next_poll_ms() {
            return Ok(());
        }

        let Output {
            packets,
            job,
            tasks,
            events,
        } = process.poll(clock_ms);
        process.tasks.extend(tasks);
        if let Some(job) = job {
            self.jobs += 1;
            let takes_ms = self.rng.random_range(1..=node.sync_ms);
            process.take_job(job, now_ms + takes_ms.max(node.least_job_ms));
        }
        for (to, packet) in packets {
            let bytes = postcard::to_stdvec(&packet)?;
            assert!(bytes.len() <= MAX_PACKET_BYTES, "a packet is too large");
            (now_ms, &bytes).hash(&mut self.digest);
            self.packets += 1;
            self.network.send(&mut self.rng, now_ms, id, to, bytes);
        }
        for event in events {
            match event {
                Event::Refused(token, refusal) => {
                    self.oracle.close(token, Outcome::Refused(refusal))
                }
                Event::CatalogRead(token) => self.oracle.close(token, Outcome::At(0)),
                Event::Failed(failure) => return Err(failure.into()),
                Event::Catalog(_)
                | Event::Route(..)
                | Event::Voters(..)
                | Event::Trusted(_)
                | Event::Near(..) => {}
            }
        }
        Ok(())
    }

    /// Lets time pass.
    pub fn wait(&mut self, for_ms: u64) {
        (0..for_ms).for_each(|_| self.step());
    }

    /// Lets time pass, and gives the packets that one node got from another meanwhile.
    pub fn overhear(&mut self, from: NodeId, to: NodeId, for_ms: u64) -> Vec<Vec<u8>> {
        let mut packets = Vec::new();
        for _ in 0..for_ms {
            packets.extend(self.network.peek(from, to, self.now_ms + 1).cloned());
            self.step();
        }
        packets
    }

    /// Lets time pass until `holds`, and says how long that took. Panics after a minute.
    pub fn wait_until(&mut self, what: &str, mut holds: impl FnMut(&mut Self) -> bool) -> u64 {
        let since_ms = self.now_ms;
        while !holds(self) {
            assert!(
                self.now_ms - since_ms < 60_000,
                "gave up waiting until {what}\n{}",
                self.describe()
            );
            self.step();
        }
        self.now_ms - since_ms
    }

    /// Proposes a command on a node. Gives `None` if that node is down.
    pub fn propose(&mut self, id: NodeId, shard: ShardId, command: Bytes) -> Option<Token> {
        self.consensus(id)?;
        let token = self.oracle.propose(id, command.clone());
        self.consensus(id)?.propose(shard, command, token);
        Some(token)
    }

    /// Asks a node for a confirmed read. Gives `None` if it is down.
    pub fn read(&mut self, id: NodeId, shard: ShardId) -> Option<Token> {
        self.consensus(id)?;
        let token = self.oracle.read(id, shard);
        self.consensus(id)?.read(shard, token);
        Some(token)
    }

    /// What became of a proposal or read, if that is known yet.
    pub fn outcome(&self, token: Token) -> Option<Outcome> {
        self.oracle.outcomes.get(&token).copied()
    }

    /// A running node's consensus, to give input to.
    pub fn consensus(&mut self, id: NodeId) -> Option<&mut Consensus> {
        let process = self.node(id).process.as_mut()?;
        process.has_input = true;
        Some(&mut process.consensus)
    }

    /// A running node's machine.
    pub fn machine(&mut self, id: NodeId) -> Option<&mut M> {
        Some(&mut self.node(id).process.as_mut()?.machine)
    }

    fn node(&mut self, id: NodeId) -> &mut Node<M> {
        self.nodes.get_mut(&id).expect("there is such a node")
    }

    fn span(&self, id: NodeId) -> tracing::span::EnteredSpan {
        tracing::info_span!("at", ms = self.now_ms, node = id.0).entered()
    }
}
