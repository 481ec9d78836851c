//! How far a shard's cache has followed its groups' logs.
//!
//! Each group has a *mark*. Every entry up to it is in one of three states:
//!
//! | State | Meaning |
//! |---|---|
//! | Unswept | The cache has yet to be compared with it. |
//! | A hole | It made a post's current version, whose text or some part of whose files is not here. |
//! | Neither | The cache holds what it calls for, and nothing that it has outdated. |
//!
//! This is only the bookkeeping, with no disk or clock. The sets are bitmaps, so even a replica that
//! lacks everything needs at most a bit for each entry.

use std::collections::{BTreeMap, VecDeque};

use hearth_core::{EditId, GroupId, Seq};
use serde::{Deserialize, Serialize};

use super::pins::Pins;
use super::reshown::HoleOwners;

/// A fellow that misses more gains than this asks about all its holes again.
const REMEMBERED_GAINS: usize = 4096;

/// A set of entries' numbers.
pub(super) type Seqs = roaring::RoaringTreemap;

/// One shard's marks.
#[derive(Default)]
pub(super) struct Marks {
    pub(super) groups: BTreeMap<GroupId, GroupMark>,
    /// Whether the cache has had all that every other replica could lend, or a majority that was filled. It
    /// stays so though it misses later bodies, since it has then not helped to save them.
    pub(super) is_filled: bool,
    /// Whether it was so until a start that may have been an image's.
    pub(super) was_filled: bool,
    /// The last version of the shard's placement that was seen to name this node.
    pub(super) placed_at: Option<u64>,
    /// Whether the cache is known to hold no body whose post the state lacks.
    pub(super) is_sifted: bool,
    /// Whether the state has come as far as a leader's. Until then the cache may be ahead of it.
    pub(super) is_level: bool,
    /// Whether each group's mark has been moved on to the head of such a state.
    pub(super) is_surveyed: bool,
    /// It rises when all that was known of the cache is void. Work begun before that counts for nothing.
    pub(super) round: u64,
    /// The two shelves' counts of losses that these marks allow for.
    pub(super) losses: [u64; 2],
    /// Since when the holes have included evicted bodies, which their owners owe no more.
    pub(super) asks_owners_since: Option<tokio::time::Instant>,
    pub(super) hole_owners: BTreeMap<GroupId, HoleOwners>,
    pub(super) gains: Gains,
    pub(super) pins: Pins,
}

/// One group's mark.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct GroupMark {
    pub(super) seq: Seq,
    /// That entry's edit, which tells this log from another of the same length.
    pub(super) id: Option<EditId>,
    pub(super) unswept: Seqs,
    pub(super) holes: Seqs,
    /// The unswept entries that could not be read or judged when they were last tried.
    #[serde(skip)]
    pub(super) put_off: Seqs,
    /// The holes that some fellow may be able to fill, and the entries that may have ended one.
    #[serde(skip)]
    pub(super) unasked: Seqs,
    /// The last entry since the start that may have hidden a post. A hidden post stays in the cache.
    #[serde(skip)]
    pub(super) hidden_to: Seq,
    /// A fellow has asked for bodies up to this entry, perhaps before they were here.
    #[serde(skip)]
    pub(super) asked_to: Seq,
    /// The mark as it was read at the start. Files from before that may yet be found damaged.
    #[serde(skip)]
    pub(super) inherited: Seq,
}

/// The entries whose bodies came too late for a fellow that has asked already.
pub(super) struct Gains {
    newest: VecDeque<(GroupId, Seq)>,
    end: GainsRead,
}

/// A place in one replica's [`Gains`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct GainsRead {
    /// Tells this list from those of earlier runs.
    list: u64,
    count: u64,
}

impl Marks {
    pub(super) fn of(&mut self, group: GroupId) -> &mut GroupMark {
        self.groups.entry(group).or_default()
    }

    /// Forgets everything, since the state or the cache has been replaced.
    pub(super) fn void(&mut self) {
        *self = Self {
            round: self.round + 1,
            losses: self.losses,
            ..Self::default()
        };
    }

    /// Keeps what a restart would, since the state has gone back to its checkpoint and the cache is ahead of it.
    pub(super) fn rewind(&mut self) {
        (self.is_level, self.is_surveyed) = (false, false);
        self.round += 1;
        self.ask_again(None);
        (self.groups.values_mut()).for_each(|it| it.inherited = it.seq);
    }

    /// Notes a placement that names this node. If one since the last may have left it out, texts may have
    /// been saved by a majority that it was no part of, so its cache must be filled anew.
    pub(super) fn note_placed(&mut self, version: u64) {
        if self.placed_at.is_some_and(|last| last + 1 < version) && self.is_filled {
            (self.is_filled, self.round) = (false, self.round + 1);
        }
        self.placed_at = self.placed_at.max(Some(version));
    }

    /// Has every entry swept again.
    pub(super) fn sweep_again(&mut self) {
        for mark in self.groups.values_mut() {
            mark.unswept.insert_range(1..=mark.seq);
            mark.put_off.clear();
        }
    }

    /// Has the holes among a fellow's `gains` asked about again, or all if those are not known.
    pub(super) fn ask_again(&mut self, gains: Option<Vec<(GroupId, Seq)>>) {
        match gains {
            Some(gains) => (gains.into_iter()).for_each(|(id, seq)| self.of(id).ask_again(seq)),
            None => (self.groups.values_mut()).for_each(|it| it.unasked |= &it.holes),
        }
    }

    /// Each group's mark.
    pub(super) fn heads(&self) -> Vec<(GroupId, Seq)> {
        Vec::from_iter(self.groups.iter().map(|(group, it)| (*group, it.seq)))
    }

    pub(super) fn unswept_groups(&self) -> Vec<GroupId> {
        let unswept = self.groups.iter().filter(|it| !it.1.unswept.is_empty());
        unswept.map(|it| *it.0).collect()
    }

    /// Whether all that can be swept has been, up to `heads`.
    pub(super) fn is_swept_to(&self, heads: &[(GroupId, Seq)]) -> bool {
        let first = |group| self.groups.get(group)?.sweepable().min();
        self.is_sifted
            && self.is_surveyed
            && (heads.iter()).all(|(id, head)| first(id).is_none_or(|it| it > *head))
    }

    /// How many entries are in one of each group's sets.
    pub(super) fn count(&self, set: fn(&GroupMark) -> &Seqs) -> u64 {
        self.groups.values().map(|mark| set(mark).len()).sum()
    }
}

impl GroupMark {
    /// Moves the mark on to an entry that has been dealt with. Any that it passes are unswept.
    pub(super) fn advance(&mut self, seq: Seq, id: EditId) {
        self.skip_to(seq - 1);
        (self.seq, self.id) = (seq, Some(id));
    }

    /// Moves the mark on over entries that have not.
    pub(super) fn skip_to(&mut self, seq: Seq) {
        if seq > self.seq {
            self.unswept.insert_range(self.seq + 1..=seq);
            (self.seq, self.id, self.hidden_to) = (seq, None, seq);
        }
    }

    /// Whether the cache has followed an entry since the start, and lacks nothing that it calls for.
    pub(super) fn is_settled(&self, seq: Seq) -> bool {
        (self.inherited + 1..=self.seq).contains(&seq)
            && !self.holes.contains(seq)
            && !self.unswept.contains(seq)
    }

    /// Whether no post of this entry or a later one is both cached and withdrawn.
    pub(super) fn is_clean_from(&self, seq: Seq) -> bool {
        self.unswept.is_empty() && self.inherited.max(self.hidden_to) < seq
    }

    pub(super) fn add_hole(&mut self, seq: Seq) {
        self.holes.insert(seq);
        self.unasked.insert(seq);
    }

    pub(super) fn ask_again(&mut self, seq: Seq) {
        if self.holes.contains(seq) {
            self.unasked.insert(seq);
        }
    }

    pub(super) fn sweepable(&self) -> Seqs {
        &self.unswept - &self.put_off
    }
}

impl Default for Gains {
    fn default() -> Self {
        let (list, count) = (rand::random(), 0);
        Self {
            newest: VecDeque::new(),
            end: GainsRead { list, count },
        }
    }
}

impl Gains {
    pub(super) fn add(&mut self, group: GroupId, seq: Seq) {
        if self.newest.len() == REMEMBERED_GAINS {
            self.newest.pop_front();
        }
        self.newest.push_back((group, seq));
        self.end.count += 1;
    }

    /// The end of the list, and what has been added since `read`, unless that is no longer known.
    pub(super) fn since(
        &self,
        read: Option<GainsRead>,
    ) -> (GainsRead, Option<Vec<(GroupId, Seq)>>) {
        let added = read.filter(|it| it.list == self.end.list).and_then(|read| {
            let count = self.end.count.checked_sub(read.count)?;
            let first = self.newest.len().checked_sub(count as usize)?;
            Some(self.newest.range(first..).copied().collect())
        });
        (self.end, added)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId([1; 20]);

    #[test]
    fn entries_that_the_mark_passes_unseen_are_unswept_and_only_those_that_are_put_off_are_not_awaited()
     {
        let mut marks = Marks {
            is_sifted: true,
            is_surveyed: true,
            ..Marks::default()
        };
        for seq in [1, 2, 5] {
            marks.of(GROUP).advance(seq, EditId([0; _]));
        }
        assert!(marks.of(GROUP).unswept.iter().eq([3, 4]));
        assert!(marks.is_swept_to(&[(GROUP, 2)]) && !marks.is_swept_to(&[(GROUP, 3)]));
        marks.of(GROUP).put_off.insert_range(3..=4);
        assert!(marks.is_swept_to(&marks.heads()));
        marks.sweep_again();
        assert!(marks.of(GROUP).sweepable().iter().eq(1..=5));
    }

    #[test]
    fn a_rewind_has_nothing_swept_again_but_trusts_no_mark_until_the_state_is_level() {
        let mut marks = Marks::default();
        (marks.is_filled, marks.is_level, marks.is_surveyed) = (true, true, true);
        marks.of(GROUP).advance(1, EditId([0; _]));
        marks.rewind();
        assert!(marks.is_filled && marks.unswept_groups().is_empty());
        assert!(!marks.is_level && !marks.is_surveyed && !marks.of(GROUP).is_settled(1));
        assert_eq!((marks.round, marks.heads()), (1, vec![(GROUP, 1)]));
    }

    #[test]
    fn a_fellow_is_asked_again_for_what_it_has_gained_and_for_all_once_that_is_unknown() {
        let (mut marks, mut theirs) = (Marks::default(), Gains::default());
        marks.of(GROUP).holes.extend([3, 7]);
        let mut asked_again = |theirs: &Gains, read| {
            marks.ask_again(theirs.since(Some(read)).1);
            Vec::from_iter(std::mem::take(&mut marks.of(GROUP).unasked))
        };
        let read = theirs.since(None).0;
        assert!(asked_again(&theirs, read).is_empty());
        theirs.add(GROUP, 6);
        theirs.add(GROUP, 7);
        assert_eq!(asked_again(&theirs, read), [7]);
        assert_eq!(asked_again(&Gains::default(), read), [3, 7]);
        (0..REMEMBERED_GAINS).for_each(|_| theirs.add(GROUP, 6));
        assert_eq!(asked_again(&theirs, read), [3, 7]);
    }
}
