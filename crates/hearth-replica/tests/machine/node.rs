//! A machine on storage in memory, driven as consensus would drive it.

use std::sync::Arc;

use bytes::Bytes;
use hearth_replica::ShardId;
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Applied, Budget, Error, Listener, Machine, Outcome};
use hearth_store::disk::{Disk, MemoryDisk};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::model::Model;

pub(crate) const SHARD: ShardId = ShardId(5);
/// So small that nearly everything is read from storage.
pub(crate) const TIGHT: Budget = Budget {
    cache_bytes: 0,
    frozen_bytes: usize::MAX,
    chunk_bytes: 8 << 10,
    layers: usize::MAX,
};

#[derive(Default)]
pub(crate) struct Reports(Mutex<Vec<Report>>, Mutex<String>);

impl Listener for Reports {
    fn report(&self, _: ShardId, report: Report) {
        match report {
            Report::Reached(mark) => *self.1.lock() = mark.hash.to_string(),
            Report::Shown(_) => {}
            report => self.0.lock().push(report),
        }
    }
}

/// Says that a majority has the same results up to `index`.
pub(crate) fn agreed(index: u64) -> Task {
    Task::Show {
        index,
        token: None,
        is_agreed: true,
    }
}

/// The model's n-th command has index `2n + 1`, and the checkpoint after it `2n + 2`.
pub(crate) struct Node {
    pub(crate) machine: Machine,
    pub(crate) disk: Arc<MemoryDisk>,
    reports: Arc<Reports>,
    /// How many of the model's commands are applied.
    pub(crate) applied: usize,
}

impl Node {
    pub(crate) fn new(budget: Budget) -> Self {
        Self::open(Arc::default(), budget)
    }

    /// A node that has applied and flushed all of `model`.
    pub(crate) fn with(model: &Model) -> Self {
        let mut node = Self::new(TIGHT);
        node.catch_up(model);
        node.flush().unwrap();
        node
    }

    fn open(disk: Arc<MemoryDisk>, budget: Budget) -> Self {
        let reports = Arc::<Reports>::default();
        let machine = Machine::open(disk.clone(), budget, reports.clone()).unwrap();
        let applied = machine
            .flushed()
            .get(&SHARD)
            .map_or(0, |index| *index as usize / 2);
        machine.run(SHARD, agreed(2 * applied as u64)).unwrap();
        Self {
            machine,
            disk,
            reports,
            applied,
        }
    }

    /// Cuts the power, mends the storage, and starts again.
    pub(crate) fn crash(self, seed: u64) -> Self {
        drop(self.machine);
        self.disk.fail_after(None);
        self.disk.lose_power(&mut SmallRng::seed_from_u64(seed));
        Self::open(self.disk, TIGHT)
    }

    pub(crate) fn apply(&self, index: u64, command: Bytes) -> Applied {
        self.machine
            .run(SHARD, Task::Apply { index, command })
            .unwrap();
        match self.machine.run(SHARD, agreed(index)).unwrap() {
            Outcome::Applied(applied) => applied,
            outcome => panic!("{outcome:?}"),
        }
    }

    /// Applies the commands that are new to this node, and checks their answers and entries.
    pub(crate) fn catch_up(&mut self, model: &Model) {
        for (command, answers) in &model.commands[self.applied..] {
            let applied = self.apply(2 * self.applied as u64 + 1, command.clone());
            assert_eq!(applied.answers, *answers);
            for (group, entries) in applied.groups {
                for entry in entries.entries() {
                    assert_eq!(*entry, model.groups[&group].entries[entry.seq as usize - 1]);
                }
            }
            self.applied += 1;
        }
    }

    pub(crate) fn freeze(&self) {
        let index = 2 * self.applied as u64;
        self.machine
            .run(SHARD, Task::Checkpoint { index, term: 0 })
            .unwrap();
    }

    pub(crate) fn flush(&self) -> Result<(), Error> {
        self.freeze();
        self.work()
    }

    pub(crate) fn work(&self) -> Result<(), Error> {
        while self.machine.work()? {}
        Ok(())
    }

    /// Does a task with all the work that follows from it, and returns its report.
    pub(crate) fn ask(&self, task: Task) -> Result<Report, Error> {
        self.reports();
        self.machine.run(SHARD, task)?;
        self.work()?;
        let reports = self.reports().into_iter().rev();
        let answer = reports.min_by_key(|report| matches!(report, Report::Flawed(_)));
        if let Some(Report::Reopened(Some(index))) = answer {
            self.machine.run(SHARD, agreed(index))?;
        }
        Ok(answer.expect("a report"))
    }

    /// The reports since the last call.
    pub(crate) fn reports(&self) -> Vec<Report> {
        std::mem::take(&mut self.reports.0.lock())
    }

    /// The sum of all commands' results.
    pub(crate) fn last_sum(&self) -> String {
        self.reports.1.lock().clone()
    }

    /// The names of its files with this extension.
    pub(crate) fn files(&self, kind: &str) -> Vec<String> {
        let paths = self.disk.paths().into_iter();
        paths.filter(|path| path.ends_with(kind)).collect()
    }

    /// Leaves only this much room on its disk.
    pub(crate) fn set_free_bytes(&self, free_bytes: u64) {
        self.disk.set_capacity_bytes(u64::MAX);
        let used_bytes = u64::MAX - self.disk.free_bytes().unwrap();
        self.disk.set_capacity_bytes(used_bytes + free_bytes);
    }
}
