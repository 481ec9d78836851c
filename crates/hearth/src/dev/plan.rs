//! Which processes run, in which folders and on which ports.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hearth_server::Config;
use hearth_server::ops::cluster::{Addresses, Layout};
use serde::{Deserialize, Serialize};

const NODES: usize = 3;
const HOMES: [&str; 2] = ["home-a", "home-b"];
/// Below the ports that systems give to outgoing connections, so that the port of a process that
/// was killed is still free when it is started again.
const PORTS: Range<u16> = 10_000..30_000;

/// `dev.json`.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Listing {
    pub(super) processes: Vec<Process>,
}

/// One process.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Process {
    pub(super) name: String,
    role: Role,
    /// 0 until it is started.
    pub(super) pid: u32,
    /// Where its clients connect.
    address: SocketAddr,
    /// Where a node reports its status.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) admin: Option<SocketAddr>,
    /// Where a personal server listens for peers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    peer_listen: Option<SocketAddr>,
    pub(super) dir: PathBuf,
    /// The program and its arguments, which work from any folder.
    pub(super) command: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Role {
    Server,
    Home,
}

/// What to start.
pub(super) struct Plan {
    pub(super) processes: Vec<Process>,
}

impl Plan {
    /// Lays out a new cluster in `folder`, or takes up the one that is there. Ports of an earlier
    /// run are kept if they are still free.
    pub(super) fn make(folder: &Path, ports: &mut Ports) -> Result<Self> {
        let earlier = earlier_processes(folder)?;
        let program = text(&std::env::current_exe()?)?;
        let mut processes = Vec::new();
        for (path, config) in configure_nodes(folder, ports)? {
            processes.push(Process {
                name: format!("node-{}", processes.len() + 1),
                role: Role::Server,
                pid: 0,
                address: config.listen,
                admin: Some(config.admin_listen),
                peer_listen: None,
                dir: path.parent().expect("a file has a folder").into(),
                command: [&program, "server", "--config", &text(&path)?]
                    .map(Into::into)
                    .into(),
            });
        }
        let servers: Vec<_> = processes
            .iter()
            .map(|node| format!("--server=ws://{}", node.address))
            .collect();
        for name in HOMES {
            let old = earlier.iter().find(|process| process.name == name);
            let (address, dir) = (ports.take(old.map(|old| old.address))?, folder.join(name));
            let peer_listen = ports.take(old.and_then(|old| old.peer_listen))?;
            let start = [
                &program,
                "home",
                "--home",
                &text(&dir)?,
                "--listen",
                &address.to_string(),
                &format!("--peer-listen={peer_listen}"),
            ];
            processes.push(Process {
                name: name.into(),
                role: Role::Home,
                pid: 0,
                address,
                admin: None,
                peer_listen: Some(peer_listen),
                command: start
                    .map(Into::into)
                    .into_iter()
                    .chain(servers.clone())
                    .collect(),
                dir,
            });
        }
        Ok(Self { processes })
    }

    /// The personal servers' folders.
    pub(super) fn homes(&self) -> impl Iterator<Item = &Path> {
        let homes = self
            .processes
            .iter()
            .filter(|process| process.role == Role::Home);
        homes.map(|home| &*home.dir)
    }
}

fn earlier_processes(folder: &Path) -> Result<Vec<Process>> {
    let listing = fs::read(folder.join("dev.json")).unwrap_or_default();
    let Listing { processes } = serde_json::from_slice(&listing).unwrap_or_default();
    let lives = |old: &&Process| {
        old.dir.starts_with(folder)
            && super::processes::exists(old.pid)
            && TcpListener::bind(old.address).is_err()
    };
    let alive: Vec<_> = processes
        .iter()
        .filter(lives)
        .map(|old| old.pid.to_string())
        .collect();
    ensure!(
        alive.is_empty(),
        "processes of an earlier run are still using {}; stop them with `kill {}`",
        folder.display(),
        alive.join(" ")
    );
    Ok(processes)
}

fn configure_nodes(folder: &Path, ports: &mut Ports) -> Result<Vec<(PathBuf, Config)>> {
    let paths = (1..=NODES).map(|node| folder.join(format!("node-{node}/config.toml")));
    let paths: Vec<_> = paths.collect();
    if !paths.iter().any(|path| path.exists()) {
        let mut addresses = || {
            let (client, peer, admin) = (ports.take(None)?, ports.take(None)?, ports.take(None)?);
            anyhow::Ok(Addresses::new(client, peer, admin))
        };
        let mut layout = Layout::new((0..NODES).map(|_| addresses()).collect::<Result<_>>()?);
        layout.config.anyone_may_found = true;
        let written = layout.write(folder)?.into_iter();
        return written
            .map(|path| Config::load(&path).map(|config| (path, config)))
            .collect();
    }

    let mut configs = paths
        .iter()
        .map(|path| Config::load(path))
        .collect::<Result<Vec<_>>>()?;
    for config in &mut configs {
        for address in [
            &mut config.listen,
            &mut config.peer_listen,
            &mut config.admin_listen,
        ] {
            *address = ports.take(Some(*address))?;
        }
    }
    let peers: Vec<_> = configs
        .iter()
        .map(|config| config.peer_listen.to_string())
        .collect();
    for (config, path) in configs.iter_mut().zip(&paths) {
        config.peers = (1..).zip(peers.clone()).collect();
        if *config != Config::load(path)? {
            config.save(path)?;
        }
    }
    Ok(paths.into_iter().zip(configs).collect())
}

/// Ports that were found free. A port is free again until its process has started, and whenever
/// that is killed. So each is marked by holding the UDP port of the same number, which keeps any
/// other `hearth dev` off it.
#[derive(Default)]
pub(super) struct Ports(Vec<UdpSocket>);

impl Ports {
    fn take(&mut self, wanted: Option<SocketAddr>) -> Result<SocketAddr> {
        let others = (0..1000).map(|_| (Ipv4Addr::LOCALHOST, rand::random_range(PORTS)).into());
        let free = wanted.into_iter().chain(others).find_map(|address| {
            let mark = UdpSocket::bind(address).ok()?;
            TcpListener::bind(address).ok().map(|_| (address, mark))
        });
        let (address, mark) = free.context("cannot listen on any loopback port")?;
        self.0.push(mark);
        Ok(address)
    }
}

fn text(path: &Path) -> Result<String> {
    let not_text = || format!("{} is not valid UTF-8; use another path", path.display());
    Ok(path.to_str().with_context(not_text)?.into())
}
