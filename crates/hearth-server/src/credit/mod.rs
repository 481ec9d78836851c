//! The node's one [`Scheduler`], with the clocks and the lock that it lacks.

mod neighbours;
pub(crate) mod ticks;

use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_credit::{Class, Grant, Scheduler};
use hearth_replica::ShardId;
use parking_lot::{Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};

use self::neighbours::Neighbours;
use crate::strain::Strain;

/// What each class of work that can wait may do now.
pub(crate) struct Credit {
    start: Instant,
    scheduler: Mutex<Scheduler>,
    neighbours: Mutex<Neighbours>,
    /// When each shard last had a live edit, as far as this node has seen.
    live_shards: Mutex<HashMap<ShardId, Instant>>,
    pub(crate) strain: Strain,
}

impl Default for Credit {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            start: Instant::now(),
            scheduler: Scheduler::new(cores, time_on(ClockId::ProcessCPUTime)).into(),
            neighbours: Neighbours::new(cores).into(),
            live_shards: Mutex::default(),
            strain: Strain::default(),
        }
    }
}

impl Credit {
    fn current(&self) -> MutexGuard<'_, Scheduler> {
        // Live edits take the scheduler's lock, so the kernel is not asked under it.
        let taken = self.neighbours.try_lock().and_then(|mut it| it.look());
        let mut scheduler = self.scheduler.lock();
        taken.into_iter().for_each(|it| scheduler.note_taken(it));
        scheduler.note_network(self.strain.share());
        scheduler.advance(self.start.elapsed(), || time_on(ClockId::ProcessCPUTime));
        scheduler
    }

    /// The node is applying a live edit.
    pub(crate) fn note_live(&self) {
        self.scheduler.lock().note_live(self.start.elapsed());
    }

    /// A live edit for `shard` is being proposed or applied here.
    pub(crate) fn note_live_shard(&self, shard: ShardId) {
        self.live_shards.lock().insert(shard, Instant::now());
    }

    pub(crate) fn live_shards(&self) -> HashMap<ShardId, Instant> {
        self.live_shards.lock().clone()
    }

    /// Takes how much longer than usual the replicas have needed for a live edit.
    pub(crate) fn note_lateness(&self, late: Duration) {
        (self.scheduler.lock()).note_lateness(self.start.elapsed(), late);
    }

    /// Which queued edits may be let in now. Ask only while some are waiting.
    pub(crate) fn grant_edits(&self) -> Grant {
        self.current().grant_edits()
    }

    /// Counts this many queued edits as let in.
    pub(crate) fn charge_edits(&self, edits: usize) {
        self.scheduler.lock().charge_edits(edits);
    }

    pub(crate) fn allows(&self, class: Class) -> bool {
        self.current().wait(class).is_none()
    }

    /// Blocks this thread until `class` is in credit.
    pub(crate) fn wait_for(&self, class: Class) {
        let wait = || self.current().wait(class);
        while let Some(wait) = wait() {
            hearth_client::count!("waits_for_credit");
            std::thread::sleep(wait);
        }
    }

    /// Does `work`, and charges `class` for the processor time that it took. It then pauses if the network is short of room.
    pub(crate) fn spend(&self, class: Class, work: impl FnOnce()) {
        let before = time_on(ClockId::ThreadCPUTime);
        work();
        let cost = time_on(ClockId::ThreadCPUTime).saturating_sub(before);
        let mut scheduler = self.current();
        scheduler.charge(class, cost);
        let pause = scheduler.pause_after(class);
        drop(scheduler);
        pause.into_iter().for_each(std::thread::sleep);
    }
}

fn time_on(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}
