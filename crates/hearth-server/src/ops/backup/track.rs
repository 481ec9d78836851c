//! How far a follower has come with one shard.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use hearth_replica::{NodeId, ShardId};
use hearth_store::state::Mirrored;

use super::copy::{Copied, Job};
use super::folder::{Folder, Whole};
use super::source::Head;
use super::stamps::{Stamp, Stamps};
use crate::ops::admin::AdminClient;

/// The most marks that wait. Past it, the newest is moved on.
const MARKS: usize = 64;
/// A replica that stores no checkpoint for this long, while its shard goes on, is given up.
const STUCK: Duration = Duration::from_secs(12);
/// How long a shard rests after a copy has failed.
const REST: Duration = Duration::from_secs(1);
/// How often an idle shard is held against its copy, since another history can have the same index.
const COMPARE_PERIOD: Duration = Duration::from_secs(30);
pub(super) const OTHER_HISTORY: &str = "lacks edits that the backup has, so the cluster has lost \
    data; the backup keeps what it has and takes no more, so restore it, or run `hearth cluster recover`";

#[derive(Default)]
pub(super) struct Track {
    /// The newest whole copy.
    pub(super) copy: Option<Mirrored>,
    /// Whether that is from an earlier epoch, so that its index says nothing.
    is_outdated: bool,
    /// Whether its files have to be read again.
    pub(super) is_doubted: bool,
    stamps: Stamps,
    /// When the shard was last held against it, unless the cluster has been out of sight since.
    compared_at: Option<Instant>,
    /// Whether the shard lacks some of it, in the same epoch.
    pub(super) is_estranged: bool,
    /// Whether it lacks some of the copy in the index, which is from an earlier epoch.
    pub(super) has_lost: bool,
    /// The copy holds all that was saved in this epoch before then.
    pub(super) as_of: Option<SystemTime>,
    /// Indexes that the copy has yet to reach, each with a time by which no more was committed.
    marks: VecDeque<(u64, SystemTime)>,
    /// The replica to go on with.
    pub(super) source: Option<NodeId>,
    /// Whether a job is under way.
    pub(super) is_busy: bool,
    failed_at: Option<Instant>,
}

impl Track {
    /// Files that have not changed since the index was written are trusted until the scrub comes.
    pub(super) fn open(folder: &Folder, shard: ShardId, whole: &Whole) -> Self {
        let (copy, mut stamps) = (whole.copies.get(&shard), Stamps::default());
        let changed = |path: &_| Stamp::of(path).map(|it| it.changed);
        for (path, _) in copy.iter().flat_map(|copy| folder.files(shard, copy)) {
            if changed(&path) <= changed(&folder.index_path()) {
                stamps.note(path);
            }
        }
        let is_timed = folder.given_up().is_ok_and(|it| !it.contains(&shard.0));
        Self {
            copy: copy.cloned(),
            stamps,
            source: whole.sources.get(&shard).copied(),
            as_of: is_timed.then_some(whole.as_of),
            ..Self::default()
        }
    }

    /// Doubts the newest copy if a file of it has changed. Says whether `indexed` is on the disk.
    pub(super) fn inspect(
        &mut self,
        folder: &Folder,
        shard: ShardId,
        indexed: Option<&Mirrored>,
    ) -> bool {
        let is_intact = |copy: &Mirrored| {
            (0..)
                .zip(folder.files(shard, copy))
                .all(|(place, (path, size_bytes))| {
                    // A job adds to the log, which comes first.
                    let is_growing = place == 0 && self.is_busy;
                    Stamp::of(&path).is_some_and(|it| it.size_bytes >= size_bytes)
                        && (is_growing || self.stamps.is_unchanged(&path))
                })
        };
        let older = indexed.filter(|it| Some(*it) != self.copy.as_ref());
        let is_older_intact = older.is_none_or(is_intact);
        if !self.is_doubted && !self.copy.as_ref().is_none_or(is_intact) {
            tracing::warn!(%shard, "files have changed in the backup; reading them again");
            self.is_doubted = true;
        }
        indexed.is_none() || is_older_intact && !self.is_doubted
    }

    pub(super) fn lose_sight(&mut self) {
        self.compared_at = None;
    }

    pub(super) fn begin_epoch(&mut self) {
        (self.is_outdated, self.is_estranged, self.as_of) = (true, false, None);
        self.marks.clear();
    }

    /// The job that brings the copy up to `head`. The files of `indexed` must stay.
    pub(super) fn begin(
        &mut self,
        (client, follower): (Arc<AdminClient>, u32),
        epoch: u64,
        (source, head): (NodeId, Head),
        indexed: Option<&Mirrored>,
    ) -> Job {
        self.is_busy = true;
        Job {
            client,
            follower,
            epoch,
            shard: head.shard,
            source,
            least_index: head.flushed,
            last: self.copy.clone(),
            is_doubted: self.is_doubted,
            takes_holes: self.failed_at.is_some(),
            indexed: indexed.cloned(),
            stamps: self.stamps.clone(),
        }
    }

    /// Takes a job's outcome. Of failures in a row, only the first is passed on.
    pub(super) fn end(
        &mut self,
        job: Job,
        copied: Result<Copied>,
        is_of_this_epoch: bool,
    ) -> Result<()> {
        (self.is_busy, self.stamps) = (false, job.stamps);
        let Copied { copy, goes_on } = match copied {
            Ok(copied) => copied,
            Err(error) => {
                self.source = None;
                let is_repeated = self.failed_at.replace(Instant::now()).is_some();
                return if is_repeated { Ok(()) } else { Err(error) };
            }
        };
        (self.failed_at, self.compared_at) = (None, Some(Instant::now()));
        if !goes_on && !self.is_outdated {
            self.estrange(job.shard);
            return Ok(());
        }
        self.has_lost |= !goes_on;
        self.is_doubted &= !job.is_doubted;
        (self.copy, self.is_outdated, self.is_estranged) = (Some(copy), !is_of_this_epoch, false);
        self.pass_marks();
        Ok(())
    }

    /// Takes what `source` said after `asked_at`, and says whether a job is due.
    pub(super) fn see(&mut self, source: NodeId, head: Head, asked_at: SystemTime) -> bool {
        if self.is_outdated && head.committed == 0 && !self.is_busy {
            self.has_lost |= self.copy.take().is_some();
            (self.is_outdated, self.is_doubted) = (false, false);
        }
        if head.committed < self.index() {
            self.estrange(head.shard);
            self.lose_sight();
            return false;
        }
        let is_full = self.marks.len() == MARKS;
        (self.marks).pop_back_if(|(index, _)| is_full || *index == head.committed);
        self.marks.push_back((head.committed, asked_at));
        self.pass_marks();

        let has_news = head.flushed > self.index();
        let waited = self.as_of.and_then(|at| asked_at.duration_since(at).ok());
        let is_stuck =
            !has_news && head.flushed < head.committed && waited.is_none_or(|it| it > STUCK);
        self.source = Some(source).filter(|_| !is_stuck);
        let is_compared = (self.compared_at).is_some_and(|at| at.elapsed() < COMPARE_PERIOD);
        let is_wanted = !is_compared || !self.is_estranged && (has_news || self.is_doubted);
        let is_rested = self.failed_at.is_none_or(|at| at.elapsed() >= REST);
        is_wanted && head.flushed >= self.index().max(1) && is_rested && !self.is_busy
    }

    fn estrange(&mut self, shard: ShardId) {
        self.marks.clear();
        if !std::mem::replace(&mut self.is_estranged, true) {
            tracing::error!("shard {shard} {OTHER_HISTORY}");
        }
    }

    /// The index of the copy's checkpoint in this epoch.
    fn index(&self) -> u64 {
        let copy = self.copy.as_ref().filter(|_| !self.is_outdated);
        copy.map_or(0, |copy| copy.index)
    }

    /// An index says how recent the copy is only in the history that the copy is of.
    fn pass_marks(&mut self) {
        let is_same_history =
            self.copy.is_none() || self.compared_at.is_some() && !self.is_estranged;
        let index = Some(self.index()).filter(|_| !self.is_outdated && is_same_history);
        while let Some((_, at)) = self.marks.pop_front_if(|(mark, _)| Some(*mark) <= index) {
            self.as_of = Some(at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_of_an_index_does_not_hold_for_a_shard_that_was_given_up() {
        let temporary = tempfile::tempdir().unwrap();
        let folder = Folder(temporary.path().into());
        folder.write_given_up(&[1].into()).unwrap();
        let whole = Whole {
            epoch: 1,
            serial: 0,
            shards: 2,
            as_of: SystemTime::now(),
            copies: Default::default(),
            sources: Default::default(),
        };
        let times = [0, 1].map(|it| Track::open(&folder, ShardId(it), &whole).as_of);
        assert_eq!(times, [Some(whole.as_of), None]);
    }
}
