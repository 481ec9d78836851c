//! The little that is remembered of a stretch of a log, from which any reader's summary of it is drawn.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use hearth_core::wire::{ChannelCount, Summary};
use hearth_core::{ChannelNo, Did, EditId, Effect, Entry, Seq};

/// A member, by a hash that nobody outside this process can choose. A collision only names an entry too many.
type Tag = u64;

fn tag(did: &Did) -> Tag {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    HASHER.hash_one(did)
}

/// An entry that some summary may name.
enum Item {
    Retraction(Tag),
    /// A revision, a revocation or a change of standing.
    Concerns(Tag),
    Reshown(Box<EditId>),
    Closing,
    Reshaping,
    Channels,
}

pub(crate) struct Digest {
    /// Every item after `after`, up to `head`, in order.
    items: VecDeque<(Seq, Item)>,
    after: Seq,
    head: Seq,
    /// Each channel's count of posts, and the entry that made it so.
    counts: BTreeMap<ChannelNo, (u32, Seq)>,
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
}

impl Digest {
    /// One that goes on from entry `after`.
    pub(crate) fn new(after: Seq) -> Self {
        Self {
            items: VecDeque::new(),
            after,
            head: after,
            counts: BTreeMap::new(),
        }
    }

    pub(crate) fn after(&self) -> Seq {
        self.after
    }

    pub(crate) fn head(&self) -> Seq {
        self.head
    }

    pub(super) fn items(&self) -> usize {
        self.items.len() + self.counts.len()
    }

    /// Takes an entry if it is the next, and says whether it was.
    pub(crate) fn note(&mut self, entry: &Entry) -> bool {
        let seq = entry.seq;
        if seq != self.head + 1 {
            return false;
        }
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
            Effect::Channel { .. } | Effect::CloseChannel { .. } => Some(Item::Channels),
            _ => entry.seal_step().map(|_| Item::Reshaping),
        };
        let closing = entry.closes().map(|_| Item::Closing);
        (self.items).extend(closing.into_iter().chain(item).map(|it| (seq, it)));
        self.head = seq;
        true
    }

    /// Forgets all but the newest `most` items.
    pub(crate) fn trim(&mut self, most: usize) {
        let excess = self.items.len().saturating_sub(most);
        if let Some((seq, _)) = self.items.drain(..excess).next_back() {
            self.after = seq;
        }
    }

    /// Carries a summary that ends within this digest on, up to entry `until` or until it is full.
    pub(crate) fn extend(&self, summary: &mut Summary, interest: &Interest, until: Seq) {
        let after = summary.last;
        summary.last = self.head.min(until).max(after);
        for (&channel, &(posts, _)) in self.counts.iter().filter(|(_, (_, seq))| *seq > after) {
            let counts = &mut summary.counts;
            match counts.binary_search_by_key(&channel, |it| it.channel) {
                Ok(place) => counts[place].posts = posts,
                Err(place) => counts.insert(place, ChannelCount { channel, posts }),
            }
        }
        let is_own = |tag: &Tag| interest.members.binary_search(tag).is_ok();
        let [from, to] =
            [after, summary.last].map(|end| self.items.partition_point(|it| it.0 <= end));
        for &(seq, ref item) in self.items.range(from..to) {
            match item {
                Item::Retraction(tag) | Item::Concerns(tag) if is_own(tag) => summary.own.push(seq),
                Item::Retraction(_) if seq % interest.share == interest.lot => {
                    summary.witness.push(seq);
                }
                Item::Reshown(post) => summary.reshown.push(**post),
                Item::Closing => summary.closing = Some(seq),
                Item::Channels => summary.channels = Some(seq),
                Item::Reshaping => summary.reshaped = true,
                Item::Retraction(_) | Item::Concerns(_) => continue,
            }
            if summary.is_full() {
                summary.last = seq;
                break;
            }
        }
    }
}
