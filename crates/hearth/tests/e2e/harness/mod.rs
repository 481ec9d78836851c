//! A running `hearth dev`, whose processes can be killed, restarted and cut off.

mod cli;
mod crowd;
mod mock_peer;
mod operator;
mod relay;
mod scenes;
mod slow_link;
mod tab;
mod tap;
mod visitor;
mod writer;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, getpgid, getpgrp, kill_process};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::net::TcpSocket;

pub(crate) use self::cli::{Cli, Fields, PENDING, REJECTED, Ran, post};
pub(crate) use self::crowd::Crowd;
pub(crate) use self::mock_peer::{MockPeer, Question};
pub(crate) use self::slow_link::{Narrows, counted_link, slow_link, thin_link};
pub(crate) use self::tab::Tab;
pub(crate) use self::tap::Tap;
pub(crate) use self::visitor::{Visitor, trusting};
pub(crate) use self::writer::Writer;

pub(crate) const HEARTH: &str = env!("CARGO_BIN_EXE_hearth");
pub(crate) const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];
/// How long anything may take. No test asserts a speed.
pub(crate) const PATIENCE: Duration = Duration::from_secs(90);

/// Waits until `condition` holds.
#[track_caller]
pub(crate) fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Whether a process that this test began still has this id. Beside other tests, an id is given again
/// within seconds of its process's end, and each test has a process group of its own.
pub(crate) fn is_ours(pid: Pid) -> bool {
    getpgid(Some(pid)) == Ok(getpgrp())
}

/// An HTTP client that goes through no proxy.
pub(crate) fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).build().into()
}

/// A row of `dev.json`.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Process {
    pub(crate) name: String,
    pub(crate) role: String,
    pub(crate) pid: i32,
    pub(crate) address: String,
    pub(crate) admin: Option<String>,
    pub(crate) dir: PathBuf,
    pub(crate) command: Vec<String>,
}

enum Running {
    /// A child of `hearth dev`.
    Listed(Pid),
    /// A child of the test.
    Restarted(Child),
}

/// `hearth dev` in a temporary folder. Dropping it ends every process.
pub(crate) struct Dev {
    folder: TempDir,
    supervisor: Option<Child>,
    pub(crate) processes: Vec<Process>,
    running: BTreeMap<String, Running>,
    /// A port of ours that refuses connections.
    dead_end: TcpSocket,
    /// What keeps other tests off the ports of added personal servers, as `hearth dev` does.
    marks: Vec<UdpSocket>,
}

impl Dev {
    pub(crate) fn start() -> Self {
        let mut dev = Self::empty();
        dev.start_again();
        dev
    }

    /// The folder alone, with no process yet.
    pub(crate) fn empty() -> Self {
        let dead_end = TcpSocket::new_v4().unwrap();
        dead_end.bind(([127, 0, 0, 1], 0).into()).unwrap();
        Self {
            folder: tempfile::tempdir().unwrap(),
            supervisor: None,
            processes: Vec::new(),
            running: BTreeMap::new(),
            dead_end,
            marks: Vec::new(),
        }
    }

    /// Runs `hearth dev` in the same folder, and waits for its "ready".
    pub(crate) fn start_again(&mut self) {
        #[derive(Deserialize)]
        struct Listing {
            processes: Vec<Process>,
        }
        let mut command = Command::new(HEARTH);
        command.args(["dev", "--dir"]).arg(self.dir());
        command.stdout(Stdio::piped()).stderr(self.log("dev"));
        let supervisor = self.supervisor.insert(command.spawn().unwrap());
        let mut lines = BufReader::new(supervisor.stdout.take().unwrap()).lines();
        assert!(
            lines.any(|line| line.unwrap().starts_with("ready")),
            "dev never got ready"
        );
        let listing = fs::read(self.dir().join("dev.json")).unwrap();
        self.processes = serde_json::from_slice::<Listing>(&listing)
            .unwrap()
            .processes;
        for process in &self.processes {
            let pid = Pid::from_raw(process.pid).unwrap();
            self.running
                .insert(process.name.clone(), Running::Listed(pid));
        }
    }

    pub(crate) fn dir(&self) -> &Path {
        self.folder.path()
    }

    pub(crate) fn process(&self, name: &str) -> &Process {
        self.processes.iter().find(|it| it.name == name).unwrap()
    }

    /// The command line of the members on `home-a` and `home-b`.
    pub(crate) fn members(&self) -> (Cli, Cli) {
        let of = |name| Cli::new(&self.process(name).dir);
        (of("home-a"), of("home-b"))
    }

    /// Starts one more personal server, with no member yet.
    pub(crate) fn add_home(&mut self, name: &str) -> Cli {
        let nodes = self.processes.iter().filter(|it| it.role == "server");
        let servers: Vec<_> = nodes.map(|it| format!("--server={}", it.address)).collect();
        self.add_home_with(name, &servers)
    }

    /// The same, with these options in place of its host's addresses.
    pub(crate) fn add_home_with(&mut self, name: &str, options: &[String]) -> Cli {
        let dir = self.dir().join(name);
        let mut command = [HEARTH, "home", "--home", dir.to_str().unwrap()]
            .map(String::from)
            .to_vec();
        command.extend_from_slice(options);
        command.push(format!("--peer-listen={}", self.reserve_port()));
        let (role, address) = ("home".into(), String::new());
        self.processes.push(Process {
            name: name.into(),
            role,
            pid: 0,
            address,
            admin: None,
            dir: dir.clone(),
            command,
        });
        self.restart(name);
        Cli::new(&dir)
    }

    /// Lists a cluster's only node, whose folder is `name`, with free ports. It is not started.
    pub(crate) fn add_lone_node(&mut self, name: &str) {
        let dir = self.dir().join(name);
        let [client, peer, admin] = [(); 3].map(|()| self.reserve_port().to_string());
        let path = dir.join("config.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config.remove("peers");
        for (key, address) in [
            ("listen", &client),
            ("peer_listen", &peer),
            ("admin_listen", &admin),
        ] {
            config.insert(key.into(), address.as_str().into());
        }
        fs::write(&path, config.to_string()).unwrap();
        let command = [HEARTH, "server", "--config", path.to_str().unwrap()];
        self.processes.push(Process {
            name: name.into(),
            role: "server".into(),
            pid: 0,
            address: client,
            admin: Some(admin),
            dir,
            command: command.map(String::from).into(),
        });
    }

    pub(crate) fn reserve_port(&mut self) -> SocketAddr {
        loop {
            let address = SocketAddr::from(([127, 0, 0, 1], rand::random_range(10_000..30_000)));
            if let (Ok(mark), Ok(_)) = (UdpSocket::bind(address), TcpListener::bind(address)) {
                self.marks.push(mark);
                return address;
            }
        }
    }

    /// `kill -9`, and waits until the process is gone.
    pub(crate) fn kill(&mut self, name: &str) {
        match self.running.remove(name).expect("it is running") {
            Running::Listed(pid) => {
                kill_process(pid, Signal::KILL).unwrap();
                eventually("dev reaps its child", || !is_ours(pid));
            }
            Running::Restarted(mut child) => {
                child.kill().unwrap();
                child.wait().unwrap();
            }
        }
    }

    /// SIGTERM to a process that the test has started, and how it then ended.
    pub(crate) fn terminate(&mut self, name: &str) -> std::process::ExitStatus {
        self.signal(name, Signal::TERM);
        let Some(Running::Restarted(mut child)) = self.running.remove(name) else {
            panic!("the test did not start {name}");
        };
        child.wait().unwrap()
    }

    /// `kill -9` of every process, `hearth dev` last.
    pub(crate) fn kill_everything(&mut self) {
        self.signal_all(Signal::KILL);
        for (_, running) in std::mem::take(&mut self.running) {
            match running {
                Running::Listed(pid) => eventually("it is gone", || !is_ours(pid)),
                Running::Restarted(mut child) => drop(child.wait()),
            }
        }
        let mut supervisor = self.supervisor.take().unwrap();
        supervisor.kill().unwrap();
        supervisor.wait().unwrap();
    }

    /// Sends a signal to one process, such as `STOP` and `CONT`.
    pub(crate) fn signal(&self, name: &str, signal: Signal) {
        // It may have ended by itself.
        let pid = self.pid(name);
        if !is_ours(pid) {
            return;
        }
        let _ = kill_process(pid, signal);
        // On a busy machine, some threads run on for a while after the signal.
        let runs = |task: fs::DirEntry| {
            fs::read_to_string(task.path().join("stat")).is_ok_and(|stat| !stat.contains(") T "))
        };
        let tasks = || fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero()));
        if signal == Signal::STOP {
            eventually("it is frozen", || {
                !tasks().into_iter().flatten().flatten().any(runs)
            });
        }
    }

    /// Whether a process was started, and has not been ended by the test.
    pub(crate) fn is_running(&self, name: &str) -> bool {
        self.running.contains_key(name)
    }

    /// The id of a running process.
    pub(crate) fn pid(&self, name: &str) -> Pid {
        match &self.running[name] {
            Running::Listed(pid) => *pid,
            Running::Restarted(child) => Pid::from_child(child),
        }
    }

    /// Starts a process with its `command` from `dev.json`.
    pub(crate) fn restart(&mut self, name: &str) {
        self.run(name, self.process(name).command.clone());
    }

    /// Restarts a personal server where it can reach no group server.
    pub(crate) fn go_offline(&mut self, name: &str) {
        self.reroute(name, self.dead_end.local_addr().unwrap());
    }

    /// Starts a personal server that is not running, where it can reach no group server.
    pub(crate) fn restart_offline(&mut self, name: &str) {
        self.run_against(name, self.dead_end.local_addr().unwrap());
    }

    /// Restarts a personal server with `server` as the only address of its host.
    pub(crate) fn reroute(&mut self, name: &str, server: SocketAddr) {
        self.kill(name);
        self.run_against(name, server);
    }

    /// The same for one that is not running.
    pub(crate) fn run_against(&mut self, name: &str, server: SocketAddr) {
        let mut command = self.process(name).command.clone();
        command.retain(|word| !word.starts_with("--server="));
        command.push(format!("--server={server}"));
        self.run(name, command);
    }

    /// Undoes [`Dev::go_offline`].
    pub(crate) fn go_online(&mut self, name: &str) {
        self.kill(name);
        self.restart(name);
    }

    /// Starts any process, which ends with the test.
    pub(crate) fn keep_running(&mut self, name: &str, start: &mut Command) {
        start.stdout(self.log(name)).stderr(self.log(name));
        let started = Running::Restarted(start.spawn().unwrap());
        let old = self.running.insert(name.into(), started);
        assert!(old.is_none(), "{name} was running");
    }

    /// Starts a process with another command. A personal server is waited for.
    pub(crate) fn run(&mut self, name: &str, command: Vec<String>) {
        self.keep_running(name, Command::new(&command[0]).args(&command[1..]));
        let process = self.process(name);
        if process.role == "home" {
            let cli = Cli::new(&process.dir);
            eventually("the personal server answers", || {
                cli.run(&["account", "list"]).code == 0
            });
        }
    }

    /// Ctrl-C. Returns whether `hearth dev` ended well.
    pub(crate) fn interrupt(&mut self) -> bool {
        let mut supervisor = self.supervisor.take().unwrap();
        let _ = kill_process(Pid::from_child(&supervisor), Signal::INT);
        self.running
            .retain(|_, running| matches!(running, Running::Restarted(_)));
        supervisor.wait().unwrap().success()
    }

    /// Every file under `folder` whose raw bytes hold `text`.
    pub(crate) fn files_holding(&self, folder: &str, text: &str) -> Vec<PathBuf> {
        let (mut found, mut paths) = (Vec::new(), vec![self.dir().join(folder)]);
        let finder = memchr::memmem::Finder::new(text);
        while let Some(path) = paths.pop() {
            if let Ok(inside) = fs::read_dir(&path) {
                paths.extend(inside.flatten().map(|item| item.path()));
            } else if fs::read(&path).is_ok_and(|bytes| finder.find(&bytes).is_some()) {
                found.push(path);
            }
        }
        found
    }

    fn signal_all(&self, signal: Signal) {
        self.running
            .keys()
            .for_each(|name| self.signal(name, signal));
    }

    pub(crate) fn log(&self, name: &str) -> fs::File {
        fs::create_dir_all(self.dir().join("logs")).unwrap();
        let path = self.dir().join(format!("logs/{name}.log"));
        OpenOptions::new()
            .create(true)
            .append(true)
            .open(path)
            .unwrap()
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        self.signal_all(Signal::KILL);
        if self.supervisor.is_some() {
            self.interrupt();
        }
        for running in self.running.values_mut() {
            if let Running::Restarted(child) = running {
                let _ = child.wait();
            }
        }
        if std::thread::panicking() {
            for log in fs::read_dir(self.dir().join("logs"))
                .into_iter()
                .flatten()
                .flatten()
            {
                let text = fs::read_to_string(log.path()).unwrap_or_default();
                let last: Vec<_> = text.lines().rev().take(10).collect();
                eprintln!("--- {}", log.file_name().display());
                last.iter().rev().for_each(|line| eprintln!("{line}"));
            }
        }
    }
}

/// Says that a test cannot run here. Under CI that is a failure.
#[track_caller]
pub(crate) fn skip(why: &str) {
    assert!(
        std::env::var_os("CI").is_none(),
        "CI must run this test: {why}"
    );
    // Written past the test harness, which would hide it.
    let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("SKIPPED: {why}\n"));
}
