//! One member's edits are made one at a time, since each may build on the last.
//!
//! A post or a reaction builds on nothing that is on disk, so it need not keep the *turn* until it is synced.
//! It is signed, takes its place in the client's order, and is *staged*. Then it queues for the turn again, and
//! whoever takes the turn first stores all that is staged. So writes that arrive together share a sync,
//! keep their order, and are still sent and answered only after that sync. See `journal/shared-syncs.md`.

use hearth_client::Writing;
use hearth_core::{Action, EditId, GroupId, Nonce};
use tokio::sync::{OwnedMutexGuard, oneshot};

use super::Prepared;
use crate::Error;
use crate::api::EditState;
use crate::home::Home;
use crate::members::{Member, Staged};

/// The most edits that share a sync.
const STAGED_EDITS: usize = 256;

/// While this is held, no other edit of the member's is made.
pub(crate) type Turn = OwnedMutexGuard<Vec<Staged>>;

impl Staged {
    /// Its channel, if it is a post to one that its member has called so.
    pub(super) fn channel_named(&self, group: GroupId, name: &str) -> Option<EditId> {
        let Action::Post { channel, .. } = self.edit.stored.edit.action else {
            return None;
        };
        (self.edit.stored.group == group && self.channel.as_deref() == Some(name))
            .then_some(channel)
    }
}

impl Home {
    /// Waits for a member's turn. Every edit that they have made is then on disk.
    pub(crate) async fn turn(&self, member: &Member) -> Turn {
        let turn = member.turn.clone().lock_owned().await;
        self.store_staged(turn).await
    }

    /// The same for an edit that will be [staged](Self::stage), and so can leave earlier ones staged.
    pub(super) async fn turn_to_stage(&self, member: &Member, nonce: Option<Nonce>) -> Turn {
        let turn = member.turn.clone().lock_owned().await;
        // A request that is repeated must find its first edit.
        let repeats = |it: &Staged| Some(it.edit.stored.edit.nonce) == nonce;
        match turn.len() >= STAGED_EDITS || turn.iter().any(repeats) {
            true => self.store_staged(turn).await,
            false => turn,
        }
    }

    /// Accepts an edit together with those of its member that arrive at the same time.
    pub(super) async fn stage(
        &self,
        (member, mut turn): (&Member, Turn),
        group: GroupId,
        writing: Writing,
        (channel, once): (Option<String>, Option<&str>),
    ) -> Result<Vec<EditState>, Error> {
        let mut edit = self.prepare(&member.device, Some(group), writing.clone())?;
        // The client has yet to see where the edit that this one follows will wait.
        let after = edit.stored.edit.after;
        edit.backlog |=
            (turn.iter()).any(|it| it.edit.backlog && Some(it.edit.stored.id()) == after);
        let (stored, (is_stored, mut outcome)) = (edit.stored.clone(), oneshot::channel());
        self.link.lock().waits.staged.insert(stored.id());
        (self.link.lock().client()).reserve(&member.device, group, stored.id(), &stored.edit);
        turn.push(Staged {
            edit,
            channel,
            is_stored,
        });
        drop(turn);
        let is_stored = tokio::select! {
            biased;
            is_stored = &mut outcome => is_stored,
            turn = self.turn(member) => {
                drop(turn);
                outcome.await
            }
        };
        match is_stored.map_err(|_| Error::Unavailable("the server is stopping".into()))? {
            Some(sent) => sent.map(|()| vec![self.link.lock().state_of(&stored)]),
            // Each is tried alone, and signed anew, since it may have followed the one that failed.
            None => {
                let _turn = self.turn(member).await;
                // A repeat of the request may have had its turn meanwhile.
                if let Some(once) = once
                    && let Some(written) = self.written_for(member, once).await?
                {
                    return Ok(written.edits);
                }
                self.submit(member, group, (writing, Vec::new())).await
            }
        }
    }

    /// Stores the staged edits, all or none, and starts sending them. That is a task of its own, so
    /// that a caller who gives up cannot leave them stored and not sent.
    #[expect(clippy::expect_used, reason = "it is in use")]
    async fn store_staged(&self, mut turn: Turn) -> Turn {
        if turn.is_empty() {
            return turn;
        }
        let home = self.itself.upgrade().expect("it is in use");
        let storing = tokio::spawn(async move {
            let staged = turn.drain(..).map(|it| (it.edit, it.is_stored));
            let (edits, callers): (Vec<Prepared>, Vec<_>) = staged.unzip();
            let (edits, stored) = home.store(edits).await;
            let mut link = home.link.lock();
            for (edit, caller) in edits.iter().zip(callers) {
                let it = &edit.stored;
                link.waits.staged.remove(&it.id());
                if stored.is_err() {
                    link.client().settle(it.group, it.author, it.id(), None);
                }
                drop(caller.send(stored.is_ok().then(|| link.send_accepted(edit))));
            }
            turn
        });
        match storing.await {
            Ok(turn) => turn,
            // The server is stopping.
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::{join, join_all};
    use hearth_core::Profile;

    use super::*;
    use crate::api::{Change, WriteOnce};
    use crate::store::edits;

    #[tokio::test]
    async fn an_edit_that_fails_a_shared_sync_neither_fails_another_nor_makes_it_twice() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::unconnected(folder.path()).await;
        let member = home.member(None).await.unwrap();
        let write = async |group: Option<GroupId>, change, once: &str| {
            let (group, once) = (group.map(|it| it.to_string()), Some(once.into()));
            let request = WriteOnce {
                group,
                change,
                once,
            };
            let written = home.write(&member, request).await;
            written.map(|it| (it.edits[0].group, it.edits[0].id))
        };
        let found = async |name: &str| {
            let profile = Profile {
                name: name.into(),
                ..Profile::default()
            };
            let founded = write(None, Change::Found { profile }, name).await;
            founded.unwrap().0
        };
        let (sound, broken) = (found("sound").await, found("broken").await);
        let refusal = format!(
            "CREATE TEMP TRIGGER refusal BEFORE INSERT ON edits WHEN NEW.grp = x'{}'
             BEGIN SELECT RAISE(ABORT, 'refused'); END",
            String::from_iter(broken.0.map(|it| format!("{it:02x}")))
        );
        let refusing = home.db.write(move |db| Ok(db.execute_batch(&refusal)?));
        refusing.await.unwrap();
        let post = |(group, text): (GroupId, &'static str)| {
            let change = Change::Post {
                channel: "general".into(),
                text: text.into(),
                parent: None,
                uncached: false,
                files: Vec::new(),
            };
            write(Some(group), change, text)
        };

        // All of them queue for the turn, and the fourth repeats the first.
        let turn = home.turn(&member).await;
        let posts = [(sound, "a"), (broken, "b"), (sound, "c"), (sound, "a")].map(post);
        let (written, ()) = join(join_all(posts), async { drop(turn) }).await;
        let ids = Vec::from_iter(written.into_iter().map(|it| Some(it.ok()?.1)));
        assert!(ids[0].is_some() && ids[1].is_none() && ids[2].is_some());
        assert_eq!(ids[3], ids[0]);
        let did = member.did;
        let stored = home.db.read(move |db| edits::pending_in(db, &did, sound));
        let stored = stored.await.unwrap();
        let is_stored = |id| stored.iter().any(|it| it.id() == id);
        assert_eq!(stored.iter().filter_map(|it| it.uri()).count(), 2);
        assert!(stored.iter().filter_map(|it| it.edit.after).all(is_stored));
    }
}
