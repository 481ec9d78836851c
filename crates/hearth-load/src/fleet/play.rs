//! One machine's part in a run.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::Signal;

use super::gather::Part;
use super::plan::{Machine, Plan, Port, Role};
use super::{POLL, steward};
use crate::cluster::Process;
use crate::cluster::layout::CERTIFICATE;
use crate::control::TOKEN_VARIABLE;
use crate::run::stewards::Admins;

/// How long the machines may take to start, the first to the last.
const START_LIMIT: Duration = Duration::from_secs(100);

/// Plays the part of machine `number`, from 1. What goes wrong on the way is in the result.
pub(super) fn play(plan: &Plan, number: usize, abandoned: &AtomicBool) -> Result<Part> {
    let machine = plan.machines.get(number.wrapping_sub(1));
    let machine = machine.with_context(|| format!("the plan has no machine {number}"))?;
    let temporary = tempfile::Builder::new().prefix("hearth-load-").tempdir()?;
    let kept = plan.kept.as_ref().filter(|_| machine.role != Role::Load);
    let kept = kept.map(|it| it.join(format!("machine-{number}")));
    let folder = kept.unwrap_or_else(|| temporary.path().into());
    let is_new = !folder.join(steward::KEPT_MARK).exists();
    if is_new && folder != temporary.path() && folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
    let folder = &folder.canonicalize()?;
    if is_new {
        plan.unpack(folder)?;
    }
    let mut part = Part {
        machine: number,
        of: plan.machines.len(),
        ..Part::default()
    };
    let played = match machine.role {
        Role::Load => load(plan, machine, folder, &mut part, abandoned),
        Role::Node | Role::Relay => steward::serve(plan, machine, folder, &mut part, abandoned),
    };
    part.troubles
        .extend(played.err().map(|it| format!("{it:#}")));
    Ok(part)
}

/// Runs this machine's workers and, on each copy's first machine, that copy's coordinator.
fn load(
    plan: &Plan,
    machine: &Machine,
    folder: &Path,
    part: &mut Part,
    abandoned: &AtomicBool,
) -> Result<()> {
    let loads: Vec<_> = plan.all(Role::Load).collect();
    let mut teams = loads.chunks(loads.len() / plan.copies()?).zip(1..);
    let team = teams.find(|(team, _)| team.iter().any(|it| it.address == machine.address));
    let (team, copy): (_, usize) = team.context("the machine has no copy")?;
    let office = plan.socket(team[0], Port::Workers).to_string();
    let tool = std::env::current_exe()?;
    Admins::new(plan)?.wait_until_ready(START_LIMIT, abandoned)?;

    let mut processes = Vec::new();
    let leads = team[0].address == machine.address;
    if leads {
        let workers: usize = team.iter().map(|it| it.workers).sum();
        let mut coordinator = coordinator(plan, copy, &tool, folder)?;
        let command = coordinator.command();
        command.args(["--listen", &office, &format!("--workers={workers}")]);
        processes.push(coordinator);
    }
    let worker = |number| Process::worker(number, &tool, folder, &office, &plan.token);
    processes.extend((1..=machine.workers).map(worker));
    processes.iter_mut().try_for_each(Process::start)?;

    // A coordinator's report tells of its workers. Without one, they end when theirs does.
    let awaited = if leads { 1 } else { processes.len() };
    let (mut has_passed_on, report) = (false, folder.join("report.json"));
    while processes[..awaited].iter().any(Process::is_running) {
        if leads && abandoned.load(Ordering::Relaxed) && !has_passed_on {
            processes[0].signal(Signal::TERM)?;
            has_passed_on = true;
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
        std::thread::sleep(POLL);
    }
    if leads {
        part.log = fs::read_to_string(folder.join("coordinator.log"))?;
        part.report = Some(serde_json::from_slice(&fs::read(report)?)?);
    }
    Ok(())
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
        plan.urls(Role::Relay)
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
