//! How much of each kind of work this process has done, over all its clients.
//!
//! A name is a kind of work, and after a dot its cause: `dials.stalled`. Nothing reads a count to
//! decide anything. They show which work repeats when a system is slow, and may change with any
//! release.

use std::collections::BTreeMap;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

static LISTED: Mutex<Vec<&'static Counter>> = Mutex::new(Vec::new());

/// Adds one, or a `usize`, to the count of this name.
#[macro_export]
macro_rules! count {
    ($name:literal) => {
        $crate::count!($name, 1)
    };
    ($name:literal, $amount:expr) => {{
        static COUNTER: $crate::counts::Counter = $crate::counts::Counter::new($name);
        COUNTER.add($amount)
    }};
}

/// One place in the code that counts. Each has a cache line to itself.
#[doc(hidden)]
#[repr(align(64))]
pub struct Counter {
    name: &'static str,
    value: AtomicU64,
    listed: Once,
}

impl Counter {
    pub const fn new(name: &'static str) -> Self {
        Self {
            name,
            value: AtomicU64::new(0),
            listed: Once::new(),
        }
    }

    pub fn add(&'static self, amount: usize) {
        self.listed.call_once(|| LISTED.lock().push(self));
        self.value.fetch_add(amount as u64, Relaxed);
    }
}

/// Every count since the process began. Work that was never done may be absent.
pub fn all() -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    for counter in LISTED.lock().iter() {
        *counts.entry(counter.name).or_default() += counter.value.load(Relaxed);
    }
    counts
}
