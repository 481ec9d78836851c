//! The little that is remembered of a stretch of a log, from which any reader's summary of it is drawn.
//!
//! A summary costs by what it names, and not by the length of its range: indexes lead to the few items that it may want.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use hearth_core::wire::{ChannelCount, Summary};
use hearth_core::{ChannelNo, Did, EditId, Effect, Entry, Seq};
use roaring::RoaringTreemap;

/// So many posts take about as much memory as an item.
const POSTS_PER_ITEM: u64 = 12;
/// Posts are forgotten this many entries at a time.
const TRIM_STEP: Seq = 4 << 10;

/// A member, by a hash that nobody outside this process can choose. A collision only names an entry too many.
type Tag = u64;

fn tag(did: &Did) -> Tag {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    HASHER.hash_one(did)
}

/// An entry that some summary may name.
enum Item {
    /// A retraction or a revocation, which other members bring back after a loss.
    Witnessed(Tag),
    /// A revision or a change of standing.
    Concerns(Tag),
    Reshown(Box<EditId>),
    Closing,
    Reshaping,
    Channels,
}

impl Item {
    /// Whom it is about, unless every summary takes note of it.
    fn member(&self) -> Option<Tag> {
        match *self {
            Self::Witnessed(tag) | Self::Concerns(tag) => Some(tag),
            _ => None,
        }
    }
}

/// A channel's posts.
#[derive(Default)]
struct Tally {
    /// How many it has at the digest's head.
    posts: u32,
    /// The entries that made the newest of those.
    seqs: RoaringTreemap,
    /// The last of those, which the bitmap is slow to find.
    newest: Seq,
}

impl Tally {
    /// How many it had at entry `last`, if that is more than at `after`.
    fn grown_to(&self, after: Seq, last: Seq) -> Option<u32> {
        if Some(self.newest).filter(|it| *it > after)? <= last {
            return Some(self.posts);
        }
        let [before, within] = [after, last].map(|seq| self.seqs.rank(seq));
        let later = (self.seqs.len() - within) as u32;
        (within > before).then_some(self.posts.saturating_sub(later))
    }
}

pub(crate) struct Digest {
    /// Every item after `after`, up to `head`, in order.
    items: VecDeque<(Seq, Item)>,
    /// How many have been forgotten. An item's number is this more than its place.
    forgotten: usize,
    /// The numbers of the items that are about a member, and of all others.
    by_member: BTreeSet<(Tag, usize)>,
    common: VecDeque<usize>,
    after: Seq,
    head: Seq,
    /// They have every post after `after`.
    tallies: BTreeMap<ChannelNo, Tally>,
    /// They have none up to this entry.
    trimmed: Seq,
}

/// What one reader wants of a digest.
pub(crate) struct Interest {
    /// Sorted.
    members: Vec<Tag>,
    share: u64,
    lot: u64,
}

impl Interest {
    pub(crate) fn new(members: &[Did], share: u32, lot: u32) -> Self {
        let (mut members, share) = (Vec::from_iter(members.iter().map(tag)), share.max(1));
        members.sort_unstable();
        Self {
            members,
            share: share.into(),
            lot: (lot % share).into(),
        }
    }

    fn has(&self, member: &Tag) -> bool {
        self.members.binary_search(member).is_ok()
    }

    /// The first entry from `seq` on that the reader would witness.
    fn next_lot(&self, seq: Seq) -> Seq {
        seq + (self.lot + self.share - seq % self.share) % self.share
    }
}

impl Digest {
    /// One that goes on from entry `after`.
    pub(crate) fn new(after: Seq) -> Self {
        Self {
            items: VecDeque::new(),
            forgotten: 0,
            by_member: BTreeSet::new(),
            common: VecDeque::new(),
            after,
            head: after,
            tallies: BTreeMap::new(),
            trimmed: after,
        }
    }

    pub(crate) fn after(&self) -> Seq {
        self.after
    }

    pub(crate) fn head(&self) -> Seq {
        self.head
    }

    /// Its size, in items.
    pub(super) fn items(&self) -> usize {
        // An empty bitmap's own nodes take as much as 16.
        let size = |it: &Tally| 16 + (it.seqs.len() / POSTS_PER_ITEM) as usize;
        self.items.len() + self.tallies.values().map(size).sum::<usize>()
    }

    /// Takes an entry if it is the next, and says whether it was.
    pub(crate) fn note(&mut self, entry: &Entry) -> bool {
        let seq = entry.seq;
        if seq != self.head + 1 {
            return false;
        }
        let item = match &entry.effect {
            Effect::Post(posted) => {
                let tally = self.tallies.entry(posted.at.channel).or_default();
                tally.posts = posted.at.index + 1;
                tally.seqs.insert(seq);
                tally.newest = seq;
                None
            }
            Effect::Retract { .. } | Effect::RevokeKey { .. } => {
                Some(Item::Witnessed(tag(&entry.author)))
            }
            Effect::Revise(_) => Some(Item::Concerns(tag(&entry.author))),
            Effect::Standing { did, .. } => Some(Item::Concerns(tag(did))),
            &Effect::Hide {
                post, on: false, ..
            } => Some(Item::Reshown(post.into())),
            Effect::Profile { .. } | Effect::Owner { .. } => Some(Item::Reshaping),
            Effect::Channel { .. } | Effect::CloseChannel { .. } => Some(Item::Channels),
            _ => entry.moves_seal().then_some(Item::Reshaping),
        };
        let closing = entry.may_close().then_some(Item::Closing);
        for item in closing.into_iter().chain(item) {
            let number = self.forgotten + self.items.len();
            match item.member() {
                Some(member) => drop(self.by_member.insert((member, number))),
                None => self.common.push_back(number),
            }
            self.items.push_back((seq, item));
        }
        self.head = seq;
        true
    }

    /// Forgets all but the newest `most` items, and the entries whose posts would take more memory than those.
    pub(crate) fn trim(&mut self, most: usize) {
        let excess = self.items.len().saturating_sub(most);
        for (seq, item) in self.items.drain(..excess) {
            match item.member() {
                Some(member) => drop(self.by_member.remove(&(member, self.forgotten))),
                None => drop(self.common.pop_front()),
            }
            (self.after, self.forgotten) = (self.after.max(seq), self.forgotten + 1);
        }
        let horizon = self.head.saturating_sub(most as u64 * POSTS_PER_ITEM);
        if horizon >= self.trimmed + TRIM_STEP {
            (self.trimmed, self.after) = (horizon, self.after.max(horizon));
            self.tallies.retain(|_, it| {
                it.seqs.remove_range(..=horizon);
                !it.seqs.is_empty()
            });
        }
    }

    /// The places of the items that may matter to a reader, after one entry and up to another. They are in order,
    /// and none is missing before the point at which a summary is full.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    fn places_for(&self, interest: &Interest, after: Seq, last: Seq) -> Vec<usize> {
        let place_after = |seq| self.items.partition_point(|it| it.0 <= seq);
        let (mut next, end) = (place_after(after), place_after(last));
        let (from, to) = (self.forgotten + next, self.forgotten + end);
        let own = interest.members.iter().flat_map(|&member| {
            let theirs = self.by_member.range((member, from)..(member, to));
            theirs.map(|it| it.1).take(Summary::ITEMS)
        });
        let [first, past] = [from, to].map(|end| self.common.partition_point(|it| *it < end));
        let numbers = own.chain(self.common.range(first..past).copied());
        let mut places = Vec::from_iter(numbers.map(|it| it - self.forgotten));
        let most = places.len() + Summary::ITEMS;
        while next < end && places.len() < most {
            let (seq, item) = &self.items[next];
            let lot = interest.next_lot(*seq);
            if lot == *seq {
                places.extend(matches!(item, Item::Witnessed(_)).then_some(next));
                next += 1;
            } else {
                next = place_after(lot - 1);
            }
        }
        places.sort_unstable();
        places.dedup();
        places
    }

    /// Carries a summary that ends within this digest on, up to entry `until` or until it is full.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(crate) fn extend(&self, summary: &mut Summary, interest: &Interest, until: Seq) {
        let after = summary.last;
        summary.last = self.head.min(until).max(after);
        for place in self.places_for(interest, after, summary.last) {
            let (seq, ref item) = self.items[place];
            match item {
                Item::Witnessed(tag) if !interest.has(tag) => summary.witness.push(seq),
                Item::Witnessed(_) | Item::Concerns(_) => summary.own.push(seq),
                Item::Reshown(post) => summary.reshown.push(**post),
                Item::Closing => summary.closing = Some(seq),
                Item::Channels => summary.channels = Some(seq),
                Item::Reshaping => summary.reshaped = true,
            }
            if summary.is_full() {
                summary.last = seq;
                break;
            }
        }
        for (&channel, tally) in &self.tallies {
            if let Some(posts) = tally.grown_to(after, summary.last) {
                let counts = &mut summary.counts;
                match counts.binary_search_by_key(&channel, |it| it.channel) {
                    Ok(place) => counts[place].posts = posts,
                    Err(place) => counts.insert(place, ChannelCount { channel, posts }),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::log::entry::Posted;
    use hearth_core::wire::GroupHead;
    use hearth_core::{Cid, GroupId, PostAt, PublicKey};

    use super::*;

    /// Of every four entries, two are posts to channel 0, one is a post to channel 1, and the last is a retraction.
    fn entry(seq: Seq) -> Entry {
        let (post, round) = (EditId([0; _]), (seq / 4) as u32);
        let posted = |channel, index| {
            Effect::Post(Posted {
                at: PostAt { channel, index },
                cid: Cid::of(&[]),
                size: 0,
                parent: None,
            })
        };
        Entry {
            seq,
            time_ms: 0,
            id: post,
            author: Did::of(&PublicKey([1; _])),
            effect: match seq % 4 {
                1 => posted(0, 2 * round),
                2 => posted(0, 2 * round + 1),
                3 => posted(1, round),
                _ => Effect::Retract { post, at: None },
            },
        }
    }

    /// The last entry and the counts of a summary that witnesses every retraction.
    fn counts(digest: &Digest, after: Seq, until: Seq) -> (Seq, Vec<(ChannelNo, u32)>) {
        let (group, epoch, seq) = (GroupId([0; _]), 1, digest.head);
        let mut summary = Summary::empty(GroupHead { group, epoch, seq }, after);
        digest.extend(&mut summary, &Interest::new(&[], 1, 0), until);
        let counts = summary.counts.iter().map(|it| (it.channel, it.posts));
        (summary.last, counts.collect())
    }

    #[test]
    fn a_summary_that_ends_early_counts_no_later_post() {
        let mut digest = Digest::new(0);
        assert!((1..=8000).all(|seq| digest.note(&entry(seq))));
        assert_eq!(counts(&digest, 0, 8000), (4096, vec![(0, 2048), (1, 1024)]));
        assert_eq!(
            counts(&digest, 4096, 8000),
            (8000, vec![(0, 4000), (1, 2000)])
        );
        assert_eq!(counts(&digest, 4, 5), (5, vec![(0, 3)]));
        assert_eq!(counts(&digest, 7, 8), (8, vec![]));
    }

    #[test]
    fn a_summary_names_its_members_retractions_and_its_lot_of_the_others() {
        let mut digest = Digest::new(0);
        assert!((1..=60).all(|seq| digest.note(&entry(seq))));
        let named = |member| {
            let (group, epoch, seq) = (GroupId([0; _]), 1, digest.head);
            let mut summary = Summary::empty(GroupHead { group, epoch, seq }, 4);
            let interest = Interest::new(&[Did::of(&PublicKey([member; _]))], 5, 9);
            digest.extend(&mut summary, &interest, seq);
            (summary.own.len(), summary.witness)
        };
        assert_eq!(named(1), (14, vec![]));
        assert_eq!(named(2), (0, vec![24, 44]));
    }

    #[test]
    fn the_indexes_find_what_a_search_of_every_entry_does() {
        let author = |seq: Seq| Did::of(&PublicKey([(seq / 4 % 7) as u8; _]));
        let mut digest = Digest::new(0);
        for seq in 1..=30_000 {
            let author = author(seq);
            digest.note(&Entry {
                author,
                ..entry(seq)
            });
            digest.trim(6_000);
        }
        for (members, share, lot) in [(0, 1, 0), (0, 36, 8), (1, 3, 1), (2, 500, 4), (7, 2, 0)] {
            let members = Vec::from_iter((0..members).map(|it| author(4 * it)));
            let (group, epoch, seq) = (GroupId([0; _]), 1, digest.head);
            let mut summary = Summary::empty(GroupHead { group, epoch, seq }, 7_000);
            digest.extend(&mut summary, &Interest::new(&members, share, lot), 29_000);
            assert!(summary.last == 29_000 || summary.is_full());
            let retractions = (7_001..=summary.last).filter(|it| it % 4 == 0);
            let (own, mut others): (Vec<_>, Vec<_>) =
                retractions.partition(|it| members.contains(&author(*it)));
            others.retain(|it| it % Seq::from(share) == Seq::from(lot));
            assert_eq!((summary.own, summary.witness), (own, others));
        }
    }

    #[test]
    fn a_log_of_nothing_but_posts_is_forgotten_too_and_the_rest_is_counted_rightly() {
        let mut digest = Digest::new(0);
        for seq in 1..=20_000 {
            digest.note(&Entry {
                seq,
                ..entry(4 * seq - 1)
            });
            digest.trim(100);
            assert!(digest.items() < 500);
        }
        let next = digest.after() + 1;
        assert!(next <= 20_000 - 100 * POSTS_PER_ITEM);
        assert_eq!(
            counts(&digest, next - 1, next),
            (next, vec![(1, next as u32)])
        );
    }
}
