//! How much of a transfer to ask for at a time.

use std::ops::RangeInclusive;
use std::time::Duration;

/// How long a portion should take. A break loses that much, and nothing waits longer behind it.
const TAKES: Duration = Duration::from_secs(2);
/// The most that one portion exceeds the last by.
const GROWTH: usize = 4;

/// A size, in any unit, that starts at its least and follows what the line carries.
#[derive(Clone, Debug)]
pub struct Portion {
    size: usize,
    sizes: RangeInclusive<usize>,
}

impl Portion {
    /// One that stays within `sizes`.
    pub fn new(sizes: RangeInclusive<usize>) -> Self {
        let size = *sizes.start();
        Self { size, sizes }
    }

    /// How much to ask for next.
    pub fn size(&self) -> usize {
        self.size
    }

    /// The last portion took this long.
    pub fn took(&mut self, time: Duration) {
        let fitting = (self.size as f64 * TAKES.div_duration_f64(time)) as usize;
        let size = fitting.min(self.size * GROWTH);
        self.size = size.clamp(*self.sizes.start(), *self.sizes.end());
    }
}
