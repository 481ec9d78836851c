//! The seconds of a run, which go to disk as they pass so that even a killed run leaves them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::clock::{Clock, Micros};
use crate::cluster::Cluster;
use crate::gauge::{Counts, Gauge, Spent, Threads};
use crate::measure::Tally;
use crate::report::Work;

/// How long a node or a relay may take to give its metrics.
const SCRAPE_LIMIT: Duration = Duration::from_secs(3);

/// Clones share one file.
#[derive(Clone)]
pub(super) struct Logbook(Arc<Mutex<Pages>>);

struct Pages {
    file: File,
    /// What each process spent in each second.
    seconds: Vec<BTreeMap<String, Spent>>,
    failure: Option<std::io::Error>,
}

impl Logbook {
    pub(super) fn create(path: &Path) -> Result<Self> {
        let file = File::create(path);
        Ok(Self(Arc::new(Mutex::new(Pages {
            file: file.with_context(|| format!("cannot write {}", path.display()))?,
            seconds: Vec::new(),
            failure: None,
        }))))
    }

    pub(super) fn spent(&self, second: usize, process: &str, spent: &Spent) {
        self.write(json!({ "second": second, "process": process, "spent": spent }));
        let seconds = &mut self.0.lock().seconds;
        seconds.resize_with(seconds.len().max(second + 1), BTreeMap::new);
        let sum = seconds[second].entry(process.to_owned()).or_default();
        sum.add(spent);
    }

    /// The verdicts that came in one second, by block, and how many submissions then had none.
    pub(super) fn verdicts(&self, second: usize, waits: Vec<(&str, Tally)>, unanswered: usize) {
        let waits = waits.into_iter().filter(|(_, waits)| waits.samples() > 0);
        let waits: BTreeMap<_, _> = waits.map(|(block, it)| (block, it.summary())).collect();
        self.write(json!({ "second": second, "verdict_ms": waits, "unanswered": unanswered }));
    }

    fn write(&self, line: Value) {
        let (line, mut pages) = (format!("{line}\n"), self.0.lock());
        if let Err(error) = pages.file.write_all(line.as_bytes()) {
            pages.failure = Some(error);
        }
    }

    /// Each second, and what kept any of them from the disk.
    pub(super) fn close(&self) -> (Vec<Work>, Option<std::io::Error>) {
        let mut pages = self.0.lock();
        let seconds = pages.seconds.drain(..).map(Work::of).collect();
        (seconds, pages.failure.take())
    }
}

/// The gauges of the coordinator, and of the nodes and relays that it started.
pub(super) struct Gauges {
    /// Each server's process id, or 0 while it is down.
    pids: Vec<Arc<AtomicU32>>,
    gauges: Vec<Gauge>,
}

impl Gauges {
    pub(super) fn start(
        cluster: Option<&Cluster>,
        logbook: &Logbook,
        clock: Clock,
        zero: Micros,
    ) -> Self {
        let tell = |name: &str| {
            let (logbook, name) = (logbook.clone(), name.to_owned());
            move |second, spent: Spent| logbook.spent(second, &name, &spent)
        };
        let mut this = Self {
            pids: Vec::new(),
            gauges: vec![Gauge::own(clock, zero, tell("coordinator"))],
        };
        for (process, address) in cluster.into_iter().flat_map(Cluster::servers) {
            let pid = Arc::new(AtomicU32::new(process.pid().unwrap_or(0)));
            // A server that is slow to give its counts must not hold up the reading of its threads.
            this.gauges.extend([
                Gauge::start(clock, zero, threads_of(&pid), tell(&process.name)),
                Gauge::start(clock, zero, counts_of(&pid, address), tell(&process.name)),
            ]);
            this.pids.push(pid);
        }
        this
    }

    /// Takes note of servers that have started again.
    pub(super) fn follow(&self, cluster: &Cluster) {
        for ((process, _), pid) in cluster.servers().zip(&self.pids) {
            pid.store(process.pid().unwrap_or(0), Relaxed);
        }
    }
}

fn threads_of(pid: &Arc<AtomicU32>) -> impl FnMut() -> Option<Spent> + use<> {
    let (pid, mut threads) = (Arc::clone(pid), Threads::default());
    move || {
        Some(Spent {
            threads: threads.advance(pid.load(Relaxed)),
            ..Spent::default()
        })
    }
}

fn counts_of(pid: &Arc<AtomicU32>, address: SocketAddr) -> impl FnMut() -> Option<Spent> + use<> {
    let config = ureq::Agent::config_builder().proxy(None);
    let agent: ureq::Agent = config.timeout_global(Some(SCRAPE_LIMIT)).build().into();
    let (pid, mut life, mut counts) = (Arc::clone(pid), 0, Counts::default());
    move || {
        let reply = agent.get(format!("http://{address}/metrics")).call();
        let page = reply.ok()?.body_mut().read_to_string().ok()?;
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
