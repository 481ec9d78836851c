//! What those who follow a group are told, and what they may no longer be shown.
//!
//! Entries wait for a slow listener with their bodies. So beside them is a list of what was withdrawn
//! since, which a listener holds each body against just before it is passed on.

use std::collections::VecDeque;
use std::sync::Arc;

use hearth_client::Applied;
use hearth_core::{Effect, Entry, Place, PostUri, Seq};
use tokio::sync::broadcast;
use tokio::time::Instant;

use crate::api::{Withdrawal, Withdrawals};

/// Frames that a listener may fall behind by before it skips some.
const FRAMES: usize = 256;
/// Withdrawals that are remembered. No text from before the oldest is shown.
const WITHDRAWALS: usize = 16_384;

/// What listeners to a group hear.
#[derive(Clone)]
pub(crate) enum News {
    /// The entries of one frame, its last number, and when the view applied it.
    Entries(Arc<[Applied]>, Seq, Instant),
    /// The view turned fresh or stale, began anew or was erased, or a member's right to it changed.
    Changed,
}

/// A group's listeners. It lasts only while there are any.
pub(super) struct Audience {
    sender: broadcast::Sender<News>,
    /// Each with its entry's number, oldest first.
    withdrawals: VecDeque<(Seq, Withdrawal)>,
    /// Every withdrawal after this entry is listed.
    listed_after: Seq,
}

impl Audience {
    /// Begins with the view at `seq`.
    pub(super) fn new(seq: Seq) -> Self {
        Self {
            sender: broadcast::Sender::new(FRAMES),
            withdrawals: VecDeque::new(),
            listed_after: seq,
        }
    }

    pub(super) fn listen(&self) -> broadcast::Receiver<News> {
        self.sender.subscribe()
    }

    /// Returns whether anyone still listens.
    pub(super) fn tell(&mut self, news: News) -> bool {
        if let News::Entries(entries, ..) = &news {
            let listed = entries
                .iter()
                .filter_map(|it| Some((it.entry.seq, withdrawal(&it.entry)?)));
            self.withdrawals.extend(listed);
            let excess = self.withdrawals.len().saturating_sub(WITHDRAWALS);
            if let Some((seq, _)) = self.withdrawals.drain(..excess).next_back() {
                self.listed_after = seq;
            }
        }
        self.sender.send(news).is_ok()
    }

    /// The view began anew at `seq`, and nothing is known of the entries on the way there.
    pub(super) fn jumped(&mut self, seq: Seq) {
        self.withdrawals.clear();
        self.listed_after = seq;
    }

    /// What was withdrawn after the entry at `place`, by a view of that place's epoch.
    pub(super) fn withdrawn_after(&self, Place { epoch, seq }: Place) -> Withdrawals {
        let later = self.withdrawals.iter().rev().take_while(|it| it.0 > seq);
        Withdrawals {
            epoch,
            after: self.listed_after.max(seq),
            withdrawn: later.map(|it| it.1).collect(),
        }
    }
}

fn withdrawal(entry: &Entry) -> Option<Withdrawal> {
    match entry.effect {
        Effect::Retract { post, .. } => Some(Withdrawal::Retracted(PostUri {
            owner: entry.author,
            post,
        })),
        Effect::Hide { post, on: true, .. } => Some(Withdrawal::Hidden(post)),
        _ => entry.hides_all().copied().map(Withdrawal::AllOf),
    }
}
