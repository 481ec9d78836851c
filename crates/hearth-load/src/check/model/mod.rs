//! A second, plain statement of a group's rules, to hold the product's against.
//!
//! It knows nothing of pages, and calls nothing in `hearth_core::rules`. Nor does it choose between
//! reasons: it lists every objection to an edit. A saved edit must have none, and a rejection must
//! give one of them.

mod exclusions;
mod guards;
mod judgment;
mod liftings;
mod people;
mod posts;
mod resets;
mod settings;
mod sight;

use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};
use hearth_core::{Action, Edit, EditId, Effect, Entry, Reason, Seq, Verdict, cbor};

pub(super) use self::exclusions::Exclusions;
use self::guards::Guards;
use self::judgment::Judgment;
use self::people::People;
use self::posts::{Post, Posts};
use self::settings::Settings;
use super::fates::{Fate, Fates};
use super::record::{Print, Sent};

/// An edit, and who signed it.
pub(super) struct Request {
    pub(super) id: EditId,
    pub(super) author: Print,
    key: Print,
    pub(super) edit: Edit,
}

impl Request {
    pub(super) fn decode(sent: Sent) -> anyhow::Result<Self> {
        Ok(Self {
            id: sent.id,
            author: sent.author,
            key: sent.key,
            edit: cbor::decode(&sent.edit)?,
        })
    }

    /// The edits that must have verdicts before this one is saved.
    pub(super) fn awaited(&self) -> impl Iterator<Item = EditId> {
        self.targets().chain(self.after())
    }

    pub(super) fn after(&self) -> Option<EditId> {
        self.edit.after.filter(|_| !self.withdraws())
    }

    /// Whether it takes back something of the author's, which anyone may do at any time.
    fn withdraws(&self) -> bool {
        matches!(
            self.edit.action,
            Action::Retract { .. } | Action::Abandon { .. } | Action::RevokeKey { .. }
        )
    }

    /// The edits that this one builds on.
    pub(super) fn targets(&self) -> impl Iterator<Item = EditId> {
        use Action::*;
        let (first, second) = match self.edit.action {
            SetProfile { replaces, .. } => (Some(replaces), None),
            Join { ref invitation } => (invitation.as_ref().map(|given| given.invite), None),
            RevokeInvite { invite } => (Some(invite), None),
            RenameChannel {
                channel, replaces, ..
            } => (Some(channel), Some(replaces)),
            CloseChannel { channel } | LimitChannel { channel, .. } => (Some(channel), None),
            ChangeRole { role, replaces, .. } => (Some(role), Some(replaces)),
            AssignRole { role, .. } | CreatePrivateChannel { role, .. } => (Some(role), None),
            GiveReason { edit, .. } => (Some(edit), None),
            Pin { post, below, .. } | MovePin { post, below, .. } => (Some(post), below),
            Unpin { post, .. }
            | Hide { post, .. }
            | ClearReaction { post, .. }
            | React { post, .. } => (Some(post), None),
            Post {
                channel, parent, ..
            } => (Some(channel), parent),
            Revise { post, replaces, .. } => (Some(post), Some(replaces)),
            Found { .. }
            | HandOver { .. }
            | RequestJoin { .. }
            | Approve { .. }
            | SetDoor { .. }
            | Leave { .. }
            | SetName { .. }
            | CreateInvite { .. }
            | CreateChannel { .. }
            | CreateRole { .. }
            | Remove { .. }
            | Ban { .. }
            | BanAndHide { .. }
            | Timeout { .. }
            | Retract { .. }
            | Abandon { .. }
            | RevokeKey { .. }
            | Recall { .. }
            | Report { .. }
            | Vouch { .. }
            | Claim { .. }
            | EndSeal { .. }
            | Prove { .. } => (None, None),
        };
        first.into_iter().chain(second)
    }
}

/// When something ends that was asked for `until` a time, or for a length that `lasts`.
fn end_ms(now_ms: u64, until: u64, lasts: Option<u64>) -> u64 {
    lasts.map_or(until, |lasts| {
        now_ms
            .saturating_add(lasts)
            .min(hearth_core::limits::TIME_MAX)
    })
}

/// What a member can take back of their own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Own {
    Post(Print),
    Edit(Print),
    Key(Print),
}

impl Own {
    fn taken_back_by(action: &Action) -> Option<Self> {
        match action {
            Action::Retract { post } => Some(Self::Post(Print::of(post))),
            Action::Abandon { edit } => Some(Self::Edit(Print::of(edit))),
            Action::RevokeKey { key, .. } => Some(Self::Key(Print::of(key))),
            _ => None,
        }
    }
}

/// A group after some prefix of its log.
#[derive(Default)]
pub(super) struct Model {
    head: Seq,
    people: People,
    settings: Settings,
    posts: Posts,
    guards: Guards,
    last_changes: sight::LastChanges,
    /// The last entry of the latest reset, and the time from which that fell.
    reset: Option<(Seq, u64)>,

    /// What each member has taken back, and by which entry.
    withdrawn: HashMap<(Print, Own), Seq>,
    /// What outsiders have taken back at any time, with no entry to show for it.
    withdrawn_by_outsiders: HashSet<(Print, Own)>,
    exclusions: Exclusions,
    liftings: liftings::Liftings,
}

impl Model {
    pub(super) fn new(exclusions: Exclusions) -> Self {
        Self {
            exclusions,
            ..Self::default()
        }
    }

    pub(super) fn post(&self, id: &EditId) -> Option<&Post> {
        self.posts.get(id)
    }

    /// The entry that hides a post, by itself or with all its owner's.
    pub(super) fn hider(&self, post: &Post) -> Option<Seq> {
        post.hidden()
            .or(self.guards.hidden.get(&post.owner).copied())
    }

    /// Learns of a rejection. This comes before the replay, since a rejection has no place in it.
    pub(super) fn note_rejected(
        &mut self,
        request: &Request,
        reason: Reason,
        fate: &Fate,
        next: Seq,
    ) {
        if let Some(own) = Own::taken_back_by(&request.edit.action)
            && matches!(reason, Reason::NothingToRetract | Reason::NotMember)
        {
            self.withdrawn_by_outsiders.insert((request.author, own));
        }
        self.exclusions.note_rejected(request, reason, fate, next);
        self.liftings.note_rejected(request, reason, next);
    }

    /// Every objection to `request`, if it is decided now, at some time in `times_ms`.
    pub(super) fn judge(
        &self,
        request: &Request,
        fates: &Fates,
        times_ms: RangeInclusive<u64>,
    ) -> Judgment {
        let mut judgment = Judgment::new(self.head);
        let id = Print::of(&request.id);
        self.judge_bar(
            request,
            Own::Key(request.key),
            Reason::KeyRevoked,
            &mut judgment,
        );

        if matches!(request.edit.action, Action::Post { .. }) {
            self.judge_bar(request, Own::Post(id), Reason::Retracted, &mut judgment);
        }
        if request.withdraws() {
            self.judge_withdrawal(request, fates, &mut judgment);
            return judgment;
        }
        self.judge_bar(request, Own::Edit(id), Reason::Abandoned, &mut judgment);
        self.people
            .judge_author(request, *times_ms.start(), &mut judgment);
        self.judge_exclusions(request, &mut judgment);
        self.liftings
            .judge(request, fates, &times_ms, &mut judgment);
        let mut targets_saved = true;
        for target in request.targets() {
            match fates.verdict(&target) {
                Some(Verdict::Saved(seq)) if seq <= self.head => continue,
                Some(Verdict::Saved(_)) => {}
                Some(Verdict::Rejected(_)) => judgment.object(Reason::DependencyRejected),
                None if fates.get(&target).is_some_and(|fate| fate.dropped) => {
                    judgment.object(Reason::DependencyRejected);
                }
                None => {}
            }
            targets_saved = false;
        }
        if targets_saved {
            judgment.object_if(request.edit.action.is_blank(), Reason::NotPermitted);
            self.judge_people(request, &times_ms, &mut judgment);
            self.judge_settings(request, *times_ms.end(), &mut judgment);
            self.judge_sight(request, fates, &times_ms, &mut judgment);
            self.judge_posts(request, &mut judgment);
            self.judge_guards(request, *times_ms.end(), &mut judgment);
        }
        judgment
    }

    /// Objects with `reason` if the author has taken `own` back.
    fn judge_bar(&self, request: &Request, own: Own, reason: Reason, judgment: &mut Judgment) {
        if let Some(&seq) = self.withdrawn.get(&(request.author, own)) {
            judgment.object_naming(reason, seq);
        }
        if self.withdrawn_by_outsiders.contains(&(request.author, own)) {
            match own {
                // Its author was told that the post is not in the group, and never will be.
                Own::Post(_) if reason == Reason::Retracted => judgment.object(reason),
                // It may have been taken back before this point, or after.
                _ => judgment.tolerate(reason),
            }
        }
    }

    fn judge_withdrawal(&self, request: &Request, fates: &Fates, judgment: &mut Judgment) {
        let own = Own::taken_back_by(&request.edit.action).expect("a withdrawal");
        let is_member = self.people.is_member(request.author);
        match &request.edit.action {
            Action::Retract { post: id } => {
                self.judge_bar(request, own, Reason::AlreadyRetracted, judgment);
                match (self.posts.get(id), fates.verdict(id)) {
                    (Some(post), _) if post.owner != request.author => {
                        judgment.object(Reason::NotOwner);
                    }
                    (Some(_), _) => {}
                    (None, Some(Verdict::Saved(seq))) if seq <= self.head => {
                        judgment.object(Reason::WrongTarget);
                    }
                    (None, verdict) => {
                        judgment.object_if(!is_member, Reason::NothingToRetract);
                        if matches!(verdict, Some(Verdict::Rejected(_))) {
                            judgment.tolerate(Reason::DependencyRejected);
                        }
                    }
                }
            }
            Action::Abandon { edit } => {
                self.judge_bar(request, own, Reason::NoChange, judgment);
                judgment.object_if(!is_member, Reason::NotMember);
                match fates.verdict(edit) {
                    Some(Verdict::Saved(seq)) => {
                        judgment.object_if(seq <= self.head, Reason::NoChange);
                    }
                    _ => judgment.tolerate(Reason::NoChange),
                }
            }
            _ => {
                self.judge_bar(request, own, Reason::NoChange, judgment);
                judgment.object_if(!self.people.knows(request.author), Reason::NotMember);
            }
        }
    }

    /// Moves past an entry whose edit is not known.
    pub(super) fn skip(&mut self, entry: &Entry) {
        self.head = entry.seq;
    }

    /// Applies a saved edit, and returns the effect that its entry should have: none, if it names
    /// something that is not there.
    pub(super) fn apply(&mut self, request: &Request, entry: &Entry) -> Option<Effect> {
        self.head = entry.seq;
        if let Some(own) = Own::taken_back_by(&request.edit.action) {
            self.withdrawn.insert((request.author, own), entry.seq);
        }
        self.note_changes(request, entry);
        self.exclusions
            .note_entry(request, entry.seq, entry.time_ms);
        self.liftings.note_entry(request, entry.seq, entry.time_ms);
        match request.edit.action {
            Action::Abandon { edit } => Some(Effect::Abandon {
                edit,
                seal: None,
                note: None,
            }),
            Action::RevokeKey { key, .. } => Some(Effect::RevokeKey { key }),
            _ => (self.apply_to_guards(request, entry))
                .or_else(|| self.apply_to_posts(request, entry))
                .or_else(|| self.apply_to_people(request, entry))
                .or_else(|| self.apply_to_settings(request, entry))
                .map(|effect| self.end_invites(effect, entry)),
        }
    }
}
