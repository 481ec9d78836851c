//! One machine's part in a run.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use signal_hook::consts::SIGUSR1;

use super::gather::Part;
use super::plan::{Machine, Plan, Port, Role};
use super::{POLL, steward};
use crate::cluster::Process;
use crate::cluster::layout::CERTIFICATE;
use crate::control::{MACHINE_VARIABLE, TOKEN_VARIABLE};
use crate::run::stewards::{Admins, HOLDING};
use crate::workload::FaultKind;

/// How long the nodes may take to start, the first to the last.
const START_LIMIT: Duration = Duration::from_secs(200);

/// Is in a server's folder once all its files are on the disk, if it may have to outlast a power cut.
const WHOLE_MARK: &str = "whole";

/// A folder that goes when this is dropped, and that the same plan finds again if it is not.
struct Scratch(PathBuf);

impl Drop for Scratch {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.0).ok();
    }
}

/// Plays the part of machine `number`, from 1. What goes wrong on the way is in the result.
pub(super) fn play(plan: &Plan, number: usize, abandoned: &AtomicBool) -> Result<Part> {
    let machine = plan.machines.get(number.wrapping_sub(1));
    let machine = machine.with_context(|| format!("the plan has no machine {number}"))?;
    let scratch = Scratch(std::env::temp_dir().join(format!("hearth-load-{:x}-{number}", plan.id)));
    let kept = plan.kept.as_ref().filter(|_| machine.role != Role::Load);
    let kept = kept.map(|it| it.join(format!("machine-{number}")));
    let folder = kept.unwrap_or_else(|| scratch.0.clone());
    let has_lost_power = folder.join(WHOLE_MARK).exists();
    let is_new = !has_lost_power && !folder.join(steward::KEPT_MARK).exists();
    if is_new && folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    let made = fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&folder);
    made.with_context(|| format!("cannot make {}", folder.display()))?;
    let folder = &folder.canonicalize()?;
    if is_new {
        plan.unpack(folder)?;
        if machine.role != Role::Load && plan.outside.contains(&FaultKind::Power) {
            File::create(folder.join(WHOLE_MARK))?;
            sync_all(folder)?;
        }
    }
    let mut part = Part {
        machine: number,
        of: plan.machines.len(),
        ..Part::default()
    };
    let played = match machine.role {
        Role::Load => load(plan, machine, folder, &mut part, abandoned),
        Role::Node | Role::Relay => {
            steward::serve(plan, machine, folder, has_lost_power, &mut part, abandoned)
        }
    };
    let trouble = played.err().map(|it| format!("{it:#}"));
    eprintln!(
        "machine {number} has ended: {}",
        trouble.as_deref().unwrap_or("it played its part")
    );
    part.troubles.extend(trouble);
    Ok(part)
}

fn sync_all(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_all(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}

fn name_of(plan: &Plan, machine: &Machine) -> String {
    format!("machine {}", plan.number_of(machine))
}

/// Runs this machine's workers and, on each copy's first machine, that copy's coordinator.
fn load(
    plan: &Plan,
    machine: &Machine,
    folder: &Path,
    part: &mut Part,
    abandoned: &AtomicBool,
) -> Result<()> {
    let is_released = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(SIGUSR1, Arc::clone(&is_released))?;
    let mut teams = plan.teams()?.into_iter().zip(1..);
    let team = teams.find(|(team, _)| team.iter().any(|it| it.address == machine.address));
    let (team, copy): (_, usize) = team.context("the machine has no copy")?;
    let office = plan.socket(team[0], Port::Workers).to_string();
    let (tool, mut progress) = (std::env::current_exe()?, Progress::new(copy));

    let mut processes = Vec::new();
    let leads = team[0].address == machine.address;
    if leads {
        Admins::new(plan)?.wait_until_ready(START_LIMIT, abandoned)?;
        let workers: usize = team.iter().map(|it| it.workers).sum();
        let mut coordinator = coordinator(plan, copy, &tool, folder)?;
        coordinator.output = Some(folder.join("report.txt"));
        let command = coordinator.command();
        command.args(["--listen", &office, &format!("--workers={workers}")]);
        processes.push(coordinator);
    }
    processes.extend((1..=machine.workers).map(|number| {
        let mut worker = Process::worker(number, &tool, folder, &office, &plan.token);
        (worker.command()).env(MACHINE_VARIABLE, name_of(plan, machine));
        worker
    }));
    processes.iter_mut().try_for_each(Process::start)?;

    // A coordinator's report tells of its workers. Without one, they end when theirs does.
    let awaited = if leads { 1 } else { processes.len() };
    let mut log = File::open(folder.join(format!("{}.log", processes[0].name)))?;
    let (mut has_passed_on, report) = (false, folder.join("report.json"));
    while processes[..awaited].iter().any(Process::is_running) {
        if leads && abandoned.load(Ordering::Relaxed) && !has_passed_on {
            processes[0].signal(Signal::TERM)?;
            has_passed_on = true;
        }
        if progress.is_holding && is_released.swap(false, Ordering::Relaxed) {
            processes[0].signal(Signal::USR1)?;
        }
        for process in &mut processes[..awaited] {
            if let Some(status) = process
                .ended()
                .filter(|it| !it.success() && !report.exists())
            {
                bail!(
                    "{} failed ({status}):\n{}",
                    process.name,
                    process.last_words()
                );
            }
        }
        progress.follow(&mut log)?;
        std::thread::sleep(POLL);
    }
    if leads {
        let read = |name| fs::read_to_string(folder.join(name));
        part.log = read("coordinator.log")? + &read("report.txt")?;
        let report: serde_json::Value = serde_json::from_slice(&fs::read(report)?)?;
        if let Some(came) = report["load_machines"]
            .as_array()
            .filter(|it| !it.is_empty())
        {
            let has_come = |machine| came.iter().any(|it| it["name"] == name_of(plan, machine));
            let absent = team[1..].iter().copied().filter(|it| !has_come(it));
            part.absent = absent.map(|it| plan.number_of(it)).collect();
        }
        part.report = Some(report);
    }
    Ok(())
}

/// Prints what a coordinator or a worker says of its progress, as it says it.
struct Progress {
    copy: usize,
    began: Instant,
    /// The start of a line whose end has not come.
    unsaid: Vec<u8>,
    is_holding: bool,
}

impl Progress {
    fn new(copy: usize) -> Self {
        Self {
            copy,
            began: Instant::now(),
            unsaid: Vec::new(),
            is_holding: false,
        }
    }

    fn follow(&mut self, log: &mut File) -> Result<()> {
        log.read_to_end(&mut self.unsaid)?;
        let whole = self.unsaid.iter().rposition(|it| *it == b'\n');
        let whole = Vec::from_iter(self.unsaid.drain(..whole.map_or(0, |it| it + 1)));
        for line in String::from_utf8_lossy(&whole).lines() {
            let (copy, age_s) = (self.copy, self.began.elapsed().as_secs());
            eprintln!("copy {copy}, after {age_s} s: {line}");
            self.is_holding |= line == HOLDING;
        }
        Ok(())
    }
}

fn coordinator(plan: &Plan, copy: usize, tool: &Path, folder: &Path) -> Result<Process> {
    fs::write(folder.join("workload.toml"), &plan.text)?;
    plan.write(&folder.join("plan.json"))?;
    let mut process = Process::new("coordinator".into(), Some(tool), tool, &[], folder);
    let command = process.command();
    command.current_dir(folder).env(TOKEN_VARIABLE, &plan.token);
    command.args([
        "run",
        "workload.toml",
        "--plan=plan.json",
        "--report=report.json",
    ]);
    command.args(["--roots", CERTIFICATE]);
    command.args(
        plan.urls(Role::Node)
            .iter()
            .map(|url| format!("--node={url}")),
    );
    command.args(
        plan.relays_of(copy)?
            .iter()
            .map(|url| format!("--relay={url}")),
    );
    command.args(plan.seed.map(|seed| format!("--seed={seed}")));
    if let Some(kept) = &plan.kept {
        command.arg("--keep").arg(kept.join("load"));
    }
    let admin = &plan.admin_urls()[0];
    command.args(["--admin", admin]);
    if admin.starts_with("https:") {
        command.arg("--token-file=node-1/credentials/admin.token");
    }
    if plan.scale {
        command.args(["--scale", &format!("--copy={copy}")]);
        command.arg(format!("--meet={}", plan.chair(Port::Copies)?));
    }
    Ok(process)
}
