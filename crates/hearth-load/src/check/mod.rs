//! Holds what clients sent and got against Hearth's five promises.
//!
//! Clients write [`Record`]s into a [`History`]. Once the cluster has settled, [`check`] reads each
//! group's final log from every node and replays it through a model of the rules. The model shares
//! the product's formats and none of its logic, so a mistake has to be made twice to go unseen.
//!
//! Groups are independent, and are checked on all cores. Edits stay on disk and logs are streamed;
//! memory holds about 150 bytes for each entry of the groups that are being checked.

mod bodies;
mod fates;
mod history;
mod log;
mod model;
mod nodes;
mod races;
mod readers;
mod record;
mod rejections;
mod replay;
mod report;
#[cfg(test)]
mod tests;
mod texts;
mod timeline;
mod trail;

use std::sync::Mutex;
use std::thread;

use hearth_core::{Entry, GroupId, Seq};

pub(crate) use self::bodies::cached_among;
pub use self::history::History;
pub use self::nodes::NodeLogs;
pub use self::record::{Record, ShownPost, View};
pub use self::report::{Property, Report, Violation};
pub use self::texts::TextCensus;
pub(crate) use self::texts::{GroupTexts, Holdings, Owner, Text};
pub use self::trail::Trail;

/// A small group's check is mostly waiting for its logs, so a small machine has more threads than cores.
const LEAST_THREADS: usize = 8;

/// The groups' final logs. It is called from several threads at once, none of them async.
pub trait Logs: Sync {
    /// The nodes to read `group` from.
    fn nodes(&self, group: GroupId) -> anyhow::Result<Vec<usize>>;
    /// Some of the entries that follow `after` on `node`, in order. None means that the log ends
    /// there, so the answer must not be a stale one.
    fn read(&self, node: usize, group: GroupId, after: Seq) -> anyhow::Result<Vec<Entry>>;
}

/// What the checker must know about a run, beyond its records.
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    /// How far apart two clients' clocks may be. Times closer than this prove no order.
    pub clock_error_us: i64,
    /// When groups had no majority.
    pub outages: Vec<Outage>,
    /// Whether the run ended with edits under way. Then logs may still grow, and the rules are replayed
    /// only up to the first entry that has no record.
    pub unsettled: bool,
    /// Whether it was stopped before its time was up. Only then does an edit need no verdict.
    pub stopped: bool,
}

/// A span in which no majority of some groups' replicas could have talked to each other.
#[derive(Clone, Debug)]
pub struct Outage {
    /// The groups, or `None` for all.
    pub groups: Option<Vec<GroupId>>,
    /// A time after the fault was complete.
    pub from_us: i64,
    /// A time before its repair began.
    pub to_us: i64,
}

/// Checks a run that has ended. An error means that the history or a log could not be read; a
/// broken promise is in the report.
pub fn check(
    history: &mut History,
    logs: &dyn Logs,
    conditions: &Conditions,
) -> anyhow::Result<Report> {
    let parts = Mutex::new(history.parts()?);
    let next_part = || parts.lock().expect("no holder panics").pop();
    let work = || {
        let mut report = Report::default();
        while let Some(mut part) = next_part() {
            for group in replay::gather(&part, &mut report)? {
                thread::scope(|scope| {
                    let log = log::Log::new(scope, logs, group.id, conditions.unsettled)?;
                    group.check(log, &mut part, conditions, &mut report)
                })?;
            }
        }
        anyhow::Ok(report)
    };
    thread::scope(|scope| {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let threads: Vec<_> = (0..cores.max(LEAST_THREADS))
            .map(|_| scope.spawn(work))
            .collect();
        let mut report = Report::default();
        for thread in threads {
            report.merge(thread.join().expect("the checker does not panic")?);
        }
        Ok(report)
    })
}
