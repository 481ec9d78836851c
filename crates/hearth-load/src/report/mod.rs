//! What a run found: for people as text, and for programs as JSON.

mod machines;
mod phases;
mod pooled;
mod text;
mod work;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

pub(crate) use self::machines::Effort;
pub use self::machines::LoadMachine;
pub use self::phases::{Cores, Phase};
pub use self::pooled::Pooled;
pub use self::work::{Work, Yield};
use crate::check;
use crate::measure::{CheckResult, Coverage, MetricResult, Summary};
use crate::plan::Sent;
use crate::workload::FaultKind;

/// How many complaints of one kind are spelled out.
const EXAMPLES: u64 = 3;

const BROKEN: &str = "A PROMISE WAS BROKEN";
const LATE: &str = "a rule of timing was missed";
const DIED: &str = "a process ended by itself";

/// What a last line says of a run that fell short in more than its checks.
pub(crate) const REMARKS: [&str; 3] = [BROKEN, LATE, DIED];

/// Everything about one run.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// The workload's name.
    pub name: String,
    /// The seed that was used.
    pub seed: u64,
    /// Whether the run was complete, every promise held and every check passed.
    pub passed: bool,
    /// What the workload asks for and the tool could not do.
    pub incomplete: Complaints,
    /// When the run was stopped, if that was before it had settled.
    pub stopped_at_s: Option<f64>,
    /// The wrong answers that clients got, beside what is in `promises`.
    pub violations: Complaints,
    /// The rules of timing that were missed: every run must settle, keep up and bring bodies in time.
    pub delays: Complaints,
    /// The nodes and relays that ended by themselves.
    pub deaths: Complaints,
    /// What the checker found, for each copy of the workload that it could check.
    pub promises: Vec<check::Report>,
    /// Where the saved texts were, if the run settled and the nodes' disks were within reach.
    pub texts: Option<check::TextCensus>,
    /// How many readers each rule was checked on.
    pub readers: Coverage,
    /// How each copy ended, if each had a coordinator of its own.
    pub copies: Vec<Outcome>,
    /// Their figures together, in the first copy's report. All else is this copy's alone.
    pub pooled: Option<Pooled>,
    /// Each check beside its figure.
    pub checks: Vec<CheckResult>,
    /// Every metric that has samples.
    pub metrics: Vec<MetricResult>,
    /// What each block sent, and what came of it. Histories are under `history`.
    pub sent: BTreeMap<String, Sent>,
    /// How many timed edits were saved in each second.
    pub saved_by_second: Vec<u64>,
    /// Timed edits saved in a second, on average until the end of the load or the last verdict.
    pub saved_per_s: f64,
    /// The bytes that all readers' sockets received.
    pub reader_bytes: u64,
    /// How often a reader was shown a post before it had the body.
    pub late_bodies: u64,
    /// How many of those bodies never came, rightly or not.
    pub absent_bodies: u64,
    /// How many were missed for 5 s, until their reader saw them retracted, hidden or replaced.
    pub outdated_bodies: u64,
    /// The faults, as they were injected.
    pub faults: Vec<Injected>,
    /// What each process used.
    pub processes: Vec<ProcessReport>,
    /// What the processes did from time 0 on, and how much of it was of use.
    pub work: Work,
    /// The same, for each second.
    pub work_by_second: Vec<Work>,
    /// What was stolen, and where the nodes' time went, in each phase.
    pub phases: Vec<Phase>,
    /// How long after their scheduled times operations were handed to their outboxes, in milliseconds.
    pub schedule_lag_ms: Option<Summary>,
    /// How late the workers that host timed readers were for their timers, in milliseconds.
    pub reader_lag_ms: Option<Summary>,
    /// How long after its time each round of the unsampled readers ended, in milliseconds.
    pub crowd_lag_ms: Option<Summary>,
    /// The longest that a personal server with no live edit waited for a turn, in each tenth of a second on each worker.
    pub turn_lag_ms: Option<Summary>,
    /// When the tool itself was too far behind for the figures to be the servers' alone.
    pub lagged: Vec<String>,
    /// How each machine with workers kept up.
    pub load_machines: Vec<LoadMachine>,
    /// How many workers were too late to take part. The others made their share of the load.
    pub absent_workers: usize,
    /// How long loading took.
    pub loading_s: f64,
    /// How many edits a second were answered, in each whole million of the first copy's histories.
    pub history_per_s: Vec<f64>,
    /// What the nodes' data folders take for each copy of each entry, bodies aside.
    pub disk_bytes_per_entry: Option<f64>,
    /// How many earlier runs had added to the kept history.
    pub earlier_runs: u32,
    /// Whether each process had cores of its own.
    pub pinned: bool,
    /// Whether a busy loop ran on each server core, and the limits on time were doubled.
    pub busy_cores: bool,
    /// Whether the groups were private.
    pub private: bool,
    /// Whether client links used TLS.
    pub tls: bool,
}

/// How one copy of a workload ended.
#[derive(Debug, Serialize, Deserialize)]
pub struct Outcome {
    /// Whether it passed.
    pub passed: bool,
    /// The last line of its own report.
    pub summary: String,
}

/// Complaints, counted by kind: the text before the first colon.
#[derive(Debug, Default, Serialize)]
pub struct Complaints {
    /// How many there were of each kind.
    pub counts: BTreeMap<String, u64>,
    /// The first few of each kind.
    pub examples: Vec<String>,
}

impl Complaints {
    pub(crate) fn add(&mut self, complaint: String) {
        let kind = complaint
            .split_once(':')
            .map_or(complaint.as_str(), |(kind, _)| kind);
        let count = self.counts.entry(kind.to_owned()).or_default();
        *count += 1;
        if *count <= EXAMPLES {
            self.examples.push(complaint);
        }
    }

    /// How many there were in all.
    pub fn total(&self) -> u64 {
        self.counts.values().sum()
    }
}

impl Extend<String> for Complaints {
    fn extend<I: IntoIterator<Item = String>>(&mut self, complaints: I) {
        complaints
            .into_iter()
            .for_each(|complaint| self.add(complaint));
    }
}

/// One fault, as it happened.
#[derive(Debug, Clone, Serialize)]
pub struct Injected {
    /// What was done.
    pub kind: FaultKind,
    /// To which nodes.
    pub nodes: Vec<usize>,
    /// Or to which relays.
    pub relays: Vec<usize>,
    /// When.
    pub at_s: f64,
    /// When it was undone.
    pub until_s: f64,
    /// How long after that all its nodes said that they were ready.
    pub ready_after_s: Option<f64>,
}

/// What one process used, over all its lives.
#[derive(Debug, Clone, Serialize)]
pub struct ProcessReport {
    /// Which process.
    pub name: String,
    /// CPU time, loading included.
    pub cpu_s: f64,
    /// CPU time from time 0 until the run had settled, for nodes and relays.
    pub timed_cpu_s: Option<f64>,
    /// Peak memory, loading included.
    pub peak_mib: f64,
    /// The size of a node's data folder at the end.
    pub disk_mib: Option<f64>,
    /// How much of that is cached bodies.
    pub bodies_mib: Option<f64>,
}

impl Report {
    /// Whether every requirement of every run was met.
    pub fn meets_requirements(&self) -> bool {
        self.promises_held() && self.delays.total() + self.deaths.total() == 0
    }

    /// Whether the promises were checked, and no client got a wrong answer.
    fn promises_held(&self) -> bool {
        self.violations.total() == 0
            && !self.promises.is_empty()
            && self.promises.iter().all(check::Report::holds)
    }

    pub(crate) fn conclude(&mut self) {
        self.passed = self.outcome().passed;
    }

    /// The result of what this report itself covers.
    pub(crate) fn outcome(&self) -> Outcome {
        let passed = self.incomplete.total() == 0
            && self.meets_requirements()
            && self.checks.iter().all(|check| check.passed);
        let result = match (passed, self.incomplete.total()) {
            (true, _) => "PASS",
            (false, 0) => "FAIL",
            (false, _) => "INCOMPLETE",
        };
        let promises = match self.promises_held() {
            true if self.stopped_at_s.is_some() => "no promise was broken by then",
            true => "every promise held",
            false if self.promises.is_empty() && self.violations.total() == 0 => {
                "the promises were not checked"
            }
            false => BROKEN,
        };
        let met = self.checks.iter().filter(|check| check.passed).count();
        let (name, seed, all) = (&self.name, self.seed, self.checks.len());
        let remarks = [
            Some(promises),
            (self.delays.total() > 0).then_some(LATE),
            (self.deaths.total() > 0).then_some(DIED),
            (self.busy_cores).then_some("on busy cores with the limits on time doubled"),
        ];
        let remarks = Vec::from_iter(remarks.into_iter().flatten()).join(", ");
        let summary =
            format!("{result} {name} seed {seed}: {met} of {all} checks passed, {remarks}");
        Outcome { passed, summary }
    }

    /// Makes the run's result depend on every copy's. One that is missing has failed.
    pub(crate) fn include(&mut self, outcomes: Vec<Option<Outcome>>) {
        let lost = || Outcome {
            passed: false,
            summary: "it ended without a result".into(),
        };
        self.copies = (outcomes.into_iter().map(|it| it.unwrap_or_else(lost))).collect();
        self.passed = self.copies.iter().all(|copy| copy.passed);
    }

    /// Writes the JSON whole, or leaves what was there.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let draft = path.with_extension(format!("{}.partial", std::process::id()));
        std::fs::write(&draft, serde_json::to_vec_pretty(self)?)
            .and_then(|()| std::fs::rename(&draft, path))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
