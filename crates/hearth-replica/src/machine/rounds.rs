//! Storing the checkpoints that are due, in rounds.
//!
//! A round has the same few syncs for any number of shards, and makes one layer of all that a shard has due.
//! So a slow disk makes rounds larger, and no more of them. Nothing but memory waits for one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::SeqCst;

use hearth_store::state::{Flush, Head, Merges};

use super::work::Worker;
use super::{Error, Machine};
use crate::ShardId;
use crate::consensus::Report;

/// A round takes no further shard once it has this many [chunks'](super::Budget::chunk_bytes) worth. Its syncs
/// are then a small part of it, and it frees no memory until it ends. A redo file is closed at the same size.
const ROUND_CHUNKS: usize = 32;
/// The open redo file is closed after this many upkeeps with no round.
const IDLE_UPKEEPS: u32 = 10;

/// The flushes that have yet to be stored.
#[derive(Default)]
pub(super) struct Due {
    flushes: BTreeMap<ShardId, Vec<Flush>>,
    /// Their shards, in turn, but for those that wait for room.
    line: VecDeque<ShardId>,
    /// The shards that have found the disk full since they were last stored.
    lacks_room: BTreeSet<ShardId>,
    upkeeps_since_round: u32,
}

impl Machine {
    /// The part of [the work](Self::work) that stores a round, if anything is due.
    pub fn store(&self) -> Result<bool, Error> {
        let worker = &mut *self.worker.lock();
        let Some(stored) = self.run_round(worker)? else {
            return Ok(false);
        };
        let has_many_layers = self.has_many_layers();
        let mut is_pressing = false;
        for id in stored {
            let new = || Merges::new(self.shard(id));
            let merges = worker.merges.entry(id).or_insert_with(new);
            if has_many_layers || merges.are_late() {
                while merges.step(self.budget.chunk_bytes)? {}
                is_pressing |= merges.has_ended();
            }
            if !worker.merging.contains(&id) {
                worker.merging.push_back(id);
            }
        }
        if is_pressing {
            self.store_together(worker, &[])?;
        }
        self.store.close_redo(self.round_bytes() as u64);
        while self.store.is_settling_late() && self.store.settle()? {}
        Ok(true)
    }

    /// Whether so much is due that a round should not be put off.
    pub fn has_much_due(&self) -> bool {
        self.frozen_bytes.load(SeqCst) >= self.round_bytes().min(self.budget.frozen_bytes / 2)
    }

    fn round_bytes(&self) -> usize {
        ROUND_CHUNKS.saturating_mul(self.budget.chunk_bytes)
    }

    /// Tries again what found the disk full, and lets an idle node settle its redo file.
    pub(super) fn keep_up_rounds(&self, worker: &mut Worker) -> Result<(), Error> {
        let due = &mut worker.due;
        due.upkeeps_since_round = due.upkeeps_since_round.saturating_add(1);
        if due.upkeeps_since_round >= IDLE_UPKEEPS || !due.lacks_room.is_empty() {
            self.store.close_redo(0);
        }
        // One by one, since there may be room for only some.
        for id in due.lacks_room.clone() {
            self.store_together(worker, &[id])?;
            if !worker.merging.contains(&id) {
                let new = || Merges::new(self.shard(id));
                worker.merges.entry(id).or_insert_with(new);
                worker.merging.push_back(id);
            }
        }
        Ok(())
    }

    fn gather(&self, due: &mut Due) {
        for (id, flush) in std::mem::take(&mut *self.frozen.lock()) {
            if !due.flushes.contains_key(&id) {
                due.line.push_back(id);
            }
            due.flushes.entry(id).or_default().push(flush);
        }
    }

    /// Gives the shards whose turn it was, if there was anything to store.
    fn run_round(&self, worker: &mut Worker) -> Result<Option<Vec<ShardId>>, Error> {
        let due = &mut worker.due;
        self.gather(due);
        let (mut ids, mut size_bytes) = (Vec::new(), 0);
        while let Some(id) = due.line.pop_front_if(|_| size_bytes < self.round_bytes()) {
            let flushes = due.flushes.get(&id).into_iter().flatten();
            size_bytes += flushes.map(Flush::size_bytes).sum::<usize>();
            ids.push(id);
        }
        if ids.is_empty() && !worker.merges.values().any(Merges::has_ended) {
            return Ok(None);
        }
        due.upkeeps_since_round = 0;
        self.store_together(worker, &ids).map(|()| Some(ids))
    }

    /// Stores the flushes of shards that are out of the line, and all merges that have ended.
    fn store_together(&self, worker: &mut Worker, ids: &[ShardId]) -> Result<(), Error> {
        let (mut round, mut written) = (self.store.round(), Vec::new());
        let mut store = || {
            for &id in ids {
                let flushes = worker.due.flushes.get(&id).map_or(&[][..], |it| it);
                let before = self.listener.before_flush(id).map_err(Error::from);
                match before.and_then(|()| round.add_flushes(flushes)) {
                    Ok(heads) => written.push((id, heads)),
                    Err(error) if error.is_disk_full() => worker.due.wait_for_room(id),
                    Err(Error::Damaged(_)) => self.give_up_flushes(&mut worker.due, id),
                    Err(error) => return Err(error),
                }
            }
            worker
                .merges
                .values_mut()
                .for_each(|it| round.add_merges(it));
            Ok(())
        };
        match store().and_then(|()| round.commit()) {
            Ok(()) => {
                for (id, heads) in written {
                    self.note_stored(&mut worker.due, id, heads);
                }
            }
            Err(error) if error.is_disk_full() => {
                (written.into_iter()).for_each(|(id, _)| worker.due.wait_for_room(id));
            }
            Err(error) => {
                (ids.iter()).for_each(|id| self.shard(*id).condemn("a flush failed"));
                return Err(error);
            }
        }
        self.trim();
        Ok(())
    }

    /// Tells everyone of a shard's first flushes, which have led to these durable `heads`.
    fn note_stored(&self, due: &mut Due, id: ShardId, heads: Vec<Head>) {
        let mut stored = due.flushes.remove(&id).unwrap_or_default();
        due.lacks_room.remove(&id);
        if stored.len() > heads.len() {
            due.flushes.insert(id, stored.split_off(heads.len()));
            due.line.push_back(id);
        }
        let (replica, shard) = (self.replica(id), self.shard(id));
        if shard.head().index == 0 {
            // The next start does this too.
            self.store.set_aside_others(&shard).ok();
        }
        let mut checkpoints = Vec::new();
        for (flush, head) in stored.iter().zip(heads) {
            checkpoints.push(flush.stored(head));
            replica.lock().note_digest();
        }
        self.release(stored);
        self.report(id, Report::Flushed(shard.head().index));
        for checkpoint in &checkpoints {
            self.listener.checkpointed(id, checkpoint);
        }
    }

    /// The next flush would be stored without the changes of one that failed.
    fn give_up_flushes(&self, due: &mut Due, id: ShardId) {
        self.shard(id).condemn("a flush failed");
        self.drop_flushes(due, id);
        self.replica(id).lock().report_damage(&*self.listener);
    }

    /// Drops the flushes of a copy that has ended. The log has all their commands.
    pub(super) fn drop_flushes(&self, due: &mut Due, id: ShardId) {
        self.gather(due);
        due.line.retain(|it| *it != id);
        due.lacks_room.remove(&id);
        self.release(due.flushes.remove(&id).unwrap_or_default());
    }

    fn has_many_layers(&self) -> bool {
        let replicas = self.all_replicas().into_values();
        let layers = replicas.map(|replica| replica.lock().shard.layer_count());
        layers.sum::<usize>() > self.budget.layers
    }

    /// Frees the memory of some flushes, and reports the commands that were held back for it.
    fn release(&self, flushes: Vec<Flush>) {
        let size_bytes = flushes.into_iter().map(|it| it.size_bytes()).sum();
        if self.frozen_bytes.fetch_sub(size_bytes, SeqCst) > self.budget.frozen_bytes {
            for replica in self.all_replicas().values() {
                let mut replica = replica.lock();
                if !self.is_under_pressure() {
                    replica.report_applied(&*self.listener);
                }
            }
        }
    }
}

impl Due {
    fn wait_for_room(&mut self, id: ShardId) {
        if self.lacks_room.insert(id) {
            tracing::warn!(shard = %id, "the disk is full; a checkpoint waits for room");
        }
    }
}
