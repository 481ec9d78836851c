//! The lines of a `follow` stream. Each says when it was written, since it can wait in a socket while its post is withdrawn.

use std::collections::HashSet;
use std::time::Duration;

use hearth_core::{Did, EditId, GroupId, PostUri, Seq};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{NewEntry, Update};
use crate::clock::now_us;

/// A listener that is this far behind its server's view is stale.
pub(crate) const STALE_LAG: Duration = Duration::from_secs(5);

/// One line of a `follow` stream.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Line {
    /// What it tells.
    #[serde(flatten)]
    pub update: Update,
    /// When it was written, in milliseconds since 1970 by this machine's clock.
    pub sent: u64,
    /// The group's id.
    pub group: GroupId,
    /// The epoch that its numbers belong to.
    pub epoch: u32,
    /// Its text, if it has one, was not withdrawn by this entry or any before. It is ahead of the
    /// line's own number while a resumed stream catches up.
    #[serde(default)]
    pub checked: Seq,
}

/// An update as a [`Follower`] gives it.
#[derive(Clone, Debug, Serialize)]
pub struct Dated {
    /// What it tells.
    #[serde(flatten)]
    pub update: Update,
    /// The epoch that its numbers belong to.
    pub epoch: u32,
}

/// Asks what has been withdrawn from a group that is being followed, after one entry.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListWithdrawals {
    /// The group's id.
    pub group: GroupId,
    /// The entry's epoch.
    pub epoch: u32,
    /// Its number.
    pub after: Seq,
}

/// What may no longer be shown.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Withdrawals {
    /// The epoch that was asked about.
    pub epoch: u32,
    /// The list is whole only after this entry, so no text of an earlier one may be shown.
    pub after: Seq,
    /// The list.
    pub withdrawn: HashSet<Withdrawal>,
}

/// One withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Withdrawal {
    /// Its owner retracted this post.
    Retracted(PostUri),
    /// A moderator hid this one.
    Hidden(EditId),
    /// A ban hid all of this member's.
    AllOf(Did),
}

impl Withdrawals {
    /// The answer when nothing is known, which allows no text.
    pub(crate) fn unknown(epoch: u32) -> Self {
        Self {
            epoch,
            after: Seq::MAX,
            withdrawn: HashSet::new(),
        }
    }

    /// Whether the text of a post, which was current at entry `seq`, may still be shown.
    fn allows(&self, uri: Option<PostUri>, seq: Seq) -> bool {
        let is_withdrawn = |uri: PostUri| {
            use Withdrawal::{AllOf, Hidden, Retracted};
            let ways = [Retracted(uri), Hidden(uri.post), AllOf(uri.owner)];
            ways.iter().any(|way| self.withdrawn.contains(way))
        };
        seq >= self.after && !uri.is_none_or(is_withdrawn)
    }

    /// Whether an entry's text must go only because the list does not reach back to it.
    fn doubts(&self, entry: &NewEntry, checked: Seq) -> bool {
        entry.text.is_some() && entry.seq.max(checked) < self.after
    }

    /// The same for an update. Its listener must then be told that it has skipped.
    pub(crate) fn skips(&self, update: &Update, checked: Seq) -> bool {
        matches!(update, Update::Entry(it) | Update::Text(it) if self.doubts(it, checked))
    }

    /// Takes an entry's text and attachments away, unless they may still be shown. They were
    /// current at the entry `checked`, or at their own.
    pub fn apply(&self, entry: &mut NewEntry, checked: Seq) {
        if !self.allows(entry.uri, entry.seq.max(checked)) {
            entry.text_missing |= self.doubts(entry, checked);
            (entry.text, entry.attachments, entry.bot) = (None, Vec::new(), false);
        }
    }

    /// The same for an update that was made when the stream had reached entry `seq`. Returns whether
    /// it still tells anything.
    pub(crate) fn apply_to(&self, update: &mut Update, seq: Seq) -> bool {
        match update {
            Update::Entry(entry) => self.apply(entry, seq),
            Update::Text(entry) => return self.allows(entry.uri, seq),
            _ => {}
        }
        true
    }
}

/// This machine's clock, which a server and its clients share.
pub(crate) fn now_ms() -> u64 {
    now_us() / 1000
}
