//! Telling a member what holds up a pending edit.

use hearth_core::{Class, EditId, Retry, Wait};

use super::states::{GIVEN_UP, UNCONFIRMED};
use crate::link::Link;
use crate::store::edits::Stored;

/// How many earlier edits are searched for the cause of a wait.
const SEARCHED: usize = 64;
const BEHIND: &str = "It waits for an earlier edit of yours";

impl Link {
    /// The code and the sentence for an edit's wait.
    pub(super) fn why_pending(&mut self, stored: &Stored) -> (&'static str, String) {
        if let Some((_, why)) = self.trouble() {
            let message =
                format!("No group server can be reached ({why}); it is sent when one can.");
            return ("offline", message);
        }
        let (group, author, id) = (stored.group, stored.author, stored.id());
        let is_held = stored.edit.action.class() != Class::Withdrawal
            && self.client().held_for(group, author, id).is_some();
        if let Some(retry) = self.own_cause(stored, id).filter(|_| !is_held) {
            let (code, message) = explain(retry.why);
            let needed = retry.edit.map(|id| format!(" The missing edit is {id}."));
            return (code, format!("{message}{}", needed.unwrap_or_default()));
        }
        match self.earlier_cause(stored) {
            Some(retry) => (
                "waiting",
                format!("{BEHIND}, which says: {}", explain(retry.why).1),
            ),
            None if is_held || self.retry(&id).is_some() => ("waiting", format!("{BEHIND}.")),
            None => (
                "unanswered",
                "It is on its way, and is sent again until it has a verdict.".into(),
            ),
        }
    }

    /// What the host last said of the edit `id`, by the same author, unless that only names another that is pending here.
    fn own_cause(&mut self, stored: &Stored, id: EditId) -> Option<Retry> {
        let (retry, client) = (self.retry(&id)?, self.client());
        let is_here = |it| client.comes_before(stored.group, stored.author, it, id);
        (!retry.edit.is_some_and(is_here)).then_some(retry)
    }

    fn earlier_cause(&mut self, stored: &Stored) -> Option<Retry> {
        let mut id = stored.id();
        for _ in 0..SEARCHED {
            id = self.client().ahead_of(stored.group, stored.author, id)?;
            if let Some(retry) = self.own_cause(stored, id) {
                return Some(retry);
            }
        }
        None
    }
}

fn explain(wait: Wait) -> (&'static str, &'static str) {
    match wait {
        Wait::Waiting => (
            "waiting",
            "It needs an edit that the host has not had, such as one from another device; if that never comes, abandon it.",
        ),
        Wait::Text => ("text", UNCONFIRMED),
        Wait::GivenUp => ("no_majority", GIVEN_UP),
        Wait::Busy => (
            "busy",
            "The group server is busy; it is sent again by itself.",
        ),
        Wait::NoMajority => (
            "no_majority",
            "Too few of the group's nodes are up; it is saved when enough are back.",
        ),
        Wait::SlowMode => (
            "slow_mode",
            "The channel is in slow mode; it is saved when its turn comes.",
        ),
        Wait::JoinLimit => (
            "join_limit",
            "The group lets in only so many at a time; it is saved when there is room.",
        ),
        Wait::Suspended => (
            "suspended",
            "The host's operator has suspended the group; it is saved if that ends.",
        ),
        Wait::Sealed => (
            "sealed",
            "The host lost data, so the group is sealed until its moderators are back; it is sent again by itself. A moderator who has only a browser must sign in again with their recovery phrase. One whose server was restored from a backup must repeat their bans since then, and run `hearth group confirm`.",
        ),
        Wait::Unvouched => (
            "unvouched",
            "The host lost data, and cannot tell the device that wrote this from a stolen one; it is saved once you start your personal server that has your root key, or sign in again with your recovery phrase, or give that to `hearth group confirm`.",
        ),
        Wait::UnknownGroup => (
            "unknown_group",
            "The host knows of no such group yet; if the id is wrong, run `hearth group forget`.",
        ),
    }
}
