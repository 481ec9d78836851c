//! Divides one machine's cores between the nodes, the relays and the tool.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use rustix::process::Pid;

use crate::workload::Machines;

/// The cores of each process. With too few cores all lists are empty, and nothing is pinned.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Cores {
    pub(crate) nodes: Vec<Vec<usize>>,
    pub(crate) relays: Vec<Vec<usize>>,
    pub(crate) tool: Vec<usize>,
}

impl Cores {
    /// Leaves out the core that takes the disk's interrupts, if it can be spared. A process that
    /// is busy there holds up every sync.
    pub(crate) fn divide(
        available: &[usize],
        disk_core: Option<usize>,
        nodes: u32,
        machines: Machines,
    ) -> Self {
        let (nodes, relays) = (nodes as usize, machines.relays as usize);
        let (for_node, for_relay) = (
            machines.server_cores as usize,
            machines.relay_cores as usize,
        );
        let needed = nodes * for_node + relays * for_relay + 1;
        let shunned = disk_core.filter(|_| available.len() > needed);
        let free = available.iter().copied();
        let mut free = free.filter(|&core| available.len() >= needed && Some(core) != shunned);
        Self {
            nodes: (0..nodes)
                .map(|_| free.by_ref().take(for_node).collect())
                .collect(),
            relays: (0..relays)
                .map(|_| free.by_ref().take(for_relay).collect())
                .collect(),
            tool: free.collect(),
        }
    }

    pub(crate) fn pinned(&self) -> bool {
        !self.tool.is_empty()
    }

    /// The cores of all nodes and relays.
    pub(crate) fn of_servers(&self) -> Vec<usize> {
        [self.nodes.concat(), self.relays.concat()].concat()
    }

    /// How many cores the tool can count on.
    pub(crate) fn tool_count(&self) -> usize {
        match self.tool.len() {
            0 => std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2)),
            count => count,
        }
    }
}

/// The core that has taken most of the interrupts of the disk under `folder`, if one has. Only Linux
/// tells, and only of a disk that sits directly on a PCI device.
pub(crate) fn of_disk(folder: &Path) -> Option<usize> {
    let disk = folder.ancestors().find_map(|it| rustix::fs::stat(it).ok());
    let disk = disk?.st_dev;
    let (major, minor) = (rustix::fs::major(disk), rustix::fs::minor(disk));
    let device = fs::canonicalize(format!("/sys/dev/block/{major}:{minor}")).ok()?;
    let mut parents = device.ancestors();
    let lines = parents.find_map(|it| fs::read_dir(it.join("msi_irqs")).ok())?;
    let counts = lines.flatten().filter_map(|line| {
        let number = line.file_name();
        fs::read_to_string(format!(
            "/sys/kernel/irq/{}/per_cpu_count",
            number.display()
        ))
        .ok()
    });
    taker_of_most(counts)
}

/// Each of `lines` counts one kind of interrupt on each core.
fn taker_of_most(lines: impl Iterator<Item = String>) -> Option<usize> {
    let mut taken = BTreeMap::<usize, u64>::new();
    for line in lines {
        for (core, count) in line.trim().split(',').enumerate() {
            *taken.entry(core).or_default() += count.parse::<u64>().ok()?;
        }
    }
    let all: u64 = taken.values().sum();
    let most = taken.into_iter().find(|(_, count)| *count > all / 2);
    most.map(|(core, _)| core)
}

/// The cores that this thread may use, or none where processes cannot be pinned.
pub(crate) fn available() -> Vec<usize> {
    allowed(None)
}

/// The same of a process's first thread. A process that is down, with a `pid` of 0, has none.
pub(crate) fn of_process(pid: u32) -> Vec<usize> {
    let pid = i32::try_from(pid).ok().and_then(Pid::from_raw);
    pid.map(|pid| allowed(Some(pid))).unwrap_or_default()
}

#[cfg(target_os = "linux")]
fn allowed(thread: Option<Pid>) -> Vec<usize> {
    let Ok(set) = rustix::thread::sched_getaffinity(thread) else {
        return Vec::new();
    };
    (0..rustix::thread::CpuSet::MAX_CPU)
        .filter(|&core| set.is_set(core))
        .collect()
}

/// Pins this thread, and all that it starts later. An empty list pins nothing.
#[cfg(target_os = "linux")]
pub(crate) fn pin(cores: &[usize]) -> std::io::Result<()> {
    if cores.is_empty() {
        return Ok(());
    }
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(rustix::thread::sched_setaffinity(None, &set)?)
}

#[cfg(not(target_os = "linux"))]
fn allowed(_thread: Option<Pid>) -> Vec<usize> {
    Vec::new()
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn pin(_cores: &[usize]) -> std::io::Result<()> {
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MACHINES: Machines = Machines {
        server_cores: 2,
        relays: 1,
        relay_cores: 1,
    };

    #[test]
    fn each_process_gets_cores_of_its_own_and_the_tool_the_rest() {
        let cores = Cores::divide(&[0, 1, 2, 3, 8, 9, 10], None, 2, MACHINES);
        assert_eq!(cores.nodes, [[0, 1], [2, 3]]);
        assert_eq!(cores.relays, [[8]]);
        assert_eq!(cores.tool, [9, 10]);
    }

    #[test]
    fn the_core_that_takes_the_disks_interrupts_is_left_idle_if_it_can_be_spared() {
        let taker = |lines: [&str; 2]| taker_of_most(lines.into_iter().map(String::from));
        assert_eq!(taker(["0,1,0\n", "5,0,90\n"]), Some(2));
        assert_eq!(taker(["40,0,30\n", "0,50,0\n"]), None);
        let tool = |cores: &[usize]| Cores::divide(cores, Some(5), 2, MACHINES).tool;
        assert_eq!(tool(&[0, 1, 2, 3, 4, 5, 6]), [6]);
        assert_eq!(tool(&[0, 1, 2, 3, 4, 5]), [5]);
    }

    #[test]
    fn with_no_core_left_for_the_tool_nothing_is_pinned() {
        let cores = Cores::divide(&[0, 1, 2, 3, 4], None, 2, MACHINES);
        assert!(!cores.pinned());
        assert!(cores.nodes.iter().chain(&cores.relays).all(Vec::is_empty));
    }
}
