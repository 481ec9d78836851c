//! What a run found: for people as text, and for programs as JSON.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::check;
use crate::measure::{CheckResult, MetricResult, Summary};
use crate::plan::Sent;
use crate::workload::FaultKind;

/// How many complaints of one kind are spelled out.
const EXAMPLES: u64 = 3;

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
    /// What broke a requirement of every run, beside what is in `promises`.
    pub violations: Complaints,
    /// What the checker found, for each copy of the workload that it could check.
    pub promises: Vec<check::Report>,
    /// How each copy ended, if each had a coordinator of its own. All else is this copy's alone.
    pub copies: Vec<Outcome>,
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
    /// The bytes of frames that all readers received.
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
    /// How long after their scheduled times operations were handed to their outboxes, in milliseconds.
    pub schedule_lag_ms: Option<Summary>,
    /// How late the workers that host readers were for their timers, in milliseconds.
    pub reader_lag_ms: Option<Summary>,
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
    pub fn promises_held(&self) -> bool {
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
            && self.promises_held()
            && self.checks.iter().all(|check| check.passed);
        let result = match (passed, self.incomplete.total()) {
            (true, _) => "PASS",
            (false, 0) => "FAIL",
            (false, _) => "INCOMPLETE",
        };
        let promises = match self.promises_held() {
            true => "every promise held",
            false if self.promises.is_empty() && self.violations.total() == 0 => {
                "the promises were not checked"
            }
            false => "A PROMISE WAS BROKEN",
        };
        let met = self.checks.iter().filter(|check| check.passed).count();
        let (name, seed, all) = (&self.name, self.seed, self.checks.len());
        let summary =
            format!("{result} {name} seed {seed}: {met} of {all} checks passed, {promises}");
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

    fn write_metrics(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "{:<34}{:>12}{:>11}{:>11}{:>11}",
            "metric", "samples", "p50", "p99", "max"
        )?;
        let metrics = self.metrics.iter().map(|result| {
            (
                format!(
                    "{} {}",
                    result.metric,
                    result.of.as_deref().unwrap_or_default()
                ),
                &result.summary,
            )
        });
        let lags = [
            ("tool behind schedule, ms", &self.schedule_lag_ms),
            ("readers' workers behind, ms", &self.reader_lag_ms),
        ];
        for (name, summary) in metrics.chain(
            lags.into_iter()
                .filter_map(|(name, lag)| Some((name.to_owned(), lag.as_ref()?))),
        ) {
            let Summary {
                samples,
                p50,
                p99,
                max,
                ..
            } = summary;
            writeln!(f, "{name:<34}{samples:>12}{p50:>11}{p99:>11}{max:>11}")?;
        }
        Ok(())
    }

    fn write_load(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (name, sent) in &self.sent {
            let mix = sent
                .mix
                .iter()
                .map(|(kind, count)| format!("{count} {kind}"));
            writeln!(
                f,
                "{name} sent {}; {} duplicates",
                mix.collect::<Vec<_>>().join(", "),
                sent.duplicates
            )?;
            let rejected = sent
                .rejected
                .iter()
                .map(|(reason, count)| format!(", {count} {reason}"));
            writeln!(
                f,
                "{name} got {} saved, {} refused{}",
                sent.saved,
                sent.refused,
                rejected.collect::<String>()
            )?;
        }
        let best = self.saved_by_second.iter().max().unwrap_or(&0);
        writeln!(
            f,
            "saved {:.0} edits/s, and {best} in the best second; readers received {:.1} MB",
            self.saved_per_s,
            self.reader_bytes as f64 / 1e6
        )?;
        if self.late_bodies > 0 {
            let (late, absent) = (self.late_bodies, self.absent_bodies);
            let outdated = self.outdated_bodies;
            writeln!(
                f,
                "{late} posts were shown without their bodies, of which {absent} never came, \
                 and {outdated} took over 5 s to be seen withdrawn or replaced"
            )?;
        }
        if let [first, .., last] = self.history_per_s[..] {
            let share = 100.0 * last / first;
            writeln!(
                f,
                "the history's first million ran at {first:.0} edits/s, and its last at {last:.0} ({share:.0}%)"
            )?;
        }
        for Injected {
            kind,
            nodes,
            relays,
            at_s,
            until_s,
            ready_after_s,
        } in &self.faults
        {
            let ready =
                ready_after_s.map_or(String::new(), |it| format!("; ready {it:.2} s later"));
            let who = match relays.is_empty() {
                true => format!("nodes {nodes:?}"),
                false => format!("relays {relays:?}"),
            };
            writeln!(
                f,
                "fault: {kind} of {who} from {at_s:.2} s to {until_s:.2} s{ready}"
            )?;
        }
        Ok(())
    }

    fn write_processes(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "{:<20}{:>10}{:>16}{:>11}{:>11}",
            "process", "CPU s", "from time 0", "peak MiB", "disk MiB"
        )?;
        let optional =
            |value: Option<f64>| value.map_or(String::new(), |value| format!("{value:.1}"));
        for ProcessReport {
            name,
            cpu_s,
            timed_cpu_s,
            peak_mib,
            disk_mib,
            ..
        } in &self.processes
        {
            let line = format!(
                "{name:<20}{cpu_s:>10.1}{:>16}{peak_mib:>11.1}{:>11}",
                optional(*timed_cpu_s),
                optional(*disk_mib)
            );
            writeln!(f, "{}", line.trim_end())?;
        }
        if let Some(bytes) = self.disk_bytes_per_entry {
            writeln!(
                f,
                "a node's disk holds {bytes:.0} bytes for each entry, bodies aside"
            )?;
        }
        let pinning = if self.pinned {
            "each process had cores of its own"
        } else {
            "NOTHING WAS PINNED"
        };
        write!(f, "{pinning}; loading took {:.1} s", self.loading_s)?;
        match self.earlier_runs {
            0 => writeln!(f),
            runs => writeln!(f, "; the history was kept from {runs} earlier runs"),
        }
    }

    fn write_judgment(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.promises
            .iter()
            .try_for_each(|report| writeln!(f, "{report}"))?;
        for (label, complaints) in [
            ("VIOLATION", &self.violations),
            ("INCOMPLETE", &self.incomplete),
        ] {
            complaints
                .examples
                .iter()
                .try_for_each(|complaint| writeln!(f, "{label}: {complaint}"))?;
            for (kind, count) in complaints
                .counts
                .iter()
                .filter(|(_, count)| **count > EXAMPLES)
            {
                writeln!(f, "{label}: {kind}, {count} times in all")?;
            }
        }
        for CheckResult {
            check,
            figure,
            samples,
            passed,
        } in &self.checks
        {
            let of = check
                .of
                .as_ref()
                .map_or(String::new(), |name| format!(" of {name}"));
            let during = check
                .during_s
                .map_or(String::new(), |[from, to]| format!(" during {from}-{to} s"));
            let figure = if *samples == 0 {
                "no samples".into()
            } else {
                figure.to_string()
            };
            let mark = if *passed { "ok  " } else { "FAIL" };
            writeln!(
                f,
                "{mark} {} p{}{of}{during}: {figure} (limit {})",
                check.metric, check.p, check.max
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for section in [
            Self::write_metrics,
            Self::write_load,
            Self::write_processes,
            Self::write_judgment,
        ] {
            section(self, f)?;
            writeln!(f)?;
        }
        if self.copies.is_empty() {
            return f.write_str(&self.outcome().summary);
        }
        for (number, copy) in (1..).zip(&self.copies) {
            writeln!(f, "copy {number}: {}", copy.summary)?;
        }
        let result = if self.passed { "PASS" } else { "FAIL" };
        let passed = self.copies.iter().filter(|copy| copy.passed).count();
        let (name, seed, all) = (&self.name, self.seed, self.copies.len());
        write!(
            f,
            "{result} {name} seed {seed}: {passed} of {all} copies passed"
        )
    }
}
