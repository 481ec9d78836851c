//! This machine's clock.

use std::time::{SystemTime, UNIX_EPOCH};

/// This machine's clock, in microseconds since 1970. It decides no order and no verdict.
pub(crate) fn now_us() -> u64 {
    let since = SystemTime::now().duration_since(UNIX_EPOCH);
    since.map_or(0, |since| since.as_micros() as u64)
}
