//! How a shard's time follows its replicas' clocks.
//!
//! One wrong clock of three must move it neither way, and must not stop it. While one replica is
//! away the other two may disagree, and the shard's own time then says which to believe.

/// A clock that is at most this far behind a shard's time only makes that stand still.
const SLACK_MS: u64 = 10_000;

/// What a leader knew of its shard's clocks, in milliseconds since 1970. The two are equal unless
/// some replica was not heard from and the others disagree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The latest time that a majority's clocks had reached.
    pub floor_ms: u64,
    /// The earliest time that a majority's clocks had not passed.
    pub ceiling_ms: u64,
}

/// Clocks that agree.
impl From<u64> for Stamp {
    fn from(time_ms: u64) -> Self {
        Self {
            floor_ms: time_ms,
            ceiling_ms: time_ms,
        }
    }
}

impl Stamp {
    /// The time that follows `shard_ms`, for a run that its author dated `written_ms`. It falls only
    /// if a majority's clocks are well behind `shard_ms`, and the author's is nearer to theirs. That
    /// second witness is all that keeps a lone replica's slow clock from being believed.
    pub(super) fn after(self, shard_ms: u64, written_ms: u64) -> u64 {
        let is_behind = |clock_ms: u64| clock_ms.saturating_add(SLACK_MS) < shard_ms;
        let (floor_ms, ceiling_ms) = (self.floor_ms, self.ceiling_ms);
        if is_behind(ceiling_ms) && written_ms < ceiling_ms.midpoint(shard_ms) {
            ceiling_ms
        } else if is_behind(floor_ms) && floor_ms.midpoint(ceiling_ms) < shard_ms {
            ceiling_ms.max(shard_ms)
        } else {
            floor_ms.max(shard_ms)
        }
    }
}

#[test]
fn a_shard_follows_the_clock_that_is_not_wrong() {
    const NOW: u64 = 1_800_000_000_000;
    const YEAR: u64 = 365 * 86_400_000;
    let after = |shard_ms, (floor_ms, ceiling_ms), written_ms| {
        let stamp = Stamp {
            floor_ms,
            ceiling_ms,
        };
        stamp.after(shard_ms, written_ms)
    };
    for shard_ms in [NOW - 86_400_000, NOW - 1, NOW] {
        for clocks in [(NOW, NOW), (NOW, NOW + YEAR), (NOW - YEAR, NOW)] {
            assert_eq!(after(shard_ms, clocks, NOW), NOW);
        }
    }
    assert_eq!(after(0, (NOW, NOW + YEAR), NOW), NOW);
    assert_eq!(after(NOW + SLACK_MS, (NOW, NOW), NOW), NOW + SLACK_MS);
    assert_eq!(after(NOW + 60_000, (NOW, NOW + YEAR), NOW), NOW + 60_000);

    assert_eq!(after(NOW + YEAR, (NOW, NOW), NOW + 60_000), NOW, "a reset");
    assert_eq!(after(NOW, (NOW - YEAR, NOW - YEAR), NOW - 60_000), NOW);
}
