//! How each of the machines that made the load kept up.

use std::fmt;

use serde::Serialize;

use crate::clock::Micros;
use crate::control::Clients;
use crate::gauge::{Spent, Steal};
use crate::measure::{Summary, Tally};

/// How many of the machines that were furthest behind are in the text.
const SHOWN: usize = 5;

/// One machine with workers.
#[derive(Debug, Clone, Serialize)]
pub struct LoadMachine {
    /// Its number in the plan, or else its address.
    pub name: String,
    /// How many workers it had.
    pub workers: usize,
    /// The cores that they used, on average.
    pub cores: f64,
    /// How much of its time its host took.
    pub stolen_percent: Option<f64>,
    /// How far behind its personal servers were, in milliseconds.
    pub schedule_lag_ms: Option<Summary>,
    /// The same for its timed readers.
    pub reader_lag_ms: Option<Summary>,
    /// The same for its other readers.
    pub crowd_lag_ms: Option<Summary>,
    /// The longest waits of its personal servers with no live edit.
    pub turn_lag_ms: Option<Summary>,
}

/// What one machine's workers have told so far.
#[derive(Default)]
pub(crate) struct Effort {
    pub(crate) workers: usize,
    seconds: usize,
    ran_s: f64,
    steal: Steal,
    lags: [Tally; 4],
}

impl Effort {
    pub(crate) fn add_second(&mut self, second: usize, spent: &Spent) {
        self.seconds = self.seconds.max(second + 1);
        self.ran_s += spent.threads.values().map(|it| it.ran_s).sum::<f64>();
        self.steal.add(spent.steal);
    }

    pub(crate) fn add_lag(&mut self, of: Clients, lag: Micros) {
        self.lags[of as usize].add(lag);
    }

    pub(crate) fn report(&self, name: &str) -> LoadMachine {
        let lags = self.lags.each_ref();
        let [schedule_lag_ms, reader_lag_ms, crowd_lag_ms, turn_lag_ms] =
            lags.map(|lag| (lag.samples() > 0).then(|| lag.summary()));
        LoadMachine {
            name: name.into(),
            workers: self.workers,
            cores: self.ran_s / self.seconds.max(1) as f64,
            stolen_percent: self.steal.percent(),
            schedule_lag_ms,
            reader_lag_ms,
            crowd_lag_ms,
            turn_lag_ms,
        }
    }
}

impl LoadMachine {
    fn worst_p99_ms(&self) -> f64 {
        let timed = self.schedule_lag_ms.iter().chain(&self.reader_lag_ms);
        timed.map(|it| it.p99.0).fold(0.0, f64::max)
    }
}

/// Names the machines whose timed clients were furthest behind, if there are several.
pub(super) fn write_slowest(f: &mut fmt::Formatter, machines: &[LoadMachine]) -> fmt::Result {
    let mut slowest = Vec::from_iter(machines.iter().filter(|_| machines.len() > 1));
    slowest.sort_by(|a, b| b.worst_p99_ms().total_cmp(&a.worst_p99_ms()));
    slowest.into_iter().take(SHOWN).try_for_each(|it| {
        let (name, cores, p99) = (&it.name, it.cores, it.worst_p99_ms());
        let stolen = it.stolen_percent.unwrap_or_default();
        writeln!(
            f,
            "{name} was {p99:.1} ms behind at p99; it used {cores:.2} cores, and {stolen:.0}% was stolen"
        )
    })
}
