//! Following up a retraction or a reaction whose group could not be checked.
//!
//! With no host in reach, a server that holds neither a post nor its page must take the member's word
//! for its group, and cannot know which of that group's logs has it. So once the retraction has a verdict the
//! host is asked. If that log has no such post, the outbox says so, and the post is retracted in whichever of
//! the member's logs has it. The search goes on for as long as one of them gives no answer.
//!
//! A reaction would wait for ever in a log that lacks its post. It is abandoned there, and made again where the post is.

use std::sync::Arc;
use std::time::Duration;

use hearth_client::Writing;
use hearth_core::{Action, Did, EditId, GroupId, PostUri, Reason, Verdict};
use tokio::time::{Instant, sleep};

use super::Writes;
use super::writing;
use crate::Error;
use crate::api::{Outbox, Status};
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::guesses::{self, Finding};
use crate::views::Sought;

/// The pause between two rounds.
const PAUSE: Duration = Duration::from_secs(2);
const MISSED: &str = "The post was not where this went, so this took nothing down. If a private channel \
    or another of your groups has it, it is retracted there by an edit of its own; otherwise check the address.";
const MOVED: &str =
    "The post is in a private channel, so an edit in that channel's log stands for this one.";
const NOWHERE: &str = "The group has no such post where you may read; check the address.";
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

    /// Sees a member's guesses through. Returns the groups in which one is still open at `deadline`.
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

    async fn check_guess(&self, id: EditId) -> Result<(), Error> {
        let settle = |found| (self.db).write_urgently(move |db| guesses::settle(db, id, found));
        let stored = self.db.read(move |db| edits::get(db, id)).await?;
        if let Some(reaction) = &stored
            && let Action::React { post, .. } = &reaction.edit.action
        {
            return self.check_reaction(reaction, *post).await;
        }
        let meant = stored.filter(is_still_meant);
        let Some((log, uri)) = meant.and_then(|it| Some((it.group, it.retracts()?))) else {
            return settle(Finding::Sound).await;
        };
        let member = self.members.member(Some(uri.owner.as_str())).await?;
        match self.views.ask_log(&member, log, uri).await {
            Sought::Found(()) if self.retract_copies(&member, log, uri).await? => {
                return settle(Finding::Sound).await;
            }
            Sought::Found(()) | Sought::Unknown => return Ok(()),
            Sought::Absent => {}
        }
        let group = self.link.lock().group_around(log);
        let sought = match self.views.seek_in(&member, group, uri).await {
            Ok(Sought::Absent | Sought::Unknown) => self.views.seek(&member, uri).await,
            sought => sought,
        };
        let right = match sought {
            // It has arrived just now, or the host has lost it.
            Ok(Sought::Found(right)) if right == log => return settle(Finding::Sound).await,
            Ok(Sought::Found(right)) => Some(right),
            // The second is for a post that is someone else's.
            Ok(Sought::Absent) | Err(Error::NotFound(_)) => None,
            Ok(Sought::Unknown) => {
                if self.db.read(guesses::all).await?.get(&id) == Some(&false) {
                    settle(Finding::Sought).await?;
                    self.link.changed.notify_waiters();
                }
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        let _turn = self.intake.turn(&member).await;
        if !self.db.read(guesses::due).await?.contains(&id) {
            return Ok(());
        }
        if let Some(right) = right {
            let again = writing(Action::Retract { post: uri.post });
            self.submit(&member, right, (again, Vec::new())).await?;
        }
        settle(Finding::Missed).await?;
        self.link.changed.notify_waiters();
        Ok(())
    }

    async fn check_reaction(&self, guess: &Stored, post: EditId) -> Result<(), Error> {
        let (id, log, owner) = (guess.id(), guess.group, guess.author);
        let settle = |found| self.db.write(move |db| guesses::settle(db, id, found));
        let member = self.members.member(Some(owner.as_str())).await?;
        if guess.fate != Fate::Pending && !guess.is_stranded() {
            // Whoever has just abandoned it notes why in their turn.
            let _turn = self.intake.turn(&member).await;
            return settle(Finding::Sound).await;
        }
        let logs = self.views.logs(&member, log).await;
        let (all, uri) = (logs.all().collect(), PostUri { owner, post });
        let sought = self.views.ask_each(&member, &all, uri).await;
        let right = match sought.or(Sought::unfound(logs.is_whole)) {
            Sought::Found(right) if right == log => return settle(Finding::Sound).await,
            Sought::Unknown => return Ok(()),
            sought => sought.found(),
        };
        let _turn = self.intake.turn(&member).await;
        let old = guess.clone();
        let state = self.db.read(move |db| {
            Ok((
                guesses::due(db)?.contains(&id),
                guesses::is_outdone(db, &old, post)?,
            ))
        });
        let (true, is_outdone) = state.await? else {
            return Ok(());
        };
        let prepare = |log, it| self.intake.prepare(&member.device, Some(log), it);
        let mut edits = vec![prepare(log, writing(Action::Abandon { edit: id }))?];
        if let Some(right) = right.filter(|_| !is_outdone) {
            // A repeated request finds it by its nonce.
            let again = Writing {
                nonce: Some(guess.edit.nonce),
                ..writing(guess.edit.action.clone())
            };
            edits.push(prepare(right, again)?);
        }
        self.intake.accept(edits).await?;
        match right {
            Some(_) => self.db.write(move |db| guesses::note_moved(db, id)).await?,
            None => settle(Finding::Missed).await?,
        }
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

    /// Adds to each decided retraction what is in doubt of it.
    pub(super) async fn mark_guesses(&self, mut outbox: Outbox) -> Result<Outbox, Error> {
        let found = self
            .db
            .read(|db| Ok((guesses::all(db)?, guesses::moved(db)?)));
        let (guesses, moved) = found.await?;
        for edit in &mut outbox.edits {
            let (why, message) = match guesses.get(&edit.id) {
                Some(true) if moved.contains(&edit.id) => ("done", MOVED),
                Some(true) if edit.uri.is_none() => ("no_such_post", NOWHERE),
                Some(true) => ("no_such_post", MISSED),
                Some(false) if edit.status == Status::Saved && edit.uri.is_some() => {
                    ("unchecked", UNCHECKED)
                }
                _ => continue,
            };
            (edit.why, edit.message) = (Some(why.into()), Some(message.into()));
        }
        Ok(outbox)
    }
}

/// Whether a retraction has a verdict, and still says what its author wants. A log that lacks the post may reject it.
fn is_still_meant(retraction: &Stored) -> bool {
    match retraction.fate {
        Fate::Decided(Verdict::Saved(_)) => true,
        Fate::Decided(Verdict::Rejected(why)) => {
            !matches!(why.reason, Reason::KeyRevoked | Reason::Abandoned)
        }
        Fate::Pending | Fate::Refused(_) => false,
    }
}
