//! What those who follow a group are told, and what they may no longer be shown.
//!
//! Entries wait for a slow listener with their bodies. So beside them is a list of what was withdrawn
//! since, which a listener holds each body against just before it is passed on.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use hearth_client::Applied;
use hearth_core::{Effect, Entry, Place, PostUri, Seq, Standing};
use tokio::sync::broadcast;
use tokio::time::Instant;

use crate::api::{Withdrawal, Withdrawals};

/// Frames that a listener may fall behind by before it skips some.
const FRAMES: usize = 256;
/// The same in bytes. The bound on all views' memory is applied only once a second, and far more can come in one.
const WAITING_BYTES: usize = 48 << 20;
/// Withdrawals that are remembered. No text from before the oldest is shown.
const WITHDRAWALS: usize = 16_384;

/// What listeners to a group hear.
#[derive(Clone)]
pub(crate) enum News {
    /// The entries of one frame, its last number, and when the view applied it.
    Entries(Arc<[Applied]>, Seq, Instant),
    /// This server erased a post for a retraction that the log may lack, with the view at this number.
    Erased(PostUri, Seq),
    /// The view turned fresh or stale, began anew or was erased, or a member's right to it changed.
    Changed,
}

impl News {
    pub(super) fn size_bytes(&self) -> usize {
        let of = |it: &Applied| size_of::<Applied>() + it.body.as_ref().map_or(0, |it| it.len());
        match self {
            Self::Entries(entries, ..) => entries.iter().map(of).sum(),
            _ => 0,
        }
    }
}

/// A group's listeners. It lasts only while there are any.
pub(crate) struct Audience {
    sender: broadcast::Sender<News>,
    /// The memory of each of the latest pieces of news, oldest first.
    sizes: VecDeque<usize>,
    /// Each with its entry's number, and whether that made it or lifted it, oldest first.
    withdrawals: VecDeque<(Seq, (Withdrawal, bool))>,
    /// The posts that were erased here, each with the first entry that can have no text of it.
    erased: VecDeque<(Seq, PostUri)>,
    /// Every withdrawal after this entry is listed.
    listed_after: Seq,
}

impl Audience {
    /// Begins with the view at `seq`.
    pub(crate) fn new(seq: Seq) -> Self {
        Self {
            sender: broadcast::Sender::new(FRAMES),
            sizes: VecDeque::new(),
            withdrawals: VecDeque::new(),
            erased: VecDeque::new(),
            listed_after: seq,
        }
    }

    pub(crate) fn listen(&self) -> broadcast::Receiver<News> {
        self.sender.subscribe()
    }

    /// Returns whether anyone still listens.
    pub(crate) fn tell(&mut self, news: News) -> bool {
        match news {
            News::Entries(ref entries, ..) => {
                let listed = entries
                    .iter()
                    .filter_map(|it| Some((it.entry.seq, withdrawal(&it.entry)?)));
                self.withdrawals.extend(listed);
                self.listed_after = self.listed_after.max(trim(&mut self.withdrawals));
            }
            // Listeners ask for these when they need them.
            News::Erased(uri, seq) => {
                self.erased.push_back((seq + 1, uri));
                self.listed_after = self.listed_after.max(trim(&mut self.erased));
                return self.sender.receiver_count() > 0;
            }
            News::Changed => {}
        }
        if self.sizes.len() == FRAMES {
            self.sizes.pop_front();
        }
        let size_bytes = news.size_bytes();
        self.sizes.push_back(size_bytes);
        let is_heard = self.sender.send(news).is_ok();
        if size_bytes > 0 {
            self.shrink(WAITING_BYTES);
        }
        is_heard
    }

    /// The memory of the news that the slowest listener has yet to take.
    pub(crate) fn waiting_bytes(&self) -> usize {
        self.sizes.iter().rev().take(self.sender.len()).sum()
    }

    /// Has slow listeners skip the oldest news until `max_bytes` wait, as if more frames had come. Returns
    /// what waits then.
    pub(crate) fn shrink(&mut self, max_bytes: usize) -> usize {
        while self.waiting_bytes() > max_bytes && self.tell(News::Changed) {}
        self.waiting_bytes().min(max_bytes)
    }

    /// The view began anew at `seq`, and nothing is known of the entries on the way there.
    pub(crate) fn jumped(&mut self, seq: Seq) {
        self.withdrawals.clear();
        self.erased.clear();
        self.listed_after = seq;
    }

    /// What was withdrawn after the entry at `place` and still is, by a view of that place's epoch.
    pub(crate) fn withdrawn_after(&self, Place { epoch, seq }: Place) -> Withdrawals {
        let mut withdrawn = HashSet::from_iter(after(&self.erased, seq).map(Withdrawal::Retracted));
        for (withdrawal, is_made) in after(&self.withdrawals, seq) {
            match is_made {
                true => withdrawn.insert(withdrawal),
                false => withdrawn.remove(&withdrawal),
            };
        }
        Withdrawals {
            epoch,
            after: self.listed_after.max(seq),
            withdrawn,
        }
    }
}

fn after<T: Copy>(list: &VecDeque<(Seq, T)>, seq: Seq) -> impl Iterator<Item = T> {
    let first = list.partition_point(|it| it.0 <= seq);
    list.range(first..).map(|it| it.1)
}

/// Forgets the oldest of too many. Returns the number of the last that went, or 0.
fn trim<T>(list: &mut VecDeque<(Seq, T)>) -> Seq {
    let excess = list.len().saturating_sub(WITHDRAWALS);
    list.drain(..excess).next_back().map_or(0, |it| it.0)
}

/// The withdrawal that an entry makes or lifts, and whether it makes it.
fn withdrawal(entry: &Entry) -> Option<(Withdrawal, bool)> {
    let owner = entry.author;
    match entry.effect {
        Effect::Retract { post, .. } => {
            Some((Withdrawal::Retracted(PostUri { owner, post }), true))
        }
        Effect::Hide {
            post,
            on,
            clears: None,
            ..
        } => Some((Withdrawal::Hidden(post), on)),
        Effect::Standing {
            did, from, hides, ..
        } if hides || from == Some(Standing::Banned) => Some((Withdrawal::AllOf(did), hides)),
        _ => None,
    }
}
