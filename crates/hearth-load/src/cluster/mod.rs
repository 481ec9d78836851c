//! Real nodes and relays on one machine, and faults that reach them from outside their code.

pub(crate) mod admin;
mod change;
pub(crate) mod cores;
pub(crate) mod injector;
pub(crate) mod layout;
mod node;
mod ports;
pub(crate) mod preload;
pub(crate) mod process;
mod proxy;
pub(crate) mod sandbox;
mod slow_sync;
mod strike;
mod volume;
pub(crate) mod wire;

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use hearth_core::GroupId;
use rustix::process::Signal;

pub use self::admin::Placement;
use self::injector::Injector;
use self::layout::Layout;
pub use self::node::Node;
pub use self::ports::claim_port;
pub use self::process::{Process, Usage, launch};
use self::proxy::Network;
pub use self::volume::Volume;

/// How long nodes and relays may take to be ready.
const START_LIMIT: Duration = Duration::from_secs(120);

const POLL: Duration = Duration::from_millis(10);

/// What a cluster is to be.
#[derive(Debug, Clone)]
pub struct Spec {
    /// The `hearth` program.
    pub hearth: PathBuf,
    /// The `hearth-load` program. Without it nothing is pinned, and processes outlive a killed caller.
    pub launcher: Option<PathBuf>,
    /// Where the cluster lives. One that is there already is started again.
    pub folder: PathBuf,
    /// Replicas of each group.
    pub replicas: u32,
    /// The shards, if not as many as `hearth cluster init` chooses.
    pub shards: Option<u16>,
    /// The zones, to which the nodes belong in turn.
    pub zones: u32,
    /// Each node's cores. An empty list pins nothing.
    pub node_cores: Vec<Vec<usize>>,
    /// Each relay's cores.
    pub relay_cores: Vec<Vec<usize>>,
    /// Whether clients must use TLS.
    pub tls: bool,
    /// Puts proxies between the nodes, which add this round trip. `isolate` needs them.
    pub proxies: Option<Duration>,
    /// Gives each node a file system of its own. `power` needs that, and it needs root.
    pub volumes: bool,
    /// Preloads the library that `slow_disk` needs.
    pub sync_dials: bool,
    /// Prepares the loopback device for `vanish`, `throttle` and a relay's `isolate`.
    pub wires: bool,
    /// Gives the wires the queues that `throttle` needs.
    pub queues: bool,
}

impl Spec {
    /// Unpinned nodes that all hold every group, with nothing between them or under them.
    pub fn plain(hearth: &Path, folder: &Path, nodes: u32) -> Self {
        Self {
            hearth: hearth.to_owned(),
            launcher: None,
            folder: folder.to_owned(),
            replicas: nodes,
            shards: None,
            zones: 1,
            node_cores: vec![Vec::new(); nodes as usize],
            relay_cores: Vec::new(),
            tls: false,
            proxies: None,
            volumes: false,
            sync_dials: false,
            wires: false,
            queues: false,
        }
    }
}

/// Running nodes and relays. Dropping it kills them.
pub struct Cluster {
    /// The relays.
    pub relays: Vec<Process>,
    /// The nodes. Node 1 is first.
    pub nodes: Vec<Node>,
    /// The certificate that clients must trust, in PEM, if they must use TLS.
    pub roots: Option<String>,
    relay_injectors: Vec<Injector>,
    layout: Layout,
    spec: Spec,
    network: Option<Arc<Network>>,
}

impl Cluster {
    /// Starts everything, and waits until it is ready. Call it from a thread that outlives the cluster.
    pub fn start(spec: &Spec) -> Result<Self> {
        let layout = Layout::open(spec)?;
        let network = spec.proxies.map(Network::new);
        let sync_library = match spec.sync_dials {
            true => preload::slow_sync(&spec.folder),
            false => Err(anyhow!("the library that slows syncs is not preloaded")),
        };
        let nodes = layout.nodes.iter().enumerate().map(|(place, &addresses)| {
            Node::new(spec, place, addresses, network.clone(), &sync_library)
        });
        let mut cluster = Self {
            relays: Vec::new(),
            nodes: nodes.collect::<Result<_>>()?,
            roots: spec
                .tls
                .then(|| fs::read_to_string(spec.folder.join(layout::CERTIFICATE)))
                .transpose()?,
            relay_injectors: Vec::new(),
            layout,
            spec: spec.clone(),
            network: network.clone(),
        };
        cluster.prepare_relays(spec)?;
        if spec.wires {
            cluster.lay_wires();
        }
        cluster
            .nodes
            .iter_mut()
            .try_for_each(|node| node.process.start())?;
        cluster.wait_until_ready(START_LIMIT)?;
        cluster.relays.iter_mut().try_for_each(Process::start)?;
        let listens = |address: &SocketAddr| std::net::TcpStream::connect(address).is_ok();
        cluster.wait_until(START_LIMIT, "the relays", |cluster| {
            cluster.layout.relays.iter().all(listens)
        })?;
        Ok(cluster)
    }

    fn prepare_relays(&mut self, spec: &Spec) -> Result<()> {
        let credentials = spec.folder.join("relay-credentials");
        if !spec.relay_cores.is_empty() && !credentials.exists() {
            let mut command = Command::new(&spec.hearth);
            command
                .args(["relay", "credentials", "--authority"])
                .arg(spec.folder.join("authority"));
            process::run_to_end(command.arg("--out").arg(&credentials))?;
        }
        let mut upstreams = self.node_urls();
        for (place, (cores, listen)) in spec.relay_cores.iter().zip(&self.layout.relays).enumerate()
        {
            let mut relay = Process::new(
                format!("relay-{}", place + 1),
                spec.launcher.as_deref(),
                &spec.hearth,
                cores,
                &spec.folder,
            );
            let command = relay.command();
            command
                .args([
                    "relay",
                    "run",
                    "--listen",
                    &listen.to_string(),
                    "--credentials",
                ])
                .arg(&credentials);
            command.arg(format!("--metrics={}", self.layout.relay_metrics[place]));
            command.args(upstreams.iter().map(|url| format!("--upstream={url}")));
            if spec.tls {
                command
                    .args(layout::tls_arguments(&spec.folder))
                    .arg("--upstream-ca")
                    .arg(spec.folder.join(layout::CERTIFICATE));
            }
            self.relay_injectors.push(Injector::new(None, no_wire()));
            self.relays.push(relay);
            upstreams.rotate_left(1);
        }
        Ok(())
    }

    /// Waits until every node that no fault keeps away is ready.
    pub fn wait_until_ready(&mut self, limit: Duration) -> Result<()> {
        self.wait_until(limit, "the nodes", |cluster| {
            cluster
                .nodes
                .iter()
                .all(|node| !node.is_reachable() || node.is_ready())
        })
    }

    fn wait_until(
        &mut self,
        limit: Duration,
        what: &str,
        ready: impl Fn(&Self) -> bool,
    ) -> Result<()> {
        let deadline = Instant::now() + limit;
        while !ready(self) {
            if let Some(death) = self.deaths().pop() {
                bail!("{death}");
            }
            if Instant::now() > deadline {
                bail!("{what} were not ready within {limit:.0?}");
            }
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    /// Each node and then each relay, and where it serves its metrics.
    pub(crate) fn servers(&self) -> impl Iterator<Item = (&Process, SocketAddr)> {
        let nodes = self.nodes.iter().map(|node| (&node.process, node.admin()));
        nodes.chain(self.relays.iter().zip(self.layout.relay_metrics.clone()))
    }

    /// Where clients reach the nodes.
    pub fn node_urls(&self) -> Vec<String> {
        self.nodes
            .iter()
            .map(|node| self.url(node.addresses.client))
            .collect()
    }

    /// Where readers reach the relays.
    pub fn relay_urls(&self) -> Vec<String> {
        self.layout
            .relays
            .iter()
            .map(|&relay| self.url(relay))
            .collect()
    }

    fn url(&self, address: SocketAddr) -> String {
        format!(
            "{}://{address}",
            if self.roots.is_some() { "wss" } else { "ws" }
        )
    }

    /// Where a group lives, once a reachable node knows of a reachable leader.
    pub fn placement(&self, group: GroupId) -> Result<Placement> {
        let is_reachable = |node: usize| self.nodes[node].is_reachable();
        admin::find_leader(self.nodes.len(), is_reachable, |node| {
            admin::placement(self.nodes[node].addresses.admin, group)
        })
    }

    /// Stops the nodes gracefully, so that the cluster can be started again.
    pub fn stop(&mut self) -> Result<()> {
        self.nodes
            .iter_mut()
            .try_for_each(|node| node.process.signal(Signal::TERM))?;
        for node in &mut self.nodes {
            node.process.wait(injector::STOP_LIMIT);
        }
        Ok(())
    }
}

fn no_wire() -> Result<wire::Wire> {
    Err(anyhow!("the cluster's network was not prepared for it"))
}

/// The space that the files under `path` take. Files that vanish meanwhile count as nothing.
pub(crate) fn disk_bytes(path: &Path) -> u64 {
    let own = path
        .symlink_metadata()
        .map_or(0, |metadata| metadata.blocks() * 512);
    own + fs::read_dir(path)
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| disk_bytes(&entry.path()))
        .sum::<u64>()
}
