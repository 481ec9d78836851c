//! The threads that run the machine: some apply commands, and one does its background work.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::GroupId;
use hearth_replica::ShardId;
use hearth_replica::consensus::Task;
use hearth_replica::machine::{Ahead, Applied, Entries, Outcome, Pause};
use parking_lot::Mutex;

use super::Node;
use super::agenda::{is_live_command, is_result};
use super::driver::{Waiter, Work};
use super::herald::Herald;
use super::pool::Pool;
use super::pressure::{Gauge, thread_time};
use super::proposal::{Addition, Fate, Origin, Replies};
use super::strangers::Strangers;
use crate::node::attest;

/// Fewer cold posts than this are not worth waking a thread to read ahead.
const AHEAD_POSTS: usize = 4;
/// Results wait at most this long for those of further live commands.
const RESULTS_WAIT: Duration = Duration::from_millis(1);
/// After a round, the disk is left to the log and the texts for this many times as long as the round waited.
const REST_SHARES: u32 = 3;
/// But for no longer than this.
const LONGEST_REST: Duration = Duration::from_secs(2);
/// How often the background thread sees to the machine's upkeep.
const UPKEEP_PERIOD: Duration = Duration::from_secs(1);

/// What all the apply threads work with.
pub(super) struct Applier {
    pub(super) node: Arc<Node>,
    pub(super) pool: Arc<Pool>,
    pub(super) herald: Arc<Herald>,
    pub(super) strangers: Arc<Strangers>,
    /// Wakes the background thread.
    pub(super) background: SyncSender<()>,
    /// Takes cold posts to the thread that reads ahead.
    pub(super) ahead: SyncSender<Arc<Ahead>>,
    /// How long each shard's last command waited to be applied.
    pub(super) queued: Mutex<HashMap<ShardId, Duration>>,
    /// The threads share these, so that a shard's fates leave in order.
    pub(super) replies: Mutex<Replies>,
}

impl Applier {
    /// Does the work that consensus hands out, until consensus stops.
    pub(super) fn run(&self) -> anyhow::Result<()> {
        let (mut gauge, machine) = (Gauge::new(&self.node.pressure), &self.node.machine);
        while self.pool.wait() {
            let (mut next, mut passed_on) = (self.pool.take(None, machine), Instant::now());
            while let Some((work, was_live)) = next {
                let began = Instant::now();
                if was_live && work.task.command().is_some() {
                    self.node.credit.note_live();
                }
                let (shard, gives_way, mut passed) = (work.shard, !is_live_command(&work), Ok(()));
                self.perform(work, &mut || {
                    if gives_way && passed.is_ok() {
                        passed = self.let_pass(shard);
                    }
                })?;
                passed?;
                gauge.note_task(began);

                next = self.pool.take(Some(shard), machine);
                let coming = next.as_ref().map(|it| &it.0);
                let is_quick = coming.is_some_and(|it| is_result(it) || is_live_command(it));
                if !is_quick || passed_on.elapsed() >= RESULTS_WAIT {
                    self.herald.pass_on_results();
                    passed_on = Instant::now();
                }
                self.send_replies_before(coming);
            }
        }
        Ok(())
    }

    /// Does what should not wait for the command that has paused in this thread's `own` shard.
    fn let_pass(&self, own: ShardId) -> anyhow::Result<()> {
        let machine = &self.node.machine;
        let mut next = self.pool.take_past(own, None, machine);
        while let Some(work) = next {
            if work.task.command().is_some() {
                self.node.credit.note_live();
            }
            let shard = work.shard;
            self.perform(work, &mut || {})?;
            next = self.pool.take_past(own, Some(shard), machine);
            self.send_replies_before(next.as_ref());
        }
        self.herald.pass_on_results();
        Ok(())
    }

    /// Results that follow each other share their messages.
    fn send_replies_before(&self, next: Option<&Work>) {
        if !next.is_some_and(is_result) {
            self.replies.lock().send(&self.node.peers);
        }
    }

    fn perform(&self, work: Work, pause: Pause) -> anyhow::Result<()> {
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
            self.queued.lock().insert(shard, handed_out.elapsed());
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
                    self.answer(shard, applied, &parts);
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
                    let mut replies = self.replies.lock();
                    (parts.iter()).for_each(|(origin, _)| replies.push(*origin, Fate::NotLeader));
                }
            }
        }
        Ok(())
    }

    /// Gives each proposal of a command its own answers.
    fn answer(&self, shard: ShardId, mut applied: Applied, parts: &[(Origin, usize)]) {
        let is_attested = parts.iter().any(|(origin, _)| origin.attest);
        let groups = applied.groups.iter().filter(|_| is_attested);
        let mut added =
            Vec::from_iter(groups.filter_map(|(id, entries)| self.addition(shard, *id, entries)));
        let queued = *self.queued.lock().entry(shard).or_default();
        let intakes = Vec::from_iter(parts.iter().map(|_| self.herald.intake(shard, &applied)));
        let (mut answers, mut replies) = (applied.answers.drain(..), self.replies.lock());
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
