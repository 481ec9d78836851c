//! Hearth's promises, checked on all that any replica applies and any client is told.

use std::collections::BTreeMap;

use hearth_core::{Answer, EditId, Entry, GroupId, Hash, Seq};
use hearth_replica::ShardId;
use hearth_replica::machine::Digest;

/// A view that says it is fresh has all that was acknowledged this long ago.
const FRESH_MS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct Ledger {
    logs: BTreeMap<GroupId, Vec<Entry>>,
    /// Each saved edit's number.
    numbers: BTreeMap<EditId, Seq>,
    /// The verdict that clients were given for each edit.
    verdicts: BTreeMap<EditId, Answer>,
    /// The highest number that a client had been told was saved, by group and time.
    acknowledged: BTreeMap<(GroupId, u64), Seq>,
    digests: BTreeMap<(ShardId, u64), Hash>,
}

impl Ledger {
    pub(crate) fn head(&self, group: GroupId) -> Seq {
        self.logs.get(&group).map_or(0, |log| log.len() as Seq)
    }

    /// One log: an entry is the next, or is what every other replica has at its number.
    pub(crate) fn applied(&mut self, group: GroupId, entry: &Entry) {
        if entry.seq <= self.head(group) {
            return self.seen(group, entry);
        }
        assert_eq!(
            entry.seq,
            self.head(group) + 1,
            "a replica skipped a number"
        );
        // The host's entries are no edits. Their ids are a time and a number, which two groups may share.
        assert!(
            entry.is_hosts() || self.numbers.insert(entry.id, entry.seq).is_none(),
            "an edit was saved twice"
        );
        assert!(
            !self.verdicts.contains_key(&entry.id),
            "an edit was saved after its rejection"
        );
        let log = self.logs.entry(group).or_default();
        assert!(
            entry.is_reset() || log.last().is_none_or(|last| last.time_ms <= entry.time_ms),
            "time fell without a reset"
        );
        log.push(entry.clone());
    }

    pub(crate) fn seen(&self, group: GroupId, entry: &Entry) {
        assert_eq!(
            &self.logs[&group][entry.seq as usize - 1],
            entry,
            "a number holds two entries"
        );
    }

    pub(crate) fn digest(&mut self, shard: ShardId, digest: Digest) {
        let known = self
            .digests
            .entry((shard, digest.index))
            .or_insert(digest.hash);
        assert_eq!(*known, digest.hash, "replicas differ at a checkpoint");
    }

    /// Saved means numbered, and a verdict is the same for every retry by any carrier.
    pub(crate) fn answered(&mut self, now_ms: u64, group: GroupId, id: EditId, answer: &Answer) {
        let number = match answer {
            Answer::Saved(seq) => Some(*seq),
            Answer::Rejected(_) => None,
            Answer::Retry(_) => return,
        };
        assert_eq!(
            self.numbers.get(&id).copied(),
            number,
            "a verdict is not what the log says"
        );
        assert_eq!(
            self.verdicts.entry(id).or_insert(*answer),
            answer,
            "an edit has two verdicts"
        );
        let highest = self.acknowledged_by(group, now_ms).max(number.unwrap_or(0));
        self.acknowledged.insert((group, now_ms), highest);
    }

    /// Whether a client was told that `edit` is saved.
    pub(crate) fn is_saved(&self, edit: EditId) -> bool {
        matches!(self.verdicts.get(&edit), Some(Answer::Saved(_)))
    }

    pub(crate) fn has_verdict(&self, id: EditId) -> bool {
        self.verdicts.contains_key(&id)
    }

    pub(crate) fn acknowledged_by(&self, group: GroupId, at_ms: u64) -> Seq {
        let last = self
            .acknowledged
            .range((group, 0)..=(group, at_ms))
            .next_back();
        last.map_or(0, |(_, seq)| *seq)
    }

    pub(crate) fn claimed_fresh(&self, now_ms: u64, group: GroupId, seq: Seq) {
        let owed = now_ms
            .checked_sub(FRESH_MS)
            .map_or(0, |at_ms| self.acknowledged_by(group, at_ms));
        assert!(
            seq >= owed,
            "a view at {seq} says it is fresh, long after {owed} was saved"
        );
    }
}
