//! A server that runs as a child of this process, and ends with it.

use std::ffi::OsString;
use std::io;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hearth_core::backoff::Backoff;
use hearth_server::ops::{PARENT_UPGRADES, UPGRADE_CODE};
use rustix::process::{Pid, Signal, getpid, kill_process};
use tokio::process::{ChildStdin, Command};
use tokio::time::{sleep, timeout};

/// Tells a child that its input closes when its parent has gone.
const ENDS_WITH_INPUT: &str = "HEARTH_ENDS_WITH_INPUT";
/// Variables that would move a child from under the proxy. They may be set for another node.
const NOT_INHERITED: [&str; 7] = [
    "HEARTH_ADMIN_LISTEN",
    "HEARTH_CREDENTIALS",
    "HEARTH_DATA",
    "HEARTH_LISTEN",
    "HEARTH_PEER_LISTEN",
    "HEARTH_TLS_CERTIFICATE",
    "HEARTH_TLS_KEY",
];
/// The pause before a child is started again. A run as long as the longest pause begins the count anew.
const PAUSE: Backoff = Backoff::new(1_000, 60_000);
/// How long a child may take to stop before it is killed.
const STOP_PATIENCE: Duration = Duration::from_secs(30);

/// The file that this process runs, even once another has its name. Only an upgrade changes a child's release.
fn running_program() -> io::Result<PathBuf> {
    match cfg!(target_os = "linux") {
        true => Ok("/proc/self/exe".into()),
        false => std::env::current_exe(),
    }
}

/// The name that this process was started by, which leads to the program that is installed now.
pub(super) fn installed_program() -> OsString {
    std::env::args_os().next().unwrap_or_default()
}

/// This program's `subcommand`. It logs where this process does.
pub(super) fn command(subcommand: &str) -> Result<Command> {
    let mut command = Command::new(running_program()?);
    let own_args = Vec::from_iter(std::env::args_os().skip(1));
    command.arg0(installed_program());
    command.env(PARENT_UPGRADES, serde_json::to_string(&own_args)?);
    command.arg(subcommand).stdout(Stdio::null());
    for name in NOT_INHERITED {
        command.env_remove(name);
    }
    Ok(command)
}

/// In a child, has it stop once its parent has gone, even if that was killed.
pub(crate) fn end_with_parent() {
    if std::env::var_os(ENDS_WITH_INPUT).is_some() {
        // Lists of processes would call it "exe".
        #[cfg(target_os = "linux")]
        rustix::thread::set_name(c"hearth").ok();
        std::thread::spawn(|| {
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            kill_process(getpid(), Signal::TERM)
        });
    }
}

pub(super) struct Child {
    name: &'static str,
    command: Command,
    /// The input is kept apart, since waiting for the process would close it.
    running: Option<(tokio::process::Child, Option<ChildStdin>)>,
}

impl Child {
    pub(super) fn new(name: &'static str, mut command: Command) -> Self {
        command.env(ENDS_WITH_INPUT, "1").stdin(Stdio::piped());
        let running = None;
        Self {
            name,
            command,
            running,
        }
    }

    pub(super) fn start(&mut self) -> Result<()> {
        let cannot = || format!("cannot start {}", self.name);
        let mut process = self.command.spawn().with_context(cannot)?;
        let input = process.stdin.take();
        self.running = Some((process, input));
        Ok(())
    }

    /// The outcome of `work`, unless the child ends first.
    pub(super) async fn beside<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let name = self.name;
        tokio::select! {
            outcome = work => Ok(outcome),
            status = self.ended() => bail!("{name} has stopped ({}), and says why above", status?),
        }
    }

    /// Starts the child again whenever it ends, until it ends for an upgrade. The other one is of use meanwhile.
    pub(super) async fn keep_running(&mut self) {
        let mut setbacks = 0;
        loop {
            let (name, since) = (self.name, Instant::now());
            let status = match self.ended().await {
                Ok(status) if status.code() == Some(UPGRADE_CODE) => return,
                ended => ended.map_or_else(|it| it.to_string(), |it| it.to_string()),
            };
            if since.elapsed() > Duration::from_millis(PAUSE.most_ms) {
                setbacks = 0;
            }
            let pause = Duration::from_millis(PAUSE.ms(setbacks));
            setbacks += 1;
            tracing::error!("{name} has stopped ({status}), and starts again in {pause:?}");
            sleep(pause).await;
            if let Err(error) = self.start() {
                tracing::error!("{error:#}");
            }
        }
    }

    /// Asks the child to stop, and kills it if it does not.
    pub(super) async fn stop(self) {
        let Some((mut process, _input)) = self.running else {
            return;
        };
        // Each of these fails only if the child has ended already.
        if let Some(pid) = process
            .id()
            .and_then(|it| Pid::from_raw(it.try_into().ok()?))
        {
            kill_process(pid, Signal::TERM).ok();
        }
        if timeout(STOP_PATIENCE, process.wait()).await.is_err() {
            process.kill().await.ok();
        }
    }

    async fn ended(&mut self) -> io::Result<ExitStatus> {
        let never_started = || io::Error::other("it was never started");
        let (process, _) = self.running.as_mut().ok_or_else(never_started)?;
        process.wait().await
    }
}
