//! The real machine on a simulated disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hearth_replica::ShardId;
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{self, Applied, Budget, Listener, Outcome};
use hearth_store::disk::Disk;
use parking_lot::Mutex;

/// The machine's upkeep runs once in this many steps of background work.
const UPKEEP_STEPS: u64 = 100;
/// Enough steps of upkeep to scrub all that a run stores.
const SCRUB_STEPS: usize = 1_000;
/// The budgets of layers that a start draws from. With the first, merges follow every flush at once,
/// and with the last they keep to the background, as on most servers.
const LAYERS: [usize; 4] = [0, 8, 32, usize::MAX];

/// A node's machine, and what its commands have done since that was last collected.
pub struct Server {
    /// Set it to have the machine decide as a bug would make it: what it applies is this function
    /// of each command.
    pub bend: Option<fn(&Bytes) -> Bytes>,
    /// The commands up to this index are left as they are.
    pub bend_after: u64,
    /// The machine.
    pub machine: machine::Machine,
    pub(super) applied: Vec<Applied>,
    reports: Arc<Reports>,
    steps: u64,
}

#[derive(Default)]
struct Reports(Mutex<Vec<(ShardId, Report)>>);

impl Listener for Reports {
    fn report(&self, shard: ShardId, report: Report) {
        self.0.lock().push((shard, report));
    }
}

impl crate::Machine for Server {
    const HAS_REAL_SYNCS: bool = true;

    fn open(disk: Arc<dyn Disk>, seed: u64) -> anyhow::Result<(Self, BTreeMap<ShardId, u64>)> {
        let budget = Budget {
            cache_bytes: 32 << 10,
            frozen_bytes: 16 << 10,
            chunk_bytes: 8 << 10,
            layers: LAYERS[seed as usize % LAYERS.len()],
        };
        let reports = Arc::new(Reports::default());
        let machine = machine::Machine::open(disk.folder("state")?, budget, reports.clone())?;
        let flushed = machine.flushed();
        Ok((
            Self {
                bend: None,
                bend_after: 0,
                machine,
                applied: Vec::new(),
                reports,
                steps: 0,
            },
            flushed,
        ))
    }

    fn terms(&self) -> BTreeMap<ShardId, u64> {
        self.machine.terms()
    }

    fn run(&mut self, shard: ShardId, mut task: Task) -> anyhow::Result<()> {
        if let (Task::Apply { index, command } | Task::ApplyEarly { index, command }, Some(bend)) =
            (&mut task, self.bend)
            && *index > self.bend_after
        {
            *command = bend(command);
        }
        match (self.machine).run_helped(shard, task, &|ahead| ahead.read(), &mut || {})? {
            Outcome::Applied(applied) => self.applied.push(applied),
            // Nobody is told of these, but a sound machine's belong to the one log too.
            Outcome::Unchecked(applied) if self.bend.is_none() => self.applied.push(applied),
            _ => {}
        }
        Ok(())
    }

    fn is_parked(&self, shard: ShardId) -> bool {
        self.machine.is_parked(shard)
    }

    fn work(&mut self) -> anyhow::Result<()> {
        self.steps += 1;
        self.machine.work()?;
        if self.steps.is_multiple_of(UPKEEP_STEPS) {
            self.machine.upkeep()?;
        }
        Ok(())
    }

    fn scrub(&mut self) -> anyhow::Result<()> {
        Ok((0..SCRUB_STEPS).try_for_each(|_| self.machine.upkeep())?)
    }

    fn take_reports(&mut self) -> Vec<(ShardId, Report)> {
        std::mem::take(&mut self.reports.0.lock())
    }
}
