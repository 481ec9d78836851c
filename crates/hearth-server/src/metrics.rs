//! What the write path counts for the operator. All else is read when it is asked for.
//!
//! Each is touched once for a batch or a live run, never once for an edit.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

pub(crate) static SAVED: LazyLock<Counter> = LazyLock::new(Counter::default);
pub(crate) static REJECTED: LazyLock<Counter> = LazyLock::new(Counter::default);
/// From a live run's arrival to its answers, in seconds.
pub(crate) static LIVE_WAIT: LazyLock<LiveWait> = LazyLock::new(LiveWait::new);
/// One job on the write-ahead log, in seconds.
pub(crate) static LOG_WRITE: LazyLock<Histogram> = LazyLock::new(seconds);
/// How old the oldest entry is that a reader says it lacks, in seconds.
pub(crate) static READER_LAG: LazyLock<Histogram> = LazyLock::new(seconds);

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What nodes and relays both have: the [counts](hearth_client::counts) of this process's work,
/// and its readers' lag.
pub(crate) fn registry() -> Registry {
    let work = Family::<[(&str, &str); 1], Counter>::default();
    for (name, count) in hearth_client::counts::all() {
        work.get_or_create(&[("what", name)]).inc_by(count);
    }
    let mut registry = Registry::with_prefix("hearth");
    registry.register("work", "Work done, by kind and cause", work);
    let help = "How far behind readers say that they are, their round trip included";
    registry.register("reader_lag_seconds", help, READER_LAG.clone());
    registry
}

/// The text that Prometheus scrapes.
#[expect(clippy::expect_used, reason = "a string takes any text")]
pub(crate) fn page(registry: &Registry) -> impl IntoResponse + use<> {
    let mut text = String::new();
    encode(&mut text, registry).expect("a string takes any text");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}

/// From half a millisecond to 16 seconds.
fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.0005, 2.0, 16))
}

/// The status page's buckets: four to each doubling, from a quarter of a millisecond to a minute.
const BUCKETS: usize = 72;
const SHORTEST_S: f64 = 0.000_25;

pub(crate) struct LiveWait {
    /// Since the start, for Prometheus.
    pub(crate) all: Histogram,
    latest: [AtomicU32; BUCKETS],
}

impl LiveWait {
    fn new() -> Self {
        Self {
            all: seconds(),
            latest: std::array::from_fn(|_| AtomicU32::new(0)),
        }
    }

    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    pub(crate) fn observe(&self, wait_s: f64) {
        self.all.observe(wait_s);
        let bucket = ((wait_s / SHORTEST_S).log2() * 4.0).ceil() as usize;
        self.latest[bucket.min(BUCKETS - 1)].fetch_add(1, Relaxed);
    }

    /// The waits since the last call.
    pub(crate) fn take(&self) -> Waits {
        Waits(self.latest.iter().map(|it| it.swap(0, Relaxed)).collect())
    }
}

/// How many waits fell into each bucket.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Waits(Vec<u32>);

impl Waits {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.iter().all(|count| *count == 0)
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.0.resize(BUCKETS, 0);
        (self.0.iter_mut().zip(&other.0)).for_each(|(sum, count)| *sum += count);
    }

    /// The end of the bucket that holds this quantile, which is at most 19% too high.
    pub(crate) fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut left = f64::from(self.0.iter().sum::<u32>()) * quantile;
        let bucket = self.0.iter().position(|count| {
            left -= f64::from(*count);
            *count > 0 && left <= 0.0
        })?;
        Some(1000.0 * SHORTEST_S * (bucket as f64 / 4.0).exp2())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_never_too_low_nor_a_fifth_too_high() {
        let live = LiveWait::new();
        (1..=1000).for_each(|ms| live.observe(f64::from(ms) / 1000.0));
        let waits = live.take();
        for (quantile, ms) in [(0.5, 500.0), (0.99, 990.0)] {
            assert!((ms..ms * 1.2).contains(&waits.quantile_ms(quantile).unwrap()));
        }
        assert_eq!(Waits::default().quantile_ms(0.5), None);
    }
}
