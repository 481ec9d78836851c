//! What clients' clocks prove about how long a group's log was at a given time.
//!
//! An entry exists by the time that it is acknowledged, and not before its edit is sent. So at any
//! time the log's length lies between two bounds, each widened by the clocks' error.

use hearth_core::{Seq, Verdict};

use super::fates::{Fates, NEVER};

/// The entries of resets that one group's log is taken to have, at most.
const RESET_ENTRIES: usize = 1024;

pub(super) struct Timeline {
    clock_error_us: i64,
    /// For each number from 1, when it or a later one was first acknowledged. It never falls.
    reached_by_us: Vec<i64>,
    /// For each number from 1, when the last of the edits up to it was sent. It never falls.
    not_before_us: Vec<i64>,
}

impl Timeline {
    pub(super) fn new(fates: &Fates, clock_error_us: i64) -> Self {
        // Only resets take a true number past the count of edits; the replay reports any other.
        let count = fates.all().len() + RESET_ENTRIES;
        let mut reached_by_us = vec![NEVER; count];
        let mut not_before_us = vec![i64::MIN; count];
        for fate in fates.all() {
            if let Some(Verdict::Saved(seq)) = fate.verdict()
                && fate.offset().is_some()
                && (1..=count as Seq).contains(&seq)
            {
                let row = seq as usize - 1;
                reached_by_us[row] = reached_by_us[row].min(fate.answered_us);
                not_before_us[row] = not_before_us[row].max(fate.sent_us);
            }
        }
        for row in 1..count {
            not_before_us[row] = not_before_us[row].max(not_before_us[row - 1]);
            let back = count - 1 - row;
            reached_by_us[back] = reached_by_us[back].min(reached_by_us[back + 1]);
        }
        Self {
            clock_error_us,
            reached_by_us,
            not_before_us,
        }
    }

    /// The log was at least this long at `at_us`.
    pub(super) fn at_least(&self, at_us: i64) -> Seq {
        let at_us = at_us.saturating_sub(self.clock_error_us);
        self.reached_by_us.partition_point(|&by| by < at_us) as Seq
    }

    /// The log was at most this long at `at_us`.
    pub(super) fn at_most(&self, at_us: i64) -> Seq {
        let at_us = at_us.saturating_add(self.clock_error_us);
        self.not_before_us.partition_point(|&sent| sent <= at_us) as Seq
    }
}
