//! The faults in force on one node or relay, and the means of making them.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::Signal;

use super::process::Process;
use super::proxy::Network;
use super::slow_sync::SyncDial;
use super::volume::Volume;
use super::wire::Wire;
use crate::workload::{CRAWL_PERIOD_MS, Fault, FaultKind};

/// How much longer a process that was asked to stop may take, once it is wanted again.
pub(crate) const STOP_LIMIT: Duration = Duration::from_secs(20);

/// A volume's image is sparse, so only what the node writes takes space.
const VOLUME_BYTES: u64 = 128 << 30;

/// A kind of fault, and how hard it strikes.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Blow {
    pub(crate) kind: FaultKind,
    /// What `slow_disk` adds to a sync, or what `crawl` takes of a period.
    pub(crate) delay: Duration,
    pub(crate) mbit_s: f64,
}

impl From<&Fault> for Blow {
    fn from(fault: &Fault) -> Self {
        Self {
            kind: fault.kind,
            delay: Duration::from_secs_f64(fault.ms.unwrap_or(0.0) / 1000.0),
            mbit_s: fault.mbit_s.unwrap_or(f64::INFINITY),
        }
    }
}

/// A node's data folder, and what was put under it.
pub(crate) struct Disk {
    pub(crate) data: PathBuf,
    credentials: PathBuf,
    volume: Result<Volume>,
    sync_dial: Result<SyncDial>,
}

impl Disk {
    /// Prepares the data of the node in `folder`, before its `process` starts.
    pub(crate) fn new(
        folder: &Path,
        process: &mut Process,
        has_volume: bool,
        sync_library: &Result<PathBuf>,
    ) -> Result<Self> {
        let volume = match has_volume {
            true => own_volume(folder),
            false => Err(anyhow!("the node has no volume of its own")),
        };
        let sync_dial = available(sync_library).and_then(|library| {
            SyncDial::attach(library, &folder.join("sync-dial"), process.command())
        });
        Ok(Self {
            data: folder.join("data").canonicalize()?,
            credentials: folder.join("credentials"),
            volume,
            sync_dial,
        })
    }
}

/// Strikes one process. Where faults of one kind overlap, the hardest holds.
pub(crate) struct Injector {
    /// The faults in force, and when each began.
    faults: Vec<(Blow, Instant)>,
    is_frozen: bool,
    /// A relay has none, so it loses nothing with its power and has no syncs to slow.
    disk: Option<Disk>,
    pub(super) wire: Result<Wire>,
    /// The proxies between the nodes, and this node's address. They are used before `wire`.
    pub(super) proxies: Option<(Arc<Network>, IpAddr)>,
}

impl Injector {
    pub(crate) fn new(disk: Option<Disk>, wire: Result<Wire>) -> Self {
        Self {
            faults: Vec::new(),
            is_frozen: false,
            disk,
            wire,
            proxies: None,
        }
    }

    /// Whether no fault keeps the process from its peers.
    pub(crate) fn is_reachable(&self) -> bool {
        !self.is_meant_to_be_down() && !self.is_silenced()
    }

    /// Whether `process` is sure to take no part in any majority with other nodes.
    pub(crate) fn is_out(&self, process: &Process) -> bool {
        !process.is_running() || self.is_silenced()
    }

    fn is_silenced(&self) -> bool {
        let kinds = [FaultKind::Pause, FaultKind::Isolate, FaultKind::Vanish];
        kinds.into_iter().any(|kind| self.has(kind))
    }

    fn is_meant_to_be_down(&self) -> bool {
        use FaultKind::{Kill, Power, Stop, Wipe};
        [Stop, Kill, Power, Wipe].into_iter().any(|it| self.has(it))
    }

    fn has(&self, kind: FaultKind) -> bool {
        self.blows(kind).next().is_some()
    }

    /// The faults of one kind that are in force.
    pub(super) fn blows(&self, kind: FaultKind) -> impl Iterator<Item = Blow> {
        let blows = self.faults.iter().map(|&(blow, _)| blow);
        blows.filter(move |blow| blow.kind == kind)
    }

    /// Describes the end of `process`, if it has just ended without being told to, or badly.
    pub(crate) fn death(&self, process: &mut Process) -> Option<String> {
        let status = process.ended()?;
        (!(self.is_meant_to_be_down() && status.success())).then(|| {
            let (name, words) = (&process.name, process.last_words());
            format!("{name} ended by itself ({status}):\n{words}")
        })
    }

    pub(super) fn fail_syncs(&self, fail: bool) -> Result<()> {
        available(&self.disk.as_ref().context("it has no disk")?.sync_dial)?.fail(fail)
    }

    /// Fails if the process was not set up for this kind of fault.
    pub(crate) fn ensure_open_to(&self, kind: FaultKind) -> Result<()> {
        match (kind, &self.disk) {
            (FaultKind::Isolate, _) if self.proxies.is_some() => Ok(()),
            (FaultKind::Isolate | FaultKind::Vanish | FaultKind::Throttle, _) => {
                available(&self.wire).map(drop)
            }
            (FaultKind::SlowDisk, Some(disk)) => available(&disk.sync_dial).map(drop),
            (FaultKind::Power, Some(disk)) => available(&disk.volume).map(drop),
            _ => Ok(()),
        }
    }

    /// Freezes a process that this fault will kill, so that it never sees its disk or its peers fail.
    pub(crate) fn brace(process: &mut Process, kind: FaultKind) -> Result<()> {
        match kind {
            FaultKind::Kill | FaultKind::Power | FaultKind::Wipe => process.signal(Signal::STOP),
            _ => Ok(()),
        }
    }

    /// Begins a fault. A `stop` returns before the process has ended.
    pub(crate) fn inject(&mut self, process: &mut Process, blow: Blow) -> Result<()> {
        let is_first = !self.has(blow.kind);
        self.faults.push((blow, Instant::now()));
        let begun = self
            .set_strength(blow.kind)
            .and_then(|()| self.begin(process, blow.kind, is_first));
        if begun.is_err() {
            self.faults.pop();
        }
        begun
    }

    fn begin(&mut self, process: &mut Process, kind: FaultKind, is_first: bool) -> Result<()> {
        match (kind, &self.disk, &self.proxies) {
            (FaultKind::Stop, ..) => process.signal(Signal::TERM)?,
            (FaultKind::Power, Some(disk), _) => {
                let volume = available(&disk.volume)?;
                volume.cut_power()?;
                process.kill();
                volume.restore_power()?;
                empty_memory(&disk.credentials)?;
            }
            (FaultKind::Wipe, Some(disk), _) => {
                process.kill();
                fs::remove_dir_all(&disk.data)?;
                fs::create_dir(&disk.data)?;
            }
            (FaultKind::Kill | FaultKind::Power | FaultKind::Wipe, ..) => process.kill(),
            (FaultKind::Pause | FaultKind::Crawl, ..) => drop(self.pace(process)?),
            (FaultKind::SlowDisk, ..) => {}
            _ if !is_first => {}
            (FaultKind::Isolate, _, Some((proxies, ip))) => proxies.isolate(*ip),
            (FaultKind::Isolate | FaultKind::Vanish | FaultKind::Throttle, ..) => {
                available(&self.wire)?.begin(kind)?
            }
        }
        Ok(())
    }

    /// Ends a fault, unless another of its kind is still in force.
    pub(crate) fn undo(&mut self, process: &mut Process, blow: Blow) -> Result<()> {
        let kind = blow.kind;
        let place = self.faults.iter().position(|&(other, _)| other == blow);
        self.faults
            .remove(place.with_context(|| format!("no {kind} is in force"))?);
        self.set_strength(kind)?;
        match (kind, &self.proxies) {
            (FaultKind::Pause | FaultKind::Crawl, _) => self.pace(process).map(drop),
            _ if kind == FaultKind::SlowDisk || self.has(kind) => Ok(()),
            (FaultKind::Isolate, Some((proxies, ip))) => {
                proxies.heal(*ip);
                Ok(())
            }
            (FaultKind::Isolate | FaultKind::Vanish | FaultKind::Throttle, _) => {
                available(&self.wire)?.end(kind)
            }
            _ if self.is_meant_to_be_down() => Ok(()),
            _ => self.restart(process),
        }
    }

    fn restart(&mut self, process: &mut Process) -> Result<()> {
        let stopped = process.wait(STOP_LIMIT);
        process.start()?;
        self.is_frozen = false;
        self.pace(process)?;
        ensure!(
            stopped,
            "{} had to be killed, as it did not stop when asked",
            process.name
        );
        Ok(())
    }

    fn set_strength(&self, kind: FaultKind) -> Result<()> {
        match (kind, &self.disk) {
            (FaultKind::SlowDisk, Some(disk)) => {
                let longest = self.blows(kind).map(|blow| blow.delay).max();
                available(&disk.sync_dial)?.set(longest.unwrap_or_default())
            }
            (FaultKind::Throttle, _) => {
                let slowest = self.blows(kind).map(|blow| blow.mbit_s).reduce(f64::min);
                slowest.map_or(Ok(()), |mbit_s| available(&self.wire)?.set_rate(mbit_s))
            }
            _ => Ok(()),
        }
    }

    /// Freezes or wakes the process as its faults demand now. Returns how soon to call this again.
    pub(crate) fn pace(&mut self, process: &mut Process) -> Result<Option<Duration>> {
        let period = Duration::from_secs_f64(CRAWL_PERIOD_MS / 1000.0);
        let crawls = self.faults.iter();
        let crawls = crawls.filter(|(blow, _)| blow.kind == FaultKind::Crawl);
        let crawl = crawls.max_by_key(|(blow, _)| blow.delay);
        let turn = crawl.map(|(blow, began)| {
            let phase = began.elapsed().as_micros() % period.as_micros();
            let phase = Duration::from_micros(phase as u64);
            let is_frozen = phase < blow.delay;
            (
                is_frozen,
                if is_frozen { blow.delay } else { period } - phase,
            )
        });
        let is_frozen = self.has(FaultKind::Pause) || turn.is_some_and(|(it, _)| it);
        if is_frozen != std::mem::replace(&mut self.is_frozen, is_frozen) {
            process.signal(if is_frozen {
                Signal::STOP
            } else {
                Signal::CONT
            })?;
        }
        Ok(turn.map(|(_, left)| left))
    }
}

/// Removes the note that the node with these credentials has left in memory, as a reboot of its machine would.
pub(crate) fn empty_memory(credentials: &Path) -> Result<()> {
    let credentials = credentials.canonicalize()?;
    let folder = format!("/dev/shm/hearth-{}", rustix::process::geteuid().as_raw());
    for link in fs::read_dir(folder).into_iter().flatten().flatten() {
        if link.path().read_link().is_ok_and(|it| it == credentials) {
            fs::remove_file(link.path().with_extension("")).ok();
        }
    }
    Ok(())
}

/// What is there, or why it is not.
pub(crate) fn available<T>(means: &Result<T>) -> Result<&T> {
    means.as_ref().map_err(|why| anyhow!("{why:#}"))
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
