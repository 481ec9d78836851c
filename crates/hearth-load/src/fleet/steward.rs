//! Keeps the node or relay of one machine, and strikes it with the plan's faults.
//!
//! A steward listens for nothing. It calls the first coordinator, which knows who leads a group
//! and so says which of the workload's faults fall to this machine. It ends when that coordinator does.

use std::net::TcpStream;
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
use crate::cluster::injector::{Blow, Disk, Injector, STOP_LIMIT, empty_memory};
use crate::cluster::layout::{self, CERTIFICATE};
use crate::cluster::wire::{Device, Wire};
use crate::cluster::{self, Process, Usage, preload};
use crate::control::socket;
use crate::gauge::{self, ServerGauge, Spent};
use crate::run::outside::Locator;
use crate::workload::{Fault, FaultKind};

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
    /// Time 0 is this long after the cue was sent. It has no answer.
    StartGauge(Micros),
    StopGauge,
    /// The run has ended cleanly, and the next is to go on from it.
    Keep,
    /// The run is over.
    Leave,
}

/// How a machine's process is.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bulletin {
    pub(crate) name: String,
    /// Tells this steward from one that had the machine before it lost its power.
    pub(crate) steward: u64,
    /// Why it cannot make some of the faults that may fall to it.
    pub(crate) lacks: Vec<String>,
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
    id: u64,
    lacks: Vec<String>,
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
    has_lost_power: bool,
    part: &mut Part,
    abandoned: &AtomicBool,
) -> Result<()> {
    let place = plan.servers().position(|it| it.address == machine.address);
    let place = place.context("the machine is no server")?;
    let (faults, is_relay) = (plan.workload()?.fault, machine.role == Role::Relay);
    let own_faults = plan.own_faults(place)?;
    let needs = |kind| own_faults.contains(&kind);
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
    let used = gauge::device_towards(plan.first_load()?.address);
    let allowed = match machine.device.as_deref() {
        Some("auto") => used.clone(),
        _ => machine.device.clone(),
    };
    let device = allowed.as_deref().filter(|_| cuts.into_iter().any(needs));
    let wire = (device.context("the machine has no `device`"))
        .and_then(|device| wire(plan, device, is_relay, needs(FaultKind::Throttle)));
    let injector = Injector::new(disk, wire);
    let [token, roots] = plan.admin_keys()?;
    let page = match is_relay {
        true => ServerGauge::page(&format!("http://{}", plan.relay_metrics(machine)), "", ""),
        false => ServerGauge::page(&plan.admin_urls()[place], &token, &roots),
    };
    let lack = |&kind| {
        let why = injector.ensure_open_to(kind).err()?;
        Some(format!("a machine cannot make a {kind}: {why:#}"))
    };
    let mut steward = Steward {
        id: rand::random(),
        lacks: own_faults.iter().filter_map(lack).collect(),
        process,
        injector,
        faults: &faults,
        home,
        mark: folder.join(KEPT_MARK),
        page,
        device: allowed.or(used),
        gauge: None,
        readings: Arc::default(),
        timed_cpu_s: None,
        holdings: None,
    };
    if has_lost_power && !is_relay {
        empty_memory(&home.join("credentials"))?;
    }
    steward.process.start()?;
    eprintln!("{} has started", steward.process.name);
    let served = steward.attend(plan, place, abandoned);
    part.log = steward.process.last_words();
    served.with_context(|| format!("{} last said {:?}", steward.process.name, part.log))
}

impl Steward<'_> {
    fn attend(&mut self, plan: &Plan, place: usize, abandoned: &AtomicBool) -> Result<()> {
        let address = plan.chair(Port::Stewards)?.to_string();
        let mut chair = socket::call(&address)?;
        // The coordinator has taken its own mark away too.
        std::fs::remove_file(&self.mark).ok();
        loop {
            socket::send(&mut chair, &(&plan.token, place + 1))?;
            if self.take_cues(chair, abandoned)? {
                return Ok(());
            }
            eprintln!("the call to the coordinator has broken");
            std::thread::sleep(WATCH);
            match socket::call_again(&address) {
                Ok(again) => chair = again,
                Err(_) => return Ok(()),
            }
        }
    }

    /// Returns when the call ends, and says whether that was with the run.
    fn take_cues(&mut self, mut chair: TcpStream, abandoned: &AtomicBool) -> Result<bool> {
        let (mut incoming, (sender, cues)) = (chair.try_clone()?, mpsc::channel());
        std::thread::spawn(move || {
            while socket::receive(&mut incoming).is_ok_and(|cue: Cue| sender.send(cue).is_ok()) {}
        });
        while !abandoned.load(Ordering::Relaxed) {
            let wait = self.injector.pace(&mut self.process)?;
            let answer = match cues.recv_timeout(wait.unwrap_or(WATCH).min(WATCH)) {
                Ok(Cue::Leave) => return Ok(true),
                Ok(cue @ Cue::StartGauge(_)) => self.follow(cue).map(|_| None)?,
                Ok(cue) => Some(self.follow(cue).map_err(|error| format!("{error:#}"))),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return Ok(false),
            };
            if let Some((gauge, _)) = &self.gauge {
                gauge.follow(&self.process);
            }
            let bulletin = Bulletin {
                steward: self.id,
                lacks: self.lacks.clone(),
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
                eprintln!("a {} begins", blow.kind);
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
                let clock = Clock::default();
                eprintln!("time 0 is {:.3}", clock.unix_s(clock.now() + wait));
                self.gauge = Some((self.start_gauge(wait), self.process.usage().cpu_s));
                Ok(0)
            }
            Cue::Keep => {
                self.process.signal(Signal::TERM)?;
                self.process.wait(STOP_LIMIT);
                Ok(std::fs::write(&self.mark, "").map(|()| 0)?)
            }
            Cue::Leave => Ok(0),
            Cue::StopGauge => {
                eprintln!("the timed part is over");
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
        .chain(plan.trusted.iter().cloned())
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
        command.args(
            (plan.steers).then(|| format!("--url=wss://{}", plan.socket(machine, Port::Client))),
        );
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
