//! A child process that is pinned, can be stopped and started again, and never outlives the tool.
//!
//! Each child starts as `hearth-load launch`, which pins itself, asks the kernel to kill it when
//! its parent goes, and then becomes the real program.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};

use super::cores;
use crate::control::TOKEN_VARIABLE;

/// How many of a log's last lines explain a failure.
const LOG_TAIL_LINES: usize = 12;

/// What a process has used.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time.
    pub cpu_s: f64,
    /// The most memory that it held at once.
    pub peak_kib: u64,
}

impl Usage {
    /// Reads a living process's usage, where there is a `/proc`.
    pub(crate) fn of(pid: u32) -> Option<Self> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let peak = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:"))?;
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // User and system time are the 12th and 13th fields after the program's name.
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: u64 = times.filter_map(|field| field.parse::<u64>().ok()).sum();
        Some(Self {
            cpu_s: ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            peak_kib: peak.split_whitespace().next()?.parse().ok()?,
        })
    }

    pub(crate) fn then(self, next: Self) -> Self {
        Self {
            cpu_s: self.cpu_s + next.cpu_s,
            peak_kib: self.peak_kib.max(next.peak_kib),
        }
    }
}

/// One program, over all of its lives.
pub struct Process {
    /// Its name in reports.
    pub name: String,
    command: Command,
    log: PathBuf,
    /// Where its standard output goes, if not to the log.
    pub(crate) output: Option<PathBuf>,
    child: Option<Child>,
    past_lives: Usage,
    this_life: Usage,
}

impl Process {
    /// Prepares `program`, whose output goes to a log in `folder`. `launcher` is `hearth-load`.
    pub(crate) fn new(
        name: String,
        launcher: Option<&Path>,
        program: &Path,
        cores: &[usize],
        folder: &Path,
    ) -> Self {
        let mut command = Command::new(launcher.unwrap_or(program));
        if launcher.is_some() {
            command
                .arg("launch")
                .args(cores.iter().map(|core| format!("--core={core}")))
                .arg("--")
                .arg(program);
        }
        // In a process group of its own, Ctrl-C reaches only the tool, which then cleans up.
        command.stdin(Stdio::null()).process_group(0);
        let log = folder.join(format!("{name}.log"));
        let (past_lives, this_life) = Default::default();
        Self {
            name,
            command,
            log,
            output: None,
            child: None,
            past_lives,
            this_life,
        }
    }

    /// Prepares a worker, which will call the coordinator at `office`.
    pub(crate) fn worker(
        number: usize,
        tool: &Path,
        folder: &Path,
        office: &str,
        token: &str,
    ) -> Self {
        let mut worker = Self::new(format!("worker-{number}"), Some(tool), tool, &[], folder);
        let command = worker.command();
        command
            .args(["worker", "--coordinator", office])
            .env(TOKEN_VARIABLE, token);
        // Fresh memory is slow to touch, huge pages above all, and that would delay clients.
        command.envs([("MIMALLOC_PURGE_DELAY", "-1"), ("MIMALLOC_ALLOW_THP", "0")]);
        worker
    }

    /// For adding the program's arguments and environment.
    pub fn command(&mut self) -> &mut Command {
        &mut self.command
    }

    /// Starts a new life. The kernel ends it when the calling thread ends.
    pub fn start(&mut self) -> Result<()> {
        self.kill();
        let open = |path| File::options().create(true).append(true).open(path);
        let output = open(self.output.as_ref().unwrap_or(&self.log))?;
        let child = self.command.stdout(output).stderr(open(&self.log)?).spawn();
        self.child = Some(child.with_context(|| format!("cannot start {}", self.name))?);
        Ok(())
    }

    /// Sends a signal, if the process is running.
    pub(crate) fn signal(&mut self, signal: Signal) -> Result<()> {
        self.usage();
        let Some(child) = &self.child else {
            return Ok(());
        };
        Ok(rustix::process::kill_process(
            Pid::from_child(child),
            signal,
        )?)
    }

    /// Ends this life at once, and waits until its files and sockets are closed.
    pub fn kill(&mut self) {
        self.usage();
        if let Some(mut child) = self.child.take() {
            // Both fail only if the child has already gone.
            let _ = child.kill();
            let _ = child.wait();
            self.past_lives = self.past_lives.then(std::mem::take(&mut self.this_life));
        }
    }

    /// How this life ended, if it has. Each end is reported once.
    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.usage();
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        self.past_lives = self.past_lives.then(std::mem::take(&mut self.this_life));
        Some(status)
    }

    /// Waits for this life to end, and says whether it has.
    pub fn wait(&mut self, limit: Duration) -> bool {
        let deadline = Instant::now() + limit;
        while self.is_running() && self.ended().is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        !self.is_running()
    }

    /// Whether it was started, and has not been seen to end.
    pub fn is_running(&self) -> bool {
        self.child.is_some()
    }

    /// The id of this life.
    pub(crate) fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// How many files and sockets it has open.
    pub(crate) fn open_files(&self) -> Result<usize> {
        let count = |pid| fs::read_dir(format!("/proc/{pid}/fd")).map(Iterator::count);
        let count = self.pid().map_or(Ok(0), count);
        count.with_context(|| format!("cannot count the sockets of {}", self.name))
    }

    /// CPU time over all lives, and the highest peak of memory in any.
    pub fn usage(&mut self) -> Usage {
        if let Some(usage) = self.child.as_ref().and_then(|child| Usage::of(child.id())) {
            self.this_life = usage;
        }
        self.past_lives.then(self.this_life)
    }

    /// The last lines that the program printed.
    pub fn last_words(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Becomes `program`, pinned to `cores`. Returns only if that fails.
pub fn launch(cores: &[usize], program: &Path, arguments: &[OsString]) -> Result<()> {
    cores::pin(cores).context("cannot pin the process")?;
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let error = Command::new(program).args(arguments).exec();
    Err(error).with_context(|| format!("cannot run {}", program.display()))
}

/// Runs a helper program to its end, and fails with what it printed.
pub(crate) fn run_to_end(command: &mut Command) -> Result<String> {
    let program = command.get_program().to_string_lossy().into_owned();
    let output = command
        .output()
        .with_context(|| format!("cannot run {program}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    anyhow::ensure!(
        output.status.success(),
        "{program} failed: {}",
        complaint.trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
