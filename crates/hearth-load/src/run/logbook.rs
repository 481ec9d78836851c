//! The seconds of a run, which go to disk as they pass so that even a killed run leaves them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::clock::{Clock, Micros};
use crate::cluster::{Cluster, Process};
use crate::gauge::{Gauge, ServerGauge, Spent};
use crate::measure::Tally;
use crate::report::Work;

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
    _own: Gauge,
    servers: Vec<ServerGauge>,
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
        let gauge = |(process, address): (&Process, _)| {
            let (page, tell) = (
                ServerGauge::page(&format!("http://{address}"), "", ""),
                tell(&process.name),
            );
            ServerGauge::start(process, page, None, clock, zero, tell)
        };
        let servers = cluster.into_iter().flat_map(Cluster::servers);
        Self {
            _own: Gauge::own(clock, zero, tell("coordinator")),
            servers: servers.map(gauge).collect(),
        }
    }

    /// Takes note of servers that have started again.
    pub(super) fn follow(&self, cluster: &Cluster) {
        for ((process, _), gauge) in cluster.servers().zip(&self.servers) {
            gauge.follow(process);
        }
    }
}
