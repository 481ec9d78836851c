//! How long live edits have gone without any verdict. Answers that never come would otherwise never
//! count as late.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_replica::ShardId;

/// A spell ends by itself when its shard has been sent nothing for this long.
const LULL: Duration = Duration::from_secs(5);

/// For each shard, when its first and its last live batch were made, of those since any was decided.
#[derive(Default)]
pub(super) struct Undecided(HashMap<ShardId, (Instant, Instant)>);

impl Undecided {
    pub(super) fn note_made(&mut self, shard: ShardId, now: Instant) {
        let (first, last) = self.0.entry(shard).or_insert((now, now));
        if now - std::mem::replace(last, now) >= LULL {
            *first = now;
        }
    }

    pub(super) fn note_decided(&mut self) {
        self.0.clear();
    }

    /// A shard has no leader or no disk. That is no shortage of time, and doing less would not help.
    pub(super) fn excuse(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }

    pub(super) fn longest(&self, now: Instant) -> Option<Duration> {
        let spells = self.0.values().filter(|(_, last)| now - *last < LULL);
        spells.map(|(first, _)| now - *first).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_to_a_shard_that_is_down_are_not_late_and_hide_no_other_shards_wait() {
        let (mut undecided, start) = (Undecided::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let (down, slow) = (ShardId(1), ShardId(2));
        for seconds in [0, 3, 6] {
            undecided.note_made(down, at(seconds));
            undecided.excuse(down);
        }
        assert_eq!(undecided.longest(at(7)), None);
        for seconds in [9, 12, 15] {
            undecided.note_made(slow, at(seconds));
            undecided.note_made(down, at(seconds));
            undecided.excuse(down);
        }
        assert_eq!(undecided.longest(at(16)), Some(Duration::from_secs(7)));
        assert_eq!(undecided.longest(at(20)), None);
    }
}
