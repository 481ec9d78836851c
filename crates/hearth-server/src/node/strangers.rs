//! The strangers' allowance. Verdicts are kept for good, and anyone can make a key, so a shard
//! stores only a few rejections a second of people who never joined. The rest are told to retry.
//!
//! The leader writes what is left into each command, so that all replicas decide alike, and is
//! charged once the command is applied. Commands in flight together can overdraw the allowance,
//! and the debt is then paid off before any more is given.

use std::time::Instant;

use foldhash::HashMap;
use hearth_replica::ShardId;
use parking_lot::Mutex;

/// The most that a shard can save up.
const BURST: f64 = 256.0;
/// What it earns each second.
const PER_SECOND: f64 = 4.0;

/// What each shard had left, and when. One that is missing has all.
#[derive(Default)]
pub(super) struct Strangers(Mutex<HashMap<ShardId, (f64, Instant)>>);

impl Strangers {
    /// How many rejections of strangers the shard's next command may store.
    pub(super) fn allowance(&self, shard: ShardId) -> u16 {
        self.0.lock().get(&shard).map_or(BURST, left_now) as u16
    }

    pub(super) fn charge(&self, shard: ShardId, stored: u16) {
        if stored > 0 {
            let mut accounts = self.0.lock();
            let left = accounts.get(&shard).map_or(BURST, left_now);
            accounts.insert(shard, (left - f64::from(stored), Instant::now()));
        }
    }
}

fn left_now((left, then): &(f64, Instant)) -> f64 {
    (left + then.elapsed().as_secs_f64() * PER_SECOND).min(BURST)
}
