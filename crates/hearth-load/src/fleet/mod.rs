//! A run on several machines: one plan, played by one command on each, and their results gathered.
//!
//! A machine needs nothing but the plan, so any means of starting one command there will do.

mod gather;
pub(crate) mod plan;
mod play;
pub(crate) mod steward;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use self::plan::{Plan, Recipe, Role};

const POLL: Duration = Duration::from_millis(50);

/// Runs a workload on machines of your own.
#[derive(Debug, clap::Subcommand)]
pub enum Fleet {
    /// Plans, plays on every machine through its prefix, and gathers.
    Run {
        /// What to run, and where.
        #[command(flatten)]
        recipe: Recipe,
        /// The folder for the plan and each machine's result.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Writes the one file that every machine needs. It holds the run's keys.
    Plan {
        /// What to run, and where.
        #[command(flatten)]
        recipe: Recipe,
        /// The file to write.
        #[arg(long, value_name = "PLAN")]
        out: PathBuf,
    },
    /// Plays one machine's part until the run is over, and prints its result.
    Play {
        /// The plan [default: standard input]
        plan: Option<PathBuf>,
        /// This machine's place in the machines file, from 1.
        #[arg(long, value_name = "N")]
        machine: usize,
    },
    /// Prints the reports in the machines' results, and exits 0 only if everything holds.
    Gather {
        /// What `play` printed on each machine. Each report is also written beside its result.
        #[arg(required = true)]
        results: Vec<PathBuf>,
    },
}

impl Fleet {
    /// Carries the command out, and returns whether all went well.
    pub fn run(&self, abandoned: &AtomicBool) -> Result<bool> {
        match self {
            Self::Run { recipe, out } => run(&Plan::make(recipe)?, out, abandoned),
            Self::Plan { recipe, out } => {
                let plan = Plan::make(recipe)?;
                plan.write(out)?;
                plan.announce().map(|()| true)
            }
            Self::Play { plan, machine } => {
                let part = play::play(&Plan::read(plan.as_deref())?, *machine, abandoned)?;
                println!("{}", serde_json::to_string(&part)?);
                Ok(part.troubles.is_empty())
            }
            Self::Gather { results } => gather::gather(results),
        }
    }
}

fn run(plan: &Plan, out: &Path, abandoned: &AtomicBool) -> Result<bool> {
    anyhow::ensure!(
        plan.outside.is_empty(),
        "with --outside, take the steps yourself: `plan`, `play` and `gather`"
    );
    fs::create_dir_all(out)?;
    let file = out.join("plan.json");
    plan.write(&file)?;
    let (mut results, mut children) = (Vec::new(), Vec::new());
    for (machine, number) in plan.machines.iter().zip(1..) {
        let result = out.join(format!("machine-{number}.json"));
        let words: Vec<_> = machine.prefix.iter().chain([&machine.program]).collect();
        let mut command = Command::new(words[0]);
        command.args(&words[1..]);
        command.args(["fleet", "play", &format!("--machine={number}")]);
        command.stdin(File::open(&file)?);
        let child = command.stdout(File::create(&result)?).spawn();
        children.push(child.with_context(|| format!("cannot start machine {number}"))?);
        results.push(result);
    }
    let mut is_stopping = false;
    while children.iter_mut().any(is_running) {
        if !is_stopping && abandoned.load(Ordering::Relaxed) {
            is_stopping = true;
            // The servers stay, so that their logs can be checked.
            for (child, machine) in children.iter_mut().zip(&plan.machines) {
                if machine.role == Role::Load && is_running(child) {
                    kill_process(Pid::from_child(child), Signal::TERM)?;
                }
            }
        }
        std::thread::sleep(POLL);
    }
    gather::gather(&results)
}

fn is_running(child: &mut Child) -> bool {
    matches!(child.try_wait(), Ok(None))
}

/// The `hearth` program beside this one.
fn hearth() -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name("hearth"))
}
