//! Whether anyone is looking at a group, and whether it costs too much while nobody is.
//!
//! Each group has a leaky bucket. Its live frames fill that, and it drains by the group's share of one
//! budget for the connection. A group whose bucket is full is *busy*.
//!
//! A burst costs the host its size for every member. So a large group is busy as soon as a *flood* has put it far past the
//! budget, by several times what its newest posts will cost to fetch again.

use hearth_core::{Seq, limits};

use crate::view::Rationing;

/// How long a group counts as looked at after the last sign of that.
const LOOK_MS: u64 = 15_000;
/// What a connection's groups may bring in the long run, in bytes a second.
pub const BUDGET_BYTES_S: u64 = 2_000;
/// A bucket's size. A burst of so much has pushed all else out of a personal server's view, so nothing
/// is lost for reading offline if the group is then set aside.
const FULL_BYTES: u64 = 8 << 20;
/// A group stays busy until so much has drained, which takes about nine minutes of quiet.
const CALM_BYTES: u64 = 1 << 20;
/// About what an entry of a summarised group would have cost in frames.
pub const ENTRY_BYTES: u64 = 350;
/// A flood is this many entries for all of a group's members together, and [`limits::FLOOD_ENTRIES`] at least.
const FLOOD_COPIES: u64 = 500_000;

/// What a group costs while nobody is looking at it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Unattended {
    /// The same as ever.
    #[default]
    Followed,
    /// Its probes give way to one poll for the connection. If it turns busy it is
    /// [set aside](crate::Event::SetAside).
    Rationed,
    /// The same, for a group that nobody is looking at now.
    Unwatched,
    /// The same, for one that is also known to be busy.
    Busy,
}

pub(crate) struct Attention {
    is_rationed: bool,
    /// Until when someone is looking.
    until_ms: u64,
    /// Whether the caller needs every entry, whoever is looking.
    pub(super) is_required: bool,
    level_bytes: u64,
    is_busy: bool,
    /// The last head that was heard of, and when.
    head: Option<(Seq, u64)>,
    /// By how many entries the group was then ahead of the whole budget.
    excess: u64,
}

impl Attention {
    pub(super) fn new(unattended: Unattended, now_ms: u64) -> Self {
        let is_busy = unattended == Unattended::Busy;
        Self {
            is_rationed: unattended != Unattended::Followed,
            until_ms: if is_busy || unattended == Unattended::Unwatched {
                0
            } else {
                now_ms + LOOK_MS
            },
            is_required: false,
            level_bytes: if is_busy { FULL_BYTES } else { 0 },
            is_busy,
            head: None,
            excess: 0,
        }
    }

    /// Goes on from what was stored with the view.
    pub(super) fn resumed(mut self, stored: Rationing) -> Self {
        self.note_frame(stored.level_bytes);
        self.is_busy |= stored.is_busy;
        if stored.is_aside {
            self.until_ms = 0;
        }
        self
    }

    /// What the bucket holds, and whether the group is busy.
    pub(super) fn level(&self) -> (u64, bool) {
        (self.level_bytes, self.is_busy)
    }

    pub(super) fn look(&mut self, now_ms: u64) {
        self.until_ms = now_ms + LOOK_MS;
    }

    pub(crate) fn is_rationed(&self) -> bool {
        self.is_rationed
    }

    /// Until when someone may be waiting for it.
    pub(crate) fn awaited_until_ms(&self) -> u64 {
        if self.is_rationed {
            self.until_ms
        } else {
            u64::MAX
        }
    }

    /// Whether nobody is looking, even if the caller needs every entry.
    pub(super) fn is_unseen(&self, now_ms: u64) -> bool {
        self.is_rationed && now_ms >= self.until_ms
    }

    pub(crate) fn is_absent(&self, now_ms: u64) -> bool {
        // The probes of a busy group tell the host how far its readers lag.
        self.is_unseen(now_ms) && !(self.is_required && self.is_busy)
    }

    pub(super) fn may_set_aside(&self, now_ms: u64) -> bool {
        self.is_busy && self.is_absent(now_ms)
    }

    pub(super) fn note_frame(&mut self, bytes: u64) {
        self.level_bytes = FULL_BYTES.min(self.level_bytes.saturating_add(bytes));
        self.is_busy |= self.level_bytes == FULL_BYTES;
    }

    pub(super) fn note_head(&mut self, now_ms: u64, head: Seq, members: u32) {
        let (before, then_ms) = self.head.replace((head, now_ms)).unwrap_or((head, now_ms));
        let allowed = (now_ms - then_ms) * BUDGET_BYTES_S / ENTRY_BYTES / 1000;
        let excess = self
            .excess
            .saturating_add(head.saturating_sub(before))
            .saturating_sub(allowed);
        self.excess = if self.is_absent(now_ms) { excess } else { 0 };
        if self.excess > limits::FLOOD_ENTRIES.max(FLOOD_COPIES / u64::from(members.max(1))) {
            self.excess = 0;
            self.note_frame(FULL_BYTES);
        }
    }

    pub(super) fn note_skipped(&mut self, entries: u64) {
        self.head = None;
        self.note_frame(entries.saturating_mul(ENTRY_BYTES));
    }

    /// Drains the buckets for `elapsed_ms`. Each gets an equal share, and what one cannot use goes to the others.
    pub(crate) fn drain(mut all: Vec<&mut Self>, elapsed_ms: u64) {
        all.sort_unstable_by_key(|it| it.level_bytes);
        let mut left_bytes = BUDGET_BYTES_S * elapsed_ms / 1000;
        for (sharers, it) in (1..=all.len() as u64).rev().zip(all) {
            let bytes = it.level_bytes.min(left_bytes / sharers);
            (it.level_bytes, left_bytes) = (it.level_bytes - bytes, left_bytes - bytes);
            it.is_busy &= it.level_bytes > FULL_BYTES - CALM_BYTES;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of some groups are busy after a day at these rates, in bytes a second.
    fn busy_after_a_day<const N: usize>(start: Unattended, rates: [u64; N]) -> [bool; N] {
        let mut all = rates.map(|_| Attention::new(start, 0));
        for _ in 0..24 * 60 {
            (all.iter_mut().zip(rates)).for_each(|(it, rate)| it.note_frame(60 * rate));
            Attention::drain(all.iter_mut().collect(), 60_000);
        }
        all.map(|it| it.is_busy)
    }

    #[test]
    fn a_flood_makes_only_a_large_group_busy_and_a_long_absence_is_none() {
        let is_busy_after = |members, pause_ms: u64, entries: u64| {
            let mut it = Attention::new(Unattended::Unwatched, 0);
            (0..4).for_each(|step| it.note_head(step * pause_ms, 9_000 + step * entries, members));
            it.is_busy
        };
        assert!(is_busy_after(1_000, 7_000, 500));
        assert!(!is_busy_after(1_000, 7_000, 300));
        assert!(!is_busy_after(30, 7_000, 5_000));
        assert!(!is_busy_after(1_000, 3_600_000, 20_000));
    }

    #[test]
    fn only_the_groups_past_their_share_of_the_budget_end_up_busy() {
        for start in [Unattended::Rationed, Unattended::Busy] {
            assert_eq!(busy_after_a_day(start, [1_800]), [false]);
            assert_eq!(busy_after_a_day(start, [2_500]), [true]);
            let busy = busy_after_a_day(start, [0, 10, 500, 1_500, 1_000_000]);
            assert_eq!(busy, [false, false, false, true, true]);
        }
    }
}
