//! Sending and receiving snapshots, and replacing a shard's state.

use hearth_store::state::{Arrival, Export, Import, Shard};

use super::replica::Replica;
use super::work::{Fate, Worker};
use super::{Error, Machine};
use crate::ShardId;
use crate::consensus::Report;

/// What has come of a snapshot is dropped after this many upkeeps with no more of it.
const IDLE_UPKEEPS: u32 = 600;
/// Less than one part in this many of a chunk is sooner fetched again than synced.
const UNSYNCED_PARTS: usize = 4;

impl Machine {
    /// A snapshot of a shard's newest flush, if this node has one that is agreed. It waits for the
    /// slow work that is under way.
    pub fn snapshot(&self, id: ShardId) -> Option<Export> {
        let _no_flush = self.worker.lock();
        let replica = self.replicas.read().get(&id).cloned()?;
        let shard = replica.lock().shard.clone();
        // Before its first flush a shard has no files, and reading them would count as a flaw.
        (shard.head().index > 0 && shard.is_readable()).then(|| Export::new(shard))
    }

    pub(super) fn export(
        &self,
        worker: &mut Worker,
        id: ShardId,
        (export, number): (u64, u64),
    ) -> Result<(), Error> {
        let begun = worker.exports.remove(&(id, export));
        let mut snapshot = begun.map_or_else(|| Export::new(self.shard(id)).with_holes(), Ok)?;
        let (chunk, last) = snapshot.chunk(number, self.budget.chunk_bytes)?;
        let index = snapshot.index();
        if !last {
            worker.exports.insert((id, export), snapshot);
        }
        let report = Report::Exported {
            export,
            index,
            chunk,
            last,
        };
        self.report(id, report);
        Ok(())
    }

    pub(super) fn import(
        &self,
        worker: &mut Worker,
        id: ShardId,
        (index, chunk, last): (u64, &[u8], bool),
        is_doubted: bool,
    ) -> Result<(), Error> {
        let begun = worker.imports.remove(&id).map(|(import, _)| import);
        let mut import = begun.unwrap_or_else(|| Import::new(&self.store, id));
        let mut taken = match last {
            true => import.end(index, chunk).map(|()| 0),
            false => import.take(index, chunk).and_then(|next| {
                import.sync_past((self.budget.chunk_bytes / UNSYNCED_PARTS) as u64)?;
                Ok(next)
            }),
        };
        if last && taken.is_ok() {
            let old = self.shard(id);
            let shown = match is_doubted {
                true => old.last_entries(),
                false => Vec::new(),
            };
            match self.listener.before_replace(id) {
                Ok(()) => {
                    let arrival = Arrival {
                        import,
                        index,
                        old,
                        shown,
                    };
                    worker.arrivals.push((id, arrival));
                    return Ok(());
                }
                Err(error) => taken = Err(error.into()),
            }
        }
        worker.imports.insert(id, (import, 0));
        self.report_imported(id, taken)
    }

    /// Puts the snapshots that have come whole in the place of their shards' states.
    pub(super) fn take_in_arrivals(&self, worker: &mut Worker) -> Result<(), Error> {
        let (ids, arrivals): (Vec<_>, Vec<_>) = worker.arrivals.drain(..).unzip();
        if ids.is_empty() {
            return Ok(());
        }
        let mut all_taken = match self.store.take_in(&arrivals) {
            Err(error) if error.is_disk_full() => Vec::new().into_iter(),
            taken => taken?.into_iter(),
        };
        for id in ids {
            let no_room = || Err(Error::Io(std::io::ErrorKind::StorageFull.into()));
            let taken = all_taken.next().unwrap_or_else(no_room);
            match taken.and_then(|new| self.go_on_from(worker, id, new, false)) {
                Err(Error::Damaged(Import::FORKED)) => self.report(id, Report::Forked),
                taken => {
                    worker.imports.insert(id, (Import::new(&self.store, id), 0));
                    self.report_imported(id, taken.map(|()| 0))?;
                }
            }
            self.replica(id).lock().report_damage(&*self.listener);
        }
        Ok(())
    }

    fn report_imported(&self, id: ShardId, taken: Result<u64, Error>) -> Result<(), Error> {
        let next = match taken {
            Err(Error::Damaged(_)) => None,
            Err(error) if error.is_disk_full() => None,
            taken => Some(taken?),
        };
        self.report(id, Report::Imported { next });
        Ok(())
    }

    pub(super) fn weigh(&self, worker: &Worker, id: ShardId) -> Result<(), Error> {
        let (old, import) = (self.shard(id), worker.imports.get(&id));
        let gain_bytes = import.map_or(Ok(0), |(import, _)| import.gain_bytes(&old))?;
        self.report(id, Report::Weighed(gain_bytes));
        Ok(())
    }

    /// Drops the parts of snapshots that nobody has gone on with.
    pub(super) fn expire_imports(&self, worker: &mut Worker) -> Result<(), Error> {
        let is_idle = |_: &_, (_, idle): &mut (Import, u32)| {
            *idle += 1;
            *idle >= IDLE_UPKEEPS
        };
        let mut expired = worker.imports.extract_if(.., is_idle);
        Ok(expired.try_for_each(|(_, (import, _))| import.abandon())?)
    }

    pub(super) fn discard(
        &self,
        worker: &mut Worker,
        id: ShardId,
        fate: Fate,
    ) -> Result<(), Error> {
        self.replica(id).lock().retire();
        let replaced = self.replace(worker, id, |old| {
            match &fate {
                Fate::Erased => self.store.discard(old)?,
                Fate::Left => {
                    self.listener.before_leave(id)?;
                    self.store.discard(old)?;
                }
                Fate::SetAside(items) => self.store.set_aside(old, items)?,
            }
            Ok(self.store.empty_shard(id))
        });
        match replaced {
            Ok(()) => self.report(id, Report::Discarded),
            Err(error) if error.is_disk_full() => drop(worker.discards.insert(id, fate)),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub(super) fn reopen(&self, worker: &mut Worker, id: ShardId) -> Result<(), Error> {
        let is_mended = std::mem::take(&mut self.replica(id).lock().is_mended);
        let lacking = self.replica(id).lock().lacking.clone();
        let is_rewinding = self.replica(id).lock().is_rewinding;
        let reopen = |old: &Shard| {
            let new = self.store.reopen(old).inspect(Shard::hide_stored)?;
            if is_rewinding {
                new.hide_until_level_with(old);
            }
            Ok(new)
        };
        let reopened = is_mended.then(|| self.replace(worker, id, reopen));
        let index = match reopened {
            Some(Ok(())) => Some(self.shard(id).head().index),
            Some(Err(error @ Error::Io(_))) if !error.is_disk_full() => return Err(error),
            _ => None,
        };
        self.replica(id).lock().lacking = lacking;
        self.report(id, Report::Reopened(index));
        Ok(())
    }

    pub(super) fn rewind(&self, worker: &mut Worker, id: ShardId) -> Result<(), Error> {
        let replica = self.replica(id);
        let mut replica = replica.lock();
        // A copy that is damaged too is reopened only once it is mended.
        if replica.shard.damage().is_none() {
            replica.retire();
            (replica.is_mended, replica.is_rewinding) = (true, true);
        }
        drop(replica);
        self.reopen(worker, id)
    }

    /// Puts what `new` makes in the place of a shard's state.
    fn replace(
        &self,
        worker: &mut Worker,
        id: ShardId,
        new: impl FnOnce(&Shard) -> Result<Shard, Error>,
    ) -> Result<(), Error> {
        let is_rewinding = std::mem::take(&mut self.replica(id).lock().is_rewinding);
        match is_rewinding {
            true => self.listener.rewinding(id),
            false => self.listener.before_replace(id)?,
        }
        let new = new(&self.shard(id))?;
        self.go_on_from(worker, id, new, is_rewinding)
    }

    /// Lets go of all that belongs to a shard's old state, now that `new` has its place on the disk.
    fn go_on_from(
        &self,
        worker: &mut Worker,
        id: ShardId,
        new: Shard,
        is_rewinding: bool,
    ) -> Result<(), Error> {
        let new = Replica::new(id, new);
        // The old copy is gone, so no error here can be waited out.
        new.shard
            .review_dead_ends()
            .map_err(std::io::Error::other)?;
        *self.replica(id).lock() = new;
        worker.exports.retain(|&(exported, _), _| exported != id);
        worker.discards.remove(&id);
        worker.merges.remove(&id);
        worker.scrub.take_if(|(scrubbed, _)| *scrubbed == id);
        self.drop_flushes(&mut worker.due, id);
        match is_rewinding {
            true => self.listener.rewinding(id),
            false => self.listener.replaced(id),
        }
        Ok(())
    }

    pub(super) fn report(&self, id: ShardId, report: Report) {
        let replica = self.replica(id);
        let _in_order = replica.lock();
        self.listener.report(id, report);
    }
}
