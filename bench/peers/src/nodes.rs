//! A peer's three processes, each pinned to two cores of its own.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::{fs::PermissionsExt, process::CommandExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use tempfile::TempDir;

pub const COUNT: usize = 3;
const CORES_EACH: usize = 2;
/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

pub struct Nodes {
    bin: PathBuf,
    children: Vec<Child>,
    folder: TempDir,
}

impl Nodes {
    /// Also moves this program off the nodes' cores, so call it before starting any thread.
    pub fn new(bin: &Path) -> Result<Self> {
        let mut cores = sched_getaffinity(None)?;
        (0..COUNT * CORES_EACH).for_each(|core| cores.unset(core));
        ensure!(
            cores.count() > 0,
            "this needs more than {} cores",
            COUNT * CORES_EACH
        );
        sched_setaffinity(None, &cores)?;
        let folder = tempfile::tempdir()?;
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777))?;
        Ok(Self {
            bin: bin.canonicalize()?,
            children: Vec::new(),
            folder,
        })
    }

    /// A file or folder for `node`.
    pub fn path(&self, node: usize, suffix: &str) -> String {
        format!("{}/{node}{suffix}", self.folder.path().display())
    }

    /// A command that runs `program` on the cores of `node`.
    pub fn command(&self, node: usize, program: &str) -> Result<Command> {
        let cores = format!("{}-{}", node * CORES_EACH, (node + 1) * CORES_EACH - 1);
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.path(node, ".log"))?;
        let mut command = Command::new("taskset");
        command
            .args(["-c", &cores])
            .arg(self.bin.join(program).canonicalize()?);
        command
            .current_dir(&self.folder)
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
