//! Telling members what became of their edits. A verdict is shown once it is on this server's disk.

use std::time::Duration;

use hearth_client::View;
use hearth_core::{Action, Did, EditId, Invalid, Reason, Verdict};
use tokio::time::{Instant, timeout_at};

use super::writing;
use crate::Error;
use crate::api::{Done, EditState, ListOutbox, Outbox, PAGE_ITEMS, Settle, Status};
use crate::connection::Link;
use crate::home::Home;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::recovered::Recovered;
use crate::store::web;
use crate::views::intents::{about, action_name, intent};

/// What is said of a saved post whose body is withheld.
const WITHHELD: &str = "Its text is withheld, because the host lost data and cannot yet tell who may \
    read it. `hearth group show` says what the group waits for. It also waits until this server has synced \
    with each paired device, which `hearth peer remove` gives up on.";
/// What is said of a post that is in the log, while the host may still lose its text.
pub(super) const UNCONFIRMED: &str = "The group has it, but has not said that most of its nodes have the text on \
    disk; it is saved when they do.";
/// What is said of a rejection that a paired device may overrule.
const DOUBTED: &str = "The host lost data, and this device cannot tell whether this was saved before. It \
    knows once it has synced with each paired device, which `hearth peer remove` gives up on.";
/// What is said of an edit to a group whose shard is given up.
pub(super) const GIVEN_UP: &str = "The host has lost this group, and its operator has given it up. This is \
    sent again by itself, in case the group returns.";
/// What is said of the retraction of a post that is not in its group.
const NEVER_SAVED: &str = "The post was never saved, and its text is erased.";
/// A post that a ban hides has no hiding of its own to lift.
const NOT_HIDDEN: &str = "No moderator has hidden this post by itself. If it does not show, its \
    author was banned with all their posts hidden, and lifting that ban shows it.";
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
        let stored = stored.await?;
        let mut outbox = self.explained(&stored).await?;
        let both = outbox.edits.iter_mut().zip(&stored);
        for (state, stored) in both.filter(|(_, it)| it.seq().is_none()) {
            let (mut link, action) = (self.link.lock(), &stored.edit.action);
            let core = link.view_for(stored.group, &did).and_then(View::core);
            state.summary = intent(action, core, Did::to_string).map(|words| match about(action) {
                Some(about) => format!("{words}, with the About “{about}”"),
                None => words,
            });
        }
        Ok(outbox)
    }

    /// Where edits stand, with what only the rest of the outbox can tell.
    async fn explained(&self, stored: &[Stored]) -> Result<Outbox, Error> {
        let mut outbox = self.mark_guesses(self.states(stored)).await?;
        for (state, stored) in outbox.edits.iter_mut().zip(stored) {
            let (Some(uri), Fate::Decided(Verdict::Rejected(why))) =
                (stored.retracts(), &stored.fate)
            else {
                continue;
            };
            if !matches!(
                why.reason,
                Reason::DependencyRejected | Reason::NothingToRetract
            ) {
                continue;
            }
            let post = self.db.read(move |db| edits::get(db, uri.post)).await?;
            if let Some(post) = post.filter(|it| (it.group, it.author) == (stored.group, uri.owner))
            {
                let copy = post
                    .resent
                    .map(|id| format!(" It was sent again as {id}, which this leaves."));
                state.why = Some("done".into());
                state.message = Some(format!("{NEVER_SAVED}{}", copy.unwrap_or_default()));
            }
        }
        Ok(outbox)
    }

    pub(crate) async fn settle(&self, member: &Member, request: Settle) -> Result<Outbox, Error> {
        Invalid::within("the number of edits", request.edits.len(), PAGE_ITEMS)?;
        let deadline = Instant::now() + Duration::from_millis(request.wait_ms.into());
        let (did, mut waiting) = (member.did, request.edits.clone());
        loop {
            let settled = self.settled.notified();
            self.settling.notify_one();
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
        self.explained(&stored.await?).await
    }

    /// Stops showing a rejected edit as one that needs attention. Its text is kept. A lost one is
    /// abandoned first, since another device or a carrier could still deliver it.
    pub(crate) async fn dismiss(&self, member: &Member, id: EditId) -> Result<Done, Error> {
        let (did, _turn) = (member.did, self.turn(member).await);
        let found = self.db.read(move |db| {
            let is_new = !web::is_dismissed(db, id)?;
            Ok(edits::get(db, id)?.filter(|it| is_new && it.author == did && it.is_stranded()))
        });
        if let Some(lost) = found.await? {
            let abandon = (writing(Action::Abandon { edit: id }), Vec::new());
            self.submit(member, lost.group, abandon).await?;
        }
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

impl EditState {
    /// Where an edit stands, but for what only a running server can tell.
    pub(super) fn on_disk(stored: &Stored) -> Self {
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
                    (action, Reason::Conflict) if super::merging::shuts_strangers_out(action) => {
                        NOT_SHUT
                    }
                    (Action::RequestJoin {}, Reason::NotPermitted) => {
                        "This group takes no requests; try to join it, or use an invite."
                    }
                    (Action::Approve { .. }, Reason::NoSuchMember) => {
                        "That person is not asking to join; someone may have let them in or turned them away already."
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
                && (stored.withheld || self.is_withheld(stored.group, seq));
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

#[cfg(test)]
mod tests {
    use hearth_core::{Answer, GroupId, Retry, Wait};

    use super::*;

    #[tokio::test]
    async fn edits_to_a_shard_that_is_given_up_are_lost_until_they_get_verdicts() {
        let (folder, group) = (tempfile::tempdir().unwrap(), GroupId([1; 20]));
        let home = Home::unconnected(folder.path()).await;
        let member = home.member(None).await.unwrap();
        let leaving = || home.prepare(&member.device, Some(group), writing(Action::Leave {}));
        let edits = vec![leaving().unwrap(), leaving().unwrap()];
        let first = home.accept(edits).await.unwrap()[0].id;
        let after = async |answer| {
            home.link.lock().answered(group, member.did, first, answer);
            home.save(false).await.unwrap();
            let all = ListOutbox {
                status: None,
                limit: None,
            };
            let listed = home.outbox(&member, all).await.unwrap().edits;
            Vec::from_iter(listed.iter().map(|it| it.status))
        };
        let retry = Retry {
            why: Wait::GivenUp,
            delay_ms: 0,
            edit: None,
        };
        assert_eq!(after(Answer::Retry(retry)).await, [Status::Lost; 2]);
        assert_eq!(home.link.lock().pending(), 2);
        assert_eq!(after(Answer::Saved(2)).await, [Status::Saved, Status::Lost]);
    }
}
