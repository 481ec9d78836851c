//! How much longer work takes because a virtual machine's host runs something else. Only Linux says.

use crate::credit::ticks;

/// The kernel's ticks so far, on all the machine's cores.
#[derive(Clone, Copy, Default)]
pub(super) struct Ticks(ticks::Ticks);

/// Fewer busy ticks than this are too few to go by.
const LEAST_TICKS: u64 = 20;

impl Ticks {
    pub(super) fn read() -> Self {
        Self(ticks::Ticks::read(|_| true))
    }

    /// How long work has taken since the `earlier` reading, as a percentage of its processor time.
    pub(super) fn stretch_percent(self, earlier: Self) -> u64 {
        let passed = self.0.since(earlier.0);
        100 + 100 * passed.stolen / passed.busy.max(LEAST_TICKS)
    }
}

#[cfg(test)]
#[test]
fn work_takes_twice_as_long_if_the_host_takes_half_of_the_time_however_much_is_idle() {
    let read = |table| Ticks(ticks::Ticks::parse(table, |_| true));
    let earlier = read("cpu0 10 0 10 500 3 0 0 7 0 0\ncpu1 1");
    let later = read("cpu0 90 0 25 9000 80 0 5 107 0 0\n");
    assert_eq!(later.stretch_percent(earlier), 200);
    assert_eq!(read("").stretch_percent(earlier), 100);
}
