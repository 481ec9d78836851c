//! The machine's news, on its way to consensus and to the node's observers.

use std::io;
use std::sync::Weak;

use hearth_replica::ShardId;
use hearth_replica::consensus::Report;
use hearth_replica::machine::{Applied, Checkpointed, Listener};
use parking_lot::{Mutex, RwLock};
use tokio::sync::mpsc::UnboundedSender;

use super::Observer;
use super::driver::Input;
use super::proposal::Intake;

#[derive(Default)]
struct Reports {
    all: Vec<(ShardId, Report)>,
    /// Whether any is of results, and has not woken consensus.
    has_results: bool,
    /// Whether consensus is about to come back by itself.
    is_hushed: bool,
}

pub(super) struct Herald {
    inputs: UnboundedSender<Input>,
    /// Consensus takes these at each poll.
    reports: Mutex<Reports>,
    /// Weak, because observers hold the node, which holds this.
    pub(super) observers: RwLock<Vec<Weak<dyn Observer>>>,
}

impl Herald {
    pub(super) fn new(inputs: UnboundedSender<Input>) -> Self {
        Self {
            inputs,
            reports: Default::default(),
            observers: Default::default(),
        }
    }

    /// If the caller `will_return` in a moment, results do not wake it meanwhile.
    pub(super) fn take_reports(&self, will_return: bool) -> Vec<(ShardId, Report)> {
        let mut reports = self.reports.lock();
        (reports.has_results, reports.is_hushed) = (false, will_return);
        std::mem::take(&mut reports.all)
    }

    /// Has consensus take the results that the machine has reached. An apply thread calls this once for many.
    pub(super) fn pass_on_results(&self) {
        let mut reports = self.reports.lock();
        if std::mem::take(&mut reports.has_results) && !reports.is_hushed {
            drop(reports);
            self.wake_consensus();
        }
    }

    /// Has consensus take the reports now.
    fn wake_consensus(&self) {
        self.inputs.send(Input::Reported).ok();
    }

    fn tell(&self, news: impl Fn(&dyn Observer) -> io::Result<()>) -> io::Result<()> {
        let observers = self.observers.read();
        let mut observers = observers.iter().filter_map(Weak::upgrade);
        observers.try_for_each(|observer| news(&*observer))
    }

    pub(super) fn intake(&self, shard: ShardId, applied: &Applied) -> Option<Intake> {
        let observers = self.observers.read();
        (observers.iter()).find_map(|observer| observer.upgrade()?.intake(shard, applied))
    }

    pub(super) fn announce(&self, news: impl Fn(&dyn Observer)) {
        let observers = self.observers.read();
        let observers = observers.iter().filter_map(Weak::upgrade);
        observers.for_each(|observer| news(&*observer));
    }
}

impl Listener for Herald {
    fn report(&self, shard: ShardId, report: Report) {
        // No answer waits for these, so they are seldom worth waking a thread for.
        let can_wait = matches!(report, Report::Applied(_) | Report::Shown(_));
        let is_result = matches!(report, Report::Reached(_));
        let mut reports = self.reports.lock();
        reports.has_results |= is_result;
        reports.all.push((shard, report));
        drop(reports);
        if !can_wait && !is_result {
            self.wake_consensus();
        }
    }

    fn before_flush(&self, shard: ShardId) -> io::Result<()> {
        self.tell(|observer| observer.before_flush(shard))
    }

    fn before_replace(&self, shard: ShardId) -> io::Result<()> {
        self.tell(|observer| observer.before_replace(shard))
    }

    fn before_leave(&self, shard: ShardId) -> io::Result<()> {
        self.tell(|observer| observer.before_leave(shard))
    }

    fn checkpointed(&self, shard: ShardId, checkpointed: &Checkpointed) {
        self.announce(|observer| observer.checkpointed(shard, checkpointed));
    }

    fn rewinding(&self, shard: ShardId) {
        self.announce(|observer| observer.rewinding(shard));
    }

    fn replaced(&self, shard: ShardId) {
        self.announce(|observer| observer.replaced(shard));
    }
}
