//! `hearth dev`: three nodes and two personal servers on loopback, each a process of its own.
//!
//! It lists them in `dev.json` and restarts none, so a script can kill one, watch what happens, and
//! start it again with its `command`.

mod plan;
mod processes;
mod sample;

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use tokio::signal::unix::{SignalKind, signal};

use self::plan::{Plan, Ports};
use self::processes::Processes;
use self::sample::Sample;
use crate::output::{self, quoted};
use crate::process::stop_signal;

/// What `hearth dev` takes.
#[derive(Args)]
pub(crate) struct DevArgs {
    /// Where all the data goes. A second run keeps it
    #[arg(long, default_value = "hearth-dev", value_name = "FOLDER")]
    dir: PathBuf,
}

impl DevArgs {
    pub(crate) fn run(self) -> Result<()> {
        let cannot = || format!("cannot use the folder {}", self.dir.display());
        let (folder, _lock) = claim(&self.dir).with_context(cannot)?;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().build()?;
        let result = runtime.block_on(supervise(&folder, &self.dir));
        runtime.shutdown_background();
        result
    }
}

fn claim(folder: &Path) -> Result<(PathBuf, File)> {
    fs::create_dir_all(folder.join("logs"))?;
    let lock = File::create(folder.join("dev.lock"))?;
    let taken = |_| anyhow!("another `hearth dev` is using it; stop that one, or choose a --dir");
    lock.try_lock().map_err(taken)?;
    Ok((std::path::absolute(folder)?, lock))
}

async fn supervise(folder: &Path, as_typed: &Path) -> Result<()> {
    let stop = stop_or_hangup()?;
    let mut ports = Ports::default();
    let plan = Plan::make(folder, &mut ports)?;
    let mut processes = Processes::new(folder);
    let result = tokio::select! {
        biased;
        () = stop => Ok(()),
        result = serve(plan, &mut processes, as_typed) => result,
    };
    processes.stop().await;
    result
}

async fn serve(plan: Plan, processes: &mut Processes, as_typed: &Path) -> Result<()> {
    processes.start(&plan.processes)?;
    let ready = tokio::task::spawn_blocking(move || sample::prepare(&plan));
    let sample = tokio::select! {
        sample = ready => sample??,
        ended = processes.next_end() => return Err(processes.failure(&ended)),
    };
    welcome(as_typed, sample)?;
    loop {
        let ended = processes.next_end().await;
        output::note(format!(
            "{} stopped ({}); its `command` in dev.json starts it again",
            ended.name, ended.status
        ));
    }
}

/// Closing the terminal stops a trial too.
fn stop_or_hangup() -> Result<impl Future<Output = ()>> {
    let stop = stop_signal()?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            () = stop => {}
            _ = hangup.recv() => {}
        }
    })
}

fn welcome(
    folder: &Path,
    Sample {
        group,
        links,
        invite,
    }: Sample,
) -> Result<()> {
    let (program, here) = (std::env::current_exe()?, std::env::current_dir()?);
    let program = program
        .strip_prefix(&here)
        .map_or(program.clone(), |rest| Path::new(".").join(rest));
    let [a, b] = ["home-a", "home-b"]
        .map(|home| format!("{} --home {}", quoted(&program), quoted(&folder.join(home))));
    let (folder, [link_a, link_b]) = (folder.display(), links);
    let text = format!(
        "ready: three nodes and two personal servers are running in {folder}

Two members share a sample group. Each link opens the web app as one of them, once:

  {link_a}
  {link_b}

This invite lets a newcomer join with only a browser. Open it in a private window:

  {invite}

Or, in another terminal, try:

  {b} read {group} general
  {a} post {group} general \"hello\"
  {b} follow {group}
  {a} --help

Then kill a node or two: {folder}/dev.json lists each process, and how to start it again.
Ctrl-C stops them all, and keeps the data."
    );
    // A script may stop listening after the first line, and still want the servers.
    let _ = text.lines().try_for_each(output::line);
    Ok(())
}
