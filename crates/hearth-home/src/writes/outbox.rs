//! Telling members what became of their edits. A verdict is shown once it is on this server's disk.

use std::time::Duration;

use hearth_core::{EditId, Invalid, Retry, Verdict, Wait};
use serde_json::Value;
use tokio::time::{Instant, timeout_at};

use crate::Error;
use crate::api::{Done, EditState, ListOutbox, Outbox, PAGE_ITEMS, Settle, Status};
use crate::home::Home;
use crate::link::Link;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::web;

/// What is said of a saved post whose body is withheld.
const WITHHELD: &str = "Its text is withheld, because the host lost an edit that kept someone from \
    reading it. It shows when that edit is back, or when you revise the post.";

impl Home {
    pub(crate) async fn outbox(
        &self,
        member: &Member,
        request: ListOutbox,
    ) -> Result<Outbox, Error> {
        let (did, ListOutbox { status, limit }) = (member.did, request);
        let stored = self
            .db
            .read(move |db| edits::newest(db, &did, status, limit));
        self.mark_guesses(self.states(&stored.await?)).await
    }

    pub(crate) async fn settle(&self, member: &Member, request: Settle) -> Result<Outbox, Error> {
        Invalid::within("the number of edits", request.edits.len(), PAGE_ITEMS)?;
        let deadline = Instant::now() + Duration::from_millis(request.wait_ms.into());
        let (did, mut waiting) = (member.did, request.edits.clone());
        loop {
            let settled = self.settled.notified();
            let still = self.db.read(move |db| {
                while let Some(&id) = waiting.last()
                    && !edits::is_pending(db, &did, id)?
                {
                    waiting.pop();
                }
                Ok(waiting)
            });
            waiting = still.await?;
            if waiting.is_empty() || timeout_at(deadline, settled).await.is_err() {
                break;
            }
        }
        self.check_guesses(|id| request.edits.contains(id)).await?;
        let stored = self.db.read(move |db| {
            let own = |id| {
                edits::get(db, id)?
                    .filter(|it| it.author == did)
                    .ok_or_else(|| unknown(id))
            };
            request
                .edits
                .into_iter()
                .map(own)
                .collect::<Result<Vec<_>, _>>()
        });
        self.mark_guesses(self.states(&stored.await?)).await
    }

    /// Stops showing a rejected edit as one that needs attention. Its text is kept.
    pub(crate) async fn dismiss(&self, member: &Member, id: EditId) -> Result<Done, Error> {
        let did = member.did;
        self.db.write(move |db| web::dismiss(db, &did, id)).await?;
        Ok(Done {})
    }

    /// One of a member's own edits.
    pub(crate) async fn own_edit(&self, member: &Member, id: EditId) -> Result<Stored, Error> {
        let stored = self.db.read(move |db| edits::get(db, id)).await?;
        stored
            .filter(|stored| stored.author == member.did)
            .ok_or_else(|| unknown(id))
    }

    pub(crate) fn states(&self, stored: &[Stored]) -> Outbox {
        let edits = stored
            .iter()
            .map(|stored| self.link.lock().state_of(stored));
        Outbox {
            edits: edits.collect(),
        }
    }
}

fn unknown(id: EditId) -> Error {
    Error::NotFound(format!("you have no edit {id} here; see `hearth outbox`"))
}

impl Link {
    /// Where an edit stands, and why.
    pub(crate) fn state_of(&self, stored: &Stored) -> EditState {
        let mut state = EditState {
            id: stored.id(),
            group: stored.group,
            action: action_name(stored),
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
            Fate::Decided(Verdict::Saved(_)) => {
                state.status = Status::Saved;
                state.why = stored.withheld.then(|| "withheld".into());
                state.message = stored.withheld.then(|| WITHHELD.into());
            }
            Fate::Decided(Verdict::Rejected(rejection)) => {
                state.reason = Some(rejection.reason.code().into());
                state.message = Some(rejection.reason.sentence().into());
                state.cause = rejection.cause;
            }
            Fate::Refused(message) => {
                let reason = if message == edits::LOST {
                    "lost"
                } else {
                    "refused"
                };
                (state.reason, state.message) = (Some(reason.into()), Some(message.clone()));
            }
            Fate::Pending => {
                let (why, message) = self.why_pending(&state.id);
                (state.status, state.why, state.message) =
                    (Status::Pending, Some(why.into()), Some(message));
            }
        }
        state
    }

    fn why_pending(&self, id: &EditId) -> (&'static str, String) {
        if let Some((_, why)) = self.trouble() {
            let message =
                format!("No group server can be reached ({why}); it is sent when one can.");
            return ("offline", message);
        }
        let (code, message) = match self.retry(id) {
            Some(Retry {
                why: Wait::Waiting,
                edit: Some(edit),
                ..
            }) => {
                let message = format!(
                    "It waits for the edit {edit}; if that is lost for good, abandon this one."
                );
                return ("waiting", message);
            }
            Some(retry) => match retry.why {
                Wait::Waiting => ("waiting", "It waits for another edit."),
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
                Wait::UnknownGroup => (
                    "unknown_group",
                    "The host knows of no such group yet; if the id is wrong, run `hearth group forget`.",
                ),
            },
            None => (
                "unanswered",
                "It is on its way, and is sent again until it has a verdict.",
            ),
        };
        (code, message.into())
    }
}

/// The name that an edit's action has on the wire.
fn action_name(stored: &Stored) -> String {
    match serde_json::to_value(&stored.edit.action) {
        Ok(Value::Object(tagged)) => tagged.into_iter().map(|(name, _)| name).collect(),
        _ => unreachable!("an action is an object with one key"),
    }
}
