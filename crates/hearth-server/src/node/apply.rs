//! The threads that run the machine: some apply commands, and one does its background work.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, TryRecvError};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::GroupId;
use hearth_replica::ShardId;
use hearth_replica::consensus::Task;
use hearth_replica::machine::{Ahead, Applied, Entries, Outcome, Pause};

use super::Node;
use super::agenda::{Agenda, is_live_command};
use super::driver::{Waiter, Work};
use super::herald::Herald;
use super::pressure::{Gauge, thread_time};
use super::proposal::{Addition, Fate, Origin, Replies};
use super::strangers::Strangers;
use crate::node::attest;

/// Fewer cold posts than this are not worth waking a thread to read ahead.
const AHEAD_POSTS: usize = 4;
/// Results wait at most this long for those of further live commands.
const RESULTS_WAIT: Duration = Duration::from_millis(1);
/// How often a thread that holds back a parked shard's tasks looks whether it may go on.
const PARKED_PERIOD: Duration = Duration::from_millis(2);
/// After a round, the disk is left to the log and the texts for this many times as long as the round waited.
const REST_SHARES: u32 = 3;
/// But for no longer than this.
const LONGEST_REST: Duration = Duration::from_secs(2);
/// How often the background thread sees to the machine's upkeep.
const UPKEEP_PERIOD: Duration = Duration::from_secs(1);

pub(super) struct Applier {
    pub(super) node: Arc<Node>,
    pub(super) herald: Arc<Herald>,
    pub(super) strangers: Arc<Strangers>,
    /// Wakes the background thread.
    pub(super) background: SyncSender<()>,
    /// Takes cold posts to the thread that reads ahead.
    pub(super) ahead: SyncSender<Arc<Ahead>>,
    /// How long each shard's last command waited to be applied.
    pub(super) queued: RefCell<HashMap<ShardId, Duration>>,
    /// The tasks of each shard whose state is being replaced, in order.
    pub(super) held: RefCell<BTreeMap<ShardId, VecDeque<Work>>>,
}

impl Applier {
    /// Does the work that consensus hands out, until consensus stops.
    pub(super) fn run(&self, work: Receiver<Vec<Work>>) -> anyhow::Result<()> {
        let (mut agenda, mut replies) = (Agenda::default(), Replies::default());
        let (mut gauge, mut passed_on) = (Gauge::new(&self.node.pressure), Instant::now());
        loop {
            self.resume_parked(&mut replies)?;
            let arrived = match agenda.is_empty() {
                true if self.held.borrow().is_empty() => work.recv().map_err(TryRecvError::from),
                true => work
                    .recv_timeout(PARKED_PERIOD)
                    .or_else(|_| work.try_recv()),
                false => work.try_recv(),
            };
            let now = Instant::now();
            match arrived {
                Ok(batch) => {
                    if agenda.is_empty() {
                        passed_on = now;
                    }
                    let more = work.try_iter().flatten();
                    batch
                        .into_iter()
                        .chain(more)
                        .for_each(|work| agenda.push(work));
                }
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
            let Some((next, was_live)) = agenda.pop() else {
                continue;
            };
            if was_live && next.task.command().is_some() {
                self.node.credit.note_live();
            }
            let (shard, gives_way, mut passed) = (next.shard, !is_live_command(&next), Ok(()));
            self.perform(next, &mut replies, &mut || {
                if gives_way && passed.is_ok() {
                    work.try_iter().flatten().for_each(|work| agenda.push(work));
                    passed = self.let_pass(&mut agenda, shard);
                }
            })?;
            passed?;
            gauge.note_task(now);

            if !agenda.is_quick_next() || passed_on.elapsed() >= RESULTS_WAIT {
                self.herald.pass_on_results();
                passed_on = Instant::now();
            }
            if !agenda.has_results() {
                replies.send(&self.node.peers);
            }
        }
    }

    /// Does what should not wait for the command that has paused in `busy`.
    fn let_pass(&self, agenda: &mut Agenda, busy: ShardId) -> anyhow::Result<()> {
        let mut replies = Replies::default();
        while let Some(next) = agenda.pop_past(busy) {
            if next.task.command().is_some() {
                self.node.credit.note_live();
            }
            self.perform(next, &mut replies, &mut || {})?;
            if !agenda.has_results() {
                replies.send(&self.node.peers);
            }
        }
        self.herald.pass_on_results();
        Ok(())
    }

    /// Does the tasks that were held back, of the shards that have their new state.
    fn resume_parked(&self, replies: &mut Replies) -> anyhow::Result<()> {
        let is_free = |shard: &ShardId, _: &mut _| !self.node.machine.is_parked(*shard);
        let free = Vec::from_iter(self.held.borrow_mut().extract_if(.., is_free));
        for (_, tasks) in free {
            (tasks.into_iter()).try_for_each(|work| self.perform(work, replies, &mut || {}))?;
            self.herald.pass_on_results();
            replies.send(&self.node.peers);
        }
        Ok(())
    }

    fn perform(&self, work: Work, replies: &mut Replies, pause: Pause) -> anyhow::Result<()> {
        if self.held.borrow().contains_key(&work.shard) || self.node.machine.is_parked(work.shard) {
            let mut held = self.held.borrow_mut();
            held.entry(work.shard).or_default().push_back(work);
            return Ok(());
        }
        let began = is_live_command(&work).then(thread_time);
        let Work {
            shard,
            task,
            waiter,
            handed_out,
        } = work;
        if matches!(task, Task::Rewind) {
            hearth_client::count!("shards_rewound");
        }
        if task.command().is_some() {
            self.queued.borrow_mut().insert(shard, handed_out.elapsed());
        }
        let helper = |ahead: &Arc<Ahead>| {
            if ahead.post_count() >= AHEAD_POSTS {
                self.ahead.try_send(ahead.clone()).ok();
            }
        };
        let outcome = (self.node.machine).run_helped(shard, task, &helper, pause)?;
        if let Some(took) = began.map(|at| thread_time().saturating_sub(at)) {
            self.herald
                .announce(|observer| observer.decided(shard, took));
        }
        match (outcome, waiter) {
            (Outcome::Applied(applied), waiter) => {
                self.herald
                    .announce(|observer| observer.applied(shard, &applied));
                self.strangers
                    .charge(shard, applied.strangers, waiter.is_some());
                if let Some(Waiter::Proposals(parts, grant)) = waiter {
                    drop(grant);
                    self.answer(shard, applied, &parts, replies);
                }
            }
            (Outcome::Unchecked(applied), None) => {
                self.herald
                    .announce(|observer| observer.replayed(shard, &applied));
            }
            (Outcome::Read(_), Some(Waiter::Read(reader))) => {
                self.herald.announce(|observer| observer.confirmed(shard));
                reader.send(Ok(())).ok();
            }
            (outcome, waiter) => {
                if matches!(outcome, Outcome::Queued) {
                    self.background.try_send(()).ok();
                }
                // The replica is being rebuilt, so the answers must come from another.
                if let Some(Waiter::Proposals(parts, _)) = waiter {
                    (parts.iter()).for_each(|(origin, _)| replies.push(*origin, Fate::NotLeader));
                }
            }
        }
        Ok(())
    }

    /// Gives each proposal of a command its own answers.
    fn answer(
        &self,
        shard: ShardId,
        mut applied: Applied,
        parts: &[(Origin, usize)],
        replies: &mut Replies,
    ) {
        let is_attested = parts.iter().any(|(origin, _)| origin.attest);
        let groups = applied.groups.iter().filter(|_| is_attested);
        let mut added =
            Vec::from_iter(groups.filter_map(|(id, entries)| self.addition(shard, *id, entries)));
        let queued = *self.queued.borrow_mut().entry(shard).or_default();
        let intakes = Vec::from_iter(parts.iter().map(|_| self.herald.intake(shard, &applied)));
        let mut answers = applied.answers.drain(..);
        for ((&(origin, runs), intake), place) in parts.iter().zip(intakes).zip(1..) {
            let added = match origin.attest {
                true if place == parts.len() => std::mem::take(&mut added),
                true => added.clone(),
                false => Vec::new(),
            };
            let answers = answers.by_ref().take(runs).collect();
            replies.push(origin, Fate::Applied(answers, queued, added, intake));
        }
    }

    /// If the group cannot be read, the senders ask for their proof later.
    fn addition(&self, shard: ShardId, id: GroupId, entries: &Entries) -> Option<Addition> {
        let group = self.node.machine.group(shard, id).ok()?;
        let readers = attest::readers(&group, 0, attest::PUSHED_CLOSINGS).ok()?;
        let mut origins = Vec::new();
        for entry in entries.entries() {
            origins.extend(
                attest::origin(&group, entry)
                    .ok()?
                    .map(|it| (entry.seq, it)),
            );
        }
        Some(Addition {
            origins,
            group: id,
            times: Addition::times_of(entries.entries()),
            closings: attest::named(&group, &readers).ok()?,
            base: attest::base(&group, self.node.epoch()).ok()?,
            readers,
            signed: Default::default(),
        })
    }
}

/// Flushes, merges and moves snapshots, until the apply threads stop.
pub(super) fn work_in_background(node: &Node, wakes: Receiver<()>) -> anyhow::Result<()> {
    let machine = &node.machine;
    let (mut upkeep_at, mut round_at) = (Instant::now(), Instant::now());
    loop {
        if Instant::now() >= upkeep_at {
            machine.upkeep()?;
            upkeep_at = Instant::now() + UPKEEP_PERIOD;
        }
        let mut has_worked = machine.serve()?;
        let (began, used) = (Instant::now(), thread_time());
        let is_resting = began < round_at && !machine.has_much_due();
        if !is_resting && machine.store()? {
            let waited = (began.elapsed()).saturating_sub(thread_time().saturating_sub(used));
            round_at = Instant::now() + (waited * REST_SHARES).min(LONGEST_REST);
            has_worked = true;
        }
        has_worked |= machine.tidy()?;
        let rest_until = match (has_worked, is_resting) {
            (true, _) => Instant::now(),
            (false, true) => upkeep_at.min(round_at),
            (false, false) => upkeep_at,
        };
        let woken = wakes.recv_timeout(rest_until.saturating_duration_since(Instant::now()));
        if woken == Err(RecvTimeoutError::Disconnected) {
            return Ok(());
        }
    }
}
