//! What consensus promises, checked on everything that it gives to any machine.
//!
//! - **One log.** An index holds the same task, after the same task, on every node and for ever.
//!   So a command that any node applied is never lost, moved or skipped.
//! - **Nothing early is seen.** A command that a machine had early counts as applied once it is said to be
//!   committed. Until then that machine shows nothing of it and gets no committed task, unless it drops it.
//! - **True answers.** A token comes back once, and with the command that it was proposed with.
//! - **Fresh reads.** A confirmed read sees all that any node had applied when it was asked for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use hearth_replica::consensus::{Refusal, Report, Task, Token};
use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::MemoryDisk;
use hearth_store::wal::Change;

use super::copies::Copies;

/// Every task that any node has had.
pub(super) type Tasks = BTreeMap<(ShardId, u64), Step>;

/// What became of a proposal or a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The command was applied at this index, or the read saw the state as of it.
    At(u64),
    /// It was refused.
    Refused(Refusal),
}

enum Request {
    Proposal(Bytes),
    /// It must see at least this index.
    Read(u64),
}

/// The index before a task, and its command, which a checkpoint lacks.
type Step = (u64, Option<Bytes>);

#[derive(Default)]
pub(super) struct Oracle {
    log: Tasks,
    pub(super) copies: Copies,
    /// The tasks that recoveries have given up. A disk from before still replays them at its start.
    given_up: BTreeSet<((ShardId, u64), Step)>,
    /// The machines that have done so. They get nothing else until their state is dropped.
    outdated: BTreeSet<(NodeId, ShardId)>,
    /// The epoch in which each shard was last recovered.
    pub(super) recovered_in: BTreeMap<ShardId, u64>,
    /// The last task that each machine has had.
    cursors: BTreeMap<(NodeId, ShardId), u64>,
    /// The commands that each has had after that, which are not yet committed.
    early: BTreeMap<(NodeId, ShardId), VecDeque<(u64, Bytes)>>,
    /// The index of each snapshot whose last chunk a machine has.
    imports: BTreeMap<(NodeId, ShardId), u64>,
    open: BTreeMap<Token, (NodeId, Request)>,
    pub(super) outcomes: BTreeMap<Token, Outcome>,
    last_token: Token,
    pub(super) snapshots: u64,
    pub(super) rewinds: u64,
}

impl Oracle {
    /// The last task of `shard` that any node has had.
    pub(super) fn head(&self, shard: ShardId) -> u64 {
        let last = self.log.range((shard, 0)..(shard, u64::MAX)).next_back();
        last.map_or(0, |((_, index), _)| *index)
    }

    pub(super) fn cursor(&self, node: NodeId, shard: ShardId) -> u64 {
        self.cursors.get(&(node, shard)).copied().unwrap_or(0)
    }

    pub(super) fn commands(&self) -> u64 {
        self.log
            .values()
            .filter(|(_, command)| command.is_some())
            .count() as u64
    }

    pub(super) fn has_open_requests(&self) -> bool {
        !self.open.is_empty()
    }

    pub(super) fn propose(&mut self, node: NodeId, command: Bytes) -> Token {
        self.request(node, Request::Proposal(command))
    }

    pub(super) fn read(&mut self, node: NodeId, shard: ShardId) -> Token {
        self.request(node, Request::Read(self.head(shard)))
    }

    fn request(&mut self, node: NodeId, request: Request) -> Token {
        self.last_token += 1;
        self.open.insert(self.last_token, (node, request));
        self.last_token
    }

    pub(super) fn close(&mut self, token: Token, outcome: Outcome) {
        self.answer(token, outcome);
    }

    fn answer(&mut self, token: Token, outcome: Outcome) -> Request {
        self.outcomes.insert(token, outcome);
        self.open.remove(&token).expect("a token came back twice").1
    }

    /// Takes back what was forgotten, and forgets what has come in its place.
    pub(super) fn swap_histories(&mut self) {
        let real = std::mem::take(&mut self.given_up);
        let first = |shard| real.iter().map(|it| it.0).find(|(of, _)| *of == shard);
        self.forget_after(|shard| first(shard).map_or(u64::MAX, |(_, index)| index - 1));
        self.log.extend(real);
    }

    /// Forgets all after each shard's index in `heads`, as the operator has accepted its loss.
    pub(super) fn forget_after(&mut self, heads: impl Fn(ShardId) -> u64) {
        let lost = self
            .log
            .extract_if(.., |(shard, index), _| *index > heads(*shard));
        self.given_up.extend(lost);
    }

    pub(super) fn stop(&mut self, node: NodeId) {
        self.open.retain(|_, (asked, _)| *asked != node);
        self.cursors.retain(|(of, _), _| *of != node);
        self.early.retain(|(of, _), _| *of != node);
        self.imports.retain(|(of, _), _| *of != node);
        self.outdated.retain(|(of, _)| *of != node);
    }

    pub(super) fn start(
        &mut self,
        node: NodeId,
        flushed: &BTreeMap<ShardId, u64>,
        disk: &MemoryDisk,
    ) {
        self.copies.find(node, flushed, disk);
        self.cursors.extend(
            flushed
                .iter()
                .map(|(shard, index)| ((node, *shard), *index)),
        );
    }

    pub(super) fn logged(&mut self, node: NodeId, changes: &[Change]) {
        for change in changes {
            self.copies.logged(node, change, &self.log);
        }
    }

    /// `epoch` gives that of the node's log of the shard, if it still has one.
    pub(super) fn task(
        &mut self,
        node: NodeId,
        shard: ShardId,
        task: &Task,
        epoch: impl Fn() -> Option<u64>,
    ) {
        let cursor = self.cursor(node, shard);
        let early = self.early.entry((node, shard)).or_default();
        if let (Task::Show { index, .. }, Some((first, _))) = (task, early.front()) {
            assert!(index < first, "node {node} showed what is not committed");
        }
        let (index, command) = match task {
            Task::ApplyEarly { index, command } => {
                return early.push_back((*index, command.clone()));
            }
            Task::Commit { index: last } => {
                let count = early.partition_point(|(index, _)| index <= last);
                for (index, command) in Vec::from_iter(early.drain(..count)) {
                    self.step(node, shard, (index, Some(command)), &epoch);
                }
                return assert_eq!(self.cursor(node, shard), *last);
            }
            Task::Rewind => return self.rewinds += 1,
            Task::Apply { index, command } => (*index, Some(command.clone())),
            Task::Show {
                index,
                token: Some(token),
                ..
            } => {
                let (request, place) = (self.answer(*token, Outcome::At(*index)), (shard, *index));
                let given_up = self.given_up.iter().filter(|it| it.0 == place);
                let mut steps = given_up.map(|it| &it.1).chain(self.log.get(&place));
                let is_its = match request {
                    Request::Proposal(sent) => steps.any(|it| it.1.as_ref() == Some(&sent)),
                    _ => false,
                };
                return assert!(
                    is_its,
                    "node {node} answered a proposal with another's outcome"
                );
            }
            Task::Checkpoint { index, .. } => (*index, None),
            Task::Read(token) => {
                let request = self.answer(*token, Outcome::At(cursor));
                let is_fresh = matches!(request, Request::Read(head) if cursor >= head);
                return assert!(
                    is_fresh && !self.outdated.contains(&(node, shard)),
                    "node {node} confirmed a stale read of shard {shard}"
                );
            }
            Task::Import {
                index, last: true, ..
            } => {
                self.imports.insert((node, shard), *index);
                return;
            }
            Task::Discard | Task::MakeRoom | Task::SetAside { .. } => {
                early.clear();
                self.cursors.remove(&(node, shard));
                self.outdated.remove(&(node, shard));
                return;
            }
            Task::Import { .. }
            | Task::Export { .. }
            | Task::EndExport { .. }
            | Task::Show { .. }
            | Task::Sum { .. }
            | Task::Reopen
            | Task::Weigh => {
                return;
            }
        };
        assert!(
            early.is_empty(),
            "node {node} went on from a command that is not committed"
        );
        self.step(node, shard, (index, command), &epoch);
    }

    /// Checks a machine's next committed task.
    fn step(
        &mut self,
        node: NodeId,
        shard: ShardId,
        (index, command): (u64, Option<Bytes>),
        epoch: impl Fn() -> Option<u64>,
    ) {
        let cursor = self.cursor(node, shard);
        let step = (cursor, command);
        // What an old disk replays may happen to begin where the new log ends. It is no part of that.
        let is_old = |recovered_in: &u64| epoch().is_some_and(|it| it < *recovered_in);
        let is_one_log = match self.log.get(&(shard, index)) {
            Some(known) => *known == step,
            None if self.recovered_in.get(&shard).is_some_and(is_old) => false,
            None => cursor == self.head(shard) && index > cursor,
        };
        let is_one_log = is_one_log && !self.outdated.contains(&(node, shard));
        if !is_one_log && self.given_up.contains(&((shard, index), step.clone())) {
            self.outdated.insert((node, shard));
            self.cursors.insert((node, shard), index);
            return;
        }
        assert!(
            is_one_log,
            "node {node} forked shard {shard} at {index}, after {cursor}"
        );
        self.log.insert((shard, index), step);
        self.cursors.insert((node, shard), index);
    }

    pub(super) fn report(&mut self, node: NodeId, shard: ShardId, report: &Report) {
        if let Report::Imported { next } = report
            && let Some(index) = self.imports.remove(&(node, shard))
            && next.is_some()
        {
            self.cursors.insert((node, shard), index);
            self.early.remove(&(node, shard));
            self.snapshots += 1;
            self.copies.stored(node, shard, index, &self.log);
        }
        match *report {
            Report::Flushed(index) => self.copies.stored(node, shard, index, &self.log),
            Report::Discarded => self.copies.stored(node, shard, 0, &self.log),
            Report::Reopened(Some(index)) => {
                self.early.remove(&(node, shard));
                self.cursors.insert((node, shard), index);
            }
            _ => {}
        }
    }
}
