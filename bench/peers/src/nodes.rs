//! A peer's three processes, each pinned to cores of its own.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::{fs::PermissionsExt, process::CommandExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use tempfile::TempDir;

use crate::tls;

pub const COUNT: usize = 3;
/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

pub struct Nodes {
    bin: PathBuf,
    cores: Vec<usize>,
    children: Vec<Child>,
    folder: TempDir,
}

impl Nodes {
    pub fn new(bin: &Path, cores: &[usize]) -> Result<Self> {
        ensure!(
            cores.len().is_multiple_of(COUNT),
            "the cores must divide by {COUNT}"
        );
        let folder = tempfile::tempdir()?;
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777))?;
        Ok(Self {
            bin: bin.canonicalize().context("install.sh has not been run")?,
            cores: cores.to_vec(),
            children: Vec::new(),
            folder,
        })
    }

    /// A file or folder for `node`.
    pub fn path(&self, node: usize, suffix: &str) -> String {
        format!("{}/{node}{suffix}", self.folder.path().display())
    }

    /// Writes a certificate and its key, for the links between the nodes, and returns their paths.
    pub fn certificate(&self) -> Result<(String, String)> {
        let (made, certificate, key) = (
            tls::certificate()?,
            self.path(0, ".crt"),
            self.path(0, ".key"),
        );
        fs::write(&certificate, made.cert.pem())?;
        fs::write(&key, made.signing_key.serialize_pem())?;
        fs::set_permissions(&key, fs::Permissions::from_mode(0o600))?;
        if geteuid().is_root() {
            std::os::unix::fs::chown(&key, Some(NOBODY), None)?;
        }
        Ok((certificate, key))
    }

    /// A command that runs `program` on the cores of `node`.
    pub fn command(&self, node: usize, program: &str) -> Result<Command> {
        let each = self.cores.len() / COUNT;
        let cores: Vec<_> = self.cores[node * each..][..each]
            .iter()
            .map(usize::to_string)
            .collect();
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.path(node, ".log"))?;
        // The signal also ends a node if this program is killed.
        let mut command = Command::new("setpriv");
        command
            .args(["--pdeathsig", "QUIT", "taskset"])
            .args(["-c", &cores.join(",")])
            .arg(self.bin.join(program).canonicalize()?);
        command
            .current_dir(&self.folder)
            .env("HOME", self.folder.path())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0);
        if geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        Ok(command)
    }

    /// Starts a process that lives as long as this does.
    pub fn keep(&mut self, command: &mut Command) -> Result<()> {
        self.children.push(command.spawn()?);
        Ok(())
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        for child in &mut self.children {
            // All three peers stop at once on this, and PostgreSQL takes its backends along.
            kill_process_group(Pid::from_child(child), Signal::QUIT).ok();
            child.wait().ok();
        }
    }
}

pub fn free_ports() -> [u16; COUNT] {
    let listeners = [(); COUNT].map(|()| TcpListener::bind("127.0.0.1:0").expect("a free port"));
    listeners.map(|listener| listener.local_addr().expect("it is bound").port())
}

/// Repeats a step that fails until the nodes are up.
pub async fn once_up<T>(mut step: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    for _ in 0..200 {
        if let Ok(done) = step().await {
            return Ok(done);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    step().await.context("the nodes did not come up")
}
