//! What the kernel has counted of the cores' time. Only Linux says.

/// The ticks so far, on some of the machine's cores.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ticks {
    pub(crate) busy: u64,
    pub(crate) idle: u64,
    /// Those in which a virtual machine's core had work, and was not run.
    pub(crate) stolen: u64,
    /// How many cores they are of.
    pub(crate) cores: usize,
}

impl Ticks {
    /// The sum over the cores whose numbers are chosen.
    pub(crate) fn read(is_chosen: impl Fn(usize) -> bool) -> Self {
        let table = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        Self::parse(&table, is_chosen)
    }

    pub(crate) fn parse(table: &str, is_chosen: impl Fn(usize) -> bool) -> Self {
        let columns_of = |line: &str| {
            let (core, columns) = line.strip_prefix("cpu")?.split_once(' ')?;
            is_chosen(core.parse().ok()?).then_some(())?;
            let columns = columns.split_whitespace().map_while(|it| it.parse().ok());
            Vec::<u64>::from_iter(columns).first_chunk().copied()
        };
        let mut sum = Self::default();
        for [user, nice, system, idle, io, irq, soft_irq, stolen] in
            table.lines().filter_map(columns_of)
        {
            sum.busy += user + nice + system + irq + soft_irq;
            sum.idle += idle + io;
            sum.stolen += stolen;
            sum.cores += 1;
        }
        sum
    }

    /// Those that have passed since an `earlier` reading.
    pub(crate) fn since(self, earlier: Self) -> Self {
        Self {
            busy: self.busy.saturating_sub(earlier.busy),
            idle: self.idle.saturating_sub(earlier.idle),
            stolen: self.stolen.saturating_sub(earlier.stolen),
            ..self
        }
    }
}

#[cfg(test)]
#[test]
fn only_the_chosen_cores_count_and_a_wait_for_the_disk_is_idle() {
    let table = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 2 3 40 50 6 7 8 0 0\ncpu1 9 9 9 9 9 9 9 9 0 0\n\
                 cpu2 1 0 0 10 0 0 0 1 0 0\nintr 5 5 5 5 5 5 5 5 5";
    let it = Ticks::parse(table, |core| core != 1);
    assert_eq!((it.busy, it.idle, it.stolen, it.cores), (20, 100, 9, 2));
    assert_eq!(Ticks::parse("", |_| true).cores, 0);
}
