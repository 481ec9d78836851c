//! The run's clock: microseconds that every process of the tool reads alike.
//!
//! On one machine all processes share the system's monotonic clock. A worker on another host
//! measures its distance from the coordinator's clock, and adds it.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// A moment on the run's clock, or a span between two, in microseconds.
pub(crate) type Micros = i64;

/// One second.
pub(crate) const SECOND: Micros = 1_000_000;

/// One millisecond.
pub(crate) const MILLISECOND: Micros = 1_000;

/// A moment that never comes.
pub(crate) const NEVER: Micros = Micros::MAX;

/// Converts a workload's seconds.
pub(crate) fn seconds(value: f64) -> Micros {
    (value * SECOND as f64).round() as Micros
}

/// Converts a span, counting a negative one as nothing.
pub(crate) fn duration(span: Micros) -> Duration {
    Duration::from_micros(span.max(0) as u64)
}

/// Reads the coordinator's clock.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Clock {
    /// What to add to this host's monotonic clock.
    pub(crate) offset: Micros,
}

impl Clock {
    pub(crate) fn now(self) -> Micros {
        let time = clock_gettime(ClockId::Monotonic);
        time.tv_sec * SECOND + time.tv_nsec / 1000 + self.offset
    }

    /// The system's time at `moment`, in seconds since 1970.
    pub(crate) fn unix_s(self, moment: Micros) -> f64 {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        now.as_secs_f64() + (moment - self.now()) as f64 / 1e6
    }

    /// How long until `moment`.
    pub(crate) fn until(self, moment: Micros) -> Duration {
        duration(moment.saturating_sub(self.now()))
    }

    pub(crate) async fn sleep_until(self, moment: Micros) {
        match moment {
            NEVER => std::future::pending().await,
            _ if moment <= self.now() => {}
            _ => tokio::time::sleep(self.until(moment)).await,
        }
    }
}
