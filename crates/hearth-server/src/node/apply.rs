//! The threads that run the machine: one applies commands, and one does its background work.

use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use hearth_replica::ShardId;
use hearth_replica::consensus::Report;
use hearth_replica::machine::{Checkpointed, Listener, Outcome};
use parking_lot::RwLock;
use tokio::sync::mpsc::UnboundedSender;

use super::driver::{Input, Waiter, Work};
use super::proposal::{Fate, Replies};
use super::strangers::Strangers;
use super::{Node, Observer};

/// How often the background thread sees to the machine's upkeep.
const UPKEEP_PERIOD: Duration = Duration::from_secs(1);

/// Passes the machine's news on to consensus and to the observers.
pub(super) struct Herald {
    pub(super) inputs: UnboundedSender<Input>,
    /// Weak, because observers hold the node, which holds this.
    pub(super) observers: RwLock<Vec<Weak<dyn Observer>>>,
}

impl Herald {
    fn tell(&self, news: impl Fn(&dyn Observer) -> io::Result<()>) -> io::Result<()> {
        let observers = self.observers.read();
        let mut observers = observers.iter().filter_map(Weak::upgrade);
        observers.try_for_each(|observer| news(&*observer))
    }

    fn announce(&self, news: impl Fn(&dyn Observer)) {
        let observers = self.observers.read();
        let observers = observers.iter().filter_map(Weak::upgrade);
        observers.for_each(|observer| news(&*observer));
    }
}

impl Listener for Herald {
    fn report(&self, shard: ShardId, report: Report) {
        self.inputs.send(Input::Report(shard, report)).ok();
    }

    fn before_flush(&self, shard: ShardId) -> io::Result<()> {
        self.tell(|observer| observer.before_flush(shard))
    }

    fn before_replace(&self, shard: ShardId) -> io::Result<()> {
        self.tell(|observer| observer.before_replace(shard))
    }

    fn checkpointed(&self, shard: ShardId, checkpointed: &Checkpointed) {
        self.announce(|observer| observer.checkpointed(shard, checkpointed));
    }

    fn replaced(&self, shard: ShardId) {
        self.announce(|observer| observer.replaced(shard));
    }
}

pub(super) struct Applier {
    pub(super) node: Arc<Node>,
    pub(super) herald: Arc<Herald>,
    pub(super) strangers: Arc<Strangers>,
    /// Wakes the background thread.
    pub(super) background: SyncSender<()>,
}

impl Applier {
    /// Does the work that consensus hands out, until consensus stops.
    pub(super) fn run(&self, work: Receiver<Vec<Work>>) -> anyhow::Result<()> {
        let mut replies = Replies::default();
        for batch in work {
            for work in batch {
                self.perform(work, &mut replies)?;
            }
            replies.send(&self.node.peers);
        }
        Ok(())
    }

    fn perform(&self, work: Work, replies: &mut Replies) -> anyhow::Result<()> {
        let Work {
            shard,
            task,
            waiter,
        } = work;
        match (self.node.machine.run(shard, task)?, waiter) {
            (Outcome::Applied(applied), waiter) => {
                self.herald
                    .announce(|observer| observer.applied(shard, &applied));
                self.strangers.charge(shard, applied.strangers);
                if let Some(Waiter::Proposal(origin)) = waiter {
                    replies.push(origin, Fate::Applied(applied.answers));
                }
            }
            (Outcome::Read(_), Some(Waiter::Read(reader))) => drop(reader.send(Ok(()))),
            (outcome, waiter) => {
                if matches!(outcome, Outcome::Queued) {
                    self.background.try_send(()).ok();
                }
                // The replica is being rebuilt, so the answers must come from another.
                if let Some(Waiter::Proposal(origin)) = waiter {
                    replies.push(origin, Fate::NotLeader);
                }
            }
        }
        Ok(())
    }
}

/// Flushes, moves snapshots and sweeps, until the apply thread stops.
pub(super) fn work_in_background(node: &Node, wakes: Receiver<()>) -> anyhow::Result<()> {
    let mut upkeep_at = Instant::now();
    loop {
        if Instant::now() >= upkeep_at {
            node.machine.upkeep()?;
            upkeep_at = Instant::now() + UPKEEP_PERIOD;
        }
        let rest_until = if node.machine.work()? {
            Instant::now()
        } else {
            upkeep_at
        };
        let woken = wakes.recv_timeout(rest_until.saturating_duration_since(Instant::now()));
        if woken == Err(RecvTimeoutError::Disconnected) {
            return Ok(());
        }
    }
}
