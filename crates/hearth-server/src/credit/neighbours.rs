//! How much of a node's cores goes to the kernel, to other processes, and to a virtual machine's host.
//!
//! The process's own clock is exact, and knows of none of those. The kernel's count has them all, in steps of 10 ms.
//! So it gives only their part, which changes slowly.

use std::time::{Duration, Instant};

use rustix::time::ClockId;

use super::ticks::Ticks;
use super::time_on;

/// The least time between two looks.
const PERIOD: Duration = Duration::from_millis(250);

pub(super) struct Neighbours {
    /// How many cores the node counts as having. Under a quota it may run on more.
    cores: usize,
    /// The time of the last look, the process's processor time by then, and the kernel's count.
    looked: (Instant, Duration, Ticks),
}

impl Neighbours {
    pub(super) fn new(cores: usize) -> Self {
        let looked = reading();
        Self { cores, looked }
    }

    /// The part of the cores that they have taken since the last look, if it is time for another.
    pub(super) fn look(&mut self) -> Option<f64> {
        if self.looked.0.elapsed() < PERIOD {
            return None;
        }
        let (then, used_then, ticks_then) = std::mem::replace(&mut self.looked, reading());
        let (now, used, ticks) = self.looked;
        let own_cores = used.saturating_sub(used_then).div_duration_f64(now - then);
        Some(taken_part(self.cores, own_cores, ticks.since(ticks_then)))
    }
}

fn reading() -> (Instant, Duration, Ticks) {
    let used = time_on(ClockId::ProcessCPUTime);
    (Instant::now(), used, own_ticks())
}

/// Those of the cores that the process may run on. Some of its threads keep to one.
#[cfg(target_os = "linux")]
fn own_ticks() -> Ticks {
    use rustix::thread::{CpuSet, sched_getaffinity};

    let allowed = sched_getaffinity(Some(rustix::process::getpid()));
    Ticks::read(|core| core < CpuSet::MAX_CPU && allowed.as_ref().is_ok_and(|it| it.is_set(core)))
}

#[cfg(not(target_os = "linux"))]
fn own_ticks() -> Ticks {
    Ticks::default()
}

/// The part of so many `cores` that was neither the process's own nor idle. It is 0 where the kernel counts nothing.
fn taken_part(cores: usize, own_cores: f64, ticks: Ticks) -> f64 {
    match ticks.busy + ticks.idle + ticks.stolen {
        0 => 0.0,
        all => {
            let idle_cores = ticks.cores as f64 * ticks.idle as f64 / all as f64;
            (1.0 - (own_cores + idle_cores) / cores as f64).max(0.0)
        }
    }
}

#[cfg(test)]
#[test]
fn what_is_neither_the_nodes_nor_idle_is_taken_unless_it_can_run_elsewhere() {
    let part = |cores, busy, idle, stolen| {
        let ticks = Ticks {
            busy,
            idle,
            stolen,
            cores,
        };
        taken_part(4, 2.0, ticks)
    };
    assert_eq!(part(4, 200, 200, 0), 0.0);
    assert_eq!(part(4, 250, 100, 50), 0.25);
    assert_eq!(part(4, 400, 0, 0), 0.5);
    assert_eq!(part(32, 2_800, 400, 0), 0.0);
    assert_eq!(part(0, 0, 0, 0), 0.0);
}
