//! What the write path counts for Prometheus. All else is read when it is asked for.
//!
//! Each is touched once for a batch or a live run, never once for an edit.

use std::sync::LazyLock;

use hearth_core::Answer;
use hearth_replica::ShardId;
use hearth_replica::machine::Applied;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

use crate::node::Observer;

pub(crate) static SAVED: LazyLock<Counter> = LazyLock::new(Counter::default);
pub(crate) static REJECTED: LazyLock<Counter> = LazyLock::new(Counter::default);
/// From a live run's arrival to its answers, in seconds.
pub(crate) static LIVE_WAIT: LazyLock<Histogram> = LazyLock::new(seconds);
/// One job on the write-ahead log, in seconds.
pub(crate) static LOG_WRITE: LazyLock<Histogram> = LazyLock::new(seconds);

/// From half a millisecond to 16 seconds.
fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.0005, 2.0, 16))
}

/// Counts what this node's replicas decide.
pub(crate) struct Tally;

impl Observer for Tally {
    fn applied(&self, _: ShardId, applied: &Applied) {
        let saved = applied.groups.iter().map(|(_, it)| it.entries().len());
        SAVED.inc_by(saved.sum::<usize>() as u64);
        let answers = applied.answers.iter().flatten();
        let rejected = answers.filter(|it| matches!(it, Answer::Rejected(_)));
        REJECTED.inc_by(rejected.count() as u64);
    }
}
