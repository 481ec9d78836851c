//! An edit on its way through the outbox.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hearth_core::{Action, Blob, Did, Draft, EditId, GroupId, Nonce, Own};

use super::loans::Lent;

/// What a member wants to write.
#[derive(Clone, Debug)]
pub struct Writing {
    /// What is asked.
    pub action: Action,
    /// The author's clock, in microseconds since 1970. It is raised past that of their pending edits.
    pub created_us: u64,
    /// The encoded record that the action pins.
    pub body: Option<Blob>,
    /// Whether the owner forbids caching the body.
    pub uncached: bool,
    /// Whether it names an earlier edit of the author's as its `after`. This client keeps its
    /// [order](crate::Client::expect) either way.
    pub chained: bool,
    /// An edit with a verdict, which it names as its `after` in place of any pending one.
    pub after: Option<EditId>,
    /// Whether a text is chained behind this device's pending texts, where it could have passed them. Set it if
    /// someone else may deliver those. The host takes a device to have heard of a failed ban once it has rejected a
    /// text for it, and from then on guards only what is chained to that text.
    pub follows_texts: bool,
    /// Whether it is bulk work, which may wait behind live edits.
    pub backlog: bool,
    /// Drawn from the client's seed if absent.
    pub nonce: Option<Nonce>,
    /// The edit as it was first written, if this one is sent in its place. The host saves at most one
    /// of that edit and its copies. It overrides `nonce`.
    pub resends: Option<EditId>,
}

impl Writing {
    /// A live, chained edit without a body.
    pub fn new(action: Action, created_us: u64) -> Self {
        Self {
            action,
            created_us,
            body: None,
            uncached: false,
            chained: true,
            after: None,
            follows_texts: false,
            backlog: false,
            nonce: None,
            resends: None,
        }
    }
}

/// An edit with its id: all that must be stored for it to be sent after a restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Queued {
    /// The group; for a founding edit, the one that it founds.
    pub group: GroupId,
    /// The edit.
    pub draft: Draft,
    /// The encoded record that it pins.
    pub body: Option<Blob>,
    /// Whether the owner forbids caching the body.
    pub uncached: bool,
    /// Whether it may wait behind live edits.
    pub backlog: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Ready,
    Sent,
    /// Told to retry; ready again when its queue resumes.
    Parked,
    /// Kept back by its author's order; ready again when that changes.
    Held,
    /// Has its verdict, or was refused or cancelled.
    Done,
}

/// What an edit means for its run and for the bodies around it. Subjects are 64-bit digests: a
/// collision can only leave a body to be fetched later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Topic {
    /// Founds the group, so it travels alone.
    Founding,
    /// Pins a body of this post.
    Body(u64),
    /// Retracts this post.
    Retraction(u64),
    /// Is an [echo](super::lane::Lane::echo), whose answers are not reported.
    Echo,
    Other,
}

impl Topic {
    pub(super) fn of(author: &Did, id: EditId, action: &Action) -> Self {
        match action.own() {
            Some(Own::Posts(..)) => Self::Body(subject((author, &id))),
            Some(Own::Revises(post, _)) => Self::Body(subject((author, &post))),
            Some(Own::Retracts(post)) => Self::Retraction(subject((author, &post))),
            None if matches!(action, Action::Found { .. }) => Self::Founding,
            Some(Own::Abandons(_) | Own::Revokes(_)) | None => Self::Other,
        }
    }
}

pub(super) fn subject(of: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(of)
}

pub(super) struct Pending {
    pub(super) draft: Draft,
    pub(super) body: Option<Blob>,
    /// The size of a body that is [on the caller's disk](super::loans).
    pub(super) unread_bytes: Option<u32>,
    pub(super) uncached: bool,
    /// Whether it was queued as backlog, whichever queue its action put it in.
    pub(super) backlog: bool,
    pub(super) topic: Topic,
    pub(super) state: State,
}

impl Pending {
    pub(super) fn is_open(&self) -> bool {
        self.state != State::Done
    }

    pub(super) fn body_bytes(&self) -> usize {
        let held = self.body.as_ref().map(|body| body.len());
        held.unwrap_or(self.unread_bytes.unwrap_or(0) as usize)
    }

    pub(super) fn has_body(&self) -> bool {
        self.body.is_some() || self.unread_bytes.is_some()
    }

    pub(super) fn drop_body(&mut self) {
        (self.body, self.unread_bytes) = (None, None);
    }

    /// Whether it cannot be sent with what has been `lent`.
    pub(super) fn awaits_body(&self, lent: Option<&Lent>) -> bool {
        self.is_open()
            && self.unread_bytes.is_some()
            && lent.is_none_or(|it| !it.contains_key(&self.draft.id))
    }
}
