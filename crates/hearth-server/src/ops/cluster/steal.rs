//! How much longer work takes because a virtual machine's host runs something else. Only Linux says.

/// The kernel's ticks so far, on all the machine's cores.
#[derive(Clone, Copy, Default)]
pub(super) struct Ticks {
    busy: u64,
    /// Those in which a core had work, and was not run.
    stolen: u64,
}

/// Fewer busy ticks than this are too few to go by.
const LEAST_TICKS: u64 = 20;

impl Ticks {
    pub(super) fn read() -> Self {
        let table = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        Self::parse(&table).unwrap_or_default()
    }

    fn parse(table: &str) -> Option<Self> {
        let columns = table.lines().next()?.strip_prefix("cpu ")?;
        let columns = Vec::from_iter(columns.split_whitespace().map_while(|it| it.parse().ok()));
        let [user, nice, system, _idle, _io, irq, soft_irq, stolen]: [u64; 8] =
            *columns.first_chunk()?;
        let busy = user + nice + system + irq + soft_irq;
        Some(Self { busy, stolen })
    }

    /// How long work has taken since the `earlier` reading, as a percentage of its processor time.
    pub(super) fn stretch_percent(self, earlier: Self) -> u64 {
        let busy = self.busy.saturating_sub(earlier.busy).max(LEAST_TICKS);
        100 + 100 * self.stolen.saturating_sub(earlier.stolen) / busy
    }
}

#[cfg(test)]
#[test]
fn work_takes_twice_as_long_if_the_host_takes_half_of_the_time_however_much_is_idle() {
    let read = |table| Ticks::parse(table).unwrap();
    let earlier = read("cpu  10 0 10 500 3 0 0 7 0 0\ncpu0 1");
    let later = read("cpu  90 0 25 9000 80 0 5 107 0 0\n");
    assert_eq!(later.stretch_percent(earlier), 200);
    assert!(Ticks::parse("").is_none());
}
