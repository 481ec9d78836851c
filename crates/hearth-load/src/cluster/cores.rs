//! Divides one machine's cores between the nodes, the relays and the tool.

use crate::workload::Machines;

/// The cores of each process. With too few cores all lists are empty, and nothing is pinned.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Cores {
    pub(crate) nodes: Vec<Vec<usize>>,
    pub(crate) relays: Vec<Vec<usize>>,
    pub(crate) tool: Vec<usize>,
}

impl Cores {
    pub(crate) fn divide(available: &[usize], nodes: u32, machines: Machines) -> Self {
        let (nodes, relays) = (nodes as usize, machines.relays as usize);
        let (for_node, for_relay) = (
            machines.server_cores as usize,
            machines.relay_cores as usize,
        );
        let enough = available.len() > nodes * for_node + relays * for_relay;
        let mut free = available.iter().copied().filter(|_| enough);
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

    /// How many cores the tool can count on.
    pub(crate) fn tool_count(&self) -> usize {
        match self.tool.len() {
            0 => std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2)),
            count => count,
        }
    }
}

/// The cores that this thread may use, or none where processes cannot be pinned.
#[cfg(target_os = "linux")]
pub(crate) fn available() -> Vec<usize> {
    let Ok(set) = rustix::thread::sched_getaffinity(None) else {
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
pub(crate) fn available() -> Vec<usize> {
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
        let cores = Cores::divide(&[0, 1, 2, 3, 8, 9, 10], 2, MACHINES);
        assert_eq!(cores.nodes, [[0, 1], [2, 3]]);
        assert_eq!(cores.relays, [[8]]);
        assert_eq!(cores.tool, [9, 10]);
    }

    #[test]
    fn with_no_core_left_for_the_tool_nothing_is_pinned() {
        let cores = Cores::divide(&[0, 1, 2, 3, 4], 2, MACHINES);
        assert!(!cores.pinned());
        assert!(cores.nodes.iter().chain(&cores.relays).all(Vec::is_empty));
    }
}
