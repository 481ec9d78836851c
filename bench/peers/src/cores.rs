//! Divides the cores as `hearth-load` does: the servers get the first, and the tool the rest.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Returns the servers' cores, and moves this program off them. Call it before starting a thread.
pub fn set_aside(count: usize) -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    let mut cores: Vec<_> = (0..CpuSet::MAX_CPU)
        .filter(|&core| allowed.is_set(core))
        .collect();
    ensure!(count > 0, "the servers need a core");
    ensure!(cores.len() > count, "this needs more than {count} cores");
    pin(&cores.split_off(count))?;
    Ok(cores)
}

/// Pins this thread, and all that it starts later.
pub fn pin(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}
