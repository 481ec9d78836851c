//! An edit on its way through the outbox.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hearth_core::{Action, Blob, Did, Draft, EditId, GroupId, Nonce, text};

/// What a member wants to write.
#[derive(Clone, Debug)]
pub struct Writing {
    /// What is asked.
    pub action: Action,
    /// The author's clock, in microseconds since 1970.
    pub created_us: u64,
    /// The encoded record that the action pins.
    pub body: Option<Blob>,
    /// Whether the owner forbids caching the body.
    pub uncached: bool,
    /// Whether it waits for the author's previous edit to the group.
    pub chained: bool,
    /// Whether it is bulk work, which may wait behind live edits.
    pub backlog: bool,
    /// Drawn from the client's seed if absent.
    pub nonce: Option<Nonce>,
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
            backlog: false,
            nonce: None,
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
    /// Has its verdict, or was refused or cancelled.
    Done,
}

/// What an edit means for the edits around it. Subjects are 64-bit digests: a collision can only
/// order two of one author's edits needlessly, or leave a body to be fetched later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Topic {
    /// Founds the group, so it travels alone.
    Founding,
    /// Joins or leaves, which changes the verdict on all that follows.
    Membership,
    /// Pins a body of this post.
    Body(u64),
    /// Retracts this post.
    Retraction(u64),
    /// Sets something that can be set back, so the order of two such edits decides the outcome.
    Switch(u64),
    Other,
}

impl Topic {
    pub(super) fn of(author: &Did, id: EditId, action: &Action) -> Self {
        match action {
            Action::Found { .. } => Self::Founding,
            Action::Join { .. } | Action::RequestJoin {} | Action::Leave {} => Self::Membership,
            Action::Post { .. } => Self::Body(subject((author, &id))),
            Action::Revise { post, .. } => Self::Body(subject((author, post))),
            Action::Retract { post } => Self::Retraction(subject((author, post))),
            _ => Self::switch(action).unwrap_or(Self::Other),
        }
    }

    pub(super) fn switch(action: &Action) -> Option<Self> {
        Some(Self::Switch(match action {
            Action::React { post, emoji, .. } | Action::ClearReaction { post, emoji } => {
                subject((0, post, text::key(emoji)))
            }
            Action::Pin { list, .. }
            | Action::MovePin { list, .. }
            | Action::Unpin { list, .. } => subject((1, text::key(list))),
            Action::AssignRole { role, member, .. } => subject((2, role, member)),
            Action::SetName { .. } => subject(3),
            Action::Ban { member, .. }
            | Action::BanAndHide { member }
            | Action::Remove { member } => subject((4, member)),
            Action::Timeout { member, .. } => subject((5, member)),
            Action::Hide { post, .. } => subject((6, post)),
            Action::LimitChannel { channel, .. } => subject((7, channel)),
            Action::SetDoor { .. } => subject(8),
            _ => return None,
        }))
    }
}

pub(super) fn subject(of: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(of)
}

pub(super) struct Pending {
    pub(super) draft: Draft,
    pub(super) body: Option<Blob>,
    pub(super) uncached: bool,
    /// Whether it was queued as backlog, whichever queue its action put it in.
    pub(super) backlog: bool,
    pub(super) topic: Topic,
    /// The first version of the rules that knows it.
    pub(super) rules: u16,
    /// Whether it has had to wait for the host's upgrade, so that no new edit should follow it.
    pub(super) is_early: bool,
    pub(super) state: State,
}

impl Pending {
    pub(super) fn is_open(&self) -> bool {
        self.state != State::Done
    }

    pub(super) fn body_bytes(&self) -> usize {
        self.body.as_ref().map_or(0, |body| body.len())
    }
}
