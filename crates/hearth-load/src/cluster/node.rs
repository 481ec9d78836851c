//! One `hearth server` process, and what can be done to it from outside.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::layout::Addresses;
use super::process::Process;
use super::proxy::Network;
use super::slow_sync::SyncDial;
use super::volume::Volume;
use super::{Spec, admin};
use crate::workload::FaultKind;

/// How much longer a node that was asked to stop may take, once it is wanted again.
pub(super) const STOP_LIMIT: Duration = Duration::from_secs(20);

/// A volume's image is sparse, so only what the node writes takes space.
const VOLUME_BYTES: u64 = 128 << 30;

/// A node of a [`Cluster`](super::Cluster).
pub struct Node {
    /// Its process, which ends before its volume is unmounted.
    pub process: Process,
    /// Its data folder.
    pub data: PathBuf,
    pub(super) addresses: Addresses,
    /// The faults in force.
    faults: Vec<FaultKind>,
    volume: Result<Volume, String>,
    sync_dial: Result<SyncDial, String>,
    network: Option<Arc<Network>>,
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
        let explain = |error: &anyhow::Error| format!("{error:#}");
        let volume = match spec.volumes {
            true => own_volume(&folder).map_err(|error| explain(&error)),
            false => Err("the node has no volume of its own".into()),
        };
        let sync_dial = match sync_library {
            Ok(library) => Ok(SyncDial::attach(
                library,
                &folder.join("sync-dial"),
                process.command(),
            )?),
            Err(error) => Err(explain(error)),
        };
        let data = folder.join("data").canonicalize()?;
        Ok(Self {
            process,
            data,
            addresses,
            faults: Vec::new(),
            volume,
            sync_dial,
            network,
        })
    }

    /// Whether it answers for all its shards.
    pub fn is_ready(&self) -> bool {
        admin::is_ready(self.addresses.admin)
    }

    /// Asks until it is ready, or the result is dropped. That then holds the time since `began`.
    pub(crate) fn time_to_ready(&self, began: Instant) -> Arc<OnceLock<Duration>> {
        let (took, admin) = (Arc::new(OnceLock::new()), self.addresses.admin);
        let wanted = Arc::downgrade(&took);
        std::thread::spawn(move || {
            while let Some(took) = wanted.upgrade() {
                if admin::is_ready(admin) {
                    took.get_or_init(|| began.elapsed());
                    return;
                }
                std::thread::sleep(Duration::from_millis(50));
            }
        });
        took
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
        available(&self.sync_dial)?.fail(fail)
    }

    /// Whether no fault keeps it from its peers.
    pub fn is_reachable(&self) -> bool {
        self.faults.iter().all(|&kind| kind == FaultKind::SlowDisk)
    }

    /// Whether it is sure to take no part in any majority with other nodes.
    pub(crate) fn is_out(&self) -> bool {
        !self.process.is_running()
            || self
                .faults
                .iter()
                .any(|kind| matches!(kind, FaultKind::Pause | FaultKind::Isolate))
    }

    /// Whether a fault means that its process should have ended.
    pub(super) fn is_meant_to_be_down(&self) -> bool {
        self.faults.iter().any(|kind| {
            matches!(
                kind,
                FaultKind::Stop | FaultKind::Kill | FaultKind::Power | FaultKind::Wipe
            )
        })
    }

    /// Fails if this node was not set up for this kind of fault.
    pub(super) fn ensure_open_to(&self, kind: FaultKind) -> Result<()> {
        match kind {
            FaultKind::Isolate => self.network().map(drop),
            FaultKind::SlowDisk => available(&self.sync_dial).map(drop),
            FaultKind::Power => available(&self.volume).map(drop),
            FaultKind::Stop | FaultKind::Kill | FaultKind::Wipe | FaultKind::Pause => Ok(()),
            FaultKind::Vanish | FaultKind::Crawl | FaultKind::Throttle => {
                anyhow::bail!("it is not built")
            }
        }
    }

    /// Only `SlowDisk` uses `sync_delay`. A `Stop` returns before the node has ended.
    pub(super) fn inject(&mut self, kind: FaultKind, sync_delay: Duration) -> Result<()> {
        match kind {
            FaultKind::Stop => self.process.signal(Signal::TERM)?,
            FaultKind::Kill => self.process.kill(),
            FaultKind::Pause => self.process.signal(Signal::STOP)?,
            FaultKind::Isolate => self.network()?.isolate(self.addresses.peer.ip()),
            FaultKind::SlowDisk => available(&self.sync_dial)?.set(sync_delay)?,
            FaultKind::Vanish | FaultKind::Crawl | FaultKind::Throttle => {
                anyhow::bail!("it is not built")
            }
            FaultKind::Power => {
                let volume = available(&self.volume)?;
                volume.cut_power()?;
                self.process.kill();
                volume.restore_power()?;
            }
            FaultKind::Wipe => {
                self.process.kill();
                fs::remove_dir_all(&self.data)?;
                fs::create_dir(&self.data)?;
            }
        }
        self.faults.push(kind);
        Ok(())
    }

    /// Ends a fault, unless another of its kind is still in force.
    pub fn undo(&mut self, kind: FaultKind) -> Result<()> {
        let place = self.faults.iter().position(|&other| other == kind);
        self.faults
            .swap_remove(place.with_context(|| format!("no {kind} is in force"))?);
        match kind {
            _ if self.faults.contains(&kind) => Ok(()),
            FaultKind::Pause => self.process.signal(Signal::CONT),
            FaultKind::Isolate => self
                .network()
                .map(|network| network.heal(self.addresses.peer.ip())),
            FaultKind::SlowDisk => available(&self.sync_dial)?.set(Duration::ZERO),
            _ if self.is_meant_to_be_down() => Ok(()),
            _ => {
                let stopped = self.process.wait(STOP_LIMIT);
                self.process.start()?;
                if self.faults.contains(&FaultKind::Pause) {
                    self.process.signal(Signal::STOP)?;
                }
                ensure!(
                    stopped,
                    "{} had to be killed, as it did not stop when asked",
                    self.process.name
                );
                Ok(())
            }
        }
    }

    fn network(&self) -> Result<&Network> {
        ensure!(
            cfg!(target_os = "linux"),
            "only on Linux does each node have an address of its own"
        );
        self.network
            .as_deref()
            .context("there are no proxies between the nodes")
    }
}

fn available<T>(means: &Result<T, String>) -> Result<&T> {
    means.as_ref().map_err(|why| anyhow::anyhow!("{why}"))
}

/// Mounts the node's volume, and moves its data folder there if it is not there yet.
fn own_volume(folder: &Path) -> Result<Volume> {
    let (data, disk) = (folder.join("data"), folder.join("disk"));
    let volume = Volume::open(&disk, VOLUME_BYTES)?;
    if !data.is_symlink() {
        fs::create_dir(disk.join("data"))?;
        for file in fs::read_dir(&data)? {
            let file = file?;
            fs::copy(file.path(), disk.join("data").join(file.file_name()))?;
        }
        fs::remove_dir_all(&data)?;
        std::os::unix::fs::symlink("disk/data", &data)?;
    }
    Ok(volume)
}
