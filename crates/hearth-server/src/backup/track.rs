//! How far a follower has come with one shard.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use hearth_replica::NodeId;
use hearth_store::state::Mirrored;

use super::source::Head;

/// The most marks that wait. Past it, the newest is moved on.
const MARKS: usize = 64;
/// A replica that stores no checkpoint for this long, while its shard goes on, is given up.
const STUCK: Duration = Duration::from_secs(12);
/// How long a shard rests after a copy has failed.
const REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Track {
    /// The newest whole copy.
    pub(super) copy: Option<Mirrored>,
    /// Whether that is from an earlier epoch, so that its index says nothing.
    is_outdated: bool,
    /// Whether its files have to be read again.
    pub(super) is_doubted: bool,
    /// The copy holds all that was saved in this epoch before then.
    pub(super) as_of: Option<SystemTime>,
    /// Indexes that the copy has yet to reach, each with a time by which no more was committed.
    marks: VecDeque<(u64, SystemTime)>,
    /// The replica to go on with.
    pub(super) source: Option<NodeId>,
    /// Whether a job is under way.
    pub(super) is_busy: bool,
    failed_at: Option<Instant>,
    /// Whether the operator was told that the shard is behind its backup.
    has_warned: bool,
}

impl Track {
    pub(super) fn new(copy: Option<Mirrored>, source: Option<NodeId>, as_of: SystemTime) -> Self {
        Self {
            copy,
            source,
            as_of: Some(as_of),
            ..Self::default()
        }
    }

    pub(super) fn begin_epoch(&mut self) {
        (self.is_outdated, self.as_of) = (true, None);
        self.marks.clear();
    }

    pub(super) fn copied(&mut self, copy: Mirrored, is_of_this_epoch: bool) {
        (self.copy, self.is_outdated) = (Some(copy), !is_of_this_epoch);
        (self.is_busy, self.failed_at) = (false, None);
        self.pass_marks();
    }

    /// Notes a job's failure, and says whether the one before had succeeded.
    pub(super) fn failed(&mut self) -> bool {
        (self.is_busy, self.source) = (false, None);
        self.failed_at.replace(Instant::now()).is_none()
    }

    /// Takes what `source` said after `asked_at`, and says whether it has something to copy.
    pub(super) fn see(&mut self, source: NodeId, head: Head, asked_at: SystemTime) -> bool {
        if self.is_outdated && head.committed == 0 && !self.is_busy {
            (self.copy, self.is_outdated) = (None, false);
        }
        if head.committed < self.index() {
            if !std::mem::replace(&mut self.has_warned, true) {
                tracing::error!(
                    shard = %head.shard,
                    "the cluster has less than its backup, so it has lost data; the backup keeps \
                     what it has, so restore it, or run `hearth cluster recover`"
                );
            }
            return false;
        }
        let is_full = self.marks.len() == MARKS;
        (self.marks).pop_back_if(|(index, _)| is_full || *index == head.committed);
        self.marks.push_back((head.committed, asked_at));
        self.pass_marks();

        let has_news = head.flushed > self.index();
        let waited = self.as_of.and_then(|at| asked_at.duration_since(at).ok());
        let is_stuck = !has_news && waited.is_none_or(|waited| waited > STUCK);
        self.source = Some(source).filter(|_| !is_stuck);
        let can_mend = self.is_doubted && self.copy.is_some() && head.flushed == self.index();
        let is_rested = self.failed_at.is_none_or(|at| at.elapsed() >= REST);
        (has_news || can_mend && head.flushed > 0) && is_rested && !self.is_busy
    }

    /// The index of the copy's checkpoint in this epoch.
    fn index(&self) -> u64 {
        let copy = self.copy.as_ref().filter(|_| !self.is_outdated);
        copy.map_or(0, |copy| copy.index)
    }

    fn pass_marks(&mut self) {
        let index = Some(self.index()).filter(|_| !self.is_outdated);
        while let Some((_, at)) = self.marks.pop_front_if(|(mark, _)| Some(*mark) <= index) {
            self.as_of = Some(at);
        }
    }
}
