//! Following up a retraction whose group could not be checked.
//!
//! With no host in reach, a server that holds neither a post nor its page must take the member's word
//! for its group. Any group of theirs saves that retraction, since the post may be on its way there.
//! So once it is saved the host is asked. If the group has no such post, the outbox says so, and the
//! post is retracted in whichever of the member's groups has it. The search goes on for as long as
//! one of them gives no answer.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use hearth_core::wire::ProblemCode;
use hearth_core::{Action, Did, EditId, GroupId, PostUri, Verdict};
use tokio::time::{Instant, sleep, timeout};

use super::Writes;
use super::writing;
use crate::Error;
use crate::api::{Outbox, Status};
use crate::members::Member;
use crate::store::edits;
use crate::store::guesses::{self, Finding};
use crate::views::CONFIRM_PATIENCE;

/// The pause between two rounds.
const PAUSE: Duration = Duration::from_secs(2);
const MISSED: &str = "This group has no such post, so this took nothing down. If another of your \
    groups has it, it is retracted there by an edit of its own; otherwise retract it again with \
    the right --group.";
const UNCHECKED: &str = "The host has yet to say whether this group holds the post.";

impl Writes {
    /// Checks the guesses that have verdicts, for ever.
    pub(crate) async fn keep_checking_guesses(self: Arc<Self>) {
        loop {
            if let Err(error) = self.check_guesses(|_| true).await {
                tracing::error!("{error}");
            }
            sleep(PAUSE).await;
        }
    }

    /// Sees a member's guesses through. Returns the groups in which a retraction is still open at `deadline`.
    pub(super) async fn finish_guesses(
        &self,
        did: Did,
        deadline: Instant,
    ) -> Result<Vec<GroupId>, Error> {
        loop {
            let open = self.db.read(move |db| guesses::open(db, &did)).await?;
            if open.is_empty() || Instant::now() >= deadline {
                return Ok(open.into_values().collect());
            }
            self.check_guesses(|id| open.contains_key(id)).await?;
            sleep(PAUSE / 20).await;
        }
    }

    /// Checks those that are `wanted`, as far as the host answers.
    pub(super) async fn check_guesses(
        &self,
        wanted: impl Fn(&EditId) -> bool,
    ) -> Result<(), Error> {
        let mut due = self.db.read(guesses::due).await?;
        due.retain(wanted);
        for id in due {
            if self.link.lock().trouble().is_some() {
                break;
            }
            self.check_guess(id).await?;
        }
        Ok(())
    }

    #[expect(clippy::indexing_slicing, reason = "the list is not empty")]
    async fn check_guess(&self, id: EditId) -> Result<(), Error> {
        let settle = |found| (self.db).write_urgently(move |db| guesses::settle(db, id, found));
        let stored = self.db.read(move |db| edits::get(db, id)).await?;
        let saved = stored.filter(|stored| stored.seq().is_some());
        let Some((group, uri)) = saved.and_then(|it| Some((it.group, it.retracts()?))) else {
            return settle(Finding::Sound).await;
        };
        let member = self.members.member(Some(uri.owner.as_str())).await?;
        let reply = timeout(
            CONFIRM_PATIENCE,
            self.views.verdict_on(&member, group, uri.post),
        );
        let is_absent = match reply.await {
            Ok(Ok(reply)) if !reply.verdicts.is_empty() => {
                let is_saved = matches!(reply.verdicts[0].verdict, Verdict::Saved(_));
                if is_saved && !self.retract_copies(&member, group, uri).await? {
                    return Ok(());
                }
                return settle(Finding::Sound).await;
            }
            Ok(Ok(reply)) if !reply.stale => true,
            // They may have gone only since it was saved, so the other groups are asked all the same.
            Ok(Err(problem)) if problem.error == ProblemCode::Forbidden => false,
            _ => return Ok(()),
        };
        let was_missed = self.db.read(guesses::all).await?.get(&id) == Some(&true);
        let right = self.views.certain_group_of(&member, uri, CONFIRM_PATIENCE);
        let Poll::Ready(right) = right.await? else {
            if is_absent && !was_missed {
                settle(Finding::Sought).await?;
                self.link.changed.notify_waiters();
            }
            return Ok(());
        };
        let _turn = self.intake.turn(&member).await;
        if !self.db.read(guesses::due).await?.contains(&id) {
            return Ok(());
        }
        let right = right.filter(|right| *right != group);
        if right.is_none() && !is_absent && !was_missed {
            return settle(Finding::Sound).await;
        }
        if let Some(right) = right {
            let again = writing(Action::Retract { post: uri.post });
            self.submit(&member, right, (again, Vec::new())).await?;
        }
        settle(Finding::Missed).await?;
        self.link.changed.notify_waiters();
        Ok(())
    }

    /// Retracts the rejected copies of a post, which only its entry could show. Says whether that is done.
    async fn retract_copies(
        &self,
        member: &Member,
        group: GroupId,
        uri: PostUri,
    ) -> Result<bool, Error> {
        let (copies, is_done) = self.copies_to_retract(member, group, uri).await?;
        for post in copies {
            let _turn = self.intake.turn(member).await;
            let retraction = writing(Action::Retract { post });
            self.submit(member, group, (retraction, Vec::new())).await?;
        }
        Ok(is_done)
    }

    /// Adds to each saved retraction what is in doubt of it.
    pub(super) async fn mark_guesses(&self, mut outbox: Outbox) -> Result<Outbox, Error> {
        let guesses = self.db.read(guesses::all).await?;
        for edit in (outbox.edits.iter_mut()).filter(|edit| edit.status == Status::Saved) {
            let (why, message) = match guesses.get(&edit.id) {
                Some(true) => ("no_such_post", MISSED),
                Some(false) => ("unchecked", UNCHECKED),
                None => continue,
            };
            (edit.why, edit.message) = (Some(why.into()), Some(message.into()));
        }
        Ok(outbox)
    }
}
