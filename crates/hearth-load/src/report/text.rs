//! A report, for people.

use std::fmt;

use super::{EXAMPLES, Injected, ProcessReport, Report, machines, work};
use crate::measure::{CheckResult, MetricResult, Summary};

fn write_row(f: &mut fmt::Formatter, name: &str, summary: &Summary) -> fmt::Result {
    let Summary {
        samples,
        p50,
        p90,
        p99,
        max,
        ..
    } = summary;
    writeln!(
        f,
        "{name:<34}{samples:>12}{p50:>11}{p90:>11}{p99:>11}{max:>11}"
    )
}

fn write_table(f: &mut fmt::Formatter, title: &str, metrics: &[MetricResult]) -> fmt::Result {
    writeln!(
        f,
        "{title:<34}{:>12}{:>11}{:>11}{:>11}{:>11}",
        "samples", "p50", "p90", "p99", "max"
    )?;
    metrics.iter().try_for_each(|result| {
        let of = result.of.as_deref().unwrap_or_default();
        write_row(f, &format!("{} {of}", result.metric), &result.summary)
    })
}

impl Report {
    fn write_metrics(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write_table(f, "metric", &self.metrics)?;
        let lags = [
            ("tool behind schedule, ms", &self.schedule_lag_ms),
            ("timed readers behind, ms", &self.reader_lag_ms),
            ("unsampled readers behind, ms", &self.crowd_lag_ms),
            ("longest waits for a turn, ms", &self.turn_lag_ms),
        ];
        (lags.into_iter())
            .filter_map(|(name, lag)| Some((name, lag.as_ref()?)))
            .try_for_each(|(name, lag)| write_row(f, name, lag))?;
        machines::write_slowest(f, &self.load_machines)?;
        match self.absent_workers {
            0 => Ok(()),
            count => writeln!(
                f,
                "{count} workers came too late, and the others took their share"
            ),
        }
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
            let who = match (nodes.is_empty(), relays.is_empty()) {
                (_, true) => format!("nodes {nodes:?}"),
                (true, false) => format!("relays {relays:?}"),
                (false, false) => format!("nodes {nodes:?} and relays {relays:?}"),
            };
            writeln!(
                f,
                "fault: {kind} of {who} from {at_s:.2} s to {until_s:.2} s{ready}"
            )?;
        }
        Ok(())
    }

    fn write_work(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if !self.passed {
            work::write_seconds(f, &self.work_by_second)?;
            writeln!(f)?;
        }
        (self.phases.iter()).try_for_each(|phase| writeln!(f, "{phase}"))?;
        write!(f, "\n{}", self.work)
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
        writeln!(f, "{}", self.readers)?;
        self.promises
            .iter()
            .try_for_each(|report| writeln!(f, "{report}"))?;
        match &self.texts {
            Some(census) => writeln!(f, "{census}")?,
            None => writeln!(f, "the texts on the nodes' disks were not checked")?,
        }
        for remark in &self.lagged {
            writeln!(f, "THE TOOL LAGGED: {remark}")?;
        }
        for (label, complaints) in [
            ("VIOLATION", &self.violations),
            ("TOO LATE", &self.delays),
            ("ENDED", &self.deaths),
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
            Self::write_work,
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
        if let Some(pooled) = &self.pooled {
            let title = format!("{} copies together", pooled.copies);
            write_table(f, &title, &pooled.metrics)?;
            let best = pooled.saved_by_second.iter().max().unwrap_or(&0);
            writeln!(f, "they saved {best} edits in the best second\n")?;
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
