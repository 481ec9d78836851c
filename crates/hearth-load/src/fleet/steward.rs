//! Keeps the node or relay of one machine, and strikes it with the plan's faults.
//!
//! A steward listens for nothing. It calls the first coordinator, which knows who leads a group
//! and so says which of the workload's faults fall to this machine. It ends when that call does.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::gather::Part;
use super::plan::{Machine, Plan, Port, RELAY_CREDENTIALS, Role};
use crate::check::Holdings;
use crate::clock::{Clock, Micros};
use crate::cluster::injector::{Blow, Disk, Injector, STOP_LIMIT};
use crate::cluster::layout::{self, CERTIFICATE};
use crate::cluster::wire::{Device, Wire};
use crate::cluster::{self, Process, Usage, preload};
use crate::control::socket;
use crate::gauge::{self, ServerGauge, Spent};
use crate::run::outside::Locator;
use crate::workload::{Fault, FaultKind, Part as Struck, Who};

/// Is in a server's kept folder only while that agrees with the coordinator's.
pub(super) const KEPT_MARK: &str = "kept";

/// How often a steward looks at its process and tells of it.
const WATCH: Duration = Duration::from_millis(100);

/// All that a coordinator can ask. Faults are named by their places in the workload.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Cue {
    Begin(usize),
    End(usize),
    CountSockets,
    WeighDisk,
    ListTexts,
    /// Time 0 is this long after the cue was sent.
    StartGauge(Micros),
    StopGauge,
    /// The run has ended cleanly, and the next is to go on from it.
    Keep,
}

/// How a machine's process is.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bulletin {
    pub(crate) name: String,
    pub(crate) is_reachable: bool,
    pub(crate) is_out: bool,
    pub(crate) usage: Usage,
    /// The CPU time that it took while its gauge ran.
    pub(crate) timed_cpu_s: Option<f64>,
    /// The gauge's readings since the last bulletin, each with its second.
    pub(crate) readings: Vec<(usize, Spent)>,
    pub(crate) death: Option<String>,
    /// The texts on a node's disk, beside the answer to the cue that asked for them.
    pub(crate) holdings: Option<Holdings>,
    /// The outcome of a cue, with the figure that it asked for.
    pub(crate) answer: Option<Result<u64, String>>,
}

/// Fields are dropped in order, so the process ends before its volume is unmounted.
struct Steward<'a> {
    process: Process,
    injector: Injector,
    faults: &'a [Fault],
    home: &'a Path,
    /// The file that says that its folder may be used again.
    mark: PathBuf,
    /// Where the process gives its metrics, and the device whose packets count as its own.
    page: Locator,
    device: Option<String>,
    /// With the CPU time that had been used when it started.
    gauge: Option<(ServerGauge, f64)>,
    readings: Arc<Mutex<Vec<(usize, Spent)>>>,
    timed_cpu_s: Option<f64>,
    holdings: Option<Holdings>,
}

pub(super) fn serve(
    plan: &Plan,
    machine: &Machine,
    folder: &Path,
    part: &mut Part,
    abandoned: &AtomicBool,
) -> Result<()> {
    let place = plan.servers().position(|it| it.address == machine.address);
    let place = place.context("the machine is no server")?;
    let (faults, is_relay) = (plan.workload()?.fault, machine.role == Role::Relay);
    let may_strike = |fault: &&Fault| (fault.who == Who::Part(Struck::Relay)) == is_relay;
    let needs = |kind| faults.iter().filter(may_strike).any(|it| it.kind == kind);
    let mut process = process(plan, machine, place, folder)?;
    let home = &folder.join(&process.name);
    let mut disk = None;
    if !is_relay {
        let library = match needs(FaultKind::SlowDisk) {
            true => preload::slow_sync(folder),
            false => Err(anyhow::anyhow!("no fault slows its syncs")),
        };
        std::fs::create_dir_all(home.join("data"))?;
        disk = Some(Disk::new(
            home,
            &mut process,
            needs(FaultKind::Power),
            &library,
        )?);
    }
    let cuts = [FaultKind::Isolate, FaultKind::Vanish, FaultKind::Throttle];
    let device = machine
        .device
        .as_deref()
        .filter(|_| cuts.into_iter().any(needs));
    let wire = (device.context("the machine has no `device`"))
        .and_then(|device| wire(plan, device, is_relay, needs(FaultKind::Throttle)));
    let injector = Injector::new(disk, wire);
    let [token, roots] = plan.admin_keys()?;
    let page = match is_relay {
        true => ServerGauge::page(&format!("http://{}", plan.relay_metrics(machine)), "", ""),
        false => ServerGauge::page(&plan.admin_urls()[place], &token, &roots),
    };
    let coordinator = plan.first_load()?.address;
    let mut steward = Steward {
        process,
        injector,
        faults: &faults,
        home,
        mark: folder.join(KEPT_MARK),
        page,
        device: (machine.device.clone()).or_else(|| gauge::device_towards(coordinator)),
        gauge: None,
        readings: Arc::default(),
        timed_cpu_s: None,
        holdings: None,
    };
    steward.process.start()?;
    let served = steward.attend(plan, place, abandoned);
    part.log = steward.process.last_words();
    served.with_context(|| format!("{} last said {:?}", steward.process.name, part.log))
}

impl Steward<'_> {
    fn attend(&mut self, plan: &Plan, place: usize, abandoned: &AtomicBool) -> Result<()> {
        let mut chair = socket::call(&plan.chair(Port::Stewards)?.to_string())?;
        // The coordinator has taken its own mark away too.
        std::fs::remove_file(&self.mark).ok();
        socket::send(&mut chair, &(&plan.token, place + 1))?;
        let (mut incoming, (sender, cues)) = (chair.try_clone()?, mpsc::channel());
        std::thread::spawn(move || {
            while socket::receive(&mut incoming).is_ok_and(|cue: Cue| sender.send(cue).is_ok()) {}
        });
        while !abandoned.load(Ordering::Relaxed) {
            let wait = self.injector.pace(&mut self.process)?;
            let answer = match cues.recv_timeout(wait.unwrap_or(WATCH).min(WATCH)) {
                Ok(cue) => Some(self.follow(cue).map_err(|error| format!("{error:#}"))),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            };
            if let Some((gauge, _)) = &self.gauge {
                gauge.follow(&self.process);
            }
            let bulletin = Bulletin {
                timed_cpu_s: self.timed_cpu_s,
                readings: std::mem::take(&mut self.readings.lock()),
                death: self.injector.death(&mut self.process),
                name: self.process.name.clone(),
                is_reachable: self.injector.is_reachable(),
                is_out: self.injector.is_out(&self.process),
                usage: self.process.usage(),
                holdings: self.holdings.take(),
                answer,
            };
            // A call that has ended shows when the cues do.
            socket::send(&mut chair, &bulletin).ok();
        }
        bail!("it was interrupted")
    }

    fn follow(&mut self, cue: Cue) -> Result<u64> {
        let blow = |number| {
            self.faults
                .get(number)
                .map(Blow::from)
                .context("no such fault")
        };
        match cue {
            Cue::Begin(number) => {
                let blow = blow(number)?;
                self.injector.ensure_open_to(blow.kind)?;
                Injector::brace(&mut self.process, blow.kind)?;
                self.injector.inject(&mut self.process, blow).map(|()| 0)
            }
            Cue::End(number) => self
                .injector
                .undo(&mut self.process, blow(number)?)
                .map(|()| 0),
            Cue::CountSockets => Ok(self.process.open_files()? as u64),
            Cue::WeighDisk => Ok(cluster::disk_bytes(&self.home.join("data").canonicalize()?)),
            Cue::ListTexts => {
                let metrics = self.page.get("/metrics")?;
                self.holdings = Some(Holdings::read(&self.home.join("data"), &metrics)?);
                Ok(0)
            }
            Cue::StartGauge(wait) => {
                self.gauge = Some((self.start_gauge(wait), self.process.usage().cpu_s));
                Ok(0)
            }
            Cue::Keep => {
                self.process.signal(Signal::TERM)?;
                self.process.wait(STOP_LIMIT);
                Ok(std::fs::write(&self.mark, "").map(|()| 0)?)
            }
            Cue::StopGauge => {
                let cpu_s = self.process.usage().cpu_s;
                self.timed_cpu_s = self.gauge.take().map(|(_, before)| cpu_s - before);
                Ok(0)
            }
        }
    }

    fn start_gauge(&self, wait: Micros) -> ServerGauge {
        let (clock, readings) = (Clock::default(), Arc::clone(&self.readings));
        let tell = move |second, spent| readings.lock().push((second, spent));
        let (page, device) = (self.page.clone(), self.device.clone());
        ServerGauge::start(&self.process, page, device, clock, clock.now() + wait, tell)
    }
}

fn process(plan: &Plan, machine: &Machine, place: usize, folder: &Path) -> Result<Process> {
    let mut nodes = plan.urls(Role::Node);
    let relay = place.checked_sub(nodes.len());
    let name = match relay {
        Some(relay) => format!("relay-{}", relay + 1),
        None => format!("node-{}", place + 1),
    };
    let (tool, config) = (
        std::env::current_exe()?,
        folder.join(&name).join("config.toml"),
    );
    let mut process = Process::new(name, Some(&tool), &super::hearth()?, &[], folder);
    let command = process.command();
    // Each load machine stands for thousands, so the limit for one address must not apply.
    let loads: Vec<_> = plan
        .all(Role::Load)
        .map(|it| format!("{}/32", it.address))
        .collect();
    command.env(
        "HEARTH_TRUSTED_NETWORKS",
        format!("127.0.0.0/8,{}", loads.join(",")),
    );
    if let Some(relay) = relay {
        let first = relay % nodes.len();
        nodes.rotate_left(first);
        command
            .args(["relay", "run"])
            .args(layout::tls_arguments(folder));
        command.arg(format!("--listen={}", plan.socket(machine, Port::Client)));
        command.arg(format!("--metrics={}", plan.relay_metrics(machine)));
        command
            .arg("--credentials")
            .arg(folder.join(RELAY_CREDENTIALS));
        command.arg("--upstream-ca").arg(folder.join(CERTIFICATE));
        command.args(nodes.iter().map(|url| format!("--upstream={url}")));
    } else {
        command.args(["server", "--config"]).arg(config);
    }
    Ok(process)
}

/// Faults touch only the run's client and peer ports, so the machine can still be reached.
fn wire(plan: &Plan, device: &str, is_relay: bool, has_queues: bool) -> Result<Wire> {
    let of = |end: &str, port| {
        format!(
            "match ip protocol 6 0xff match ip {end} {} 0xffff",
            plan.port(port)
        )
    };
    let both_ends = |port| vec![of("sport", port), of("dport", port)];
    let all = [both_ends(Port::Client), both_ends(Port::Peer)].concat();
    let peers = match is_relay {
        true => [
            vec![of("dport", Port::Client)],
            vec![of("sport", Port::Client)],
        ],
        false => [both_ends(Port::Peer), both_ends(Port::Peer)],
    };
    Wire::new(
        &Device::open(device, &[])?,
        0,
        [all.clone(), all],
        peers,
        has_queues,
    )
}
