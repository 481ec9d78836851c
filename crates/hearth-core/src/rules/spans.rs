//! A few ranges of time that cover a set of edits: a time outside them is surely not in the set.
//!
//! One high-water mark would do for an author who writes in order. A few ranges also serve a
//! backlog that arrives behind live writes, and a device whose clock is wrong.

use serde::{Deserialize, Serialize};

const RANGES: usize = 4;

/// Sorted, disjoint, inclusive ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Spans(arrayvec::ArrayVec<(u64, u64), { RANGES + 1 }>);

impl Spans {
    pub(super) fn covers(&self, time: u64) -> bool {
        self.0
            .iter()
            .any(|&(first, last)| (first..=last).contains(&time))
    }

    /// Covers `time` too, closing the narrowest gap if that makes too many ranges.
    pub(super) fn add(&mut self, time: u64) {
        if !self.covers(time) {
            self.add_all(time, time);
        }
    }

    /// The same for every time from `first` to `last`.
    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        reason = "the places come from the same list, and several ranges"
    )]
    pub(super) fn add_all(&mut self, mut first: u64, mut last: u64) {
        let ranges = &mut self.0;
        ranges.retain(|range| {
            let is_apart = range.1 < first || last < range.0;
            if !is_apart {
                (first, last) = (first.min(range.0), last.max(range.1));
            }
            is_apart
        });
        ranges.insert(
            ranges.partition_point(|range| range.0 < first),
            (first, last),
        );
        if ranges.len() > RANGES {
            let right =
                (1..ranges.len()).min_by_key(|&right| ranges[right].0 - ranges[right - 1].1);
            let right = right.expect("several ranges");
            ranges[right - 1].1 = ranges.remove(right).1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_behind_live_writes_is_never_covered_before_it_arrives() {
        let mut spans = Spans::default();
        for step in 0..100 {
            for time in [1_000_000 + step, step * 10] {
                assert!(!spans.covers(time));
                spans.add(time);
            }
        }
        assert!((0..100).all(|step| spans.covers(1_000_000 + step) && spans.covers(step * 10)));
    }
}
