//! The machine's slow work: snapshots, [rounds](super::rounds) of flushes, merges and scrubbing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;
use hearth_store::state::{Arrival, Export, Import, Merges, Scrub};

use super::rounds::Due;
use super::{Error, Machine};
use crate::ShardId;

/// A round of the scrub reads from the device if the last that did began this many upkeeps ago. So a small
/// state does not keep the disk busy.
const DEEP_UPKEEPS: u32 = 16;
/// Steps of scrubbing in each upkeep, on the first round. Damage is most likely just after a start.
const FIRST_ROUND_STEPS: usize = 16;

/// Work on one shard that waits for the disk.
pub(super) enum Job {
    Export {
        export: u64,
        number: u64,
    },
    EndExport(u64),
    Import {
        index: u64,
        chunk: Bytes,
        last: bool,
        is_doubted: bool,
    },
    Discard(Fate),
    Reopen,
    Rewind,
    Weigh,
}

impl Job {
    /// Whether it may put another state in the place of the shard's.
    pub(super) fn replaces(&self) -> bool {
        matches!(
            self,
            Self::Discard(_) | Self::Reopen | Self::Rewind | Self::Import { last: true, .. }
        )
    }
}

/// What becomes of a copy that is given up.
pub(super) enum Fate {
    Erased,
    /// It is erased, and no other will take its place.
    Left,
    /// With these items of the log.
    SetAside(Bytes),
}

/// What lasts from one job to the next.
#[derive(Default)]
pub(super) struct Worker {
    pub(super) due: Due,
    /// The snapshots whose last chunks are among the jobs in hand.
    pub(super) arrivals: Vec<(ShardId, Arrival)>,
    /// The copies that are given up, and wait for room to record that.
    pub(super) discards: BTreeMap<ShardId, Fate>,
    pub(super) exports: BTreeMap<(ShardId, u64), Export>,
    /// Each with the number of upkeeps since its last chunk.
    pub(super) imports: BTreeMap<ShardId, (Import, u32)>,
    pub(super) merges: BTreeMap<ShardId, Merges>,
    /// The shards that may have layers to merge, which take turns.
    pub(super) merging: VecDeque<ShardId>,
    pub(super) scrub: Option<(ShardId, Scrub)>,
    /// Whether the scrub has been round every shard since the start.
    has_scrubbed: bool,
    /// Whether its present round reads from the device, and the upkeeps since the last such round began.
    is_deep: bool,
    upkeeps_since_deep: u32,
}

impl Machine {
    /// Does one piece of slow work, and says whether there was any. An error means that the node
    /// must stop.
    pub fn work(&self) -> Result<bool, Error> {
        Ok(self.serve()? | self.store()? || self.tidy()?)
    }

    /// The part of [that](Self::work) which a shard or a peer waits for: the jobs that are queued.
    pub fn serve(&self) -> Result<bool, Error> {
        let mut worker = self.worker.lock();
        let (queued, mut replaced) = (self.jobs.lock().len(), Vec::new());
        for _ in 0..queued {
            let Some((id, job)) = self.jobs.lock().pop_front() else {
                break;
            };
            // It has syncs of its own, so a round gets its turn before the next.
            let is_slow = matches!(job, Job::Discard(_));
            replaced.extend(job.replaces().then_some(id));
            self.run_job(&mut worker, id, job)
                .inspect_err(|_| self.give_up(&replaced))?;
            if is_slow {
                break;
            }
        }
        self.take_in_arrivals(&mut worker)
            .inspect_err(|_| self.give_up(&replaced))?;
        self.parked.write().retain(|id| !replaced.contains(id));
        Ok(queued > 0)
    }

    /// Lets nobody wait for shards whose state may be neither the old nor the new. The node is stopping.
    fn give_up(&self, replaced: &[ShardId]) {
        for id in replaced {
            self.replica(*id).lock().retire();
            self.parked.write().remove(id);
        }
    }

    /// The part that nothing waits for: a step of merging, and one of settling the redo files.
    pub fn tidy(&self) -> Result<bool, Error> {
        let mut worker = self.worker.lock();
        Ok(self.merge(&mut worker)? | self.store.settle()?)
    }

    /// Tries again what found the disk full, scrubs a little of what is stored, and logs damage
    /// that has been met. Call it about once a second. An error means that the node must stop.
    pub fn upkeep(&self) -> Result<(), Error> {
        let mut worker = self.worker.lock();
        self.keep_up_rounds(&mut worker)?;
        for (id, fate) in std::mem::take(&mut worker.discards) {
            self.discard(&mut worker, id, fate)?;
        }
        self.expire_imports(&mut worker)?;
        self.restore_deleted()?;
        let steps = if worker.has_scrubbed {
            1
        } else {
            FIRST_ROUND_STEPS
        };
        worker.upkeeps_since_deep += 1;
        (0..steps).try_for_each(|_| self.scrub(&mut worker))?;
        for replica in self.all_replicas().values() {
            let mut replica = replica.lock();
            replica.report_damage(&*self.listener);
            replica.report_mended(&*self.listener);
        }
        self.trim();
        Ok(())
    }

    /// Has each copy go on from new files, if any of its own was deleted. Call it with the worker's lock.
    fn restore_deleted(&self) -> Result<(), Error> {
        let Ok(names) = self.store.file_names() else {
            return Ok(());
        };
        self.store.outlive_deleted(&names)?;
        for replica in self.all_replicas().values() {
            let shard = replica.lock().shard.clone();
            if shard.restore_deleted(&names)? {
                replica.lock().is_mended = true;
            }
        }
        Ok(())
    }

    fn scrub(&self, worker: &mut Worker) -> Result<(), Error> {
        let stepped = worker
            .scrub
            .as_mut()
            .map(|(_, scrub)| scrub.step(self.budget.chunk_bytes));
        if unless_damaged(stepped.unwrap_or(Ok(false)))? != Some(true) {
            let passed = worker
                .scrub
                .take()
                .map_or(Unbounded, |(id, _)| Excluded(id));
            let replicas = self.all_replicas();
            let next = replicas.range((passed, Unbounded)).next();
            worker.scrub = next.map(|(id, replica)| {
                (
                    *id,
                    Scrub::new(replica.lock().shard.clone()).deep_if(worker.is_deep),
                )
            });
            worker.has_scrubbed |= next.is_none();
            if next.is_none() {
                worker.is_deep = worker.upkeeps_since_deep >= DEEP_UPKEEPS;
                if worker.is_deep {
                    worker.upkeeps_since_deep = 0;
                }
            }
        }
        Ok(())
    }

    fn merge(&self, worker: &mut Worker) -> Result<bool, Error> {
        while let Some(id) = worker.merging.pop_front() {
            if let Some(merges) = worker.merges.get_mut(&id)
                && merges.step(self.budget.chunk_bytes)?
            {
                worker.merging.push_back(id);
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn run_job(&self, worker: &mut Worker, id: ShardId, job: Job) -> Result<(), Error> {
        let done = match job {
            Job::Export { export, number } => (self.export(worker, id, (export, number)))
                .inspect_err(|_| self.replica(id).lock().renew_flaw()),
            Job::EndExport(export) => {
                worker.exports.remove(&(id, export));
                Ok(())
            }
            Job::Import {
                index,
                chunk,
                last,
                is_doubted,
            } => self.import(worker, id, (index, &chunk, last), is_doubted),
            Job::Weigh => self.weigh(worker, id),
            Job::Reopen => self.reopen(worker, id),
            Job::Rewind => self.rewind(worker, id),
            Job::Discard(fate) => self.discard(worker, id, fate),
        };
        unless_damaged(done)?;
        self.replica(id).lock().report_damage(&*self.listener);
        Ok(())
    }

    pub(super) fn trim(&self) {
        let replicas = self.all_replicas().into_values();
        let shards = replicas.map(|replica| replica.lock().shard.clone());
        self.store.trim(self.budget.cache_bytes, shards);
    }
}

/// Sets damage apart from the errors that stop a node.
pub(super) fn unless_damaged<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
