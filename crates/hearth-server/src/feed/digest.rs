//! The little that a feed remembers of its entries, from which every reader's summary is drawn.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hearth_core::wire::{ChannelCount, GroupHead, Summary};
use hearth_core::{ChannelNo, Did, EditId, Effect, Entry, Seq};

use crate::door::{Admitted, Exclusions};

/// How many items are kept while anyone takes summaries: a minute and a half of the hottest group.
const ITEMS: usize = 32 << 10;
/// The same otherwise. It covers the moment in which a reader goes over from frames.
const IDLE_ITEMS: usize = 1 << 10;

/// A member, by a hash that nobody outside this process can choose. A collision only names an entry too many.
type Tag = u64;

/// An entry that some summary may name.
enum Item {
    Retraction(Tag),
    /// A revision, a revocation or a change of standing.
    Concerns(Tag),
    Reshown(Box<EditId>),
    Closing,
    Reshaping,
}

pub(super) struct Digest {
    /// Every item after `forgotten`, in order.
    items: VecDeque<(Seq, Item)>,
    forgotten: Seq,
    head: Seq,
    /// Each channel's count of posts, and the entry that made it so.
    counts: BTreeMap<ChannelNo, (u32, Seq)>,
    /// They reach back as far as the items, so that one member's ban has no other judged again.
    pub(super) exclusions: Exclusions,
    hasher: RandomState,
}

/// What one reader wants of a digest.
pub(super) struct Interest {
    /// Sorted.
    members: Vec<Tag>,
    share: u64,
    /// Decides which retractions are its share.
    lot: RandomState,
}

impl Digest {
    /// It goes on from entry `head`, as `exclusions` do. `recalled` are the last entries up to that.
    pub(super) fn new(head: Seq, recalled: &[Entry], exclusions: Exclusions) -> Self {
        let mut digest = Self {
            items: VecDeque::new(),
            forgotten: head - recalled.len() as Seq,
            head,
            counts: BTreeMap::new(),
            exclusions,
            hasher: RandomState::default(),
        };
        recalled.iter().for_each(|it| digest.note_one(it));
        digest
    }

    pub(super) fn head(&self) -> Seq {
        self.head
    }

    /// Takes the next entries, and passes over any that it has had.
    pub(super) fn note<'a>(&mut self, entries: impl Iterator<Item = &'a Entry>, is_read: bool) {
        for entry in entries {
            if entry.seq == self.head + 1 {
                self.note_one(entry);
                self.exclusions.note(entry);
                self.head = entry.seq;
            }
        }
        let most = if is_read { ITEMS } else { IDLE_ITEMS };
        let excess = self.items.len().saturating_sub(most);
        if let Some((seq, _)) = self.items.drain(..excess).next_back() {
            self.forgotten = seq;
            self.exclusions.forget(seq);
        }
    }

    fn note_one(&mut self, entry: &Entry) {
        let (seq, tag) = (entry.seq, |did: &Did| self.hasher.hash_one(did));
        let item = match &entry.effect {
            Effect::Post(posted) => {
                (self.counts).insert(posted.at.channel, (posted.at.index + 1, seq));
                None
            }
            Effect::Retract { .. } => Some(Item::Retraction(tag(&entry.author))),
            Effect::Revise(_) | Effect::RevokeKey { .. } => {
                Some(Item::Concerns(tag(&entry.author)))
            }
            Effect::Standing { did, .. } => Some(Item::Concerns(tag(did))),
            &Effect::Hide {
                post, on: false, ..
            } => Some(Item::Reshown(post.into())),
            Effect::Profile { .. } | Effect::Owner { .. } => Some(Item::Reshaping),
            _ => entry.seal_step().map(|_| Item::Reshaping),
        };
        let closing = entry.closes().map(|_| Item::Closing);
        (self.items).extend(closing.into_iter().chain(item).map(|it| (seq, it)));
    }

    pub(super) fn interest(&self, members: &[Did], share: u32) -> Interest {
        let mut members = Vec::from_iter(members.iter().map(|it| self.hasher.hash_one(it)));
        members.sort_unstable();
        Interest {
            members,
            share: share.max(1).into(),
            lot: RandomState::default(),
        }
    }

    /// The summary of the entries after `asked`, as far as they are remembered and may be told.
    pub(super) fn summary(
        &self,
        head: GroupHead,
        asked: Seq,
        interest: &Interest,
        reader: Admitted,
    ) -> Summary {
        let after = asked.max(self.forgotten);
        let counts = self.counts.iter().filter(|(_, (_, seq))| *seq > asked);
        let mut summary = Summary {
            head,
            after,
            last: self.head.min(reader.until()).max(after),
            counts: counts
                .map(|(&channel, &(posts, _))| ChannelCount { channel, posts })
                .collect(),
            own: Vec::new(),
            witness: Vec::new(),
            reshown: Vec::new(),
            closing: None,
            reshaped: false,
        };
        let is_own = |tag: &Tag| interest.members.binary_search(tag).is_ok();
        let from = self.items.partition_point(|(seq, _)| *seq <= after);
        for &(seq, ref item) in self.items.range(from..) {
            match item {
                Item::Retraction(tag) | Item::Concerns(tag) if is_own(tag) => summary.own.push(seq),
                Item::Retraction(_) if interest.lot.hash_one(seq) % interest.share == 0 => {
                    summary.witness.push(seq);
                }
                Item::Reshown(post) => summary.reshown.push(**post),
                Item::Closing => summary.closing = Some(seq),
                Item::Reshaping => summary.reshaped = true,
                Item::Retraction(_) | Item::Concerns(_) => continue,
            }
            if summary.items() == Summary::ITEMS {
                summary.last = seq;
                break;
            }
        }
        summary
    }
}
