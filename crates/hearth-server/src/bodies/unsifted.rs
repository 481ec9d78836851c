//! Which shards' caches have outlasted the state that they were checked against.
//!
//! Each has a file, which is made before the state is replaced and removed once the cache is
//! [sifted](super::sift). So a restart in between forgets nothing.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use hearth_replica::ShardId;
use hearth_store::disk::Disk;
use parking_lot::{Mutex, RwLock};

const MARK: &str = "unsifted-";

/// Names one state of one shard. What was learned of an earlier one counts for nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Round(u64);

pub(super) struct Unsifted {
    disk: Arc<dyn Disk>,
    shards: RwLock<BTreeMap<ShardId, Round>>,
    /// The lock is held while a round begins or ends, and while anything is erased in one.
    last_round: Mutex<Round>,
}

impl Unsifted {
    pub(super) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let names = disk.list()?;
        let marked = (names.iter()).filter_map(|name| name.strip_prefix(MARK)?.parse().ok());
        let shards = marked.map(|shard| (ShardId(shard), Round::default()));
        Ok(Self {
            shards: RwLock::new(shards.collect()),
            last_round: Mutex::default(),
            disk,
        })
    }

    pub(super) fn has(&self, shard: ShardId) -> bool {
        self.shards.read().contains_key(&shard)
    }

    pub(super) fn all(&self) -> BTreeMap<ShardId, Round> {
        self.shards.read().clone()
    }

    /// Begins a round, and marks the shard durably.
    pub(super) fn begin(&self, shard: ShardId) -> io::Result<()> {
        let mut last = self.last_round.lock();
        if !self.has(shard) {
            self.disk.create(&format!("{MARK}{shard}"))?;
            self.disk.sync()?;
        }
        last.0 += 1;
        self.shards.write().insert(shard, *last);
        Ok(())
    }

    /// Does `work` unless `round` is over, and ends the round if that gives `true`. A file that
    /// stays only has the next start sift again.
    pub(super) fn within(
        &self,
        shard: ShardId,
        round: Round,
        work: impl FnOnce() -> io::Result<bool>,
    ) -> io::Result<()> {
        let _no_other = self.last_round.lock();
        let is_current = self.shards.read().get(&shard) == Some(&round);
        if is_current && work()? {
            self.disk.remove(&format!("{MARK}{shard}")).ok();
            self.shards.write().remove(&shard);
        }
        Ok(())
    }
}
