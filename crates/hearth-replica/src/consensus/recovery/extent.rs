//! How far a log reaches, in enough detail to tell whether it holds what another has committed.

use serde::{Deserialize, Serialize};

use crate::consensus::log::Log;
use crate::consensus::term::{epoch_of, first_of};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::consensus) struct Extent {
    /// The first index and the term of each run of items. The first stands for the log's base.
    runs: Vec<(u64, u64)>,
    commit: u64,
    last: u64,
}

impl Extent {
    pub(in crate::consensus) fn of(log: &Log, commit: u64) -> Self {
        let items = (log.base().index..=log.last()).filter_map(|at| Some((at, log.term_at(at)?)));
        let mut runs = Vec::from_iter(items);
        runs.dedup_by_key(|(_, term)| *term);
        Self {
            runs,
            commit,
            last: log.last(),
        }
    }

    /// State with no log. Its term is not known, so it gets one that no leader has had.
    pub(in crate::consensus) fn of_checkpoint(epoch: u64, index: u64) -> Self {
        Self {
            runs: vec![(index, first_of(epoch))],
            commit: index,
            last: index,
        }
    }

    /// Whether this log could bring `other` up to date without a snapshot.
    pub(super) fn can_feed(&self, other: &Self) -> bool {
        self.holds(other) && self.term_at(other.commit).is_some()
    }

    /// Whether this log goes on past the checkpoint of `term` that `state` is at. It then has all that
    /// was committed up to there, even if it does not know so.
    pub(super) fn goes_past(&self, state: &Self, term: u64) -> bool {
        self.last > state.last && self.term_at(state.last) == Some(term)
    }

    /// Whether it surely has what was committed up to `index` by `term`. A deposed leader's log can be
    /// longer than that, and hold other items.
    pub(super) fn has_committed(&self, term: u64, index: u64) -> bool {
        self.commit >= index || self.end().0 >= term && self.last >= index
    }

    pub(super) fn empty() -> Self {
        Self::of(&Log::default(), 0)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.last == 0
    }

    fn term_at(&self, index: u64) -> Option<u64> {
        let run = self.runs.iter().rfind(|(first, _)| *first <= index);
        run.filter(|_| index <= self.last).map(|(_, term)| *term)
    }

    /// The epoch and index of the last committed item. The greater has more that must be kept.
    pub(super) fn committed(&self) -> (u64, u64) {
        let term = self.term_at(self.commit).unwrap_or(0);
        (epoch_of(term), self.commit)
    }

    /// Whether both have committed the same, as far as both have come. That is not known of
    /// state with no log, nor if one has compacted its log past the other's.
    pub(super) fn agrees_with(&self, other: &Self) -> Option<bool> {
        let index = self.commit.min(other.commit);
        let term =
            |it: &Self| (it.term_at(index)).filter(|term| *term != first_of(epoch_of(*term)));
        Some(index == 0 || term(self)? == term(other)?)
    }

    /// The term and index of the last item.
    pub(super) fn end(&self) -> (u64, u64) {
        (self.term_at(self.last).unwrap_or(0), self.last)
    }

    /// Whether this log has all that `other` has committed. What it has compacted was committed,
    /// and within an epoch there is only one such history.
    pub(in crate::consensus) fn holds(&self, other: &Self) -> bool {
        let (epoch, index) = other.committed();
        let is_compacted = |(base, term): &(u64, u64)| index < *base && epoch_of(*term) == epoch;
        index == 0
            || self.runs.first().is_some_and(is_compacted)
            || self.term_at(index).is_some() && self.term_at(index) == other.term_at(index)
    }
}

#[test]
fn a_deposed_leaders_tail_does_not_pass_for_what_its_successor_committed() {
    let (runs, commit, last) = (vec![(0, 2)], 5, 20);
    let log = Extent { runs, commit, last };
    let asked = [(3, 5), (3, 6), (2, 20), (2, 21)];
    let held = asked.map(|(term, index)| log.has_committed(term, index));
    assert_eq!(held, [true, false, true, false]);
}
