//! What clients know became of each edit of one group.

use foldhash::HashMap;
use hearth_core::{EditId, Seq, Verdict};

use super::record::{PackedVerdict, Print};
use super::report::{Findings, Property};

/// A time that has not come.
pub(super) const NEVER: i64 = i64::MAX;

/// All that is kept in memory of one edit.
#[derive(Clone, Copy)]
pub(super) struct Fate {
    /// Where the edit is in the history's part. Meaningless until it is sent.
    offset: u64,
    /// When it was first sent.
    pub(super) sent_us: i64,
    /// When a client first had its verdict.
    pub(super) answered_us: i64,
    verdict: PackedVerdict,
    has_verdict: bool,
    /// Whether its author gave up on it.
    pub(super) dropped: bool,
    /// Whether its author freed it from its `after`.
    pub(super) unchained: bool,
    /// Whether the replay has met it.
    pub(super) logged: bool,
}

impl Fate {
    pub(super) fn offset(&self) -> Option<u64> {
        (self.sent_us != NEVER).then_some(self.offset)
    }

    /// The verdict that a client got, or else the one that the replay has found.
    pub(super) fn verdict(&self) -> Option<Verdict> {
        self.has_verdict.then(|| self.verdict.into())
    }
}

#[derive(Default)]
pub(super) struct Fates(HashMap<Print, Fate>);

impl Fates {
    pub(super) fn get(&self, id: &EditId) -> Option<&Fate> {
        self.0.get(&Print::of(id))
    }

    pub(super) fn verdict(&self, id: &EditId) -> Option<Verdict> {
        self.get(id)?.verdict()
    }

    pub(super) fn all(&self) -> impl ExactSizeIterator<Item = &Fate> {
        self.0.values()
    }

    pub(super) fn sent(&mut self, id: &EditId, offset: u64, at_us: i64) {
        let fate = self.row(id);
        (fate.offset, fate.sent_us) = (offset, fate.sent_us.min(at_us));
    }

    pub(super) fn dropped(&mut self, id: &EditId) {
        self.row(id).dropped = true;
    }

    pub(super) fn unchained(&mut self, id: &EditId) {
        self.row(id).unchained = true;
    }

    pub(super) fn answered(
        &mut self,
        id: &EditId,
        verdict: PackedVerdict,
        at_us: i64,
        findings: &mut Findings,
    ) {
        let fate = self.row(id);
        fate.answered_us = fate.answered_us.min(at_us);
        if !fate.has_verdict {
            (fate.verdict, fate.has_verdict) = (verdict, true);
        } else if fate.verdict != verdict {
            let (first, second) = (Verdict::from(fate.verdict), Verdict::from(verdict));
            findings.add(
                Property::OneVerdict,
                format_args!("edit {id} was told both {first:?} and {second:?}"),
            );
        }
    }

    /// Notes that the log holds this edit at `seq`, and returns what was known of it before.
    pub(super) fn logged(&mut self, id: &EditId, seq: Seq) -> Fate {
        let fate = self.row(id);
        let before = *fate;
        (fate.verdict, fate.has_verdict) = (Verdict::Saved(seq).into(), true);
        fate.logged = true;
        before
    }

    fn row(&mut self, id: &EditId) -> &mut Fate {
        self.0.entry(Print::of(id)).or_insert(Fate {
            offset: 0,
            sent_us: NEVER,
            answered_us: NEVER,
            verdict: Verdict::Saved(0).into(),
            has_verdict: false,
            dropped: false,
            unchained: false,
            logged: false,
        })
    }
}
