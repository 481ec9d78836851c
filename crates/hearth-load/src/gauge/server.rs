//! The gauge of a node or a relay, which is read from outside and lasts over all its lives.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use super::{Counts, Gauge, Spent, StealMeter, Threads, packets};
use crate::clock::{Clock, Micros};
use crate::cluster::Process;
use crate::run::outside::Locator;

/// How long a node or a relay may take to give its metrics.
const SCRAPE_LIMIT: Duration = Duration::from_secs(3);

pub(crate) struct ServerGauge {
    /// The server's process id, or 0 while it is down.
    pid: Arc<AtomicU32>,
    /// A server that is slow to give its counts must not hold up the reading of its threads.
    _gauges: [Gauge; 2],
}

impl ServerGauge {
    /// Where a server gives its metrics. Loopback needs no `token` and no `roots`.
    pub(crate) fn page(url: &str, token: &str, roots: &str) -> Locator {
        Locator::at(url, token, roots, 0, SCRAPE_LIMIT)
    }

    /// A server that has a machine to itself is charged the packets of its network `device`.
    pub(crate) fn start(
        process: &Process,
        page: Locator,
        device: Option<String>,
        clock: Clock,
        zero: Micros,
        tell: impl FnMut(usize, Spent) + Clone + Send + 'static,
    ) -> Self {
        let pid = Arc::new(AtomicU32::new(process.pid().unwrap_or(0)));
        let _gauges = [
            Gauge::start(clock, zero, from_kernel(&pid, device), tell.clone()),
            Gauge::start(clock, zero, from_metrics(&pid, page), tell),
        ];
        Self { pid, _gauges }
    }

    /// Takes note if the server has started again.
    pub(crate) fn follow(&self, process: &Process) {
        self.pid.store(process.pid().unwrap_or(0), Relaxed);
    }
}

fn from_kernel(
    pid: &Arc<AtomicU32>,
    device: Option<String>,
) -> impl FnMut() -> Option<Spent> + use<> {
    let (pid, mut threads, mut counts) = (Arc::clone(pid), Threads::default(), Counts::default());
    let mut steal = StealMeter::default();
    move || {
        let now = device.as_deref().and_then(packets::counted_by);
        Some(Spent {
            threads: threads.advance(pid.load(Relaxed)),
            counts: now.map(|now| counts.advance(now)).unwrap_or_default(),
            steal: steal.advance(pid.load(Relaxed)),
            ..Spent::default()
        })
    }
}

fn from_metrics(pid: &Arc<AtomicU32>, page: Locator) -> impl FnMut() -> Option<Spent> + use<> {
    let (pid, mut life, mut counts) = (Arc::clone(pid), 0, Counts::default());
    move || {
        let page = page.get("/metrics").ok()?;
        let now = page.lines().filter_map(|line| {
            let line = line.strip_prefix("hearth_work_total{what=\"")?;
            let (name, count) = line.split_once("\"} ")?;
            Some((name.to_owned(), count.parse().ok()?))
        });
        if std::mem::replace(&mut life, pid.load(Relaxed)) != life {
            counts = Counts::default();
        }
        Some(Spent {
            counts: counts.advance(Counts(now.collect())),
            ..Spent::default()
        })
    }
}
