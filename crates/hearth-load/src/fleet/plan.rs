//! The machines of a run, and the one file that tells each what to do.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::cluster::layout::{self, CERTIFICATE};
use crate::cluster::process::run_to_end;
use crate::run::folder;
use crate::workload::{Fault, FaultKind, Part, Who, Workload};

/// The relays' credentials, among a plan's files.
pub(super) const RELAY_CREDENTIALS: &str = "relay-credentials";

/// What to run, and where.
#[derive(Debug, clap::Args)]
pub struct Recipe {
    /// The workload, in the format of workloads/SCHEMA.md.
    file: PathBuf,
    /// The machines: see docs/load-testing.md.
    #[arg(long, value_name = "FILE")]
    machines: PathBuf,
    /// Replaces the workload's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Applies the workload's `scale`. The load machines are shared out among its copies.
    #[arg(long)]
    scale: bool,
    /// Keeps the loaded history in this folder of every machine, for later runs with the same seed and machines.
    #[arg(long, value_name = "DIR", conflicts_with = "scale")]
    keep: Option<PathBuf>,
    /// Has each copy's clients begin on a share of the relays, as if the host had steered them there.
    #[arg(long, requires = "scale")]
    share_relays: bool,
    /// Gives each relay its address, so that the host steers clients among them.
    // It is off so that runs of one copy compare with earlier ones. Turn it on for several copies (journal/steering.md).
    #[arg(long)]
    steer: bool,
    /// Leaves the workload's faults of these kinds to you. Time 0 then waits for your signal.
    #[arg(
        long,
        value_name = "KIND",
        value_delimiter = ',',
        conflicts_with = "keep"
    )]
    outside: Vec<OutsideKind>,
}

/// The faults that an operator can make by other means.
#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum OutsideKind {
    /// You cut the machines off from all others, and join them again.
    Vanish,
    /// You cut the machines' power, and run `play` there again.
    Power,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Machines {
    port: Option<u16>,
    late_s: Option<u16>,
    #[serde(default)]
    trusted: Vec<String>,
    machine: Vec<Machine>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Machine {
    pub(super) role: Role,
    #[serde(deserialize_with = "resolve")]
    pub(crate) address: Ipv4Addr,
    /// The words that run a command there.
    #[serde(default)]
    pub(super) prefix: Vec<String>,
    #[serde(default = "tool")]
    pub(super) program: String,
    /// The network device that faults may cut and slow.
    pub(super) device: Option<String>,
    #[serde(default)]
    pub(super) workers: usize,
}

/// A name is looked up where the plan is made, so that all machines agree on what it means.
fn resolve<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Ipv4Addr, D::Error> {
    let name = String::deserialize(deserializer)?;
    let found = (name.as_str(), 0).to_socket_addrs().into_iter().flatten();
    let mut found = found.filter_map(|socket| match socket {
        SocketAddr::V4(socket) => Some(*socket.ip()),
        SocketAddr::V6(_) => None,
    });
    let why = || format!("{name:?} has no IPv4 address here; give its address instead");
    found.next().ok_or_else(|| serde::de::Error::custom(why()))
}

fn tool() -> String {
    "hearth-load".into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Role {
    Node,
    Relay,
    Load,
}

/// The ports of a run, counted from its first.
#[derive(Clone, Copy)]
pub(crate) enum Port {
    Client,
    Peer,
    Admin,
    Workers,
    Copies,
    Stewards,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    /// The workload's file.
    pub(super) text: String,
    pub(super) seed: Option<u64>,
    pub(super) scale: bool,
    shares_relays: bool,
    pub(super) steers: bool,
    /// The folder in which every machine keeps its part of this history.
    pub(crate) kept: Option<PathBuf>,
    /// The kinds of fault that the operator makes.
    pub(crate) outside: Vec<FaultKind>,
    /// How long a copy waits for its last workers.
    pub(crate) lateness: Duration,
    /// More networks from which the load may come.
    pub(super) trusted: Vec<String>,
    /// Names this run's folders.
    pub(super) id: u64,
    /// The word by which the run's processes know each other.
    pub(crate) token: String,
    first_port: u16,
    pub(super) machines: Vec<Machine>,
    /// The folder in which `files` were made, which the nodes' configurations name.
    made_in: String,
    files: BTreeMap<PathBuf, Vec<u8>>,
}

impl Plan {
    pub(super) fn make(recipe: &Recipe) -> Result<Self> {
        let read = |path: &Path| {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let given: Machines =
            toml::from_str(&read(&recipe.machines)?).context("the machines file is not valid")?;
        let folder = tempfile::tempdir()?;
        let made_in = folder.path().canonicalize()?;
        let mut plan = Self {
            text: read(&recipe.file)?,
            seed: recipe.seed,
            scale: recipe.scale,
            shares_relays: recipe.share_relays,
            steers: recipe.steer,
            kept: None,
            outside: Vec::from_iter(recipe.outside.iter().map(|kind| match kind {
                OutsideKind::Vanish => FaultKind::Vanish,
                OutsideKind::Power => FaultKind::Power,
            })),
            lateness: Duration::from_secs(given.late_s.unwrap_or(30).into()),
            trusted: given.trusted,
            id: rand::random(),
            token: format!("{:032x}", rand::random::<u128>()),
            first_port: given.port.unwrap_or(7700),
            machines: given.machine,
            made_in: made_in.display().to_string(),
            files: BTreeMap::new(),
        };
        plan.validate()?;
        plan.found_cluster(&made_in)?;
        plan.pack(&made_in)?;
        if let Some(parent) = &recipe.keep {
            plan.keep_in(&std::path::absolute(parent)?)?;
        }
        Ok(plan)
    }

    /// Takes the cluster of the first plan that had this history and these machines.
    fn keep_in(&mut self, parent: &Path) -> Result<()> {
        let mut workload = self.workload()?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        let has_volumes = (workload.fault.iter()).any(|it| it.kind == FaultKind::Power);
        let machines = (self.machines.iter()).map(|it| (it.role, it.address, it.workers));
        let set_up = (Vec::from_iter(machines), self.first_port, has_volumes);
        let kept = parent.join(folder::name(&workload, set_up));
        let first = kept.join("first-plan.json");
        if first.exists() {
            let first = Self::read(Some(&first))?;
            (self.made_in, self.files) = (first.made_in, first.files);
        } else {
            fs::create_dir_all(&kept).with_context(|| format!("cannot make {}", kept.display()))?;
            self.write(&first)?;
        }
        self.kept = Some(kept);
        Ok(())
    }

    fn validate(&self) -> Result<()> {
        let (workload, nodes) = (self.workload()?, self.all(Role::Node).count());
        let wanted = workload.population.group_servers as usize;
        ensure!(
            nodes == wanted,
            "the workload needs {wanted} nodes, not {nodes}"
        );
        let (loads, copies) = (self.all(Role::Load).count(), self.copies()?);
        ensure!(
            loads > 0 && loads % copies == 0,
            "the load machines must be a multiple of the {copies} copies"
        );
        let is_staffed = |team: &Vec<&Machine>| {
            let has_workers = |machine: &&Machine| machine.workers > 0;
            team.iter().any(has_workers) && team[1..].iter().all(has_workers)
        };
        ensure!(
            self.teams()?.iter().all(is_staffed),
            "each load machine needs `workers`, but for a copy's first if it has more"
        );
        ensure!(
            !self.shares_relays || self.all(Role::Relay).count() >= copies,
            "--share-relays needs a relay for each copy"
        );
        self.outside_faults()?;
        let addresses: BTreeSet<_> = self.machines.iter().map(|it| it.address).collect();
        ensure!(
            addresses.len() == self.machines.len(),
            "two machines have one address"
        );
        ensure!(
            addresses.iter().all(Ipv4Addr::is_loopback)
                || !addresses.iter().any(Ipv4Addr::is_loopback),
            "one machine has a loopback address, at which the others cannot reach it"
        );
        ensure!(
            (1..=65_530).contains(&self.first_port),
            "port must be from 1 to 65530"
        );
        Ok(())
    }

    fn found_cluster(&self, folder: &Path) -> Result<()> {
        layout::certify(folder, self.servers().map(|it| it.address.into()))?;
        let people = self.workload()?.population;
        let shape = (people.replicas, people.shards, people.zones);
        let addresses = |node| {
            let ports = [Port::Client, Port::Peer, Port::Admin];
            ports.map(|it| self.socket(node, it).to_string()).join(",")
        };
        let nodes = self.all(Role::Node).map(addresses);
        let mut init = layout::init_command(&super::hearth()?, folder, shape, nodes);
        run_to_end(init.args(layout::tls_arguments(folder)))?;
        let mut relay = Command::new(super::hearth()?);
        relay.args(["relay", "credentials", "--authority", "authority"]);
        run_to_end(relay.args(["--out", RELAY_CREDENTIALS]).current_dir(folder)).map(drop)
    }

    fn pack(&mut self, folder: &Path) -> Result<()> {
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if path.is_dir() {
                self.pack(&path)?;
            } else {
                let name = path.strip_prefix(&self.made_in)?;
                self.files.insert(name.into(), fs::read(&path)?);
            }
        }
        Ok(())
    }

    /// Writes the cluster's files into `folder`.
    pub(super) fn unpack(&self, folder: &Path) -> Result<()> {
        for (name, bytes) in &self.files {
            let is_inside = name
                .components()
                .all(|it| matches!(it, Component::Normal(_)));
            ensure!(is_inside, "the plan names a file outside its folder");
            let path = folder.join(name);
            fs::create_dir_all(path.parent().unwrap_or(folder))?;
            if name.ends_with("config.toml") {
                let text = String::from_utf8_lossy(bytes);
                let text = text.replace(&self.made_in, &folder.display().to_string());
                write_secret(&path, text.as_bytes())?;
            } else {
                write_secret(&path, bytes)?;
            }
        }
        Ok(())
    }

    pub(super) fn write(&self, path: &Path) -> Result<()> {
        write_secret(path, &serde_json::to_vec(self)?)
    }

    /// Reads a plan from a file, or from standard input.
    pub(crate) fn read(path: Option<&Path>) -> Result<Self> {
        let text = match path {
            Some(path) => fs::read_to_string(path),
            None => std::io::read_to_string(std::io::stdin()),
        };
        serde_json::from_str(&text.context("cannot read the plan")?).context("this is not a plan")
    }

    pub(super) fn workload(&self) -> Result<Workload> {
        let workload = Workload::parse(&self.text).context("the workload is not valid")?;
        Ok(if self.scale {
            workload.scaled()
        } else {
            workload
        })
    }

    pub(super) fn copies(&self) -> Result<usize> {
        let copies = self.workload()?.scale.copies as usize;
        Ok(if self.scale { copies } else { 1 })
    }

    /// The load machines of each copy. The first of them has its coordinator.
    pub(super) fn teams(&self) -> Result<Vec<Vec<&Machine>>> {
        let loads = Vec::from_iter(self.all(Role::Load));
        let teams = loads.chunks(loads.len() / self.copies()?);
        Ok(teams.map(<[_]>::to_vec).collect())
    }

    /// A machine's place in the machines file, from 1.
    pub(super) fn number_of(&self, machine: &Machine) -> usize {
        let before = self.machines.iter();
        1 + before
            .take_while(|it| it.address != machine.address)
            .count()
    }

    fn fixed_places(&self, who: Who, zones: u32) -> Option<Vec<usize>> {
        let [nodes, relays] = [Role::Node, Role::Relay].map(|it| self.all(it).count());
        who.fixed_places(nodes, relays, zones)
    }

    /// The faults that the operator makes, and the places of their servers.
    pub(crate) fn outside_faults(&self) -> Result<Vec<(Fault, Vec<usize>)>> {
        let workload = self.workload()?;
        let faults = workload.fault.into_iter();
        let faults = faults.filter(|it| self.outside.contains(&it.kind));
        let with_places = |fault: Fault| {
            let places = self.fixed_places(fault.who, workload.population.zones);
            let places = places.filter(|all| all.iter().all(|&it| it < self.servers().count()));
            let (kind, at_s) = (fault.kind, fault.at_s);
            let why = || {
                format!(
                    "you can make the {kind} at {at_s} s only if its `who` has the number of a node, relay or zone that is there"
                )
            };
            Ok((fault, places.with_context(why)?))
        };
        faults.map(with_places).collect()
    }

    /// The kinds of fault that the steward at `place` may have to make.
    pub(super) fn own_faults(&self, place: usize) -> Result<Vec<FaultKind>> {
        let (workload, is_relay) = (self.workload()?, place >= self.all(Role::Node).count());
        let may_strike = |who| match self.fixed_places(who, workload.population.zones) {
            Some(places) => places.contains(&place),
            None => (who == Who::Part(Part::Relay)) == is_relay,
        };
        let faults = workload.fault.iter().filter(|it| may_strike(it.who));
        let kinds = faults.map(|it| it.kind);
        Ok(kinds.filter(|it| !self.outside.contains(it)).collect())
    }

    /// Tells the operator which faults are theirs to make.
    pub(super) fn announce(&self) -> Result<()> {
        let servers = Vec::from_iter(self.servers());
        for (fault, places) in self.outside_faults()? {
            let machines = Vec::from_iter(places.iter().map(|&it| self.number_of(servers[it])));
            let (kind, at_s, for_s) = (fault.kind, fault.at_s, fault.for_s);
            println!("yours to make: {kind} at {at_s} s for {for_s} s, on machines {machines:?}");
        }
        Ok(())
    }

    pub(crate) fn all(&self, role: Role) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(move |it| it.role == role)
    }

    /// The nodes and then the relays, in the order of their places.
    pub(crate) fn servers(&self) -> impl Iterator<Item = &Machine> {
        self.all(Role::Node).chain(self.all(Role::Relay))
    }

    pub(super) fn port(&self, port: Port) -> u16 {
        self.first_port + port as u16
    }

    pub(super) fn socket(&self, machine: &Machine, port: Port) -> SocketAddr {
        (machine.address, self.port(port)).into()
    }

    pub(super) fn first_load(&self) -> Result<&Machine> {
        self.all(Role::Load).next().context("no load machine")
    }

    /// Where the first copy's coordinator listens.
    pub(crate) fn chair(&self, port: Port) -> Result<SocketAddr> {
        Ok(self.socket(self.first_load()?, port))
    }

    /// A relay gives its metrics only on loopback.
    pub(super) fn relay_metrics(&self, relay: &Machine) -> SocketAddr {
        match relay.address.is_loopback() {
            true => self.socket(relay, Port::Admin),
            false => (Ipv4Addr::LOCALHOST, self.port(Port::Admin)).into(),
        }
    }

    pub(super) fn urls(&self, role: Role) -> Vec<String> {
        let url = |machine| format!("wss://{}", self.socket(machine, Port::Client));
        self.all(role).map(url).collect()
    }

    /// The relays that the clients of a copy, from 1, know of at first.
    pub(super) fn relays_of(&self, copy: usize) -> Result<Vec<String>> {
        let (urls, copies) = (self.urls(Role::Relay), self.copies()?);
        let [from, to] = [copy - 1, copy].map(|it| it * urls.len() / copies);
        Ok(match self.shares_relays {
            true => urls[from..to].to_vec(),
            false => urls,
        })
    }

    /// Each node's admin port, which is plain on loopback.
    pub(crate) fn admin_urls(&self) -> Vec<String> {
        let url = |node: &Machine| {
            let scheme = if node.address.is_loopback() {
                "http"
            } else {
                "https"
            };
            format!("{scheme}://{}", self.socket(node, Port::Admin))
        };
        self.all(Role::Node).map(url).collect()
    }

    /// The admin token, and the certificate to trust.
    pub(crate) fn admin_keys(&self) -> Result<[String; 2]> {
        let text = |name: &str| {
            let bytes = self.files.get(Path::new(name));
            let bytes = bytes.with_context(|| format!("the plan has no {name}"))?;
            anyhow::Ok(String::from_utf8_lossy(bytes).into_owned())
        };
        Ok([text("node-1/credentials/admin.token")?, text(CERTIFICATE)?])
    }
}

fn write_secret(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut options = File::options();
    let file = options.write(true).create(true).truncate(true).mode(0o600);
    let written = file.open(path).and_then(|mut file| file.write_all(bytes));
    written.with_context(|| format!("cannot write {}", path.display()))
}
