//! The state machine: it turns each shard's committed commands into verdicts, entries and pages.
//!
//! It does the [`Task`]s that consensus gives out, knows nothing of Raft, and has no thread of its
//! own. [`Machine::run`] does what is quick, and leaves what waits for the disk to whoever calls
//! [`Machine::work`]. Any thread may read, and sees only what consensus has had [shown](Task::Show).

mod apply;
mod command;
mod io;
mod mend;
mod replica;
mod rounds;
mod transfer;
mod work;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use hearth_core::GroupId;
pub use hearth_store::Error;
use hearth_store::disk::Disk;
pub use hearth_store::log::Entries;
pub use hearth_store::state::{
    Ahead, Flushed as Checkpointed, Gap, GroupReader, Head, LostRows, Mend, Mending, Post,
    ProvenPages, Stamp,
};
use hearth_store::state::{Flush, Import, Shard, Store};
use parking_lot::{Mutex, RwLock};

pub use self::apply::{Helper, Pause};
pub use self::command::Command;
pub use self::io::{Applied, Budget, Digest, Listener, Outcome};
pub use self::mend::Search;
use self::replica::Replica;
use self::work::{Fate, Job, Worker};
use crate::ShardId;
use crate::consensus::Task;
use crate::consensus::term::{epoch_of, first_of};

/// The state of all of a node's data shards.
pub struct Machine {
    store: Store,
    budget: Budget,
    listener: Arc<dyn Listener>,
    replicas: RwLock<BTreeMap<ShardId, Arc<Mutex<Replica>>>>,
    /// Consensus bounds this: a transfer has few chunks under way.
    jobs: Mutex<VecDeque<(ShardId, Job)>>,
    /// The shards whose state a job is about to replace.
    parked: RwLock<BTreeSet<ShardId>>,
    /// The flushes that no round has seen yet, in order.
    frozen: Mutex<Vec<(ShardId, Flush)>>,
    /// The size of all flushes that have yet to be stored.
    frozen_bytes: AtomicUsize,
    /// Held while a job runs, so that jobs run one at a time and in order.
    worker: Mutex<Worker>,
}

impl Machine {
    /// Recovers every shard as of its last flush. `disk` is a folder of the machine's own.
    pub fn open(
        disk: Arc<dyn Disk>,
        budget: Budget,
        listener: Arc<dyn Listener>,
    ) -> Result<Self, Error> {
        let (store, shards) = Store::open(disk)?;
        let mut worker = Worker::default();
        for id in Import::unfinished(&store)? {
            worker.imports.insert(id, (Import::new(&store, id), 0));
        }
        let replica = |(id, shard)| (id, Arc::new(Mutex::new(Replica::found(id, shard))));
        Ok(Self {
            store,
            budget,
            listener,
            replicas: RwLock::new(shards.into_iter().map(replica).collect()),
            jobs: Mutex::default(),
            parked: RwLock::default(),
            frozen: Mutex::default(),
            frozen_bytes: AtomicUsize::new(0),
            worker: Mutex::new(worker),
        })
    }

    /// The flushed index of each shard that has one.
    pub fn flushed(&self) -> BTreeMap<ShardId, u64> {
        let index =
            |(id, replica): (_, Arc<Mutex<Replica>>)| (id, replica.lock().shard.head().index);
        self.all_replicas()
            .into_iter()
            .map(index)
            .filter(|&(_, index)| index > 0)
            .collect()
    }

    /// The term of each shard's last flush, or where only its epoch was stored, the first of that.
    pub fn terms(&self) -> BTreeMap<ShardId, u64> {
        let term = |head: Head| head.term.max(first_of(head.epoch));
        let shards = self.all_replicas().into_keys();
        shards.map(|id| (id, term(self.shard(id).head()))).collect()
    }

    /// Does a shard's next task. An error means that the node must stop.
    ///
    /// It waits for the disk only to read cold state, or if the shard is [parked](Self::is_parked).
    pub fn run(&self, id: ShardId, task: Task) -> Result<Outcome, Error> {
        self.run_helped(id, task, &|_| {}, &mut || {})
    }

    /// The same, and has `helper` read the cold state that a command is about to need. A long
    /// command calls `pause` now and then.
    pub fn run_helped(
        &self,
        id: ShardId,
        task: Task,
        helper: Helper,
        pause: Pause,
    ) -> Result<Outcome, Error> {
        while self.is_parked(id) {
            self.serve()?;
        }
        let replica = self.replica(id);
        let shard = replica.lock().shard.clone();
        let token = match task {
            Task::Show { token, .. } => token,
            Task::Read(token) => Some(token),
            _ => None,
        };
        match self.attempt(id, &replica, &shard, task, helper, pause) {
            Err(Error::Damaged(_)) => {
                replica.lock().report_damage(&*self.listener);
                Ok(token.map_or(Outcome::Done, Outcome::Refused))
            }
            outcome => outcome,
        }
    }

    /// Whether the shard's state is about to be replaced. Its next task may be for the new one, so a caller
    /// that has other shards to see to should hold that back.
    pub fn is_parked(&self, id: ShardId) -> bool {
        self.parked.read().contains(&id)
    }

    fn attempt(
        &self,
        id: ShardId,
        replica: &Mutex<Replica>,
        shard: &Arc<Shard>,
        task: Task,
        helper: Helper,
        pause: Pause,
    ) -> Result<Outcome, Error> {
        let is_early = matches!(task, Task::ApplyEarly { .. });
        let job = match task {
            Task::Apply { index, command } | Task::ApplyEarly { index, command } => {
                match is_early {
                    true => shard.hide_early_command(index),
                    false => shard.hide_command(index),
                }
                // A short log's posts are mostly in memory.
                let is_long = shard.log_bytes() >= self.budget.cache_bytes as u64 / 8;
                let applied = apply::apply(shard, &command, is_long.then_some(helper), pause)?;
                apply::sum_up(shard, &applied);
                let mut replica = replica.lock();
                replica.unreported = Some(index);
                replica.hidden.push_back((index, applied));
                replica.report_reached(index, &*self.listener);
                // Otherwise a flush is waiting, and the one that ends the pressure reports this.
                if !self.is_under_pressure() {
                    replica.report_applied(&*self.listener);
                }
                return Ok(Outcome::Done);
            }
            Task::Show {
                index,
                token,
                is_agreed,
            } => {
                return Ok(replica
                    .lock()
                    .show((index, is_agreed), token, &*self.listener));
            }
            Task::Commit { index } => {
                shard.note_committed(index);
                return Ok(Outcome::Done);
            }
            Task::Sum { index } => {
                replica.lock().report_reached(index, &*self.listener);
                return Ok(Outcome::Done);
            }
            Task::Read(token) => {
                return shard
                    .damage()
                    .map_or(Ok(Outcome::Read(token)), |why| Err(Error::Damaged(why)));
            }
            Task::Checkpoint { index, term } => {
                let flush = shard.freeze(index, epoch_of(term), term)?;
                self.frozen_bytes.fetch_add(flush.size_bytes(), SeqCst);
                replica.lock().report_reached(index, &*self.listener);
                self.frozen.lock().push((id, flush));
                return Ok(Outcome::Queued);
            }
            Task::Export { export, number } => Job::Export { export, number },
            Task::EndExport { export } => Job::EndExport(export),
            Task::Import {
                index,
                chunk,
                last,
                is_doubted,
                ..
            } => Job::Import {
                index,
                chunk,
                last,
                is_doubted,
            },
            Task::Weigh => Job::Weigh,
            Task::Reopen => Job::Reopen,
            Task::Rewind => Job::Rewind,
            Task::Discard => Job::Discard(Fate::Left),
            Task::MakeRoom => Job::Discard(Fate::Erased),
            Task::SetAside { log } => Job::Discard(Fate::SetAside(log)),
        };
        if job.replaces() {
            self.parked.write().insert(id);
        }
        self.jobs.lock().push_back((id, job));
        Ok(Outcome::Queued)
    }

    /// A reader of a group's state as far as this node knows it to be agreed, which may be behind.
    pub fn group(&self, shard: ShardId, group: GroupId) -> Result<GroupReader, Error> {
        self.shard(shard).group(group)
    }

    /// A reader that also sees what is committed, but no majority has confirmed. No client may be told what it reads.
    pub fn unagreed_group(&self, shard: ShardId, group: GroupId) -> Result<GroupReader, Error> {
        self.shard(shard).unagreed_group(group)
    }

    /// The groups that this node's state of a shard has.
    pub fn groups(&self, shard: ShardId) -> Result<Vec<GroupId>, Error> {
        self.shard(shard).groups()
    }

    /// The digests of each shard's newest checkpoints, oldest first, for peers to compare. A copy
    /// that is known to be damaged, or has stored results unchecked, has none.
    pub fn digests(&self) -> BTreeMap<ShardId, Vec<Digest>> {
        let digests = |(id, replica): (_, Arc<Mutex<Replica>>)| {
            let replica = replica.lock();
            let is_sound = replica.shard.flaw().or(replica.shard.damage()).is_none()
                && replica.shard.is_readable();
            (
                id,
                replica
                    .digests
                    .iter()
                    .copied()
                    .filter(|_| is_sound)
                    .collect(),
            )
        };
        self.all_replicas().into_iter().map(digests).collect()
    }

    /// Compares a shard with the digests that its other voters have just given. If a majority of
    /// all its `voters` agree on another state, this copy stops serving and is rebuilt.
    ///
    /// So is a copy in which a reader or the scrub met damage, but only when a majority is there
    /// without it, all with sound copies that are as far on. Until then it serves what it can.
    pub fn compare(&self, shard: ShardId, peers: &[&[Digest]], voters: usize) {
        let replica = self.replica(shard);
        let mut replica = replica.lock();
        if let Some(why) = replica.fault(peers, voters) {
            replica.shard.condemn(why);
            replica.report_damage(&*self.listener);
        }
    }

    fn is_under_pressure(&self) -> bool {
        self.frozen_bytes.load(SeqCst) > self.budget.frozen_bytes
    }

    fn shard(&self, id: ShardId) -> Arc<Shard> {
        self.replica(id).lock().shard.clone()
    }

    fn replica(&self, id: ShardId) -> Arc<Mutex<Replica>> {
        if let Some(replica) = self.replicas.read().get(&id) {
            return replica.clone();
        }
        let empty = || Arc::new(Mutex::new(Replica::new(id, self.store.empty_shard(id))));
        self.replicas
            .write()
            .entry(id)
            .or_insert_with(empty)
            .clone()
    }

    fn all_replicas(&self) -> BTreeMap<ShardId, Arc<Mutex<Replica>>> {
        self.replicas.read().clone()
    }
}
