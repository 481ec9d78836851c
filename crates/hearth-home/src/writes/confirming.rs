//! Getting the host's word on the texts that are [unconfirmed] though their edits have numbers.
//!
//! The word comes by itself for a text that went with its edit. This asks about the others, whose members
//! are still told that they are pending. The host asks back for what it lacks.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hearth_client::home::TEXTS_AT_ONCE;
use hearth_core::wire::call::Keeping;
use hearth_core::{Did, EditId, GroupId};
use tokio::time::{Instant, sleep, timeout_at};

use super::Writes;
use super::offering::Version;
use crate::Error;
use crate::link::Note;
use crate::store::{edits, textless, unconfirmed};

/// How long a word that comes by itself may be behind its verdict.
const GRACE: Duration = Duration::from_millis(100);
/// The pause before a text is asked about again: a part of the time for which it has waited.
const RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(60);
const RETRY_DIVISOR: u32 = 8;
/// The calls that are under way at once.
const CALLS: usize = 16;

/// Since when an edit has waited with the host in reach, and when it is asked about next.
#[derive(Clone, Copy)]
struct Waiting {
    since: Instant,
    next: Instant,
    /// Whether it has yet to have a turn. That one finds out, even offline, whether its text is erased.
    is_new: bool,
}

impl Writes {
    /// Makes rounds, for ever.
    pub(crate) async fn keep_confirming(self: Arc<Self>) {
        let mut waiting = HashMap::new();
        loop {
            let settled = self.link.settled.notified();
            if let Err(error) = self.confirm_due(&mut waiting).await {
                tracing::error!("{error}");
            }
            let next = waiting.values().map(|it| it.next).min();
            timeout_at(next.unwrap_or(Instant::now() + LONGEST_RETRY), settled)
                .await
                .ok();
            // On a busy server verdicts come all the time.
            sleep(GRACE / 2).await;
        }
    }

    async fn confirm_due(&self, waiting: &mut HashMap<EditId, Waiting>) -> Result<(), Error> {
        let listed = self.db.read(unconfirmed::numbered).await?;
        let (before, now) = (std::mem::take(waiting), Instant::now());
        let is_online = self.link.lock().trouble().is_none();
        let mut due = HashMap::<_, Vec<_>>::new();
        for (id, group, author) in listed {
            let (since, next) = (now, now + GRACE);
            let mut it = *before.get(&id).unwrap_or(&Waiting {
                since,
                next,
                is_new: true,
            });
            if it.next <= now {
                it.since = if is_online { it.since } else { now };
                it.next = now + ((now - it.since) / RETRY_DIVISOR).clamp(RETRY, LONGEST_RETRY);
                if std::mem::take(&mut it.is_new) || is_online {
                    due.entry((group, author)).or_default().push(id);
                }
            }
            waiting.insert(id, it);
        }
        let confirm = async |(pair, ids): (_, Vec<_>)| {
            for ids in ids.chunks(TEXTS_AT_ONCE) {
                if let Err(error) = self.confirm(pair, ids.to_vec(), is_online).await {
                    return tracing::debug!("texts cannot be confirmed now: {error}");
                }
            }
        };
        stream::iter(due).for_each_concurrent(CALLS, confirm).await;
        Ok(())
    }

    async fn confirm(
        &self,
        pair: (GroupId, Did),
        ids: Vec<EditId>,
        is_online: bool,
    ) -> Result<(), Error> {
        let found = self.db.read(move |db| {
            let (mut texts, mut erased) = (Vec::new(), Vec::new());
            for id in ids {
                if let Some(stored) = edits::get(db, id)?.filter(|it| it.awaits_text) {
                    match Version::of(db, &stored)? {
                        Some(version) => texts.push(version),
                        None if textless::is_in_doubt(db, &stored)? => {}
                        None => erased.push(id),
                    }
                }
            }
            Ok((texts, erased))
        });
        let (texts, erased) = found.await?;
        let note = |ids: Vec<EditId>| {
            if !ids.is_empty() {
                self.link.lock().note(Note::Confirmed(ids));
                self.link.unsaved.notify_one();
            }
        };
        note(erased);
        let mut rest = Vec::from_iter(&texts);
        // The host takes in only so many at a time.
        while is_online && !rest.is_empty() {
            let words = self.offer_texts(pair, &rest).await?;
            let answered = rest.drain(..words.len().clamp(1, rest.len())).zip(words);
            let safe = answered.filter(|(_, word)| word.is_some_and(|it| it != Keeping::Owed));
            note(safe.map(|(version, _)| version.text.edit).collect());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use hearth_client::Writing;
    use hearth_core::{Action, Content, Device, Reason, Rejection, Verdict};

    use super::*;
    use crate::home::Home;
    use crate::store::edits::Fate;

    #[tokio::test]
    async fn a_numbered_post_is_not_confirmed_while_its_text_is_erased_on_a_doubtful_word() {
        let (folder, group) = (tempfile::tempdir().unwrap(), GroupId([1; 20]));
        let home = Home::unconnected(folder.path()).await;
        let member = home.members.member(None).await.unwrap();
        let other = Device::root(home.members.root(&member, None).unwrap().key());
        let post = Action::Post {
            channel: EditId([2; 28]),
            parent: None,
            content: Content::of(b"text"),
        };
        let post = Writing {
            body: Some(b"text".to_vec().into()),
            ..Writing::new(post, 1)
        };
        let text = home
            .intake
            .prepare(&member.device, Some(group), post)
            .unwrap();
        let post = text.stored.id();
        let retraction = Writing::new(Action::Retract { post }, 2);
        let retraction = home
            .intake
            .prepare(&other, Some(group), retraction)
            .unwrap();
        let id = retraction.stored.id();
        let stored = home.db.write(move |db| {
            text.store(db)?;
            retraction.store(db)?;
            edits::settle(db, post, &Fate::Decided(Verdict::Saved(3)))
        });
        stored.await.unwrap();
        let revoked = Rejection {
            reason: Reason::KeyRevoked,
            cause: None,
        };
        for verdict in [
            None,
            Some(Verdict::Rejected(revoked)),
            Some(Verdict::Saved(4)),
        ] {
            let settled = home
                .db
                .write(move |db| edits::settle(db, id, &Fate::of(verdict, None)));
            settled.await.unwrap();
            home.writes
                .confirm((group, member.did), vec![post], false)
                .await
                .unwrap();
            let is_confirmed =
                (home.link.lock().notes.iter()).any(|it| matches!(it, Note::Confirmed(_)));
            assert_eq!(is_confirmed, verdict == Some(Verdict::Saved(4)));
        }
    }
}
