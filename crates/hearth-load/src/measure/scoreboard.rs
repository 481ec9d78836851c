//! Sorts samples by metric, block and second, and judges the workload's checks.

use serde::{Deserialize, Serialize};

use super::tally::{Figure, Summary, Tally};
use crate::clock::{self, Micros, NEVER, SECOND};
use crate::workload::{BlockId, Check, Metric, Workload};

const METRICS: [Metric; 12] = [
    Metric::VerdictMs,
    Metric::VisibleMs,
    Metric::HideMs,
    Metric::JoinMs,
    Metric::PageMs,
    Metric::DrainMs,
    Metric::RssMib,
    Metric::EntryBytes,
    Metric::IdleBytesPerS,
    Metric::NoticeMs,
    Metric::EraseMs,
    Metric::DialsPerS,
];

/// A check beside what was measured.
#[derive(Debug, Clone, Serialize)]
pub struct CheckResult {
    /// The check, as the workload gives it.
    #[serde(flatten)]
    pub check: Check,
    /// The measured percentile.
    pub figure: Figure,
    /// How many samples it rests on.
    pub samples: u64,
    /// Whether it is within the limit. A check without samples fails.
    pub passed: bool,
}

/// One metric of one block, over the whole run.
#[derive(Debug, Clone, Serialize)]
pub struct MetricResult {
    /// What was measured.
    pub metric: Metric,
    /// The block.
    pub of: Option<String>,
    /// The whole run's figures.
    #[serde(flatten)]
    pub summary: Summary,
    /// The figures of the samples that started in each second, if there were any.
    pub by_second: Vec<Option<Summary>>,
}

/// All samples of a run.
pub(crate) struct Scoreboard {
    /// The blocks' names, and last a nameless one for metrics of the whole run.
    blocks: Vec<Option<String>>,
    series: Vec<Series>,
    /// When the run was stopped. What would have started later is no sample.
    pub(crate) stopped: Micros,
}

/// For each series and second, how often each value came.
#[derive(Serialize, Deserialize)]
pub(crate) struct Samples(Vec<Vec<Vec<(i64, u64)>>>);

#[derive(Default)]
struct Series {
    by_second: Vec<Tally>,
    checks: Vec<Watch>,
}

/// The samples that one check looks at.
struct Watch {
    place: usize,
    check: Check,
    window: [Micros; 2],
    limit: i64,
    within_limit: u64,
    tally: Tally,
}

impl Scoreboard {
    pub(crate) fn new(workload: &Workload) -> Self {
        let blocks: Vec<_> = workload
            .block_names()
            .map(|name| Some(name.to_owned()))
            .chain([None])
            .collect();
        let series = (0..METRICS.len() * blocks.len())
            .map(|_| Series::default())
            .collect();
        let mut board = Self {
            blocks,
            series,
            stopped: NEVER,
        };
        for (place, check) in workload.check.iter().enumerate() {
            let block = check.of.as_deref().and_then(|name| workload.block_id(name));
            // A peak belongs to a node's whole life, and so to every window.
            let during_s = check.during_s.filter(|_| check.metric != Metric::RssMib);
            board.series(check.metric, block).checks.push(Watch {
                place,
                check: check.clone(),
                window: during_s.map_or([Micros::MIN, NEVER], |during| during.map(clock::seconds)),
                limit: (check.max * 1000.0) as i64,
                within_limit: 0,
                tally: Tally::default(),
            });
        }
        board
    }

    /// Adds a span. Both ends count from time 0, and an unfinished span ends `NEVER`.
    pub(crate) fn add_span(&mut self, metric: Metric, block: BlockId, start: Micros, end: Micros) {
        let length = if end == NEVER { NEVER } else { end - start };
        if start <= self.stopped {
            self.series(metric, Some(block)).add(start, length);
        }
    }

    /// Adds a sample that is no span. It may be infinite.
    pub(crate) fn add_value(
        &mut self,
        metric: Metric,
        block: Option<BlockId>,
        start: Micros,
        value: f64,
    ) {
        // The cast turns infinity into `NEVER`.
        self.series(metric, block)
            .add(start, (value * 1000.0).ceil() as i64);
    }

    /// Whether some check looks at this metric of this block.
    pub(crate) fn is_checked(&mut self, metric: Metric, block: BlockId) -> bool {
        !self.series(metric, Some(block)).checks.is_empty()
    }

    pub(crate) fn add_peak_memory(&mut self, peak_mib: f64) {
        self.add_value(Metric::RssMib, None, 0, peak_mib);
    }

    fn series(&mut self, metric: Metric, block: Option<BlockId>) -> &mut Series {
        let block = block.map_or(self.blocks.len() - 1, usize::from);
        &mut self.series[block * METRICS.len() + metric as usize]
    }

    /// All its samples, for another copy's board.
    pub(crate) fn samples(&self) -> Samples {
        let pack = |series: &Series| series.by_second.iter().map(Tally::counts).collect();
        Samples(self.series.iter().map(pack).collect())
    }

    /// Adds another copy's samples to the metrics. Each copy judges its own checks.
    pub(crate) fn pool(&mut self, Samples(samples): Samples) {
        for (series, seconds) in self.series.iter_mut().zip(samples) {
            for (second, counts) in seconds.into_iter().enumerate() {
                let tally = series.second(second);
                (counts.into_iter()).for_each(|(value, count)| tally.add_many(value, count));
            }
        }
    }

    /// The checks, in the workload's order.
    pub(crate) fn checks(&self) -> Vec<CheckResult> {
        let mut watches: Vec<&Watch> = self
            .series
            .iter()
            .flat_map(|series| &series.checks)
            .collect();
        watches.sort_by_key(|watch| watch.place);
        let judge = |watch: &Watch| CheckResult {
            check: watch.check.clone(),
            figure: watch.tally.percentile(watch.check.p),
            samples: watch.tally.samples(),
            passed: watch.within_limit >= watch.tally.rank(watch.check.p),
        };
        watches.into_iter().map(judge).collect()
    }

    /// Every metric that has samples.
    pub(crate) fn metrics(&self) -> Vec<MetricResult> {
        let labels = self
            .blocks
            .iter()
            .flat_map(|block| METRICS.map(|metric| (metric, block)));
        let sampled = labels
            .zip(&self.series)
            .filter(|(_, series)| !series.by_second.is_empty());
        let summarise = |((metric, block), series): ((Metric, &Option<String>), &Series)| {
            let mut whole = Tally::default();
            series.by_second.iter().for_each(|tally| whole.merge(tally));
            let by_second = series
                .by_second
                .iter()
                .map(|tally| (tally.samples() > 0).then(|| tally.summary()));
            MetricResult {
                metric,
                of: block.clone(),
                summary: whole.summary(),
                by_second: by_second.collect(),
            }
        };
        sampled.map(summarise).collect()
    }
}

impl Series {
    fn second(&mut self, second: usize) -> &mut Tally {
        if second >= self.by_second.len() {
            self.by_second.resize_with(second + 1, Tally::default);
        }
        &mut self.by_second[second]
    }

    fn add(&mut self, start: Micros, value: i64) {
        self.second((start.max(0) / SECOND) as usize).add(value);
        for watch in &mut self.checks {
            if (watch.window[0]..=watch.window[1]).contains(&start) {
                watch.tally.add(value);
                watch.within_limit += u64::from(value <= watch.limit);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::MILLISECOND;

    /// Its first two checks limit the slowest verdict: to 550 ms until 28 s, then to 2,000 ms.
    fn failover() -> Scoreboard {
        Scoreboard::new(
            &Workload::parse(include_str!("../../../../workloads/failover.toml")).unwrap(),
        )
    }

    fn passed(board: &Scoreboard) -> Vec<bool> {
        board.checks().iter().map(|check| check.passed).collect()
    }

    #[test]
    fn a_check_without_samples_fails() {
        assert_eq!(passed(&failover()), [false; 3]);
    }

    #[test]
    fn a_sample_counts_where_it_starts_and_a_microsecond_decides() {
        let mut board = failover();
        board.add_span(Metric::VerdictMs, 0, 30 * SECOND, 32 * SECOND);
        board.add_span(
            Metric::VerdictMs,
            0,
            28 * SECOND - 1,
            28 * SECOND + 550 * MILLISECOND,
        );
        assert_eq!(passed(&board), [false, true, false]);
    }

    #[test]
    fn pooled_figures_are_those_of_one_board_with_all_the_samples() {
        let [mut first, mut second, mut both] = [(); 3].map(|()| failover());
        for n in 1..=1000 {
            let start = n % 3 * SECOND;
            let end = if n == 1000 { NEVER } else { start + n * n };
            let own = if n < 900 { &mut first } else { &mut second };
            own.add_span(Metric::VerdictMs, 0, start, end);
            both.add_span(Metric::VerdictMs, 0, start, end);
        }
        first.pool(second.samples());
        let text = |board: &Scoreboard| serde_json::to_string(&board.metrics()).unwrap();
        assert_eq!(text(&first), text(&both));
    }

    #[test]
    fn an_unfinished_sample_is_infinite() {
        let mut board = failover();
        board.add_span(Metric::VerdictMs, 0, 0, 1);
        board.add_span(Metric::VerdictMs, 0, 0, NEVER);
        assert_eq!(board.checks()[0].figure, Figure(f64::INFINITY));
        assert!(!board.checks()[0].passed);
    }
}
