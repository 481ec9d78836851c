//! Which of the edits that set one thing prevails, where only the winner is remembered. That is so for
//! reactions, and before version 5 of the rules it was so for all that is now [ranked](super::ranking).
//!
//! Edits that were saved in one epoch have an order, and the last prevails. Edits of different
//! epochs may each have been written in ignorance of the other: a banned member joins again before
//! the ban is back. There the stricter prevails, and of two as strict, the newer.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::tightened;
use crate::rules::decide::{Case, Halt, Ruling, ensure};
use crate::rules::{Ledger, Memo, seal};
use crate::{Action, Did, Edit, EditId, Place, Reason, Seq, text};

/// Where an edit stood in the logs that were lost.
#[derive(Clone, Copy, Debug, Serialize_tuple, Deserialize_tuple)]
pub(super) struct Rank {
    /// Its epoch and number when it was first saved.
    pub(super) first: (u32, Seq),
    /// The same, when it last had an effect.
    pub(super) latest: (u32, Seq),
    /// Its entry's time then.
    pub(super) time_ms: u64,
    /// What it is known to have come after. It matters only while the edit is being decided.
    #[serde(skip)]
    pub(super) since: Since,
}

/// The part of this log that a returning edit's own log had too.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Since {
    /// The entries up to this one.
    Entry(Seq),
    /// Version 2 of the rules took it to be the entries that are no newer than the edit.
    #[default]
    Time,
}

impl Rank {
    /// Where it was first saved, and where last.
    pub(super) fn places(&self) -> [Place; 2] {
        [self.first, self.latest].map(|(epoch, seq)| Place { epoch, seq })
    }

    /// The order of two edits, if some log held both. Edits return in any order, so the first log
    /// outweighs a later one.
    pub(super) fn order(&self, other: &Self) -> Option<Ordering> {
        let logs = [(self.first, other.first), (self.latest, other.latest)];
        let shared = logs.into_iter().find(|(ours, theirs)| ours.0 == theirs.0);
        shared.map(|(ours, theirs)| ours.1.cmp(&theirs.1))
    }
}

/// Something that edits can set, and set back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Subject {
    Profile,
    Owner,
    Approval,
    JoinLimit,
    Standing(Did),
    Timeout(Did),
    Name(Did),
    Holding(EditId, Did),
    /// A channel's name, a role's definition, or an invite that has returned.
    Version(EditId),
    ReadOnly(EditId),
    Slow(EditId),
    Hiding(EditId),
    Pin(String, EditId),
    Reaction(EditId, Did, String),
    Clearing(EditId, String),
}

/// The edits that have set a [`Subject`].
#[derive(Clone, Copy, Debug, Default, Serialize_tuple, Deserialize_tuple)]
pub(super) struct Trail {
    /// When the last of them entered this log.
    pub(super) placed_ms: u64,
    /// The one that prevails among those that were taken back.
    pub(super) returned: Option<Rank>,
    /// Whether the one that prevails was decided by the usual rules.
    pub(super) anew: bool,
    /// The number of the last of them, or 0 if version 2 of the rules placed it.
    #[serde(default, skip_serializing_if = "is_unplaced")]
    pub(super) placed: Seq,
}

fn is_unplaced(placed: &Seq) -> bool {
    *placed == 0
}

impl Memo for Subject {
    const KIND: &str = "trail";
    type Value = Trail;
}

/// How a returning edit stands to those that have set the same thing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Order {
    Before,
    After,
    /// Neither came after the other in any one log.
    Beside,
}

impl Trail {
    pub(super) fn order_of(&self, rank: Rank) -> Order {
        let order = self.returned.and_then(|it| rank.order(&it));
        let is_shared = match rank.since {
            Since::Entry(last) => self.placed <= last,
            Since::Time => self.placed_ms <= rank.time_ms,
        };
        if order == Some(Ordering::Less) {
            Order::Before
        } else if is_shared || order.is_some() && !self.anew {
            Order::After
        } else {
            Order::Beside
        }
    }

    /// Whether the edit that prevails is a new one, and later than the entry `after`.
    pub(super) fn is_new_after(&self, after: Seq) -> bool {
        self.anew && self.placed > after
    }

    /// Whether the edit that prevails was taken back, and is not known to have come before an invite,
    /// which is entry `seq` and has this trail.
    pub(super) fn may_follow(&self, invite: &Self, seq: Seq) -> bool {
        self.returned
            .filter(|_| !self.anew)
            .is_some_and(|ours| match invite.returned {
                Some(theirs) => theirs.order(&ours) != Some(Ordering::Greater),
                None => seq < self.placed,
            })
    }

    /// When the edit that prevails was admitted in its own epoch, if it was taken back.
    pub(super) fn returned_from_ms(&self) -> Option<u64> {
        self.returned.filter(|_| !self.anew).map(|it| it.time_ms)
    }
}

impl Subject {
    pub(super) fn pin(list: &str, post: EditId) -> Self {
        Self::Pin(text::key_2(list).into(), post)
    }

    /// What an edit sets. Reactions are too many to mark each, and nobody but their author contests one.
    pub(super) fn all_of(action: &Action, author: Did) -> [Option<Self>; 2] {
        let only = match *action {
            Action::SetDoor {
                approval,
                joins_per_minute,
                ..
            } => {
                let joins = joins_per_minute.map(|_| Self::JoinLimit);
                return [approval.map(|_| Self::Approval), joins];
            }
            Action::LimitChannel {
                channel,
                read_only,
                slow,
                ..
            } => {
                let slow = slow.map(|_| Self::Slow(channel));
                return [read_only.map(|_| Self::ReadOnly(channel)), slow];
            }
            Action::SetProfile { .. } => Self::Profile,
            Action::HandOver { .. } => Self::Owner,
            Action::Join { .. } | Action::RequestJoin {} | Action::Leave {} => {
                Self::Standing(author)
            }
            Action::Approve { member, .. }
            | Action::Remove { member }
            | Action::Ban { member, .. }
            | Action::BanAndHide { member } => Self::Standing(member),
            Action::Timeout { member, .. } => Self::Timeout(member),
            Action::SetName { .. } => Self::Name(author),
            Action::AssignRole { role, member, .. } => Self::Holding(role, member),
            Action::RenameChannel { channel: id, .. } | Action::ChangeRole { role: id, .. } => {
                Self::Version(id)
            }
            Action::Hide { post, .. } => Self::Hiding(post),
            Action::ClearReaction { post, ref emoji } => {
                Self::Clearing(post, text::key_2(emoji).into())
            }
            Action::Pin { ref list, post, .. }
            | Action::MovePin { ref list, post, .. }
            | Action::Unpin { ref list, post } => Self::pin(list, post),
            Action::Found { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::CloseChannel { .. }
            | Action::CreateRole { .. }
            | Action::GiveReason { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => return [None, None],
        };
        [Some(only), None]
    }
}

/// Whether an action can lift what another has imposed on someone.
pub(super) fn may_lift(action: &Action) -> bool {
    matches!(
        action,
        Action::Join { .. }
            | Action::Approve { on: true, .. }
            | Action::Ban { on: false, .. }
            | Action::Hide { on: false, .. }
            | Action::AssignRole { on: true, .. }
            | Action::Timeout { .. }
    )
}

impl<L: Ledger> Case<'_, L> {
    pub(super) fn trail(&mut self, subject: &Subject) -> Ruling<Trail, L> {
        let trail = subject.get(self.ledger).map_err(Halt::Storage)?;
        Ok(trail.unwrap_or_default())
    }

    fn next_place(&self) -> Seq {
        match self.rules >= seal::SINCE_RULES {
            true => self.ledger.head() + 1,
            false => 0,
        }
    }

    /// Whether a returning edit prevails, which is then marked. So call this once nothing can make
    /// it wait. `strictness` compares what it would set with what is so now.
    pub(super) fn prevails(
        &mut self,
        subject: Subject,
        rank: Rank,
        strictness: Ordering,
    ) -> Ruling<bool, L> {
        let old = self.trail(&subject)?;
        let prevails = match old.order_of(rank) {
            Order::Before => return Ok(false),
            Order::After => true,
            Order::Beside => {
                let is_newer = !old.anew && old.returned.is_none_or(|it| it.latest < rank.latest);
                strictness.is_gt() || strictness.is_eq() && is_newer
            }
        };
        let new = Trail {
            placed_ms: self.returned_ms.unwrap_or(self.now_ms),
            returned: old
                .returned
                .filter(|_| !prevails && !old.anew)
                .or(Some(rank)),
            anew: old.anew && !prevails,
            placed: self.next_place(),
        };
        subject.put(self.ledger, &new);
        Ok(prevails)
    }

    /// The same, for an edit that is void unless it prevails.
    pub(super) fn must_prevail(
        &mut self,
        subject: Subject,
        rank: Rank,
        strictness: Ordering,
    ) -> Ruling<(), L> {
        let prevails = self.prevails(subject, rank, strictness)?;
        Ok(ensure(prevails, Reason::Conflict)?)
    }

    /// Marks what an edit sets that the usual rules will save.
    ///
    /// Any member can keep a signed run and send it without its attestation. So an edit may not lift
    /// what a returned one imposed, if it was written before that.
    pub(super) fn mark_anew(&mut self, edit: &Edit, is_void: bool) -> Ruling<(), L> {
        for subject in Subject::all_of(&edit.action, self.signer.did)
            .iter()
            .flatten()
        {
            let old = self.trail(subject)?;
            let is_old = old.returned_from_ms() > Some(edit.created_us / 1000);
            ensure(!(may_lift(&edit.action) && is_old), Reason::Conflict)?;
            // Whatever was tightened has a trail, so most edits need no second look.
            if self.rules >= tightened::SINCE_RULES
                && (old.placed > 0 || self.core()?.seal.is_some())
            {
                self.keep_tight(subject, edit, is_void)?;
            }
            let new = Trail {
                placed_ms: self.now_ms,
                anew: true,
                placed: self.next_place(),
                ..old
            };
            subject.put(self.ledger, &new);
        }
        Ok(())
    }
}
