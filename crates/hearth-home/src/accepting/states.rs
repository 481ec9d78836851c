//! Where an edit stands, in the words that its member is told.

use hearth_core::{Action, Reason, Verdict, Within};
use serde_json::Value;

use super::Intake;
use crate::api::{EditState, Outbox, Status};
use crate::link::Link;
use crate::store::edits::{Fate, Stored};
use crate::store::recovered::Recovered;

/// What is said of a saved post whose body is withheld.
const WITHHELD: &str = "Its text is withheld, because the host lost data and cannot yet tell who may \
    read it. `hearth group show` says what the group waits for. It also waits until this server has synced \
    with each paired device, which `hearth peer remove` gives up on.";

/// What is said of a post that is in the log, while the host may still lose its text.
pub(super) const UNCONFIRMED: &str = "The group has it, but has not said that most of its nodes have the text on \
    disk; it is saved when they do.";

/// What is said of an edit that is in the log, while a loss would leave nothing to show that.
const UNPROVED: &str =
    "The group has it, but the host has yet to give its proof of that; it is saved when it does.";

/// What is said of a rejection that a paired device may overrule.
const DOUBTED: &str = "The host lost data, and this device cannot tell whether this was saved before. It \
    knows once it has synced with each paired device, which `hearth peer remove` gives up on.";

/// What is said of an edit to a group whose shard is given up.
pub(super) const GIVEN_UP: &str = "The host has lost this group, and its operator has given it up. This is \
    sent again by itself, in case the group returns.";

/// A post that a ban hides has no hiding of its own to lift.
const NOT_HIDDEN: &str = "No moderator has hidden this post by itself. If it does not show, its \
    author was banned with all their posts hidden, and lifting that ban shows it.";

/// A private log's members are the holders of its role.
const NOT_A_HOLDER: &str =
    "This is private, and you no longer have its role, or are out of its group.";

/// What is said of a text that the host has rejected for its guards.
const EXPOSED: &str = "An edit that this one builds on was rejected. You wrote it after a ban, a removal \
    or a change to private that failed, so it could have had readers whom you meant to shut out.";

/// The same if it had none, so that the host may have added one.
const MAYBE_EXPOSED: &str = "An edit that this one builds on was rejected. That may be a ban, a removal \
    or a change to private that you made on another device.";

/// What is said of a change to private that has lost a conflict.
const NOT_SHUT: &str = "Someone else changed the profile first, so this shut nobody out. It is sent again by \
    itself, unless you both changed the same thing.";

/// What is said of a copy that changes nothing.
const SENT_ALREADY: &str = "This is already so. If another of your devices has sent it again too, only \
    the first copy is saved.";

/// What is said of a recovered record whose edit the host has lost.
const LOST_WITHOUT_EDIT: &str = "The host has lost this, and only the device that wrote it can send it \
    again. If that is gone, write it anew.";

impl Intake {
    pub(crate) fn states(&self, stored: &[Stored]) -> Outbox {
        let edits = stored
            .iter()
            .map(|stored| self.link.lock().state_of(stored));
        Outbox {
            edits: edits.collect(),
        }
    }
}

impl EditState {
    /// Where an edit stands, but for what only a running server can tell.
    pub(crate) fn on_disk(stored: &Stored) -> Self {
        let mut state = Self {
            id: stored.id(),
            group: stored.group,
            action: action_name(&stored.edit.action),
            summary: None,
            uri: stored.uri(),
            status: Status::Rejected,
            seq: stored.seq(),
            reason: None,
            cause: None,
            why: None,
            message: None,
            resent: stored.resent,
        };
        match &stored.fate {
            _ if stored.awaits_text => {
                (state.status, state.seq) = (Status::Pending, None);
                (state.why, state.message) = (Some("text".into()), Some(UNCONFIRMED.into()));
            }
            _ if stored.awaits_proof => {
                (state.status, state.seq) = (Status::Pending, None);
                (state.why, state.message) = (Some("unanswered".into()), Some(UNPROVED.into()));
            }
            _ if stored.is_doubted => {
                state.status = Status::Pending;
                (state.why, state.message) = (Some("unknown".into()), Some(DOUBTED.into()));
            }
            Fate::Decided(Verdict::Saved(_)) => state.status = Status::Saved,
            Fate::Decided(Verdict::Rejected(rejection)) => {
                state.reason = Some(rejection.reason.code().into());
                let message = match (&stored.edit.action, rejection.reason) {
                    (Action::Hide { on: false, .. }, Reason::NoChange) => NOT_HIDDEN,
                    (_, Reason::NoChange) if stored.edit.first_sending().is_some() => SENT_ALREADY,
                    (_, Reason::DependencyRejected) if !stored.guards.is_empty() => EXPOSED,
                    (Action::Post { .. } | Action::Revise { .. }, Reason::DependencyRejected) => {
                        MAYBE_EXPOSED
                    }
                    (action, Reason::Conflict) if shuts_strangers_out(action) => NOT_SHUT,
                    (Action::RequestJoin {}, Reason::NotPermitted) => {
                        "This group takes no requests; try to join it, or use an invite."
                    }
                    (Action::Approve { .. }, Reason::NoSuchMember) => {
                        "That person is not asking to join; someone may have let them in or turned them away already."
                    }
                    (action, Reason::NotMember)
                        if stored.group.is_channel() && !is_report(action) =>
                    {
                        NOT_A_HOLDER
                    }
                    (_, reason) => reason.sentence(),
                };
                state.message = Some(message.into());
                state.cause = rejection.cause;
            }
            Fate::Refused(message) => {
                let (status, reason) = match stored.is_stranded() {
                    true => (Status::Lost, "lost"),
                    false => (Status::Rejected, "refused"),
                };
                state.status = status;
                (state.reason, state.message) = (Some(reason.into()), Some(message.clone()));
            }
            Fate::Pending => state.status = Status::Pending,
        }
        state
    }

    /// That of the edit which made a record that was fetched from the host.
    pub(crate) fn recovered(it: &Recovered) -> Self {
        let (is_first, is_lost) = (it.edit == it.record.uri.post, it.seq == 0);
        Self {
            id: it.edit,
            group: it.group,
            action: if is_first { "post" } else { "revise" }.into(),
            summary: None,
            uri: Some(it.record.uri),
            status: if is_lost { Status::Lost } else { Status::Saved },
            seq: (!is_lost).then_some(it.seq),
            reason: is_lost.then(|| "lost".into()),
            cause: None,
            why: None,
            message: is_lost.then(|| LOST_WITHOUT_EDIT.into()),
            resent: None,
        }
    }
}

impl Link {
    /// Where an edit stands, and why.
    pub(crate) fn state_of(&mut self, stored: &Stored) -> EditState {
        let mut state = EditState::on_disk(stored);
        if let Some(seq) = stored.seq() {
            let is_withheld = stored.edit.action.content().is_some()
                && (stored.withheld || self.seal_withholds(stored.group, seq));
            if is_withheld {
                (state.why, state.message) = (Some("withheld".into()), Some(WITHHELD.into()));
            }
        } else if stored.is_stranded() && self.given_up.contains(&stored.group) {
            state.message = Some(GIVEN_UP.into());
        } else if stored.fate == Fate::Pending {
            let (why, message) = self.why_pending(stored);
            (state.why, state.message) = (Some(why.into()), Some(message));
        }
        state
    }
}

fn is_report(action: &Action) -> bool {
    matches!(action, Action::Post { channel, .. } if Within::reports(channel.founded_group()).channel == *channel)
}

/// The name that an action has on the wire.
#[expect(clippy::unreachable, reason = "an action is an object with one key")]
pub(crate) fn action_name(action: &Action) -> String {
    match serde_json::to_value(action) {
        Ok(Value::Object(tagged)) => tagged.into_iter().map(|(name, _)| name).collect(),
        _ => unreachable!("an action is an object with one key"),
    }
}

/// Whether an action makes a group private, or ends joining without an invite.
pub(crate) fn shuts_strangers_out(action: &Action) -> bool {
    matches!(action, Action::SetProfile { profile, saw: Some(saw), .. }
        if saw.public && !profile.public || saw.open && !profile.open)
}
