//! The strangers' allowance. Verdicts are kept for good, and anyone can make a key, so a shard
//! stores only a few rejections a second of people who never joined. The rest are told to retry.
//!
//! The leader writes a part of what is left into each command, so that all replicas decide alike.
//! That part is set aside until the command is applied, so commands in flight together cannot spend
//! it twice. Every replica is charged for what it applies, since it may lead next.
//!
//! Each of a command's groups may spend its whole part, so that no verdict depends on another group.
//! What that takes beyond the part is a debt.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use hearth_replica::ShardId;
use parking_lot::Mutex;

/// The most that a shard can save up.
const BURST: f64 = 256.0;
/// Senders who have had many rejections leave this much to the others.
const RESERVE: u16 = 48;
/// What it earns each second.
const PER_SECOND: f64 = 4.0;
/// Even a lone command takes only one of this many parts, since any number may follow before it is applied.
const PARTS: usize = 4;
/// No edit is shorter than this.
const LEAST_EDIT_BYTES: usize = 16;

/// Each shard's account.
#[derive(Default)]
pub(super) struct Strangers(Mutex<HashMap<ShardId, Account>>);

struct Account {
    /// What was left at `charged`. A replay applies hours in a moment, so only a leader runs into debt.
    left: f64,
    charged: Instant,
    /// How many grants are alive, and their sum.
    grants: usize,
    granted: u16,
}

impl Default for Account {
    fn default() -> Self {
        Self {
            left: BURST,
            charged: Instant::now(),
            grants: 0,
            granted: 0,
        }
    }
}

impl Account {
    fn left_now(&self) -> f64 {
        (self.left + self.charged.elapsed().as_secs_f64() * PER_SECOND).min(BURST)
    }
}

/// What is set aside for one command. Drop it once that is charged or refused.
pub(super) struct Grant {
    strangers: Arc<Strangers>,
    shard: ShardId,
    /// How many rejections of strangers the command may store.
    pub(super) rejections: u16,
}

impl Strangers {
    /// The grant for a command with runs of this size. It takes the less of what is free the more
    /// commands are in flight, so that a busy shard has some for each. If their senders have had many
    /// rejections, `greedy_groups` says how many groups they are for.
    pub(super) fn grant(
        self: &Arc<Self>,
        shard: ShardId,
        size_bytes: usize,
        greedy_groups: Option<u16>,
    ) -> Grant {
        let mut accounts = self.0.lock();
        let account = accounts.entry(shard).or_default();
        let free = (account.left_now() as u16).saturating_sub(account.granted);
        let free =
            greedy_groups.map_or(free, |it| free.saturating_sub(RESERVE).div_ceil(it.max(1)));
        account.grants += 1;
        let share = usize::from(free).div_ceil(PARTS * account.grants);
        let rejections = share.min(size_bytes / LEAST_EDIT_BYTES) as u16;
        account.granted += rejections;
        Grant {
            strangers: self.clone(),
            shard,
            rejections,
        }
    }

    pub(super) fn charge(&self, shard: ShardId, stored: u16, was_granted_here: bool) {
        if stored > 0 {
            let mut accounts = self.0.lock();
            let account = accounts.entry(shard).or_default();
            let least = if was_granted_here {
                -BURST
            } else {
                account.left_now().min(0.0)
            };
            account.left = (account.left_now() - f64::from(stored)).max(least);
            account.charged = Instant::now();
        }
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let mut accounts = self.strangers.0.lock();
        let account = accounts.entry(self.shard).or_default();
        account.grants -= 1;
        account.granted -= self.rejections;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: ShardId = ShardId(0);

    #[test]
    fn each_of_a_busy_shards_commands_has_a_part_of_the_allowance() {
        let strangers = Arc::new(Strangers::default());
        let mut in_flight = std::collections::VecDeque::new();
        for count in 0..200 {
            in_flight.push_back(strangers.grant(SHARD, 1 << 20, None));
            in_flight.pop_front_if(|_| count >= 100);
            assert!(in_flight.iter().map(|it| it.rejections).sum::<u16>() <= 256);
            assert!(in_flight.iter().all(|it| it.rejections > 0), "at {count}");
        }
    }

    #[test]
    fn a_replay_leaves_no_debt() {
        let strangers = Strangers::default();
        (0..100).for_each(|_| strangers.charge(SHARD, 256, false));
        assert!(strangers.0.lock()[&SHARD].left_now() >= 0.0);
    }
}
