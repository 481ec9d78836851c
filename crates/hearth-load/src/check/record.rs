//! What a client says that it sent or got. Times are microseconds on the run's clock.

use std::hash::BuildHasher;

use hearth_core::wire::{PostStatus, PostView};
use hearth_core::{
    Blob, Cid, Did, Draft, EditId, GroupId, Hash, PublicKey, Reason, Rejection, Seq, Verdict,
};
use serde::{Deserialize, Serialize};

use super::trail::Step;

/// One observation about one group. Records may arrive in any order, but for those of one reader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub(super) group: GroupId,
    pub(super) event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Event {
    Sent(Sent),
    Answered {
        id: EditId,
        at_us: i64,
        verdict: PackedVerdict,
    },
    Dropped(EditId),
    Followed {
        reader: u64,
        steps: Vec<Step>,
    },
    Viewed(View),
    Unchained(EditId),
    Guarded(EditId, Vec<EditId>),
}

/// An edit, as it was handed to an outbox.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sent {
    pub(super) id: EditId,
    pub(super) at_us: i64,
    pub(super) author: Print,
    pub(super) key: Print,
    /// The encoded edit.
    pub(super) edit: Blob,
}

impl Record {
    /// `author` made an edit with the device `key`. `at_us` is any time before it was first sent,
    /// and the later it is, the more it proves. A carrier's copy needs no record.
    pub fn sent(group: GroupId, author: &Did, key: &PublicKey, edit: &Draft, at_us: i64) -> Self {
        let event = Event::Sent(Sent {
            id: edit.id,
            at_us,
            author: Print::of(author),
            key: Print::of(key),
            edit: edit.bytes.clone(),
        });
        Self { group, event }
    }

    /// An author or carrier got a verdict, as an answer or by look-up, by `at_us`.
    pub fn answered(group: GroupId, id: EditId, verdict: Verdict, at_us: i64) -> Self {
        let verdict = verdict.into();
        let event = Event::Answered { id, at_us, verdict };
        Self { group, event }
    }

    /// The author stopped trying to send an edit, which then needs no verdict.
    pub fn dropped(group: GroupId, id: EditId) -> Self {
        let event = Event::Dropped(id);
        Self { group, event }
    }

    /// The author sent an edit freed from its `after`.
    pub fn unchained(group: GroupId, id: EditId) -> Self {
        let event = Event::Unchained(id);
        Self { group, event }
    }

    /// The author sent a text with these guards.
    pub fn guarded(group: GroupId, text: EditId, guards: &[EditId]) -> Self {
        let event = Event::Guarded(text, guards.into());
        Self { group, event }
    }

    /// A view or a server's reply showed this.
    pub fn viewed(group: GroupId, view: View) -> Self {
        let event = Event::Viewed(view);
        Self { group, event }
    }
}

/// What one look at a group showed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    /// The reader, whose number must never fall. `None` for a single call to a server.
    pub reader: Option<u64>,
    /// A time before the look began.
    pub at_us: i64,
    /// The number that it stated.
    pub seq: Seq,
    /// Whether it said that it was stale.
    pub stale: bool,
    /// Any of the posts that it showed.
    pub posts: Vec<ShownPost>,
    /// Its state root, if it has one. Views at one number must agree on it.
    pub root: Option<Hash>,
    /// Whether the run had settled, so that the view must be at the end of the log.
    pub settled: bool,
}

/// A post as a view showed it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShownPost {
    /// The post.
    pub id: EditId,
    /// Its status.
    pub status: PostStatus,
    /// The hash of the bytes that were shown as its body, if any were.
    pub body: Option<Cid>,
}

impl From<&PostView> for ShownPost {
    fn from(post: &PostView) -> Self {
        Self {
            id: post.uri.post,
            status: post.status,
            body: post.body.as_deref().map(Cid::of),
        }
    }
}

/// 64 bits that stand for an id, a DID, a key or a CID. Two of 50 million values share one in
/// about one run of 15,000.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Print(pub(super) u64);

impl Print {
    pub(super) fn of(value: &impl std::hash::Hash) -> Self {
        Self(foldhash::quality::FixedState::default().hash_one(value))
    }
}

/// A verdict in eight bytes: a number or a cause, above a byte that is 0 or names the reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PackedVerdict(u64);

impl From<Verdict> for PackedVerdict {
    fn from(verdict: Verdict) -> Self {
        Self(match verdict {
            Verdict::Saved(seq) => seq << 8,
            Verdict::Rejected(Rejection { reason, cause }) => {
                cause.map_or(0, |cause| cause + 1) << 8 | (reason as u64 + 1)
            }
        })
    }
}

impl From<PackedVerdict> for Verdict {
    fn from(PackedVerdict(bits): PackedVerdict) -> Self {
        let number = bits >> 8;
        match usize::from(bits as u8).checked_sub(1) {
            None => Self::Saved(number),
            Some(reason) => Self::Rejected(Rejection {
                reason: Reason::ALL[reason],
                cause: number.checked_sub(1),
            }),
        }
    }
}
