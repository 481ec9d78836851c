//! One `hearth server` process, and what can be done to it from outside.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::injector::{Disk, Injector};
use super::layout::Addresses;
use super::process::Process;
use super::proxy::Network;
use super::{Spec, admin};
use crate::workload::FaultKind;

/// A node of a [`Cluster`](super::Cluster).
pub struct Node {
    /// Its process, which ends before its volume is unmounted.
    pub process: Process,
    /// Its data folder.
    pub data: PathBuf,
    pub(super) addresses: Addresses,
    pub(super) injector: Injector,
}

impl Node {
    pub(super) fn new(
        spec: &Spec,
        place: usize,
        addresses: Addresses,
        network: Option<Arc<Network>>,
        sync_library: &Result<PathBuf>,
    ) -> Result<Self> {
        let name = format!("node-{}", place + 1);
        let folder = spec.folder.join(&name);
        let mut process = Process::new(
            name,
            spec.launcher.as_deref(),
            &spec.hearth,
            &spec.node_cores[place],
            &spec.folder,
        );
        process
            .command()
            .args(["server", "--config"])
            .arg(folder.join("config.toml"));
        if let Some((network, proxy)) = network.as_ref().zip(addresses.proxy) {
            network.front(proxy, addresses.peer)?;
        }
        let disk = Disk::new(&folder, &mut process, spec.volumes, sync_library)?;
        let (data, mut injector) = (
            disk.data.clone(),
            Injector::new(Some(disk), super::no_wire()),
        );
        // Only on Linux does each node have an address of its own.
        let network = network.filter(|_| cfg!(target_os = "linux"));
        injector.proxies = network.map(|network| (network, addresses.peer.ip()));
        Ok(Self {
            process,
            data,
            addresses,
            injector,
        })
    }

    /// Whether it answers for all its shards.
    pub fn is_ready(&self) -> bool {
        admin::is_ready(self.addresses.admin)
    }

    /// Whether a load balancer would send it clients.
    pub fn is_serving(&self) -> bool {
        admin::get(self.addresses.admin, "/serving").is_ok()
    }

    /// Asks until it is ready, or the result is dropped. That then holds the time since `began`.
    pub(crate) fn time_to_ready(&self, began: Instant) -> Arc<OnceLock<Duration>> {
        let admin = self.addresses.admin;
        admin::time_until(began, move || admin::is_ready(admin))
    }

    /// What it tells an operator about itself.
    pub fn status(&self) -> Result<serde_json::Value> {
        admin::json(self.addresses.admin, "/status")
    }

    /// What it tells an operator about the whole cluster.
    pub fn overview(&self) -> Result<serde_json::Value> {
        admin::json(self.addresses.admin, "/cluster")
    }

    /// Its admin port.
    pub fn admin(&self) -> std::net::SocketAddr {
        self.addresses.admin
    }

    /// Makes all its syncs fail, or work again.
    pub fn fail_syncs(&self, fail: bool) -> Result<()> {
        self.injector.fail_syncs(fail)
    }

    /// Whether no fault keeps it from its peers.
    pub fn is_reachable(&self) -> bool {
        self.injector.is_reachable()
    }

    /// Whether it is sure to take no part in any majority with other nodes.
    pub(crate) fn is_out(&self) -> bool {
        self.injector.is_out(&self.process)
    }

    /// Ends the oldest fault of a kind.
    pub fn undo(&mut self, kind: FaultKind) -> Result<()> {
        let blow = self.injector.blows(kind).next();
        let blow = blow.with_context(|| format!("no {kind} is in force"))?;
        self.injector.undo(&mut self.process, blow)
    }
}
