//! Starting, watching and stopping the child processes.

use std::fs::{self, OpenOptions};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tokio::process::{Child, Command};

use super::plan::{Listing, Process};

/// How long a process may take to stop before it is killed.
const STOP_PATIENCE: Duration = Duration::from_secs(5);

/// The children that are still running.
pub(super) struct Processes {
    folder: PathBuf,
    children: Vec<(String, Child)>,
}

/// A child that has ended.
pub(super) struct Ended {
    pub(super) name: String,
    pub(super) status: String,
}

impl Processes {
    pub(super) fn new(folder: &Path) -> Self {
        let (folder, children) = (folder.into(), Vec::new());
        Self { folder, children }
    }

    /// Starts the processes, and lists them in `dev.json`.
    pub(super) fn start(&mut self, processes: &[Process]) -> Result<()> {
        let mut processes = processes.to_vec();
        for process in &mut processes {
            let log = OpenOptions::new()
                .create(true)
                .append(true)
                .open(self.log(&process.name))?;
            let child = Command::new(&process.command[0])
                .args(&process.command[1..])
                .stdin(Stdio::null())
                .stdout(log.try_clone()?)
                .stderr(log)
                .spawn()
                .with_context(|| format!("cannot start {}", process.name))?;
            process.pid = child.id().expect("it was not waited for");
            self.children.push((process.name.clone(), child));
        }
        let draft = self.folder.join("dev.json.new");
        fs::write(
            &draft,
            serde_json::to_string_pretty(&Listing { processes })? + "\n",
        )?;
        Ok(fs::rename(draft, self.folder.join("dev.json"))?)
    }

    /// Waits until a child ends.
    pub(super) async fn next_end(&mut self) -> Ended {
        if self.children.is_empty() {
            return std::future::pending().await;
        }
        let ends = self
            .children
            .iter_mut()
            .map(|(_, child)| Box::pin(child.wait()));
        let (status, place, _) = select_all(ends).await;
        Ended {
            name: self.children.remove(place).0,
            status: status.map_or_else(|error| error.to_string(), |status| status.to_string()),
        }
    }

    /// Why a child could not start, in its own last words.
    pub(super) fn failure(&self, Ended { name, status }: &Ended) -> anyhow::Error {
        let path = self.log(name);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let last = log.lines().last().unwrap_or_default();
        anyhow!(
            "{name} could not start ({status}); {} ends:\n{last}",
            path.display()
        )
    }

    /// Asks every child to stop, and kills those that do not.
    pub(super) async fn stop(self) {
        join_all(self.children.into_iter().map(|(_, mut child)| async move {
            // Each of these fails only if the child has ended already.
            if let Some(pid) = child.id().and_then(pid) {
                let _ = kill_process(pid, Signal::TERM);
            }
            if tokio::time::timeout(STOP_PATIENCE, child.wait())
                .await
                .is_err()
            {
                let _ = child.kill().await;
            }
        }))
        .await;
    }

    fn log(&self, name: &str) -> PathBuf {
        self.folder.join(format!("logs/{name}.log"))
    }
}

/// Whether this user has a process with this id.
pub(super) fn exists(id: u32) -> bool {
    pid(id).is_some_and(|pid| test_kill_process(pid).is_ok())
}

fn pid(id: u32) -> Option<Pid> {
    Pid::from_raw(id.try_into().ok()?)
}
