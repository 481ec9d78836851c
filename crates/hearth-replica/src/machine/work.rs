//! The machine's slow work: flushes, snapshots, merges and scrubbing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use hearth_store::state::{Export, Flush, Import, Merges, Scrub};

use super::{Error, Machine};
use crate::ShardId;
use crate::consensus::Report;

/// A round of the scrub reads from the device if the last that did began this many upkeeps ago. So a small
/// state does not keep the disk busy.
const DEEP_UPKEEPS: u32 = 16;
/// Steps of scrubbing in each upkeep, on the first round. Damage is most likely just after a start.
const FIRST_ROUND_STEPS: usize = 16;

/// Work on one shard that waits for the disk.
pub(super) enum Job {
    Flush(Flush),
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
    /// The flushes that wait for room on the disk, in order.
    pub(super) flushes: BTreeMap<ShardId, VecDeque<Flush>>,
    /// The copies that are given up, and wait for room to record that.
    pub(super) discards: BTreeMap<ShardId, Fate>,
    pub(super) exports: BTreeMap<(ShardId, u64), Export>,
    /// Each with the number of upkeeps since its last chunk.
    pub(super) imports: BTreeMap<ShardId, (Import, u32)>,
    pub(super) merges: BTreeMap<ShardId, Merges>,
    /// The shards that may have layers to merge, which take turns.
    merging: VecDeque<ShardId>,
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
        let mut worker = self.worker.lock();
        Ok(self.run_job(&mut worker)? || self.merge(&mut worker)?)
    }

    /// Tries again what found the disk full, scrubs a little of what is stored, and logs damage
    /// that has been met. Call it about once a second. An error means that the node must stop.
    pub fn upkeep(&self) -> Result<(), Error> {
        let mut worker = self.worker.lock();
        for id in Vec::from_iter(worker.flushes.keys().copied()) {
            self.flush(&mut worker, id, true)?;
        }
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

    /// Returns once the first `count` jobs of the queue have run, on this thread or another.
    pub(super) fn run_jobs(&self, count: usize) -> Result<(), Error> {
        let mut worker = self.worker.lock();
        (0..count).try_for_each(|_| self.run_job(&mut worker).map(drop))
    }

    fn run_job(&self, worker: &mut Worker) -> Result<bool, Error> {
        let Some((id, job)) = self.jobs.lock().pop_front() else {
            return Ok(false);
        };
        let done = match job {
            Job::Flush(flush) => {
                worker.flushes.entry(id).or_default().push_back(flush);
                self.flush(worker, id, false)
            }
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
        Ok(true)
    }

    /// Runs a shard's flushes in order, until one finds the disk full.
    fn flush(&self, worker: &mut Worker, id: ShardId, is_retry: bool) -> Result<(), Error> {
        let mut flushes = worker.flushes.remove(&id).unwrap_or_default();
        while let Some(flush) = flushes.pop_front() {
            let is_first = flush.shard().head().index == 0;
            let before = self.listener.before_flush(id).map_err(Error::from);
            let flushed = match before.and_then(|()| flush.run()) {
                Err(error) if error.is_disk_full() => {
                    if !is_retry {
                        tracing::warn!(shard = %id, "the disk is full; a checkpoint waits for room");
                    }
                    flushes.push_front(flush);
                    worker.flushes.insert(id, flushes);
                    break;
                }
                // The next flush would be stored without this one's changes.
                flushed => flushed.inspect_err(|_| flush.shard().condemn("a flush failed")),
            };
            self.release(flush);
            let Some(flushed) = unless_damaged(flushed)? else {
                continue;
            };
            if is_first {
                // The next start does this too.
                self.store.set_aside_others(&self.shard(id)).ok();
            }
            let replica = self.replica(id);
            let mut replica = replica.lock();
            replica.note_digest();
            self.listener.report(id, Report::Flushed(flushed.index));
            drop(replica);
            self.listener.checkpointed(id, &flushed);
        }
        let new = || Merges::new(self.shard(id));
        let merges = worker.merges.entry(id).or_insert_with(new);
        while (merges.are_late() || self.has_many_layers())
            && merges.step(self.budget.chunk_bytes)?
        {}
        if !worker.merging.contains(&id) {
            worker.merging.push_back(id);
        }
        Ok(())
    }

    fn has_many_layers(&self) -> bool {
        let replicas = self.all_replicas().into_values();
        let layers = replicas.map(|replica| replica.lock().shard.layer_count());
        layers.sum::<usize>() > self.budget.layers
    }

    /// Frees a flush's memory, and reports the commands that were held back for it.
    pub(super) fn release(&self, flush: Flush) {
        let size_bytes = flush.size_bytes();
        drop(flush);
        self.trim();
        if self.frozen_bytes.fetch_sub(size_bytes, SeqCst) > self.budget.frozen_bytes {
            for replica in self.all_replicas().values() {
                let mut replica = replica.lock();
                if !self.is_under_pressure() {
                    replica.report_applied(&*self.listener);
                }
            }
        }
    }

    fn trim(&self) {
        let replicas = self.all_replicas().into_values();
        let shards = replicas.map(|replica| replica.lock().shard.clone());
        self.store.trim(self.budget.cache_bytes, shards);
    }
}

/// Sets damage apart from the errors that stop a node.
fn unless_damaged<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
