//! Where a run takes place: its cluster, and the workers that will load it.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hearth_client::{Config, Connection, Event};
use hearth_core::{PublicKey, limits};

use super::Options;
use super::crew::{self, Recruit};
use super::meeting::ARRIVAL_LIMIT;
use crate::clock::Clock;
use crate::cluster::cores::Cores;
use crate::cluster::{Process, Spec, sandbox};
use crate::control::socket;
use crate::worker::Servers;
use crate::workload::{Fault, FaultKind, Workload};

/// The `hearth-load` and `hearth` programs.
pub(super) struct Programs {
    pub(super) tool: PathBuf,
    pub(super) hearth: PathBuf,
}

impl Programs {
    pub(super) fn find(options: &Options) -> Result<Self> {
        let tool = std::env::current_exe()?;
        let hearth = options
            .hearth
            .clone()
            .unwrap_or_else(|| tool.with_file_name("hearth"));
        ensure!(
            hearth.is_file() || !options.outside.nodes.is_empty(),
            "{} is missing; build it too, with `cargo build --release`",
            hearth.display()
        );
        Ok(Self { tool, hearth })
    }
}

/// The cluster that a workload needs on one machine. Its folder is relative to the run's.
pub(super) fn spec(workload: &Workload, programs: &Programs, cores: &Cores) -> Spec {
    let needs = |kind| workload.fault.iter().any(|fault| fault.kind == kind);
    let round_trip = Duration::from_secs_f64(workload.population.replica_rtt_ms / 1000.0);
    Spec {
        hearth: programs.hearth.clone(),
        launcher: Some(programs.tool.clone()),
        folder: "cluster".into(),
        replicas: workload.population.replicas,
        shards: workload.population.shards,
        zones: workload.population.zones,
        node_cores: cores.nodes.clone(),
        relay_cores: cores.relays.clone(),
        tls: workload.population.tls,
        proxies: (needs(FaultKind::Isolate) || !round_trip.is_zero()).then_some(round_trip),
        volumes: needs(FaultKind::Power),
        sync_dials: needs(FaultKind::SlowDisk),
        wires: workload.fault.iter().any(needs_wire),
        queues: needs(FaultKind::Throttle),
    }
}

fn needs_wire(fault: &Fault) -> bool {
    match fault.kind {
        FaultKind::Isolate => fault.who.may_be_relay(),
        kind => matches!(kind, FaultKind::Vanish | FaultKind::Throttle),
    }
}

/// Gives the run a network of its own, if its faults need one. Without it they are not injected.
pub(super) fn enter_sandbox(workload: &Workload, options: &Options) {
    let is_all_here = options.outside.nodes.is_empty() && options.outside.listen.is_none();
    if is_all_here
        && workload.fault.iter().any(needs_wire)
        && let Err(error) = sandbox::enter()
    {
        eprintln!("cannot make a network namespace: {error:#}");
    }
}

/// What a workload asks for that is known beforehand to be impossible.
pub(super) fn beyond_reach(workload: &Workload, options: &Options) -> Vec<String> {
    let (people, nodes) = (&workload.population, options.outside.nodes.len());
    let mut unmet = Vec::new();
    if workload
        .operations()
        .any(|keys| keys.body.largest() > limits::BODY_BYTES as f64)
    {
        unmet.push(format!(
            "bodies were cut short: none may exceed {} bytes",
            limits::BODY_BYTES
        ));
    }
    if nodes > 0 && options.outside.plan.is_none() && !workload.fault.is_empty() {
        unmet.push("faults were not injected: the cluster is not the tool's own".into());
    }
    let mut urls = options.outside.nodes.iter().chain(&options.outside.relays);
    if people.tls && urls.any(|url| !url.starts_with("wss:")) {
        unmet.push("tls was not used: the cluster has a ws:// address".into());
    }
    if nodes > 0 && people.replica_rtt_ms > 0.0 {
        unmet.push("replica_rtt_ms was not added: the cluster is not the tool's own".into());
    }
    if nodes > 0 && nodes != people.group_servers as usize {
        let wanted = people.group_servers;
        unmet.push(format!(
            "the cluster has another size: {nodes} nodes, not {wanted}"
        ));
    }
    unmet
}

/// The key that the cluster's hello names.
pub(super) fn host_key(servers: &Servers) -> Result<PublicKey> {
    const LIMIT: Duration = Duration::from_secs(30);
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(async {
            let (mut connection, began) = (
                Connection::new(servers.direct(), Config::default()),
                Instant::now(),
            );
            connection.client().connect();
            loop {
                match connection.next().await {
                    Event::Connected { .. } => {
                        return connection
                            .client()
                            .host()
                            .context("the hello names no host");
                    }
                    Event::Disconnected { why } => {
                        ensure!(began.elapsed() < LIMIT, "cannot reach the cluster: {why}")
                    }
                    _ => {}
                }
            }
        })
}

/// Takes in workers, from this machine or from others.
pub(super) struct Office {
    listener: Option<TcpListener>,
    address: SocketAddr,
    token: String,
    /// The workers that were started here.
    pub(super) workers: Vec<Process>,
}

impl Office {
    /// Listens for workers at `listen`, or else on loopback for workers of its own.
    pub(super) fn open(listen: Option<SocketAddr>) -> Result<Self> {
        let token = match listen {
            Some(_) => socket::token()?,
            None => format!("{:032x}", rand::random::<u128>()),
        };
        let address = listen.unwrap_or(([127, 0, 0, 1], 0).into());
        let listener = TcpListener::bind(address)
            .with_context(|| format!("cannot listen for workers at {address}"))?;
        listener.set_nonblocking(true)?;
        Ok(Self {
            address: listener.local_addr()?,
            listener: Some(listener),
            token,
            workers: Vec::new(),
        })
    }

    pub(super) fn start_workers(&mut self, count: usize, tool: &Path, folder: &Path) -> Result<()> {
        for number in 1..=count {
            let office = self.address.to_string();
            let mut worker = Process::worker(number, tool, folder, &office, &self.token);
            worker.start()?;
            self.workers.push(worker);
        }
        Ok(())
    }

    /// Waits for `count` workers. With `lateness`, two thirds will do once no more have come for that long.
    pub(super) fn recruit(
        &mut self,
        count: usize,
        lateness: Option<Duration>,
        clock: Clock,
        abandoned: &AtomicBool,
    ) -> Result<Vec<Recruit>> {
        // Each is greeted on a thread of its own, so that a slow one holds up no other.
        let (sender, greeted) = mpsc::channel();
        let (mut recruits, mut greetings, mut last_came) = (Vec::new(), 0, Instant::now());
        while recruits.len() < count {
            ensure!(!abandoned.load(Ordering::Relaxed), "the run was given up");
            if let Some(failure) = self.failure() {
                bail!("{failure}");
            }
            if let Some(lateness) = lateness {
                let (came, waited) = (recruits.len(), last_came.elapsed());
                if waited >= lateness && 3 * came >= 2 * count {
                    break;
                }
                let limit = ARRIVAL_LIMIT.max(lateness);
                ensure!(waited < limit, "only {came} of {count} workers came");
            }
            while recruits.len() + greetings < count
                && let Some((socket, caller)) = self.next_caller()?
            {
                let (sender, token) = (sender.clone(), self.token.clone());
                std::thread::spawn(move || {
                    let recruit = Recruit::greet(socket, &token, clock);
                    let recruit = recruit.inspect_err(|it| eprintln!("turned {caller} away: {it}"));
                    sender.send(recruit.ok()).ok()
                });
                greetings += 1;
            }
            if let Ok(recruit) = greeted.recv_timeout(Duration::from_millis(5)) {
                greetings -= 1;
                last_came = recruit.as_ref().map_or(last_came, |_| Instant::now());
                recruits.extend(recruit);
            }
        }
        if lateness.is_some() {
            // Latecomers must be refused, or they would wait for good.
            self.listener = None;
        }
        Ok(crew::interleave(recruits, |it| it.machine.clone()))
    }

    fn next_caller(&self) -> Result<Option<(TcpStream, SocketAddr)>> {
        match self.listener.as_ref().map(TcpListener::accept).transpose() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            accepted => Ok(accepted?),
        }
    }

    /// How a worker that was started here failed, if one has.
    pub(super) fn failure(&mut self) -> Option<String> {
        self.workers.iter_mut().find_map(|worker| {
            let status = worker.ended().filter(|status| !status.success())?;
            Some(format!(
                "{} failed ({status}):\n{}",
                worker.name,
                worker.last_words()
            ))
        })
    }
}
