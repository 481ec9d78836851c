//! Moves the tool into a network namespace, whose loopback device it may then cut and slow.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::process::run_to_end;

/// Names the namespace that the tool has left.
const LEFT_VARIABLE: &str = "HEARTH_LOAD_LEFT";

/// Starts this program afresh in a new namespace, unless it is in one. Call it before any other work.
pub(crate) fn enter() -> Result<()> {
    if ensure_inside().is_ok() {
        return run_to_end(Command::new("ip").args(["link", "set", "lo", "up"])).map(drop);
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        // Root stays itself, since `power` needs more than a user namespace gives.
        command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
        command.args(["--net", "--"]);
        command
    };
    // There is no way back from `exec`, so what may be refused is tried first.
    run_to_end(unshare().args(["ip", "link", "set", "lo", "up"]))?;
    let mut command = unshare();
    command.env(LEFT_VARIABLE, namespace()?);
    command.arg(std::env::current_exe()?);
    Err(command.args(std::env::args_os().skip(1)).exec().into())
}

/// Fails if the loopback device is one that other programs use.
pub(super) fn ensure_inside() -> Result<()> {
    let now = namespace()?;
    ensure!(
        std::env::var_os(LEFT_VARIABLE).is_some_and(|left| left != now),
        "the run has no network namespace of its own"
    );
    Ok(())
}

fn namespace() -> Result<PathBuf> {
    std::fs::read_link("/proc/self/ns/net").context("only Linux has network namespaces")
}
