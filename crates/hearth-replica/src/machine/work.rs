//! The machine's slow work: flushes, snapshots, sweeping and scrubbing.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use hearth_store::state::{Export, Flush, Import, Scrub, Shard};

use super::replica::Replica;
use super::{Error, Machine};
use crate::ShardId;
use crate::consensus::Report;

/// Steps of scrubbing in each upkeep, on the first round. Damage is most likely just after a start.
const FIRST_ROUND_STEPS: usize = 16;

/// Work on one shard that waits for the disk.
pub(super) enum Job {
    Flush(Flush),
    Export(u64),
    EndExport(u64),
    Import {
        index: u64,
        chunk: Bytes,
        first: bool,
        last: bool,
    },
    Discard,
}

/// What lasts from one job to the next.
#[derive(Default)]
pub(super) struct Worker {
    exports: BTreeMap<(ShardId, u64), Export>,
    imports: BTreeMap<ShardId, Import>,
    scrub: Option<(ShardId, Scrub)>,
    /// Whether the scrub has been round every shard since the start.
    has_scrubbed: bool,
}

impl Machine {
    /// Does one piece of slow work, and says whether there was any. An error means that the node
    /// must stop.
    pub fn work(&self) -> Result<bool, Error> {
        let mut worker = self.worker.lock();
        Ok(self.run_job(&mut worker)? || self.store.sweep()?)
    }

    /// Scrubs a little of what is stored, and logs damage that has been met. Call it about
    /// once a second. An error means that the node must stop.
    pub fn upkeep(&self) -> Result<(), Error> {
        let mut worker = self.worker.lock();
        let steps = if worker.has_scrubbed {
            1
        } else {
            FIRST_ROUND_STEPS
        };
        (0..steps).try_for_each(|_| self.scrub(&mut worker))?;
        for replica in self.all_replicas().values() {
            replica.lock().report_damage(&*self.listener);
        }
        self.trim();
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
            worker.scrub =
                next.map(|(id, replica)| (*id, Scrub::new(replica.lock().shard.clone())));
            worker.has_scrubbed |= next.is_none();
        }
        Ok(())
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
            Job::Flush(flush) => self.flush(id, flush),
            Job::Export(export) => self.export(worker, id, export),
            Job::EndExport(export) => {
                worker.exports.remove(&(id, export));
                Ok(())
            }
            Job::Import {
                index,
                chunk,
                first,
                last,
            } => {
                if first {
                    self.abandon_import(worker, id)?;
                    worker.imports.insert(id, Import::new(&self.store, index));
                }
                self.import(worker, id, &chunk, last)
            }
            Job::Discard => self.discard(worker, id),
        };
        if unless_damaged(done)?.is_none() {
            self.replica(id).lock().report_damage(&*self.listener);
        }
        Ok(true)
    }

    fn flush(&self, id: ShardId, flush: Flush) -> Result<(), Error> {
        let size_bytes = flush.size_bytes();
        if let Err(error) = self.listener.before_flush(id) {
            flush.shard().condemn("a flush failed");
            return Err(error.into());
        }
        let flushed = flush.run();
        self.trim();
        let frozen_bytes = self.frozen_bytes.fetch_sub(size_bytes, SeqCst);
        if frozen_bytes > self.budget.frozen_bytes {
            for replica in self.all_replicas().values() {
                let mut replica = replica.lock();
                if !self.is_under_pressure() {
                    replica.report_applied(&*self.listener);
                }
            }
        }
        let flushed = flushed?;
        let replica = self.replica(id);
        let mut replica = replica.lock();
        replica.note_digest();
        self.listener.report(id, Report::Flushed(flushed.index));
        drop(replica);
        self.listener.checkpointed(id, &flushed);
        Ok(())
    }

    fn trim(&self) {
        let replicas = self.all_replicas().into_values();
        let shards = replicas.map(|replica| replica.lock().shard.clone());
        self.store.trim(self.budget.cache_bytes, shards);
    }

    fn export(&self, worker: &mut Worker, id: ShardId, export: u64) -> Result<(), Error> {
        let replica = self.replica(id);
        let begun = worker.exports.remove(&(id, export));
        let mut snapshot = begun.unwrap_or_else(|| Export::new(replica.lock().shard.clone()));
        let (chunk, last) = snapshot.next_chunk(self.budget.chunk_bytes)?;
        let index = snapshot.index();
        if !last {
            worker.exports.insert((id, export), snapshot);
        }
        self.report(
            id,
            Report::Exported {
                export,
                index,
                chunk,
                last,
            },
        );
        Ok(())
    }

    fn import(
        &self,
        worker: &mut Worker,
        id: ShardId,
        chunk: &[u8],
        last: bool,
    ) -> Result<(), Error> {
        let taken = worker.imports.get_mut(&id).map(|import| import.take(chunk));
        let mut accepted = taken.map_or(Ok(None), unless_damaged)?.is_some();
        if !accepted {
            self.abandon_import(worker, id)?;
        } else if last && let Some(import) = worker.imports.remove(&id) {
            let finish = |old: &Shard| import.finish(&self.store, old);
            accepted = unless_damaged(self.replace(worker, id, finish))?.is_some();
        }
        self.report(id, Report::Imported { accepted });
        Ok(())
    }

    fn abandon_import(&self, worker: &mut Worker, id: ShardId) -> Result<(), Error> {
        let import = worker.imports.remove(&id);
        Ok(import.map_or(Ok(()), |import| import.abandon(&self.store))?)
    }

    fn discard(&self, worker: &mut Worker, id: ShardId) -> Result<(), Error> {
        self.abandon_import(worker, id)?;
        self.replace(worker, id, |old| {
            self.store.discard(old)?;
            Ok(self.store.empty_shard(id))
        })?;
        self.report(id, Report::Discarded);
        Ok(())
    }

    /// Puts what `new` makes in the place of a shard's state.
    fn replace(
        &self,
        worker: &mut Worker,
        id: ShardId,
        new: impl FnOnce(&Shard) -> Result<Shard, Error>,
    ) -> Result<(), Error> {
        self.listener.before_replace(id)?;
        let replica = self.replica(id);
        let old = replica.lock().shard.clone();
        let new = Replica::new(id, new(&old)?);
        *replica.lock() = new;
        worker.exports.retain(|&(exported, _), _| exported != id);
        self.listener.replaced(id);
        Ok(())
    }

    fn report(&self, id: ShardId, report: Report) {
        let replica = self.replica(id);
        let _in_order = replica.lock();
        self.listener.report(id, report);
    }
}

/// Sets damage apart from the errors that stop a node.
fn unless_damaged<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
