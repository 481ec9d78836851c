//! Telling members what became of their edits. A verdict is shown once it is on this server's disk.

use std::time::Duration;

use hearth_client::View;
use hearth_core::{Action, Did, EditId, Invalid, Reason, Verdict};
use tokio::time::{Instant, timeout_at};

use super::Writes;
use super::writing;
use crate::Error;
use crate::api::{Done, ListOutbox, Outbox, PAGE_ITEMS, Settle};
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::web;
use crate::views::intents::{about, intent};

/// What is said of the retraction of a post that is not in its group.
const NEVER_SAVED: &str = "The post was never saved, and its text is erased.";

impl Writes {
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
        let mut outbox = self.mark_guesses(self.intake.states(stored)).await?;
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
            let settled = self.link.settled.notified();
            self.link.settling.notify_one();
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
        let (did, _turn) = (member.did, self.intake.turn(member).await);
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
}

fn unknown(id: EditId) -> Error {
    Error::NotFound(format!("you have no edit {id} here; see `hearth outbox`"))
}

#[cfg(test)]
mod tests {
    use hearth_core::{
        Answer, Attestation, Attested, FORMAT_VERSION, GroupId, Retry, SecretKey, Signed, Wait,
    };

    use super::*;
    use crate::api::Status;
    use crate::home::Home;
    use crate::link::Note;

    #[tokio::test]
    async fn edits_to_a_shard_that_is_given_up_are_lost_until_they_get_verdicts() {
        let (folder, group) = (tempfile::tempdir().unwrap(), GroupId([1; 20]));
        let home = Home::unconnected(folder.path()).await;
        let member = home.members.member(None).await.unwrap();
        let leaving = || {
            home.intake
                .prepare(&member.device, Some(group), writing(Action::Leave {}))
        };
        let edits = vec![leaving().unwrap(), leaving().unwrap()];
        let first = home.intake.accept(edits).await.unwrap()[0].id;
        let after = async |answer| {
            home.link.lock().answered(group, member.did, first, answer);
            home.driver.save(false).await.unwrap();
            let all = ListOutbox {
                status: None,
                limit: None,
            };
            let listed = home.writes.outbox(&member, all).await.unwrap().edits;
            Vec::from_iter(listed.iter().map(|it| it.status))
        };
        let retry = Retry {
            why: Wait::GivenUp,
            delay_ms: 0,
            edit: None,
        };
        assert_eq!(after(Answer::Retry(retry)).await, [Status::Lost; 2]);
        assert_eq!(home.link.lock().pending(), 2);
        after(Answer::Saved(2)).await;
        // The host has said all that it will of the proof.
        home.link.lock().note(Note::Checked(vec![first]));
        assert_eq!(after(Answer::Saved(2)).await, [Status::Saved, Status::Lost]);
    }

    #[tokio::test]
    async fn an_edit_is_saved_only_once_its_proof_is_on_the_disk() {
        let (folder, group) = (tempfile::tempdir().unwrap(), GroupId([1; 20]));
        let home = Home::unconnected(folder.path()).await;
        let member = home.members.member(None).await.unwrap();
        let edit = (home.intake).prepare(&member.device, Some(group), writing(Action::Leave {}));
        let id = home.intake.accept(vec![edit.unwrap()]).await.unwrap()[0].id;
        let status = async || {
            home.driver.save(false).await.unwrap();
            let (edits, wait_ms) = (vec![id], 0);
            let settled = home.writes.settle(&member, Settle { edits, wait_ms });
            settled.await.unwrap().edits[0].status
        };
        (home.link.lock()).answered(group, member.did, id, Answer::Saved(2));
        assert_eq!(status().await, Status::Pending);
        let proof = Attestation {
            v: FORMAT_VERSION,
            group,
            epoch: 1,
            base: None,
            origins: Vec::new(),
            edits: vec![Attested {
                id,
                verdict: Verdict::Saved(2),
                time_ms: 1,
            }],
        };
        let proof = Signed::new(&proof, &SecretKey::from_seed(&[1; 32]));
        home.link.lock().note(Note::Attested(proof));
        assert_eq!(status().await, Status::Saved);
    }
}
