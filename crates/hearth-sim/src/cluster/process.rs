//! One running node: consensus, and stand-ins for the threads of its log and its machine.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hearth_replica::consensus::{Config, Consensus, Output, Report, Task};
use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::{Disk, MemoryDisk};
use hearth_store::wal::{Done, Job, TRACE_NAME, Wal};
use rand::Rng;

use super::oracle::Oracle;

/// What a node applies its commands to. An error stops the node.
pub trait Machine: Sized {
    /// Whether its folder may have some shards' files from one volume, and the rest from another.
    const MIXES_VOLUMES: bool = false;
    /// Whether it makes the syncs that a server would, so that each takes as long as the disk's do.
    const HAS_REAL_SYNCS: bool = false;
    /// Recovers from `disk`, and gives each intact shard's flushed index. `seed` is drawn for
    /// this start.
    fn open(disk: Arc<dyn Disk>, seed: u64) -> anyhow::Result<(Self, BTreeMap<ShardId, u64>)>;
    /// The term of each shard's last flush.
    fn terms(&self) -> BTreeMap<ShardId, u64>;
    /// Does a task, or queues it for [`Machine::work`].
    fn run(&mut self, shard: ShardId, task: Task) -> anyhow::Result<()>;
    /// Whether a shard's tasks are to be held back, until some [work](Machine::work) is done.
    fn is_parked(&self, _: ShardId) -> bool {
        false
    }
    /// Does one step of background work, if there is any.
    fn work(&mut self) -> anyhow::Result<()>;
    /// Checks all that it has stored, if it checks anything after opening.
    fn scrub(&mut self) -> anyhow::Result<()> {
        Ok(())
    }
    /// The reports since the last call.
    fn take_reports(&mut self) -> Vec<(ShardId, Report)>;
}

pub(super) struct Process<M> {
    pub(super) consensus: Consensus,
    pub(super) machine: M,
    wal: Wal,
    job: Option<(u64, Stage)>,
    pub(super) tasks: VecDeque<(ShardId, Task)>,
    /// Whether consensus has had input since its last poll.
    pub(super) has_input: bool,
    /// Whether a job waits a step for the commands that are decided early, as it does on a server that keeps up.
    awaits_votes: bool,
    has_held_job: bool,
    /// Until when the syncs of the machine's last work keep it from doing more.
    pub(super) syncs_until_ms: u64,
}

/// A crash can come before a job, during it, or between it and the news of it.
enum Stage {
    Waiting(Job),
    Finished(Done),
}

impl<M: Machine> Process<M> {
    pub(super) fn start(
        node: NodeId,
        config: Config,
        (disk, credentials, memory): (&MemoryDisk, MemoryDisk, MemoryDisk),
        oracle: &mut Oracle,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let (machine, flushed) = M::open(disk.folder("state")?, seed)?;
        let (mut consensus, mut wal) =
            Consensus::open(node, config, disk.folder("wal")?, &flushed, seed)?;
        consensus.date_state(machine.terms());
        let live = (memory.open(TRACE_NAME)).or_else(|_| memory.create(TRACE_NAME))?;
        consensus.consult_trace(
            &mut wal,
            vec![Arc::new(credentials)],
            Some(live),
            hearth_core::Hash::of(&[]),
        )?;
        oracle.start(node, &flushed, disk);
        Ok(Self {
            consensus,
            machine,
            wal,
            job: None,
            tasks: VecDeque::new(),
            has_input: true,
            awaits_votes: seed.is_multiple_of(2),
            has_held_job: false,
            syncs_until_ms: 0,
        })
    }

    pub(super) fn poll(&mut self, clock_ms: u64) -> Output {
        let may_hold = self.awaits_votes && !self.has_held_job;
        let output = self.consensus.poll_with(clock_ms, |tasks| {
            let is_early = |(_, task): &(_, Task)| matches!(task, Task::ApplyEarly { .. });
            self.has_held_job = may_hold && tasks.iter().any(is_early);
            !self.has_held_job
        });
        self.has_input |= self.has_held_job;
        output
    }

    pub(super) fn take_job(&mut self, job: Job, due_ms: u64) {
        assert!(self.job.is_none(), "consensus started two jobs at once");
        self.job = Some((due_ms, Stage::Waiting(job)));
    }

    /// Checks some more of the write-ahead log.
    pub(super) fn scrub_log(&mut self) -> anyhow::Result<()> {
        if self.wal.scrub(4 << 10)? {
            self.consensus.mend_log();
            self.has_input = true;
        }
        Ok(())
    }

    pub(super) fn step_log(
        &mut self,
        node: NodeId,
        now_ms: u64,
        oracle: &mut Oracle,
    ) -> anyhow::Result<()> {
        match self.job.take_if(|(due_ms, _)| *due_ms <= now_ms) {
            Some((_, Stage::Waiting(job))) => {
                let (changes, done) = (job.changes.clone(), self.wal.run(job)?);
                if done.refused.is_none() {
                    oracle.logged(node, &changes);
                }
                self.job = Some((now_ms, Stage::Finished(done)))
            }
            Some((_, Stage::Finished(done))) => {
                self.consensus.job_done(done);
                self.has_input = true;
            }
            None => {}
        }
        Ok(())
    }

    /// Lets the machine do some of its tasks, and background work too if it `has_disk`.
    pub(super) fn step_machine(
        &mut self,
        node: NodeId,
        has_disk: bool,
        is_harmed: bool,
        oracle: &mut Oracle,
        rng: &mut impl Rng,
    ) -> anyhow::Result<()> {
        while let Some(place) = (self.tasks.iter()).position(|it| !self.machine.is_parked(it.0))
            && rng.random_bool(0.8)
        {
            let (shard, task) = self.tasks.remove(place).expect("it was found");
            let epoch = || Some(self.consensus.status().get(&shard)?.epoch);
            oracle.task(node, shard, &task, epoch);
            self.machine.run(shard, task)?;
        }
        if has_disk && rng.random_bool(0.2) {
            self.machine.work()?;
        }
        for (shard, report) in self.machine.take_reports() {
            assert!(
                is_harmed || report != Report::Damaged,
                "node {node} found damage on a sound disk"
            );
            oracle.report(node, shard, &report);
            self.consensus.report(shard, report);
            self.has_input = true;
        }
        Ok(())
    }
}
