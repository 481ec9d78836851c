//! Timing one thread on one core.

use std::hint::black_box;
use std::time::Duration;

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};

/// Each figure is the median of this many rounds.
pub(crate) const ROUNDS: usize = 15;

/// What `work` gives, and the microseconds that this thread spent on it, in the kernel too.
pub(crate) fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let spent = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let before = spent();
    let result = black_box(work());
    (result, (spent() - before).as_secs_f64() * 1e6)
}

/// The cost of one `unit`, of which each round does `count`. It is given its place in the round.
pub(crate) fn cost<T>(count: usize, mut unit: impl FnMut(usize) -> Result<T>) -> Result<f64> {
    let round = |_| {
        let all = || (0..count).try_for_each(|place| unit(place).map(|it| drop(black_box(it))));
        let (result, spent_us) = timed(all);
        result.map(|()| spent_us / count as f64)
    };
    Ok(median((0..ROUNDS).map(round).collect::<Result<_>>()?))
}

pub(crate) fn median(mut figures: Vec<f64>) -> f64 {
    figures.sort_by(f64::total_cmp);
    figures[figures.len() / 2]
}

pub(crate) fn print(unit: &str, us: f64) {
    println!("| {unit} | {us:.2} |");
}

/// The first and the last core that the process may use.
#[cfg(target_os = "linux")]
pub(crate) fn two_cores() -> Result<[usize; 2]> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    let mut cores = (0..rustix::thread::CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core));
    let both = cores.next().zip(cores.next_back());
    anyhow::Context::context(both.map(Into::into), "it needs two cores")
}

#[cfg(target_os = "linux")]
pub(crate) fn stay_on(core: usize) -> Result<()> {
    let mut only = rustix::thread::CpuSet::new();
    only.set(core);
    Ok(rustix::thread::sched_setaffinity(None, &only)?)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn two_cores() -> Result<[usize; 2]> {
    anyhow::bail!("it needs Linux, to keep a thread on one core")
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn stay_on(_core: usize) -> Result<()> {
    Ok(())
}
