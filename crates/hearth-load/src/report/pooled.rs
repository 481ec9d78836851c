//! The figures of all copies of a workload together, when each has a coordinator of its own.

use serde::Serialize;

use crate::measure::{MetricResult, Samples, Scoreboard};

/// The figures of several copies, as if one coordinator had taken all their samples.
#[derive(Debug, Serialize)]
pub struct Pooled {
    /// How many copies ran to their end, and so count here.
    pub copies: usize,
    /// Every metric of a block that has samples.
    pub metrics: Vec<MetricResult>,
    /// How many timed edits were saved in each second.
    pub saved_by_second: Vec<u64>,
}

impl Pooled {
    /// Puts the samples and saved edits of these copies on an empty board.
    pub(crate) fn of(mut board: Scoreboard, all: Vec<(Samples, Vec<u64>)>) -> Self {
        let (copies, mut saved_by_second) = (all.len(), Vec::new());
        for (samples, saved) in all {
            board.pool(samples);
            saved_by_second.resize(saved_by_second.len().max(saved.len()), 0);
            (saved_by_second.iter_mut().zip(saved)).for_each(|(sum, saved)| *sum += saved);
        }
        let mut metrics = board.metrics();
        metrics.retain(|it| !it.metric.is_of_whole_run());
        Self {
            copies,
            metrics,
            saved_by_second,
        }
    }
}
