//! Gathering work for the write-ahead log, which does one job at a time.
//!
//! Jobs are numbered. Whatever must not be said before a change is durable waits for the number
//! that [`Writer::push`] gave.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use hearth_store::ShardId;
use hearth_store::wal::{Change, Done, Items, Job, Load};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The most reads that one job delays the next sync by.
const MAX_LOADS_PER_JOB: usize = 8;
/// It takes that many for each such time of an [exchange](Writer::exchange_ms), or a slow disk would read as seldom as it syncs.
const LOADS_MS: u64 = 40;
/// A job whose changes are awaited takes no further read once it has this much to read.
const AWAITED_LOAD_BYTES: usize = 1 << 20;

/// No disk is allowed more for an [exchange](Writer::exchange_ms).
pub(super) const LONGEST_EXCHANGE_MS: u64 = 60_000;

/// The keys of the write-ahead log's values. Those below these are shards' numbers.
pub(super) mod key {
    pub(crate) const NODE: u32 = 1 << 16;
    pub(crate) const CATALOG: u32 = NODE + 1;

    pub(crate) fn lineage(shard: super::ShardId) -> u32 {
        2 * NODE + u32::from(shard.0)
    }

    /// The last results that a replica may have voted for.
    pub(crate) fn results(shard: super::ShardId) -> u32 {
        3 * NODE + u32::from(shard.0)
    }

    pub(super) fn is_of_results(key: u32) -> bool {
        key / NODE == 3
    }
}

#[expect(clippy::expect_used, reason = "plain data always encodes")]
pub(super) fn encode(value: &impl Serialize) -> Bytes {
    let bytes = postcard::to_stdvec(value).expect("plain data always encodes");
    bytes.into()
}

/// Reads what [`encode`] wrote. Its checksum has held, so a failure is a fault of the program's.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let what = std::any::type_name::<T>();
    let complain = |error: &_| tracing::error!(%error, what, "a stored value does not decode");
    postcard::from_bytes(bytes).inspect_err(complain).ok()
}

#[derive(Default)]
pub(super) struct Writer {
    changes: Vec<Change>,
    /// The size of the items in `changes`.
    waiting_bytes: usize,
    loads: VecDeque<Load>,
    /// Whether the next job should try to remove a segment.
    pub(super) reclaim: bool,
    /// Whether to run a job even with nothing to do, to learn the free space.
    pub(super) look: bool,
    /// Whether the last job did not fit on the disk. It is tried again after [`Writer::retry`].
    refused: bool,
    paused: bool,
    running: Option<Running>,
    /// The number of the last job handed out.
    started_job: u64,
    synced_job: u64,
    /// How long the last job took.
    pub(super) took_ms: u64,
    /// How long each of the last two took that had changes to sync.
    syncs_ms: [u64; 2],
    /// What the last job saw of the disk.
    pub(super) space: Option<Space>,
}

struct Running {
    since_ms: u64,
    has_changes: bool,
    size_bytes: usize,
    loads: Vec<Load>,
}

pub(super) struct Space {
    pub(super) log_bytes: u64,
    pub(super) free_bytes: u64,
    pub(super) is_damaged: bool,
    /// Each shard's last index in the oldest segment, if there is a newer segment.
    pub(super) oldest: Option<Vec<(ShardId, u64)>>,
}

impl Writer {
    /// Queues a change, and gives the number of the job that will make it durable.
    pub(super) fn push(&mut self, change: Change) -> u64 {
        if let Change::Append(append) = &change {
            self.waiting_bytes += append.items.iter().map(|i| i.data.len()).sum::<usize>();
        }
        self.changes.push(change);
        self.next_job()
    }

    pub(super) fn put(&mut self, key: u32, value: &impl Serialize) -> u64 {
        self.push(Change::Put(key, encode(value)))
    }

    pub(super) fn load(&mut self, load: Load) {
        let running = self.running.iter().flat_map(|running| &running.loads);
        if !running.chain(&self.loads).any(|other| *other == load) {
            self.loads.push_back(load);
        }
    }

    pub(super) fn next_job(&self) -> u64 {
        self.started_job + 1
    }

    pub(super) fn is_synced(&self, job: u64) -> bool {
        job <= self.synced_job
    }

    pub(super) fn unsynced_bytes(&self) -> usize {
        self.waiting_bytes + self.running.as_ref().map_or(0, |job| job.size_bytes)
    }

    /// How long the disk has been at its present job.
    pub(super) fn busy_ms(&self, now_ms: u64) -> u64 {
        self.running.as_ref().map_or(0, |job| now_ms - job.since_ms)
    }

    /// Whether it is syncing changes.
    pub(super) fn is_writing(&self) -> bool {
        self.running.as_ref().is_some_and(|job| job.has_changes)
    }

    /// How long an item may wait for disks as slow as this one last was: for the job before it, and for its own.
    pub(super) fn slack_ms(&self) -> u64 {
        const MOST_MS: u64 = 20_000;
        (2 * self.took_ms).min(MOST_MS)
    }

    /// How long a question and its answer wait for disks that are always as slow as this one. Each is synced,
    /// behind the job that is running. A single stall does not count.
    pub(super) fn exchange_ms(&self) -> u64 {
        (4 * self.syncs_ms[0].min(self.syncs_ms[1])).min(LONGEST_EXCHANGE_MS)
    }

    pub(super) fn has_less_free_than(&self, bytes: u64) -> bool {
        self.refused || self.space.as_ref().is_some_and(|s| s.free_bytes < bytes)
    }

    /// Whether the last job did not fit on the disk.
    pub(super) fn is_refused(&self) -> bool {
        self.refused
    }

    pub(super) fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub(super) fn has_work(&self) -> bool {
        self.has_changes() || self.reclaim || self.look || !self.loads.is_empty()
    }

    /// Whether the next job has more than votes for results. Every edit waits for one of those, so they go alone.
    pub(super) fn has_progress(&self) -> bool {
        let is_vote = |it: &Change| matches!(it, Change::Put(key, _) if key::is_of_results(*key));
        !self.changes.iter().all(is_vote)
    }

    pub(super) fn can_start(&self) -> bool {
        self.running.is_none() && !self.paused
    }

    pub(super) fn retry(&mut self) {
        self.paused = false;
    }

    /// How many reads the next job takes. They may come to twice its writes, so a follower gains on any writers.
    fn load_count(&self) -> usize {
        let mut room_bytes = match self.has_changes() {
            true => AWAITED_LOAD_BYTES.max(2 * self.waiting_bytes),
            false => usize::MAX,
        };
        let fits = |load: &&Load| {
            let left_bytes = room_bytes.saturating_sub(load.max_bytes);
            std::mem::replace(&mut room_bytes, left_bytes) > 0
        };
        let most = MAX_LOADS_PER_JOB * (self.exchange_ms() / LOADS_MS).max(1) as usize;
        self.loads.iter().take(most).take_while(fits).count()
    }

    /// The next job, if there is work. The caller has checked [`Writer::can_start`].
    pub(super) fn start(&mut self, now_ms: u64) -> Option<Job> {
        if !self.has_work() {
            return None;
        }
        let count = self.load_count();
        let loads: Vec<Load> = self.loads.drain(..count).collect();
        self.started_job += 1;
        self.look = false;
        self.running = Some(Running {
            since_ms: now_ms,
            has_changes: self.has_changes(),
            size_bytes: std::mem::take(&mut self.waiting_bytes),
            loads: loads.clone(),
        });
        // A job is kept whole or not at all, so only each key's last value matters.
        let (mut changes, mut keys) = (std::mem::take(&mut self.changes), BTreeSet::new());
        changes.reverse();
        changes.retain(|it| !matches!(it, Change::Put(key, _) if !keys.insert(*key)));
        changes.reverse();
        Some(Job {
            changes,
            loads,
            reclaim: std::mem::take(&mut self.reclaim),
            ..Job::default()
        })
    }

    /// Takes a job's result, and gives what it loaded.
    #[expect(clippy::expect_used, reason = "a job is running")]
    pub(super) fn finish(&mut self, done: Done, now_ms: u64) -> Vec<Items> {
        let running = self.running.take().expect("a job is running");
        self.took_ms = now_ms - running.since_ms;
        if running.has_changes {
            self.syncs_ms = [self.syncs_ms[1], self.took_ms];
        }
        self.refused = done.refused.is_some();
        self.paused = self.refused;
        if let Some(job) = done.refused {
            self.changes.splice(..0, job.changes);
            self.waiting_bytes += running.size_bytes;
            self.loads.extend(job.loads);
        } else {
            self.synced_job = self.started_job;
        }
        self.space = Some(Space {
            log_bytes: done.size_bytes,
            free_bytes: done.free_bytes,
            is_damaged: done.is_damaged,
            oldest: done.oldest,
        });
        done.loaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_is_awaited_shares_its_job_with_little_reading_but_always_with_some() {
        let loads_beside = |is_write: bool, max_bytes| {
            let mut writer = Writer::default();
            for shard in 0..20 {
                writer.load(Load {
                    shard: crate::ShardId(shard),
                    first_index: 1,
                    max_bytes,
                });
            }
            is_write.then(|| writer.put(key::NODE, &0));
            writer.start(0).unwrap().loads.len()
        };
        let sizes = [64 << 10, 256 << 10, 4 << 20];
        assert_eq!(sizes.map(|it| loads_beside(true, it)), [8, 4, 1]);
        assert_eq!(sizes.map(|it| loads_beside(false, it)), [8; 3]);
    }
}
