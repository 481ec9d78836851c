//! The state of one group, as the rules see it.
//!
//! Beside its pages, a group has four look-up tables that only replicas hold: verdicts, authors,
//! tombstones and memos. They are replicated like the pages, but they also record rejections, so they
//! are not a function of the log and lie outside the state's root.

use serde::{Deserialize, Serialize};

use super::MemoKey;
use super::spans::Spans;
use crate::{
    Blob, ChannelNo, Did, EditId, Entry, MemberNo, Page, PageKey, PostAt, PublicKey, Rejection,
    Seq, Verdict, limits,
};

/// Storage for one group. Reads take `&mut self` so that they may fill a cache.
pub trait Ledger {
    /// A failure of the storage. It must stop the replica, since the others will not share it.
    type Error;

    /// The number of the last entry; 0 before the group is founded.
    fn head(&self) -> Seq;
    /// The page at `key`, which is [`Page::empty`] if no entry has touched it.
    fn page(&mut self, key: PageKey) -> Result<&Page, Self::Error>;
    /// The stored verdict on an edit.
    fn decided(&mut self, id: &EditId) -> Result<Option<Decided>, Self::Error>;
    /// What is known of an author; the default, if nothing is.
    fn author(&mut self, did: &Did) -> Result<Author, Self::Error>;
    /// The tombstone that `author` put on `barred`.
    fn tombstone(
        &mut self,
        author: &Did,
        barred: &Barred,
    ) -> Result<Option<Tombstone>, Self::Error>;
    /// An encoded [`Memo`](super::Memo).
    fn memo(&mut self, key: MemoKey) -> Result<Option<Blob>, Self::Error>;

    /// The keys that an author has lately signed entries with, if they are known.
    fn devices(&mut self, _: &Did) -> Result<Vec<PublicKey>, Self::Error> {
        Ok(Vec::new())
    }

    /// Whether it was built from the log alone, which has no trace of rejected edits.
    fn lacks_rejections(&self) -> bool {
        false
    }

    /// Whether one more rejection of someone who never joined may be stored, which counts it. If
    /// not, they are told to retry, so that strangers cannot fill the table of verdicts.
    fn has_room_for_stranger(&mut self) -> bool {
        true
    }
    /// [Applies](Page::apply) the next entry to the page at `key`, which it touches.
    fn apply(&mut self, key: PageKey, entry: &Entry) -> Result<(), Self::Error>;
    /// Adds the next entry to the log. The pages have it already.
    fn append(&mut self, entry: Entry);
    /// Stores the verdict on an edit that had none.
    fn put_decided(&mut self, id: EditId, decided: Decided);
    /// Replaces the rejection of an edit that is proved to have been saved in an earlier epoch.
    fn overrule(&mut self, id: EditId, decided: Decided);
    /// Stores what is known of an author.
    fn put_author(&mut self, did: Did, author: Author);
    /// Stores a tombstone.
    fn put_tombstone(&mut self, author: Did, barred: Barred, tombstone: Tombstone);
    /// Stores an encoded [`Memo`](super::Memo).
    fn put_memo(&mut self, key: MemoKey, row: Blob);
}

/// A stored verdict. A post is named by its edit's id, so this also finds posts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decided {
    /// The edit is entry `seq`.
    Saved {
        /// The entry's number.
        seq: Seq,
        /// What the entry made.
        made: Made,
    },
    /// The edit was rejected.
    Rejected(Rejection),
}

/// What a saved edit made, as far as later edits need to find it by id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Made {
    /// A post, with its owner.
    Post(PostAt, MemberNo),
    /// A later version of the post at this place.
    Revision(PostAt),
    /// Anything else.
    Other,
}

impl Decided {
    /// What the submitter is told.
    pub fn verdict(self) -> Verdict {
        match self {
            Self::Saved { seq, .. } => Verdict::Saved(seq),
            Self::Rejected(rejection) => Verdict::Rejected(rejection),
        }
    }
}

/// What a group knows of a DID. Most of it only saves look-ups that would find nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// Their number, if they ever joined or were banned.
    pub member: Option<MemberNo>,
    /// Their most recently decided edit, which the next one usually names as `after`.
    pub(super) last: Option<EditId>,
    /// Covers the creation time of every edit of theirs that has a verdict, withdrawals aside.
    pub(super) decided: Spans,
    /// Later than the creation time of every withdrawal of theirs that has a verdict.
    pub(super) withdrawn_before_us: u64,
    /// Covers the creation time of every edit that they put a tombstone on.
    pub(super) barred: Spans,
    /// Whether they have revoked any key.
    pub has_revoked: bool,
    /// When they last posted in each channel that was in slow mode then.
    pub(super) paced: Vec<(ChannelNo, u64)>,
}

impl Author {
    /// From when they may post again in a channel where `slow` seconds must pass between posts. A
    /// turn that is dated after `now_ms` was taken before a reset, and does not count.
    pub(super) fn next_turn_ms(&self, channel: ChannelNo, slow: u16, now_ms: u64) -> u64 {
        let mut turns = self.paced.iter();
        let last = turns.find(|&&(held, then_ms)| held == channel && then_ms <= now_ms);
        last.map_or(0, |(_, then_ms)| then_ms + u64::from(slow) * 1000)
    }

    /// Notes a post in a slow channel, and forgets those that can delay nothing any more.
    pub(super) fn take_turn(&mut self, channel: ChannelNo, now_ms: u64) {
        let matters = |then_ms| then_ms + limits::SLOW_SECONDS as u64 * 1000 > now_ms;
        self.paced
            .retain(|&(held, then_ms)| held != channel && matters(then_ms));
        self.paced.push((channel, now_ms));
    }
}

/// Something of an author's own that they have barred from the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Barred {
    /// A post, retracted before it arrived.
    Post(EditId),
    /// An edit, abandoned before it had a verdict.
    Edit(EditId),
    /// A device key.
    Key(PublicKey),
}

/// A permanent bar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    /// The entry that set it. A stranger's bar holds too, but has no entry.
    pub cause: Option<Seq>,
}
