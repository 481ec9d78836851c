//! Giving committed items to the machine, no faster than it takes them.

use std::collections::VecDeque;

use super::{Custody, Replica};
use crate::consensus::host::Host;
use crate::consensus::log::{Position, kind};
use crate::consensus::{Horizon, Task};

/// What a command counts for in the machine's backlog, beside its bytes.
const OVERHEAD_BYTES: usize = 128;
/// A machine lags once it takes this long to apply what is committed.
const LAG_MS: u64 = 1_000;
/// It has caught up when it takes less than this.
const CAUGHT_UP_MS: u64 = 250;
/// A machine with a checkpoint to store is stalled once it has stored nothing, of any shard, for this long.
const FLUSH_STALL_MS: u64 = 10_000;

pub(super) struct Feed {
    /// The machine has been given every task up to here, and each is committed.
    pub(super) given_index: u64,
    pub(super) flushed_index: u64,
    /// A snapshot that an earlier run in this epoch may have stored, on a volume that is away.
    pub(super) incoming: Option<(u64, Position)>,
    /// The last checkpoint given. The machine itself bounds what waits to be stored.
    checkpoint_index: u64,
    /// Since when there has always been one to store.
    checkpoint_ms: u64,
    pub(super) is_stalled: bool,
    /// The index and size of each command that is given and not yet applied.
    unapplied: VecDeque<(u64, usize)>,
    /// When the first of them became the first.
    waiting_since_ms: u64,
    /// A committed index that was not applied at the last heartbeat, and when it was first seen.
    timed: Option<(u64, u64)>,
    pub(super) lags: bool,
}

impl Feed {
    pub(super) fn new(flushed_index: u64, base_index: u64) -> Self {
        Self {
            given_index: flushed_index.max(base_index),
            flushed_index,
            incoming: None,
            checkpoint_index: 0,
            checkpoint_ms: 0,
            is_stalled: false,
            unapplied: VecDeque::new(),
            waiting_since_ms: 0,
            timed: None,
            lags: false,
        }
    }

    /// Counts a command that the machine is given, and says for how much.
    pub(super) fn note_given(&mut self, host: &mut Host, index: u64, command: &[u8]) -> usize {
        let size_bytes = command.len() + OVERHEAD_BYTES;
        host.machine_bytes += size_bytes;
        if self.unapplied.is_empty() {
            self.waiting_since_ms = host.now_ms;
        }
        self.unapplied.push_back((index, size_bytes));
        size_bytes
    }

    pub(super) fn on_applied(&mut self, host: &mut Host, index: u64) {
        while let Some((_, size_bytes)) = self.unapplied.pop_front_if(|(at, _)| *at <= index) {
            host.machine_bytes -= size_bytes;
            self.waiting_since_ms = host.now_ms;
        }
    }

    /// Goes on from a snapshot.
    pub(super) fn skip_to(&mut self, host: &mut Host, flushed_index: u64, base_index: u64) {
        self.on_applied(host, u64::MAX);
        *self = Self::new(flushed_index, base_index);
    }

    /// Times one committed item after another until it is applied. Call it at each heartbeat.
    pub(super) fn watch_lag(&mut self, commit_index: u64, host: &Host) {
        // A round has up to four syncs, each of which may take as long as a write of the log.
        let (now_ms, limit_ms) = (host.now_ms, FLUSH_STALL_MS + host.writer.exchange_ms());
        self.is_stalled = self.checkpoint_index > self.flushed_index
            && now_ms - self.checkpoint_ms.max(host.stored_ms) >= limit_ms;
        if let Some((index, since_ms)) = self.timed {
            if !self.has_applied(index) {
                self.lags |= now_ms - since_ms >= LAG_MS;
                return;
            }
            self.lags &= now_ms - since_ms >= CAUGHT_UP_MS;
        }
        self.timed = (!self.has_applied(commit_index)).then_some((commit_index, now_ms));
        self.lags &= self.timed.is_some();
    }

    pub(super) fn has_applied(&self, index: u64) -> bool {
        self.given_index >= index && self.unapplied.front().is_none_or(|(at, _)| *at > index)
    }
}

impl Replica {
    #[expect(
        clippy::expect_used,
        reason = "nothing is compacted before it is given"
    )]
    pub(super) fn feed_machine(&mut self, host: &mut Host) {
        self.settle_early(host);
        self.advance_agreement(host);
        if self.fetch.is_some() || self.custody != Custody::Whole {
            return;
        }
        // Each shard may always have one batch out, so that none starves.
        let mut room_bytes = host.config.backlog_bytes.saturating_sub(host.machine_bytes);
        if self.feed.unapplied.is_empty() {
            room_bytes = room_bytes.max(host.config.batch_bytes);
        }
        while self.feed.given_index < self.effective_index() {
            let index = self.feed.given_index + 1;
            let stub = self
                .log()
                .stub(index)
                .expect("nothing is compacted before it is given");
            if stub.kind == kind::CHECKPOINT {
                if !host.can_flush(self.shard) || !self.conclude(host) {
                    return;
                }
                if self.feed.checkpoint_index <= self.feed.flushed_index {
                    self.feed.checkpoint_ms = host.now_ms;
                }
                self.feed.checkpoint_index = index;
                let term = stub.term;
                (host.output.tasks).push((self.shard, Task::Checkpoint { index, term }));
                if self.needs_agreement() {
                    self.note_checkpoint(host, index);
                }
            } else if stub.kind == kind::COMMAND {
                if room_bytes == 0 || self.agreement.is_full() && !self.conclude(host) {
                    return;
                }
                let Some(command) = self.log().content(index).cloned() else {
                    return self.load(
                        host,
                        index,
                        self.stretch_bytes(index, host.config.batch_bytes),
                    );
                };
                room_bytes = room_bytes.saturating_sub(self.feed.note_given(host, index, &command));
                match self.needs_agreement() {
                    true => self.agreement.note_command(index),
                    false => _ = self.proposals.take(host, index),
                }
                (host.output.tasks).push((self.shard, Task::Apply { index, command }));
            }
            self.feed.given_index = index;
        }
        self.give_early(host, room_bytes);
    }

    /// The size of the items on disk from `first_index` up to the next checkpoint, or else `most_bytes`. The
    /// machine takes no more at once, and a write of the log has room for as many reads as their sizes allow.
    fn stretch_bytes(&self, first_index: u64, most_bytes: usize) -> usize {
        let stubs = (first_index..self.log().first_cached()).map_while(|at| self.log().stub(at));
        let mut stretch = stubs.take_while(|it| it.kind != kind::CHECKPOINT);
        let size_bytes = stretch.try_fold(0, |sum, it| {
            Some(sum + it.size_bytes as usize + OVERHEAD_BYTES).filter(|it| *it < most_bytes)
        });
        size_bytes.unwrap_or(most_bytes)
    }

    pub(in crate::consensus) fn last_task_index(&self) -> u64 {
        (self.log().position(self.log().last())).map_or(0, |at| at.task_index)
    }

    pub(in crate::consensus) fn has_applied_all(&self) -> bool {
        self.feed.has_applied(self.raft.raft_log.committed)
    }

    pub(in crate::consensus) fn horizon(&self) -> Option<Horizon> {
        let (feed, committed) = (&self.feed, self.raft.raft_log.committed);
        let leader_last = match self.is_leading() {
            true => self.log().last(),
            false => self.election.leader_last,
        };
        let has_said = self.leader().is_some() && leader_last > 0;
        let applied = (feed.unapplied.front()).map_or(u64::MAX, |(at, _)| at - 1);
        let applied = applied.min(feed.given_index);
        let applied = applied.min(self.agreement.hidden_after().unwrap_or(applied));
        (self.custody == Custody::Whole && self.fetch.is_none()).then(|| Horizon {
            applied,
            committed: match self.agreement.is_stuck {
                true => applied,
                false => committed,
            },
            leader_last: has_said.then_some(leader_last.max(committed)),
        })
    }

    /// How long the machine has applied nothing of what it was given.
    pub(in crate::consensus) fn machine_stuck_ms(&self, now_ms: u64) -> u64 {
        match self.feed.unapplied.is_empty() {
            true => 0,
            false => now_ms - self.feed.waiting_since_ms,
        }
    }

    /// Whether the machine is so far behind that it could not apply a new command at once.
    pub(in crate::consensus) fn is_replaying(&self, now_ms: u64) -> bool {
        let is_late = |(_, since_ms)| now_ms - since_ms >= CAUGHT_UP_MS;
        self.fetch.is_some()
            || self.feed.given_index + 1 < self.log().first_cached()
            || self.feed.timed.is_some_and(is_late)
    }
}
