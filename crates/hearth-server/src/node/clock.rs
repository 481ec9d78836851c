//! The time by the cluster's clocks, for all that a wrong clock here must not spoil.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::SetOnce;

/// A clock that is further than this from the host's time is wrong.
pub(crate) const WRONG_MS: u64 = 10_000;

/// A wall clock that is set from others', and between settings runs on a steady one.
pub(crate) struct Clock {
    started: Instant,
    /// The time at `started`, in milliseconds since 1970.
    started_ms: AtomicI64,
    is_set: SetOnce<()>,
}

impl Default for Clock {
    /// It starts as this machine's own.
    fn default() -> Self {
        Self {
            started: Instant::now(),
            started_ms: AtomicI64::new(own_ms() as i64),
            is_set: SetOnce::new(),
        }
    }
}

impl Clock {
    /// Sets it, in milliseconds since 1970.
    pub(crate) fn set(&self, now_ms: u64) {
        let started_ms = (now_ms as i64).saturating_sub(self.steady_ms() as i64);
        self.started_ms.store(started_ms, Relaxed);
        self.is_set.set(()).ok();
    }

    /// Waits until it has been set.
    pub(crate) async fn until_set(&self) {
        self.is_set.wait().await;
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.steady_ms().saturating_add_signed(self.setting_ms())
    }

    /// A number that changes by as much as the time leaps.
    pub(crate) fn setting_ms(&self) -> i64 {
        self.started_ms.load(Relaxed)
    }

    /// A time that never jumps.
    pub(super) fn steady_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}

/// Tells the operator when this machine's own clock turns wrong.
#[derive(Default)]
pub(super) struct Alarm {
    wrong_since: Option<Instant>,
    has_rung: bool,
}

impl Alarm {
    /// Packets that waited out a freeze tell an old time, so a difference must last a while.
    const PATIENCE: Duration = Duration::from_secs(3);

    pub(super) fn check(&mut self, time_ms: u64) {
        let off_ms = own_ms().abs_diff(time_ms);
        if off_ms <= WRONG_MS {
            *self = Self::default();
            return;
        }
        let since = *self.wrong_since.get_or_insert_with(Instant::now);
        if since.elapsed() >= Self::PATIENCE && !std::mem::replace(&mut self.has_rung, true) {
            let off_s = off_ms / 1000;
            tracing::warn!(
                off_s,
                "this machine's clock is wrong; using the other nodes'"
            );
        }
    }
}

/// This machine's own wall clock, in milliseconds since 1970.
pub(crate) fn own_ms() -> u64 {
    let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    since.as_millis() as u64
}
