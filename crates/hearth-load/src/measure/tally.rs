//! Percentiles of samples, some of which never finished.
//!
//! A figure is the nearest-rank percentile, rounded up by at most a thousandth. Whether a limit
//! holds is decided by counting the samples above it, so rounding never decides a check.

use hdrhistogram::Histogram;
use serde::{Serialize, Serializer};

use crate::clock::NEVER;

/// A figure in a metric's unit. It is infinite if the sample at that rank never finished.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
pub struct Figure(pub f64);

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.is_finite() {
            true => serializer.serialize_f64(self.0),
            false => serializer.serialize_str("infinite"),
        }
    }
}

impl std::fmt::Display for Figure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.0.is_finite() {
            true => f.pad(&format!("{:.1}", (self.0 * 10.0).ceil() / 10.0)),
            false => f.pad("infinite"),
        }
    }
}

/// The usual figures of a set of samples.
#[derive(Debug, Clone, Serialize)]
pub struct Summary {
    /// How many samples there are.
    pub samples: u64,
    /// How many of them never finished.
    pub unfinished: u64,
    /// The median.
    pub p50: Figure,
    /// The 90th percentile.
    pub p90: Figure,
    /// The 99th percentile.
    pub p99: Figure,
    /// The largest.
    pub max: Figure,
}

/// Samples in thousandths of a metric's unit, with `NEVER` for an unfinished one.
#[derive(Debug, Clone)]
pub(crate) struct Tally {
    finished: Histogram<u64>,
    largest: u64,
    unfinished: u64,
}

impl Default for Tally {
    fn default() -> Self {
        let finished = Histogram::new(3).expect("three digits are within the library's range");
        Self {
            finished,
            largest: 0,
            unfinished: 0,
        }
    }
}

impl Tally {
    pub(crate) fn add(&mut self, value: i64) {
        self.add_many(value, 1);
    }

    pub(super) fn add_many(&mut self, value: i64, count: u64) {
        if value == NEVER {
            self.unfinished += count;
            return;
        }
        let value = value.max(0) as u64;
        self.largest = self.largest.max(value);
        self.finished
            .record_n(value, count)
            .expect("the histogram grows to fit");
    }

    /// How often each value came, as it is rounded.
    pub(super) fn counts(&self) -> Vec<(i64, u64)> {
        let buckets = self.finished.iter_recorded();
        let counts = buckets.map(|it| {
            let value = it.value_iterated_to().min(self.largest);
            (value as i64, it.count_at_value())
        });
        counts.chain([(NEVER, self.unfinished)]).collect()
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.finished
            .add(&other.finished)
            .expect("the histogram grows to fit");
        self.largest = self.largest.max(other.largest);
        self.unfinished += other.unfinished;
    }

    pub(crate) fn samples(&self) -> u64 {
        self.finished.len() + self.unfinished
    }

    /// How many samples must be at most percentile `p`.
    pub(crate) fn rank(&self, p: f64) -> u64 {
        ((p * self.samples() as f64 / 100.0).ceil() as u64).max(1)
    }

    /// Percentile `p`, which is infinite if there are no samples.
    pub(crate) fn percentile(&self, p: f64) -> Figure {
        let (rank, mut seen) = (self.rank(p), 0);
        for bucket in self.finished.iter_recorded() {
            seen += bucket.count_at_value();
            if seen >= rank {
                return Figure(bucket.value_iterated_to().min(self.largest) as f64 / 1000.0);
            }
        }
        Figure(f64::INFINITY)
    }

    pub(crate) fn summary(&self) -> Summary {
        Summary {
            samples: self.samples(),
            unfinished: self.unfinished,
            p50: self.percentile(50.0),
            p90: self.percentile(90.0),
            p99: self.percentile(99.0),
            max: self.percentile(100.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn figures_round_up_and_unfinished_samples_are_infinite() {
        let mut tally = Tally::default();
        (1..=99).for_each(|ms| tally.add(ms * 1000));
        tally.add(NEVER);
        assert!((50.0..50.05).contains(&tally.percentile(50.0).0));
        assert_eq!(tally.percentile(99.0), Figure(99.0));
        assert_eq!(tally.percentile(99.5), Figure(f64::INFINITY));
    }
}
