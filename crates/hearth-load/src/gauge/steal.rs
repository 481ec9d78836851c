//! The time that a virtual machine's host takes from a process's cores.
//!
//! It can move a figure more than any change to the servers does, so only runs that lost about as much compare.

use std::collections::BTreeMap;
use std::fs;

use serde::{Deserialize, Serialize};

use crate::cluster::cores;

/// The kernel's ticks on some cores.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steal {
    /// The ticks in which a core had work, and the machine's host ran something else.
    pub stolen_ticks: u64,
    /// All ticks, idle ones included.
    pub ticks: u64,
}

impl Steal {
    pub(crate) fn add(&mut self, other: Self) {
        self.stolen_ticks += other.stolen_ticks;
        self.ticks += other.ticks;
    }

    /// How much of the time was stolen, if any was measured.
    pub(crate) fn percent(self) -> Option<f64> {
        (self.ticks > 0).then(|| 100.0 * self.stolen_ticks as f64 / self.ticks as f64)
    }
}

/// Each core's totals at the last reading, where there is a `/proc`.
#[derive(Default)]
pub(super) struct StealMeter(BTreeMap<usize, Steal>);

impl StealMeter {
    /// The ticks since the last call, on the cores that process `pid` may use.
    pub(super) fn advance(&mut self, pid: u32) -> Steal {
        let table = fs::read_to_string("/proc/stat").unwrap_or_default();
        self.advance_to(&table, &cores::of_process(pid))
    }

    fn advance_to(&mut self, table: &str, cores: &[usize]) -> Steal {
        let now = table.lines().filter_map(totals_of_core).collect();
        let (before, mut growth) = (std::mem::replace(&mut self.0, now), Steal::default());
        for core in cores {
            if let (Some(before), Some(now)) = (before.get(core), self.0.get(core)) {
                growth.add(Steal {
                    stolen_ticks: now.stolen_ticks.saturating_sub(before.stolen_ticks),
                    ticks: now.ticks.saturating_sub(before.ticks),
                });
            }
        }
        growth
    }
}

/// Reads one core's line of `/proc/stat`. Steal is its eighth column, and the later ones repeat parts of the first two.
fn totals_of_core(line: &str) -> Option<(usize, Steal)> {
    let (core, columns) = line.strip_prefix("cpu")?.split_once(' ')?;
    let columns = columns.split(' ').take(8).map(|it| it.parse().ok());
    let columns: Vec<u64> = columns.collect::<Option<_>>()?;
    let totals = Steal {
        stolen_ticks: *columns.get(7)?,
        ticks: columns.iter().sum(),
    };
    Some((core.parse().ok()?, totals))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_growth_on_a_processs_own_cores_counts() {
        let before =
            "cpu  9 0 9 9 0 0 0 9 0 0\ncpu0 5 0 5 5 0 0 0 5 0 0\ncpu1 4 0 4 4 0 0 0 4 0 0\nintr 7";
        let after = "cpu  99 0 9 9 0 0 0 99 0 0\ncpu0 5 0 5 5 0 0 0 105 0 0\ncpu1 54 0 9 24 0 0 0 29 50 0\nintr 9";
        let mut meter = StealMeter::default();
        assert_eq!(meter.advance_to(before, &[1]).percent(), None);
        assert_eq!(meter.advance_to(after, &[1]).percent(), Some(25.0));
    }
}
